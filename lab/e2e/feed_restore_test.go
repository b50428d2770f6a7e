package e2e

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/lab/devtest"
)

// restored opens a new cluster from a backup.
func (f fed) restored(backup string) fed {
	fresh := fed{Cluster: devtest.Launch(f.t, devcluster.Config{Nodes: 3}), t: f.t, ctx: f.ctx}
	f.t.Log(fresh.tutti("restore --expect 3 " + backup))
	fresh.tutti("open")
	fresh.connect()
	return fresh
}

// readToGap returns the group's entries by their ids.
func (f fed) readToGap() map[string]string {
	f.t.Helper()
	got := map[string]string{}
	for {
		streams, err := f.stock.XReadGroup(f.ctx, &redis.XReadGroupArgs{Group: "g", Consumer: "c", Streams: []string{seats, ">"}, Count: 70, Block: -1}).Result()
		if redis.HasErrorPrefix(err, "FEEDGAP") {
			return got
		}
		devtest.Must(f.t, err)
		for _, m := range streams[0].Messages {
			got[m.ID] = fmt.Sprint(m.Values)
		}
		f.ack(streams[0].Messages...)
	}
}

func TestAfterARestoreAGroupGetsTheBackupsEntriesAndThenAnError(t *testing.T) {
	f, dir := startFed(t, devcluster.Config{Nodes: 3, Ensembles: 16}, "--max-memory 16MB"), t.TempDir()
	f.do("XGROUP CREATE feed:seats done $")
	for i := range 300 {
		devtest.Must(t, f.stock.Set(f.ctx, fmt.Sprint("hall:", i%100), i, 0).Err())
	}
	f.do("DEL hall:1", "XGROUP SETID feed:seats done $")
	f.ack(f.read("c", ">", 100)...)
	pending := f.read("c", ">", 50)
	backup := filepath.Join(dir, "first")
	if out := f.tutti("backup " + backup); !strings.Contains(out, "99 keys") || !strings.Contains(out, "the feeds") {
		t.Errorf("the backup says %s", out)
	}
	want := map[string]string{}
	for ; len(pending) > 0; pending = f.read("c", ">", 0) {
		for _, m := range pending {
			want[m.ID] = fmt.Sprint(m.Values)
		}
		f.ack(pending...)
	}
	if out, _ := f.Exec(f.ctx, "export", backup, "--prefix", "h"); len(want) != 201 || !strings.Contains(out, `{"type":"end","keys":99}`) {
		t.Errorf("%d entries were left, and the export is %s", len(want), out)
	}

	var forgotten redis.XMessage
	for range 50 {
		f.do("SET hall:new 0")
		forgotten = f.read("c", ">", 0)[0]
		f.ack(forgotten)
	}

	// Sales begin before the readers do, and a second restore must not hide the first one's gap.
	once := f.restored(backup)
	once.expect("DBSIZE", "99")
	for i := range 40 {
		once.do(fmt.Sprintf("SET hall:%d late", i))
	}
	once.tutti("backup " + filepath.Join(dir, "second"))
	for _, r := range []fed{once, f.restored(filepath.Join(dir, "second"))} {
		r.expect("XREADGROUP GROUP done c STREAMS feed:seats >", "FEEDGAP")
		if got := r.readToGap(); !maps.Equal(got, want) {
			t.Errorf("before its gap, the group gets %v, not %v", got, want)
		}
		if s := r.status(); s.Entries != 341 || !s.Groups[0].Gap {
			t.Errorf("the restored feed is %+v", s)
		}
		r.expect("XGROUP CREATE feed:seats new 0", "OK")
		r.expect("XREADGROUP GROUP new c STREAMS feed:seats >", "FEEDGAP")
		r.do("XGROUP SETID feed:seats g $", "SET hall:new 1")
		if got := r.read("c", ">", 0); !slices.Equal(told(got, "key"), []string{"hall:new"}) || secondNumber(got[0]) <= secondNumber(forgotten) {
			t.Errorf("after its gap, the group gets %v, where the old cluster had %v", got, forgotten)
		}
	}

	// Entries are numbered by their ensembles.
	other := f.restored(backup + " --ensembles 8")
	other.expect("XREADGROUP GROUP g c STREAMS feed:seats >", "NOGROUP")
	other.expect("XGROUP CREATE feed:seats g 0", "OK")
	other.expect("XREADGROUP GROUP g c STREAMS feed:seats >", "FEEDGAP")
	other.do("XGROUP SETID feed:seats g 0", "SET hall:new 1")
	if got := other.read("c", ">", 0); secondNumber(got[0]) <= secondNumber(forgotten) {
		t.Errorf("with other ensembles, %v follows %v", got, forgotten)
	}

	// The old cluster may have had a feed that its backup lacks.
	other.tutti("feed add later --prefix annex: --max-memory 1MB")
	other.do("XGROUP CREATE feed:later g $")
	other.expect("XREADGROUP GROUP g c STREAMS feed:later >", "FEEDGAP")
}

