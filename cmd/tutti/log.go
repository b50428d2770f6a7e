package main

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/brightgate/tutti/internal/server"
)

// logQueue stands in front of standard error once the process has become a node or a gateway.
var logQueue *server.LogQueue

// newLog returns the log of a node or gateway. From then on nothing that happens to the log's reader, or
// to the terminal, stops the process.
func newLog(format string, level slog.Level) (*slog.Logger, error) {
	var log *slog.Logger
	queue := server.NewLogQueue(os.Stderr, func(dropped int) {
		log.Error("the reader of this log fell behind, so lines were dropped", "lines", dropped)
	})
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		log = slog.New(server.Throttle(slog.NewTextHandler(queue, options)))
	case "json":
		log = slog.New(server.Throttle(slog.NewJSONHandler(queue, options)))
	default:
		return nil, fmt.Errorf("--log-format is text or json, not %q", format)
	}
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
	logQueue = queue
	return log, nil
}

// signOff writes the rest of the log, and then the error if there is one. A node or gateway does not wait
// long for a reader that has stalled.
func signOff(err error) {
	var out io.Writer = os.Stderr
	if logQueue != nil {
		out = logQueue
		defer logQueue.Flush(time.Second)
	}
	if err != nil {
		fmt.Fprintln(out, "tutti:", err)
	}
}
