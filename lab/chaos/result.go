package chaos

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/lab/history"
	"github.com/brightgate/tutti/lab/workload"
)

// Result is what happened in a run. Its durations count from Began.
type Result struct {
	Seed      uint64           `json:"seed"`
	Nodes     int              `json:"nodes"`
	Ensembles int              `json:"ensembles"`
	Began     time.Time        `json:"began"`
	Length    time.Duration    `json:"length"`
	Episodes  []*Record        `json:"episodes"`
	Verdicts  history.Verdicts `json:"verdicts"`
	// Recorded counts the requests in the history, and SaleRequests those of the on-sale.
	Recorded     int `json:"recorded"`
	SaleRequests int `json:"saleRequests"`

	gaps    []workload.Gap
	moments []moment
}

// Record is what happened in an episode.
type Record struct {
	Strikes   []*Strike     `json:"strikes"`
	Healed    time.Duration `json:"healed"`
	Recovered time.Duration `json:"recovered"`
	// Outage is the longest time in which some ensemble acknowledged none of its probe's writes.
	Outage time.Duration `json:"outage"`

	plan Episode
}

// Strike is what became of a Fault.
type Strike struct {
	Fault
	Victims []string      `json:"victims,omitempty"`
	From    time.Duration `json:"from"`
	To      time.Duration `json:"to"`
	Notes   []string      `json:"notes,omitempty"`

	inForce time.Duration
}

func (s *Strike) String() string {
	text := s.Kind.Name
	if s.Kind.reach != everyone && s.Kind.reach != nobody {
		text += fmt.Sprintf(" %s (aimed at %s)", strings.Join(s.Victims, ","), s.Aim)
	}
	if len(s.Notes) > 0 {
		text += ": " + strings.Join(s.Notes, "; ")
	}
	return text
}

// Passed reports whether every promise was kept.
func (r *Result) Passed() bool { return r.Verdicts.Err() == nil }

// shortestGap is how long a probe can go without an acknowledgement when nothing is wrong.
const shortestGap = 2 * workload.ProbeEvery

// moment sums up the Go client's writes that began in a short stretch of time.
type moment struct {
	at               time.Duration
	p50, p99, worst  time.Duration
	answered, failed int
}

func (r *Result) measure(ops []*history.Op, gaps []workload.Gap) {
	const maxMoments = 600
	r.Recorded, r.gaps = len(ops), gaps
	for _, g := range gaps {
		r.blame(g)
	}
	step := max(200*time.Millisecond, r.Length/maxMoments)
	r.moments = make([]moment, r.Length/step)
	waits := make([][]time.Duration, len(r.moments))
	for _, op := range ops {
		i := int(op.Start / step)
		if i >= len(waits) || !op.Writes() || op.Client >= workload.FirstPlainClient {
			continue
		}
		if op.Answered() {
			r.moments[i].answered++
		} else {
			r.moments[i].failed++
		}
		if op.Outcome != history.Refused {
			waits[i] = append(waits[i], op.End-op.Start)
		}
	}
	for i, w := range waits {
		m := &r.moments[i]
		if m.at = time.Duration(i) * step; len(w) > 0 {
			slices.Sort(w)
			m.p50, m.p99, m.worst = w[len(w)/2], w[len(w)*99/100], w[len(w)-1]
		}
	}
}

// blame counts the whole of a gap against every episode that it overlaps, with one exception. A gap
// starts at the last write before a fault and ends at the first after it, so it can reach into a
// neighbouring episode by a probe's pause. That episode is spared if another takes the blame, unless
// the gap was already an outage when the other began.
func (r *Result) blame(g workload.Gap) {
	overlap := func(e *Record) time.Duration {
		if len(e.Strikes) == 0 {
			return 0
		}
		return min(g.To, e.Recovered) - max(g.From, e.Strikes[0].From)
	}
	var least time.Duration
	if slices.ContainsFunc(r.Episodes, func(e *Record) bool {
		return overlap(e) > shortestGap && e.Strikes[0].From-g.From <= shortestGap
	}) {
		least = shortestGap
	}
	for _, e := range r.Episodes {
		if overlap(e) > least {
			e.Outage = max(e.Outage, g.To-g.From)
		}
	}
}

