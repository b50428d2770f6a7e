package command

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/redis/wire"
)

func TestOncePaysForAReplyBeforeItSavesOrRepeatsIt(t *testing.T) {
	spec := All[slices.IndexFunc(All, func(s *Spec) bool { return s.Name == "once" })]
	for name, requests := range map[string]int{"saved": 100, "repeated": 1} {
		l := newLeader(t)
		l.play("SETRANGE {a}map 1000000 x => :1000001")
		l.run("ONCE {a}0 GETEX {a}map")
		var transaction Transaction
		for i := range 100 {
			transaction.Calls = append(transaction.Calls, Call{spec, bytes.Fields(fmt.Appendf(nil, "ONCE {a}%d GETEX {a}map", i%requests))})
		}
		var tx kv.Txn
		tx.Begin(l.Basis)
		tx.LimitWork(2 << 20)
		if err := transaction.Exec(&tx, new(wire.Output)); err != ErrWork || len(tx.Changes()) > 0 || tx.Work() > 3<<20 {
			t.Errorf("%s: got error %v and %d changes, for %d bytes of work", name, err, len(tx.Changes()), tx.Work())
		}
	}
}

func TestAPreparePaysForValuesBeforeItMarksThem(t *testing.T) {
	l := newLeader(t)
	var clauses []basket.Clause
	for i := range 20 {
		key := fmt.Sprint("{a}", i)
		l.play("SETRANGE " + key + " 1000000 x => :1000001")
		clauses = append(clauses, basket.Clause{Verb: basket.Persist, Key: []byte(key)})
	}
	var tx kv.Txn
	tx.Begin(l.Basis)
	participant.Prepare(&tx, basket.Ballot{}, clauses)
	if refusal := tx.TakeRefusal(); refusal != kv.ErrOverspent || len(tx.Changes()) > 0 {
		t.Errorf("got the refusal %v, and %d changes", refusal, len(tx.Changes()))
	}
	tx.Begin(l.Basis)
	// The value is set once in the rehearsal, and the mark holds it twice.
	if vote := participant.Prepare(&tx, basket.Ballot{}, clauses[:1]); !vote.Applied() || tx.TakeRefusal() != nil || tx.Work() > 3<<20 {
		t.Errorf("one key got %+v, for %d bytes of work", vote, tx.Work())
	}
}
