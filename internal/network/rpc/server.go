package rpc

import (
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/network/admit"
)

// NewServer returns an HTTP server that gives a stranger little time and little memory.
func NewServer(h http.Handler, log *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           h,
		ConnContext:       admit.Context,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       30 * time.Second,
		IdleTimeout:       30 * time.Second,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
}

// Credentials returns those of a request. A password comes as a bearer token or, from browsers, by basic authentication.
func Credentials(r *http.Request) (user, password string) {
	if user, password, basic := r.BasicAuth(); basic {
		return user, password
	}
	return "", strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}
