//go:build audit

package main

// Requests that may span slots, and may be sent many times.

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/brightgate/tutti/client"
)

// A try is one copy of a request, as its sender saw it.
type try struct {
	who, code string
	call, ret int64
	settled   int64 // as in Op
	out       Outcome
	reply     any
}

// end returns the last instant at which it can have applied.
func (t try) end() int64 {
	switch {
	case t.out == Open || t.out == HungUp && overlap("clientnet", "", t.call, t.ret+ms) > 0:
		return max(t.ret, quiet)
	case t.out == HungUp:
		return t.settled
	}
	return t.ret
}

// A deal is one request, with all its copies. Only one that names itself has several.
type deal struct {
	id     int64 // the value that it gives to seats, which no other does
	args   []string
	home   string // the tag by which it is routed
	writes bool
	// witnessed is set once a watcher or a reader has been shown its value. It must then have applied.
	witnessed bool
	// cancelSent is set before any CAS.CANCEL of it is sent.
	cancelSent atomic.Bool
	mu         sync.Mutex
	tries      []try
}

func (r *deal) named() bool { return r.args[0] == "ONCE" || r.args[0] == "CAS.DO" }

func (r *deal) String() string {
	s := fmt.Sprintf("%.600s", strings.Join(r.args, " "))
	for _, t := range r.tries {
		s += fmt.Sprintf(" | %.4f..%.4f %s -> %v %s", secs(t.call), secs(t.ret), t.who, t.reply, t.code)
	}
	return s
}

// whole sums the copies up as one request, which is all that they may amount to. Its ret is the last instant at which it can have applied.
func (r *deal) whole() try {
	w, answered := try{call: never, out: No}, never
	for _, t := range r.tries {
		if t.out == No {
			continue
		}
		w.call, w.ret, w.out = min(w.call, t.call), max(w.ret, t.end()), Final
		if t.out == OK && t.ret < answered {
			answered, w.reply = t.ret, t.reply
		}
	}
	if answered < never {
		w.ret, w.out = answered, OK
	}
	return w
}

// A courier sends one copy of a request.
type courier interface{ carry(*deal) try }

// send records one more copy, and compares its reply with the others.
func (r *deal) send(by courier) try {
	t := by.carry(r)
	r.mu.Lock()
	defer r.mu.Unlock()
	first := slices.IndexFunc(r.tries, func(t try) bool { return t.out == OK })
	inDoubt := slices.ContainsFunc(r.tries, func(t try) bool { return t.out >= Final })
	r.tries = append(r.tries, t)
	switch {
	case t.code == "ERR" && !strings.Contains(t.who, "~") || t.code == "CROSSSLOT" || t.code == "CANCELLED" && !r.cancelSent.Load():
		broken("P32 P114", "in %s, a valid request was called wrong: %v", episodeAt(t.call), r)
	case t.out == OK && first >= 0:
		if checked("P114", "replies compared with that of another copy", 1); !reflect.DeepEqual(t.reply, r.tries[first].reply) {
			broken("P114", "in %s, copies of a request got different replies: %v", episodeAt(t.call), r)
		}
	case t.out == OK && inDoubt:
		checked("P114", "requests answered after a copy had ended as unknown", 1)
	}
	return t
}

func (w *plain) carry(r *deal) try {
	c, addr := w.connect(r.home)
	t := try{who: w.at(addr), call: now(), ret: now(), out: No, code: "unsent"}
	if c == nil {
		return t
	}
	out, err := c.do(w.patience, r.args)
	if w.learn(r.home, out[0]); err != nil {
		w.hangUp(r.home, addr)
	}
	switch t.ret, t.reply, t.code = now(), out[0], codeOf(out[0]); {
	case err != nil:
		if t.out, t.code = Open, failureCode(err); !w.proxied && w.who == "gateway" {
			t.out, t.settled = HungUp, t.ret+2*ms+1500*ms
		}
	case t.code == "TIMEOUT":
		t.out = Final
	case t.code == "":
		t.out = OK
	}
	observe(&Answer{Who: w.who, At: t.who, What: r.args[0], Code: t.code, Call: t.call, From: c.sent, Ret: t.ret, Patience: int64(w.patience), Write: r.writes})
	return t
}

func (w goClient) carry(r *deal) try {
	t, patience := try{who: w.at + "go", call: now()}, pick(w.timeouts...)
	reply, err := w.call(patience, r.args...)
	t.ret, t.reply = now(), reply
	t.out, t.code = outcomeOf(err)
	observe(&Answer{Who: "go", At: w.at, What: r.args[0], Code: t.code, Call: t.call, From: t.call, Ret: t.ret, Patience: int64(patience), Write: r.writes})
	if err != nil {
		t.reply = err.Error()
	}
	if server, ok := errors.AsType[client.ServerError](err); ok && t.out == No {
		t.code = server.Code()
	}
	return t
}
