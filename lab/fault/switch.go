package fault

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"
)

// Switch is the parent's side of one node's control channel, through all the node's restarts.
// The zero value is ready.
type Switch struct {
	mu    sync.Mutex
	state State
	run   *channel
}

// channel is the connection to one process.
type channel struct {
	conn net.Conn
	// awaited has a channel for each order not yet obeyed. It is nil once the process is gone.
	awaited map[int]chan struct{}
	sent    int
}

// Attach gives a node that is about to start its hooks, with the current faults in force. The
// caller closes the command's ExtraFiles once it has started.
func (s *Switch) Attach(cmd *exec.Cmd) error {
	ours, theirs, err := socketPair()
	if err != nil {
		return fmt.Errorf("make the fault channel: %w", err)
	}
	const firstExtra = 3
	cmd.Env = append(cmd.Environ(), fmt.Sprintf("%s=%d", descriptorVariable, firstExtra+len(cmd.ExtraFiles)))
	cmd.ExtraFiles = append(cmd.ExtraFiles, theirs)
	s.connect(ours)
	return nil
}

func socketPair() (ours net.Conn, theirs *os.File, err error) {
	// No other child may be forked before the descriptors are marked, or it would inherit them.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	syscall.CloseOnExec(fds[0])
	syscall.CloseOnExec(fds[1])
	file := os.NewFile(uintptr(fds[0]), "fault switch")
	defer file.Close()
	ours, err = net.FileConn(file)
	return ours, os.NewFile(uintptr(fds[1]), "fault channel"), err
}

func (s *Switch) connect(conn net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &channel{conn: conn, awaited: make(map[int]chan struct{})}
	s.run = c
	s.send(order{State: s.state})
	go func() {
		defer conn.Close()
		for answers := json.NewDecoder(conn); ; {
			var number int
			err := answers.Decode(&number)
			s.mu.Lock()
			for n, obeyed := range c.awaited {
				if n <= number || err != nil {
					close(obeyed)
					delete(c.awaited, n)
				}
			}
			if err != nil {
				c.awaited = nil
			}
			s.mu.Unlock()
			if err != nil {
				return
			}
		}
	}()
}

// send returns a channel that closes when the node has obeyed or is gone.
func (s *Switch) send(o order) <-chan struct{} {
	obeyed := make(chan struct{})
	c := s.run
	if c == nil || c.awaited == nil {
		close(obeyed)
		return obeyed
	}
	c.sent++
	o.Number, c.awaited[c.sent] = c.sent, obeyed
	_ = json.NewEncoder(c.conn).Encode(o) // fails only if the node is gone, which the reader sees too
	return obeyed
}

// Change edits the node's faults. The wait that it returns ends when they are in force: at once
// for a node that is down, and only after it wakes for one that is frozen.
func (s *Switch) Change(edit func(*State)) (wait func(context.Context) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state.From == nil {
		s.state.From = make(map[string]Link)
		s.state.To = make(map[string]Filter)
	}
	edit(&s.state)
	return waitFor(s.send(order{State: s.state}))
}

// CutPower makes the node lose unsynced writes and die. The wait ends when it has.
func (s *Switch) CutPower(seed uint64) (wait func(context.Context) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return waitFor(s.send(order{PowerCut: true, Seed: seed}))
}

func waitFor(obeyed <-chan struct{}) func(context.Context) error {
	return func(ctx context.Context) error {
		select {
		case <-obeyed:
			return nil
		case <-ctx.Done():
			return fmt.Errorf("the node has not taken its fault: %w", ctx.Err())
		}
	}
}
