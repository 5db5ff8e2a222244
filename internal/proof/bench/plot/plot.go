// Package plot draws waits and shares as SVG line charts, on a logarithmic scale.
package plot

import (
	"fmt"
	"html"
	"math"
	"strings"
)

// Scale describes the y axis. It reaches from Low to at least High, and further up to Most if the lines do.
type Scale struct {
	Unit            string
	Low, High, Most float64
}

// The scales of waits and of shares.
var (
	Milliseconds = Scale{Unit: " ms", Low: 0.1, High: 20, Most: 10_000}
	Percent      = Scale{Unit: "%", Low: 0.01, High: 100, Most: 100}
)

// Chart is some lines on one scale.
type Chart struct {
	Title, XLabel string
	Scale         Scale
	LogX          bool
	Limit         float64 // drawn as a dashed line
	Lines         []Line
	Marks         []Mark
}

// Line is one series. A point above or below the chart is drawn at its edge.
type Line struct {
	Name string
	X, Y []float64
	Dots bool
}

// Mark labels a place on the x axis.
type Mark struct {
	X    float64
	Text string
}

const (
	width, height            = 760, 320
	left, right, top, bottom = 64, width - 20, 56, height - 44
)

// palette can be told apart with any common colour blindness.
var palette = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"}

type axis struct {
	low, high float64
	from, to  float64 // pixels
	log       bool
}

func (a axis) pixel(v float64) float64 {
	v = min(max(v, a.low), a.high)
	if a.log {
		return a.from + (a.to-a.from)*math.Log(v/a.low)/math.Log(a.high/a.low)
	}
	return a.from + (a.to-a.from)*(v-a.low)/(a.high-a.low)
}

// ticks returns round values, at most 11 of them.
func (a axis) ticks() []float64 {
	if a.log {
		all := roundValues(a.low, a.high, 1, 2, 5)
		if len(all) > 11 {
			return roundValues(a.low, a.high, 1)
		}
		return all
	}
	var ticks []float64
	step := roundValues(a.high/10, a.high*10, 1, 2, 5)[0]
	for i := 0.0; i*step <= a.high; i++ {
		ticks = append(ticks, i*step)
	}
	return ticks
}

func roundValues(low, high float64, digits ...float64) (values []float64) {
	for exponent := math.Floor(math.Log10(low)); exponent <= math.Log10(high)+1; exponent++ {
		for _, digit := range digits {
			if v := digit * math.Pow(10, exponent); v >= low && v <= high {
				values = append(values, v)
			}
		}
	}
	return values
}

func (c *Chart) axes() (x, y axis) {
	x = axis{low: math.Inf(1), high: 1, from: left, to: right, log: c.LogX}
	y = axis{low: c.Scale.Low, high: c.Scale.High, from: bottom, to: top, log: true}
	for _, line := range c.Lines {
		for i := range line.X {
			x.low, x.high = min(x.low, line.X[i]), max(x.high, line.X[i])
			y.high = min(max(y.high, line.Y[i]*1.2), c.Scale.Most)
		}
	}
	if c.LogX {
		x.low, x.high = min(max(x.low, 1), x.high)/1.2, x.high*1.2
	} else {
		x.low = 0
	}
	return x, y
}

// SVG returns the chart as a file that needs nothing else.
func (c *Chart) SVG() string {
	var svg strings.Builder
	text := func(x, y float64, attributes, content string) {
		fmt.Fprintf(&svg, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(content))
	}
	rule := func(x1, y1, x2, y2 float64, attributes string) {
		fmt.Fprintf(&svg, `<line x1="%.1f" y1="%.1f" x2="%.1f" y2="%.1f" %s/>`+"\n", x1, y1, x2, y2, attributes)
	}
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" width="%[1]d" height="%[2]d" font-family="sans-serif" font-size="12" fill="#333">`+"\n", width, height)
	fmt.Fprintf(&svg, "<title>%s</title>\n"+`<rect width="100%%" height="100%%" fill="#fff"/>`+"\n", html.EscapeString(c.Title))
	text(left, 20, `font-size="14" font-weight="bold"`, c.Title)
	text((left+right)/2, height-8, `text-anchor="middle"`, c.XLabel)

	x, y := c.axes()
	for _, v := range y.ticks() {
		rule(left, y.pixel(v), right, y.pixel(v), `stroke="#e4e4e4"`)
		text(left-6, y.pixel(v)+4, `text-anchor="end"`, fmt.Sprintf("%.5g%s", v, c.Scale.Unit))
	}
	for _, v := range x.ticks() {
		rule(x.pixel(v), bottom, x.pixel(v), bottom+4, `stroke="#888"`)
		text(x.pixel(v), bottom+17, `text-anchor="middle"`, fmt.Sprintf("%.8g", v))
	}
	rule(left, y.pixel(c.Limit), right, y.pixel(c.Limit), `stroke="#333" stroke-dasharray="6 4"`)
	text(right, y.pixel(c.Limit)-4, `text-anchor="end"`, fmt.Sprintf("%g%s", c.Limit, c.Scale.Unit))
	for i, mark := range c.Marks {
		rule(x.pixel(mark.X), top, x.pixel(mark.X), bottom, `stroke="#888" stroke-dasharray="2 3"`)
		text(x.pixel(mark.X)+3, float64(top+10+i%3*13), `font-size="11"`, mark.Text)
	}

	legend, colors := float64(left), map[string]string{}
	for _, line := range c.Lines {
		color, seen := colors[line.Name]
		if !seen {
			color = palette[len(colors)%len(palette)]
			colors[line.Name] = color
			rule(legend, 38, legend+16, 38, `stroke-width="3" stroke="`+color+`"`)
			text(legend+21, 42, "", line.Name)
			legend += 40 + 6.5*float64(len(line.Name))
		}
		fmt.Fprintf(&svg, `<polyline fill="none" stroke="%s" stroke-width="1.4" stroke-linejoin="round" points="`, color)
		for i := range line.X {
			fmt.Fprintf(&svg, "%.1f,%.1f ", x.pixel(line.X[i]), y.pixel(line.Y[i]))
		}
		svg.WriteString("\"/>\n")
		for i := 0; line.Dots && i < len(line.X); i++ {
			fmt.Fprintf(&svg, `<circle cx="%.1f" cy="%.1f" r="2.5" fill="%s"/>`+"\n", x.pixel(line.X[i]), y.pixel(line.Y[i]), color)
		}
	}
	return svg.String() + "</svg>\n"
}
