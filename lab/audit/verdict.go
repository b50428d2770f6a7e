//go:build audit

package main

// The checks that are made on the whole record, once a scenario is over.

import (
	"bufio"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
)

func dump(g *Group, why string) string {
	wrong := firstWrong(g.ops)
	var s strings.Builder
	for _, o := range slices.SortedFunc(slices.Values(g.ops), func(a, b *Op) int { return int(a.Call - b.Call) }) {
		fmt.Fprintln(&s, map[bool]string{true: ">>", false: "  "}[o == wrong], o)
	}
	path := outPath(why + "-" + g.tag + ".txt")
	os.WriteFile(path, []byte(s.String()), 0o644)
	return fmt.Sprintf("first at %.2f s, in %s; see %s", secs(wrong.Ret), episodeAt(wrong.Ret), path)
}

func judgeHistories(lastRead int64) {
	var late atomic.Int64
	parallel(len(groups), runtime.NumCPU(), func(i int) {
		g, gaveUp := groups[i], false
		for _, o := range g.ops {
			if o.Out == HungUp && overlap("clientnet", "", o.Call, o.Ret+ms) > 0 {
				o.Out = Open
			}
			gaveUp = gaveUp || o.Out >= HungUp && o.Err == "gaveup"
		}
		switch check(g.ops, rules{}, time.Minute) {
		case porcupine.Unknown:
			problem("the history of %s is undecided", g.tag)
		case porcupine.Illegal:
			ids, why := blame(g.ops, lastRead)
			broken(ids, "%s: %s", why, dump(g, "illegal"))
		default:
			if gaveUp && check(g.ops, rules{ownTimeouts: true}, 5*time.Second) != porcupine.Ok {
				late.Add(1)
			}
		}
		n := map[[2]string]int{}
		count := func(ids, what string, is bool) { n[[2]string{ids, what}] += int(b2i(is)) }
		for _, o := range g.ops {
			m := o.M[0]
			answered, gate := o.Out == OK, o.Who == "gateway"
			count("B2 P3 P7", "answers in checked histories", answered)
			count("P43", "answers through gateways in checked histories", answered && gate)
			count("B1", "acknowledged writes read back after a last power cut", g.kind == "ledger" && answered && m.Op == "casset" && lastRead < never)
			count("P4", "transactions applied", answered && o.Via == "exec")
			count("P14", "scripts that succeeded", answered && o.Via == "script")
			count("P14", "scripts that wrote and failed", o.Via == "fail" && o.Err == "asked")
			count("P25", "waits answered", answered && m.Op == "wait")
			count("P8 P9 P10", "holds read across their end", g.kind == "hold" && answered && m.PX > 0)
			count("P11", "copies, renames and KEEPTTLs", answered && slices.Contains([]string{"copy", "rename", "keepttl"}, m.Op) && o.R[0].N > 0)
			count("P12", "SET NX PX", answered && m.Op == "set" && m.Cond == "NX" && m.PX > 0)
			count("P136", "blind writes of guarded keys that were refused", o.Err == "GUARDED")
			count("P29", "refused writes", o.Out == No)
			count("B3 P30", "writes that got TIMEOUT", o.Err == "TIMEOUT")
			count("P44", "writes that a gateway refused or timed out", gate && (o.Out == Final || o.Out == No && o.Err != "asked"))
			count("B3 P36", "writes that got ErrUnknown", o.Err == "ErrUnknown")
			count("P36", "writes that got ErrNotApplied", o.Err == "ErrNotApplied")
			count("P47", "writes abandoned by hanging up", o.Out == HungUp)
			count("P41", "abandoned holds that were gone in the end", o.Out >= HungUp && m.PX > 0)
		}
		for k, v := range n {
			checked(k[0], k[1], v)
		}
	})
	if n := late.Load(); n > 0 {
		excepted("B3", "in %d groups a write may have applied after a plain client had given up on it, and after a read had not seen it", n)
	}
}

// tally gathers the answers that break a promise in the same way during one episode.
type tally map[[3]string][]*Answer

func (t tally) add(ids, what string, a *Answer) {
	k := [3]string{ids, what, episodeAt(a.Call)}
	t[k] = append(t[k], a)
}

