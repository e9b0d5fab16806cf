//go:build linux

package scale

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// shownKinds is how many kinds of request are listed, by the count of their busiest station.
const shownKinds = 12

func (a *account) printHotSpots(w io.Writer) {
	metered := slices.DeleteFunc(slices.Clone(a.stations), func(u *usageRow) bool { return u.Unmetered })
	if len(metered) == 0 {
		return
	}
	heading(w, fmt.Sprintf("**Hot spots,** among the %d of %d stations that gave their metrics. Requests are those served, with those of them that failed.", len(metered), len(a.layout.Stations)),
		"What", "All", "The median station", "The busiest", "The fifth busiest", "Sequencer", "Partner", "The busiest witness")
	row := func(what string, figure, failed func(*usageRow) float64) {
		cell := func(n, failures float64) string {
			text := fmt.Sprintf("%.0f", n)
			if n < 10 {
				text = fmt.Sprintf("%.2g", n)
			}
			if failures > 0 {
				text += fmt.Sprintf(", %.0f failed", failures)
			}
			return text
		}
		if sum(metered, figure) == 0 {
			return
		}
		sorted := slices.SortedStableFunc(slices.Values(metered), func(x, y *usageRow) int { return cmp.Compare(figure(y), figure(x)) })
		of := func(is func(int) bool) string {
			if i := slices.IndexFunc(sorted, func(u *usageRow) bool { return is(u.Machine) }); i >= 0 {
				return cell(figure(sorted[i]), failed(sorted[i]))
			}
			return ""
		}
		ranked := func(rank int) string {
			u := sorted[min(rank, len(sorted)-1)]
			return cell(figure(u), failed(u))
		}
		tableRow(w, what, cell(sum(sorted, figure), sum(sorted, failed)), ranked(len(sorted)/2), ranked(0)+": "+a.name(sorted[0].Machine), ranked(4),
			of(func(m int) bool { return m == a.sequencer }), of(func(m int) bool { return m == a.partner }), of(func(m int) bool { return a.witnesses[m] }))
	}
	none := func(*usageRow) float64 { return 0 }
	row("CPU, s", func(u *usageRow) float64 { return u.CPU }, none)
	row("Its machine busy, s", func(u *usageRow) float64 { return u.Busy * a.step.Seconds }, none)
	row("Sent, MB", func(u *usageRow) float64 { return float64(u.Sent) / megabyte }, none)
	row("Received, MB", func(u *usageRow) float64 { return float64(u.Received) / megabyte }, none)
	row("Peak memory, MiB", func(u *usageRow) float64 { return float64(u.PeakMemory) / mebibyte }, none)
	row("Boats connected", func(u *usageRow) float64 { return u.Attending }, none)
	row("Serving `rows`, s", func(u *usageRow) float64 { return u.Counters["request_seconds rows"] }, none)
	most := map[string]float64{}
	for _, u := range metered {
		for name, n := range u.Counters {
			if kind, is := strings.CutPrefix(name, "requests "); is {
				most[kind] = max(most[kind], n)
			}
		}
	}
	for _, kind := range first(slices.SortedFunc(maps.Keys(most), func(x, y string) int { return cmp.Or(cmp.Compare(most[y], most[x]), cmp.Compare(x, y)) }), shownKinds) {
		row("`"+kind+"`", func(u *usageRow) float64 { return u.Counters["requests "+kind] }, func(u *usageRow) float64 { return u.Counters["request_failures "+kind] })
	}
}
