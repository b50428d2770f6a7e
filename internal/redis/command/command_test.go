package command

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// leader commits each command at once. What Tutti shares with Redis 7 is also compared with a
// real one, in lab/clients.
type leader struct {
	t *testing.T
	kv.Basis
	// isOracle spares it compareWays.
	isOracle bool
}

func newLeader(t *testing.T) *leader {
	return &leader{t: t, Basis: kv.Basis{Keys: new(table.Table), Erasures: new(table.Erasures), Tickets: new(kv.Tickets), Cramped: true, Next: 1, Now: table.Times{Wall: 1000e6, Elapsed: 20e6}}}
}

// run returns the reply to a line, with spaces for line breaks and no lengths.
func (l *leader) run(line string) string {
	args := bytes.Fields([]byte(line))
	i := slices.IndexFunc(All, func(s *Spec) bool { return len(args) > 0 && wire.Is(args[0], s.Name) })
	if i < 0 || !All[i].Accepts(len(args)) {
		return "unacceptable"
	}
	call := Call{All[i], args}
	_, err := call.Slot()
	if err == nil {
		l.compareWays(&call)
	}
	var tx kv.Txn
	tx.Begin(l.Basis)
	reply := wire.Encode(true, func(out *wire.Output) {
		if err == nil {
			err = call.Exec(&tx, out)
		}
	})
	if (err == nil) == (len(reply) == 0) {
		l.t.Fatalf("%s: replied %q, with error %v", line, reply, err)
	}
	if !tx.Valid() {
		return "needs the time"
	}
	for _, change := range tx.Changes() {
		if (err != nil || !call.Spec.Writes) && !table.IsHorizon(change.Key) {
			l.t.Fatalf("%s: changed %s, with error %v", line, change.Key, err)
		}
		l.Keys.Apply(change)
	}
	l.Horizon = l.Keys.Horizon()
	if l.Next += table.Seq(min(len(tx.Changes()), 1)); err != nil {
		return err.String()
	}
	return strings.Join(slices.DeleteFunc(strings.Fields(string(reply)), func(s string) bool { return s[0] == '$' || s[0] == '*' }), " ")
}

// wait lets both clocks run, if both are known.
func (l *leader) wait(d time.Duration) {
	l.Now.Elapsed += elapsed.Time(d.Microseconds())
	if l.Now.Wall != 0 {
		l.Now.Wall += table.Wall(d.Microseconds())
	}
}

// play runs lines of the form "command => reply", "wait duration", and "time duration", which sets the time of day
// to so long after 1970. At zero it is unknown. A duration is due elapsed.Grain, which is 50us, after its time.
func (l *leader) play(script string) {
	for line := range strings.Lines(strings.TrimSpace(script)) {
		request, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
		verb, amount, _ := strings.Cut(request, " ")
		if d, _ := time.ParseDuration(amount); verb == "wait" {
			l.wait(d)
		} else if verb == "time" {
			l.Now.Wall = table.Wall(d.Microseconds())
		} else if got := l.run(request); want != "" && got != want {
			l.t.Errorf("%s: got %q, want %q", request, got, want)
		}
	}
}

