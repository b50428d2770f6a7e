package scenario

import (
	"bytes"
	"fmt"
	"image/color"
	"math"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	vgdraw "gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

// Chart is some lines over the same axes.
type Chart struct {
	Title  string `json:"title"`
	XLabel string `json:"x_label"`
	LogX   bool   `json:"log_x,omitzero"`
	LogY   bool   `json:"log_y,omitzero"`
	Lines  []Line `json:"lines"`
}

// Line is a named series of points, as [x, y].
type Line struct {
	Name   string       `json:"name"`
	Points [][2]float64 `json:"points"`
}

// add puts a point on a line, which it starts if need be.
func (c *Chart) add(line string, x, y float64) {
	i := 0
	for i < len(c.Lines) && c.Lines[i].Name != line {
		i++
	}
	if i == len(c.Lines) {
		c.Lines = append(c.Lines, Line{Name: line})
	}
	c.Lines[i].Points = append(c.Lines[i].Points, [2]float64{math.Round(x*100) / 100, round(y)})
}

// draw returns the charts as one SVG image, two in a row.
func draw(charts []Chart) ([]byte, error) {
	const width, height, gap = 345, 200, 12 // in points
	tiles := vgdraw.Tiles{Cols: min(len(charts), 2), Rows: (len(charts) + 1) / 2, PadX: gap, PadY: gap, PadLeft: gap, PadRight: gap}
	image := vgsvg.New(vg.Length(tiles.Cols*width), vg.Length(tiles.Rows*height))
	canvas := vgdraw.New(image)
	canvas.SetColor(color.White)
	canvas.Fill(canvas.Rectangle.Path())
	for i, c := range charts {
		p, err := c.plot()
		if err != nil {
			return nil, fmt.Errorf("chart %q: %w", c.Title, err)
		}
		p.Draw(tiles.At(canvas, i%tiles.Cols, i/tiles.Cols))
	}
	var b bytes.Buffer
	_, err := image.WriteTo(&b)
	return b.Bytes(), err
}

func (c *Chart) plot() (*plot.Plot, error) {
	const fewPoints = 25
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Legend.Top = c.Title, c.XLabel, true
	p.Add(plotter.NewGrid())
	for i, l := range c.Lines {
		var points plotter.XYs
		for _, at := range l.Points {
			if (at[0] > 0 || !c.LogX) && (at[1] > 0 || !c.LogY) { // A logarithmic axis has no place for zero.
				points = append(points, plotter.XY{X: at[0], Y: at[1]})
			}
		}
		line, dots, err := plotter.NewLinePoints(points)
		if err != nil {
			return nil, err
		}
		line.Color, dots.Color = plotutil.Color(i), plotutil.Color(i)
		p.Add(line)
		p.Legend.Add(l.Name, line)
		if len(points) <= fewPoints {
			p.Add(dots)
		}
	}
	if c.LogX {
		makeLogarithmic(&p.X)
	}
	if c.LogY {
		makeLogarithmic(&p.Y)
	} else {
		p.Y.Min, p.Y.Max = min(p.Y.Min, 0), p.Y.Max*1.4 // The legend needs room.
	}
	return p, nil
}

// makeLogarithmic also widens an axis to whole powers of ten, so that it has labels however few the points are.
func makeLogarithmic(a *plot.Axis) {
	if a.Min > a.Max { // There are no points.
		a.Min, a.Max = 1, 1
	}
	a.Min, a.Max = math.Pow(10, math.Floor(math.Log10(a.Min))), math.Pow(10, math.Floor(math.Log10(a.Max))+1)
	a.Scale, a.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: -1}
}
