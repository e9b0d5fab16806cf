//go:build linux

package scale

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"
)

// An offer is the load that a steady phase really put on the shore.
type offer struct {
	Planned int     `json:"planned"`
	Minutes float64 `json:"minutes"`
	Begun   int     `json:"begun_in_those"`
	// A late call is charged to the shore if its boat's previous call took over half of the time between the two,
	// and otherwise to the boat's preparation.
	LateByShore int `json:"late_by_shore"`
	LateByBoats int `json:"late_by_boats"`
	NeverBegun  int `json:"never_begun"`
	// FromDue is the seconds from when a call was due to its end.
	FromDue spread `json:"from_due_s"`
	// Saturated is the percentage of the boats' machines' gauges that were over 90% busy.
	Saturated float64 `json:"saturated_percent"`
}

func (s *stepSummary) addOffer(r *record, script script) {
	i := slices.IndexFunc(r.waves, func(w wave) bool { return w.Name == s.Name })
	if i < 0 || !strings.HasSuffix(s.Name, "/steady") {
		return
	}
	w, f := r.waves[i], figures{}
	timeOf := func(calls int) time.Duration { return script.Every * time.Duration(calls) / time.Duration(script.Rate) }
	o := &offer{Planned: w.Count, NeverBegun: w.Count, Minutes: float64(w.Count) / float64(script.Rate)}
	end, slack := s.Start.Add(timeOf(w.Count)), script.Every/30
	for _, c := range r.calls {
		if c.Step != s.Name || !c.large() || c.Began.IsZero() {
			continue
		}
		if o.NeverBegun--; c.Began.Before(end.Add(slack)) {
			o.Begun++
		}
		f.add("from due", c.ended().Sub(c.Due).Seconds())
		switch {
		case c.Began.Sub(c.Due) <= slack:
		case c.Due.Sub(c.Freed) < timeOf(len(w.Crew))/2:
			o.LateByShore++
		default:
			o.LateByBoats++
		}
	}
	for _, u := range r.usage[s.Name] {
		for _, g := range u.Gauges {
			if !u.Station && g.At <= end.Unix() {
				f.add("saturated", map[bool]float64{true: 100}[g.Busy > 90])
			}
		}
	}
	spreads := f.spreads()
	o.FromDue, o.Saturated, s.Offer = spreads["from due"], spreads["saturated"].Mean, o
}

func (o *offer) print(w io.Writer, script script) {
	atLeast(w, "minutes", o.Minutes, float64(script.steadyCalls(script.SteadyFor))/float64(script.Rate))
	atLeast(w, fmt.Sprintf("calls really offered a minute, of %d planned", script.Rate), float64(o.Begun)/o.Minutes, 200)
	fmt.Fprintf(w, "  of %d calls, %d began late as the boat's last call was slow, %d as its preparation was, and %d never began\n",
		o.Planned, o.LateByShore, o.LateByBoats, o.NeverBegun)
	bounded := "did not bound the load"
	switch {
	case o.Saturated > 25:
		bounded = "BOUNDED the load, or added to its times"
	case o.LateByBoats > 0:
		bounded = "had CPU to spare, so see keep_s for how long the shore took to send what the boats correct"
	}
	fmt.Fprintf(w, "  the boats' machines were over 90%% busy for %.0f%% of the time: they %s\n", o.Saturated, bounded)
	p99 := o.FromDue.measured().P99
	if o.NeverBegun*100 > o.Planned {
		fmt.Fprintf(w, "  of the calls that began, the p99 from when they were due is %.1f s\n", p99)
		p99 = math.NaN()
	}
	atMost(w, "p99 s, from when a call was due", p99, 45)
}
