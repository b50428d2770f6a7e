// Package script runs Lua 5.1 scripts as Redis does, in a sandbox.
//
// Package lua is the language. This one adds the libraries, redis.call, the conversion of replies, and
// the limits. The libraries pay for their work as the language does, in steps and bytes (meter.go).
//
// Nothing here takes a lock or knows where keys are kept. A script works on a kv.Draft.
package script

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"strings"

	"github.com/brightgate/tutti/internal/redis/lua"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// MaxSource bounds the text of a script.
const MaxSource = 64 << 10

// Script is a compiled script. It never changes, and any number of runs may share it.
type Script struct {
	Source []byte
	// SHA is the SHA-1 digest of Source in lower-case hexadecimal, by which clients name it.
	SHA string
	// NoWrites is set if its first line has the flag no-writes.
	NoWrites bool

	program *lua.Program
	// size is about how much memory it takes.
	size int
}

// maxCompileSteps is enough for any text of MaxSource, unless it is full of numbers like 5e-324 that
// are slow to read.
const maxCompileSteps = MaxSteps

var errSlowSource = errorReply("ERR Error compiling script (new function): it has too many parts that are slow to compile")

// Compile checks a script and prepares it to run. It calls pause, which is like Session.Pause, after
// each Slice and before it takes much memory.
func Compile(text []byte, pause func() *wire.Error) (s *Script, refusal *wire.Error) {
	// The tree of a briefSource takes less than briefMemory.
	const briefSource = 2 << 10
	if len(text) > MaxSource {
		return nil, wire.Errorf(wire.Err, "a script may hold at most %d bytes", MaxSource)
	}
	defer func() {
		if failure := recover(); failure != nil {
			s, refusal = nil, reasonFor(failure)
		}
	}()
	var pacer pacer
	pacer.resume()
	if len(text) > briefSource {
		pacer.pause(pause)
	}
	digest := sha1.Sum(text)
	s = &Script{Source: bytes.Clone(text), SHA: hex.EncodeToString(digest[:])}
	body, refusal := s.readShebang(string(text))
	if refusal != nil {
		return nil, refusal
	}
	steps, checkAt := 0, stride
	spend := func(more int) {
		steps += more
		if steps > maxCompileSteps {
			stop(errSlowSource)
		}
		if steps > checkAt {
			checkAt = steps + stride
			pacer.pace(steps, pause)
		}
	}
	var err error
	onOwnStack(func() { s.program, err = lua.Compile(body, spend, isFlatGlobal) })
	if err != nil {
		return nil, errorReply("ERR Error compiling script (new function): " + err.Error())
	}
	// The Cache has an entry for it, and a copy of the text as a key.
	const entryBytes = 512
	s.size = entryBytes + s.program.Size + 3*len(text)
	return s, nil
}

// readShebang takes note of a first line such as "#!lua flags=no-writes", and returns the rest.
func (s *Script) readShebang(source string) (body string, err *wire.Error) {
	if !strings.HasPrefix(source, "#!") {
		return source, nil
	}
	end := strings.IndexByte(source, '\n')
	if end < 0 {
		return "", errorReply("ERR Invalid script shebang")
	}
	words := strings.Fields(source[:end])
	if words[0] != "#!lua" {
		return "", errorReply("ERR Unexpected engine in script shebang: " + words[0])
	}
	for _, word := range words[1:] {
		flags, isFlags := strings.CutPrefix(word, "flags=")
		if !isFlags {
			return "", errorReply("ERR Unknown lua shebang option: " + word)
		}
		for flag := range strings.SplitSeq(flags, ",") {
			switch flag {
			case "no-writes":
				s.NoWrites = true
			case "", "allow-oom", "allow-stale", "allow-cross-slot-keys":
				// These permit what Tutti never does.
			case "no-cluster":
				return "", errorReply("ERR Can not run script on cluster, 'no-cluster' flag is set.")
			default:
				return "", errorReply("ERR Unexpected flag in script shebang: " + flag)
			}
		}
	}
	return source[end:], nil
}
