//go:build linux

package portcall

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
)

// A digest is the main figures of one build, over all its runs.
type digest struct {
	name    string
	labels  []string
	values  map[string][]float64
	answers int
}

func (d *digest) note(label string, value float64) {
	if d.values == nil {
		d.values = map[string][]float64{}
	}
	if d.values[label] == nil {
		d.labels = append(d.labels, label)
	}
	d.values[label] = append(d.values[label], value)
	slices.Sort(d.values[label])
}

// add takes the figures of a run in which every call was right.
func (d *digest) add(r *report) {
	d.answers += len(r.Calls)
	if r.Options.Faults != nil {
		d.addFaults(r)
	} else {
		d.addCalls(r)
		d.addCosts(r)
	}
	d.note("station peak, MiB", mib(r.Shore.PeakMemory))
	d.note("machine busy, %", 100*r.meanOfWaves(func(w waveReport) float64 { return w.MachineBusy }))
}

// addFaults notes the slowest calls of each wave, and when status named its victim.
func (d *digest) addFaults(r *report) {
	for i, w := range r.Waves {
		slowest := map[bool]float64{}
		for _, c := range r.Calls {
			if c.Wave == r.Options.WarmUp+i+1 {
				slowest[c.Small] = max(slowest[c.Small], c.Seconds)
			}
		}
		d.note(string(w.Fault)+" large, s", slowest[false])
		if r.Options.Small > 0 {
			d.note(string(w.Fault)+" small, s", slowest[true])
		}
		if w.Victim != "" {
			d.note(string(w.Fault)+" named, s", cmp.Or(w.NamedSeconds, math.Inf(1)))
		}
	}
}

func (d *digest) addCalls(r *report) {
	call := "call"
	if r.Options.Quick {
		call = "quick sync"
		d.note("worst time - F, s", r.Large["quick_excess_seconds"].Worst)
	}
	d.note("slowest "+call+", s", r.Large["seconds"].Worst)
	d.note("median "+call+", s", r.Large["seconds"].P50)
	d.note(" upload", r.Large["upload_seconds"].P50)
	d.note(" rest of sync", r.Large["wait_seconds"].P50)
	d.note(" query", r.Large["query_seconds"].P50)
	if r.Options.Prefetch {
		d.note(" all but the upload", r.Large["beyond_upload_seconds"].P50)
	}
	if r.Small != nil {
		d.note("slowest small "+call+", s", r.Small["seconds"].Worst)
		d.note("median small "+call+", s", r.Small["seconds"].P50)
	}
	d.note("boat up, MB", r.Large["up_mb"].Worst)
	d.note("boat down, MB", r.Large["down_mb"].Worst)
	d.note("boat CPU, s", r.Large["boat_cpu_seconds"].Worst)
	d.note("boat peak, MiB", r.Large["boat_peak_mib"].Worst)
}

func (d *digest) addCosts(r *report) {
	if r.Options.Sustain > 0 {
		return // it has no waves, and its periods have the costs
	}
	d.note("CPU until root, s", r.meanOfWaves(func(w waveReport) float64 { return w.UntilRoot.CPU }))
	d.note("CPU in all, s", r.meanOfWaves(func(w waveReport) float64 { return w.InAll.CPU }))
	d.note("between stations, MB", r.meanOfWaves(func(w waveReport) float64 { return mb(w.InAll.BetweenStations) }))
	d.note("written, MB", mb(r.Shore.Written)/float64(len(r.Waves)))
	last := r.Waves[len(r.Waves)-1]
	d.note("disk at rest, MB", mb(last.DiskAtRest))
	if r.Options.PageCache > 0 {
		d.note("read, MB", mb(r.Shore.Read)/float64(len(r.Waves)))
		d.note("most cached, MB", mb(last.MostCached))
	}
	for _, c := range last.Chores {
		d.note(c.Name+", s", c.Seconds)
		d.note(c.Name+", CPU s", c.CPU)
		d.note(c.Name+", peak MiB", mib(c.PeakMemory))
	}
}

func (r *report) meanOfWaves(of func(waveReport) float64) (mean float64) {
	for _, w := range r.Waves {
		mean += of(w) / float64(len(r.Waves))
	}
	return mean
}

func (d *digest) median(label string) float64 {
	v := d.values[label]
	if len(v) == 0 {
		return 0
	}
	return (v[(len(v)-1)/2] + v[len(v)/2]) / 2
}

// cell is a figure's median, with its range if it was measured more than once.
func (d *digest) cell(label string) string {
	switch v := d.values[label]; len(v) {
	case 0:
		return "-"
	case 1:
		return brief(v[0])
	default:
		return fmt.Sprintf("%s (%s-%s)", brief(d.median(label)), brief(v[0]), brief(v[len(v)-1]))
	}
}

func brief(v float64) string {
	if math.IsInf(v, 0) {
		return "never"
	}
	if v >= 10 && v < 100 {
		return fmt.Sprintf("%.1f", v)
	}
	return number(v)
}

// printDigests sets one or two builds side by side.
func printDigests(out io.Writer, digests []*digest) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w)
	answers := 0
	for _, d := range digests {
		fmt.Fprint(w, "\t", d.name)
		answers += d.answers
	}
	if len(digests) > 1 {
		fmt.Fprint(w, "\tratio")
	}
	for _, label := range digests[0].labels {
		fmt.Fprint(w, "\n", label)
		for _, d := range digests {
			fmt.Fprint(w, "\t", d.cell(label))
		}
		if len(digests) > 1 {
			fmt.Fprint(w, "\t", ratio(digests[0].median(label), digests[1].median(label)))
		}
	}
	fmt.Fprintf(w, "\nall %d answers are exactly right\n", answers)
	return w.Flush()
}

func ratio(a, b float64) string {
	if b == 0 || math.IsInf(a+b, 0) {
		return "-"
	}
	return fmt.Sprintf("%.2f", a/b)
}
