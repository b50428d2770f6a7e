package compat

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

func TestFormatsAreUsedOnlyAfterTheirStampIsOnDisk(t *testing.T) {
	var saved []Version
	disk := errors.New("the disk is full")
	g := NewGate(Range{1, 3}, 1, func(v Version) error {
		saved = append(saved, v)
		return disk
	})
	want := func(err, wantErr error, stamp, inUse Version) {
		t.Helper()
		if !errors.Is(err, wantErr) || g.Standing().Stamp != stamp || g.InUse() != inUse {
			t.Fatalf("got %v, with stamp %d and version %d in use", err, g.Standing().Stamp, g.InUse())
		}
	}
	want(g.Use(2), disk, 1, 1)
	disk = nil
	want(g.Stamp(2), nil, 2, 1)
	want(g.Use(2), nil, 2, 2)
	want(g.Use(1), nil, 2, 2)
	want(g.Use(4), ErrRelease, 2, 2)
	want(g.Use(3), nil, 3, 3)
	if !slices.Equal(saved, []Version{2, 2, 3}) {
		t.Errorf("the disk was given the stamps %v", saved)
	}
}

func TestAReleaseThatIsTooNewNamesTheStepBetween(t *testing.T) {
	if err := (Range{2, 3}).Check(1); !errors.Is(err, ErrRelease) || !strings.Contains(err.Error(), "knows both 1 and 2,") {
		t.Error(err)
	}
}
