package script

import (
	"runtime"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/resp/wire"
)

func noPause() *wire.Error { return nil }

var errPaused = wire.Errorf(wire.TryAgain, "it asked for a pause")

func refusePause() *wire.Error { return errPaused }

// sumOf returns a balanced sum of 2^depth terms.
func sumOf(term string, depth int) string {
	for range depth {
		term = "(" + term + "+" + term + ")"
	}
	return term
}

// The compiler works out a constant expression again for each operator above it.
func TestSourcesThatAreSlowToCompileAreRefused(t *testing.T) {
	for _, source := range []string{
		"local x = 1 return " + sumOf("1e308%7", 6) + strings.Repeat("+x", 180),
		"local x = 1 return " + sumOf("1e308%7", 11) + strings.Repeat("+x", 180),
		"local x = 1 return " + sumOf("9^300%7", 5) + strings.Repeat("+x", 100),
		"local x = 1 return " + sumOf("1", 12) + strings.Repeat("+x", 180),
		"return {" + strings.Repeat("5e-324,", 5000) + "}",
		"return {" + strings.Repeat("function()end,", 4600) + "}",
	} {
		new(store).expect(t, source, "-ERR Error compiling...too many")
	}
}

func TestAShortSourceThatIsSlowToCompileWaitsForAPermit(t *testing.T) {
	for source, want := range map[string]*wire.Error{
		"local x = 1 return " + sumOf("1", 5) + strings.Repeat("+x", 100): errPaused,
		"return {" + strings.Repeat("5e-324,", 140) + "}":                 errPaused,
		"return {" + strings.Repeat("function()end,", 70) + "}":           errPaused,
		adjacentSeats: nil,
	} {
		if _, err := Compile([]byte(source), refusePause); err != want {
			t.Errorf("%.60s\n got %v, want %v", source, err, want)
		}
	}
}

func TestACompiledScriptTakesNoMoreThanItsSize(t *testing.T) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	script, err := Compile([]byte("return {"+strings.Repeat("function()end,", 1500)+"}"), noPause)
	if err != nil {
		t.Fatal(err)
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	if kept := int(after.HeapAlloc) - int(before.HeapAlloc); kept > script.size {
		t.Errorf("the cache would count %d bytes for %d", script.size, kept)
	}
}

func TestAConstructorWithManyIntegerKeysPaysForOneArray(t *testing.T) {
	new(store).expect(t, "local n = 999 local function k() n = n + 1 return n end return #({"+strings.Repeat("[k()] = {1, 2}, ", 400)+"})[1399]", ":2")
}
