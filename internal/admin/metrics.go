package admin

import (
	"net/http"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/brightgate/tutti/internal/meta"
	"github.com/brightgate/tutti/internal/node"
	"github.com/brightgate/tutti/internal/resp"
	"github.com/brightgate/tutti/internal/resp/wire"
)

func (s *Server) metrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collector{s})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4, DisableCompression: true})
}

// collector reads the node's own counters when it is scraped, so metrics cost nothing in between.
// No label names a node, an ensemble or a key: the number of series does not grow with the cluster.
type collector struct{ *Server }

// Describe implements prometheus.Collector. It describes nothing, because most metrics appear
// only once the node is in a cluster.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c collector) Collect(out chan<- prometheus.Metric) {
	m, n := sink(out), c.node.Load()
	m.gauge("build_info", "The binary's version.", 1, "version", c.cfg.Version, "go", runtime.Version())
	m.gauge("member", "Whether the node belongs to a cluster.", truth(n != nil))
	m.gauge("disk_used_bytes", "Size of the store.", float64(c.cfg.Store.DiskBytes()))
	m.gauge("disk_reserve_bytes", "Free space below which growth is refused.", float64(c.cfg.Store.ReserveBytes()))
	m.gauge("memory_limit_bytes", "Memory taken by keys above which growth is refused; 0 is no limit.", float64(c.cfg.MemoryLimit))
	if free, err := c.cfg.Store.FreeBytes(); err == nil {
		m.gauge("disk_free_bytes", "Free space on the store's disk.", float64(free))
	}
	if c.cfg.Credentials.HasTLS() {
		m.gauge("certificate_expiry_timestamp_seconds", "When the node's certificate ends, or its authority if that is sooner.", float64(c.cfg.Credentials.Expiry().Unix()))
	}
	if n != nil {
		m.protocol(n)
		m.peers(n)
		m.metadata(c.metadata())
		m.clients(c.front.Stats())
	}
}

func (m sink) protocol(n *node.Node) {
	s, t := n.Stats(), n.Traffic()
	m.counter("elections_total", "Elections that this node has won, not counting handovers.", s.Elections)
	m.counter("handovers_total", "Leaderships that have been handed over to this node.", s.Handovers)
	m.counter("set_aside_total", "Times that this node has been set aside.", s.SetAside)
	m.counter("gossip_sent_bytes_total", "Bytes of gossip sent.", s.GossipSentBytes)
	m.counter("lease_sent_bytes_total", "Bytes of heartbeats sent.", s.LeaseSentBytes)
	m.counter("data_sent_bytes_total", "Bytes of ensembles' messages sent.", s.DataSentBytes)
	m.counter("repair_bytes_total", "Bytes of keys and values copied to bring this node's peers up to date.", s.RepairBytes)
	m.counter("syncs_total", "Group commits to disk.", s.Syncs)
	m.gauge("requests_waiting", "Requests that are submitted and not yet finished.", float64(s.Waiting))
	m.gauge("keys", "Keys held by all the peers on this node.", float64(s.Keys))
	m.gauge("key_bytes", "Memory taken by the keys and their values, or reserved for their confirms.", float64(s.KeyBytes))
	m.counter("transport_sent_bytes_total", "Bytes sent to other nodes.", t.SentBytes)
	m.counter("transport_sent_frames_total", "Frames sent to other nodes. Each takes at least one packet.", t.SentFrames)
	m.gauge("transport_gap_seconds", "The pause between frames for one node, which grows with the queues that heartbeats meet.", n.Gap().Seconds())
	m.counter("transport_received_bytes_total", "Bytes received from other nodes.", t.ReceivedBytes)
	m.counter("transport_dropped_total", "Messages dropped for a full queue or for want of a connection.", t.Dropped)
	m.counter("transport_damaged_total", "Frames that failed their checksum.", t.Damaged)
	m.counter("transport_dials_total", "Attempts to connect to other nodes.", t.Dials)
	m.gauge("transport_connections", "Open connections with other nodes.", float64(t.Connections))
}

