package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

// Keys here share long prefixes, end at and around the boundaries of heads, and differ by zeroes.
func TestCheckpointKeepsTheLastChangeOfEachKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		prefix := bytes.Repeat([]byte{'k'}, rapid.SampledFrom([]int{0, 5, 12, 125}).Draw(t, "prefix"))
		disk, want := vfs.NewMem(), contents{}
		s := mustOpen(t, disk)
		b := s.NewBatch()
		for i := range rapid.IntRange(1, 3000).Draw(t, "changes") {
			key := slices.Clone(prefix)
			for range random.IntN(10) {
				key = append(key, "\x00\x08\xff"[random.IntN(3)])
			}
			if value := fmt.Sprint(i); random.IntN(4) > 0 {
				b.Set(key, []byte(value))
				want[string(key)] = value
			} else {
				b.Delete(key)
				delete(want, string(key))
			}
		}
		must(t, s.Commit(b))
		must(t, checkpointNow(s))
		must(t, s.Close())
		got, err := load(disk)
		if must(t, err); !maps.Equal(got, want) {
			t.Fatalf("read back %q, want %q", got, want)
		}
	})
}

func TestScanVisitsEveryRangeAfterTheFirst(t *testing.T) {
	s := mustOpen(t, vfs.NewMem())
	defer s.Close()
	keys := []string{"a", "b", "c", "ca", "d", "f", "z"}
	for _, key := range keys {
		must(t, put(s, key, ""))
	}
	var mu sync.Mutex
	var visited []string
	must(t, s.Scan(func(key, _ []byte) error {
		mu.Lock()
		defer mu.Unlock()
		visited = append(visited, string(key))
		return nil
	}, []byte("c"), []byte("d"), []byte("e"), []byte("f")))
	if !slices.Equal(visited[:2], keys[:2]) || !slices.Equal(slices.Sorted(slices.Values(visited)), keys) {
		t.Errorf("visited %q", visited)
	}
}

func TestALogThatOverrunsIsSeldomCopied(t *testing.T) {
	copies := 0
	for needed, capacity := blockBytes, 0; needed <= maxLogUnits*maxUnitBytes; needed += blockBytes {
		if needed > capacity {
			capacity, copies = changesCapacity(needed), copies+1
		}
	}
	if copies > 12 {
		t.Errorf("the image was copied %d times", copies)
	}
}
