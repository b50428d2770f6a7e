// Package tunnel lets a client reach a node through another. The node in the middle copies bytes, once
// and in order, and understands none of them. It logs in nowhere: the client does that itself at
// the far end, so it gains no rights.
package tunnel

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/redis/budget"
)

const (
	// BufferBytes is all that a tunnel holds in each direction.
	BufferBytes = 16 << 10
	// opensWithin limits the wait for a far node that is frozen or cut off.
	opensWithin = time.Second
	// linger is how long the far node has for its last replies. In a shutdown, when the client still waits, it has
	// drainsWithin, by when a running node answers.
	linger, drainsWithin = 250 * time.Millisecond, 1500 * time.Millisecond
)

// Tunnel joins a client's socket to another node's.
type Tunnel struct {
	Near, Far net.Conn
	// Opener pays for the copying, from Budget.
	Opener fair.ClientID
	Budget *budget.Budget
	// Patience is how long either end may take to accept a write.
	Patience time.Duration
}

// Dial returns a connection that the far node has agreed to treat as a tunnel's.
func Dial(ctx context.Context, addr string, secure *tls.Config) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, opensWithin)
	defer cancel()
	raw, err := tcp.Dial(ctx, addr, opensWithin/2)
	if err != nil {
		return nil, err
	}
	far := raw
	if secure != nil {
		far = tls.Client(raw, secure)
	}
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	err = announce(far)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return far, nil
}

func announce(far net.Conn) error {
	const agreed = "+OK\r\n"
	if _, err := io.WriteString(far, "*1\r\n$15\r\nTUTTI.TUNNELLED\r\n"); err != nil {
		return err
	}
	reply := make([]byte, len(agreed))
	if _, err := io.ReadFull(far, reply); err != nil {
		return err
	}
	if string(reply) != agreed {
		return fmt.Errorf("its answer began with %q", reply)
	}
	return nil
}

// Splice copies bytes both ways until either end hangs up, or the server shuts down. It adds none of
// its own: only the far node can say by GOODBYE which requests will never run.
func (t *Tunnel) Splice(serverLife context.Context) {
	t.Near.SetReadDeadline(time.Time{})
	stopReading := func() { t.Near.SetReadDeadline(time.Now()) }
	defer context.AfterFunc(serverLife, stopReading)()
	defer context.AfterFunc(t.Budget.Life, stopReading)()
	requestsEnded := make(chan struct{})
	go func() {
		defer close(requestsEnded)
		t.Pour(t.Far, t.Near)
		// The far node is told at once, and has a moment for the replies that it owes.
		moment := linger
		if serverLife.Err() != nil {
			moment = drainsWithin
		}
		t.Far.SetReadDeadline(time.Now().Add(moment))
		if half, ok := t.Far.(interface{ CloseWrite() error }); ok {
			half.CloseWrite()
		}
	}()
	t.Pour(t.Near, t.Far)
	t.Near.SetReadDeadline(time.Now())
	t.Far.Close()
	<-requestsEnded
}

// Pour copies until either side fails. It reads nothing while a write waits, which bounds its memory.
func (t *Tunnel) Pour(to, from net.Conn) {
	buffer := make([]byte, BufferBytes)
	member := t.Budget.Rota.Join(t.Opener)
	defer member.Leave()
	for {
		n, readErr := from.Read(buffer)
		// None of the work can be timed, since it cannot be told from waiting.
		member.Start()
		member.Charge(2 * (budget.PerWaking + time.Duration(n)*budget.PerInputByte))
		if member.Due() && member.Ask() > 0 {
			member.Await()
		}
		to.SetWriteDeadline(time.Now().Add(t.Patience))
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}
