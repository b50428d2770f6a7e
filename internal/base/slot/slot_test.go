package slot

import "testing"

func TestOfMatchesRedis(t *testing.T) {
	for key, want := range map[string]int{
		"123456789": 0x31c3, "foo": 12182, "{foo}:a": 12182, "x{foo}{bar}": 12182, "": 0,
	} {
		if got := Of(key); got != want {
			t.Errorf("Of(%q) = %d, want %d", key, got, want)
		}
	}
	if Of("a{}{foo}") == Of("foo") {
		t.Error("an empty first tag must make the whole key count")
	}
}

func TestRangesTileTheSlots(t *testing.T) {
	for _, ensembles := range []int{1, 3, 100, 4096, 5000, Count} {
		next := 0
		for e := range ensembles {
			first, last := Range(e, ensembles)
			if first != next || last < first || Ensemble(first, ensembles) != e || Ensemble(last, ensembles) != e {
				t.Fatalf("ensemble %d of %d has slots %d-%d after %d", e, ensembles, first, last, next-1)
			}
			next = last + 1
		}
		if next != Count {
			t.Fatalf("%d ensembles cover %d slots", ensembles, next)
		}
	}
}
