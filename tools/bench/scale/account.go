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
	"time"
)

// An account says where the time of one step went. All its times are seconds from the step's start.
type account struct {
	*record
	step   *stepSummary
	script script
	calls  []passage // the large ones, or those of a load or a herd
	small  []passage
	jobs   []job
	epochs []epoch
	redone map[string]int // shares, by the reason

	rows               map[int]*usageRow // by machine
	stations           []*usageRow
	struck             map[int]bool
	sequencer, partner int // the machines that made the most roots, or -1
	usualLoop          float64
}

// never is when a call finished a stage that it failed to.
var never = math.Inf(1)

// The stages of a call.
const (
	stageUpload = iota
	stageCut
	stageDocuments
	stageIndexes
	stageSeal
	stageSync
	stageQuery
	stageCount
)

var stageNames = [stageCount]string{"upload", "wait for the cut", "documents", "indexes and top", "partner, rebase and seal", "rest of sync", "query"}

// A passage is when a call began, and when it finished each stage.
type passage struct {
	*call
	machine    int
	start, end float64 // it ended well or failed
	ends       [stageCount]float64
}

func (p passage) took(stage int) float64 {
	if p.ends[stage] == never {
		return never
	} else if stage == 0 {
		return p.ends[0] - p.start
	}
	return p.ends[stage] - p.ends[stage-1]
}

// A job is a station's share of a stage of a large epoch. One that never finished is in no log.
type job struct {
	machine                     int
	epoch, stage                string
	start, fetched, pulled, end float64 // it has its old segments, and then all its rows
	rows, bytes                 float64
}

// An epoch is as the sequencer's side made it.
type epoch struct{ cut, divided, made, edits float64 }

func (a *account) since(t time.Time) float64 { return t.Sub(a.step.Start).Seconds() }

func (r *record) account(step *stepSummary) *account {
	a := &account{record: r, step: step, script: r.scripts[takeOf(step.Name)], redone: map[string]int{}, rows: map[int]*usageRow{}, struck: r.struck(step)}
	for i, u := range r.usage[step.Name] {
		if a.rows[u.Machine] = &r.usage[step.Name][i]; u.Station {
			a.stations = append(a.stations, a.rows[u.Machine])
		}
	}
	var loops []float64
	for _, s := range r.speeds {
		loops = append(loops, s.Loop)
	}
	a.usualLoop = quantile(loops, 50)
	answers := a.readEvents()
	calls := slices.DeleteFunc(slices.Clone(r.calls), func(c *call) bool { return c.Step != step.Name || c.Began.IsZero() || c.Kind == kindAgeing })
	slices.SortStableFunc(calls, func(x, y *call) int { return x.Synced.Compare(y.Synced) })
	for _, c := range calls {
		switch {
		case c.Kind == kindSmall:
			a.small = append(a.small, a.follow(c, nil))
		default:
			a.calls = append(a.calls, a.follow(c, answers[c.ID]))
		}
	}
	return a
}

// readEvents lists the jobs and epochs, and returns the stations' answers by the boat's id.
func (a *account) readEvents() map[string][]event {
	answers, led, seconded := map[string][]event{}, map[int]int{}, map[int]int{}
	for _, e := range a.events(a.step.Name) {
		switch f, at := e.fields(), a.since(e.At); e.Kind {
		case built:
			pulled := at - f.seconds("building")
			start := pulled - f.seconds("pulling")
			a.jobs = append(a.jobs, job{e.by, f["epoch"], f["stage"], start, start + f.seconds("fetching"), pulled, at, f.number("pulled_rows"), f.number("pulled_bytes")})
		case settled:
			divided := at - f.seconds("indexes")
			a.epochs = append(a.epochs, epoch{divided - f.seconds("documents"), divided, at, f.number("edits")})
			led[e.by]++
		case partnered:
			seconded[e.by]++
		case redone:
			a.redone[f["why"]]++
		case answered:
			answers[f["boat"]] = append(answers[f["boat"]], e)
		}
	}
	a.sequencer, a.partner = commonest(led), commonest(seconded)
	return answers
}

func commonest(counts map[int]int) int {
	most := -1
	for _, machine := range slices.Sorted(maps.Keys(counts)) {
		if counts[machine] > counts[most] {
			most = machine
		}
	}
	return most
}

