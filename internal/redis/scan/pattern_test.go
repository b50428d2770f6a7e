package scan

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/redis/command"
)

func TestAPatternNamesASlotOnlyByAWholeTag(t *testing.T) {
	row := slot.Of("row7")
	for pattern, want := range map[string]int{
		"{row7}*": row, "seat:{row7}:?": row, `a\*\{row\7}*`: row, "{row7}{b}": row,
		"*{row7}": command.NoSlot, "{row?}": command.NoSlot, "[a]{row7}": command.NoSlot, "{}{row7}*": command.NoSlot, "{row7*": command.NoSlot, "": command.NoSlot,
	} {
		if got := slotOfPattern([]byte(pattern)); got != want {
			t.Errorf("%q names slot %d, want %d", pattern, got, want)
		}
	}
}

func TestNoKeyThatAPatternMatchesIsOutsideItsSlot(t *testing.T) {
	keys := [][]byte{nil}
	for i := 0; len(keys[i]) < 5; i++ {
		for _, c := range []byte(`a{}\`) {
			keys = append(keys, append([]byte{c}, keys[i]...))
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		pattern := []byte(rapid.StringMatching(`[a{}\\*?]?\{[a{}\\*?]{0,2}\}[a{}\\*?]?`).Draw(t, "pattern"))
		named := slotOfPattern(pattern)
		for _, key := range keys {
			if named != command.NoSlot && Matches(pattern, key) && slot.Of(key) != named {
				t.Fatalf("it matches %q", key)
			}
		}
	})
}
