package main

// Views.
var viewBugs = []mutant{
	{"joint-counts-old-only", "a write in a joint view needs only the old list",
		[]edit{{"protocol/quorum", "majority(r.old, proven) && majority(r.new, proven)", "majority(r.old, proven) && (r.old != 0 || majority(r.new, proven))"}}},
	{"joint-counts-new-only", "a write in a joint view needs only the new list",
		[]edit{{"protocol/quorum", "majority(r.old, proven) && majority(r.new, proven)", "(r.new != 0 || majority(r.old, proven)) && majority(r.new, proven)"}}},
	{"views-shown-before-the-census", "a survivor shows the older views of the one that has founded the root again",
		[]edit{{"protocol/meta", "return confirmed && !s.AwaitsCensus()", "return confirmed"}}},
	{"old-view-acks", "acknowledgements from under an earlier view still count (F3)",
		[]edit{{"protocol/ensemble", "if m.Round < l.viewRound", "if false"}}},
	{"commit-by-the-view-before", "a leader adopts the view in an acknowledgement, and then commits by the old lists",
		[]edit{{"protocol/ensemble", "p.adopt(m.View)", `l, enough := p.lead, false
			if m.Kind == Ack && m.Proven && l.answering(from, m.ack()) != nil && l.established && m.Seq > l.committed {
				enough = p.rule.Met(l.where(func(f *follower) bool { return f.id == from || f.counted.seq >= m.Seq }))
			}
			if p.adopt(m.View); enough && p.lead == l {
				l.committed = m.Seq
				l.undo.forget(m.Seq); l.forgetTail(m.Seq); l.expiry.noteCommit(m.Seq); l.publish(); l.finishCommitted()
			}`}}},
	{"ignore-views-in-messages", "a peer acts on a message without adopting its view (F4)",
		[]edit{{"protocol/ensemble", "if m.View.Version > p.View.Version", "if p.View.Version == 0"},
			{"protocol/ensemble", "if m.View > p.View.Version", "if p.View.Version == 0"}}},
	{"retire-forgets-promise", "a retired peer forgets its promise (F8)",
		[]edit{{"protocol/ensemble", "p.setProven(false)", "p.setProven(false); p.Promised = quorum.Epoch{}; p.env.SaveStanding(p.id, &p.Durable)"}}},
	{"install-without-added", "a view is installed before every added peer has it (F11)",
		[]edit{{"protocol/quorum", "&& r.added&^proven == 0", ""}}},
	{"joint-without-learning", "a joint view begins while its new peer is empty (F12)",
		[]edit{{"protocol/root", "e.View.AddLearners(next)", "e.View.Begin(next)"}}},
	{"learner-is-waited-for", "a learning view needs a majority of its new list too",
		[]edit{{"protocol/quorum", "if v.Joint() && v.New.Has(id) {", "if v.New.Has(id) {"}}},
	{"learner-stands-in", "a learning view goes by its new list",
		[]edit{{"protocol/quorum", "r.added = r.added.With(i)", "r.added = r.added.With(i); if v.Learning { r.old = r.old&(r.old-1) | r.added }"}}},
	{"learner-gives-a-lease", "a learner's support stands in for that of a voter",
		[]edit{{"protocol/ensemble", "if !l.established || !p.rule.Met(supporters) {",
			"if p.View.Learning && supporters.Has(len(p.View.Old)) { supporters |= supporters + 1 }; if !l.established || !p.rule.Met(supporters) {"}}},
	{"learner-votes", "a learner's promise stands in for that of a voter",
		[]edit{{"protocol/ensemble", "votes := c.votes(ballots, counts)",
			"votes := c.votes(ballots, counts); if p.View.Learning && votes.Proven.Has(len(p.View.Old)) { votes.Proven |= votes.Proven + 1; votes.Given |= votes.Proven }"}}},
	{"learning-skips-joint", "a learning view that is installed is finished at once",
		[]edit{{"protocol/root", "if goesOn && e.View.Learning {", "if false {"}}},
	{"move-onto-overfull", "the root goes on moving peers onto a node that has no room",
		[]edit{{"protocol/root", "r.overfull[from] = rep.Overfull", ""}}},
	{"replacement-forgotten", "a new leader of the root does not wait for a wiped node's replacement",
		[]edit{{"protocol/root", "h.bequests[n.ID] = now.Add(leases(s, heirWait))", ""}}},
	{"overfull-stays-unproven", "overfull peers stay unproven until it is too late to prove them",
		[]edit{{"protocol/ensemble", "if s.mustBeProven() {", "if false {"}}},
	{"overfull-fills-up-for-proof", "an overfull peer copies any amount in order to be proven",
		[]edit{{"protocol/ensemble", "max(affordable, s.slightlyGrown())", "max(affordable, p.Keys.Bytes()+max(m.Summary.Bytes, leastProofBytes))"}}},
	{"overfull-misses-confirms", "an overfull peer of a full cluster never copies a confirm that it has missed",
		[]edit{{"protocol/ensemble", "p.Keys.Bytes()+p.Keys.Reserved())", "p.Keys.Bytes())"}}},
	{"repeated-pull-is-progress", "a leader whose repairs never arrive goes on sealing for ever",
		[]edit{{"protocol/ensemble", "!l.established && m.Request.ID != f.requestID", "!l.established"}}},
	{"timeless-hold-blocks-all", "a request that waits for the time of day holds up all others",
		[]edit{{"protocol/ensemble", "!tx.Valid() && !env.KnowsTime", "false"}}},
	{"install-of-any-version", "a report that an earlier joint view was installed finishes this one",
		[]edit{{"protocol/root", "l.Installed == e.View.Version", "l.Installed != 0"}}},
	{"keep-state-across-founding", "a peer that missed a refounding keeps its old state and mark",
		[]edit{{"protocol/ensemble", "v.Origin() != p.View.Origin()", "false"}, epochsGoOn}},
	{"serve-while-founding", "clients are served before the first stable view",
		[]edit{{"protocol/ensemble", "&& (!p.View.Founding() || p.id == quorum.Root)", ""}}},
}
