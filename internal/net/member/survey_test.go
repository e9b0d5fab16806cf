package member

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

const surveySegments = 48_000

// BenchmarkPlacement gives the figures of journal/placement.md. Run it with -benchtime 1x.
func BenchmarkPlacement(b *testing.B) {
	for _, sizes := range [][]int{
		{7}, {16}, {9, 8, 8}, {47}, {34, 33, 33}, {250}, {84, 83, 83}, {50, 50, 50, 50, 50}, {100, 60, 40, 30, 20}, {150, 75, 25},
	} {
		for _, copies := range []int{MinCopies, MaxCopies} {
			b.Run(fmt.Sprint(sizes, copies), func(b *testing.B) { survey(b, withCopies(shore(sizes...), copies)) })
		}
	}
}

func survey(b *testing.B, r *Roster) {
	dice := rand.New(rand.NewPCG(1, 2))
	b.ReportMetric(fullest(r, dice, r.Copies()), "fullest")
	b.ReportMetric(fullest(r, dice, 1), "busiest")
	b.ReportMetric(float64(len(custodianSets(r, surveySegments))), "sets")
	for _, percent := range []int{2, 5, 10, 20} {
		b.ReportMetric(100*chanceOfOutage(r, dice, (percent*len(r.active)+50)/100), fmt.Sprintf("%%out@%d", percent))
	}
	const trials = 10
	var joined, retired, replaced float64
	for range trials {
		old := r.active[dice.IntN(len(r.active))]
		joined += moved(r, withNewcomer(r, old.Site, dice), surveySegments) / trials
		retired += moved(r, without(r, old), surveySegments) / trials
		replaced += moved(r, withNewcomer(without(r, old), old.Site, dice), surveySegments) / trials
	}
	b.ReportMetric(joined, "join")
	b.ReportMetric(retired, "retire")
	b.ReportMetric(replaced, "replace")
}

func withCopies(r *Roster, setting int) *Roster {
	return r.with([]*statement{{slot: slot{kind: kindCopies}, copies: setting, version: 1}})
}

func withNewcomer(r *Roster, site string, dice *rand.Rand) *Roster {
	var id ID
	for i := range id {
		id[i] = byte(dice.Uint32())
	}
	s := &statement{slot: slot{kindEntry, id}, member: Member{id, Station, id}, joined: int64(len(r.statements)), site: site}
	return r.with([]*statement{s})
}

func without(r *Roster, e Entry) *Roster {
	return r.with([]*statement{{slot: slot{kindRetire, e.Invite}}})
}

// fullest returns the greatest load against the mean, counting a segment for its
// first n custodians. Like real ones, the segments have exponential sizes.
func fullest(r *Roster, dice *rand.Rand, n int) float64 {
	load, total := map[ID]float64{}, 0.0
	for i := range surveySegments {
		size := dice.ExpFloat64()
		for _, id := range r.Custodians(segmentKey(i))[:n] {
			load[id], total = load[id]+size, total+size
		}
	}
	return slices.Max(slices.Collect(maps.Values(load))) * float64(len(r.active)) / total
}

// custodianSets returns the distinct sets of custodians, as places in the roster.
func custodianSets(r *Roster, segments int) [][MaxCopies]int {
	place, all := map[ID]int{}, map[[MaxCopies]int]bool{}
	for i, e := range r.active {
		place[e.ID] = i
	}
	for i := range segments {
		var t [MaxCopies]int
		for j, id := range r.Custodians(segmentKey(i)) {
			t[j] = place[id]
		}
		slices.Sort(t[:r.Copies()])
		all[t] = true
	}
	return slices.Collect(maps.Keys(all))
}

// chanceOfOutage is the chance that so many stations, drawn at random, are all the custodians of some segment.
func chanceOfOutage(r *Roster, dice *rand.Rand, down int) float64 {
	const trials = 10_000
	all, out := custodianSets(r, surveySegments), 0
	for range trials {
		order := dice.Perm(len(r.active))
		if slices.ContainsFunc(all, func(t [MaxCopies]int) bool {
			return max(order[t[0]], order[t[1]], order[t[2]], order[t[r.Copies()-1]]) < down
		}) {
			out++
		}
	}
	return float64(out) / trials
}

// moved returns how much must be copied after a change, in mean shares of one station.
func moved(before, after *Roster, segments int) float64 {
	copies := 0
	for i := range segments {
		old := before.Custodians(segmentKey(i))
		for _, id := range after.Custodians(segmentKey(i)) {
			if !slices.Contains(old, id) {
				copies++
			}
		}
	}
	return float64(copies*len(before.active)) / float64(before.Copies()*segments)
}
