package table

import (
	"bytes"
	"testing"

	"github.com/brightgate/tutti/internal/base/codec"
)

func TestNoFlippedBitOfAWriteMakesAFollowerDiffer(t *testing.T) {
	filled := func() *Table {
		table := new(Table)
		for _, key := range []string{"replaced", "deleted", "kept"} {
			table.Apply(Entry{Key: []byte(key), Value: []byte("held"), Version: 1})
		}
		return table
	}
	var made Write
	leader := filled()
	made.Make(leader, []Entry{
		{Key: []byte("replaced"), Value: []byte("sold"), Version: 2},
		{Key: []byte("deleted")},
		{Key: []byte("timed"), Value: []byte("held"), Version: 2, Expiry: 99},
		{Key: []byte("large"), Value: make([]byte, largeBytes+1), Version: 2},
	})
	// receive reports whether a follower takes the write. Its digest is then worked out afresh, as at a start.
	receive := func(sent []byte) (taken bool, digest Digest) {
		var w Write
		r, follower := codec.NewReader(sent), filled()
		if w.Read(&r); r.Err() != nil || !follower.Agrees(&w) {
			return false, 0
		}
		w.ReadRecords(&r, w.Records())
		follower.ApplyWrite(&w)
		return true, follower.Digest()
	}
	sent := made.Append(nil)
	if taken, digest := receive(sent); !taken || digest != leader.Digest() {
		t.Fatal("the write is not taken as it was made")
	}
	for bit := range 8 * len(sent) {
		damaged := bytes.Clone(sent)
		damaged[bit/8] ^= 1 << (bit % 8)
		if taken, digest := receive(damaged); taken && digest != leader.Digest() {
			t.Fatalf("with bit %d of byte %d flipped, the write is taken", bit%8, bit/8)
		}
	}
}

// A follower saves the digest that a write's notes give, and refuses a disk whose keys lack that. So if followers took
// their leader's word, one flipped bit there would cost all five disks.
func TestNoDamageToAnOldRecordReachesAFollowersDigest(t *testing.T) {
	old := Entry{Key: []byte("seat"), Value: []byte("held"), Version: 1}
	for _, damaged := range []string{"leader", "follower"} {
		for at := range len(old.Key) + len(old.Value) {
			tables := map[string]*Table{"leader": {}, "follower": {}}
			for _, table := range tables {
				table.Apply(old)
			}
			records := tables[damaged].directory.only[0].records
			records[record(records).head().keyAt()+at] ^= 1
			var w Write
			w.Make(tables["leader"], []Entry{{Key: old.Key, Value: []byte("sold"), Version: 2}})
			follower := tables["follower"]
			if !follower.Agrees(&w) {
				continue
			}
			follower.ApplyWrite(&w)
			var sum Digest
			for e := range follower.All() {
				sum += follower.hasher.Digest(e)
			}
			if follower.Digest() != sum {
				t.Errorf("with byte %d of the %s's old record damaged, the follower's keys lack its digest", at, damaged)
			}
		}
	}
}
