// Package rpc carries JSON calls over HTTP: operators' calls to a node, and the rare calls
// between nodes that are not part of the ensemble protocol.
package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// maxBody has room for the metadata of the largest cluster.
const maxBody = 16 << 20

// redialAfter is long, since a node may call a thousand silent ones at once, and each attempt takes a socket.
const redialAfter = 750 * time.Millisecond

const clusterHeader = "Tutti-Cluster"

// Error is an answer other than success.
type Error struct {
	Code    int    `json:"-"`
	Message string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// Refuse returns an error that asking again will not cure.
func Refuse(format string, args ...any) error {
	return &Error{http.StatusConflict, fmt.Sprintf(format, args...)}
}

// Refused reports whether err is a final answer. Any other failure may pass.
func Refused(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Code < http.StatusInternalServerError && e.Code != http.StatusMisdirectedRequest
}

// Caller makes calls. Copies share their connections.
type Caller struct {
	// Cluster, unless it is zero, is the cluster that the callee must belong to.
	Cluster meta.ClusterID
	// Generation completes its meta.Name.
	Generation uint32
	// User is empty with a role's own password.
	User, Password string
	// Before, unless it is nil, may hold a call up. It is for injecting faults.
	Before func(ctx context.Context, hostPort string)

	scheme string
	client *http.Client
}

// NewCaller returns a Caller that uses TLS unless config is nil.
func NewCaller(config *tls.Config) Caller {
	c := Caller{scheme: "http", client: &http.Client{Transport: &http.Transport{
		DialContext:     dial,
		TLSClientConfig: config,
		// A node that has called a thousand others must not keep a thousand connections.
		MaxIdleConns:        32,
		MaxIdleConnsPerHost: 32,
		IdleConnTimeout:     10 * time.Second,
		TLSHandshakeTimeout: 5 * time.Second,
		DisableCompression:  true,
	}}}
	// No node redirects, and following a redirect could take the password to a port without TLS.
	c.client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	if config != nil {
		c.scheme = "https"
	}
	return c
}

func dial(ctx context.Context, _, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	return tcp.Dial(ctx, addr, redialAfter)
}

// Apart returns a Caller with connections of its own, which keeps one to every callee until it is closed.
func (c Caller) Apart() Caller {
	client, transport := *c.client, c.client.Transport.(*http.Transport).Clone()
	transport.MaxIdleConns, client.Transport, c.client = 0, transport, &client
	return c
}

// Close closes idle connections.
func (c Caller) Close() { c.client.CloseIdleConnections() }

// Call posts in, or gets if in is nil, and decodes the answer into out unless that is nil.
// A json.RawMessage is sent as it is, so many calls can share one.
func (c Caller) Call(ctx context.Context, hostPort, path string, in, out any) error {
	answer, err := c.Open(ctx, hostPort, path, in)
	if err != nil {
		return err
	}
	body, err := readAll(hostPort, answer)
	if err != nil || out == nil {
		return err
	}
	return json.Unmarshal(body, out)
}

// Open is Call for an answer of any length, which the caller must close.
func (c Caller) Open(ctx context.Context, hostPort, path string, in any) (io.ReadCloser, error) {
	if c.Password != "" && c.scheme != "https" {
		return nil, auth.ErrPasswordInClear
	}
	if c.Before != nil {
		c.Before(ctx, hostPort)
	}
	method := http.MethodPost
	body, encoded := in.(json.RawMessage)
	if in == nil {
		method = http.MethodGet
	} else if !encoded {
		var err error
		if body, err = json.Marshal(in); err != nil {
			return nil, err
		}
	}
	req, err := http.NewRequestWithContext(ctx, method, c.scheme+"://"+hostPort+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("User-Agent", agent)
	askForProgress(req)
	if c.Cluster != 0 {
		req.Header.Set(clusterHeader, meta.Name{Cluster: c.Cluster, Generation: c.Generation}.String())
	}
	if c.User != "" {
		req.SetBasicAuth(c.User, c.Password)
	} else if c.Password != "" {
		req.Header.Set("Authorization", "Bearer "+c.Password)
	}
	res, err := c.client.Do(req)
	if e, ok := errors.AsType[*url.Error](err); ok {
		return nil, fmt.Errorf("no answer from %s: %w", hostPort, e.Err)
	}
	if res.StatusCode == http.StatusOK {
		return res.Body, nil
	}
	if body, err = readAll(hostPort, res.Body); err != nil {
		return nil, err
	}
	e := &Error{Code: res.StatusCode}
	foreign := json.Unmarshal(body, e) != nil
	if foreign || e.Code == http.StatusMisdirectedRequest {
		c.Close() // or the name would go on leading to this stranger, whatever DNS comes to say
	}
	if foreign {
		e.Message = fmt.Sprintf("%s answered %s: %.200s", hostPort, res.Status, strings.TrimSpace(string(body)))
	}
	return nil, e
}

func readAll(hostPort string, answer io.ReadCloser) ([]byte, error) {
	defer answer.Close()
	body, err := io.ReadAll(io.LimitReader(answer, maxBody))
	if err != nil {
		return nil, fmt.Errorf("reading the answer of %s: %w", hostPort, err)
	}
	return body, nil
}

// Post serves a call that has an argument.
func Post[In, Out any](serve func(context.Context, In) (Out, error)) http.Handler {
	return Get(func(r *http.Request) (out Out, err error) {
		var in In
		err = json.NewDecoder(io.LimitReader(r.Body, maxBody)).Decode(&in)
		if long, ok := errors.AsType[*http.MaxBytesError](err); ok {
			return out, &Error{http.StatusRequestEntityTooLarge, fmt.Sprintf("this request may have at most %d bytes", long.Limit)}
		} else if err != nil {
			return out, &Error{http.StatusBadRequest, "malformed request: " + err.Error()}
		}
		return serve(r.Context(), in)
	})
}

// Get serves a call that has none.
func Get[Out any](serve func(*http.Request) (Out, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if out, err := serve(r); err != nil {
			Fail(w, err)
		} else {
			reply(w, http.StatusOK, out)
		}
	})
}

// Fail answers with an error. One that is not an *Error is taken to be temporary.
func Fail(w http.ResponseWriter, err error) {
	code := http.StatusServiceUnavailable
	if e, ok := errors.AsType[*Error](err); ok {
		code = e.Code
	}
	reply(w, code, Error{Message: err.Error()})
}

func reply(w http.ResponseWriter, code int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body) // fails only if the caller has gone
}

// ErrMisdirected answers a call that is meant for another cluster.
var ErrMisdirected = &Error{http.StatusMisdirectedRequest, "the node at this address is not a member of the cluster"}

// Meant returns the cluster that a call names, if it names any. A malformed name is that of no cluster.
func Meant(r *http.Request) (name meta.Name, named bool) {
	text := r.Header.Get(clusterHeader)
	name, _ = meta.ParseName(text)
	return name, text != ""
}

// Within passes on the calls that are meant for this node's cluster, once it has one.
func Within(cluster func() meta.ClusterID, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if meant, _ := Meant(r); meant.Cluster == 0 || meant.Cluster != cluster() {
			Fail(w, ErrMisdirected)
			return
		}
		next.ServeHTTP(w, r)
	})
}
