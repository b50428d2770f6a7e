package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"image/color"
	"os"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"

	"github.com/brightgate/tutti/internal/demo/onsale"
)

func readJSON(path string, into any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func report(_ context.Context, f *flag.FlagSet) error {
	png := f.String("plot", "", "draw the timeline in this PNG `file`")
	paths, err := arguments(f)
	if err != nil {
		return err
	}
	var r onsale.Report
	if err := readJSON(paths[0], &r); err != nil {
		return err
	}
	fmt.Println("| Phase | s | Reads/s | Writes/s | Holds won/s | Hold p50 / p99 / p99.9, ms | Read p50 / p99 / p99.9, ms | Not applied | Unknown | Longest outage, ms |")
	fmt.Println("|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|")
	for _, p := range append(r.Phases, onsale.Phase{Name: "whole sale", Summary: r.Summary}) {
		s := p.Summary
		fmt.Printf("| %s | %.0f | %.0f | %.0f | %.0f | %s | %s | %d | %d | %.0f |\n", p.Name, s.Seconds, s.Reads.PerSecond, writes(s),
			s.Holds.PerSecond, quantiles(s.Holds), quantiles(s.Reads), s.Failed.Count+s.Dropped, s.Unknown.Count, s.OutageMs)
	}
	fmt.Printf("\nWrong answers: %d. Checked across generators: %t. Audit: %+v.\n", r.Verdict.Total(), r.CrossChecked, r.Audit)
	if *png != "" {
		if err := drawTimeline(&r, *png); err != nil {
			return err
		}
	}
	return r.Err()
}

func writes(s onsale.Summary) float64 {
	return s.Holds.PerSecond + s.FollowUps.PerSecond + s.Refusals.PerSecond
}

func quantiles(l onsale.Latency) string {
	return fmt.Sprintf("%.1f / %.1f / %.0f", l.P50, l.P99, l.P999)
}

type curve struct {
	name string
	of   func(onsale.Summary) float64
}

var panels = []struct {
	label  string
	log    bool
	curves []curve
}{
	{"wait, ms", true, []curve{
		{"longest outage", func(s onsale.Summary) float64 { return s.OutageMs }},
		{"hold p99.9", func(s onsale.Summary) float64 { return s.Holds.P999 }},
		{"hold p99", func(s onsale.Summary) float64 { return s.Holds.P99 }},
		{"hold p50", func(s onsale.Summary) float64 { return s.Holds.P50 }},
	}},
	{"thousands answered, by the second they fell due", false, []curve{
		{"reads ÷ 20", func(s onsale.Summary) float64 { return s.Reads.PerSecond / 20e3 }},
		{"compare-and-sets", func(s onsale.Summary) float64 { return writes(s) / 1e3 }},
		{"holds won", func(s onsale.Summary) float64 { return s.Holds.PerSecond / 1e3 }},
	}},
}

func drawTimeline(r *onsale.Report, path string) error {
	var seconds []onsale.Summary
	for at := r.Began; at.Add(time.Second).Before(r.Ended); at = at.Add(time.Second) {
		seconds = append(seconds, r.Between(at, at.Add(time.Second)))
	}
	var grid [][]*plot.Plot
	for _, panel := range panels {
		p := plot.New()
		p.X.Label.Text, p.Y.Label.Text, p.Legend.Left = "seconds of the sale", panel.label, true
		for i, c := range panel.curves {
			line := &plotter.Line{LineStyle: draw.LineStyle{Color: plotutil.DarkColors[i], Width: 1.2}}
			for x, s := range seconds {
				if y := c.of(s); y > 0 || !panel.log {
					line.XYs = append(line.XYs, plotter.XY{X: float64(x), Y: y})
				}
			}
			p.Add(line)
			p.Legend.Add(c.name, line)
		}
		if p.Y.Min, p.Y.Max = 0, p.Y.Max*1.15; panel.log {
			p.Y.Min, p.Y.Max, p.Y.Scale, p.Y.Tick.Marker = 1, p.Y.Max*2, plot.LogScale{}, plot.LogTicks{Prec: -1}
		}
		p.Legend.XOffs = 8
		if err := markPhases(p, r); err != nil {
			return err
		}
		grid = append(grid, []*plot.Plot{p})
	}
	image := vgimg.New(13*vg.Inch, 8*vg.Inch)
	for i, row := range plot.Align(grid, draw.Tiles{Rows: len(grid), Cols: 1, PadTop: 8, PadRight: 8, PadY: 8}, draw.New(image)) {
		grid[i][0].Draw(row[0])
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = vgimg.PngCanvas{Canvas: image}.WriteTo(file)
	return err
}

func markPhases(p *plot.Plot, r *onsale.Report) error {
	for _, phase := range r.Phases {
		x := phase.Began.Sub(r.Began.Truncate(time.Second)).Seconds()
		top := plotter.XY{X: x, Y: p.Y.Max}
		label, err := plotter.NewLabels(plotter.XYLabels{XYs: plotter.XYs{top}, Labels: []string{phase.Name}})
		if err != nil {
			return err
		}
		label.Offset = vg.Point{X: 2, Y: -10}
		p.Add(label, &plotter.Line{XYs: plotter.XYs{{X: x, Y: p.Y.Min}, top}, LineStyle: draw.LineStyle{Color: color.Gray{Y: 170}, Width: 0.5}})
	}
	return nil
}
