//go:build linux

package scale

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// A summary is the figures of a record: all that the tables and plots need.
type summary struct {
	Records  int64             `json:"records"`
	Machines int               `json:"machines"`
	Stations int               `json:"stations"`
	Boats    int               `json:"boats"`
	Scripts  map[string]script `json:"scripts"`
	Steps    []stepSummary     `json:"steps"`
	Cuts     []string          `json:"cut_short,omitempty"`
	Outside  []string          `json:"outside,omitempty"`
	Verdict  *verdict          `json:"verdict,omitempty"`
}

type stepSummary struct {
	Name     string    `json:"name"`
	Start    time.Time `json:"start"`
	Seconds  float64   `json:"seconds"` // 0 while it runs
	Absent   int       `json:"absent_machines,omitempty"`
	Failures []string  `json:"failures,omitempty"`
	Retried  []string  `json:"retried,omitempty"`
	// Stations and Boats have each machine's figures, and Calls each call's, by kind.
	Stations map[string]spread            `json:"stations"`
	Boats    map[string]spread            `json:"boats"`
	Calls    map[string]map[string]spread `json:"calls,omitempty"`
	Counters map[string]float64           `json:"counters,omitempty"` // summed over the stations
	Warnings map[string]int               `json:"warnings,omitempty"`
	// UntilRoot has the stations' figures until a lone call's sync returned.
	UntilRoot map[string]spread `json:"until_root,omitempty"`
	Minutes   []minute          `json:"minutes,omitempty"`
	HasLag    bool              `json:"has_lag,omitempty"`
	Marks     []string          `json:"marks,omitempty"`
	Struck    int               `json:"stations_struck,omitempty"`
	// Cut has the figures of the calls that were under way while a site was cut off.
	Cut map[string]spread `json:"cut,omitempty"`

	Offer      *offer      `json:"offer,omitempty"`
	Timelines  []string    `json:"timelines,omitempty"`
	Epochs     []string    `json:"-"`
	Elections  int         `json:"elections,omitempty"`
	Suspicions []suspicion `json:"suspicions,omitempty"`
}

// A minute has the greatest values in one minute of a step.
type minute struct {
	Lag   float64 `json:"checkpoint_lag_s"`
	Inbox float64 `json:"inbox_runs"` // of one station
	// Backlog is the large calls that were due, but still had no root at its end.
	Backlog float64 `json:"backlog"`
	Begun   float64 `json:"begun"` // large calls
}

// A spread describes some values.
type spread struct {
	N    int     `json:"n"`
	Mean float64 `json:"mean"`
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	Max  float64 `json:"max"`
	// Curve has every percentile from 0 to 100, for the figures that are plotted.
	Curve []float64 `json:"curve,omitempty"`
}

func (s spread) sum() float64 { return s.Mean * float64(s.N) }

// figures collects values by name.
type figures map[string][]float64

func (f figures) add(name string, value float64) { f[name] = append(f[name], value) }

// spreads describes each figure, with a curve for those named.
func (f figures) spreads(plotted ...string) map[string]spread {
	round := func(x float64) float64 { return math.Round(x*1e4) / 1e4 }
	spreads := map[string]spread{}
	for name, values := range f {
		slices.Sort(values)
		rank := func(percent int) float64 { return round(values[max(0, (percent*len(values)+99)/100-1)]) }
		s := spread{N: len(values), P50: rank(50), P99: rank(99), Max: rank(100)}
		for _, v := range values {
			s.Mean += v / float64(len(values))
		}
		s.Mean = round(s.Mean)
		for percent := 0; percent <= 100 && slices.Contains(plotted, name); percent++ {
			s.Curve = append(s.Curve, rank(percent))
		}
		spreads[name] = s
	}
	return spreads
}

const megabyte, mebibyte = 1e6, 1 << 20

