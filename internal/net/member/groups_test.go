package member

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Stations that were set up together are likelier to fail together, so they must be no likelier to form a group.
func TestGroups_doNotFollowTheOrderOfJoining(t *testing.T) {
	stations, dice := slices.Clone(shore(fourSites(250)...).active), rand.New(rand.NewPCG(1, 2))
	for _, copies := range []int{MinCopies, MaxCopies} {
		before := newPlacement(stations, copies, false)
		for range 10 {
			dice.Shuffle(len(stations), func(i, j int) { stations[i], stations[j] = stations[j], stations[i] })
			after := newPlacement(stations, copies, false)
			same := func(i, j int) bool { return before.seats[i].id == after.seats[j].id }
			for g, group := range before.groups() {
				if !slices.EqualFunc(group, after.groups()[g], same) {
					t.Fatalf("with %d copies, group %d has other stations", copies, g)
				}
			}
		}
	}
}

// BenchmarkTenthDown gives the chances in journal/a-tenth-loses-power.md. Run it with -benchtime 20000x.
func BenchmarkTenthDown(b *testing.B) {
	const stations, down, sites, draws = 250, 25, 4, 50
	for _, order := range []string{"at_random", "sites_in_turn"} {
		b.Run(order, func(b *testing.B) {
			dice, seats := rand.New(rand.NewPCG(1, 2)), make([]seat, stations)
			var drawn, last, inARow float64
			for b.Loop() {
				for i := range seats {
					seats[i] = seat{seed: dice.Uint64(), site: i % sites}
				}
				if order == "at_random" {
					dice.Shuffle(stations, func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
				}
				groups := formGroups(seats, sites, MaxCopies)
				for range draws {
					place := dice.Perm(stations)
					drawn += percentOut(groups, func(i int) bool { return place[i] >= down }) / draws
				}
				last += percentOut(groups, func(i int) bool { return i < stations-down })
				for from := range stations - down + 1 {
					inARow += percentOut(groups, func(i int) bool { return i < from || i >= from+down }) / (stations - down + 1)
				}
			}
			b.ReportMetric(drawn/float64(b.N), "%drawn")
			b.ReportMetric(last/float64(b.N), "%last")
			b.ReportMetric(inARow/float64(b.N), "%in-a-row")
		})
	}
}

// percentOut is 100 if some group has no seat that is up, and otherwise 0.
func percentOut(groups [][]int, up func(seat int) bool) float64 {
	if slices.ContainsFunc(groups, func(group []int) bool { return !slices.ContainsFunc(group, up) }) {
		return 100
	}
	return 0
}
