package workload

import (
	"bufio"
	"context"
	"errors"
	"net"
	"strings"
	"time"
)

// Dial opens a plain connection to a gateway at HOST:PORT, or to one node at NAME@HOST:PORT. It greets a node as gateways
// and Go clients do, so that a test can see what that node does by itself.
func Dial(ctx context.Context, _, addr string) (net.Conn, error) { return DialFrom(ctx, nil, addr) }

// DialFrom is Dial from another address of this machine.
func DialFrom(ctx context.Context, from net.IP, addr string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}
	conn, err := dialer.DialContext(ctx, "tcp", Host(addr))
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	if err := Greet(conn, addr); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// Host returns an address without its name.
func Host(addr string) string { return addr[strings.IndexByte(addr, '@')+1:] }

// Greet gives the name in an address, if it has one, on a new connection.
func Greet(conn net.Conn, addr string) error {
	name, host, named := strings.Cut(addr, "@")
	if !named {
		return nil
	}
	if _, err := conn.Write(encode(greeting(host, name))); err != nil {
		return err
	}
	return readGreeting(bufio.NewReaderSize(conn, 128))
}

func greeting(host, name string) []string { return []string{"TUTTI.HELLO", "1", "1", host, name} }

func readGreeting(in *bufio.Reader) error {
	reply, err := ReadReply(in)
	if refusal, refused := reply.(error); refused {
		return errors.New("the node has refused the greeting: " + refusal.Error())
	}
	return err
}