func (r *record) summarize() *summary {
	l := r.layout
	s := &summary{
		Records: l.Data.Records, Machines: len(l.Stations) + len(l.Harbours), Stations: len(l.Stations), Boats: len(l.Harbours) * l.Boats, Scripts: r.scripts,
	}
	s.Cuts, s.Outside = r.cuts, r.compareOutside()
	sequencer := -1
	for _, name := range r.steps {
		script := r.scripts[takeOf(name)]
		step := stepSummary{Name: name, Start: r.barriers[name+"/begin"].At}
		if end, over := r.barriers[name+"/end"]; over {
			step.Seconds, step.Absent = end.At.Sub(step.Start).Seconds(), len(end.Absent)
		}
		for _, f := range r.failures {
			if f.Step == name {
				step.Failures = append(step.Failures, fmt.Sprintf("machine %d: %s", f.Machine, f.Text))
			}
		}
		step.addUsage(r.usage[name])
		step.addCalls(r.calls, script)
		step.addMinutes(r, script.Every)
		var early stepSummary
		early.addUsage(r.usage[name+untilRoot])
		step.UntilRoot = early.Stations
		step.addMarks(r)
		step.addEvents(r, &sequencer)
		step.addTimelines(r)
		step.addOffer(r, script)
		s.Steps = append(s.Steps, step)
	}
	return s
}

func (s *stepSummary) addMinutes(r *record, every time.Duration) {
	at := func(t time.Time) *minute {
		i := max(0, int(t.Sub(s.Start)/every))
		s.Minutes = append(s.Minutes, make([]minute, max(0, i+1-len(s.Minutes)))...)
		return &s.Minutes[i]
	}
	for _, u := range r.usage[s.Name] {
		s.HasLag = s.HasLag || u.HasLag
		for _, g := range u.Gauges {
			m := at(time.Unix(g.At, 0))
			m.Lag, m.Inbox = max(m.Lag, g.Lag), max(m.Inbox, g.Inbox)
		}
	}
	for _, c := range r.calls {
		if c.Step != s.Name || c.Began.IsZero() || !c.large() {
			continue
		}
		at(c.Began).Begun++
		for t := s.Start.Add(every); t.Before(cmp.Or(c.Synced, c.ended())); t = t.Add(every) {
			if cmp.Or(c.Due, c.Began).Before(t) {
				at(t.Add(-every)).Backlog++
			}
		}
	}
}

// addMarks lists what happened during the step, and once for all that happened alike.
func (s *stepSummary) addMarks(r *record) {
	var cut mark
	times := figures{}
	s.Struck = len(r.struck(s))
	for _, m := range r.phaseMarks(s) {
		if after := m.At.Sub(s.Start).Seconds(); after >= 0 && after <= s.Seconds {
			times.add(m.Text, after)
		}
		if strings.HasPrefix(m.Text, "cut ") {
			cut = m
		} else if m.Text == "heal" && cut.Text != "" {
			s.addCut(r.calls, cut, m.At)
		}
	}
	for text, after := range times {
		s.Marks = append(s.Marks, fmt.Sprintf("from %3.0f to %3.0f s, %d times: %s", slices.Min(after), slices.Max(after), len(after), text))
	}
	slices.Sort(s.Marks)
}

func (s *stepSummary) addCut(calls []*call, cut mark, healed time.Time) {
	f := figures{}
	for _, c := range calls {
		switch {
		case c.Step != s.Name || c.Began.After(healed) || c.ended().Before(cut.At):
		case "cut "+c.Site == cut.Text:
			f.add("own_after_heal_s", c.ended().Sub(healed).Seconds())
		case c.large():
			f.add("others_s", c.Seconds)
		default:
			f.add("others_small_s", c.Seconds)
		}
	}
	s.Cut = f.spreads()
}

func (c *call) large() bool { return c.Kind == kindSurvey || c.Kind == kindScattered }

func (c *call) ended() time.Time { return c.Began.Add(time.Duration(c.Seconds * float64(time.Second))) }

func (s *stepSummary) addUsage(rows []usageRow) {
	stations, boats := figures{}, figures{}
	s.Counters, s.Warnings = map[string]float64{}, map[string]int{}
	for _, u := range rows {
		f, peers := boats, float64(u.Peers)
		if u.Station {
			f = stations
			f.add("disk_mb", float64(u.Disk)/megabyte)
			f.add("segments", float64(u.Segments))
		}
		f.add("cpu_s", u.CPU/peers)
		f.add("written_mb", float64(u.Written)/megabyte/peers)
		if !u.Unmetered {
			f.add("sent_mb", float64(u.Sent)/megabyte/peers)
			f.add("received_mb", float64(u.Received)/megabyte/peers)
		}
		f.add("peak_mib", float64(u.PeakMemory)/mebibyte)
		f.add("resident_mib", float64(u.Resident)/mebibyte)
		f.add("busy_percent", 100*u.Busy)
		for name, rise := range u.Counters {
			s.Counters[name] = math.Round(100*(s.Counters[name]+rise)) / 100
		}
		for text, n := range u.Warnings {
			s.Warnings[text] += n
		}
	}
	s.Stations, s.Boats = stations.spreads("cpu_s", "sent_mb", "disk_mb"), boats.spreads()
}

