package client

import (
	"errors"
	"net"
	"sync"
	"testing"
	"time"
)

// A sweep begins during Dial, and is held up until the client has its routes and its first calls.
func TestASweepThatBeganDuringDialUsesThePresentRoutes(t *testing.T) {
	c := &Client{options: Options{}.withDefaults(), born: time.Now(), nodes: map[string]*node{}, life: t.Context()}
	c.poller.init(c)
	c.sweeper.client = c
	leader := c.node("n0:7379")
	slow, stalled := c.conn(leader, lanePoll), c.conn(leader, laneRead)
	var sweeping sync.WaitGroup
	slow.mu.Lock()
	sweeping.Go(func() { c.sweeper.sweep() })
	time.Sleep(50 * time.Millisecond) // If that is too short, the test finds less than it might.

	c.routes.Store(&routes{{node: leader}})
	newCall := func() *Call {
		call := new(Call)
		call.Do("GET", "seat")
		call.route, call.deadline = route{node: leader}, never
		return call
	}
	c.sweeper.add(waiting{call: newCall(), at: never})
	stalled.mu.Lock()
	stalled.queue, stalled.stalled, stalled.heard, stalled.reviewAt = []*Call{newCall()}, 1, never, 0
	stalled.mu.Unlock()
	slow.mu.Unlock()
	sweeping.Wait()
	if len(c.sweeper.waiting) != 1 || len(stalled.queue) != 1 {
		t.Error("a call was moved, although its leader has not changed")
	}
}

func TestAWriteIsAwaitedOnASoundPathThatHasLostARace(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	expect(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	expect(t, err)
	defer socket.Close()
	const sent, answeredElsewhere = time.Second, 1230 * ms
	n := new(node)
	n.path.Store(new(path))
	n.race.heard.Store(int64(answeredElsewhere))
	old := &conn{client: &Client{options: Options{StartWithin: 200 * ms}}, node: n, path: new(path), socket: socket, heard: sent}
	if until := old.awaitedUntil(); until <= answeredElsewhere {
		t.Errorf("the write is given up at %v, though its node is talking and nothing was lost", until)
	}
}

func TestATunnelsRefusalIsNotTakenForTheReplyToACall(t *testing.T) {
	ours, theirs := net.Pipe()
	defer ours.Close()
	go func() {
		theirs.Read(make([]byte, 1024))
		theirs.Write([]byte("-ERR a tunnel can lead only to another member\r\n"))
	}()
	l := &link{raw: ours, socket: ours, replies: &replyReader{from: ours}}
	err := l.greet(&Options{}, &node{addr: "n0:7379"}, &node{addr: "n1:7379"})
	if _, isReply := errors.AsType[ServerError](err); err == nil || isReply {
		t.Errorf("the tunnel's refusal gave %v, as a server's reply: %v", err, isReply)
	}
}
