package table

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/base/codec"
)

// A pair is a leader's table and a follower's.
type pair struct {
	leader, follower Table
	seq              Seq
	packing          Packing
}

func newPair() *pair {
	return &pair{leader: NewTable(testHasher), follower: NewTable(testHasher), seq: 1 << 40}
}

// send makes a write, and returns it as it is sent and as it would be if it were not packed.
func (p *pair) send(changes ...Entry) (sent, whole []byte) {
	var w Write
	p.seq++
	p.packing.Pack(&p.leader, &w, changes, p.seq)
	w.Make(&p.leader, changes)
	sent = w.Append(nil)
	w.DropPacked()
	return sent, w.Append(nil)
}

// receive returns the whole form of the write, or nil if the follower does not take it.
func (p *pair) receive(sent []byte) []byte {
	var w Write
	r := codec.NewReader(sent)
	if w.Read(&r); r.Finish() != nil || w.IsPacked() && !p.packing.Unpack(&p.follower, &w, p.seq) || !p.follower.Agrees(&w) {
		return nil
	}
	p.follower.ApplyWrite(&w)
	return w.Append(nil)
}

func formed(kind Kind, f Form, key []byte, version Seq, fields ...[]byte) Entry {
	return Entry{Key: key, Value: append([]byte{byte(f)}, slices.Concat(fields...)...), Version: version, Kind: kind}
}

// take returns the changes of a take's prepare, and those of its apply.
func take(seq Seq, id, poolKey, claimKey []byte) (prepare, apply []Entry) {
	pool := func(taking byte, version Seq) Entry {
		return formed(Pooled, PoolForm, poolKey, version, []byte("sums that stay as they are"), []byte{taking}, []byte("and the times of the latest claims, which stay too"))
	}
	claim := formed(Pooled, ClaimForm, claimKey, seq, []byte{1, '1', 2, 90}, poolKey)
	part := formed(Marked, PartForm, HiddenName(PartForm, append(id[:16:16], 1)), seq, codec.AppendBytes(nil, id), codec.AppendBytes(nil, claimKey))
	return []Entry{pool(1, seq), Mark{Base: Entry{Key: claimKey}, Writer: HiddenID(part.Key), Intent: claim}.Entry(seq), part},
		[]Entry{{Key: part.Key}, pool(0, seq+1), claim, formed(Marked, RemnantForm, HiddenName(RemnantForm, id), seq+1, id)}
}

func TestATakeIsPackedIntoUnderHalfItsBytes(t *testing.T) {
	p := newPair()
	for i := range 3 {
		prepare, apply := take(p.seq+1, fmt.Appendf(nil, "%016d", i), []byte("sale:pool:{show7}"), fmt.Append(nil, "sale:pool:{show7}:order", i))
		for _, changes := range [][]Entry{prepare, apply} {
			sent, whole := p.send(changes...)
			if got := p.receive(sent); !bytes.Equal(got, whole) || i > 0 && 2*len(sent) > len(whole) {
				t.Fatalf("%q is sent in %d of its %d bytes, and arrives as %q", whole, len(sent), len(whole), got)
			}
		}
	}
}

// Whoever can choose a part of a request, and watch the lengths of encrypted packets, must learn nothing of the rest of it.
func TestAPackedWritesLengthDoesNotTellHowGoodAGuessIs(t *testing.T) {
	const secret = "token=0123456789abcdef;"
	lengthWith := func(guess string) (length int) {
		p := newPair()
		for _, texts := range [][3]string{{"key one", guess, secret}, {"key two", secret, guess}, {guess, "old value", secret}} {
			key, old, value := []byte(texts[0]), []byte(texts[1]), []byte(texts[2])
			base := Entry{Key: key, Value: old, Version: p.seq + 1}
			p.send(base)
			intent := Entry{Key: key, Value: value, Version: p.seq + 1}
			prepared, _ := p.send(Mark{Base: base, Writer: []byte("part"), Intent: intent}.Entry(p.seq + 1))
			applied, _ := p.send(intent, Entry{Key: append(key, 1), Value: old, Version: p.seq + 1})
			length += len(prepared) + len(applied)
		}
		return length
	}
	if good, bad := lengthWith(secret[:16]), lengthWith("zyxwvutsrqponmlk"); good != bad {
		t.Errorf("a good guess takes %d bytes, and a bad one %d", good, bad)
	}
}