// follow times a call's stages. Calls must come in the order of their answers, as no log names a call's epoch:
// it is taken to be the first that was cut after its upload, and has enough edits left that are no earlier call's.
// A station logs no answer to a small call or one without commits, so the wait of those is all in the rest of sync.
func (a *account) follow(c *call, answers []event) passage {
	p := passage{call: c, start: a.since(c.Began), end: a.since(c.ended())}
	fmt.Sscanf(c.Boat, "b%d-", &p.machine) // as peerName makes it
	synced := never
	if c.Root != "" {
		synced = a.since(c.Synced)
	}
	if c.Commit != "" {
		p.ends[stageUpload] = p.start + c.UploadSeconds
	}
	for _, e := range answers {
		at, f := a.since(e.At), e.fields()
		if at < p.start || at > min(synced, p.end)+clockSlack.Seconds() {
			continue
		}
		if p.ends[stageSeal] = at; c.Retries == 0 { // else the upload was that of an earlier try
			p.ends[stageUpload] = at - f.seconds("settling") - f.seconds("securing")
		}
	}
	holds := func(e epoch) bool {
		return e.edits >= float64(c.Edits) && e.cut >= p.ends[stageUpload]-clockSlack.Seconds() && e.made <= p.ends[stageSeal]+clockSlack.Seconds()
	}
	if i := slices.IndexFunc(a.epochs, holds); i >= 0 && p.ends[stageSeal] > 0 {
		e := &a.epochs[i]
		p.ends[stageCut], p.ends[stageDocuments], p.ends[stageIndexes], e.edits = e.cut, e.divided, e.made, e.edits-float64(c.Edits)
	}
	if p.ends[stageSync], p.ends[stageQuery] = synced, p.end; c.Error != "" {
		p.ends[stageQuery] = never
	}
	if synced == never && p.ends[stageSeal] == 0 {
		p.ends[stageCut] = never
	}
	for stage, from := 0, p.start; stage < stageCount; stage++ {
		if from = max(from, p.ends[stage]); stage < stageSync {
			from = min(from, synced)
		}
		p.ends[stage] = from
	}
	return p
}

// quantile returns the least value that so many percent of them don't exceed, or 0 if there are none.
func quantile(values []float64, percent int) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[max(0, (percent*len(values)+99)/100-1)]
}

func each[T any](all []T, figure func(T) float64) (values []float64) {
	for _, one := range all {
		values = append(values, figure(one))
	}
	return values
}

func median[T any](all []T, figure func(T) float64) float64 { return quantile(each(all, figure), 50) }

func sum[T any](all []T, figure func(T) float64) (total float64) {
	for _, one := range all {
		total += figure(one)
	}
	return total
}

// slowness is how many times as long as the median machine one took for its calibration.
func (a *account) slowness(machine int) float64 {
	return cmp.Or(a.speeds[machine].Loop, 1) / cmp.Or(a.usualLoop, 1)
}

// name names a station, with what it is besides.
func (a *account) name(machine int) string {
	var roles []string
	for role, is := range map[string]bool{"sequencer": machine == a.sequencer, "partner": machine == a.partner, "witness": a.witnesses[machine]} {
		if is {
			roles = append(roles, role)
		}
	}
	if slices.Sort(roles); len(roles) == 0 {
		return stationName(machine)
	}
	return stationName(machine) + " (" + strings.Join(roles, ", ") + ")"
}

// printAccounts prints, in Markdown, where the time of each load, burst and herd went.
func (r *record) printAccounts(w io.Writer, s *summary) {
	sequencer, partner := -1, -1
	for i := range s.Steps {
		a := r.account(&s.Steps[i])
		if a.sequencer < 0 { // a herd makes no root
			a.sequencer, a.partner = sequencer, partner
		}
		if sequencer, partner = a.sequencer, a.partner; a.step.Seconds > 0 && len(a.calls) > 0 && len(a.stations) > 0 {
			fmt.Fprintf(w, "\n## Where the time of %s went\n", a.step.Name)
			for _, print := range []func(io.Writer){a.printLimit, a.printStages, a.printJobs, a.printShares, a.printLast, a.printHotSpots} {
				print(w)
			}
		} else if _, name, _ := strings.Cut(a.step.Name, "/"); name == "boats" || name == "ageing" { // crowds that are not on the clock
			fmt.Fprintf(w, "\n## %s\n", a.step.Name)
			a.printHotSpots(w)
		}
	}
}

func heading(w io.Writer, title string, columns ...string) {
	fmt.Fprintf(w, "\n%s\n\n| %s |\n|%s\n", title, strings.Join(columns, " | "), strings.Repeat("---|", len(columns)))
}

