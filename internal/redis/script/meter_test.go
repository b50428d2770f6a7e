package script

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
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

// filled repeats the middle of a text for as long as that fits in a script.
func filled(start, middle, end string) string {
	return start + strings.Repeat(middle, (MaxSource-len(start)-len(end))/len(middle)) + end
}

func numbered(prefix string, count int) string {
	names := make([]string, count)
	for i := range names {
		names[i] = fmt.Sprint(prefix, i)
	}
	return strings.Join(names, ",")
}

// largeSources are valid texts that take much time or memory to compile.
var largeSources = map[string]string{
	"ordinary":  filled("", "do "+adjacentSeats+" end\n", ""),
	"globals":   filled("return {", "a,", "}"),
	"calls":     filled("", "f"+strings.Repeat("''", 500)+";", ""),
	"tables":    filled("", "f"+strings.Repeat("{}", 400)+";", ""),
	"negations": filled("return {", strings.Repeat("#", 150)+"a,", "}"),
	"functions": filled("return {", "function()end,", "}"),
	"constants": "return {" + numbered("", 12_000) + "}",
	"sums":      "local x return " + sumOf("1", 12) + strings.Repeat("+x", 900),
	"powers":    "return {" + strings.Repeat("9^.9,", 10_000) + "}",
	"chains":    filled("return {", strings.Repeat("a..", 190)+"a,", "}"),
	"targets":   "local a,b " + strings.Repeat(strings.Repeat("a[a],", 95)+strings.Repeat("b,", 95)+"a=1 ", 60),
	"names":     filled("local "+numbered("a", 200)+" return {", "a,", "}"),
	"captures": "local " + numbered("a", 60) + " return {" +
		strings.Repeat(strings.Repeat("function()return ", 90)+numbered("a", 60)+strings.Repeat(" end", 90)+",", 18) + "}",
	"brackets": filled("return [==[", "]=", "]==]"),
}

func heapInUse() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The first leaves what pools held.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestACompiledScriptTakesNoMoreThanItsSize(t *testing.T) {
	for name, source := range largeSources {
		before := heapInUse()
		script, err := Compile([]byte(source), noPause)
		if err != nil {
			t.Fatal(name, err)
		}
		if kept := heapInUse() - before; kept > script.size || script.size > shelfBytes/2 {
			t.Errorf("%s: the cache would count %d bytes for %d", name, script.size, kept)
		}
	}
}

func TestALongCompilationPausesAsItGoes(t *testing.T) {
	pauses := 0
	_, err := Compile([]byte(largeSources["globals"]), func() *wire.Error {
		pauses++
		if pauses > 1 {
			return errPaused
		}
		return nil
	})
	if err != errPaused {
		t.Errorf("got %v after %d pauses", err, pauses)
	}
}

func TestAShortSourceWaitsForAPermitOnlyIfItIsSlowToCompile(t *testing.T) {
	for source, want := range map[string]*wire.Error{
		"return {" + strings.Repeat("5e-324,", 280) + "}": errPaused,
		adjacentSeats: nil,
	} {
		if _, err := Compile([]byte(source), refusePause); err != want {
			t.Errorf("%.60s\n got %v, want %v", source, err, want)
		}
	}
}

// Each pair differs only in how much work one operation does, so the second must take more steps.
func TestWorkIsPaidForInProportion(t *testing.T) {
	const colliding = "local t = {} for i = 1, 200 do t[1 + (i * 2^32 + 2^20 - i * %s) * 2^-52] = 1 end"
	const long = "local a, b, t = ('x'):rep(1e5), ('x'):rep(1e5), {x = 1} local c = "
	const emptied = "local t = {} for i = 1, 2e4 do t[i] = 1 end for i = %s, 2e4 do t[i] = nil end next(t)"
	for _, pair := range [][2]string{
		{long + "a == 'y'", long + "a == b"},
		{long + "a < 'y'", long + "a < b"},
		{long + "t.y", long + "t[a]"},
		{"tonumber(('x'):rep(1e5))", "tonumber((' '):rep(1e5))"},
		{"tonumber('5e-002')", "tonumber('5e-324')"},
		{"for i = 1, 99 do math.asin(1e-15 / i) end", "for i = 1, 99 do math.asin(1e-155 / i) end"},
		{"for i = 1, 99 do math.atan2(i, 1e15) end", "for i = 1, 99 do math.atan2(i, 1e155) end"},
		{fmt.Sprintf(colliding, "0"), fmt.Sprintf(colliding, "1")},
		{fmt.Sprintf(emptied, "2"), fmt.Sprintf(emptied, "1")},
		{"redis.call('setbit', KEYS[1], 8e5, 1) redis.call('strlen', KEYS[1])", "redis.call('setbit', KEYS[1], 8e5, 1) redis.call('bitcount', KEYS[1])"},
	} {
		var cheap, dear store
		cheap.eval(pair[0])
		dear.eval(pair[1])
		if extra := dear.last.used.Steps - cheap.last.used.Steps; extra < 1000 {
			t.Errorf("%s\ntook only %d steps more than\n%s", pair[1], extra, pair[0])
		}
	}
}

