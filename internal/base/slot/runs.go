package slot

import (
	"fmt"
	"slices"
	"strings"
)

// Runs has the first and the last of each run of slots, in order.
type Runs [][2]int

// With adds slots that come after all the others, as append does.
func (s Runs) With(first, last int) Runs {
	if n := len(s) - 1; n >= 0 && s[n][1]+1 == first {
		s, first = s[:n], s[n][0]
	}
	return append(s, [2]int{first, last})
}

// Within returns those from one slot to another.
func (s Runs) Within(first, last int) (part Runs) {
	for _, run := range s {
		if run[0] <= last && first <= run[1] {
			part = part.With(max(run[0], first), min(run[1], last))
		}
	}
	return part
}

// Has reports whether a slot is among them.
func (s Runs) Has(slot int) bool {
	return slices.ContainsFunc(s, func(run [2]int) bool { return run[0] <= slot && slot <= run[1] })
}

func (s Runs) String() string {
	var runs []string
	for _, run := range s {
		runs = append(runs, fmt.Sprintf("%d-%d", run[0], run[1]))
	}
	return strings.Join(runs, " ")
}
