//go:build audit

package main

// The record: every answer, every fault as a span of time, and the verdicts of one scenario.

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const ms = int64(time.Millisecond)

var born = time.Now()

func now() int64                 { return int64(time.Since(born)) }
func secs(t int64) float64       { return float64(t) / 1e9 }
func d(n int) time.Duration      { return time.Duration(n) * time.Millisecond }
func pick[T any](x ...T) T       { return x[rand.IntN(len(x))] }
func nap(lo, hi int)             { time.Sleep(d(lo) + rand.N(d(hi-lo)+1)) }
func logf(f string, a ...any)    { fmt.Printf("%8.3f %s\n", secs(now()), fmt.Sprintf(f, a...)) }
func oneLine(s string) string    { return fmt.Sprintf("%.500s", strings.Join(strings.Fields(s), " ")) }
func outPath(name string) string { return filepath.Join(*out, name) }

func b2i(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

func parallel(n, width int, f func(i int)) {
	var next atomic.Int64
	var wg sync.WaitGroup
	for range width {
		wg.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				f(i)
			}
		})
	}
	wg.Wait()
}

// Result is what one scenario found. Its maps are by promise.
type Result struct {
	Scenario string
	Seed     uint64
	Checked  map[string]map[string]int64 // evidence, counted; or the maximum, if its name starts with "worst"
	Broken   map[string][]string
	Excepted map[string][]string // seen, and excepted by the documents
	Problems []string            // of the harness or its machine
	Faults   map[string]int64
	Answers  map[string]int64 // by kind of client
	Unknown  int64            // writes whose outcome was not told
}

var (
	resultMu sync.Mutex
	result   = Result{Checked: map[string]map[string]int64{}, Broken: map[string][]string{}, Excepted: map[string][]string{}, Faults: map[string]int64{}, Answers: map[string]int64{}}
)

func merge(m map[string]int64, what string, n int64) {
	if strings.HasPrefix(what, "worst") {
		m[what] = max(m[what], n)
	} else {
		m[what] += n
	}
}

// checked adds evidence for promises, whose ids are separated by spaces.
func checked[N int | int64](ids, what string, n N) {
	resultMu.Lock()
	defer resultMu.Unlock()
	for id := range strings.FieldsSeq(ids) {
		if n > 0 && result.Checked[id] == nil {
			result.Checked[id] = map[string]int64{}
		}
		if n > 0 {
			merge(result.Checked[id], what, int64(n))
		}
	}
}

func note(to map[string][]string, label, ids, text string) {
	resultMu.Lock()
	defer resultMu.Unlock()
	for i, id := range strings.Fields(ids) {
		if to[id] = append(to[id], text); i == 0 && len(to[id]) <= 30 {
			logf("%s %s: %s", label, ids, text)
		}
	}
}
func broken(ids, f string, a ...any)   { note(result.Broken, "BROKEN", ids, fmt.Sprintf(f, a...)) }
func excepted(ids, f string, a ...any) { note(result.Excepted, "EXCEPTED", ids, fmt.Sprintf(f, a...)) }

// expect is one direct check.
func expect(ids string, ok bool, f string, a ...any) bool {
	if checked(ids, "direct checks", 1); !ok {
		broken(ids, f, a...)
	}
	return ok
}

func problem(f string, a ...any) {
	resultMu.Lock()
	defer resultMu.Unlock()
	result.Problems = append(result.Problems, fmt.Sprintf(f, a...))
	logf("HARNESS: "+f, a...)
}

func must(err error) {
	if err != nil {
		problem("%v", err)
		finish()
	}
}

// A span is a time during which something was so. Kinds:
//
//	episode     who is its name
//	frozen      a process was stopped, or was being stopped again and again
//	term        a process was shutting down after SIGTERM
//	clientnet   packets between clients and servers were being dropped
//	nomajority  a node was certainly without a majority; who is "" for all
//	dead3       three nodes of five were dead
//	outage      no service was due
//	greed, calm, rolling, rollready   the only thing wrong was a greedy client; nothing; a rolling restart by status; one by /readyz
//	stall, disk the harness's own process, or a sync of its own, was held up
type span struct {
	kind, who string
	from, to  int64
}

const never = int64(1) << 60

var (
	spansMu sync.Mutex
	spans   = map[string][]*span{}
)

func addSpan(kind, who string, from, to int64) *span {
	s := &span{kind, who, from, to}
	spansMu.Lock()
	defer spansMu.Unlock()
	spans[kind] = append(spans[kind], s)
	return s
}
func begin(kind, who string) *span { return addSpan(kind, who, now(), never) }
func (s *span) end() {
	spansMu.Lock()
	defer spansMu.Unlock()
	if s != nil && s.to == never {
		s.to = now()
	}
}
func spansOf(kind string) (all []span) {
	spansMu.Lock()
	defer spansMu.Unlock()
	for _, s := range spans[kind] {
		all = append(all, *s)
	}
	return all
}

// overlap returns how much of a stretch of time lies in spans of some kinds. An empty who matches all.
func overlap(kinds, who string, from, to int64) (sum int64) {
	var parts [][2]int64
	spansMu.Lock()
	for kind := range strings.FieldsSeq(kinds) {
		for _, s := range spans[kind] {
			if s.from < to && s.to > from && (who == "" || s.who == "" || s.who == who) {
				parts = append(parts, [2]int64{s.from, min(s.to, to)})
			}
		}
	}
	spansMu.Unlock()
	slices.SortFunc(parts, func(a, b [2]int64) int { return int(a[0] - b[0]) })
	for _, p := range parts {
		sum += max(0, p[1]-max(p[0], from))
		from = max(from, p[1])
	}
	return sum
}

func episodeAt(t int64) string {
	name := "the start"
	for _, s := range spansOf("episode") {
		if s.from <= t {
			name = s.who
		}
	}
	return name
}

// watchTheMachine notes when this process, or the disk, stands still, so that Tutti is not blamed for it.
func watchTheMachine(dir string) {
	go func() {
		for {
			t := now()
			if time.Sleep(d(5)); now()-t > 30*ms {
				addSpan("stall", "", t+5*ms, now())
			}
		}
	}()
	f, err := os.Create(filepath.Join(dir, "canary"))
	must(err)
	go func() {
		for block := make([]byte, 4096); ; time.Sleep(d(40)) {
			t := now()
			f.WriteAt(block, 0)
			if syscall.Fdatasync(int(f.Fd())); now()-t > 100*ms {
				addSpan("disk", "", t, now())
			}
		}
	}()
}

// Answer is one request as its client saw it. What it meant for the keys is in an Op, or in its workload's own record.
type Answer struct {
	Who, At, What          string // kind of client; the process that it asked, if known; the command
	Code                   string // "" for success, an error's first word, "gaveup" or "conn"
	Call, From, Ret        int64  // From is when its 1.5 s began
	Patience               int64  // the client's own timeout
	Write, Changed         bool   // it may write; it certainly did
	Ordinary               bool   // as security.md defines it, or a short script
	Piped, Greedy, Keyless bool
}

var (
	answersMu sync.Mutex
	answers   []*Answer
)

func observe(a *Answer) {
	answersMu.Lock()
	answers = append(answers, a)
	answersMu.Unlock()
}

func (a *Answer) String() string {
	code := a.Code
	if code == "" {
		code = "ok"
	}
	return fmt.Sprintf("%.3f..%.3f %s %s %s -> %s", secs(a.Call), secs(a.Ret), a.Who, a.At, a.What, code)
}
