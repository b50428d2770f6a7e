package backup

import (
	"fmt"
	"slices"
	"strings"
)

// Slots has the first and the last of each run of slots, in order.
type Slots [][2]int

// With adds slots that come after all the others, as append does.
func (s Slots) With(first, last int) Slots {
	if n := len(s) - 1; n >= 0 && s[n][1]+1 == first {
		s, first = s[:n], s[n][0]
	}
	return append(s, [2]int{first, last})
}

// Has reports whether a slot is among them.
func (s Slots) Has(slot int) bool {
	return slices.ContainsFunc(s, func(run [2]int) bool { return run[0] <= slot && slot <= run[1] })
}

func (s Slots) String() string {
	var runs []string
	for _, run := range s {
		runs = append(runs, fmt.Sprintf("%d-%d", run[0], run[1]))
	}
	return strings.Join(runs, " ")
}
