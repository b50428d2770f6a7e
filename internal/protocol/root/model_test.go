package root

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const (
	lease = 500 * time.Millisecond
	// tick is how long the model takes to commit a decision, act on it and report back.
	tick = 100 * time.Millisecond
)

// model stands in for a cluster: it commits the root's decisions, checks each against the
// protocol's rules, and reports as ensembles and neighbours would.
type model struct {
	t     rapid.TB
	rng   *rand.Rand
	s     *meta.State
	root  *Root
	now   mono.Time
	zones int
	dead  map[quorum.NodeID]bool
	// loss is the share of reports that are lost; installed has every one that was made.
	loss      float64
	installed map[meta.Lead]bool
	late      []meta.Lead
	moves     int
	// stubborn leaders never hand over.
	stubborn bool
	// downSince has the nodes that are recorded as down, and fallen the names of those that have failed with most of their zone.
	downSince map[quorum.NodeID]mono.Time
	fallen    map[string]bool
	// quotaLost is whether other zones may stand in for one of --peers-in.
	quotaLost bool
}

func newModel(t rapid.TB, nodes, zones, peers, ensembles int) *model {
	m := &model{t: t, rng: rand.New(rand.NewPCG(1, 2)), now: 1, zones: zones, dead: map[quorum.NodeID]bool{}, installed: map[meta.Lead]bool{}}
	m.downSince, m.fallen = map[quorum.NodeID]mono.Time{}, map[string]bool{}
	var founders []*meta.Node
	for i := range nodes {
		founders = append(founders, new(m.newNode(i)))
	}
	genesis, err := Genesis(meta.Cluster{ID: 1, Ensembles: ensembles, Peers: peers, Lease: lease}, founders)
	if err != nil {
		t.Fatal(err)
	}
	m.s, _ = new(meta.State).Merge(genesis)
	m.root = New(m.now)
	return m
}

func name(i int) string { return fmt.Sprint("n", i) }

func (m *model) newNode(i int) meta.Node {
	return meta.Node{ID: quorum.NodeID(m.rng.Uint64()), Name: name(i), Zone: fmt.Sprint(i % m.zones), Versions: thisRelease}
}

func (m *model) node(i int) *meta.Node { return named(m.s, name(i)) }

func (m *model) kill(nodes ...int) {
	for _, i := range nodes {
		m.dead[m.node(i).ID] = true
	}
}

func (m *model) lose(nodes ...int) {
	m.kill(nodes...)
	for _, i := range nodes {
		m.root.Report(m.now, 0, meta.Report{Lost: quorum.List{m.node(i).ID}})
	}
	m.decide()
}

func (m *model) join(from, to int) {
	for i := from; i < to; i++ {
		m.must(Join(m.newNode(i)))
	}
}

func (m *model) failOver() {
	m.root.Stop()
	m.root = New(m.now)
}

// try runs a command, and checks that it is answered exactly once.
func (m *model) try(cmd Command) error {
	var answers []error
	m.root.Submit(cmd, func(err error) { answers = append(answers, err) })
	if m.decide(); len(answers) != 1 {
		m.t.Fatalf("a command got the answers %v", answers)
	}
	return answers[0]
}

func (m *model) must(cmd Command) {
	m.t.Helper()
	if err := m.try(cmd); err != nil {
		m.t.Fatal(err)
	}
}

// decide commits decisions for as long as the root says that one is due.
func (m *model) decide() {
	for rounds := 0; m.root.Due() <= m.now; rounds++ {
		if rounds > 10 {
			m.t.Fatal("the root keeps deciding with no new input")
		}
		watching := m.root.Watching()
		records := m.root.Decide(m.now, m.s, func(id quorum.NodeID) bool { return watching.Has(id) && !m.dead[id] })
		if len(records) > 0 {
			m.commit(records)
			m.root.Committed()
		}
	}
}

