package history

import "slices"

// joinSends checks that the sends of each request got the same reply, and puts one operation in their place.
// The other checks then show whether it took effect only once.
func joinSends(ops []*Op) (joined []*Op, v Verdict) {
	v.Promise = SameReply
	sends := make(map[string][]*Op)
	for _, op := range ops {
		if op.Request != "" {
			sends[op.Request] = append(sends[op.Request], op)
		}
	}
	for _, op := range ops {
		switch all := sends[op.Request]; {
		case len(all) <= 1:
			joined = append(joined, op)
		case op == all[0]:
			joined = append(joined, join(all, &v))
		}
	}
	return joined, v
}

// join returns a request that ran no earlier than its first send that may have, and no later than its first answer.
// If it was cancelled, it never ran.
func join(sends []*Op, v *Verdict) *Op {
	if i := slices.IndexFunc(sends, func(op *Op) bool { return op.Cancelled }); i >= 0 {
		v.Checked++
		if answered := slices.IndexFunc(sends, (*Op).Answered); answered >= 0 {
			v.Fail("%v is cancelled, but %s went to %v", sends[i], sends[answered].Reply, sends[answered])
		}
		return sends[i]
	}
	live := slices.DeleteFunc(slices.Clone(sends), func(op *Op) bool { return op.Outcome == NotApplied })
	if len(live) == 0 {
		return sends[0]
	}
	decisive, start := live[0], live[0].Start
	for _, op := range live[1:] {
		start = min(start, op.Start)
		if op.Answered() && decisive.Answered() {
			if v.Checked++; op.Reply != decisive.Reply {
				v.Fail("%s to %v, but %s to %v", decisive.Reply, decisive, op.Reply, op)
			}
		}
		if tellsMore(op, decisive) {
			decisive = op
		}
	}
	whole := *decisive
	whole.Start, whole.InOrder = start, false
	return &whole
}

func tellsMore(op, than *Op) bool {
	switch {
	case op.Answered() != than.Answered():
		return op.Answered()
	case op.Answered():
		return op.End < than.End
	}
	return op.latest() > than.latest()
}
