package main

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/demo/onsale"
)

// morning is what fans saw in a shared morning. The p99s leave out the second of the freeze.
type morning struct {
	all, bots *onsale.Report
	sales     int
	// These are of winning holds. seconds has the p99 of each, in rising order.
	worstSale float64
	seconds   []float64
	// worstReads is that of the worst second, since fans who see an old seat map ask for seats that have gone.
	worstReads float64
}

const (
	mostP99, mostOutage = 10, 300 // ms
	leastAnswered       = 0.999
)

// judgeMorning takes the reports of sales in which no answer was wrong.
func judgeMorning(sales []*onsale.Report, bots *onsale.Report, frozenAt time.Time) morning {
	m := morning{all: &onsale.Report{Began: sales[0].Began}, bots: bots, sales: len(sales)}
	excused := func(s *onsale.Second) bool { return s.Unix == frozenAt.Unix() }
	for _, sale := range sales {
		m.all.AddFigures(sale)
		judged := onsale.Report{Timeline: slices.DeleteFunc(slices.Clone(sale.Timeline), excused)}
		m.worstSale = max(m.worstSale, judged.Between(sale.Began, sale.Ended.Add(time.Second)).Holds.P99)
	}
	for _, s := range slices.DeleteFunc(slices.Clone(m.all.Timeline), excused) {
		m.seconds = append(m.seconds, s.Holds.Latency(time.Second).P99)
		m.worstReads = max(m.worstReads, s.Reads.Latency(time.Second).P99)
	}
	slices.Sort(m.seconds)
	return m
}

func (m morning) worstSecond() float64 { return slices.Max(m.seconds) }

func (m morning) slowSeconds() int {
	return len(slices.DeleteFunc(slices.Clone(m.seconds), func(p99 float64) bool { return p99 <= mostP99 }))
}

func (m morning) answered() float64 {
	s := m.all.Summary
	return float64(s.Answered()) / float64(s.Answered()+s.Failed.Count+s.Unknown.Count+s.Dropped)
}

func (m morning) passed() bool {
	return max(m.worstSale, m.worstSecond(), m.worstReads) <= mostP99 && m.all.Summary.OutageMs <= mostOutage && m.answered() >= leastAnswered
}

func (m morning) String() string {
	fans, bots := m.all.Summary, m.bots.Summary
	return fmt.Sprintf("%s. The hold p99 was %.1f ms in the worst of %d sales, %.1f ms in the worst second and %.1f ms in the median one; "+
		"%d of %d seconds were over %d ms. The read p99 was %.1f ms in the worst second. %.3f%% of requests were answered, "+
		"and the longest outage was %.0f ms. Fans won %.0f%% of the holds.", map[bool]string{true: "passed", false: "missed"}[m.passed()],
		m.worstSale, m.sales, m.worstSecond(), m.seconds[len(m.seconds)/2], m.slowSeconds(), len(m.seconds), mostP99, m.worstReads,
		100*m.answered(), fans.OutageMs, 100*float64(fans.Holds.Count)/float64(fans.Holds.Count+bots.Holds.Count))
}

// printSeconds lists the slow ones, or all, each with the conditions in it. Those are no part of the verdict.
func (m morning) printSeconds(w io.Writer, bare map[int64]time.Duration, strains map[int64]strain, all bool) {
	var slow, slowDisk int
	fmt.Fprintln(w, "second, hold p50 and p99, read p99, lag p99, outage, bots' writes, slowest bare sync, "+strainColumns)
	for i, second := range m.all.Timeline {
		from, to := time.Unix(second.Unix, 0), time.Unix(second.Unix+1, 0)
		s, sync := m.all.Between(from, to), bare[second.Unix].Seconds()*1000
		isSlow := max(s.Holds.P99, s.Reads.P99) > mostP99
		if all || isSlow {
			fmt.Fprintf(w, "%3d %6.1f %6.1f %6.1f %6.1f %5.0f %7d %6.1f %v\n", i, s.Holds.P50, s.Holds.P99, s.Reads.P99, s.Lag.P99, s.OutageMs,
				m.bots.Between(from, to).Answered(), sync, strains[second.Unix])
		}
		if isSlow {
			if slow++; sync > mostP99 {
				slowDisk++
			}
		}
	}
	fmt.Fprintf(w, "In %d of the %d slow seconds, a bare sync also took over %d ms.\n", slowDisk, slow, mostP99)
}
