package history

import "sync"

// ViewsOnlyAdvance is the promise that a ViewLog checks.
const ViewsOnlyAdvance = "views never go backwards"

// View is what a node showed of one ensemble.
type View struct {
	Ensemble int
	Version  uint64
	// Lists is the member lists, in any form that is equal when they are.
	Lists string
}

// ViewLog checks that no node shows an older view than it has shown before, across restarts
// too, and that a version means the same lists on every node. The zero value is ready, and
// safe for concurrent use.
type ViewLog struct {
	mu      sync.Mutex
	shown   map[string]map[int]uint64
	lists   map[View]string // keyed without Lists
	verdict Verdict
}

// Observe takes all the views that a node shows. Calls for one node must come in the order of
// its answers.
func (l *ViewLog) Observe(node string, views []View) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.shown == nil {
		l.shown, l.lists = make(map[string]map[int]uint64), make(map[View]string)
	}
	now := make(map[int]uint64, len(views))
	for _, v := range views {
		now[v.Ensemble] = v.Version
		id := View{Ensemble: v.Ensemble, Version: v.Version}
		if lists, ok := l.lists[id]; ok && lists != v.Lists {
			l.verdict.Fail("%s shows version %d of ensemble %d as %s, which was %s", node, v.Version, v.Ensemble, v.Lists, lists)
		}
		l.lists[id] = v.Lists
	}
	for ensemble, before := range l.shown[node] {
		if now[ensemble] < before {
			l.verdict.Fail("%s showed version %d of ensemble %d, then %d", node, before, ensemble, now[ensemble])
		}
	}
	l.shown[node] = now
	l.verdict.Checked++
}

// Verdict judges everything observed so far.
func (l *ViewLog) Verdict() Verdict {
	l.mu.Lock()
	defer l.mu.Unlock()
	v := l.verdict
	v.Promise = ViewsOnlyAdvance
	return v
}
