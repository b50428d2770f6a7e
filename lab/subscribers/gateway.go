package subscribers

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/brightgate/tutti/client"
)

// message is what a gateway publishes.
type message struct {
	Type      string
	Ensembles int
	Ensemble  int
	Version   client.Version
	AsOf      int64 `json:"as_of"`
	Error     string
	Items     []struct {
		Key, Value string
		Version    client.Version
		Deleted    bool
	}
}

// Subscribe watches a prefix through a gateway, and hands over its messages as the Go client's events,
// until ctx or the connection ends.
func Subscribe(ctx context.Context, gateway, prefix string, receive func(client.Event)) error {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", gateway)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	channel := "watch:" + prefix
	if _, err := fmt.Fprintf(socket, "*2\r\n$9\r\nSUBSCRIBE\r\n$%d\r\n%s\r\n", len(channel), channel); err != nil {
		return err
	}
	in := bufio.NewReaderSize(socket, 64<<10)
	for ensembles := 0; ; {
		payload, err := readPayload(in)
		if err != nil {
			return err
		}
		var m message
		if err := json.Unmarshal(payload, &m); err != nil {
			return err
		}
		event := client.Event{Ensembles: ensembles, Ensemble: m.Ensemble, Version: m.Version}
		switch m.Type {
		case "start":
			ensembles = m.Ensembles
			continue
		case "snapshot":
			event.Kind = client.Snapshot
		case "changes":
			event.Kind = client.Changes
		case "progress":
			event.Kind = client.Progress
		default:
			return fmt.Errorf("the gateway sent %s", payload)
		}
		if m.AsOf != 0 {
			event.AsOf = time.UnixMilli(m.AsOf)
		}
		for _, item := range m.Items {
			event.Items = append(event.Items, client.Change{Key: item.Key, Value: []byte(item.Value), Version: item.Version, Deleted: item.Deleted})
		}
		receive(event)
	}
}

// readPayload returns the next bulk string that is JSON. The others are names of channels and of replies.
func readPayload(in *bufio.Reader) ([]byte, error) {
	for {
		line, err := in.ReadString('\n')
		if err != nil {
			return nil, err
		}
		if line[0] == '-' {
			return nil, fmt.Errorf("the gateway answered %s", line)
		}
		length, err := strconv.Atoi(strings.TrimSpace(line[1:]))
		if line[0] != '$' || err != nil {
			continue
		}
		bulk := make([]byte, length+len("\r\n"))
		if _, err := io.ReadFull(in, bulk); err != nil {
			return nil, err
		}
		if bulk[0] == '{' {
			return bulk[:length], nil
		}
	}
}