// checkMinorities fails an episode in which an ensemble came back only when its faulty minority did.
func (r *Result) checkMinorities() history.Verdict {
	v := history.Verdict{Promise: MinorityCarried}
	for _, e := range r.Episodes {
		if e.plan.sparesMajority() && e.plan.Hold >= longHold {
			if v.Checked++; e.Outage > e.plan.Hold*4/5 {
				v.Fail("%v: an ensemble took no write for %v", e.Strikes, e.Outage.Round(time.Millisecond))
			}
		}
	}
	return v
}

// checkCutOff fails an episode in which the remote Go client came back to an ensemble only when its
// link to the leader did. It holds that client to what checkMinorities demands for the others.
func (r *Result) checkCutOff(remoteGaps []workload.Gap) history.Verdict {
	v := history.Verdict{Promise: CutOffServed}
	for _, e := range r.Episodes {
		cutsClients := slices.ContainsFunc(e.Strikes, func(s *Strike) bool { return s.Kind.reach == clientsOf })
		if !cutsClients || !e.plan.sparesMajority() || e.plan.Hold < longHold || !e.sparesAWay(r.Nodes) {
			continue
		}
		v.Checked++
		for _, g := range remoteGaps {
			without := min(g.To, e.Recovered) - max(g.From, e.Strikes[0].From)
			if without > e.plan.Hold*4/5 {
				v.Fail("%v: ensemble %d took no write from the remote client for %v", e.Strikes, g.Ensemble, without.Round(time.Millisecond))
				break
			}
		}
	}
	return v
}

// sparesAWay reports whether some node was no fault's victim, and so could carry a tunnel.
func (e *Record) sparesAWay(nodes int) bool {
	victims := make(map[string]bool)
	for _, s := range e.Strikes {
		for _, name := range s.Victims {
			victims[name] = true
		}
	}
	return len(victims) < nodes
}

// Summary adds up several runs.
type Summary struct {
	Runs     []*Result        `json:"runs"`
	Verdicts history.Verdicts `json:"verdicts"`
	Outages  []Outage         `json:"outages"`
}

// Outage is the longest that a kind of fault stopped some ensemble's writes, when it came alone.
type Outage struct {
	Kind *Kind `json:"kind"`
	// Strikes counts the times that it came, and Alone those with no other fault.
	Strikes int           `json:"strikes"`
	Alone   int           `json:"alone"`
	Longest time.Duration `json:"longest"`
}

// Minority reports whether service should have gone on throughout.
func (o Outage) Minority() bool { return o.Kind.reach == minority || o.Kind.reach == clientsOf }

// Summarize adds runs up.
func Summarize(runs []*Result) *Summary {
	s := &Summary{Runs: runs}
	outages := make(map[*Kind]Outage)
	for _, r := range runs {
		for i, v := range r.Verdicts {
			if i == len(s.Verdicts) {
				s.Verdicts = append(s.Verdicts, history.Verdict{Promise: v.Promise})
			}
			total := &s.Verdicts[i]
			total.Checked, total.Broken = total.Checked+v.Checked, total.Broken+v.Broken
			for _, example := range v.Examples {
				total.Examples = append(total.Examples, fmt.Sprintf("seed %d: %s", r.Seed, example))
			}
		}
		for _, e := range r.Episodes {
			for _, strike := range e.Strikes {
				o := outages[strike.Kind]
				if o.Kind, o.Strikes = strike.Kind, o.Strikes+1; len(e.Strikes) == 1 {
					o.Alone, o.Longest = o.Alone+1, max(o.Longest, e.Outage)
				}
				outages[strike.Kind] = o
			}
		}
	}
	for _, k := range slices.Concat(Kinds, GatewayKinds) {
		if o, ok := outages[k]; ok {
			s.Outages = append(s.Outages, o)
		}
	}
	return s
}
