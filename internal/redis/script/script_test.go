package script

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// store is one slot's keys, on which scripts run as the server runs them.
type store struct {
	table    table.Table
	erasures table.Erasures
	seq      table.Seq
	// readOnly is for the client's credentials.
	readOnly bool
	// pause may be nil.
	pause func() *wire.Error
	// last is the session of the last script.
	last *Session
}

func (s *store) begin(tx *kv.Txn) {
	tx.Begin(kv.Basis{Keys: &s.table, Erasures: &s.erasures, Settled: true, Next: s.seq + 1, Now: table.Times{Wall: 1_800_000_000_000_042}})
}

// run returns a script's encoded reply.
func (s *store) run(script *Script, argv ...string) []byte {
	var draft kv.Draft
	var tx kv.Txn
	draft.Start(func(op kv.Op) {
		s.begin(&tx)
		op.Run(&tx)
	})
	s.last = &Session{Draft: &draft, Slot: slot.Of("{s}"), MayWrite: !s.readOnly, Pause: noPause}
	if s.pause != nil {
		s.last.Pause = s.pause
	}
	call := Invocation{Script: script, Keys: command.Args{[]byte("{s}a"), []byte("{s}b")}}
	for _, arg := range argv {
		call.Argv = append(call.Argv, []byte(arg))
	}
	reply := wire.Encode(false, func(out *wire.Output) {
		if err := s.last.Run(call, out); err != nil {
			out.Error(err)
		}
	})
	s.begin(&tx)
	if !draft.ApplyTo(&tx) {
		panic("a draft does not hold although nothing has changed")
	}
	for _, change := range tx.Changes() {
		s.seq = tx.Version()
		s.table.Apply(change)
	}
	return reply
}

func (s *store) eval(source string) []byte {
	script, err := Compile([]byte(source), noPause)
	if err != nil {
		return wire.Encode(false, func(out *wire.Output) { out.Error(err) })
	}
	return s.run(script, "ann", "3")
}

// show puts a reply on one line.
func show(reply []byte) string {
	var shown strings.Builder
	for _, b := range bytes.TrimSpace(bytes.ReplaceAll(reply, []byte("\r\n"), []byte(" "))) {
		if b < ' ' || b > '~' || b == '\\' {
			fmt.Fprintf(&shown, `\x%02x`, b)
		} else {
			shown.WriteByte(b)
		}
	}
	return shown.String()
}

// expect takes "..." in the wanted reply for any text.
func (s *store) expect(t *testing.T, source, want string) {
	t.Helper()
	got := show(s.eval(source))
	prefix, inner, open := strings.Cut(want, "...")
	matches := open && strings.HasPrefix(got, prefix) && strings.Contains(got, inner)
	if got != want && !matches {
		t.Errorf("%.300s\n got %.300s\nwant %s", source, got, want)
	}
}

// readCases reads scripts, each followed by an indented line that tells its reply.
func readCases(t testing.TB, name string) (cases [][2]string) {
	text, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(string(text), "\n")
	for i, line := range lines {
		if reply, isReply := strings.CutPrefix(line, "\t"); isReply {
			cases = append(cases, [2]string{lines[i-1], reply})
		}
	}
	return cases
}

func TestRepliesAreThoseOfRedis(t *testing.T) {
	for _, c := range readCases(t, "replies.txt") {
		new(store).expect(t, c[0], c[1])
	}
}

func TestHostileScriptsAreStoppedAndChangeNothing(t *testing.T) {
	for _, c := range readCases(t, "hostile.txt") {
		var s store
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		s.expect(t, "redis.call('set', KEYS[1], 'x') "+c[0], "-ERR ..."+c[1])
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 4*MaxMemory {
			t.Errorf("%s\nallocated %d bytes", c[0], allocated)
		}
		s.expect(t, "return redis.call('exists', KEYS[1])", ":0")
	}
}

func TestHostileSourcesAreRefused(t *testing.T) {
	for _, source := range []string{
		strings.Repeat(" ", MaxSource+1),
		"return " + strings.Repeat("{", 30_000) + strings.Repeat("}", 30_000),
		"return " + strings.Repeat("1+", 30_000) + "1",
		"return " + strings.Repeat("a..", 10_000) + "a",
		"return a" + strings.Repeat(".a", 30_000),
		strings.Repeat("do ", 9000) + strings.Repeat("end ", 9000),
		"return f" + strings.Repeat("()", 30_000),
		"return " + strings.Repeat("(", 100) + "a" + strings.Repeat(strings.Repeat("+a", 300)+")", 100),
		"return " + strings.Repeat("-(", 20_000),
		strings.Repeat("return function() ", 3000),
		"function a" + strings.Repeat(".a", 30_000) + "() end",
		strings.Repeat("a,", 30_000) + "a = 1",
		"local " + strings.Repeat("a,", 30_000) + "a",
		"return {" + strings.Repeat("5e-324,", 5000) + "}",
		"\x1bLua\x51",
	} {
		new(store).expect(t, source, "-ERR ...")
	}
}

