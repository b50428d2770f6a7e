package gateway

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/brightgate/tutti/internal/base/metric"
	"github.com/brightgate/tutti/internal/network/admit"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/redis/resp"
)

func (g *Gateway) newHTTPServer() *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !g.reachesCluster() {
			http.Error(w, "no node of the cluster answers", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	mux.Handle("GET /metrics", g.requireLogin(g.metrics()))
	server := rpc.NewServer(mux, g.cfg.Log)
	server.ReadTimeout, server.WriteTimeout = 10*time.Second, 10*time.Second
	return server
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
	user, password := rpc.Credentials(r)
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

// reachesCluster reports whether any node answers. Anybody may ask, so an answer is reused for a while.
func (g *Gateway) reachesCluster() bool {
	return g.reachable.Get(func() (time.Duration, bool) {
		// Kubernetes gives a probe one second.
		const patience = 500 * time.Millisecond
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		probe, err := g.accounts.dial(ctx, "", "")
		if err == nil {
			probe.Close()
		}
		// Only a node that is in a cluster asks for a password.
		return trustFor, err == nil || lastingError(err) != nil
	})
}

// metrics reads the gateway's counters when it is scraped.
func (g *Gateway) metrics() http.Handler {
	return metric.Handler(func(m metric.Sink) {
		m.Gauge("gateway_cluster_reachable", "Whether any node of the cluster answers.", metric.Truth(g.reachesCluster()))
		m.Gauge("gateway_accounts", "Sets of credentials that have connections to the cluster.", float64(g.accounts.count()))
		m.Counter("gateway_pauses_total", "Times that the process has stood still for over a second.", uint64(g.pauses.count.Load()))
		if g.cfg.Expiry != nil {
			m.Gauge("certificate_expiry_timestamp_seconds", "When the gateway's certificate ends.", float64(g.cfg.Expiry().Unix()))
		}
		g.spanTimes.report(m)
		g.front.Stats().Report(m)
	})
}
