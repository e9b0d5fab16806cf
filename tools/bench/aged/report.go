//go:build linux

package aged

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
)

// A column is the figures of one fleet.
type column struct {
	Has      age      `json:"age"`
	Figures  []figure `json:"figures"`
	Failures []string `json:"failures,omitempty"`
}

type figure struct {
	Request string  `json:"request"`
	Unit    string  `json:"unit"`
	Value   float64 `json:"value"`

	// The target is a bound on the value, or on its ratio to the young fleet's. 0 is none.
	most, mostRatio float64
}

// nothing is the target of a figure that should be 0.
const nothing = math.SmallestNonzeroFloat64

func (c *column) note(request, unit string, value, most float64) {
	c.Figures = append(c.Figures, figure{Request: request, Unit: unit, Value: value, most: most})
}

func (f figure) sameRow(o figure) bool { return f.Request == o.Request && f.Unit == o.Unit }

// report prints the columns, of which the first is the young fleet's. It returns the failures as its error.
func report(columns []*column, jsonPath string) error {
	errs := []error{printTable(os.Stdout, columns)}
	if jsonPath != "" {
		errs = append(errs, writeJSON(jsonPath, columns))
	}
	for _, c := range columns {
		for _, failure := range c.Failures {
			errs = append(errs, fmt.Errorf("at %+v: %s", c.Has, failure))
		}
	}
	return errors.Join(errs...)
}

func printTable(out io.Writer, columns []*column) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, amount := range []struct {
		name string
		of   func(age) int
	}{
		{"names", func(a age) int { return a.Names }}, {"writers", func(a age) int { return a.Writers }},
		{"roots", func(a age) int { return a.Roots }}, {"commits", func(a age) int { return a.Commits }},
		{"segments", func(a age) int { return a.Segments }},
	} {
		fmt.Fprintf(w, "%s\t", amount.name)
		for _, c := range columns {
			fmt.Fprintf(w, "\t%d", amount.of(c.Has))
		}
		fmt.Fprintln(w, "\t\t")
	}
	fmt.Fprintf(w, "%s\t\tlast / young\ttarget\n", strings.Repeat("\t", len(columns)))
	var rows []figure
	for _, c := range columns {
		for _, f := range c.Figures {
			if !slices.ContainsFunc(rows, f.sameRow) {
				rows = append(rows, f)
			}
		}
	}
	for _, row := range rows {
		printRow(w, row, columns)
	}
	return w.Flush()
}

func printRow(w io.Writer, row figure, columns []*column) {
	values := each(columns, func(c *column) float64 {
		if i := slices.IndexFunc(c.Figures, row.sameRow); i >= 0 {
			return c.Figures[i].Value
		}
		return math.NaN()
	})
	last := values[len(values)-1]
	fmt.Fprintf(w, "%s\t%s", row.Request, row.Unit)
	for _, v := range append(values, last/values[0]) {
		fmt.Fprintf(w, "\t%s", number(v))
	}
	fmt.Fprintf(w, "\t%s\n", row.verdict(values[0], last))
}

func (f figure) verdict(young, last float64) string {
	target, met := number(f.most), last <= f.most
	switch {
	case f.mostRatio > 0:
		target, met = number(f.mostRatio)+" times", last <= f.mostRatio*young
	case f.most == nothing:
		target = "0"
	case f.most == 0:
		return ""
	}
	if met {
		return target + " met"
	}
	return target + " MISSED"
}

// number shows a dash for a request that failed, and for a ratio to 0.
func number(v float64) string {
	switch {
	case math.IsNaN(v) || math.IsInf(v, 0):
		return "-"
	case v >= 100:
		return fmt.Sprintf("%.0f", v)
	}
	return fmt.Sprintf("%.3g", v)
}