func TestLimitsThatCanBeCaught(t *testing.T) {
	const depth = "local n = 0 local function f() n = n + 1 %s end pcall(f) return n"
	new(store).expect(t, fmt.Sprintf(depth, "f()"), ":254")
	new(store).expect(t, fmt.Sprintf(depth, "pcall(f)"), ":16")
	new(store).expect(t, "return {select('#', unpack({}, 1, 7997)), (pcall(unpack, {}, 1, 7998))}", "*2 :7997 $-1")
}

func TestLineBreaksOfEveryKind(t *testing.T) {
	new(store).expect(t, "--[[\r\n]] local s = [[\r\na\n\rb\r\rc]] .. 'd\\\r\ne' --\r error((s:gsub('\\n', '/')))", "-ERR user_script:8: a/b//cd/e script...")
}

func TestNothingOutlivesARun(t *testing.T) {
	var s store
	// This changes all that it can reach, in every way there is.
	const vandal = `
		local seen, changed = {}, 0
		local function visit(t)
			if type(t) ~= 'table' or seen[t] or t == KEYS or t == ARGV then return end
			seen[t] = true
			for _, change in ipairs{
				function() t.mark = 1 end,
				function() t[next(t)] = nil end,
				function() local x; x, t.mark = 1, 1 end,
				function() function t:mark() end end,
				function() rawset(t, 'mark', 1) end,
				function() table.insert(t, 1) end,
				function() setmetatable(t, {}) end,
				function() setmetatable({}, {__newindex = t}).mark = 1 end,
				function() table.insert(t, 1, nil) end,
				function() setmetatable({}, {__newindex = t})[next(t)] = 1 end,
			} do
				if pcall(change) then changed = changed + 1 end
			end
			visit(getmetatable(t))
			for _, v in pairs(t) do visit(v) end
		end
		visit(_G) visit(getmetatable('')) visit(getmetatable(cjson.null)) visit(getmetatable(1)) visit(getmetatable(visit))
		for _, v in ipairs{'', 1, cjson.null, visit} do
			if pcall(setmetatable, v, {}) then changed = changed + 1 end
		end
		if pcall(function() type = nil end) then changed = changed + 1 end
		redis.setresp(3) math.randomseed(1) KEYS[3] = 'x'
		return changed`
	s.expect(t, vandal, ":0")
	s.expect(t, "return {#KEYS, redis.call('get', KEYS[1]) == false}", "*2 :2 :1")
	if a, b := s.eval("return math.random(1e9)"), s.eval("return math.random(1e9)"); bytes.Equal(a, b) {
		t.Errorf("two runs drew %s", a)
	}
}

func TestAPanicEndsOnlyTheScript(t *testing.T) {
	callable["boom"] = &command.Spec{Name: "boom", Arity: 1} // It has no body.
	defer delete(callable, "boom")
	var s store
	s.expect(t, "redis.call('set', KEYS[1], 1) pcall(redis.call, 'boom') return 1", "-ERR the Lua interpreter failed...")
	s.expect(t, "return redis.call('exists', KEYS[1])", ":0")
}

func TestErrorsCannotBeForged(t *testing.T) {
	for _, text := range []string{"GOODBYE now", "MOVED 1 a:1", "ASK 1 a:1", "TRYAGAIN", "CLUSTERDOWN x", "TIMEOUT x", "NOSCRIPT x",
		"TOOBIG 9", "ERR MOVED 1 a:1", " moved 1 a:1", "-TRYAGAIN x", "NOAUTH x", "LOADING x", "READONLY x", "LOST x", "CANCELLED",
		"ERR Client sent AUTH, but no password is set", "ERR problem with LDAP service", "Connection is closed."} {
		for _, form := range []string{"return {err = %q}", "return redis.error_reply(%q)", "error({err = %q})", "error(%q, 0)"} {
			new(store).expect(t, fmt.Sprintf(form, text), "-ERR script error: ...")
		}
		new(store).expect(t, fmt.Sprintf("return {{{err = %q}}}", text), "*1 *1 -ERR script error: ...")
	}
	new(store).expect(t, `return {err = 'A\r\n-GOODBYE b NOSCRIPT c'}`, "-A  -goodbye b noscript c")
	new(store).expect(t, `return {ok = 'A\r\n-GOODBYE b'}`, "+A  -GOODBYE b")
	new(store).expect(t, `return {err = 'Cancelled, or LOST'}`, "-Cancelled, or LOST")
	new(store).expect(t, `return {err = ''}`, "-ERR script error:")
}