func secondNumber(m redis.XMessage) uint64 {
	id, _ := feed.ParseID(m.ID, 0)
	return id.Place
}

func TestAFeedThatIsRemovedAndAddedAgainBeginsWithAGap(t *testing.T) {
	f := startFed(t, devcluster.Config{Nodes: 1, Ensembles: 4}, "--max-memory 4MB")
	f.do("SET hall:a 1", "SET hall:a 2")
	old := f.read("c", ">", 0)[1]
	f.tutti("feed remove seats")
	devtest.Must(t, f.Nodes()[0].Restart(f.ctx))
	if out := f.tutti("feed add seats --prefix hall: --prefix annex: --max-memory 4MB"); !strings.Contains(out, "FEEDGAP") {
		t.Errorf("feed add says only %s", out)
	}
	f.do("SET hall:a 3", "XGROUP CREATE feed:seats g $")
	f.expect("XREADGROUP GROUP g c STREAMS feed:seats >", "FEEDGAP")
	f.do("XGROUP SETID feed:seats g 0")
	if got := f.read("c", ">", 0); !slices.Equal(told(got, "value"), []string{"3"}) || secondNumber(got[0]) <= secondNumber(old) {
		t.Errorf("after %v, the new feed gives %v", old, got)
	}

	f.tutti("feed add seat --prefix other: --max-memory 1MB")
	f.do("XGROUP CREATE feed:seat g $")
	f.expect("XREADGROUP GROUP g c STREAMS feed:seat >", "<nil>")
}

func TestARestoredGroupThatWaitsForAPendingEntryGetsNull(t *testing.T) {
	f, backup := startFed(t, devcluster.Config{Nodes: 3, Ensembles: 16}, "--max-memory 16MB"), filepath.Join(t.TempDir(), "backup")
	f.do("SET hall:a 1", "SET hall:a 2")
	f.tutti("backup " + backup)
	r := f.restored(backup)
	for i := range 40 {
		r.do(fmt.Sprintf("SET hall:%d late", i))
	}
	first := r.read("c", ">", 1)
	if got := r.read("c", ">", 0); len(first) != 1 || len(got) != 0 {
		t.Fatalf("the group gets %v and then %v", first, got)
	}
	if r.ack(first...); len(r.readToGap()) != 1 {
		t.Error("the key's second entry does not come alone before the gap")
	}
}

// Across a leap every ensemble seems to have endless entries, which must not leave a reply to the few of one.
func TestARestoredGroupCatchesUpInFullRepliesBesideASale(t *testing.T) {
	const entries = 1000
	f, backup := startFed(t, devcluster.Config{Nodes: 3, Ensembles: 256}, "--max-memory 16MB"), filepath.Join(t.TempDir(), "backup")
	sell := func(f fed) {
		for i := range entries / 100 {
			pipe := f.stock.Pipeline()
			for j := range 100 {
				pipe.Set(f.ctx, fmt.Sprint("hall:", i, ":", j), 1, 0)
			}
			_, err := pipe.Exec(f.ctx)
			devtest.Must(t, err)
		}
	}
	sell(f)
	f.tutti("backup " + backup)
	r, replies := f.restored(backup), 0
	sell(r)
	for got := 0; got < entries; replies++ {
		got += len(r.read("c", ">", 500))
	}
	if replies > 50 {
		t.Errorf("%d entries take %d replies", entries, replies)
	}
}

func TestABackupHasTheFeedsAsTheyWereLastSet(t *testing.T) {
	f, backup := startFed(t, devcluster.Config{Nodes: 3, Ensembles: 16}, "--max-memory 16MB"), filepath.Join(t.TempDir(), "backup")
	f.tutti("feed add gone --prefix other: --max-memory 1MB")
	f.tutti("feed add seats --prefix hall: --keep 9h")
	f.tutti("feed remove gone")
	f.tutti("backup " + backup)
	if list := f.restored(backup).tutti("feed list"); strings.Contains(list, "gone") || !strings.Contains(list, "9h") || !strings.Contains(list, `group "g"`) {
		t.Errorf("the restored feeds are:\n%s", list)
	}
}
