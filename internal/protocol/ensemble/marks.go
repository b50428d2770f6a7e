package ensemble

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// markedKeys is a leader's part in requests across slots. It is nil unless the keys have lately had Marked entries,
// or the leader tickets. It holds nothing that the next leader needs and cannot find out from the entries.
type markedKeys struct {
	lead  *leadership
	queue kv.Queue
	waitingRoom

	parts, commits, remnants unsettled
	// discharged has the names of commits and remnants that are to be deleted along with the next write.
	discharged [][]byte
	// searching is set while the keys are searched for what earlier leaders have left, up to the seq inherited.
	// The cursor is how far that has got.
	searching bool
	cursor    int
	inherited table.Seq
	reviewAt  mono.Time
	// overdue is for TakeOverdue.
	overdue []table.Entry
}

const (
	// A coordinator has leastPatience, or a lease if that is longer, from when its part or its commit is committed.
	// It begins again whenever the coordinator is heard from, for as long as the attempt could still commit.
	leastPatience = 350 * time.Millisecond
	mostRenewals  = 100
	// A remnant holds nobody up, so it waits for longer. An ensemble in use deletes it meanwhile, with no write of its own.
	patienceWithRemnants = 2 * time.Second
	// mostDischarged bounds those that one write deletes.
	mostDischarged = 256
	reviewEvery    = kv.ReviewEvery
	// searchedPerTick and overduePerReview bound the work of one tick.
	searchedPerTick, overduePerReview = 32 << 10, 1024
)

// inheritMarks returns those of a new leader, or nil.
func inheritMarks(l *leadership) *markedKeys {
	if records := l.peer.Keys.Records(); records.Marked == 0 && records.Remnants == 0 {
		return nil
	}
	m := newMarks(l)
	m.searching, m.inherited = true, l.peer.Mark.Seq
	return m
}

func newMarks(l *leadership) *markedKeys {
	m := &markedKeys{lead: l}
	m.queue = kv.Queue{Bytes: &l.peer.env.Budgets.queued, Parts: m.storedParts}
	return m
}

func (m *markedKeys) storedParts(yield func(table.Entry) bool) {
	for _, listed := range m.parts.entries[m.parts.gone:] {
		if e, _ := m.lead.peer.Keys.Get(listed.name); e.Version == listed.seq && !yield(e) {
			return
		}
	}
}

func (m *markedKeys) queueOrNil() *kv.Queue {
	if m == nil {
		return nil
	}
	return &m.queue
}

func (l *leadership) needMarks() *markedKeys {
	if l.marks == nil {
		l.marks = newMarks(l)
	}
	return l.marks
}

// noteTicket follows an accepted run that has handled a ticket, and its write if it has one.
func (l *leadership) noteTicket(tx *kv.Txn) {
	if l.tickets.Note(tx) {
		l.needMarks().wakeAll()
	}
	if !l.tickets.IsEmpty() {
		l.needMarks() // Its ticks let them lapse.
	}
}

// noteMarks follows a request's write, if the keys have Marked entries before it or after.
func (l *leadership) noteMarks(changes []table.Entry) {
	m := l.needMarks()
	for i := range changes {
		m.queue.NoteChange(&changes[i], l.peer.Mark.Seq)
		if change := &changes[i]; change.IsUnsettled() {
			list := m.listOf(change)
			list.entries, list.due = append(list.entries, unsettledEntry{name: change.Key, seq: change.Version}), 0
		}
	}
	m.noteChanges(changes)
}

func (m *markedKeys) listOf(e *table.Entry) *unsettled {
	switch e.Form() {
	case table.PartForm:
		return &m.parts
	case table.CommitForm:
		return &m.commits
	}
	return &m.remnants
}

// noteLeftover follows an accepted run.
func (m *markedKeys) noteLeftover(tx *kv.Txn) {
	if name := (kv.Raw{Txn: tx}).Leftover(); name != nil && len(m.discharged) < len(m.commits.entries)+len(m.remnants.entries) {
		m.discharged = append(m.discharged, name)
	}
}