func judgeAnswers() {
	documented := strings.Fields("MOVED TRYAGAIN CLUSTERDOWN NOTAPPLIED OOM CROSSSLOT ERR GUARDED CANCELLED EXECABORT NOSCRIPT TIMEOUT GOODBYE conn gaveup")
	during := func(kind string) func(*Answer, int64) bool {
		all := spansOf(kind)
		return func(a *Answer, after int64) bool {
			return slices.ContainsFunc(all, func(s span) bool { return a.Call > s.from+after && a.Ret < s.to && (s.who == "" || s.who == a.At) })
		}
	}
	noMajority, dead, greed, calm, rolling := during("nomajority"), during("dead3"), during("greed"), during("calm"), during("rolling")
	rollReady := during("rollready")
	bad, n := tally{}, map[[2]string]int64{}
	count := func(ids, what string, v int64) {
		if k := [2]string{ids, what}; strings.HasPrefix(what, "worst") {
			n[k] = max(n[k], v)
		} else {
			n[k] += v
		}
	}
	for _, a := range answers {
		result.Answers[a.Who]++
		result.Unknown += b2i(a.Write && slices.Contains([]string{"TIMEOUT", "ErrUnknown", "conn", "gaveup"}, a.Code))
		plain, proxied := a.Who == "direct" || a.Who == "gateway", strings.HasPrefix(a.At, "~")
		if plain && a.Code != "" {
			if count("P32", "errors", 1); !slices.Contains(documented, a.Code) || a.Code == "ERR" && !proxied && !a.Greedy {
				bad.add("P32", "valid requests got the error "+a.Code, a)
			}
		}
		if a.Who == "gateway" {
			if count("P49", "answers of gateways", 1); a.Code == "MOVED" || a.Code == "NOSCRIPT" {
				bad.add("P49", "a gateway said "+a.Code, a)
			}
		}
		if !a.Keyless && noMajority(a, 0) {
			if count("B3 P28", "requests without a majority", 1); a.Changed {
				bad.add("B1 B3 P28", "writes were acknowledged without a majority", a)
			} else if a.Code == "" && noMajority(a, int64(lease)+20*ms) {
				bad.add("B3 P28", "requests were answered over a lease after the majority had gone", a)
			}
		}
		if proxied {
			continue
		}
		if a.Who == "go" && a.Write && a.Patience >= 1000*ms && dead(a, 2000*ms) {
			if count("P38", "writes long after the majority died", 1); a.Code == "ErrUnknown" {
				bad.add("P38", "writes that an ensemble without a majority can only have refused got ErrUnknown", a)
			}
		}

		// How long it took. Nothing is held against a server that was frozen, or for the time that the harness stood still.
		ids, limit := "", 1500*ms
		switch {
		case a.Code == "conn" || a.Code == "GOODBYE":
		case a.Who == "gateway":
			ids = "P46"
		case a.Who == "direct" && !a.Piped && (a.Code == "TIMEOUT" || a.Write && a.Code == "gaveup" && a.Patience > limit):
			ids = "P31"
		case a.Who == "go":
			ids, limit = "P37", a.Patience+1000*ms
		}
		if took := a.Ret - a.From; ids != "" && (took < 1000*ms || overlap("clientnet", "", a.Call, a.Ret)+b2i(plain)*overlap("frozen", a.At, a.Call, a.Ret) == 0) {
			if took > 1000*ms {
				took -= overlap("stall", "", a.From, a.Ret)
			}
			if count(ids, "answers timed", 1); plain {
				count(ids, "worst time, ms", took/ms)
			}
			if whose := map[bool]string{true: "the greedy client's", false: "ordinary clients'"}[a.Greedy]; took > limit+50*ms && plain {
				bad.add(ids, whose+" requests had no answer within 1.5 s from a running "+map[string]string{"direct": "node", "gateway": "gateway"}[a.Who], a)
			} else if took > limit+50*ms {
				bad.add(ids, "calls of the Go client outlasted their deadline by over 1 s", a)
			}
		}

		// Whether it failed when it should not have.
		failed := !slices.Contains([]string{"", "MOVED", "NOSCRIPT", "GUARDED", "CANCELLED"}, a.Code)
		switch {
		case a.Patience < 2000*ms || a.Greedy:
		case a.Who == "go" && rolling(a, 0):
			if count("P62", "calls during rolling restarts", 1); failed {
				bad.add("P62", "calls of the Go client failed during a rolling restart", a)
			}
		case (a.Who == "go" || a.Who == "gateway") && rollReady(a, 0):
			if count("P110", "requests during rolls by /readyz", 1); failed {
				bad.add("P110", "requests failed during a roll that waited for /readyz", a)
			}
		case a.Ordinary && greed(a, 0):
			if count("P64", "ordinary requests beside a greedy client", 1); failed {
				bad.add("P64", "ordinary requests of other clients failed", a)
			}
		case a.Ordinary && calm(a, 0):
			if count("P64", "ordinary requests with no fault, as a control", 1); failed {
				bad.add("", "requests failed although there was no fault, so the machine is too busy for the checks of time", a)
			}
		}
	}
	for k, v := range n {
		checked(k[0], k[1], v)
	}
	for k, list := range bad {
		kinds := map[string]int{}
		for _, a := range list {
			kinds[strings.TrimSpace(a.Who+" "+a.Code)]++
		}
		w := slices.MaxFunc(list, func(a, b *Answer) int { return int(a.Ret - a.From - b.Ret + b.From) })
		text := fmt.Sprintf("in %s, %d %s %v; the longest took %.2f s, of which the harness stalled %.2f and its disk %.2f: %v", k[2], len(list), k[1], kinds,
			secs(w.Ret-w.From), secs(overlap("stall", "", w.From, w.Ret)), secs(overlap("disk", "", w.From, w.Ret)), w)
		if k[0] == "" {
			problem("%s", text)
		} else {
			broken(k[0], "%s", text)
		}
	}
}

// saveRecord writes every answer, and every group's history.
func saveRecord() {
	f, err := os.Create(outPath("record.txt"))
	must(err)
	defer f.Close()
	w := bufio.NewWriter(f)
	defer w.Flush()
	for _, a := range answers {
		fmt.Fprintln(w, a)
	}
	for _, g := range groups {
		for _, o := range g.ops {
			fmt.Fprintln(w, g.tag, o)
		}
	}
	for kind := range spans {
		for _, s := range spansOf(kind) {
			fmt.Fprintf(w, "span %.3f..%.3f %s %s\n", secs(s.from), secs(s.to), kind, s.who)
		}
	}
}
