package main

var (
	// epochsGoOn lets a new generation count its epochs on from those that its members know.
	epochsGoOn = edit{"protocol/ensemble", "return uint64(generation) << 8", "return 0"}
	// strangersAreHeard takes the fence away from around a new root.
	strangersAreHeard = edit{"protocol/meta", "return n == nil || n.PeerAddr == nowhere", "return n == nil && false"}
)

// recoveryBugs are in going on after most disks, and the root, have been lost.
var recoveryBugs = []mutant{
	{"new-root-ignores-peers", "a root that is founded again ignores views that only peers still hold",
		[]edit{{"protocol/root", "if e.View.Version > h[e.ID].Version {", "if false {"}}},
	{"new-root-counts-on", "a new root numbers views on from the survivors', and nodes that it has never heard of bring higher ones",
		[]edit{{"protocol/root", "e.View.Version = c.Era.FirstVersion()", ""}, strangersAreHeard,
			{"protocol/root", "return ok && e.View.Version.Era() < d.Era()", "return ok && e == nil"},
			{"protocol/meta", "first.View.Version.Era() < s.Era()", "first.Revision <= FirstRevision(s.Era())+1"}}},
	{"new-root-aborts-a-finished-move", "a new root goes back to the old list of a move that the last one may have finished",
		[]edit{{"protocol/root", " || v.Joint() && 2*gone(v.New) > len(v.New)", ""}}},
	{"versions-outlive-a-loss", "the keys that survive a loss keep their versions",
		[]edit{{"protocol/ensemble", "p.id != quorum.Root && p.Keys.Len() > 0", "p.id != quorum.Root && false"}}},
	{"founding-ends-before-renewal", "a founding view ends while some keys still have their old versions",
		[]edit{{"protocol/ensemble", " && !l.renewal.holdsBack(l)", ""}}},
	{"new-root-trusts-a-founding", "a new root takes an ensemble that it knows only as being founded never to have served",
		[]edit{{"protocol/root", "return v.Founding() || 2*gone(v.Old) >= len(v.Old) ||", "return !v.Founding() && 2*gone(v.Old) >= len(v.Old) ||"}}},
	{"new-root-moves-at-once", "a new root changes views before its census",
		[]edit{{"protocol/root", "case d.AwaitsCensus():", "case false:"}, {"protocol/root", "case s.AwaitsCensus():", "case s.AwaitsCensus() && !d.AwaitsCensus():"}}},
	{"new-root-hears-strangers", "a node that the new root has never heard of runs on", []edit{strangersAreHeard}},
	{"old-root-records-merge", "the records of a root that has been given up are taken in, and kept",
		[]edit{{"protocol/meta", "RevisionOf(rec) < FirstRevision(era) || ", ""}, {"protocol/meta", "next = State{Revision: next.Revision}", ""}}},
	{"old-losses-by-gossip", "a node from before a new root is believed about who is lost",
		[]edit{{"protocol/gossip", "if d.To >= meta.FirstRevision(g.merged.Era()) {", "if true {"}}},
	{"old-losses-by-report", "the new root believes its report of who is lost",
		[]edit{{"protocol/core", "return !c.env.Lost.Has(id)", "return false"}}},
	{"old-losses-kept", "a node takes its list of lost nodes into a new era",
		[]edit{{"protocol/gossip", "g.forgetUnrecordedLosses(next)", ""}}},
	{"old-name-hides-a-loss", "a resend under the old name is answered from a saved reply, although the request's writes were lost",
		[]edit{{"protocol/participant", " || max(d.named, d.heard) < uint64(heard)", ""}}},
	{"lost-decision-applies", "a home whose data was given up has every part applied that asks",
		[]edit{{"protocol/participant", "case fate == marks.Lost:", "case fate == marks.Lost: if m.Kind == Ask { m.answer = Apply }"}}},
	{"surviving-commit-counts", "a commit that one survivor has is taken to have been committed",
		[]edit{{"protocol/table", "return e.Form() == CommitForm && e.Version < FirstSeq(generation)", "return false"}}},
	{"founders-stay-unsealed", "a founder of the root passes for one that was never sealed, long after it has been",
		[]edit{{"protocol/core", "v.Unsealed != 0 && !v.Changing()", "false"}}},
	{"long-lists-stay-long", "a list that has kept more copies than usual keeps them for good",
		[]edit{{"protocol/root", "shortenSalvaged(d.State, f, lists)", ""}}},
	{"old-generation-seals", "a leader whose data has been given up puts its keys on the peers of the new generation",
		[]edit{{"protocol/ensemble", " || view < p.View.Origin():", ":"}, epochsGoOn}},
}