var scripts = map[string]string{
	"versions": `
		CAS.GET {r}a {r}b => _ :0 _ :0
		CAS.SET {r}a 0 ann {r}b 0 ann PX 500 => :1
		CAS.SET {r}c 0 bob {r}b 0 bob => _
		CAS.SET {r}a 1 x {r}b -1 x => ERR a version is a positive integer, or 0 for an absent key
		CAS.SET {r}a 1 x PX 0 => ERR invalid expire time in 'cas.set' command
		CAS.SET {r}a 1 x EX 1 => ERR syntax error: write CAS.SET key version value [key version value ...] [PX milliseconds]
		CAS.SET a 0 x b 0 x => CROSSSLOT Keys in request don't hash to the same slot; give them one tag, as in {row7}:a and {row7}:b
		CAS.SET {r}a 1 sold => :2
		CAS.DEL {r}a 2 {r}b 2 => :0
		CAS.GET {r}a {r}b {r}c => sold :2 ann :1 _ :0
		wait 500.05ms
		CAS.SET {r}b 1 sold => _
		CAS.DEL {r}a 2 {r}b 0 => :1
		CAS.SET px 0 px => :5`,
	"conditions": `
		SET a 1 IFEQ 1 => _
		SET a 1 IFNE 1 => +OK
		SET a 2 IFNE 1 GET => 1
		SET a 2 IFEQ 1 GET => 1
		SET a 3 NX IFEQ 2 => ERR syntax error
		SET a 3 IFEQ => ERR syntax error
		DELIFEQ a 1 => :0
		DELEX a IFNE 2 => :0
		DELEX a NX GET => ERR syntax error
		DELEX a IFEQ 2 => :1
		DELEX a IFNE 2 => :0
		SET a 1 => +OK
		DELIFEQ a 1 => :1
		SET a 1 => +OK
		DELEX a => :1`,
	"groups": `
		MSETEX 2 {r}a 1 {r}b 2 NX PX 100 => :1
		MSETEX 2 {r}c 3 {r}b 3 NX => :0
		MSETEX 2 {r}a 3 {r}c 3 XX => :0
		MSETEX 1 {r}a 4 XX KEEPTTL => :1
		MSETEX 2 {r}a 1 => ERR invalid numkeys value
		MSETEX 1 {r}a 1 GET => ERR syntax error
		MSET {r}a 1 {r}b => ERR wrong number of arguments for 'mset' command
		MSETNX {r}c 1 {r}a 1 => :0
		MGET {r}a {r}b {r}c => 4 2 _
		PTTL {r}a => :100`,
	"expiry": `
		SET a 1 PX 100 => +OK
		wait 100049us
		GET a => 1
		wait 1us
		INCR a => :1
		TTL a => :-1
		SET a 2 EX 9223372036854775 => ERR invalid expire time in 'set' command
		EXPIRE a -9223372036854775807 => ERR invalid expire time in 'expire' command
		SET far 1 PX 9007199254740991 => +OK
		PTTL far => :9007199254740991
		PEXPIREAT far 9223372036854775807 => :1
		PEXPIRETIME far => :9200000000000000
		PEXPIRE far -9223372036854775808 => :1
		EXISTS far => :0
		EXPIRE a 10 GT => :0
		EXPIRE a 10 LT => :1
		PERSIST a => :1
		EXPIREAT a 0 => :1
		EXISTS a => :0`,
	"durations take no notice of the time of day": `
		SET a 1 EX 600 => +OK
		SET d 1 EXAT 1600 => +OK
		time 8760h
		PTTL a => :600000
		GET d => _
		time 1s
		wait 599s
		TTL a => :1
		EXPIRETIME a => :601
		wait 1.001s
		GET a => _`,
	"without the time of day": `
		SET d 1 EXAT 1600 => +OK
		time 0s
		SET a ann NX PX 100 => +OK
		PEXPIRE a 200 GT => :1
		PEXPIRE a 300 LT => :0
		GETEX a PX 150 => ann
		PTTL a => :150
		PEXPIRETIME a => needs the time
		PEXPIREAT a 5000000 GT => needs the time
		SET b 1 PXAT 5000000 => needs the time
		GET d => needs the time
		wait 151ms
		GET a => _
		SET a 1 EX 5 => +OK
		EXPIRE a 0 => :1
		EXISTS a => :0`,
	"durations and dates are compared by the time that they have left": `
		SET a 1 EX 100 => +OK
		EXPIREAT a 1099 GT => :0
		EXPIREAT a 1101 LT => :0
		EXPIREAT a 1101 GT => :1
		TTL a => :101
		EXPIRE a 100 GT => :0
		EXPIRE a 102 LT => :0
		EXPIRE a 100 LT => :1
		EXPIRETIME a => :1100
		EXPIRE a -1 GT => :0
		EXPIRE a -1 LT => :1
		EXISTS a => :0`,
	"a hold ends whole": `
		CAS.SET {r}a 0 ann {r}b 0 ann PX 100 => :1
		MSETEX 2 {r}c 1 {r}d 1 PX 100 => :1
		INCR {r}c => :2
		wait 100.05ms
		GET {r}b => _
		wait -400ms
		MGET {r}a {r}b {r}c {r}d => _ _ _ _
		PEXPIRE {r}a 1000 => :0
		SET {r}c 3 IFEQ 2 => _
		PTTL {r}d => :-2`,
	"a date is exact, and ends no other timer": `
		MSETEX 2 {r}a 1 {r}b 1 PX 300 => :1
		SET c 1 PXAT 999999 => +OK
		GET c => _
		SET d 1 PXAT 1000200 => +OK
		wait 199ms
		PTTL d => :1
		PEXPIRETIME d => :1000200
		wait 1ms
		GET d => _
		MGET {r}a {r}b => 1 1`,
	"a timer that is moved or kept stays with its group": `
		MSETEX 8 {r}a 1 {r}b 1 {r}c 1 {r}d 1 {r}e 1 {r}f 1 {r}g 1 {r}h 1 PX 100 => :1
		wait 50ms
		RENAME {r}a {r}moved => +OK
		COPY {r}moved {r}copied => :1
		RENAMENX {r}b {r}b2 => :1
		APPEND {r}c 2 => :2
		SETRANGE {r}d 0 3 => :1
		SETBIT {r}e 6 1 => :0
		BITFIELD {r}f INCRBY u8 0 1 => :50
		INCRBYFLOAT {r}g 0.5 => 1.5
		SET {r}h 2 KEEPTTL => +OK
		PEXPIRETIME {r}copied => :1000100
		time 8760h
		wait 50.049ms
		MGET {r}moved {r}copied {r}b2 {r}c {r}d {r}e {r}f {r}g {r}h => 1 1 1 12 3 3 2 1.5 2
		wait 1us
		RENAME {r}moved {r}a => ERR no such key
		wait -500ms
		MGET {r}moved {r}copied {r}b2 {r}c {r}d {r}e {r}f {r}g {r}h => _ _ _ _ _ _ _ _ _`,
	"values stay within their limit": `
		SETRANGE {r}a 1048575 x => :1048576
		APPEND {r}a y => ERR string exceeds maximum allowed size (a value may hold at most 1048576 bytes)
		SETRANGE {r}b 9223372036854775807 y => ERR string exceeds maximum allowed size (a value may hold at most 1048576 bytes)
		SETBIT {r}b 8388608 0 => ERR string exceeds maximum allowed size (a value may hold at most 1048576 bytes)
		BITFIELD {r}b SET u8 8388601 0 => ERR string exceeds maximum allowed size (a value may hold at most 1048576 bytes)
		GETBIT {r}a 4294967295 => :0
		BITPOS {r}a 1 => :8388601
		BITOP NOT {r}b {r}a => :1048576
		BITCOUNT {r}b => :8388604
		BITOP OR {r}c ` + strings.Repeat("{r}a ", 17) + `=> ` + ErrWork.String(),
	"fractions": `
		INCRBYFLOAT a 0.1 => 0.1
		INCRBYFLOAT a 0.2 => 0.3
		INCRBYFLOAT a -1e1 => -9.7
		INCRBYFLOAT b -1e-4900 => 0
		INCRBYFLOAT b 1e999999999 => ERR value is not a valid float
		INCRBYFLOAT b inf => ERR increment would produce NaN or Infinity`,
	"no timer is born ended": `
		SET a 1 PX 1 => +OK
		wait 1s
		GET a => _
		wait -10s
		SET b 1 PX 100 => +OK
		GET a => _
		GET b => 1`,
	"the horizon is nobody's key": "SET \x00tutti\x00horizon 1 => ERR Tutti keeps that key's name for itself; use another",
	"counters": `
		INCRBY a 9223372036854775807 => :9223372036854775807
		INCR a => ERR increment or decrement would overflow
		DECRBY b -9223372036854775808 => ERR decrement would overflow
		INCRBY b -9223372036854775808 => :-9223372036854775808
		DECR b => ERR increment or decrement would overflow`,
}

func TestScripts(t *testing.T) {
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) { newLeader(t).play(script) })
	}
}

func TestTransactionThatWorksTooMuchFailsWhole(t *testing.T) {
	var transaction Transaction
	spec := All[slices.IndexFunc(All, func(s *Spec) bool { return s.Name == "setrange" })]
	for range MaxKeys {
		transaction.Calls = append(transaction.Calls, Call{spec, bytes.Fields([]byte("SETRANGE a 1000000 x"))})
	}
	var tx kv.Txn
	var out wire.Output
	tx.Begin(newLeader(t).Basis)
	err := transaction.Exec(&tx, &out)
	if err != ErrWork || out.Len() > 0 || len(tx.Changes()) > 0 {
		t.Errorf("got error %v, %d bytes of reply and %d changes", err, out.Len(), len(tx.Changes()))
	}
}

// FuzzCommands relies on the checks in run: one reply or one error, and no change by a read or
// by a command that fails.
func FuzzCommands(f *testing.F) {
	for _, script := range scripts {
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script string) {
		l := newLeader(t)
		for line := range strings.Lines(script) {
			request, _, _ := strings.Cut(line, " => ")
			l.run(request)
			l.wait(30 * time.Millisecond)
		}
	})
}
