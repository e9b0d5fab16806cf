//go:build linux

package scale

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"math"
	"os"
	"path/filepath"
	"slices"

	"tidewater/tools/internal/cli"
)

// plotCommand draws the distributions of the largest run, and the cost of a call in all.
func plotCommand(_ context.Context, args []string) error {
	fs := cli.Flags("plot [FLAGS] SUMMARY...")
	dir := fs.String("out", ".", "the `folder` for latency.svg, stations.svg and cost.svg")
	fs.Parse(args)
	if fs.NArg() == 0 {
		return errors.New("name the summaries that report wrote")
	}
	runs := make([]summary, fs.NArg())
	for i, path := range fs.Args() {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(text, &runs[i]); err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
	}
	slices.SortStableFunc(runs, func(a, b summary) int { return cmp.Compare(a.Records, b.Records) })
	largest := &runs[len(runs)-1]
	for name, c := range map[string]chart{"latency": largest.latencyChart(), "stations": largest.stationChart(), "cost": costChart(runs)} {
		if err := os.WriteFile(filepath.Join(*dir, name+".svg"), c.svg(), 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (s *summary) latencyChart() chart {
	loaded := 0.0 // a load that was cut short has fewer than were planned
	for _, step := range s.Steps {
		loaded += step.total("edits", kindLoad)
	}
	c := chart{title: fmt.Sprintf("Time of a call: %.0f million records, %d machines", loaded/1e6, s.Machines), x: "seconds", y: "% of calls done"}
	for _, which := range [][3]string{
		{"burst", kindSmall, "small calls"}, {"burst", kindSurvey, "survey calls"}, {"burst", kindScattered, "scattered calls"},
		{"filters", kindSurvey + withFilters, "survey, FILTERS"}, {"filters", kindScattered + withFilters, "scattered, FILTERS"},
		{"herd", kindHerd, "herd, one query"}, {"herd-many", kindHerd, "herd, many queries"}, {"steady", kindSurvey, "survey calls, steady"},
		{"power", kindSurvey, "survey, power lost"},
	} {
		if step := s.step(which[0]); step != nil {
			l := line{name: which[2]}
			for percent, seconds := range step.Calls[which[1]]["seconds"].Curve {
				l.points = append(l.points, [2]float64{seconds, float64(percent)})
			}
			c.lines = append(c.lines, l)
		}
	}
	return c
}

func (s *summary) stationChart() chart {
	c := chart{title: fmt.Sprintf("Load on each of %d stations", s.Stations), x: "% of stations, least loaded first", y: "times the mean"}
	for _, which := range [][3]string{
		{"copies", "disk_mb", "disk after the load"}, {"burst", "cpu_s", "CPU in the calls"},
		{"herd", "sent_mb", "sent, herd, one query"}, {"herd-many", "sent_mb", "sent, herd, many"},
	} {
		if step := s.step(which[0]); step != nil && step.Stations[which[1]].Mean > 0 {
			l, f := line{name: which[2]}, step.Stations[which[1]]
			for percent, value := range f.Curve {
				l.points = append(l.points, [2]float64{float64(percent), value / f.Mean})
			}
			c.lines = append(c.lines, l)
		}
	}
	return c
}

func costChart(runs []summary) chart {
	c := chart{title: "Cost of one lone call", x: "million records", y: "times the cost at the least size", dots: true}
	for _, kind := range largeKinds {
		for i, what := range costNames {
			l, least := line{name: kind + ": " + what}, 0.0
			for _, s := range runs {
				for name, share := range map[string]float64{"tenth-lone-": 0.1, "lone-": 1} {
					if lone := s.step(name + kind); lone != nil && s.loneCost(lone, kind)[i] > 0 {
						l.points = append(l.points, [2]float64{share * float64(s.Records) / 1e6, s.loneCost(lone, kind)[i]})
					}
				}
			}
			slices.SortFunc(l.points, func(a, b [2]float64) int { return cmp.Compare(a[0], b[0]) })
			for j := range l.points {
				least = cmp.Or(least, l.points[j][1])
				l.points[j][1] /= least
			}
			c.lines = append(c.lines, l)
		}
	}
	return c
}

// A chart has linear axes that start at zero.
type chart struct {
	title, x, y string
	lines       []line
	dots        bool
}

type line struct {
	name   string
	points [][2]float64
}

// ticks returns a round step, and how many of them reach the greatest value on an axis.
func (c chart) ticks(axis int) (step float64, n int) {
	most := 1e-3
	for _, l := range c.lines {
		for _, p := range l.points {
			most = max(most, p[axis])
		}
	}
	step = math.Pow(10, math.Floor(math.Log10(most/5)))
	for _, factor := range []float64{2, 2.5, 2} {
		if most/step > 8 {
			step *= factor
		}
	}
	return step, int(math.Ceil(most / step))
}

func (c chart) svg() []byte {
	const left, top, width, height = 60.0, 40.0, 500.0, 280.0
	colours := []string{"#0072b2", "#009e73", "#d55e00", "#cc79a7", "#e69f00", "#555555", "#56b4e9", "#000000", "#882255"}
	var b bytes.Buffer
	text := func(x, y float64, attributes, words string) {
		fmt.Fprintf(&b, "<text x=\"%.1f\" y=\"%.1f\" %s>%s</text>\n", x, y, attributes, html.EscapeString(words))
	}
	b.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 740 370" font-family="sans-serif" font-size="12"><rect width="740" height="370" fill="white"/>` + "\n")
	text(left, 22, `font-size="15"`, c.title)
	text(left+width/2, top+height+38, `text-anchor="middle"`, c.x)
	text(-top-height/2, 18, `text-anchor="middle" transform="rotate(-90)"`, c.y)
	xStep, xTicks := c.ticks(0)
	yStep, yTicks := c.ticks(1)
	x := func(v float64) float64 { return left + width*v/xStep/float64(xTicks) }
	y := func(v float64) float64 { return top + height - height*v/yStep/float64(yTicks) }
	for i := range xTicks + 1 {
		v := float64(i) * xStep
		fmt.Fprintf(&b, "<path d=\"M%.1f %gv%g\" stroke=\"#ddd\"/>", x(v), top, height)
		text(x(v), top+height+18, `text-anchor="middle"`, fmt.Sprintf("%.4g", v))
	}
	for i := range yTicks + 1 {
		v := float64(i) * yStep
		fmt.Fprintf(&b, "<path d=\"M%g %.1fh%g\" stroke=\"#ddd\"/>", left, y(v), width)
		text(left-8, y(v)+4, `text-anchor="end"`, fmt.Sprintf("%.4g", v))
	}
	for i, l := range c.lines {
		points := ""
		for _, p := range l.points {
			points += fmt.Sprintf("%.1f,%.1f ", x(p[0]), y(p[1]))
			if c.dots {
				fmt.Fprintf(&b, "<circle cx=\"%.1f\" cy=\"%.1f\" r=\"4\" fill=%q/>", x(p[0]), y(p[1]), colours[i])
			}
		}
		fmt.Fprintf(&b, "<polyline points=%q fill=\"none\" stroke=%q stroke-width=\"2\"/>\n", points, colours[i])
		text(left+width+14, top+12+20*float64(i), fmt.Sprintf("fill=%q", colours[i]), l.name)
	}
	return append(b.Bytes(), "</svg>\n"...)
}