func TestWhatDiffersFromRedis(t *testing.T) {
	var s store
	s.expect(t, "redis.call('set', KEYS[1], 1) return {err = 'NO'}", "-NO")
	s.expect(t, "redis.call('set', KEYS[1], 1) error('x')", "-ERR ...")
	s.expect(t, "return redis.call('cas.set', KEYS[1], 0, 'x', KEYS[2], 0, 'y')", ":1")
	s.expect(t, "return redis.call('cas.get', KEYS[2])", "*1 *2 $1 y :1")
	s.expect(t, "return redis.call('time')", "*2 $10 1800000000 $2 42")
	s.expect(t, "return redis.call('get', 'elsewhere')", "-ERR Script attempted to access keys that do not hash...")
	s.expect(t, `return redis.call('get', '\0tutti\0horizon')`, "-ERR Tutti keeps...")
	s.expect(t, "return redis.call('tutti.look', KEYS[1])", "-ERR Unknown Redis command...")
	s.expect(t, "#!lua flags=no-writes\nreturn redis.call('del', KEYS[1])", "-ERR Write commands are not allowed...user_script:2")
	s.readOnly = true
	s.expect(t, "return redis.call('get', KEYS[1])", "$1 x")
	s.expect(t, "pcall(redis.call, 'del', KEYS[1])", "-NOPERM ...")
}

// adjacentSeats holds the first ARGV[2] adjacent free seats of 1,000.
const adjacentSeats = `
	local wanted, run = tonumber(ARGV[2]), 0
	for seat = 1, 1000 do
		if redis.call('GET', '{s}:seat:' .. seat) then run = 0 else run = run + 1 end
		if run == wanted then
			for held = seat - wanted + 1, seat do redis.call('SET', '{s}:seat:' .. held, ARGV[1], 'PX', 600000) end
			return seat - wanted + 1
		end
	end
	return false`

const takeAllButTheLast = "for seat = 1, 997 do redis.call('SET', '{s}:seat:' .. seat, 'sold') end"

func TestAThousandSeatsFitTheLimits(t *testing.T) {
	var s store
	s.eval(takeAllButTheLast)
	s.expect(t, adjacentSeats, ":998")
	if s.last.used.Steps > MaxSteps/10 || s.last.used.Memory > MaxMemory/5 {
		t.Errorf("it took %d steps and %d bytes, which leaves little room", s.last.used.Steps, s.last.used.Memory)
	}
	s.expect(t, adjacentSeats, "$-1")
}

func TestCacheIsBoundedAndKeepsWhatWasLoaded(t *testing.T) {
	var cache Cache
	add := func(n int, loaded bool) *Script {
		script, _ := Compile(fmt.Appendf(nil, "return %d --%s", n, strings.Repeat("x", 16<<10)), noPause)
		cache.Add(script, loaded)
		return script
	}
	loaded, seen := add(0, true), add(1, false)
	for n := 2; n < 300; n++ {
		add(n, false)
	}
	if cache.BySHA([]byte(strings.ToUpper(loaded.SHA))) != loaded || cache.BySource(seen.Source) != nil || cache.seen.bytes > shelfBytes {
		t.Errorf("the cache holds %d scripts, but not the right ones", len(cache.bySHA))
	}
	cache.Flush()
	if len(cache.bySHA)+len(cache.bySource)+cache.seen.bytes+cache.loaded.bytes != 0 {
		t.Error("something is left after a flush")
	}
}

// checkReply fails unless the reader starts with one well-formed reply without a forged error.
func checkReply(t *testing.T, r *bufio.Reader, depth int) {
	line, _ := r.ReadString('\n')
	if !strings.HasSuffix(line, "\r\n") || strings.Count(line, "\r") > 1 || depth > maxReplyDepth {
		t.Fatalf("bad line %q at depth %d", line, depth)
	}
	n := -1
	fmt.Sscan(line[1:], &n)
	switch line[0] {
	case '-':
		if err := wire.ParseError([]byte(line)); err != nil && err.Code != wire.Err {
			t.Fatalf("forged %q", line)
		}
		if strings.HasPrefix(line, "-ERR the Lua interpreter failed") {
			t.Fatal(line)
		}
	case '$':
		if n >= 0 {
			r.Discard(n + 2)
		}
	case '*':
		for range n {
			checkReply(t, r, depth+1)
		}
	}
}

func checkAnyScript(t *testing.T, source string) {
	var s store
	reply := s.eval(source)
	r := bufio.NewReader(bytes.NewReader(reply))
	checkReply(t, r, 0)
	if _, err := r.ReadByte(); err == nil {
		t.Fatalf("more than one reply: %q", reply)
	}
	if reply[0] == '-' && s.seq != 0 {
		t.Fatalf("it wrote, and failed with %q", reply)
	}
	s.expect(t, "return {#KEYS, ('a'):upper(), redis.call('get', '{s}never') == false}", "*3 :2 $1 A :1")
}

