package activity

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/hot"
	"github.com/brightgate/tutti/internal/base/metric"
	"github.com/brightgate/tutti/internal/redis/monitor"
)

func at(step int) time.Time { return time.Unix(1e9, 0).Add(time.Duration(step) * Step) }

// work records steps of 500 reads and one sync each.
func work(d *Diary, from, to int, sync time.Duration, hottest monitor.Hottest) *Diary {
	for step := from; step <= to; step++ {
		totals := d.last.Totals
		var reads, syncs metric.Durations
		reads.Observe(500, 20*time.Microsecond)
		syncs.Observe(1, sync)
		reads.AddTo(&totals.Reads)
		syncs.AddTo(&totals.Syncs)
		d.Record(Reading{Due: at(step), At: at(step), Totals: totals}, hottest.Top)
	}
	return d
}

func look(t *Timeline, step int, diaries ...*Diary) *Report {
	now := at(step).Add(time.Second)
	for i, d := range diaries {
		name := fmt.Sprint("n", i)
		t.Add(now, name, d.After(now, t.Last(name)))
	}
	return t.Report(now, []string{"n0", "n1"})
}

func TestEachStepCountsOnceThroughSilenceAndRestarts(t *testing.T) {
	var timeline Timeline
	quiet := func(d *Diary, from, to int) *Diary { return work(d, from, to, time.Millisecond, monitor.Hottest{}) }
	a, b := quiet(new(Diary), 1, 500), quiet(new(Diary), 1, 500)
	check := func(r *Report) {
		t.Helper()
		if len(r.Moments) != steps || len(timeline.moments) != steps || len(a.points) != steps || len(r.Findings) > 0 {
			t.Fatalf("%d moments, of %d that are kept; findings: %v", len(r.Moments), len(timeline.moments), r.Findings)
		}
		for _, m := range r.Moments {
			if m.Reads.PerSecond != 200 || m.Reads.P50 != 0.024 || m.Missing != 0 {
				t.Fatalf("at %v the reads are %+v", m.At, m.Reads)
			}
		}
	}
	check(look(&timeline, 500, a, b))
	check(look(&timeline, 500, a, b))
	if r := look(&timeline, 510, quiet(a, 501, 510)); len(r.Nodes) != 1 || r.Latest().Reads.PerSecond != 100 || r.Latest().Missing != 1 {
		t.Errorf("with one node silent: %+v", r.Nodes)
	}
	check(look(&timeline, 510, a, quiet(b, 501, 510)))
	check(look(&timeline, 512, quiet(a, 511, 512), quiet(new(Diary), 511, 512)))
}

func TestNodesAndChartsShowTheSameStep(t *testing.T) {
	d := work(work(new(Diary), 1, 1, time.Millisecond, monitor.Hottest{}), 2, 2, time.Second, monitor.Hottest{})
	var timeline Timeline
	timeline.Add(at(2), "n0", d.After(at(2), 0))
	if r := timeline.Report(at(2), nil); r.Nodes[0].Syncs != r.Latest().Syncs {
		t.Errorf("the only node has %+v, and the cluster %+v", r.Nodes[0].Syncs, r.Latest().Syncs)
	}
}

