package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/network/auth"
)

const fleetNodes, fleetGateways = 15, 3

// A fleet is the bad day's cluster. Node i is in zone i%3, and the gateways are in the first, with the fans.
type fleet struct {
	*cluster
	*zones
	options *options
	dir     string
	nodes   [fleetNodes]*exec.Cmd
	// probe is a Go client, for all but the sales.
	probe *client.Client
}

func (f *fleet) addrOf(node int) string {
	return fmt.Sprint(hostIn(node%len(zoneNames)), ":", f.options.port+100+10*node)
}

// startFleet returns one that lasts as long as ctx, even with an error. Its directory is then left to stop.
func startFleet(ctx context.Context, o *options, z *zones, initArgs ...string) (_ *fleet, err error) {
	f := &fleet{cluster: newCluster(o), zones: z, options: o}
	if f.dir, err = os.MkdirTemp(o.dir, "tutti-bad-day-"); err != nil {
		return nil, err
	}
	f.stop = func() {
		for i := range f.nodes {
			f.kill(i)
		}
		os.RemoveAll(f.dir)
	}
	var addrs []string
	for i := range f.nodes {
		addrs = append(addrs, f.addrOf(i))
	}
	f.node = strings.Join(addrs, ",")
	err = f.tutti(ctx, 0, "certs", "--dir", f.credentials(), "--hosts", hostIn(0)+","+hostIn(1)+","+hostIn(2)).Run()
	for i := range f.nodes {
		err = errors.Join(err, f.start(ctx, i))
	}
	if err == nil {
		err = f.found(ctx, initArgs)
	}
	if err != nil {
		f.stop()
		return nil, err
	}
	return f, nil
}

func (f *fleet) found(ctx context.Context, initArgs []string) error {
	all := f.node
	f.node = f.addrOf(0)
	said, err := f.operate(ctx, append([]string{"init", "--expect", strconv.Itoa(fleetNodes)}, initArgs...)...)
	if err != nil {
		return err
	}
	f.node = regexp.MustCompile(`\S+@`).FindString(said) + all
	if _, err = f.operate(ctx, "status", "--healthy", "--wait", "2m"); err != nil {
		return err
	}
	authority, password := auth.ClientFiles(f.credentials(), auth.Write)
	if f.login, err = auth.LoadClient(authority, password); err != nil {
		return err
	}
	f.gateways = nil
	for i := range fleetGateways {
		f.gateways = append(f.gateways, fmt.Sprint("127.0.0.1:", f.options.port+i))
		gateway := f.tutti(ctx, 0, "gateway", "--addr", f.node, "--listen", f.gateways[i], "--ca", authority)
		if err := gateway.Start(); err != nil {
			return err
		}
		go gateway.Wait()
	}
	sleep(ctx, f.options.settle)
	if f.probe, err = client.Dial(ctx, client.Options{Addrs: []string{f.node}, TLS: f.login.TLS, Password: f.login.Password, Timeout: time.Second}); err == nil {
		context.AfterFunc(ctx, func() { f.probe.Close() })
	}
	return err
}

func (f *fleet) credentials() string { return filepath.Join(f.dir, "credentials") }

// operate runs an operator's command, and returns what that has printed.
func (f *fleet) operate(ctx context.Context, args ...string) (string, error) {
	authority, password := auth.ClientFiles(f.credentials(), auth.Admin)
	said, err := f.tutti(ctx, 0, append(args, "--addr", f.node, "--ca", authority, "--password-file", password)...).Output()
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		err = fmt.Errorf("%s: %w: %s%s", args[0], err, said, exit.Stderr)
	}
	return string(said), err
}

func (f *fleet) tutti(ctx context.Context, zone int, args ...string) *exec.Cmd {
	cmd := f.command(ctx, zone, append([]string{"taskset", "-c", f.options.serverCores.String(), f.options.tutti}, args...)...)
	cmd.Env = append(os.Environ(), "XDG_STATE_HOME="+f.dir)
	return cmd
}

// start is like a boot, since the node has no runtime directory. But writes that it had not synced are still there.
func (f *fleet) start(ctx context.Context, node int) error {
	zone, name := node%len(zoneNames), fmt.Sprint("n", node)
	cmd := f.tutti(ctx, zone, "serve", "--name", name, "--zone", zoneNames[zone:zone+1], "--data", filepath.Join(f.dir, name),
		"--listen", f.addrOf(node), "--join", f.node, "--memory-limit", "4GiB", "--credentials", f.credentials())
	// On machines of their own, the nodes would not each have all the cores.
	cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", max(2, len(f.options.serverCores)/4)))
	err := cmd.Start()
	if err == nil {
		f.nodes[node] = cmd
	}
	return err
}

func (f *fleet) kill(node int) {
	if cmd := f.nodes[node]; cmd != nil {
		cmd.Process.Kill()
		cmd.Wait()
		f.nodes[node] = nil
	}
}
