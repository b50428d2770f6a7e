package admin

import (
	"net/http"
	"runtime"

	"github.com/brightgate/tutti/internal/base/metric"
	"github.com/brightgate/tutti/internal/node"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quota"
)

func (s *Server) metrics() http.Handler { return metric.Handler(s.collect) }

// collect reads the node's own counters. No label names a node, an ensemble or a key, so the
// number of series does not grow with the cluster.
func (s *Server) collect(m metric.Sink) {
	n := s.node.Load()
	m.Gauge("build_info", "The binary's version.", 1, "version", s.cfg.Version, "go", runtime.Version())
	m.Gauge("cluster_version_newest", "The newest cluster version that this release knows.", float64(compat.Release.Newest))
	m.Gauge("member", "Whether the node belongs to a cluster.", metric.Truth(n != nil))
	m.Gauge("disk_used_bytes", "Size of the store.", float64(s.cfg.Store.DiskBytes()))
	m.Gauge("disk_reserve_bytes", "Free space below which growth is refused.", float64(s.cfg.Store.ReserveBytes()))
	m.Histogram("sync_duration_seconds", "Time to write and sync one batch.", s.cfg.Store.Commits())
	m.Gauge("memory_limit_bytes", "Memory taken by keys above which growth is refused; 0 is no limit.", float64(s.cfg.MemoryLimit))
	if free, known := s.cfg.Store.FreeBytes(); known {
		m.Gauge("disk_free_bytes", "Free space on the store's disk.", float64(free))
	}
	if s.cfg.Credentials.HasTLS() {
		m.Gauge("certificate_expiry_timestamp_seconds", "When the node's certificate ends, or its authority if that is sooner.", float64(s.cfg.Credentials.Expiry().Unix()))
	}
	if n != nil {
		reportProtocol(m, n)
		reportPeers(m, n)
		reportUsers(m, n.Statements())
		s.reportFeedMetrics(m, n)
		state, confirmed := s.metadata()
		reportMetadata(m, state, confirmed)
		s.front.Stats().Report(m)
	}
}

func reportProtocol(m metric.Sink, n *node.Node) {
	s, t := n.Stats(), n.Traffic()
	m.Counter("elections_total", "Elections that this node has won, not counting handovers.", s.Elections)
	m.Counter("handovers_total", "Leaderships that have been handed over to this node.", s.Handovers)
	m.Counter("set_aside_total", "Times that this node has been set aside.", s.SetAside)
	m.Counter("gossip_sent_bytes_total", "Bytes of gossip sent.", s.GossipSentBytes)
	m.Counter("lease_sent_bytes_total", "Bytes of heartbeats sent.", s.LeaseSentBytes)
	m.Counter("data_sent_bytes_total", "Bytes of ensembles' messages sent.", s.DataSentBytes)
	m.Counter("repair_bytes_total", "Bytes of keys and values copied to bring this node's peers up to date.", s.RepairBytes)
	m.Histogram("round_trip_duration_seconds", "Round trips to neighbours, in line with the data.", n.RoundTrips())
	m.Counter("syncs_total", "Group commits to disk.", s.Syncs)
	m.Gauge("requests_waiting", "Requests that are submitted and not yet finished.", float64(s.Waiting))
	m.Gauge("keys", "Keys held by all the peers on this node.", float64(s.Keys))
	m.Gauge("key_bytes", "Memory taken by the keys and their values, or reserved for their confirms.", float64(s.KeyBytes))
	m.Counter("transport_sent_bytes_total", "Bytes sent to other nodes.", t.SentBytes)
	m.Counter("transport_sent_frames_total", "Frames sent to other nodes. Each takes at least one packet.", t.SentFrames)
	m.Gauge("transport_gap_seconds", "The pause between small syncs, and so between frames, which grows with the queues that heartbeats meet.", n.Gap().Seconds())
	m.Counter("transport_received_bytes_total", "Bytes received from other nodes.", t.ReceivedBytes)
	m.Counter("transport_dropped_total", "Messages dropped for a full queue or for want of a connection.", t.Dropped)
	m.Counter("transport_damaged_total", "Frames that failed their checksum.", t.Damaged)
	m.Counter("transport_dials_total", "Attempts to connect to other nodes.", t.Dials)
	m.Gauge("transport_connections", "Open connections with other nodes.", float64(t.Connections))
}

