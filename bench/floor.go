package main

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
)

// floorRole, as the first argument, makes this program the floor's server.
const floorRole = "floor-server"

const (
	floorMessage = 256
	floorFile    = 16 << 20
	// floorPort comes after the ports of five nodes.
	floorPort = 15
)

// serveFloor is the least that any durable store must do for a write: take a message, sync it to
// a file that is already allocated, and answer.
func serveFloor(addr, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if _, err := file.Write(make([]byte, floorFile)); errors.Join(err, file.Sync()) != nil {
		return errors.New("cannot allocate " + path)
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	conn, err := listener.Accept()
	message := make([]byte, floorMessage)
	for at := int64(0); err == nil; at = (at + floorMessage) % floorFile {
		if _, err = io.ReadFull(conn, message); err == nil {
			_, err = file.WriteAt(message, at)
		}
		if err = errors.Join(err, syscall.Fdatasync(int(file.Fd()))); err == nil {
			_, err = conn.Write(message)
		}
	}
	return err
}

// floor is a connection to the floor's server, which takes only one.
type floor struct{ net.Conn }

func (t *trial) startFloor(ctx context.Context) (f floor, err error) {
	if err := t.spawn("floor", "", floorRole, t.addr(floorPort), filepath.Join(t.data, "floor")); err != nil {
		return f, err
	}
	starting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	err = devcluster.Until(starting, 20*time.Millisecond, func() (err error) {
		f.Conn, err = net.Dial("tcp", t.addr(floorPort))
		return err
	})
	if err == nil {
		t.cleanUp = append(t.cleanUp, func() { f.Close() })
	}
	return f, err
}

// probe sends one message at a time, a pause after the last answer, so that it too pays for waking an idle server.
func (f floor) probe(ctx context.Context, length, pause time.Duration, note func(sent time.Time, took time.Duration)) error {
	message := make([]byte, floorMessage)
	for began := time.Now(); time.Since(began) < length && ctx.Err() == nil; time.Sleep(pause) {
		sent := time.Now()
		if _, err := f.Write(message); err != nil {
			return err
		}
		if _, err := io.ReadFull(f, message); err != nil {
			return err
		}
		note(sent, time.Since(sent))
	}
	return ctx.Err()
}

// slowestEachSecond probes beside a load, which it hardly adds to. The result goes by Unix seconds.
func (f floor) slowestEachSecond(ctx context.Context, length time.Duration) (map[int64]time.Duration, error) {
	slowest := map[int64]time.Duration{}
	return slowest, f.probe(ctx, length, 5*time.Millisecond, func(sent time.Time, took time.Duration) {
		slowest[sent.Unix()] = max(slowest[sent.Unix()], took)
	})
}

// measureFloor reports the waits as those of winning holds.
func (t *trial) measureFloor(ctx context.Context, step string, length time.Duration) (floor, error) {
	f, err := t.startFloor(ctx)
	if err != nil {
		return f, err
	}
	var waits onsale.Histogram
	if err = f.probe(ctx, length, time.Millisecond, func(_ time.Time, took time.Duration) { waits.Add(took) }); err == nil {
		t.addWaits(step, &waits, length)
	}
	return f, err
}

func (t *trial) addWaits(step string, waits *onsale.Histogram, length time.Duration) {
	s := onsale.Summary{Seconds: length.Seconds(), Holds: waits.Latency(length)}
	t.add(&result{Step: step, PerSecond: s.Holds.PerSecond, Report: &onsale.Report{Summary: s}})
}