func (m *model) commit(records []meta.Record) {
	d := meta.Delta{From: m.s.Revision, To: m.s.Revision + 1}
	for _, rec := range records {
		r := codec.NewReader(meta.AppendRecord(nil, rec, d.To))
		if d.Records = append(d.Records, meta.ReadRecord(&r)); r.Err() != nil {
			m.t.Fatalf("%+v cannot be decoded: %v", rec, r.Err())
		}
	}
	before := m.s
	var news []meta.Record
	if m.s, news = m.s.Merge(d); len(news) != len(records) {
		m.t.Fatal("a decision has one key twice")
	}
	m.judgeZones()
	for _, rec := range news {
		switch rec := rec.(type) {
		case *meta.Node:
			if old := before.Node(rec.ID); old != nil && old.State >= meta.Lost && rec.State < old.State {
				m.t.Fatalf("%s came back from being %v", rec.Name, old.State)
			}
			if rec.State == meta.Removed && (holdsAny(before, rec.ID) || holdsAny(m.s, rec.ID)) {
				m.t.Fatalf("%s was removed from under its peers", rec.Name)
			}
		case *meta.Ensemble:
			if problem := m.fault(before.Ensemble(rec.ID), rec); problem != "" {
				m.t.Fatalf("%s:\n%+v\n%+v", problem, before.Ensemble(rec.ID), rec)
			}
		}
	}
}

// fault returns the rule that a change of an ensemble's record breaks, if any.
func (m *model) fault(old, e *meta.Ensemble) string {
	switch {
	case !e.View.Has(e.Preferred):
		return "the preferred leader is not a member"
	case old == nil:
		return unless(e.View.Founding(), "an ensemble began in a view that is not founding")
	case e.Leader.Less(old.Leader):
		return "the leader went backwards"
	}
	was, is := old.View, e.View
	switch {
	case is.Version == was.Version:
		return unless(is.Old.Same(was.Old) && is.New.Same(was.New) && is.Learning == was.Learning && is.Generation == was.Generation, "one version has two views")
	case is.Version < was.Version:
		return "the version went backwards"
	case is.Founding():
		return unless(e.ID != quorum.Root && (was.Founding() && is.Generation == was.Generation ||
			BeyondRepair(m.s, old) && is.Generation > was.Generation), "data was given up without cause")
	case is.Version != was.Version+1 || is.Generation != was.Generation:
		return "a view was skipped"
	case !was.Changing() && !is.Learning:
		return "a step began without learners"
	case !was.Changing() && m.crowds(is.Old, is.New):
		return "a step gives a zone a majority, or breaks --peers-in"
	case was.Learning && is.Joint():
		reported := m.installed[meta.Lead{Ensemble: e.ID, Installed: was.Version}]
		return unless(is.Old.Same(was.Old) && is.New.Same(was.New) && reported, "a joint view began before its learner was ready")
	case !was.Changing() && len(is.New) < len(is.Old):
		return unless(is.Old.Same(was.Old) && len(is.New.Without(is.Old...)) <= 1 && len(is.New) == m.s.Cluster.Peers,
			"a step shortens a list to another length than the usual one, or adds several peers")
	case !was.Changing():
		return unless(is.Old.Same(was.Old) && len(is.New.Without(is.Old...)) == 1 && len(is.Old.Without(is.New...)) <= 1,
			"a step does not add one peer and drop at most one")
	case is.Changing():
		return "one change of view followed another"
	case is.Old.Same(was.Old):
		return ""
	case was.Learning:
		return "the joint view was skipped"
	}
	m.moves += rank(!was.Founding())
	reported := m.installed[meta.Lead{Ensemble: e.ID, Installed: was.Version}] || e.ID == quorum.Root && was.Founding()
	return unless(is.Old.Same(was.New) && reported, "a view finished without being installed")
}

