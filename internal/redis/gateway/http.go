package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/metric"
	"github.com/brightgate/tutti/internal/network/admit"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/redis/resp"
)

func (g *Gateway) newHTTPServer() *http.Server {
	health := &clusterHealth{accounts: g.accounts}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !health.reachable() {
			http.Error(w, "no node of the cluster answers", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	mux.Handle("GET /metrics", g.requireLogin(g.metrics(health)))
	return &http.Server{
		Handler:        mux,
		ConnContext:    admit.Context,
		ReadTimeout:    10 * time.Second,
		WriteTimeout:   10 * time.Second,
		IdleTimeout:    30 * time.Second,
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       slog.NewLogLogger(g.cfg.Log.Handler(), slog.LevelDebug),
	}
}

// requireLogin lets through whoever has one of the cluster's passwords, as a node's /metrics does.
func (g *Gateway) requireLogin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if g.cfg.ClusterTLS != nil && !g.accepts(r) {
			w.Header().Set("WWW-Authenticate", `Basic realm="Tutti"`)
			http.Error(w, "the password is missing or wrong, its user is confined to prefixes, or the cluster could not be asked about it", http.StatusUnauthorized)
			return
		}
		admit.FromContext(r.Context()).Trust()
		next.ServeHTTP(w, r)
	})
}

func (g *Gateway) accepts(r *http.Request) bool {
	user, password, basic := r.BasicAuth()
	if !basic {
		password = strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	}
	if password == "" {
		return false
	}
	grant, _ := g.front.Guesses.AttemptRemotely(r.Context(), r.RemoteAddr, func() (*auth.Grant, auth.Miss) {
		account, err := g.accounts.login(time.Now().Add(answerWithin), auth.Source(r.RemoteAddr), user, password)
		if err != nil {
			return nil, resp.AsMiss(err)
		}
		g.accounts.release(account)
		return account.grant, 0
	})
	return grant != nil && len(grant.Prefixes) == 0
}

// clusterHealth knows whether any node answers. Anybody may ask, so an answer is reused for a while.
type clusterHealth struct {
	accounts *accounts

	mu       sync.Mutex
	asked    time.Time
	answered bool
}

func (h *clusterHealth) reachable() bool {
	// Kubernetes gives a probe one second.
	const patience = 500 * time.Millisecond
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.asked) < trustFor {
		return h.answered
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	probe, err := h.accounts.dial(ctx, "", "")
	if err == nil {
		probe.Close()
	}
	// Only a node that is in a cluster asks for a password.
	h.answered = err == nil || lastingError(err) != nil
	h.asked = time.Now()
	return h.answered
}

// metrics reads the gateway's counters when it is scraped.
func (g *Gateway) metrics(health *clusterHealth) http.Handler {
	return metric.Handler(func(m metric.Sink) {
		m.Gauge("gateway_cluster_reachable", "Whether any node of the cluster answers.", metric.Truth(health.reachable()))
		m.Gauge("gateway_accounts", "Sets of credentials that have connections to the cluster.", float64(g.accounts.count()))
		m.Counter("gateway_pauses_total", "Times that the process has stood still for over a second.", uint64(g.pauses.count.Load()))
		if g.cfg.Expiry != nil {
			m.Gauge("certificate_expiry_timestamp_seconds", "When the gateway's certificate ends.", float64(g.cfg.Expiry().Unix()))
		}
		g.spanTimes.report(m)
		g.front.Stats().Report(m)
	})
}
