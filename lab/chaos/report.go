package chaos

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/brightgate/tutti/lab/history"
)

// OutageTarget is how soon service should resume when a minority fails.
const OutageTarget = 2 * time.Second

// Passed reports whether every run kept every promise.
func (s *Summary) Passed() bool { return s.Verdicts.Err() == nil }

// Headline says in a sentence what was run.
func (s *Summary) Headline() string {
	var length time.Duration
	var faults, recorded, sale int
	for _, r := range s.Runs {
		length, recorded, sale = length+r.Length, recorded+r.Recorded, sale+r.SaleRequests
	}
	for _, o := range s.Outages {
		faults += o.Strikes
	}
	return fmt.Sprintf("Seeds: %d. Time under load: %v. Faults: %d. Requests: %d in the history, and %d in the on-sale.",
		len(s.Runs), length.Round(time.Second), faults, recorded, sale)
}

// standing does not call a promise kept if nothing put it to the test.
func standing(v history.Verdict) string {
	switch {
	case v.Broken > 0:
		return "BROKEN"
	case v.Checked == 0:
		return "untested"
	}
	return "kept"
}

// WriteText prints the summary for a terminal.
func (s *Summary) WriteText(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	fmt.Fprintf(t, "%s\n\nFAULT\tTIMES\tALONE\tLONGEST OUTAGE ALONE\n", s.Headline())
	for _, o := range s.Outages {
		fmt.Fprintf(t, "%s\t%d\t%d\t%s\n", o.Kind.Name, o.Strikes, o.Alone, o)
	}
	fmt.Fprint(t, "\nPROMISE\tVERDICT\tCHECKED\n")
	for _, v := range s.Verdicts {
		fmt.Fprintf(t, "%s\t%s\t%d\n", v.Promise, standing(v), v.Checked)
	}
	if err := t.Flush(); err != nil || s.Passed() {
		return err
	}
	_, err := fmt.Fprintf(w, "\n%v\n", s.Verdicts.Err())
	return err
}

func (o Outage) String() string {
	switch {
	case o.Alone == 0:
		return "-"
	case o.Minority() && o.Longest > OutageTarget:
		return outage(o.Longest) + ", over the target of " + OutageTarget.String()
	}
	return outage(o.Longest)
}

func outage(d time.Duration) string {
	if d == 0 {
		return "none"
	}
	return seconds(d)
}

func seconds(d time.Duration) string { return fmt.Sprintf("%.2f s", d.Seconds()) }

//go:embed report.html
var reportSource string

var reportPage = template.Must(template.New("report").Funcs(template.FuncMap{
	"standing": standing, "seconds": seconds, "outage": outage, "chart": newChart,
	"since": func(from, to time.Duration) time.Duration { return max(0, to-from) },
}).Parse(reportSource))

// WriteHTML writes a page that needs no other file.
func (s *Summary) WriteHTML(w io.Writer) error { return reportPage.Execute(w, s) }

// chart is a run's timeline, in the coordinates of its picture: a lane of faults for each
// node, then the ensembles without writes, then latency.
type chart struct {
	Height float64
	Boxes  []box
	Lines  []line
	Labels []label

	length time.Duration
}

type box struct {
	X, Y, Width, Height float64
	Class, Title        string
}

type line struct{ Class, Points string }

type label struct {
	X, Y        float64
	Class, Text string
}

const (
	chartLeft, chartWidth        = 84.0, 1100.0
	laneHeight, panelGap         = 18.0, 34.0
	outageHeight, latencyHeight  = 64.0, 170.0
	fastestShown, latencyDecades = 100 * time.Microsecond, 5
)

func newChart(r *Result) *chart {
	c := &chart{length: max(r.Length, time.Second)}
	c.faults(r)
	c.outages(r)
	c.latency(r)
	step := 5 * time.Second * (1 + c.length/(100*time.Second))
	for t := time.Duration(0); t <= c.length; t += step {
		c.Labels = append(c.Labels, label{c.x(t), c.Height + 16, "middle", fmt.Sprint(t.Seconds(), " s")})
	}
	var bands []box
	for _, e := range r.Episodes {
		if len(e.Strikes) > 0 {
			bands = append(bands, c.span(e.Strikes[0].From, e.Recovered, panelGap, c.Height-panelGap, "band", ""))
		}
	}
	c.Boxes = append(bands, c.Boxes...)
	c.Height += 24
	return c
}

