package kv

import (
	"reflect"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestADraftHoldsOnlyIfARunNowWouldBeTheSame(t *testing.T) {
	seat, free, other := []byte("seat"), []byte("free"), []byte("other")
	held := table.Entry{Key: seat, Value: []byte("ann"), Version: 90, Expiry: table.Date(1000)}
	read := func(d *Draft) {
		d.Get(seat)
		d.Get(free)
		d.Set(other, nil, 0)
	}
	for _, c := range []struct {
		name   string
		run    func(*Draft)
		change func(*Basis)
		holds  bool
	}{
		{"nothing happens", read, func(*Basis) {}, true},
		{"a key that it only writes is written", read, func(b *Basis) { b.Keys.Apply(table.Entry{Key: other, Version: 100}); b.Next++ }, true},
		{"an absent key appears", read, func(b *Basis) { b.Keys.Apply(table.Entry{Key: free, Version: 100}) }, false},
		{"a key is deleted", read, func(b *Basis) { b.Keys.Apply(table.Entry{Key: seat}) }, false},
		{"a key ends", read, func(b *Basis) { b.Now.Wall = 2000 }, false},
		{"a lost write's version is used again", read, func(b *Basis) { b.Keys.Apply(table.Entry{Key: seat, Version: 90, Expiry: table.Date(1000)}) }, false},
		{"leadership has been elsewhere", read, func(b *Basis) { b.Epoch++ }, false},
		{"data has been given up", read, func(b *Basis) { b.LastLoss++ }, false},
		{"the version that it told of is taken", func(d *Draft) { d.Version() }, func(b *Basis) { b.Next++ }, false},
		{"the version that it read back is taken", func(d *Draft) { read(d); d.Get(other) }, func(b *Basis) { b.Next++ }, false},
	} {
		basis := newBasis(held)
		var tx Txn
		var draft Draft
		draft.Start(func(op Op) {
			tx.Begin(basis)
			op.Run(&tx)
		})
		c.run(&draft)
		c.change(&basis)
		tx.Begin(basis)
		if holds := draft.ApplyTo(&tx); holds != c.holds {
			t.Errorf("%s: the draft holds is %v", c.name, holds)
		}
		changes := tx.Changes()
		if c.holds && (len(changes) != 1 || changes[0].Version != basis.Next) {
			t.Errorf("%s: the write is %v", c.name, changes)
		}
		if !c.holds && (len(changes) > 0 || tx.Depends() > 0) {
			t.Errorf("%s: the transaction is not empty", c.name)
		}
	}
}

// A script's error may tell what it read, so that must be committed first, and an end that it saw must last.
func TestADraftThatIsRolledBackKeepsWhatItRead(t *testing.T) {
	uncommitted := table.Entry{Key: []byte("a"), Version: 99}
	due := table.Entry{Key: []byte("b"), Version: 5, Expiry: table.Date(2)}
	basis := newBasis(uncommitted, due)
	basis.Now.Wall = 10
	var tx Txn
	var draft Draft
	draft.Start(func(op Op) {
		tx.Begin(basis)
		op.Run(&tx)
	})
	start := draft.Save()
	draft.Delete(uncommitted.Key)
	draft.Get(due.Key)
	draft.RollBack(start)

	tx.Begin(basis)
	if !draft.ApplyTo(&tx) || tx.Depends() != uncommitted.Version || !tx.Advances() || len(tx.Changes()) != 1 {
		t.Errorf("the result depends on %d, and writes %v", tx.Depends(), tx.Changes())
	}
}

func TestADraftThatShowsItsClockHasTheKeysOfThatInstant(t *testing.T) {
	key := []byte("key")
	erase := func(b *Basis, name []byte) {
		b.Keys.Apply(table.Entry{Key: name})
		b.Deletes.Note(name)
		*b.Erasures.Of(key) = b.Next
		b.Next++
	}
	write := func(b *Basis) { b.Keys.Apply(table.Entry{Key: key, Version: b.Next}); b.Next++ }
	read := func(d *Draft) { d.Get(key) }
	for _, c := range []struct {
		name   string
		change func(*Basis)
		use    func(*Draft)
		holds  bool
	}{
		{"is written and then read", write, read, false},
		{"is written and then replaced", write, func(d *Draft) { d.Set(key, nil, 0) }, false},
		{"ends", func(b *Basis) { b.Now.Wall = 2000 }, read, false},
		{"is swept", func(b *Basis) { erase(b, key) }, read, false},
		{"stays", func(b *Basis) { b.Now.Wall = 500 }, read, true},
		{"was absent, and another of its class goes", func(b *Basis) { erase(b, []byte("other")); b.Keys.Apply(table.Entry{Key: key}) }, read, true},
	} {
		for i, show := range []func(*Draft){
			func(*Draft) {},
			func(d *Draft) { d.Now() },
			func(d *Draft) { d.Left(d.After(1)) },
			func(d *Draft) { d.Compare(d.After(1), d.After(2)) },
		} {
			basis := newBasis(table.Entry{Key: key, Version: 90, Expiry: table.Date(1000)})
			basis.Deletes = new(Deletes)
			var tx Txn
			var draft Draft
			draft.Start(func(op Op) {
				tx.Begin(basis)
				op.Run(&tx)
			})
			c.change(&basis)
			c.use(&draft)
			show(&draft)
			tx.Begin(basis)
			if holds := draft.ApplyTo(&tx); holds != (c.holds || i == 0) {
				t.Errorf("the key %s, with use %d of the clock: the draft holds is %v", c.name, i, holds)
			}
		}
	}
}

// A field that is added to Basis reaches drafts and frozen copies by itself. If it points at memory, it must be listed here.
func TestADetachedBasisKeepsEveryFactAndSharesNothingThatChanges(t *testing.T) {
	neverChanged := []string{"Horizon", "CommittedHorizon", "Closed"}
	var b Basis
	fields := reflect.ValueOf(&b).Elem()
	for _, field := range fields.Fields() {
		switch {
		case field.Kind() == reflect.Pointer:
			field.Set(reflect.New(field.Type().Elem()))
		case field.Kind() == reflect.Bool:
			field.SetBool(true)
		case field.CanInt():
			field.SetInt(7)
		case field.CanUint():
			field.SetUint(7)
		}
	}
	b.Now, b.Replaced = table.Times{Wall: 7, Elapsed: 7}, make([]table.Entry, 1)
	b.Uncommitted, b.Audience = struct{ Uncommitted }{}, struct{ Audience }{}
	detached := reflect.ValueOf(b.detached())
	for about, field := range fields.Fields() {
		points := slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Interface, reflect.Slice, reflect.Map, reflect.Func}, field.Kind())
		kept := detached.FieldByName(about.Name)
		isKept := !kept.IsZero() && (!kept.Comparable() || kept.Equal(field))
		if field.IsZero() || isKept != (!points || slices.Contains(neverChanged, about.Name)) {
			t.Errorf("%s is %v, and its copy %v", about.Name, field, kept)
		}
	}
}

func TestADraftRefusesWhoeverWouldReadItsTable(t *testing.T) {
	var draft Draft
	draft.Start(func(op Op) { op.Run(&Txn{basis: newBasis()}) })
	Raw{&draft.Txn}.Basis().Keys.Get([]byte("seat"))
	if draft.TakeRefusal() == nil {
		t.Error("the key passes for absent")
	}
}
