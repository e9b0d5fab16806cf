//go:build linux

package scale

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
)

// The least CPU seconds for each piece of work, when its steps were timed alone.
const (
	// leastEdit is for both sides, and leaves out packing leaves and making copies. See "The ledger" in journal/each-row-once.md.
	leastEdit = 22.5e-6
	// These are the floors in "One peer" of journal/trials/ledger.md.
	leastImport, leastResult = 1.0 / 110_000, 1.0 / 800_000
)

// A bound is a time that the step can't be shorter than.
type bound struct {
	what    string
	seconds float64
	how     string
}

// bounds returns those of the hardware, and those that follow from what this build really used.
func (a *account) bounds() (hardware, asBuilt []bound) {
	var links, bytes, edits, d float64
	aboard := map[int]float64{}
	for _, p := range a.calls { // an unsized call has the D of another
		d = max(d, float64(p.D))
	}
	for _, p := range a.calls {
		up, down := float64(p.U), float64(p.D)
		if p.Kind == kindLoad {
			up, aboard[p.machine] = float64(p.Up), aboard[p.machine]+leastImport*float64(p.Edits)
		} else if p.Answer != nil {
			down, aboard[p.machine] = cmp.Or(down, d), aboard[p.machine]+leastResult*float64(p.Answer.Records)
		}
		if a.script.Shape && p.Answer != nil { // Tidewater's own coding is mostly the shorter
			up, down = min(up, float64(p.Up)), min(down, float64(p.Down))
		}
		floor := linkSeconds(up, a.script.Up) + linkSeconds(down, a.script.Down)
		if !a.script.Shape {
			floor = 0
		}
		if p.large() {
			floor += p.start
		}
		if links, bytes = max(links, floor), bytes+max(up, down); p.Root != "" {
			edits += float64(p.Edits)
		}
	}
	cores := func(machine int) float64 { return float64(cmp.Or(a.speeds[machine].Cores, 1)) }
	var boats []*usageRow
	for machine := range aboard {
		if aboard[machine] /= cores(machine); a.rows[machine] != nil {
			boats = append(boats, a.rows[machine])
		}
	}
	shore, n := sum(a.stations, func(u *usageRow) float64 { return cores(u.Machine) }), float64(len(a.stations))
	cpu, sent := sum(a.stations, func(u *usageRow) float64 { return u.CPU }), sum(a.stations, func(u *usageRow) float64 { return float64(u.Sent) })
	return []bound{
			{"Boats' links", links, fmt.Sprintf("the worst call's bytes (U and D, or what it moved if less) at %g Mbit/s up and %g down, if links are shaped, from when it was due", a.script.Up, a.script.Down)},
			{"Boats' cores", quantile(slices.Collect(maps.Values(aboard)), 100), fmt.Sprintf("the fullest machine, at %.1f µs to import a record and %.2f to print one", 1e6*leastImport, 1e6*leastResult)},
			{"Stations' cores", leastEdit * edits / shore, fmt.Sprintf("%.1f million edits at %.1f µs, on %.0f cores", edits/1e6, 1e6*leastEdit, shore)},
			{"Stations' links", linkSeconds(bytes, a.script.Shore) / n, fmt.Sprintf("%.0f MB to or from boats, over %.0f links of %g Mbit/s", bytes/megabyte, n, a.script.Shore)},
		}, []bound{
			{"Boats' cores", median(boats, func(u *usageRow) float64 { return u.CPU / cores(u.Machine) }), "the boats' CPU on the median machine with a call"},
			{"Stations' cores", cpu / shore, fmt.Sprintf("their %.0f s of CPU, evenly spread", cpu)},
			{"Stations' machines", sum(a.stations, func(u *usageRow) float64 { return u.Busy }) / n * a.step.Seconds, "the same, with the kernel, other processes and the host"},
			{"Stations' links", linkSeconds(sent, a.script.Shore) / n, fmt.Sprintf("the %.0f MB that they sent, evenly spread", sent/megabyte)},
		}
}

func (a *account) printLimit(w io.Writer) {
	hardware, asBuilt := a.bounds()
	limit := slices.MaxFunc(hardware, func(x, y bound) int { return cmp.Compare(x.seconds, y.seconds) })
	took, failed := quantile(each(a.calls, func(p passage) float64 { return p.end }), 100), 0
	for _, p := range a.calls {
		if p.Error != "" {
			failed++
		}
	}
	heading(w, fmt.Sprintf("**It took %.1f s, and the limit is %.1f s: %.1f times as long.** %d of %d calls failed. The limit is the greatest of the hardware's bounds, as if all else overlapped.",
		took, limit.seconds, took/limit.seconds, failed, len(a.calls)), "Bound", "s", "How it is counted")
	for _, b := range hardware {
		tableRow(w, b.what, secs(b.seconds), b.how)
	}
	for _, b := range asBuilt {
		tableRow(w, b.what+", as used", secs(b.seconds), b.how)
	}
}