// withLeftovers returns the changes of a write that has been admitted, to which it adds the deletes of some that are discharged.
func (m *markedKeys) withLeftovers(tx *kv.Txn) []table.Entry {
	if m != nil && len(m.discharged) > 0 && sizeOf(tx.Changes()) < table.MaxWriteBytes/2 {
		kept := max(len(m.discharged)-mostDischarged, 0)
		for _, name := range m.discharged[kept:] {
			kv.Raw{Txn: tx}.Change(table.Entry{Key: name})
		}
		m.discharged = slices.Delete(m.discharged, kept, len(m.discharged))
	}
	return tx.Changes()
}

// tidy makes the write that they have waited for in vain, and takes them off the overdue.
func (m *markedKeys) tidy() {
	p, name := m.lead.peer, m.discharged[len(m.discharged)-1]
	p.Submit(&kv.Request{Op: deleteHidden(name), Pass: kv.Pass{Early: true}, Finish: func(kv.Outcome, quorum.NodeID) {}})
	m.overdue = slices.DeleteFunc(m.overdue, func(e table.Entry) bool {
		_, stored := p.Keys.Get(e.Key)
		return !stored
	})
}

// deleteHidden is the kv.Op that deletes the entry of that name.
type deleteHidden []byte

func (name deleteHidden) Run(tx *kv.Txn) {
	tx.Urge(kv.Settling)
	kv.Raw{Txn: tx}.Change(table.Entry{Key: name})
}

// hidesBy reports whether a part that was prepared by a seq is still there. Its request may have been answered,
// so whoever looks at all the keys must wait for it. Later parts cannot have been, and are taken as not yet made.
func (m *markedKeys) hidesBy(seq table.Seq) bool {
	if m == nil {
		return false
	}
	m.parts.prune(m.lead)
	return m.searching || m.parts.gone < len(m.parts.entries) && m.parts.entries[m.parts.gone].seq <= seq
}

func (m *markedKeys) tick() mono.Time {
	if m == nil {
		return mono.Never
	}
	l, p := m.lead, m.lead.peer
	now := p.env.Now
	if m.searching {
		m.search()
	}
	if now >= m.reviewAt {
		m.reviewAt = now.Add(reviewEvery)
		m.overdue = m.parts.review(l, patienceWithMarks(p.env), m.overdue)
		m.overdue = m.commits.review(l, patienceWithMarks(p.env), m.overdue)
		m.overdue = m.remnants.review(l, patienceWithRemnants, m.overdue)
		if len(m.overdue) > 0 && len(m.discharged) > 0 && p.serving(now) && len(p.parked) == 0 {
			m.tidy()
		}
		if len(m.overdue) > 0 {
			p.env.Notify(p.id, Overdue)
		}
		m.queue.SyncTime = p.env.SyncTime(p.env.Self)
		m.queue.Review(now, patienceWithMarks(p.env), l.committed, &p.Keys, m.parts.stuck(p))
		l.tickets.Review(now, patienceWithMarks(p.env), l.committed)
	}
	m.wakeAll()
	m.resume()
	switch {
	case m.searching:
		return now
	case !m.isEmpty() || len(m.parts.entries) > 0 || !m.queue.IsOver() || !l.tickets.IsEmpty():
		return min(m.reviewAt, m.due(now))
	case len(m.commits.entries)+len(m.remnants.entries) > 0:
		// These hold nobody up, and most of a busy cluster's ensembles have nothing else.
		return max(m.reviewAt, min(m.commits.due, m.remnants.due))
	case p.Keys.Records().Marked > 0:
		return m.reviewAt
	}
	l.marks = nil
	return mono.Never
}

func (m *markedKeys) search() {
	found := map[*unsettled][]unsettledEntry{}
	m.cursor = m.lead.peer.Keys.Scan(m.cursor, searchedPerTick, func(e table.Entry) {
		if e.IsUnsettled() && e.Version <= m.inherited {
			found[m.listOf(&e)] = append(found[m.listOf(&e)], unsettledEntry{name: e.Key, seq: e.Version})
		}
	})
	for _, list := range []*unsettled{&m.parts, &m.commits, &m.remnants} {
		list.entries, list.gone, list.due = append(found[list], list.entries...), 0, 0
	}
	m.searching = m.cursor != 0
}