func TestAllThatAScriptAllocatesIsCounted(t *testing.T) {
	// Go rounds sizes up.
	const slack = 1.25
	for _, loop := range []string{
		"local f = function() end",
		"local a, b, c = i, i, i local f = function() return a, b, c end",
		"local t = {}",
		"local t = {1, 2, 3, x = i}",
		"kept[i] = i",
		"kept[-i] = i",
		"(function(...) end)(1, 2, 3)",
		"local s = i .. 'x'",
		"tostring(i) tostring(kept)",
		"('%5d %s'):format(i, 'x')",
		"('abc'):gmatch('.') ;('abc'):gsub('.', '%0%0') ;('abc'):match('(.)(.)')",
		"cjson.decode(cjson.encode{i, 'x\\n'})",
		"xpcall(type, type)",
		"redis.call('echo', i)",
	} {
		script, _ := Compile([]byte("local kept = {} for i = 1, 2000 do "+loop+" end"), noPause)
		least, counted := MaxMemory, 0
		// A run may have to make a machine first, as it always can under the race detector.
		for range 8 {
			session := Session{Slot: command.NoSlot, Pause: noPause}
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			err := session.Run(Invocation{Script: script}, new(wire.Output))
			runtime.ReadMemStats(&after)
			if err != nil {
				t.Fatal(loop, err)
			}
			least, counted = min(least, int(after.TotalAlloc-before.TotalAlloc)), session.Allocated()
		}
		if float64(least) > slack*float64(counted) {
			t.Errorf("%s\nallocated %d bytes, and %d were counted", loop, least, counted)
		}
	}
}

func TestAConstructorWithManyIntegerKeysFitsTheLimits(t *testing.T) {
	new(store).expect(t, "local n = 999 local function k() n = n + 1 return n end return #({"+strings.Repeat("[k()] = {1, 2}, ", 400)+"})[1399]", ":2")
}

func TestDeepEvaluationCountsAsMemory(t *testing.T) {
	new(store).expect(t, "local function f() return f()"+strings.Repeat("+1", 900)+" end f()", "-ERR the script allocated...")
}

func TestAScriptLeavesNoStackWithItsCaller(t *testing.T) {
	// One pattern may take 64 KiB, and twice that under the race detector.
	const callers, mostBytes = 16, 160 << 10
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection would halve the stacks.
	for _, source := range []string{
		"local function f() return f()" + strings.Repeat("+1", 900) + " end f()",
		"cjson.decode(('['):rep(999))",
		"_G['cj' .. 'son'].decode(('['):rep(999))",
		"local t = {} t[t] = table.foreach table.foreach(t, table.foreach)",
		"xpcall(error, error)",
		"local x = 1 return x" + strings.Repeat("+1", 900),
		"return (('a'):rep(999)):find(('a?'):rep(999))",
		"return " + strings.Repeat("{", 190) + strings.Repeat("}", 190) + " == 1",
	} {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		for range callers {
			ran := make(chan struct{})
			go func() {
				new(store).eval(source)
				close(ran)
				<-t.Context().Done()
			}()
			<-ran
		}
		runtime.ReadMemStats(&after)
		if kept := (int(after.StackInuse) - int(before.StackInuse)) / callers; kept > mostBytes {
			t.Errorf("%.60s\nleft %d bytes of stack with each idle caller", source, kept)
		}
	}
}

func TestAScriptThatRunsAgainDoesTheSame(t *testing.T) {
	const source = `local t, order = {}, {}
		for i = 1, 20 do t[{}], t[function() end] = i, -i end
		for key, i in pairs(t) do order[#order + 1] = tostring(key) .. i end
		for name in pairs(_G) do order[#order + 1] = name end
		return {order, unpack(order)}`
	var first, second store
	want := show(first.eval(source))
	second.eval("local function f(...) return f({}, ...) end f()")
	second.expect(t, source, want)
	if first.last.used != second.last.used {
		t.Errorf("one run used %v, and another %v", first.last.used, second.last.used)
	}
}

// gapWatch finds the longest time without a pause in each run, and adds those up.
type gapWatch struct {
	last           time.Time
	longest, total time.Duration
}

func (w *gapWatch) pause() *wire.Error {
	w.longest = max(w.longest, time.Since(w.last))
	w.last = time.Now()
	return nil
}

func (w *gapWatch) measure(run func()) {
	w.last = time.Now()
	w.longest = 0
	run()
	w.pause()
	w.total += w.longest
}

func (w *gapWatch) report(b *testing.B) {
	b.ReportMetric(float64(w.total.Microseconds())/float64(b.N), "µs/gap")
}

func BenchmarkCompile(b *testing.B) {
	measure := func(name, source string) {
		b.Run(name, func(b *testing.B) {
			var watch gapWatch
			b.ReportAllocs()
			for b.Loop() {
				watch.measure(func() { Compile([]byte(source), watch.pause) })
			}
			watch.report(b)
		})
	}
	for name, source := range largeSources {
		measure(name, source)
	}
	measure("refused", filled("return {", "5e-324,", "}"))
	measure("seats", adjacentSeats)
}
