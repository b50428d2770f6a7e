package scenario

import (
	"bytes"
	"fmt"
	"html"
	"math"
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

const (
	columns                 = 2
	cellWidth, cellHeight   = 460, 270
	plotLeft, plotTop       = 62, 52
	plotWidth, plotHeight   = 375, 170
	fewPoints, legendLetter = 25, 6
)

var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00"}

// draw returns the charts as one SVG image.
func draw(charts []Chart) []byte {
	var b bytes.Buffer
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="11">`+"\n",
		min(len(charts), columns)*cellWidth, (len(charts)+columns-1)/columns*cellHeight)
	b.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for i, c := range charts {
		fmt.Fprintf(&b, `<g transform="translate(%d %d)">`+"\n", i%columns*cellWidth+plotLeft, i/columns*cellHeight+plotTop)
		c.draw(&b)
		b.WriteString("</g>\n")
	}
	b.WriteString("</svg>\n")
	return b.Bytes()
}

func (c *Chart) draw(b *bytes.Buffer) {
	text := func(x, y float64, attributes, s string) {
		fmt.Fprintf(b, `<text x="%.0f" y="%.0f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(s))
	}
	xs, ys := c.axis(0, c.LogX), c.axis(1, c.LogY)
	x := func(v float64) float64 { return plotWidth * xs.place(v) }
	y := func(v float64) float64 { return plotHeight * (1 - ys.place(v)) }
	text(0, -30, `font-size="13" font-weight="bold"`, c.Title)
	text(plotWidth/2, plotHeight+32, `text-anchor="middle"`, c.XLabel)
	for _, v := range xs.ticks {
		fmt.Fprintf(b, `<path d="M%.0f 0V%d" stroke="#ddd"/>`, x(v), plotHeight)
		text(x(v), plotHeight+15, `text-anchor="middle"`, number(v))
	}
	for _, v := range ys.ticks {
		fmt.Fprintf(b, `<path d="M0 %.0fH%d" stroke="#ddd"/>`, y(v), plotWidth)
		text(-6, y(v)+4, `text-anchor="end"`, number(v))
	}
	legend := 0.0
	for i, l := range c.Lines {
		colour := colours[i%len(colours)]
		text(legend, -12, `fill="`+colour+`"`, l.Name)
		legend += legendLetter * float64(len(l.Name)+3)
		fmt.Fprintf(b, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, colour)
		for _, p := range l.Points {
			fmt.Fprintf(b, "%.0f,%.0f ", x(p[0]), y(p[1]))
		}
		b.WriteString("\"/>\n")
		for _, p := range l.Points {
			if len(l.Points) <= fewPoints {
				fmt.Fprintf(b, `<circle cx="%.0f" cy="%.0f" r="2.5" fill="%s"/>`, x(p[0]), y(p[1]), colour)
			}
		}
	}
}

// axis runs from its first tick to its last.
type axis struct {
	log   bool
	ticks []float64
}

// axis fits round ticks to one coordinate of the points. A linear y axis includes zero.
func (c *Chart) axis(coordinate int, log bool) axis {
	var values []float64
	if coordinate == 1 && !log {
		values = append(values, 0)
	}
	for _, l := range c.Lines {
		for _, p := range l.Points {
			if v := p[coordinate]; !log {
				values = append(values, v)
			} else if v > 0 {
				values = append(values, math.Log10(v))
			}
		}
	}
	low, high, step := quantile(values, 0), most(values), 1.0
	if !log && high > low {
		step = math.Pow(10, math.Floor(math.Log10((high-low)/6)))
		for _, factor := range []float64{2, 2.5, 2} {
			if (high-low)/step > 6 {
				step *= factor
			}
		}
	}
	a := axis{log: log}
	for i := math.Floor(low / step); (i-1)*step < high || len(a.ticks) < 2; i++ {
		if log {
			a.ticks = append(a.ticks, math.Pow(10, i))
		} else {
			a.ticks = append(a.ticks, i*step)
		}
	}
	return a
}

// place returns how far along the axis a value lies, from 0 to 1.
func (a axis) place(v float64) float64 {
	first, last := a.ticks[0], a.ticks[len(a.ticks)-1]
	if a.log {
		return math.Log(max(v, first)/first) / math.Log(last/first)
	}
	return (v - first) / (last - first)
}