func (m sink) peers(n *node.Node) {
	s := n.Status()
	var leading, leaderless, degraded float64
	for _, p := range s.Peers {
		leading += truth(p.Serving)
		leaderless += truth(p.Leader.IsZero())
		degraded += truth(len(p.Behind) > 0)
	}
	m.gauge("ensembles_hosted", "Ensembles that have a peer on this node, the root included.", float64(len(s.Peers)))
	m.gauge("ensembles_leading", "Ensembles that this node leads and serves.", leading)
	m.gauge("ensembles_leaderless", "Peers on this node that know of no leader.", leaderless)
	m.gauge("ensembles_degraded", "Ensembles led by this node that have a peer down or catching up.", degraded)
	m.gauge("neighbours_silent", "Neighbours that this node cannot hear.", float64(len(s.Silent)))
	m.gauge("clock_trusted", "Whether this node knows the fleet's time of day.", truth(s.Clock.Known))
	m.gauge("clock_uncertainty_seconds", "How far that time may be from the truth. At 0.25 it is given up.", s.Clock.Uncertainty.Seconds())
	m.gauge("system_clock_error_seconds", "How far the system clock is ahead of that time; zero unless it is certainly wrong.", s.Clock.SystemError.Seconds())
	m.gauge("full", "Whether growth is refused, for want of memory or of disk space.", truth(s.Full))
	m.gauge("set_aside", "Whether the node is kept from leading because it is stuck or slow, or lately was.", truth(s.Aside != ""))
	m.gauge("disk_stalled", "Whether a sync is overdue.", truth(s.DiskStalled))
}

func (m sink) metadata(state *meta.State, confirmed bool) {
	m.gauge("metadata_confirmed", "Whether the root has confirmed the metadata since this start.", truth(confirmed))
	if !confirmed {
		return
	}
	var joint, down float64
	var nodes [meta.Removed]float64
	for e := range state.Ensembles() {
		joint += truth(e.View.Changing())
	}
	for _, n := range state.Nodes() {
		if n.State != meta.Removed {
			nodes[n.State]++
			down += truth(n.Down)
		}
	}
	m.gauge("metadata_revision", "The root commit up to which this node has every change.", float64(state.Revision))
	m.gauge("cluster_joint_views", "Ensembles in a learning or a joint view, by this node's metadata.", joint)
	m.gauge("cluster_nodes_down", "Nodes recorded as down, by this node's metadata.", down)
	for i, count := range nodes {
		m.gauge("cluster_nodes", "Nodes in each state, by this node's metadata.", count, "state", meta.NodeState(i).String())
	}
}

// CollectClients reports on a port for Redis clients. A gateway has the same metrics for its own.
func CollectClients(out chan<- prometheus.Metric, s resp.Stats) { sink(out).clients(s) }

func (m sink) clients(s resp.Stats) {
	m.gauge("client_connections", "Open connections of clients.", float64(s.Connections))
	m.gauge("tunnels", "Connections of clients that this node passes on to a node that they cannot reach.", float64(s.Tunnels))
	m.gauge("client_buffer_bytes", "Memory lent to clients' large requests and deep pipelines.", float64(s.BufferBytes))
	m.counter("client_connections_accepted_total", "Connections accepted.", s.Accepted)
	m.counter("client_connections_rejected_total", "Connections refused for being too many.", s.Rejected)
	m.counter("client_connections_dropped_total", "Connections closed for malformed input, slowness or want of memory.", s.Dropped)
	for code, count := range s.Errors {
		m.counter("errors_total", "Error replies, by their first word.", count, "code", wire.Code(code).String())
	}
	for kind, h := range s.Commands {
		// The last bucket has no upper bound, so it is Prometheus's +Inf.
		buckets, below := map[float64]uint64{}, uint64(0)
		for i, count := range h.Counts[:resp.Buckets-1] {
			below += count
			buckets[resp.Bound(i).Seconds()] = below
		}
		desc := describe("command_duration_seconds", "Time from reading a command to its reply.", "kind", resp.Kind(kind).String())
		m <- prometheus.MustNewConstHistogram(desc, h.Count(), h.Sum.Seconds(), buckets)
	}
}

// A sink takes metrics. Labels are pairs of a name and a value.
type sink chan<- prometheus.Metric

func (m sink) gauge(name, help string, value float64, labels ...string) {
	m <- prometheus.MustNewConstMetric(describe(name, help, labels...), prometheus.GaugeValue, value)
}

func (m sink) counter(name, help string, value uint64, labels ...string) {
	m <- prometheus.MustNewConstMetric(describe(name, help, labels...), prometheus.CounterValue, float64(value))
}

func describe(name, help string, labels ...string) *prometheus.Desc {
	pairs := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		pairs[labels[i]] = labels[i+1]
	}
	return prometheus.NewDesc("tutti_"+name, help, nil, pairs)
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
