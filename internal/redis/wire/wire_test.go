package wire

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var testLimits = Limits{Args: 4, Bytes: 64}

// parseAll feeds a stream to a parser, step bytes at a time, and describes what it found.
func parseAll(stream []byte, step int) string {
	var p Parser
	var found []string
	var buffer []byte
	for piece := range slices.Chunk(stream, step) {
		for buffer = append(buffer, piece...); ; {
			args, size, err := p.Parse(buffer, testLimits)
			if err != nil {
				return strings.Join(append(found, strings.TrimPrefix(err.Text, "Protocol error: ")), " ")
			}
			if size == 0 {
				break
			}
			found, buffer = append(found, fmt.Sprintf("%q", args)), buffer[size:]
		}
		p.Release()
	}
	return strings.Join(found, " ")
}

var streams = map[string]string{
	"*2\r\n$3\r\nGET\r\n$0\r\n\r\n*1\r\n$2\r\n\r\n\r\n*1\r\n$4": `["GET" ""] ["\r\n"]`,

	"*0\r\n*-1\r\n\r\n":              `[] [] []`,
	"set  a \"b\\x41\\n\" 'c\\'d'\n": `["set" "a" "bA\n" "c'd"]`,
	"get \"a\n":                      "unbalanced quotes in request",
	"get \"a\"b\n":                   "unbalanced quotes in request",
	"a b c d e\n":                    "request is too large",
	strings.Repeat("a", 64):          "request is too large",
	"*5\r\n":                         "request is too large",
	"*1\r\n$60\r\n":                  "request is too large",
	"*1\r\n$9223372036854775807\r\n": "request is too large",
	"*x\r\n":                         "invalid multibulk length",
	"*" + strings.Repeat("1", 30):    "invalid multibulk length",
	"*1\r\n$-1\r\n":                  "invalid bulk length",
	"*1\r\n:1\r\n":                   "expected '$'",
	"*1\r\n$1\r\nabc":                "expected CRLF after an argument",
}

func TestParse(t *testing.T) {
	for stream, want := range streams {
		if got := parseAll([]byte(stream), len(stream)); got != want {
			t.Errorf("%q: got %s, want %s", stream, got, want)
		}
	}
}

func FuzzParseIgnoresHowInputIsSplit(f *testing.F) {
	for stream := range streams {
		f.Add([]byte(stream), uint8(0))
	}
	f.Fuzz(func(t *testing.T, stream []byte, step uint8) {
		if whole, split := parseAll(stream, len(stream)+1), parseAll(stream, int(step)+1); whole != split {
			t.Errorf("whole: %s\nsplit: %s", whole, split)
		}
	})
}

func TestAnAbandonedRequestIsSkippedWhereverItWasCut(t *testing.T) {
	const request, next = "*3\r\n$3\r\nSET\r\n$0\r\n\r\n$14\r\n*1\r\n$4\r\nEXEC\r\n\r\n", "*1\r\n$4\r\nPING\r\n"
	for cut := len("*3\r\n"); cut < len(request); cut++ {
		for step := 1; step < len(request); step++ {
			var p Parser
			buffer := []byte(request[:cut])
			p.Parse(buffer, testLimits)
			if _, ok := p.Abandon(buffer, testLimits); !ok {
				t.Fatalf("cannot abandon %q", buffer)
			}
			var found []string
			for piece := range slices.Chunk([]byte(request[cut:]+next), step) {
				for buffer = append(buffer, piece...); ; {
					args, size, err := p.Parse(buffer, testLimits)
					if err != nil {
						t.Fatalf("cut at %d, in steps of %d: %v", cut, step, err)
					}
					if size == 0 {
						break
					}
					for _, arg := range args {
						found = append(found, string(arg))
					}
					buffer = buffer[size:]
				}
			}
			if !slices.Equal(found, []string{"PING"}) {
				t.Fatalf("cut at %d, in steps of %d: found %q", cut, step, found)
			}
		}
	}
}

func FuzzParseInt(f *testing.F) {
	for _, s := range []string{"0", "-0", "+1", "01", "", "-", "1 ", "9223372036854775807", "9223372036854775808", "-9223372036854775808", "-9223372036854775809"} {
		f.Add(s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		want, err := strconv.ParseInt(s, 10, 64)
		canonical := err == nil && strconv.FormatInt(want, 10) == s
		if got, ok := ParseInt([]byte(s)); ok != canonical || ok && got != want {
			t.Errorf("ParseInt(%q) = %d, %v", s, got, ok)
		}
	})
}

func TestOutputKeepsSharedValuesInPlace(t *testing.T) {
	long := bytes.Repeat([]byte("v"), 200)
	var tail Output
	tail.Value(long)
	tail.Error(&Error{Err, "two\r\nlines"})
	var size int
	got := Encode(false, func(out *Output) {
		out.Value(long)
		mark := out.Mark()
		out.Value(long)
		out.Rewind(mark)
		out.Null()
		out.Append(&tail)
		size = out.Len()
	})
	if want := fmt.Sprintf("$200\r\n%s\r\n$-1\r\n$200\r\n%[1]s\r\n-ERR two  lines\r\n", long); string(got) != want || size != len(want) {
		t.Errorf("got %q, of size %d", got, size)
	}
}
