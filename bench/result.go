package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/brightgate/tutti/internal/demo/onsale"
)

// result is one measurement. Its JSON is that of tutti bench, with these fields added.
type result struct {
	Scenario   string `json:"scenario"`
	Step       string `json:"step,omitempty"`
	System     string `json:"system"`
	Run        int    `json:"run"`
	ServerCPUs int    `json:"server_cpus"`
	LoadCPUs   int    `json:"load_cpus"`

	// PerSecond counts the requests that were answered.
	PerSecond float64 `json:"per_second"`
	// ServerMicros and LoadMicros are CPU time for each answered request. Sales that run at the same
	// time are each charged with all of it.
	ServerMicros float64 `json:"server_cpu_us"`
	LoadMicros   float64 `json:"load_cpu_us"`
	// GatewayMicros is the gateway's part of ServerMicros.
	GatewayMicros float64 `json:"gateway_cpu_us,omitempty"`
	// MemoryMB is the most that all the servers had resident.
	MemoryMB  int64       `json:"memory_mb"`
	Footprint []footprint `json:"footprint,omitempty"`
	// Elections counts those that Tutti held during the sale, without handovers.
	Elections int `json:"elections"`
	Handovers int `json:"handovers"`
	// Problem says why the sale did not pass.
	Problem string `json:"problem,omitempty"`

	*onsale.Report
}

type footprint struct {
	Second   int   `json:"second"`
	MemoryMB int64 `json:"memory_mb"`
	DiskMB   int64 `json:"disk_mb"`
}

func (r *result) name() string { return strings.TrimSpace(r.Scenario + " " + r.Step) }

type results []*result

func (rs results) verdict() error {
	var errs []error
	for _, r := range rs {
		if r.Problem != "" {
			errs = append(errs, fmt.Errorf("%s, %s, run %d: %s", r.name(), r.System, r.Run, r.Problem))
		}
	}
	return errors.Join(errs...)
}

var columns = []struct {
	title, format string
	value         func(*result) float64
}{
	{"requests/s", "%.0f", func(r *result) float64 { return r.PerSecond }},
	{"winning writes/s", "%.0f", func(r *result) float64 { return r.Summary.Holds.PerSecond + r.Summary.FollowUps.PerSecond }},
	{"hold p50 ms", "%.2f", func(r *result) float64 { return r.Summary.Holds.P50 }},
	{"hold p99 ms", "%.2f", func(r *result) float64 { return r.Summary.Holds.P99 }},
	{"read p99 ms", "%.2f", func(r *result) float64 { return r.Summary.Reads.P99 }},
	{"lag p99 ms", "%.2f", func(r *result) float64 { return r.Summary.Lag.P99 }},
	{"failed", "%.0f", func(r *result) float64 {
		return float64(r.Summary.Failed.Count + r.Summary.Unknown.Count + r.Summary.Dropped)
	}},
	{"server CPU µs", "%.1f", func(r *result) float64 { return r.ServerMicros }},
	{"gateway's part", "%.2f", func(r *result) float64 { return r.GatewayMicros }},
	{"load CPU µs", "%.1f", func(r *result) float64 { return r.LoadMicros }},
	{"elections", "%.0f", func(r *result) float64 { return float64(r.Elections) }},
	{"handovers", "%.0f", func(r *result) float64 { return float64(r.Handovers) }},
	{"MB", "%.0f", func(r *result) float64 { return float64(r.MemoryMB) }},
}

// print writes a Markdown table with the median and the range of each figure over the runs.
func (rs results) print(w io.Writer) {
	if len(rs) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 1, ' ', 0)
	defer table.Flush()
	fmt.Fprint(table, "\n| scenario\t| system\t")
	for _, c := range columns {
		fmt.Fprintf(table, "| %s\t", c.title)
	}
	fmt.Fprintf(table, "|\n%s|\n", strings.Repeat("| ---\t", 2+len(columns)))
	for rest := slices.Clone(rs); len(rest) > 0; {
		first := rest[0]
		var runs results
		rest = slices.DeleteFunc(rest, func(r *result) bool {
			same := r.name() == first.name() && r.System == first.System
			if same {
				runs = append(runs, r)
			}
			return same
		})
		fmt.Fprintf(table, "| %s\t| %s\t", first.name(), first.System)
		for _, c := range columns {
			fmt.Fprintf(table, "| %s\t", runs.spread(c.format, c.value))
		}
		fmt.Fprintln(table, "|")
	}
}

func (rs results) spread(format string, value func(*result) float64) string {
	var values []float64
	for _, r := range rs {
		values = append(values, value(r))
	}
	slices.Sort(values)
	n := len(values)
	median := fmt.Sprintf(format, (values[(n-1)/2]+values[n/2])/2)
	if values[0] == values[n-1] {
		return median
	}
	return median + fmt.Sprintf(" ("+format+"–"+format+")", values[0], values[n-1])
}
