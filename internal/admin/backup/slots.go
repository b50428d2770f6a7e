package backup

import (
	"fmt"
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

func (s Slots) String() string {
	var runs []string
	for _, run := range s {
		runs = append(runs, fmt.Sprintf("%d-%d", run[0], run[1]))
	}
	return strings.Join(runs, " ")
}