// judgeZones works out whether a zone is lost, by the model's own clock and memory. It uses none of the root's rules or notes.
func (m *model) judgeZones() {
	type count struct{ all, failed, lost, overdue, fallen int }
	zones, healAfter := map[string]count{}, m.s.Cluster.HealAfter
	failed := func(n *meta.Node) bool { return n.State == meta.Lost || n.Down && n.State != meta.Removed }
	for _, n := range m.s.Nodes() {
		if !n.Down || n.State >= meta.Lost {
			delete(m.downSince, n.ID)
		} else if m.downSince[n.ID] == 0 {
			m.downSince[n.ID] = m.now
		}
		z, since := zones[n.Zone], m.downSince[n.ID]
		z.all += rank(n.State != meta.Removed)
		z.failed += rank(failed(n))
		z.lost += rank(n.State == meta.Lost)
		z.overdue += rank(since != 0 && healAfter > 0 && m.now.Sub(since) >= healAfter)
		z.fallen += rank(failed(n) && m.fallen[n.Name])
		zones[n.Zone] = z
	}
	m.quotaLost = false
	for _, n := range m.s.Nodes() {
		z, quota := zones[n.Zone], m.s.Cluster.PeersIn.Counts()[n.Zone]
		most := 2*z.failed > z.all
		lost := 2*z.lost > z.all || most && z.failed > 1 && z.overdue > 0 || z.fallen > 0 && (most || z.all-z.failed < quota)
		if m.quotaLost = m.quotaLost || lost && quota > 0; lost && failed(n) {
			m.fallen[n.Name] = true
		} else if n.State == meta.Active && len(m.downSince) == 0 {
			delete(m.fallen, n.Name)
		}
	}
}

// crowds is the promise about zones, put in other terms than the root's own rule.
func (m *model) crowds(old, next quorum.List) bool {
	was, quotas := m.byZone(old), m.s.Cluster.PeersIn.Counts()
	spread := len(old) == m.s.Cluster.Peers && 2*slices.Max(slices.Collect(maps.Values(was))) <= len(old)
	for zone, count := range m.byZone(next) {
		hasMost := 2*count > len(next)
		standsIn := m.quotaLost && (!hasMost || zone == m.s.Cluster.PeersIn.Majority())
		if quotas == nil && spread && hasMost || quotas != nil && count > max(was[zone], quotas[zone]) && !standsIn {
			return true
		}
	}
	return false
}

// stranded returns the members that are to go, and for whose seats there are spare nodes, but only in zones that may not have them.
// It goes by the nodes alone, and asks the root nothing.
func (m *model) stranded(list quorum.List) (ids quorum.List) {
	var spares quorum.List
	sizes, seats, quotas := map[string]int{}, 0, m.s.Cluster.PeersIn.Counts()
	for _, n := range m.s.Nodes() {
		if open(n) && !list.Has(n.ID) {
			spares = append(spares, n.ID)
		}
		sizes[n.Zone] += rank(n.State == meta.Active || holdsAny(m.s, n.ID))
	}
	for _, size := range sizes {
		seats += min(size, m.s.Cluster.Peers/2)
	}
	if len(spares) == 0 || quotas == nil && seats < m.s.Cluster.Peers {
		return nil
	}
	for _, id := range list {
		mayTake := func(spare quorum.NodeID) bool {
			zone := m.s.Node(spare).Zone
			count := m.byZone(append(list.Without(id), spare))[zone]
			return zone == m.s.Node(id).Zone || quotas == nil && 2*count <= m.s.Cluster.Peers || count <= quotas[zone]
		}
		if m.s.Node(id).State != meta.Active && !slices.ContainsFunc(spares, mayTake) {
			ids = append(ids, id)
		}
	}
	return ids
}

func unless(ok bool, problem string) string {
	if ok {
		return ""
	}
	return problem
}

func (m *model) up(list quorum.List) quorum.List {
	return slices.DeleteFunc(slices.Clone(list), func(id quorum.NodeID) bool { return m.dead[id] })
}

