//go:build linux

package scale

import (
	"cmp"
	"fmt"
	"io"
	"slices"
)

const (
	// notably is how many times the median makes a machine slower, or its work more.
	notably = 1.25
	// saturated is the percentage of its cores from which a machine is taken to have held itself up.
	saturated = 85

	causeFault, causeWork, causeMachine = "a fault", "more work", "a slower machine"
)

// ownCause says why a machine that held itself up did so.
func (a *account) ownCause(machine int, work, usualWork float64) string {
	switch more, slower := work/max(usualWork, 1), a.slowness(machine); {
	case more >= notably && more >= slower:
		return causeWork
	case slower >= notably:
		return causeMachine
	}
	return "other work on its machine"
}

// whyCall explains a late call by the stage in which it lost most against the usual one.
func (a *account) whyCall(p passage, usual *passage, usualTook [stageCount]float64) string {
	if p.Error != "" || p.Retries > 0 {
		return causeFault + ": it failed or was retried"
	}
	worst, lost := -1, p.start-usual.start
	if p.Kind == kindLoad {
		lost = -never
	}
	for stage := range stageCount {
		if more := p.took(stage) - usualTook[stage]; more > lost {
			worst, lost = stage, more
		}
	}
	switch {
	case worst < 0:
		return "it began later"
	case worst == stageUpload && float64(p.Up) >= notably*float64(max(usual.Up, 1)), worst == stageQuery && results(p) >= notably*max(results(*usual), 1):
		return causeWork + ", in its " + stageNames[worst]
	case (worst == stageUpload || worst >= stageSync) && a.busy(p.machine, p.ends[worst]-p.took(worst), p.ends[worst]) >= saturated:
		return a.ownCause(p.machine, 0, 0) + ", in its " + stageNames[worst]
	}
	return "waiting for others: " + stageNames[worst]
}

func results(p passage) float64 {
	if p.Answer == nil {
		return 0
	}
	return float64(p.Answer.Records)
}

// whyJob does the same for the last job of a station in one stage.
func (a *account) whyJob(j, usual job) string {
	late, pulling, building := j.start-usual.start, j.pulling()-usual.pulling(), j.building()-usual.building()
	switch {
	case a.struck[j.machine]:
		return causeFault
	case late > max(pulling, building):
		return "waiting for others: its order came late, as when a share is done again"
	case building > pulling || a.busy(j.machine, j.start, j.pulled) >= saturated:
		return a.ownCause(j.machine, j.rows, usual.rows)
	case j.fetched > j.pulled-j.pulling()/10:
		return "waiting for others: old segments"
	case j.rows >= notably*max(usual.rows, 1):
		return causeWork
	}
	return "waiting for others: rows"
}

// lastTenth returns the end of a list, and at least one.
func lastTenth[T any](all []T) []T { return all[len(all)-(len(all)+9)/10:] }

func (a *account) printLast(w io.Writer) {
	heading(w, "**Why the last tenth were last.** Each is put down to where it lost most against the median.", "Of", "Causes, and how many", "The very last")
	calls, of := slices.SortedFunc(slices.Values(a.calls), func(x, y passage) int { return cmp.Compare(x.end, y.end) }), "Calls"
	if calls[0].Kind == kindLoad { // whose boats take turns
		slices.SortFunc(calls, func(x, y passage) int { return cmp.Compare(x.Seconds, y.Seconds) })
		of = "The slowest calls"
	}
	byResults := slices.SortedFunc(slices.Values(calls), func(x, y passage) int { return cmp.Compare(results(x), results(y)) })
	usual := passage{
		call:  &call{Up: int64(median(calls, func(p passage) float64 { return float64(p.Up) })), Answer: byResults[len(calls)/2].Answer},
		start: median(calls, func(p passage) float64 { return p.start }),
	}
	var usualTook [stageCount]float64
	for stage := range usualTook {
		usualTook[stage] = median(calls, func(p passage) float64 { return p.took(stage) })
	}
	causes := map[string]int{}
	for _, p := range lastTenth(calls) {
		causes[a.whyCall(p, &usual, usualTook)]++
	}
	p := calls[len(calls)-1]
	tableRow(w, of, tally(causes, 6), fmt.Sprintf("%s, from %.1f to %.1f s, on a machine %.2f times as slow: %s", p.Boat, p.start, p.end, a.slowness(p.machine), a.whyCall(p, &usual, usualTook)))
	for _, stage := range []string{"documents", "indexes"} {
		a.printLastJobs(w, stage)
	}
	var loops []float64
	for _, u := range a.stations {
		loops = append(loops, a.slowness(u.Machine))
	}
	fmt.Fprintf(w, "\nStations' machines took %.2f to %.2f times the median of %.0f ms for one loop at their start; nine in ten took at most %.2f.\n",
		quantile(loops, 0), quantile(loops, 100), a.usualLoop, quantile(loops, 90))
}

// printLastJobs counts the causes in all epochs, and describes the end of the longest tail.
func (a *account) printLastJobs(w io.Writer, stage string) {
	causes, longest, text := map[string]int{}, -1.0, ""
	for _, jobs := range a.stages() {
		if jobs[0].stage != stage {
			continue
		}
		usual := job{start: median(jobs, func(j job) float64 { return j.start }), rows: median(jobs, func(j job) float64 { return j.rows })}
		usual.pulled = usual.start + median(jobs, job.pulling)
		usual.end = usual.pulled + median(jobs, job.building)
		last := lastTenth(lastJobs(jobs))
		for _, j := range last {
			causes[a.whyJob(j, usual)]++
		}
		if j := last[len(last)-1]; j.end-last[0].end > longest {
			longest, text = j.end-last[0].end, fmt.Sprintf("%s in %s began %.1f s late, pulled for %.1f (median %.1f) and built for %.1f (%.1f), with %.1f times the rows, on a machine %.2f times as slow: %s",
				a.name(j.machine), j.epoch, j.start-usual.start, j.pulling(), usual.pulling(), j.building(), usual.building(), j.rows/max(usual.rows, 1), a.slowness(j.machine), a.whyJob(j, usual))
		}
	}
	if text != "" {
		tableRow(w, "Stations, in "+stage, tally(causes, 6), text)
	}
}