func (s *stepSummary) addCalls(calls []*call, script script) {
	kinds := map[string]figures{}
	for _, c := range calls {
		if c.Step != s.Name {
			continue
		}
		if c.Error != "" {
			s.Failures = append(s.Failures, c.Boat+": "+c.Error)
		} else if c.Retries > 0 {
			s.Retried = append(s.Retried, c.Boat+": "+c.Retried)
		}
		if c.Began.IsZero() {
			continue
		}
		kind := c.Kind + map[bool]string{true: withFilters}[c.Prefetch]
		if kinds[kind] == nil {
			kinds[kind] = figures{}
		}
		kinds[kind].addCall(c, script)
	}
	s.Calls = map[string]map[string]spread{}
	for kind, f := range kinds {
		s.Calls[kind] = f.spreads("seconds")
	}
}

// addCall counts a call that failed with the time at which it did.
func (f figures) addCall(c *call, s script) {
	f.add("seconds", c.Seconds)
	f.add("boat_cpu_s", c.CPU)
	f.add("done", map[bool]float64{true: 1}[c.Error == ""])
	if c.Root != "" {
		f.add("sync_s", c.Synced.Sub(c.Began).Seconds())
		f.add("edits", float64(c.Edits))
		f.add("not_fresh", map[bool]float64{false: 1}[c.Fresh])
	}
	if c.Commit != "" {
		f.add("keep_s", c.KeepSeconds)
		f.add("commit_s", c.CommitSeconds)
		f.add("corrections", float64(c.Corrections))
		f.add("uncorrected", map[bool]float64{true: 1}[c.Uncorrected > 0])
	}
	if c.Answer != nil {
		f.add("query_s", c.Seconds-c.Synced.Sub(c.Began).Seconds())
		f.add("results", float64(c.Answer.Records))
	}
	if c.Answer == nil || c.Unsized {
		return
	}
	u, d := float64(c.U)/megabyte, float64(c.D)/megabyte
	f.add("floor_s", 8*(u/s.Up+d/s.Down))
	f.add("u_mb", u)
	f.add("d_mb", d)
	if !s.Shape { // so no bytes were counted
		return
	}
	f.add("upload_s", c.UploadSeconds)
	f.add("up_mb", float64(c.Up)/megabyte)
	f.add("down_mb", float64(c.Down)/megabyte)
	f.add("query_down_mb", float64(c.QueryDown)/megabyte)
	f.add("up_of_bound", float64(c.Up)/megabyte/(1.5*u+1))
	f.add("down_of_bound", float64(c.Down)/megabyte/(2*d+1))
	f.add("down_of_bound "+string(c.Shape), float64(c.Down)/megabyte/(2*d+1))
}

// compareOutside sets each reading from outside beside the stations' own gauges of the half minute that it covers.
func (r *record) compareOutside() (lines []string) {
	const covers = 30 // seconds
	for _, o := range r.outside {
		f, during := figures{}, ""
		for _, step := range r.steps {
			for _, u := range r.usage[step] {
				machine := figures{}
				for _, g := range u.Gauges {
					if ago := o.At.Unix() - g.At; u.Station && ago >= 0 && ago < covers {
						machine.add("own", g.Own)
						machine.add("busy", g.Busy)
						during = step
					}
				}
				for name, s := range machine.spreads() {
					f.add(name, s.Mean)
				}
			}
		}
		line := fmt.Sprintf("At %s the host gave the median machine %g%% of CPU and %g%% of memory. ", o.At.Format(time.TimeOnly), o.CPU, o.Memory)
		if inside := f.spreads(); during == "" {
			line += "No timed step has gauges of that time."
		} else {
			line += fmt.Sprintf("In %s, the median station's machine was %.0f%% busy by its own count, and the station took %.0f%%. So the network and the host took %.0f%% of a core.",
				during, inside["busy"].P50, inside["own"].P50, o.CPU-inside["own"].P50)
		}
		lines = append(lines, line)
	}
	return lines
}