// lead returns what an ensemble's leader would report, if there is one and it has news.
func (m *model) lead(e *meta.Ensemble) (meta.Lead, bool) {
	v, l := e.View, meta.Lead{Ensemble: e.ID, Epoch: e.Leader}
	if !v.Changing() && e.Leader.Node == e.Preferred && !m.dead[e.Preferred] {
		return l, false
	}
	lacksMajority := func(list quorum.List) bool { return len(list) > 0 && 2*len(m.up(list)) <= len(list) }
	if lacksMajority(v.Old) || v.Joint() && lacksMajority(v.New) {
		return l, false
	}
	if !m.stubborn || !m.up(v.Members()).Has(e.Leader.Node) {
		for id := range meta.Succession(e.ID, m.up(v.Members()), e.Preferred) {
			if id != e.Leader.Node {
				l.Epoch = quorum.Epoch{Number: e.Leader.Number + 1, Node: id}
			}
			break
		}
	}
	if added := v.New.Without(v.Old...); v.Changing() && len(m.up(added)) == len(added) {
		l.Installed, m.installed[meta.Lead{Ensemble: e.ID, Installed: v.Version}] = v.Version, true
	}
	return l, l.Installed != 0 || l.Epoch != e.Leader
}

// step lets a tick pass. Reports that are not delivered now turn up much later.
func (m *model) step() {
	m.now = m.now.Add(tick)
	var rep meta.Report
	if m.rng.IntN(20) == 0 {
		rep.Leads, m.late = m.late, nil
	}
	for e := range m.s.Ensembles() {
		if l, ok := m.lead(e); ok && m.rng.Float64() < m.loss {
			m.late = append(m.late, l)
		} else if ok {
			rep.Leads = append(rep.Leads, l)
		}
	}
	for _, n := range m.s.Nodes() {
		if m.dead[n.ID] && !n.Down && n.State != meta.Removed {
			rep.Silent = append(rep.Silent, n.ID)
		}
	}
	if !rep.Empty() {
		m.root.Report(m.now, 0, rep)
	}
	m.decide()
}

func (m *model) run(d time.Duration) {
	for range d / tick {
		m.step()
	}
}

func (m *model) done() bool {
	for e := range m.s.Ensembles() {
		if _, news := m.lead(e); news || !settled(e) {
			return false
		}
	}
	return m.s.Ensemble(0) != nil && len(m.root.health.bequests) == 0
}

// settle runs until nothing is moving, and returns how long that took.
func (m *model) settle() time.Duration {
	m.t.Helper()
	start := m.now
	for m.step(); !m.done(); m.step() {
		if m.now.Sub(start) > 5*time.Minute {
			for e := range m.s.Ensembles() {
				if !settled(e) {
					m.t.Fatalf("never settled: %+v", e)
				}
			}
			m.t.Fatal("the leaders never settled")
		}
	}
	return m.now.Sub(start)
}

func (m *model) load(i int) Load {
	loads := Plan(m.s).Nodes
	if at := slices.IndexFunc(loads, func(l Load) bool { return l.Node == m.node(i) }); at >= 0 {
		return loads[at]
	}
	return Load{}
}

// checkEven asserts that the open nodes' peers and leaders are within 10% of even, or within one.
func (m *model) checkEven() {
	m.t.Helper()
	loads := slices.DeleteFunc(Plan(m.s).Nodes, func(l Load) bool { return !open(l.Node) })
	leaders := float64(m.s.Cluster.Ensembles) / float64(len(loads))
	near := func(n int, mean float64) bool { return max(float64(n)-mean, mean-float64(n)) <= max(1, mean/10) }
	for _, l := range loads {
		if !near(l.Leaders, leaders) || !near(l.Peers, leaders*float64(min(m.s.Cluster.Peers, len(loads)))) {
			m.t.Fatalf("%s has %d peers and leads %d, where %.1f is even", l.Node.Name, l.Peers, l.Leaders, leaders)
		}
	}
}

var thisRelease = compat.Standing{Range: compat.Release}
