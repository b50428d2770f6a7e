// Package describe answers the commands by which Redis clients ask what a server is like: COMMAND, CONFIG and ROLE.
package describe

import (
	"fmt"
	"slices"
	"strings"

	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/scan"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// MaxNames bounds the names, and the length of each pattern, that COMMAND INFO and CONFIG GET
// are asked about, since the work and the reply would otherwise far outgrow the request.
const MaxNames = 256

var ErrManyNames = wire.Errorf(wire.Err, "ask about at most %[1]d names at once, of at most %[1]d bytes each", MaxNames)

// Fields formats alternating names and values as INFO does.
func Fields(pairs ...any) string {
	var b strings.Builder
	for i := 0; i < len(pairs); i += 2 {
		fmt.Fprintf(&b, "%s:%v\r\n", pairs[i], pairs[i+1])
	}
	return b.String()
}

// settings are the Redis settings that come nearest to how Tutti always behaves.
var settings = [][2]string{
	{"save", ""}, {"appendonly", "yes"}, {"appendfsync", "always"}, {"maxmemory-policy", "noeviction"},
	{"databases", "1"}, {"timeout", "0"}, {"cluster-enabled", "no"},
}

// Config serves CONFIG GET.
func Config(out *wire.Output, args command.Args) *wire.Error {
	if !wire.Is(args[1], "get") || len(args) < 3 {
		return command.ErrSubcommand(args)
	}
	if len(args[2:]) > MaxNames || slices.ContainsFunc(args[2:], func(pattern []byte) bool { return len(pattern) > MaxNames }) {
		return ErrManyNames
	}
	var pairs []any
	for _, setting := range settings {
		if slices.ContainsFunc(args[2:], func(pattern []byte) bool { return scan.Matches(pattern, []byte(setting[0])) }) {
			pairs = append(pairs, setting[0], setting[1])
		}
	}
	wire.WriteMap(out, pairs...)
	return nil
}

// Role serves ROLE.
func Role(out *wire.Output, _ command.Args) *wire.Error {
	wire.WriteArray(out, "master", 0, []string{})
	return nil
}
