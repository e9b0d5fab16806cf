//go:build linux

package scale

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
)

// target prints a figure beside its limit. One that is not a number was not measured.
func target(w io.Writer, what string, value float64, bound string, limit float64, met bool) {
	if math.IsNaN(value) || math.IsInf(value, 0) {
		fmt.Fprintf(w, "  %s: NOT MEASURED (%s %g)\n", what, bound, limit)
		return
	}
	fmt.Fprintf(w, "  %s: %g (%s %g: %s)\n", what, math.Round(100*value)/100, bound, limit, map[bool]string{true: "met", false: "MISSED"}[met])
}

func atMost(w io.Writer, what string, value, limit float64) {
	target(w, what, value, "at most", limit, value <= limit)
}

func atLeast(w io.Writer, what string, value, limit float64) {
	target(w, what, value, "at least", limit, value >= limit)
}

// measured makes the figures of an empty spread not numbers, so that they meet no target.
func (s spread) measured() spread {
	if s.N == 0 {
		s.Mean, s.P50, s.P99, s.Max = math.NaN(), math.NaN(), math.NaN(), math.NaN()
	}
	return s
}

// total adds a figure up over the calls of some kinds, with and without filters.
func (s *stepSummary) total(figure string, kinds ...string) (sum float64) {
	for _, kind := range kinds {
		sum += s.Calls[kind][figure].sum() + s.Calls[kind+withFilters][figure].sum()
	}
	return sum
}

// done counts the calls that ended well.
func (s *stepSummary) done(kinds ...string) float64 { return math.Round(s.total("done", kinds...)) }

// slowest returns the time of the slowest call of some kinds.
func (s *stepSummary) slowest(kinds ...string) (seconds float64) {
	if s == nil {
		return math.NaN()
	}
	for _, kind := range kinds {
		seconds = max(seconds, s.Calls[kind]["seconds"].Max, s.Calls[kind+withFilters]["seconds"].Max)
	}
	return cmp.Or(seconds, math.NaN())
}

func (s *summary) printTargets(w io.Writer, step *stepSummary) {
	take, name, _ := strings.Cut(step.Name, "/")
	script, stations := s.Scripts[take], step.Stations
	switch name {
	case "load":
		seconds, records := step.Seconds, step.total("edits", kindLoad)
		if tenth := s.takeStep(take + "/tenth-load"); tenth != nil && seconds > 0 {
			seconds, records = seconds+tenth.Seconds, records+tenth.total("edits", kindLoad)
		}
		atLeast(w, "million records loaded", math.Round(records)/1e6, float64(s.Records)/1e6)
		atLeast(w, "records a second", math.Round(records/seconds), 600_000)
		step.printMinutes(w, 0)
	case "copies":
		fmt.Fprintf(w, "  %.0f MB on a mean station, in %.0f segments\n", stations["disk_mb"].Mean, stations["segments"].Mean)
		atMost(w, "the fullest over the mean", stations["disk_mb"].Max/stations["disk_mb"].Mean, 1.5)
	case "idle":
		for i, f := range []map[string]spread{stations, step.Boats} {
			fmt.Fprintf(w, "  a %s, mean/most: %.2f/%.2f%% of a core, %.0f/%.0f B/s sent, %.0f/%.0f MiB\n", []string{"station", "boat"}[i],
				100*f["cpu_s"].Mean/step.Seconds, 100*f["cpu_s"].Max/step.Seconds, megabyte*f["sent_mb"].Mean/step.Seconds, megabyte*f["sent_mb"].Max/step.Seconds,
				f["resident_mib"].Mean, f["resident_mib"].Max)
		}
	case "ageing":
		atLeast(w, "small commits", step.done(kindAgeing), float64(script.Ageing))
	case "burst", "filters":
		step.printCounts(w, script.Burst, script.Small)
		atMost(w, "the slowest large call, s", step.slowest(largeKinds...), map[string]float64{"burst": 35, "filters": 30}[name])
		atMost(w, "the slowest small call, s", step.slowest(kindSmall), 3)
		s.printCosts(w, step)
	case "slow", "thin", "slow-thin", "silent", "cut", "power":
		step.printCounts(w, script.Burst, script.Small)
		s.printFault(w, step, name)
	case "steady":
		if step.Offer != nil {
			step.printCounts(w, step.Offer.Planned, 0)
			step.Offer.print(w, script)
			step.printMinutes(w, int(step.Offer.Minutes))
		}
	case "herd", "herd-many":
		atLeast(w, "boats that had their answer", step.done(kindHerd), float64(s.Boats))
		atMost(w, "p99 s", step.Calls[kindHerd]["seconds"].measured().P99, 30)
		atMost(w, "most that a station sent over the mean", stations["sent_mb"].Max/stations["sent_mb"].Mean, 3)
	}
	if size, kind, lone := strings.Cut(name, "lone-"); lone && slices.Contains(loneKinds, kind) && step.Seconds > 0 {
		s.printLone(w, step, kind, size == "")
	}
}

func (s *stepSummary) printCounts(w io.Writer, large, small int) {
	atLeast(w, "calls that ended well", s.done(loneKinds...), float64(large+small))
	if short := math.Round(s.total("uncorrected", largeKinds...)); short > 0 {
		atMost(w, "large calls that found too few records to correct, and added more instead", short, 0)
	}
}

