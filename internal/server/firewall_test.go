package server

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/network/address"
)

// forward passes connections on until its context ends. Then it ends them, and new ones are refused.
func forward(t *testing.T, open context.Context, from, to string) {
	l, err := net.Listen("tcp", from)
	must(t, err)
	context.AfterFunc(open, func() { l.Close() })
	pump := func(dst, src net.Conn) {
		context.AfterFunc(open, func() { dst.Close() })
		io.Copy(dst, src)
		dst.Close()
	}
	go func() {
		for {
			outer, err := l.Accept()
			if err != nil {
				return
			}
			inner, err := net.Dial("tcp", to)
			if err != nil {
				outer.Close()
				continue
			}
			go pump(inner, outer)
			go pump(outer, inner)
		}
	}()
}

// Each node is reached through a firewall, which then begins to reject connections. The operator is on n0's machine.
func TestARejectedConnectionIsNoGroundForGivingUpData(t *testing.T) {
	t.Parallel()
	at := spareAddrs(t)
	inside, outside := at[:3], at[3:6]
	open, reject := context.WithCancel(t.Context())
	defer reject()
	for i := range inside {
		in, err := address.Parse(inside[i])
		must(t, err)
		out, err := address.Parse(outside[i])
		must(t, err)
		forward(t, open, out.Peer(), in.Peer())
		forward(t, open, out.HTTP(), in.HTTP())
		background(t, serveArgs(fmt.Sprint("n", i), newData(t), inside[i], "--advertise", outside[i])...)
		eventually(t, func() error {
			conn, err := net.Dial("tcp", in.Peer())
			if err == nil {
				conn.Close()
			}
			return err
		})
	}
	must(t, tutti(t, initArgs(outside...)...))
	for _, addr := range inside {
		waitForNodes(t, 3, addr)
	}

	addr := named(t, inside[0])
	reject()
	// For a moment n0 still hears the others, and a call that is cut short looks like silence.
	cautions := 0
	eventually(t, func() error {
		err := tutti(t, "recover", "--lost", "n1,n2", "--addr", addr)
		if err == nil {
			t.Fatal("two running nodes of three were declared lost without --yes")
		}
		if strings.Contains(err.Error(), "--yes") {
			if cautions++; cautions == 10 {
				return nil
			}
		}
		return err
	})
	wantError(t, tutti(t, "recover", "--accept-data-loss", "--yes", "--addr", addr), "nothing to give up")
	for _, addr := range inside[1:] {
		conn, err := net.Dial("tcp", addr)
		must(t, err) // The node still runs.
		conn.Close()
	}
}