func tableRow(w io.Writer, cells ...string) { fmt.Fprintf(w, "| %s |\n", strings.Join(cells, " | ")) }

func secs(seconds float64) string {
	if seconds == never {
		return "never"
	}
	return fmt.Sprintf("%.1f", seconds)
}

// quantiles gives some percentiles of some times, as one cell.
func quantiles(values []float64, percents ...int) string {
	var cells []string
	for _, percent := range percents {
		cells = append(cells, secs(quantile(values, percent)))
	}
	return strings.Join(cells, " / ")
}

func (a *account) printStages(w io.Writer) {
	heading(w, fmt.Sprintf("**The phases** of %d calls, in s. The epoch's are those of the sequencer's side.", len(a.calls)),
		"Phase", "Finished by half / 90% / the last", "The tail", "One call: typical / slowest 1%")
	row := func(name string, ends, took []float64) {
		if last := quantile(ends, 100); quantile(took, 100) > 0.005 {
			tableRow(w, name, quantiles(ends, 50, 90, 100), secs(map[bool]float64{true: never, false: last - quantile(ends, 90)}[last == never]), quantiles(took, 50, 99))
		}
	}
	for stage, name := range stageNames {
		row(name, each(a.calls, func(p passage) float64 { return p.ends[stage] }), each(a.calls, func(p passage) float64 { return p.took(stage) }))
	}
	end, took := func(p passage) float64 { return p.ends[stageQuery] }, func(p passage) float64 { return p.ends[stageQuery] - p.start }
	row("**the whole call**", each(a.calls, end), each(a.calls, took))
	row(fmt.Sprint(len(a.small), " small calls"), each(a.small, end), each(a.small, took))
}

// stages groups the jobs by epoch and stage, in the order in which those began.
func (a *account) stages() [][]job {
	groups := map[[2]string][]job{}
	for _, j := range a.jobs {
		groups[[2]string{j.epoch, j.stage}] = append(groups[[2]string{j.epoch, j.stage}], j)
	}
	return slices.SortedFunc(maps.Values(groups), func(x, y []job) int { return cmp.Compare(firstStart(x), firstStart(y)) })
}

func firstStart(jobs []job) float64 {
	return quantile(each(jobs, func(j job) float64 { return j.start }), 0)
}

// lastJobs returns the job that each station ended last, in that order.
func lastJobs(jobs []job) []job {
	last := map[int]job{}
	for _, j := range jobs { // which are in the order of their ends
		last[j.machine] = j
	}
	return slices.SortedFunc(maps.Values(last), func(x, y job) int { return cmp.Or(cmp.Compare(x.end, y.end), x.machine-y.machine) })
}

func (j job) pulling() float64  { return j.pulled - j.start }
func (j job) building() float64 { return j.end - j.pulled }

func (a *account) printJobs(w io.Writer) {
	if len(a.jobs) == 0 {
		return
	}
	heading(w, "**The stations' jobs** in large epochs, on both sides. Pairs are the typical job and the slowest 1%. Building begins while rows still come.",
		"Epoch, stage", "Jobs; stations", "Million rows pulled; MB unpacked", "Began", "Finished by half / 90% / the last", "Old segments", "All rows", "Building after that")
	for _, jobs := range a.stages() {
		last := lastJobs(jobs)
		tableRow(w, jobs[0].epoch+" "+jobs[0].stage, fmt.Sprintf("%d; %d", len(jobs), len(last)),
			fmt.Sprintf("%.1f; %.0f", sum(jobs, func(j job) float64 { return j.rows })/1e6, sum(jobs, func(j job) float64 { return j.bytes })/megabyte),
			secs(firstStart(jobs)), quantiles(each(last, func(j job) float64 { return j.end }), 50, 90, 100),
			quantiles(each(jobs, func(j job) float64 { return j.fetched - j.start }), 50, 99), quantiles(each(jobs, job.pulling), 50, 99), quantiles(each(jobs, job.building), 50, 99))
	}
	if len(a.redone) > 0 {
		fmt.Fprintf(w, "\nShares done again: %s.\n", tally(a.redone, 5))
	}
}

// tally lists the commonest of some things, with their counts.
func tally(counts map[string]int, n int) string {
	names := slices.SortedFunc(maps.Keys(counts), func(x, y string) int { return cmp.Or(counts[y]-counts[x], cmp.Compare(x, y)) })
	var texts []string
	for _, name := range first(names, n) {
		texts = append(texts, fmt.Sprintf("%s (%d)", name, counts[name]))
	}
	return strings.Join(texts, "; ")
}