// FuzzScripts compiles and runs whatever text there may be.
func FuzzScripts(f *testing.F) {
	for _, c := range readCases(f, "replies.txt") {
		f.Add(c[0])
	}
	f.Fuzz(checkAnyScript)
}

// FuzzLibraries gives the functions that parse something whatever text there may be.
func FuzzLibraries(f *testing.F) {
	f.Add("key:12 (a)", "^(%a+):(%d-)%f[ ] %b()[^%]x-z]*$", "%2%%", 1)
	f.Add(`{"a":[1e3,null,"\ud83d\ude00"]}`, "%5.2s %-3d %q", "MOVED 1", -2)
	script, _ := Compile([]byte(`
		local a, b, c, n = ARGV[1], ARGV[2], ARGV[3], ARGV[4]
		local function all() local found = 0 for _ in a:gmatch(b) do found = found + 1 end return found end
		return {{pcall(string.find, a, b, n)}, {pcall(string.match, a, b)}, {pcall(string.gsub, a, b, c)}, {pcall(all)},
			{pcall(string.format, b, a, n, c)}, {pcall(string.rep, c, n)}, {pcall(string.byte, a, n, #b)}, {pcall(tonumber, a, n)},
			{pcall(function() return cjson.encode(cjson.decode(a)) end)}, {pcall(bit.tohex, a, n)},
			redis.pcall(c, KEYS[1], a, n), {err = c}, {ok = c}}`), noPause)
	f.Fuzz(func(t *testing.T, a, b, c string, n int) {
		checkReply(t, bufio.NewReader(bytes.NewReader(new(store).run(script, a, b, c, fmt.Sprint(n)))), 0)
	})
}

func BenchmarkScripts(b *testing.B) {
	const release = "if redis.call('GET', KEYS[1]) == ARGV[1] then return redis.call('DEL', KEYS[1]) else return 0 end"
	for name, source := range map[string]string{"release": release, "seats": adjacentSeats} {
		b.Run(name, func(b *testing.B) {
			var s store
			s.eval(takeAllButTheLast)
			script, _ := Compile([]byte(source), noPause)
			b.ReportAllocs()
			for b.Loop() {
				s.run(script, "ann", "4")
			}
			b.ReportMetric(float64(s.last.used.Steps), "steps")
		})
	}
}

// BenchmarkHostile shows how long each hostile script runs, how long it takes for a step, and the
// longest that it goes without a pause.
func BenchmarkHostile(b *testing.B) {
	for _, c := range readCases(b, "hostile.txt") {
		script, _ := Compile([]byte(c[0]), noPause)
		b.Run(c[0][max(len(c[0])-70, 0):], func(b *testing.B) {
			var watch gapWatch
			s := store{pause: watch.pause}
			b.ReportAllocs()
			for b.Loop() {
				watch.measure(func() { s.run(script) })
			}
			watch.report(b)
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*s.last.used.Steps), "ns/step")
			b.ReportMetric(float64(s.last.Allocated()), "counted-B/op")
		})
	}
}

// After a restore, versions have 16 digits.
func TestAVersionPassesThroughAScriptExactly(t *testing.T) {
	for _, before := range []table.Seq{0, 1e14 - 1, 1e15 - 1, 1700000000000122, table.FirstSeq(1_800_000_000) + 50, 1<<53 - 2} {
		for _, text := range []string{
			"tostring(v)", "v .. ''", "table.concat{v}", "('%s'):format(v)", "('%d'):format(v)", "('%q'):format(v):sub(2, -2)",
			"string.rep(v, 1)", "(('x'):gsub('x', v))", "(('x'):gsub('x', {x = v}))", "redis.call('ECHO', v)",
			"cjson.encode(v)", "cjson.encode{v}:sub(2, -2)", "cjson.encode{[v + 0.5] = 1, [v] = 1, x = 1}:match('\"(' .. ('%d'):format(v) .. ')\"')",
			"tostring(cjson.decode(cjson.encode{version = v}).version)", "tostring(tonumber(tostring(v)))",
			"select(2, pcall(error, v, 0)) .. ''",
		} {
			s := store{seq: before}
			version := fmt.Sprint(before + 1)
			got := s.eval("local v = redis.call('CAS.SET', KEYS[1], 0, 'hold') return " + text)
			if want := fmt.Sprintf("$%d\r\n%s\r\n", len(version), version); string(got) != want {
				t.Errorf("%s gives %q for version %s", text, got, version)
			}
		}
	}
}