func drawChanges(t *rapid.T, p *pair) (changes []Entry) {
	id := []byte("0123456789abcdef")
	keys := [][]byte{{}, []byte("seat"), []byte("a longer key"), HiddenName(PartForm, id), HiddenName(RemnantForm, id), HiddenName(NodeForm, id), HiddenName(CommitForm, nil)}
	for _, key := range rapid.Permutation(keys).Draw(t, "keys")[:rapid.IntRange(1, len(keys)).Draw(t, "count")] {
		old, _ := p.leader.Get(key)
		pieces := rapid.SliceOfN(rapid.OneOf(rapid.SliceOfN(rapid.Byte(), 0, 9), rapid.SampledFrom(append(keys, id, old.Value, make([]byte, largeBytes)))), 0, 3)
		e := Entry{Key: key, Value: slices.Concat(pieces.Draw(t, "value")...), Version: p.seq + 1 - Seq(rapid.IntRange(0, 300).Draw(t, "age")),
			Expiry: Timer(rapid.Int64().Draw(t, "timer")), Guarded: rapid.Bool().Draw(t, "guarded")}
		switch rapid.IntRange(0, 4).Draw(t, "shape") {
		case 0:
			e = Entry{Key: key}
		case 1:
			e = formed(Pooled, rapid.SampledFrom([]Form{PoolForm, NodeForm, ClaimForm}).Draw(t, "form"), key, e.Version, e.Value)
		case 2:
			e = formed(Marked, rapid.SampledFrom([]Form{PartForm, CommitForm, RemnantForm}).Draw(t, "form"), key, e.Version, e.Value)
		case 3:
			base := old.Unmarked()
			base.Key = key
			e = Mark{Base: base, Writer: id, Intent: e}.Entry(p.seq + 1)
		}
		changes = append(changes, e)
	}
	return changes
}

func TestAPackedWriteArrivesWholeOrNotAtAll(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPair()
		for range rapid.IntRange(1, 4).Draw(t, "writes") {
			sent, whole := p.send(drawChanges(t, p)...)
			damaged := slices.Clone(sent)
			damaged[rapid.IntRange(0, len(sent)-1).Draw(t, "at")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
			// Damage to the delete of an absent key does no harm.
			if p.receive(damaged) == nil && !bytes.Equal(p.receive(sent), whole) {
				t.Fatalf("%q does not arrive as %q", sent, whole)
			}
			if p.follower.Digest() != p.leader.Digest() {
				t.Fatalf("%q has been taken for %q", damaged, sent)
			}
		}
	})
}

func TestAKeyWhoseTagIsNotItsOwnIsPackedByName(t *testing.T) {
	p, byTag := newPair(), map[tag][]byte{}
	var key, twin []byte
	for i := 0; twin == nil; i++ {
		key = fmt.Append(nil, i)
		at := tagOf(testHasher.Hash(key))
		twin, byTag[at] = byTag[at], key
	}
	for _, key := range [][]byte{key, twin, key, twin} {
		if sent, whole := p.send(formed(Pooled, PoolForm, key, p.seq+1)); !bytes.Equal(p.receive(sent), whole) {
			t.Fatalf("%q does not arrive as %q", sent, whole)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	prepare, apply := take(9, []byte("0123456789abcdef"), []byte("the pool"), []byte("the claim"))
	begin := func() *pair {
		p := newPair()
		sent, _ := p.send(slices.Clone(prepare)...)
		p.receive(sent)
		return p
	}
	sent, _ := begin().send(apply...)
	f.Add(sent)
	f.Fuzz(func(t *testing.T, sent []byte) {
		p := begin()
		if p.seq++; p.receive(sent) == nil && p.follower.Digest() != p.leader.Digest() {
			t.Fatal("a write that was refused has changed the table")
		}
	})
}