// printFault judges a burst with a fault against the one without.
func (s *summary) printFault(w io.Writer, step *stepSummary, name string) {
	atLeast(w, "stations that the fault struck", float64(step.Struck), float64(max(1, map[string]int{"slow-thin": 2, "power": s.Stations / 10}[name])))
	without := s.sibling(step, "burst")
	large, small := step.slowest(largeKinds...), step.slowest(kindSmall)
	limits, where := [2]float64{5, 3}, ""
	switch name {
	case "silent":
		limits = [2]float64{10, 10}
	case "power": // its target is that calls don't stop, which is taken to mean that they lose no more than to a site's cut
		limits = [2]float64{10, 10}
	case "cut":
		limits, where = [2]float64{10, 10}, " in another site"
		large, small = step.Cut["others_s"].measured().Max, step.Cut["others_small_s"].measured().Max
		atMost(w, "s from the heal to the end of the last call in the site that was cut off", step.Cut["own_after_heal_s"].measured().Max, 30)
	}
	atMost(w, "the slowest large call"+where+", s more than without a fault", large-without.slowest(largeKinds...), limits[0])
	atMost(w, "the slowest small call"+where+", s more than without a fault", small-without.slowest(kindSmall), limits[1])
}

func (s *summary) printCosts(w io.Writer, step *stepSummary) {
	for _, kind := range slices.Sorted(maps.Keys(step.Calls)) {
		if f := step.Calls[kind]; kind != kindSmall {
			atMost(w, kind+", most up over 1.5 U + 1 MB", f["up_of_bound"].measured().Max, 1)
			atMost(w, kind+", most down over 2 D + 1 MB", f["down_of_bound"].measured().Max, 1)
		}
	}
	if copies := s.takeStep(step.Name + "-tally"); copies != nil && strings.HasSuffix(step.Name, "/burst") {
		large := step.done(largeKinds...)
		sum := func(figure string) float64 { return step.Stations[figure].sum() + copies.Stations[figure].sum() }
		fmt.Fprintf(w, "  for each large call, until the stations were quiet: %.1f s of their CPU, %.0f MB between them, %.0f MB written\n",
			sum("cpu_s")/large, (sum("received_mb")-step.total("up_mb", loneKinds...))/large, sum("written_mb")/large)
	}
}

// printMinutes lists the gauges, and judges whether they grow over so many minutes.
func (s *stepSummary) printMinutes(w io.Writer, minutes int) {
	series, begun := figures{}, []float64{}
	for _, m := range s.Minutes {
		if begun = append(begun, m.Begun); s.HasLag {
			series.add("checkpoint lag in s", m.Lag)
		}
		series.add("runs in a station's inbox", m.Inbox)
		if s.Calls[kindLoad] == nil {
			series.add("large calls still without a root", m.Backlog)
		}
	}
	if minutes > 0 {
		fmt.Fprintf(w, "  large calls begun, each minute: %v\n", begun)
	}
	for _, name := range slices.Sorted(maps.Keys(series)) {
		values := series[name]
		fmt.Fprintf(w, "  %s, each minute: %v\n", name, values)
		// The first minute starts from rest, so it is left out. The slack is for the noise of small counts.
		if n := min(minutes, len(values)); n >= 3 {
			early, late := slices.Max(values[1:(n+1)/2]), slices.Max(values[(n+1)/2:n])
			atMost(w, name+", in the later half", late, 1.25*early+2)
		}
	}
}

// A cost is what one call takes, as in costNames.
type cost [3]float64

var costNames = [...]string{"station CPU", "bytes written", "a query's bytes"}

// aboveIdle returns by how much the sum of the stations' figures is more than idling would take.
func (s *summary) aboveIdle(stations map[string]spread, figure string, seconds float64) float64 {
	sum := stations[figure].sum()
	if idle := s.step("idle"); idle != nil {
		sum -= idle.Stations[figure].sum() * seconds / idle.Seconds
	}
	return sum
}

// loneCost gives a query's bytes for each result, as answers differ in size.
func (s *summary) loneCost(lone *stepSummary, kind string) cost {
	f := lone.Calls[kind]
	return cost{
		s.aboveIdle(lone.Stations, "cpu_s", lone.Seconds), s.aboveIdle(lone.Stations, "written_mb", lone.Seconds),
		megabyte * f["query_down_mb"].measured().Max / cmp.Or(f["results"].Max, math.NaN()),
	}
}

func (s *summary) printLone(w io.Writer, step *stepSummary, kind string, fullSize bool) {
	if step.done(kind) == 0 {
		fmt.Fprintln(w, "  its cost: NOT MEASURED")
		return
	}
	c, sync, up := s.loneCost(step, kind), step.Calls[kind]["sync_s"].Max, step.total("up_mb", kind)
	early, all := s.aboveIdle(step.UntilRoot, "received_mb", sync)-up, s.aboveIdle(step.Stations, "received_mb", step.Seconds)-up
	fmt.Fprintf(w, "  station CPU above idle: %.1f s until the root, %.1f in all (%.1f with idling); %.0f MB written; %.0f bytes down a result\n",
		s.aboveIdle(step.UntilRoot, "cpu_s", sync), c[0], step.Stations["cpu_s"].sum(), c[1], c[2])
	if kind == kindSurvey && fullSize {
		atMost(w, "MB between stations until the root", early, 120)
		atMost(w, "MB between stations in all", all, 250)
	} else {
		fmt.Fprintf(w, "  MB between stations: %.1f until the root, %.1f in all\n", early, all)
	}
	if tenth := s.step("tenth-lone-" + kind); fullSize && tenth != nil && tenth.done(kind) > 0 {
		for i, less := range s.loneCost(tenth, kind) {
			atMost(w, costNames[i]+" over that at a tenth of the records", c[i]/max(less, 0), 2)
		}
	}
}