// TakeOverdue returns the committed parts, commits and remnants that their coordinators seem to have abandoned.
func (p *Peer) TakeOverdue() (entries []table.Entry) {
	if p.lead != nil && p.lead.marks != nil {
		entries, p.lead.marks.overdue = p.lead.marks.overdue, nil
	}
	return entries
}

// HasTickets reports whether a peer leads, and has any.
func (p *Peer) HasTickets() bool { return p.lead != nil && !p.lead.tickets.IsEmpty() }

// Unsettled returns the parts, commits and remnants among a peer's keys. It reports false unless the peer leads, and has found them all.
func (p *Peer) Unsettled() (entries []table.Entry, all bool) {
	if p.lead == nil || p.lead.marks == nil {
		return nil, p.lead != nil
	}
	m := p.lead.marks
	return p.stored(slices.Concat(m.parts.entries, m.commits.entries, m.remnants.entries)), !m.searching
}

// stored returns those of some entries that are still there.
func (p *Peer) stored(list []unsettledEntry) (entries []table.Entry) {
	for _, listed := range list {
		if e, _ := p.Keys.Get(listed.name); e.Version == listed.seq {
			entries = append(entries, e)
		}
	}
	return entries
}

// unsettled lists entries of one kind: first those that were inherited, and then the others in the order of their writes.
// An entry stays until it is deleted or replaced, and that is committed.
type unsettled struct {
	entries []unsettledEntry
	// gone counts those at the start that are known to have a goneBy.
	gone int
	// due is when a review can next find anything to do, unless there is a new entry.
	due mono.Time
}

type unsettledEntry struct {
	name []byte
	// seq made it. GoneBy, unless zero, is a seq by which it was no longer there.
	seq, goneBy table.Seq
	// due is when it is next overdue, or zero until it is known to be committed.
	due             mono.Time
	asked, renewals int
}

func (e *unsettledEntry) look(p *Peer) (stored table.Entry, gone bool) {
	if e.goneBy == 0 {
		if stored, _ = p.Keys.Get(e.name); stored.Version != e.seq {
			e.goneBy = p.Mark.Seq
		}
	}
	return stored, e.goneBy != 0
}

// prune looks only at the start of the list.
func (u *unsettled) prune(l *leadership) {
	for ; u.gone < len(u.entries); u.gone++ {
		if _, gone := u.entries[u.gone].look(l.peer); !gone {
			break
		}
	}
	for u.gone > 0 && u.entries[0].goneBy <= l.committed {
		u.entries, u.gone = u.entries[1:], u.gone-1
	}
}

func patienceWithMarks(env *Env) time.Duration { return max(leastPatience, env.Leases.Period()) }

// stuck returns the entries that have been overdue, and are still there.
func (u *unsettled) stuck(p *Peer) (entries []table.Entry) {
	for i := range u.entries {
		if e := &u.entries[i]; e.asked > 0 {
			if stored, gone := e.look(p); !gone {
				entries = append(entries, stored)
			}
		}
	}
	return entries
}

// review goes through the whole list, and appends the entries that are overdue. Only a part is looked at before it is due, since that may be renewed.
func (u *unsettled) review(l *leadership, patience time.Duration, overdue []table.Entry) []table.Entry {
	env, kept := l.peer.env, u.entries[:0]
	u.due = mono.Never
	for _, e := range u.entries {
		if u != &l.marks.parts && env.Now < e.due {
			kept, u.due = append(kept, e), min(u.due, e.due)
			continue
		}
		switch stored, gone := e.look(l.peer); {
		case gone && e.goneBy <= l.committed:
			continue
		case gone || e.seq > l.committed:
		case e.due == 0:
			e.due = env.Now.Add(patience)
		case e.asked == 0 && e.renewals < mostRenewals && l.marks.queue.IsRenewed(e.name):
			e.due, e.renewals = env.Now.Add(patience), e.renewals+1
		case env.Now >= e.due && len(overdue) < overduePerReview:
			overdue = append(overdue, stored)
			e.due, e.asked = env.Now.Add(reviewEvery<<min(e.asked+1, 3)), e.asked+1
		}
		kept, u.due = append(kept, e), min(u.due, e.due)
	}
	u.entries, u.gone = kept, 0
	return overdue
}
