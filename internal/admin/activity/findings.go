package activity

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/brightgate/tutti/internal/base/hot"
	"github.com/brightgate/tutti/internal/redis/monitor"
)

// Finding is something that stands out. Its Advice never holds users' text, and so is safe to copy.
type Finding struct {
	Title  string `json:"title"`
	What   string `json:"what"`
	Advice string `json:"advice"`
}

const (
	// A disk is slow from slowSync milliseconds, since most disks may be slow at once. A disk or a link is also slow
	// from noticeable milliseconds, if that is oddRatio times what the median node takes.
	slowSync, noticeable, oddRatio = 10, 3, 4

	// A tag or a client stands out with this share of the requests, the writes or the bytes.
	hotShare, greedyShare = 0.2, 0.5
	namedNodes            = 8
)

// trifling is the load of one step that troubles nobody, whatever its share.
var trifling = hot.Load{Requests: 2500, Writes: 500, Bytes: 5 << 20}

func (r *Report) conclude() {
	slices.SortFunc(r.Nodes, func(a, b Node) int {
		return cmp.Or(cmp.Compare(b.Syncs.Mean, a.Syncs.Mean), len(a.Name)-len(b.Name), strings.Compare(a.Name, b.Name))
	})
	r.Findings = []Finding{}
	find := func(title, what, advice string) { r.Findings = append(r.Findings, Finding{title, what, advice}) }
	if slow := r.laggards(slowSync, func(n Node) float64 { return n.Syncs.Mean }); slow != "" {
		find("Slow disk", "A sync takes "+slow+".", "Writes wait once most of an ensemble's peers are slow. First look for other work on the disk, or a quota of IOPS.")
	}
	// Long round trips everywhere may be only geography.
	if slow := r.laggards(millis(Step), func(n Node) float64 { return n.RoundTrips.P50 }); slow != "" {
		find("Slow answers", "A round trip takes "+slow+".", "Check the network and the processors there.")
	}
	m := r.Latest()
	if m == nil {
		return
	}
	for _, tag := range m.Tags {
		if part := largePart(tag.Load, m.Total, hotShare); part != "" {
			find("Hot tag", tag.Of+" gets "+r.ofWhat(part), "One node serves all keys of a tag. If that falls behind, spread them over more tags.")
		}
	}
	unusual := m.Total
	suspects := slices.DeleteFunc(slices.Clone(m.Clients), func(client hot.Item[monitor.Client]) bool {
		usual := r.usual(client, m.Total)
		if usual {
			unusual = less(unusual, client.Load)
		}
		return usual
	})
	for _, client := range suspects {
		load := contested(client.Load, m.Total)
		if part := largePart(load, m.Total, hotShare); part != "" && largePart(load, unusual, greedyShare) != "" {
			part = cmp.Or(largePart(load, m.Total, greedyShare), part)
			advice := "It may be your own application, so first find out whose it is: CLIENT LIST on a node shows its connections. If the load is not meant, slow it down at its source."
			if client.Of.Library == monitor.GatewayLibrary {
				advice = "A gateway speaks for many callers. CLIENT LIST on that gateway counts the commands of each."
			}
			find("Busiest client", Describe(client.Of)+" sends "+r.ofWhat(part), advice)
			return // Only one is the busiest.
		}
	}
}

// ofWhat ends a sentence about a share of the latest load, which may be only a part of the cluster's.
func (r *Report) ofWhat(share string) string {
	missing := r.Latest().Missing
	if missing == 0 {
		return share + "."
	}
	return fmt.Sprintf("%s. That leaves out %d of %d nodes, which did not report.", strings.Replace(share, " of all ", " of the reported ", 1), missing, r.Members)
}

// usual reports whether a client had about its present load before nearly all the rest came.
// Then it is not what has changed, however large its share.
func (r *Report) usual(client hot.Item[monitor.Client], total hot.Load) bool {
	hardlyAny := max(total.Requests-client.Requests, trifling.Requests) / 10
	return slices.ContainsFunc(r.Moments[:len(r.Moments)-1], func(m Moment) bool {
		return slices.ContainsFunc(m.Clients, func(then hot.Item[monitor.Client]) bool {
			growth := less(client.Load, then.Load)
			return then.Of == client.Of && m.Total.Requests-then.Requests < hardlyAny &&
				growth.Requests <= then.Requests/2+trifling.Requests && growth.Writes <= then.Writes/2+trifling.Writes && growth.Bytes <= then.Bytes/2+trifling.Bytes
		})
	})
}

// contested keeps the measures of a load in which others have a part. The only writer takes no writes from
// anybody, and a monitor's few requests do not count as another client.
func contested(load, total hot.Load) hot.Load {
	switch others := less(total, load); {
	case others.Requests < trifling.Requests/10:
		return hot.Load{}
	case others.Writes < trifling.Writes/10:
		load.Writes = 0
	}
	return load
}

func less(a, b hot.Load) hot.Load {
	return hot.Load{Requests: a.Requests - b.Requests, Writes: a.Writes - b.Writes, Bytes: a.Bytes - b.Bytes}
}

// laggards lists the nodes that take at least limit milliseconds, or far longer than most.
func (r *Report) laggards(limit float64, took func(Node) float64) string {
	nodes := slices.DeleteFunc(slices.Clone(r.Nodes), func(n Node) bool { return took(n) == 0 })
	if len(nodes) == 0 {
		return ""
	}
	slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(took(b), took(a)) })
	limit = min(limit, max(noticeable, oddRatio*took(nodes[len(nodes)/2])))
	var slow []string
	for _, n := range nodes {
		if took(n) >= limit {
			slow = append(slow, fmt.Sprintf("%.0f ms on %s", took(n), n.Name))
		}
	}
	if more := len(slow) - namedNodes; more > 0 {
		slow = append(slow[:namedNodes], fmt.Sprintf("and too long on %d more", more))
	}
	return strings.Join(slow, ", ")
}

// largePart describes a load if it is at least a share of the total, by any measure.
func largePart(load, total hot.Load, share float64) string {
	describe := func(part, all, least int64, unit string) string {
		if part < least || float64(part) < share*float64(all) {
			return ""
		}
		return fmt.Sprintf("%d%% of all %s, %.0f a second", 100*part/all, unit, float64(part)/Step.Seconds())
	}
	return cmp.Or(describe(load.Requests, total.Requests, trifling.Requests, "requests"),
		describe(load.Writes, total.Writes, trifling.Writes, "writes"), describe(load.Bytes, total.Bytes, trifling.Bytes, "bytes"))
}

// Describe names a client in a sentence.
func Describe(c monitor.Client) string {
	return fmt.Sprintf("%s (user %s at %s)", cmp.Or(c.Name, c.Library, "unnamed"), c.User, c.Address)
}
