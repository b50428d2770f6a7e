package rpc

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"time"
)

// A sender cannot see its own progress, since buffers take in megabytes. So the receiver reports it.
const (
	// progressHeader asks for the reports. Some HTTP clients would take one for the answer.
	progressHeader = "Tutti-Progress"
	progressEvery  = time.Second
	// uploadPatience is how long an upload may stand still.
	uploadPatience = 30 * time.Second
)

// upload is the body of a request that is answered with "102 Processing" while it arrives.
type upload struct {
	io.ReadCloser
	w     http.ResponseWriter
	told  time.Time
	tells bool
}

func (u *upload) Read(b []byte) (int, error) {
	if now := time.Now(); now.Sub(u.told) >= progressEvery {
		u.told = now
		_ = http.NewResponseController(u.w).SetReadDeadline(now.Add(uploadPatience)) // fails only if the connection is closed
		if u.tells {
			u.w.WriteHeader(http.StatusProcessing)
		}
	}
	return u.ReadCloser.Read(b)
}

// WithProgress returns a context for a call to a Rationed handler. It calls arriving whenever that has read some more.
func WithProgress(ctx context.Context, arriving func()) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		arriving()
		return nil
	}})
}

func askForProgress(req *http.Request) {
	if trace := httptrace.ContextClientTrace(req.Context()); trace != nil && trace.Got1xxResponse != nil {
		req.Header.Set(progressHeader, "1")
	}
}