func TestFindings(t *testing.T) {
	loads := func(part, total int64) monitor.Hottest {
		load := hot.Load{Requests: part}
		return monitor.Hottest{Total: hot.Load{Requests: total}, Tags: []hot.Item[string]{{Of: "{row7}", Load: load}},
			Clients: []hot.Item[monitor.Client]{{Of: monitor.Client{User: "ann", Address: "::1", Name: "bot"}, Load: load}}}
	}
	for _, c := range []struct {
		syncs   []time.Duration
		hottest monitor.Hottest
		want    string
	}{
		{[]time.Duration{1, 5, 1}, monitor.Hottest{}, "A sync takes 5 ms on n1."},
		{[]time.Duration{40, 1, 50}, monitor.Hottest{}, "A sync takes 50 ms on n2, 40 ms on n0."},
		{[]time.Duration{5, 5, 6}, loads(10, 11), ""},
		{[]time.Duration{1}, loads(5000, 5001), "{row7} gets 99% of the reported requests, 1000 a second. That leaves out 1 of 2 nodes, which did not report."},
		{[]time.Duration{1, 1}, loads(3000, 5000), "{row7} gets 60% of all requests, 1200 a second.bot (user ann at ::1) sends 60% of all requests, 1200 a second."},
	} {
		var diaries []*Diary
		for _, sync := range c.syncs {
			diaries = append(diaries, work(new(Diary), 1, 9, sync*time.Millisecond, c.hottest))
		}
		var found strings.Builder
		for _, f := range look(new(Timeline), 9, diaries...).Findings {
			found.WriteString(f.What)
		}
		if found.String() != c.want {
			t.Errorf("found %q, want %q", &found, c.want)
		}
	}
}

func TestTheUsualClientIsNotAccusedBesideANewcomer(t *testing.T) {
	type client = hot.Item[monitor.Client]
	of := func(name string, requests, writes int64) client {
		return client{Of: monitor.Client{Name: name}, Load: hot.Load{Requests: requests, Writes: writes}}
	}
	all := func(clients ...client) (h monitor.Hottest) {
		for _, c := range clients {
			h.Total.Add(c.Load)
		}
		h.Clients = clients
		return h
	}
	shop := of("shop", 70000, 3000)
	for name, c := range map[string]struct {
		before, now monitor.Hottest
		want        string
	}{
		"the only writer":         {all(), all(shop, of("bot", 200000, 0)), "bot"},
		"a smaller newcomer":      {all(shop), all(shop, of("bot", 30000, 1000)), "bot"},
		"a modest newcomer":       {all(shop), all(shop, of("till", 5000, 0)), ""},
		"a crowd":                 {all(shop), all(shop, of("a", 9000, 200), of("b", 9000, 200), of("c", 9000, 200)), ""},
		"the usual one runs away": {all(shop), all(of("shop", 300000, 3000), of("till", 5000, 0)), "shop"},
	} {
		d := work(work(new(Diary), 1, 9, time.Millisecond, c.before), 10, 12, time.Millisecond, c.now)
		accused := ""
		for _, f := range look(new(Timeline), 12, d).Findings {
			accused += strings.Fields(f.What)[0]
		}
		if accused != c.want {
			t.Errorf("%s: accused %q, want %q", name, accused, c.want)
		}
	}
}

func TestAPauseIsNeitherWorkNorASlowDisk(t *testing.T) {
	for name, c := range map[string]struct {
		late   time.Duration
		pauses int64
	}{"within a step": {0, 1}, "for three steps": {3 * Step, 0}} {
		d := work(new(Diary), 1, 1, time.Millisecond, monitor.Hottest{})
		busy := work(work(new(Diary), 1, 1, time.Millisecond, monitor.Hottest{}), 2, 2, 3*time.Second, monitor.Hottest{})
		d.Record(Reading{Due: at(2), At: at(2).Add(c.late), Totals: busy.last.Totals, Pauses: c.pauses}, monitor.Hottest{}.Top)
		r := look(new(Timeline), 2+int(c.late/Step), d)
		last := r.Moments[len(r.Moments)-1]
		if !last.At.Equal(at(2)) || last.Reads.PerSecond != 100 || last.SlowestDisk.Node != "" || len(r.Findings) > 0 {
			t.Errorf("%s: the last moment is %+v, and the findings are %v", name, last, r.Findings)
		}
	}
}

func TestNoStepIsLongerThanTheOthers(t *testing.T) {
	for since, want := range map[time.Duration]time.Duration{-time.Millisecond: Step + time.Millisecond, 0: Step, 3 * time.Second: 2 * time.Second} {
		if got := UntilStepEnds(at(1).Add(since)); got != want {
			t.Errorf("%v after a step's end, the next reading is due in %v", since, got)
		}
	}
}
