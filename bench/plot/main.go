// Command plot draws the figures of journal/runs/performance.md. Its input is a CSV file whose columns are
// the panel, the line, x and y, and whose header names the x axis. Panels are drawn side by side.
package main

import (
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"
)

func main() {
	logarithmic := flag.Bool("log", false, "make both axes logarithmic")
	flag.Parse()
	if err := run(*logarithmic); err != nil {
		log.Fatalf("%v\nusage: go run ./plot [-log] <points.csv >figure.png", err)
	}
}

func run(logarithmic bool) error {
	rows, err := csv.NewReader(os.Stdin).ReadAll()
	if err != nil || len(rows) < 2 || len(rows[0]) != 4 {
		return errors.Join(errors.New("want a header and rows of panel, line, x and y"), err)
	}
	panels := groupBy(rows[1:], 0)
	image := vgimg.New(900, 250)
	tiles := draw.Tiles{Rows: 1, Cols: len(panels), PadX: 15, PadRight: 15, PadTop: 5, PadBottom: 5}
	for i, panel := range panels {
		p, err := chart(panel, logarithmic)
		if err != nil {
			return err
		}
		p.X.Label.Text = rows[0][2]
		p.Draw(tiles.At(draw.New(image), i, 0))
	}
	_, err = vgimg.PngCanvas{Canvas: image}.WriteTo(os.Stdout)
	return err
}

func chart(rows [][]string, logarithmic bool) (*plot.Plot, error) {
	p := plot.New()
	p.Title.Text, p.Legend.Top, p.Legend.Left = rows[0][0], true, true
	p.Add(plotter.NewGrid())
	for i, rows := range groupBy(rows, 1) {
		var points plotter.XYs
		for _, row := range rows {
			x, errX := strconv.ParseFloat(row[2], 64)
			y, errY := strconv.ParseFloat(row[3], 64)
			if err := errors.Join(errX, errY); err != nil {
				return nil, fmt.Errorf("row %q: %w", row, err)
			}
			points = append(points, plotter.XY{X: x, Y: y})
		}
		line, err := plotter.NewLine(points)
		if err != nil {
			return nil, err
		}
		line.Color, line.Width = plotutil.DarkColors[i%len(plotutil.DarkColors)], 1.5
		p.Add(line)
		p.Legend.Add(rows[0][1], line)
	}
	if logarithmic {
		p.X.Scale, p.X.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: -1}
		p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: -1}
	} else {
		p.Y.Min, p.Y.Max = 0, 1.2*p.Y.Max // room for the legend
	}
	return p, nil
}

// groupBy gathers the rows that agree in a column, in order of first appearance.
func groupBy(rows [][]string, column int) (groups [][][]string) {
	for _, row := range rows {
		i := slices.IndexFunc(groups, func(g [][]string) bool { return g[0][column] == row[column] })
		if i < 0 {
			i, groups = len(groups), append(groups, nil)
		}
		groups[i] = append(groups[i], row)
	}
	return groups
}
