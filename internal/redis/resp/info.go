package resp

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/base/recent"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/describe"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// serveInfo serves INFO, with the fields that stock clients and redis_exporter look for.
func serveInfo(c *conn, args command.Args) *wire.Error {
	s := c.server
	stats := recentCount(&s.stats, s.Stats)
	var errors uint64
	for _, n := range stats.Errors {
		errors += n
	}
	wanted := func(title string) bool {
		return len(args) == 1 || slices.ContainsFunc(args[1:], func(arg []byte) bool {
			return wire.Is(arg, strings.ToLower(title)) || wire.Is(arg, "all") || wire.Is(arg, "default") || wire.Is(arg, "everything")
		})
	}
	sections := [][]any{
		{"Server", "redis_version", redisVersion, "tutti_version", s.Version, "redis_mode", "standalone",
			"process_id", os.Getpid(), "uptime_in_seconds", int(time.Since(s.started).Seconds())},
		{"Clients", "connected_clients", stats.Connections, "maxclients", s.MaxConnections},
		{"Persistence", "loading", 0},
		{"Stats", "total_connections_received", stats.Accepted, "rejected_connections", stats.Rejected,
			"total_commands_processed", stats.TotalCommands(), "total_error_replies", errors, "evicted_keys", 0},
		{"Replication", "role", "master", "connected_slaves", 0, "master_repl_offset", 0},
		{"Cluster", "cluster_enabled", 0},
	}
	// These tell of all users' keys, as DBSIZE does. A gateway holds none.
	if s.isNode() && !c.identity.confined() && (wanted("Memory") || wanted("Keyspace") || wanted("Coverage")) {
		h := recentCount(&s.holdings, s.Backend.Holdings)
		sections = append(sections,
			[]any{"Memory", "used_memory", h.Bytes, "used_memory_human", fmt.Sprintf("%.2fM", float64(h.Bytes)/(1<<20)), "used_memory_dataset", h.Bytes,
				"maxmemory", h.Limit, "maxmemory_policy", "noeviction", "mem_clients_normal", stats.BufferBytes},
			[]any{"Keyspace", "db0", fmt.Sprintf("keys=%d,expires=%d,avg_ttl=0", h.Keys, h.Timers)},
			[]any{"Coverage", "keyspace_ensembles", h.Ensembles, "cluster_ensembles", s.Backend.Meta().Cluster.Ensembles})
	}
	var texts []string
	for _, section := range sections {
		if title := section[0].(string); wanted(title) {
			texts = append(texts, "# "+title+"\r\n"+describe.Fields(section[1:]...))
		}
	}
	c.out.Verbatim(strings.Join(texts, "\r\n"))
	return nil
}

// recentCount keeps a count for a hundred times as long as it took, up to a second. Some clients send INFO on
// every new connection, and a storm of those must not be costly.
func recentCount[T any](kept *recent.Value[T], count func() T) T {
	return kept.Get(func() (time.Duration, T) {
		began := time.Now()
		counted := count()
		return min(100*time.Since(began), time.Second), counted
	})
}