func reportPeers(m metric.Sink, n *node.Node) {
	s := n.Status()
	var leading, leaderless, degraded, closed float64
	for _, p := range s.Peers {
		leading += metric.Truth(p.Serving)
		leaderless += metric.Truth(p.Leader.IsZero())
		degraded += metric.Truth(len(p.Behind) > 0)
		closed += metric.Truth(p.Closed != nil)
	}
	m.Gauge("ensembles_hosted", "Ensembles that have a peer on this node, the root included.", float64(len(s.Peers)))
	m.Gauge("ensembles_leading", "Ensembles that this node leads and serves.", leading)
	m.Gauge("ensembles_leaderless", "Peers on this node that know of no leader.", leaderless)
	m.Gauge("ensembles_degraded", "Ensembles led by this node that have a peer down or catching up.", degraded)
	m.Gauge("ensembles_with_closed_prefix", "Ensembles led by this node in which an import or a delete has closed a prefix.", closed)
	m.Gauge("neighbours_silent", "Neighbours that this node cannot hear.", float64(len(s.Silent)))
	m.Gauge("clock_trusted", "Whether this node knows the fleet's time of day.", metric.Truth(s.Clock.Known))
	m.Gauge("clock_uncertainty_seconds", "How far that time may be from the truth. At 0.25 it is given up.", s.Clock.Uncertainty.Seconds())
	m.Gauge("system_clock_error_seconds", "How far the system clock is ahead of that time; zero unless it is certainly wrong.", s.Clock.SystemError.Seconds())
	m.Gauge("full", "Whether growth is refused, for want of memory or of disk space.", metric.Truth(s.Full))
	m.Gauge("set_aside", "Whether the node is kept from leading because it is stuck or slow, or lately was.", metric.Truth(s.Aside != ""))
	m.Gauge("disk_stalled", "Whether a sync is overdue.", metric.Truth(s.DiskStalled))
}

func reportUsers(m metric.Sink, all []quota.Statement) {
	for _, s := range all {
		m.Gauge("user_memory_bytes", "Memory that a user's keys take in the whole cluster, with each counted once.", float64(s.Memory), "user", s.Name)
		m.Gauge("user_max_memory_bytes", "A user's --max-memory; 0 is no limit.", float64(s.Limits.Memory), "user", s.Name)
		m.Gauge("user_max_writes", "A user's --max-writes; 0 is no limit.", float64(s.Writes), "user", s.Name)
		m.Counter("user_writes_total", "A user's requests that have changed something, among those that this node has led.", s.Written, "user", s.Name)
		for reason, count := range s.Refused {
			m.Counter("user_refusals_total", "A user's writes that this node has refused for a limit.", count, "user", s.Name, "limit", quota.Reason(reason).String())
		}
	}
}

func reportMetadata(m metric.Sink, state *meta.State, confirmed bool) {
	m.Gauge("metadata_confirmed", "Whether the root has confirmed the metadata since this start.", metric.Truth(confirmed))
	if !confirmed {
		return
	}
	var joint, down float64
	var nodes [meta.Removed]float64
	for e := range state.Ensembles() {
		joint += metric.Truth(e.View.Changing())
	}
	for _, n := range state.Nodes() {
		if n.State != meta.Removed {
			nodes[n.State]++
			down += metric.Truth(n.Down)
		}
	}
	m.Gauge("metadata_revision", "The root commit up to which this node has every change.", float64(state.Revision))
	m.Gauge("cluster_version", "The cluster's version, by this node's metadata.", float64(state.Cluster.Version))
	m.Gauge("cluster_finalizing", "Whether an upgrade's finalization has begun, and waits for some node.", metric.Truth(state.Cluster.Version < state.Cluster.Required))
	m.Gauge("cluster_joint_views", "Ensembles in a learning or a joint view, by this node's metadata.", joint)
	m.Gauge("cluster_nodes_down", "Nodes recorded as down, by this node's metadata.", down)
	for i, count := range nodes {
		m.Gauge("cluster_nodes", "Nodes in each state, by this node's metadata.", count, "state", meta.NodeState(i).String())
	}
}
