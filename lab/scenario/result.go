package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

// Result is what a scenario measured.
type Result struct {
	Scenario string   `json:"scenario"`
	Config   Config   `json:"config"`
	Cores    int      `json:"cores"`
	Figures  []Figure `json:"figures"`
	Charts   []Chart  `json:"charts,omitempty"`
	Failure  string   `json:"failure,omitempty"`
}

// Figure is one measurement. Its name includes the unit.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	// AtMost is the target, if there is one.
	AtMost *float64 `json:"at_most,omitempty"`
}

func (r *run) note(name string, value float64) {
	r.result.Figures = append(r.result.Figures, Figure{Name: name, Value: round(value)})
}

func (r *run) target(name string, value, atMost float64) {
	r.result.Figures = append(r.result.Figures, Figure{name, round(value), &atMost})
}

func (r *run) chart(c ...Chart) { r.result.Charts = append(r.result.Charts, c...) }

// Print writes the figures for people to read.
func (r *Result) Print(w io.Writer) {
	for _, f := range r.Figures {
		switch fmt.Fprintf(w, "%8s  %s", number(f.Value), f.Name); {
		case f.AtMost == nil:
			fmt.Fprintln(w)
		case f.Value <= *f.AtMost:
			fmt.Fprintf(w, " (target %s)\n", number(*f.AtMost))
		default:
			fmt.Fprintf(w, " (target %s: MISSED)\n", number(*f.AtMost))
		}
	}
}

// Save writes PATH.json and, if there are charts, PATH.svg.
func (r *Result) Save(path string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	err = errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path+".json", append(data, '\n'), 0o644))
	if err != nil || len(r.Charts) == 0 {
		return err
	}
	image, err := draw(r.Charts)
	if err != nil {
		return err
	}
	return os.WriteFile(path+".svg", image, 0o644)
}

// round keeps whole numbers, and three digits of a small one. JSON cannot hold a ratio to nothing.
func round(x float64) float64 {
	if math.IsNaN(x) || math.IsInf(x, 0) {
		return 0
	}
	if math.Abs(x) >= 100 {
		return math.Round(x)
	}
	x, _ = strconv.ParseFloat(strconv.FormatFloat(x, 'g', 3, 64), 64)
	return x
}

func number(x float64) string { return strconv.FormatFloat(round(x), 'f', -1, 64) }

func ms(d time.Duration) float64 { return float64(d) / 1e6 }

// quantile returns the least value that is at or above a share of the values, or zero if there are none.
func quantile(values []float64, share float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[max(0, int(math.Ceil(share*float64(len(values))))-1)]
}

func median(values []float64) float64 { return quantile(values, 0.5) }
func most(values []float64) float64   { return quantile(values, 1) }

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}
