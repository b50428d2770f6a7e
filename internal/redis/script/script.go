// Package script runs Lua 5.1 scripts as Redis does, in a sandbox.
//
// gopher-lua parses, compiles and interprets them. It has no limits of its own, so a script's syntax
// tree is rewritten to call this package for whatever can take much memory in one instruction
// (rewrite.go), and the libraries are this package's own, which pay for their work (meter.go).
//
// Nothing here takes a lock or knows where keys are kept. A script works on a kv.Draft.
package script

import (
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/parse"

	"github.com/brightgate/tutti/internal/resp/wire"
)

// MaxSource bounds the text of a script.
const MaxSource = 64 << 10

// chunkName is what Redis calls a script in its errors.
const chunkName = "user_script"

// Script is a compiled script. It never changes, and any number of runs may share it.
type Script struct {
	Source []byte
	// SHA is the SHA-1 digest of Source in lower-case hexadecimal, by which clients name it.
	SHA string
	// NoWrites is set if its first line has the flag no-writes.
	NoWrites bool

	code *lua.FunctionProto
	// assignsGlobals is set if it has a statement that would change a global variable.
	assignsGlobals bool
	// longestConstant is the length of the longest string in its text.
	longestConstant int
	// captures counts the variables that its functions take from those around them.
	captures int
	// size is about how much memory it takes.
	size int
}

// Compile checks a script and prepares it to run. Before work that may take longer than a Slice, it
// calls pause, which is like Session.Pause.
func Compile(text []byte, pause func() *wire.Error) (*Script, *wire.Error) {
	// briefSource can be parsed in about one Slice.
	const briefSource = 1 << 10
	if len(text) > MaxSource {
		return nil, wire.Errorf(wire.Err, "a script may hold at most %d bytes", MaxSource)
	}
	if len(text) > briefSource {
		if err := pause(); err != nil {
			return nil, err
		}
	}
	source := string(text)
	s := &Script{Source: []byte(source), SHA: sha1Hex(source), size: 32 * len(source)}
	body, refusal := s.readShebang(source)
	if refusal != nil {
		return nil, refusal
	}
	code, err := compile(body, func() {
		refusal = pause()
		if refusal != nil {
			panic(refusal)
		}
	})
	if refusal != nil {
		return nil, refusal
	}
	if err != nil {
		return nil, errorReply("ERR Error compiling script (new function): " + strings.TrimSpace(err.Error()))
	}
	s.code = code
	s.inspect(code)
	return s, nil
}

func sha1Hex(text string) string {
	digest := sha1.Sum([]byte(text))
	return hex.EncodeToString(digest[:])
}

func compile(body string, beforeLongWork func()) (code *lua.FunctionProto, err error) {
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("%s: %v", chunkName, failure)
		}
	}()
	statements, err := parse.Parse(strings.NewReader(body), chunkName)
	if err != nil {
		return nil, err
	}
	return lua.Compile(rewrite(statements, beforeLongWork), chunkName)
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

// inspect goes through a compiled function and those within it. It also lets go of the compiler's
// buffers, which take 17 KiB for even an empty function.
func (s *Script) inspect(function *lua.FunctionProto) {
	const functionBytes, instructionBytes, opcodeShift = 3 << 10, 32, 26
	function.Code = slices.Clone(function.Code)
	function.Constants = slices.Clone(function.Constants)
	function.FunctionPrototypes = slices.Clone(function.FunctionPrototypes)
	function.DbgSourcePositions = slices.Clone(function.DbgSourcePositions)
	function.DbgLocals = slices.Clone(function.DbgLocals)
	function.DbgCalls = slices.Clone(function.DbgCalls)
	for _, constant := range function.Constants {
		text, _ := constant.(lua.LString)
		s.longestConstant = max(s.longestConstant, len(text))
	}
	s.captures += int(function.NumUpvalues)
	s.size += functionBytes + instructionBytes*len(function.Code)
	for _, instruction := range function.Code {
		if int(instruction>>opcodeShift) == lua.OP_SETGLOBAL {
			s.assignsGlobals = true
		}
	}
	for _, inner := range function.FunctionPrototypes {
		s.inspect(inner)
	}
}