func (c *chart) x(t time.Duration) float64 {
	return math.Round(10*(chartLeft+chartWidth*float64(t)/float64(c.length))) / 10
}

func (c *chart) span(from, to time.Duration, y, height float64, class, title string) box {
	return box{c.x(from), y, max(1, math.Round(c.x(to)-c.x(from))), height, class, title}
}

func (c *chart) panel(title string) {
	c.Height += panelGap
	c.Labels = append(c.Labels, label{chartLeft, c.Height - 8, "heading", title})
}

func (c *chart) rule(y float64, text string) {
	c.Lines = append(c.Lines, line{"grid", fmt.Sprintf("%v,%v %v,%[2]v", chartLeft, y, chartLeft+chartWidth)})
	c.Labels = append(c.Labels, label{chartLeft - 8, y + 4, "end", text})
}

func (c *chart) faults(r *Result) {
	c.panel("Faults (point at one for details)")
	// Faults of the whole cluster take the first lanes, one each.
	const wide = 4
	lanes := make([]string, wide)
	lanes[wide-1] = "cluster"
	for i := range r.Nodes {
		lanes = append(lanes, fmt.Sprint("n", i))
	}
	for _, e := range r.Episodes {
		used, free := make(map[int]bool), wide
		draw := func(s *Strike, lane int) {
			b := c.span(s.From, s.To, c.Height+laneHeight*float64(lane)+1, laneHeight-2, "fault "+s.Kind.family, s.String())
			if used[lane] {
				b.Y, b.Height = b.Y+b.Height-4, 4
			} else if b.Width > 6*float64(len(s.Kind.Name)) {
				c.Labels = append(c.Labels, label{b.X + 2, b.Y + 11, "inside", s.Kind.Name})
			}
			c.Boxes, used[lane] = append(c.Boxes, b), true
		}
		for _, s := range e.Strikes {
			if s.Kind.reach == everyone || s.Kind.reach == nobody {
				free = max(0, free-1)
				draw(s, free)
				continue
			}
			for _, name := range s.Victims {
				if !slices.Contains(lanes, name) {
					lanes = append(lanes, name)
				}
				draw(s, slices.Index(lanes, name))
			}
		}
	}
	for _, name := range lanes {
		c.Labels = append(c.Labels, label{chartLeft - 8, c.Height + 13, "end", name})
		c.Height += laneHeight
	}
}

func (c *chart) outages(r *Result) {
	const noticeable = 250 * time.Millisecond
	c.panel("Ensembles that acknowledged no write for " + noticeable.String() + " or more")
	rowHeight := outageHeight / float64(r.Ensembles)
	for _, g := range r.gaps {
		if g.To-g.From >= noticeable {
			title := fmt.Sprintf("ensemble %d: %s", g.Ensemble, seconds(g.To-g.From))
			c.Boxes = append(c.Boxes, c.span(g.From, g.To, c.Height+rowHeight*float64(g.Ensemble), max(1, rowHeight), "gap", title))
		}
	}
	c.rule(c.Height, "0")
	c.Height += outageHeight
	c.rule(c.Height, fmt.Sprint(r.Ensembles-1))
}

func (c *chart) latency(r *Result) {
	c.panel("Latency of writes through the Go client: median, p99 and worst. Marks below show failed writes")
	c.Height += latencyHeight
	y := func(d time.Duration) float64 {
		decades := math.Log10(float64(max(d, fastestShown)) / float64(fastestShown))
		return math.Round(c.Height - latencyHeight*min(1, decades/latencyDecades))
	}
	for i, d := 0, fastestShown; i <= latencyDecades; i, d = i+1, 10*d {
		c.rule(y(d), d.String())
	}
	var p50, p99, worst strings.Builder
	for _, m := range r.moments {
		if m.worst > 0 {
			fmt.Fprint(&p50, c.x(m.at), ",", y(m.p50), " ")
			fmt.Fprint(&p99, c.x(m.at), ",", y(m.p99), " ")
			fmt.Fprint(&worst, c.x(m.at), ",", y(m.worst), " ")
		}
		if m.failed > 0 {
			title := fmt.Sprintf("%d of %d writes failed", m.failed, m.failed+m.answered)
			c.Boxes = append(c.Boxes, box{c.x(m.at), c.Height - 8, 2, 8, "gap", title})
		}
	}
	c.Lines = append(c.Lines, line{"worst", worst.String()}, line{"p99", p99.String()}, line{"p50", p50.String()})
}
