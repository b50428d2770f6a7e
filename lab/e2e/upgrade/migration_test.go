package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
)

// identity is part of a data directory's identity file.
type identity struct {
	Name    string
	Address address.Address
	Cluster string
	Stamp   compat.Version
}

func identityOf(t *testing.T, data string) (id identity) {
	file, err := os.Open(filepath.Join(data, "identity"))
	devtest.Must(t, err)
	defer file.Close()
	devtest.Must(t, json.NewDecoder(file).Decode(&id))
	return id
}

var holdings = regexp.MustCompile(`(?m)^tutti_(keys|ensembles_hosted) .*`)

// runAlone starts a node while no other runs, and kills it once it says what it holds. It fails if the node ends first.
func runAlone(t *testing.T, binary, data string, faults *fault.Switch) (holds string, _ error) {
	id, log := identityOf(t, data), new(strings.Builder)
	ctx, kill := context.WithCancel(devtest.Context(t))
	defer kill()
	cmd := exec.CommandContext(ctx, binary, "serve", "--name", id.Name, "--data", data, "--listen", id.Address.String())
	cmd.Env, cmd.Stderr = append(os.Environ(), "XDG_STATE_HOME="+filepath.Join(data, "..", "state")), log
	if faults != nil {
		devtest.Must(t, faults.Attach(cmd))
		defer cmd.ExtraFiles[0].Close()
	}
	devtest.Must(t, cmd.Start())
	exit := make(chan error)
	go func() {
		err := cmd.Wait()
		kill()
		exit <- err
	}()
	err := devcluster.Until(ctx, 5*time.Millisecond, func() error {
		req, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+id.Address.HTTP()+"/metrics", nil)
		res, err := http.DefaultClient.Do(req)
		if err != nil {
			return err
		}
		defer res.Body.Close()
		metrics, err := io.ReadAll(res.Body)
		holds = strings.Join(holdings.FindAllString(string(metrics), -1), ", ")
		return err
	})
	kill()
	if ended := <-exit; err != nil {
		return "", fmt.Errorf("%w: %s", ended, log)
	}
	return holds, nil
}

// interrupt runs a node's first start up to a step, and reports whether it had that many.
func interrupt(t *testing.T, data string, step int64, powerCut bool) (interrupted bool) {
	var faults fault.Switch
	faults.Change(func(s *fault.State) { s.LastStep, s.PowerCut = step, powerCut })
	_, err := runAlone(t, devtest.Binary(t), data, &faults)
	if err != nil {
		wantText(t, err, "signal: killed")
	}
	return err != nil
}

// atEveryStep shows check a sample's first node, after a kill and after a power cut at each change that its first start makes.
// It also says what the node must hold.
func atEveryStep(t *testing.T, files fs.FS, check func(data, holds string) error) (steps int64) {
	data := filepath.Join(t.TempDir(), "n0")
	unpackAgain := func() {
		node, err := fs.Sub(files, clusterDir+"/n0")
		devtest.Must(t, errors.Join(err, os.RemoveAll(data), os.CopyFS(data, node)))
	}
	unpackAgain()
	holds, err := runAlone(t, devtest.Binary(t), data, nil)
	wantText(t, fmt.Sprint(holds, err), "tutti_keys", "tutti_ensembles_hosted")
	for interrupted := true; interrupted; {
		steps++
		for _, powerCut := range []bool{false, true} {
			unpackAgain()
			interrupted = interrupt(t, data, steps, powerCut)
			if err := check(data, holds); err != nil {
				t.Fatalf("after step %d (power cut: %v): %v", steps, powerCut, err)
			}
		}
	}
	if identityOf(t, data).Stamp < compat.Base {
		t.Fatal("the node has run without shutting older releases out")
	}
	return steps
}

func opensWhole(t *testing.T, binary, data, want string) error {
	holds, err := runAlone(t, binary, data, nil)
	if err == nil && holds != want {
		return fmt.Errorf("the node has %s, and had %s", holds, want)
	}
	return err
}

// A start checks each peer's keys against their digest, so their number is enough to show that none has changed.
func survivesAKillAtEveryStep(t *testing.T, files fs.FS, want sample) {
	steps := atEveryStep(t, files, func(data, holds string) error { return opensWhole(t, devtest.Binary(t), data, holds) })
	t.Logf("the first start has %d steps", steps)

	// Now each node is interrupted again and again, at steps of its own.
	dir := unpack(t, files, clusterDir)
	for node := range int64(3) {
		for step := 1 + node; interrupt(t, filepath.Join(dir, fmt.Sprint("n", node)), step, step%2 == 0); step += 3 {
		}
	}
	c := devtest.Start(t, devcluster.Config{Dir: dir})
	compare(t, connect(t, c), want.Keys, true)
}

// waitsForTheOthers starts a sample's first node while a stand-in for its second greets as the sample's release did.
func waitsForTheOthers(t *testing.T, files fs.FS) {
	dir := unpack(t, files, clusterDir)
	data, other := filepath.Join(dir, "n0"), identityOf(t, filepath.Join(dir, "n1"))
	listener, err := net.Listen("tcp", other.Address.Peer())
	devtest.Must(t, err)
	defer func() {
		listener.Close()
		// A process that another test is starting holds the port until it has run its program.
		devtest.Must(t, devcluster.Until(devtest.Context(t), time.Millisecond, func() error {
			if conn, err := net.Dial("tcp", other.Address.Peer()); err == nil {
				return errors.Join(errors.New("the stand-in's port is still open"), conn.Close())
			}
			return nil
		}))
	}()
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"Node": {"Name": "n1"}, "Cluster": %s}`, other.Cluster)
	}))

	// The later stores may be mended as they are opened, in ways that their own releases read.
	untouched := data
	if _, err := os.Stat(filepath.Join(data, "store", "FORMAT")); err == nil {
		untouched = filepath.Join(data, "identity")
	}
	leavesAlone(t, untouched, func() {
		_, err := runAlone(t, devtest.Binary(t), data, nil)
		wantText(t, err, "exit status 1", "node n1 still runs")
	})
}
