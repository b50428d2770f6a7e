// Package scan has what a node and a gateway must agree on for SCAN: its options, its patterns and its cursors.
package scan

import (
	"strconv"
	"time"

	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// maxCount bounds the work of one SCAN, much of which is done under a lock.
const maxCount = 1000

// maxMatching bounds a SCAN's count times the length of its pattern. Matching one key can take
// the product of their lengths.
const maxMatching = 32 * maxCount

// Options are those of one SCAN.
type Options struct {
	Pattern []byte
	Literal []byte // how every key that it matches begins
	Slot    int    // of every key that the pattern matches, or command.NoSlot
	Count   int
	None    bool // the client wants a type that no key has
}

func parseOptions(args command.Args) (Options, *wire.Error) {
	o := Options{Pattern: []byte("*"), Count: 10}
	for ; len(args) > 0; args = args[2:] {
		switch {
		case len(args) < 2:
			return o, command.ErrSyntax
		case wire.Is(args[0], "match") && len(args[1]) <= table.MaxKeyBytes:
			o.Pattern = args[1]
		case wire.Is(args[0], "type"):
			o.None = !wire.Is(args[1], "string")
		case wire.Is(args[0], "count"):
			n, ok := wire.ParseInt(args[1])
			if !ok {
				return o, command.ErrInteger
			}
			if o.Count = int(min(n, maxCount)); n < 1 {
				return o, command.ErrSyntax
			}
		default:
			return o, command.ErrSyntax
		}
	}
	o.Count = min(o.Count, maxMatching/max(len(o.Pattern), 1))
	o.Literal, o.Slot = startOfPattern(o.Pattern), slotOfPattern(o.Pattern)
	return o, nil
}

// Parse returns the cursor and the options of a whole command.
func Parse(args command.Args) (uint64, Options, *wire.Error) {
	cursor, parseErr := strconv.ParseUint(string(args[1]), 10, 64)
	if parseErr != nil {
		return 0, Options{}, wire.Errorf(wire.Err, "invalid cursor")
	}
	o, err := parseOptions(args[2:])
	return cursor, o, err
}

// Price is that of finding the keys.
func (o Options) Price() time.Duration { return budget.PriceOfArgs(o.Count) }
