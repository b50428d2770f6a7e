package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const zoneNames = "abc"

// zones is three network namespaces, joined by a relay that delays every packet. This process is in the first.
type zones struct {
	// holders has a process in each namespace.
	holders [len(zoneNames)]int
	isCut   [len(zoneNames)]atomic.Bool
}

func hostIn(zone int) string { return fmt.Sprintf("10.9.%d.1", zone+1) }

// inOwnNetwork runs this program again in a new network namespace, unless it has been already. It then reports false.
func inOwnNetwork() (bool, error) {
	const mark = "SHOP_IN_OWN_NETWORK"
	if os.Getenv(mark) != "" {
		return true, nil
	}
	again := exec.Command("/proc/self/exe", os.Args[1:]...)
	again.Env, again.Stdout, again.Stderr = append(os.Environ(), mark+"=1"), os.Stdout, os.Stderr
	again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Pdeathsig: syscall.SIGINT}
	return false, again.Run()
}

// command returns one that runs in a zone, and ends with ctx or with this process.
func (z *zones) command(ctx context.Context, zone int, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "nsenter", append([]string{"-t", strconv.Itoa(z.holders[zone]), "-n"}, args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// newZones is given the round trip between each zone and the next. They last as long as ctx.
func newZones(ctx context.Context, roundTrips [len(zoneNames)]time.Duration) (*zones, error) {
	z := new(zones)
	var ends [len(zoneNames)]*os.File
	for zone := range ends {
		var err error
		if ends[zone], err = z.open(ctx, zone); err != nil {
			return nil, fmt.Errorf("zone %c: %w", zoneNames[zone], err)
		}
		context.AfterFunc(ctx, func() { ends[zone].Close() })
	}
	for from := range ends {
		var links [len(zoneNames)]chan packet
		for to := range ends {
			roundTrip := roundTrips[to]
			if to == (from+1)%len(ends) {
				roundTrip = roundTrips[from]
			}
			links[to] = make(chan packet, 1<<16)
			go deliver(links[to], ends[to], roundTrip/2)
		}
		go z.route(from, ends[from], links)
	}
	return z, nil
}

// open makes a zone's namespace, and returns the device that has all that leaves it.
func (z *zones) open(ctx context.Context, zone int) (*os.File, error) {
	if z.holders[zone] = os.Getpid(); zone > 0 {
		holder := exec.CommandContext(ctx, "sleep", "infinity")
		holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
		if err := holder.Start(); err != nil {
			return nil, err
		}
		z.holders[zone] = holder.Process.Pid
		go holder.Wait()
	}
	name := "wan" + zoneNames[zone:zone+1]
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	request, _ := unix.NewIfreq(name)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	ip := func(zone int, line string) {
		if out, failure := z.command(ctx, zone, strings.Fields("ip "+line)...).CombinedOutput(); failure != nil {
			err = errors.Join(err, fmt.Errorf("ip %s: %w: %s", line, failure, out))
		}
	}
	ip(0, fmt.Sprint("link set ", name, " netns ", z.holders[zone]))
	ip(zone, "addr add "+hostIn(zone)+"/16 dev "+name)
	ip(zone, "link set "+name+" mtu 60000 txqueuelen 10000 up")
	ip(zone, "link set lo up")
	return os.NewFile(uintptr(fd), name), err
}

type packet struct {
	sent  time.Time
	bytes []byte
}

func (z *zones) route(from int, end *os.File, links [len(zoneNames)]chan packet) {
	const zoneByte = 18 // That is the third of the IPv4 destination.
	for room := make([]byte, 1<<16); ; {
		n, err := end.Read(room)
		if err != nil {
			break
		}
		if to := int(room[zoneByte]) - 1; room[0]>>4 == 4 && to >= 0 && to < len(links) && !z.isCut[from].Load() && !z.isCut[to].Load() {
			links[to] <- packet{time.Now(), append([]byte(nil), room[:n]...)}
		}
	}
	for _, link := range links {
		close(link)
	}
}

func deliver(link <-chan packet, end *os.File, delay time.Duration) {
	for p := range link {
		time.Sleep(delay - time.Since(p.sent))
		end.Write(p.bytes)
	}
}
