package member

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/store/chunk"
)

// shore returns a roster with sites of the given sizes and repeatable ids. The
// first site's stations are the oldest.
func shore(sizes ...int) *Roster {
	statements := make(map[slot]*statement)
	for site, size := range sizes {
		for range size {
			n := len(statements)
			id := ID(chunk.Sum(fmt.Append(nil, n)))
			s := &statement{slot: slot{kindEntry, id}, member: Member{id, Station, id}, joined: int64(n), site: fmt.Sprint(site)}
			statements[s.slot] = s
		}
	}
	return newRoster(ID{}, statements)
}

func segmentKey(i int) []byte { return fmt.Appendf(nil, "durn:catalog:%08d", i) }

func perSite(r *Roster, ids []ID) map[string]int {
	counts := make(map[string]int)
	for _, id := range ids {
		counts[r.byID[id].Site]++
	}
	return counts
}

func TestRankListsEveryStationOnceAndSpreadsCustodians(t *testing.T) {
	for _, sizes := range [][]int{{}, {1}, {2}, {9}, {8, 1}, {8, 1, 1}, {3, 3, 3, 3}, {1, 1}, {60, 60, 1}} {
		r := shore(sizes...)
		for i := range 100 {
			rank, custodians := r.Rank(segmentKey(i)), r.Custodians(segmentKey(i))
			distinct := slices.Compact(slices.SortedFunc(slices.Values(rank), ID.Compare))
			if len(rank) != len(r.active) || len(distinct) != len(rank) || !slices.Equal(custodians, rank[:min(MinCopies, len(rank))]) {
				t.Fatalf("sites %v: rank %v, custodians %v", sizes, rank, custodians)
			}
			if len(perSite(r, custodians)) != min(MinCopies, len(sizes)) {
				t.Fatalf("sites %v: custodians in %v", sizes, perSite(r, custodians))
			}
		}
	}
}

// The limits are the share that the sites force on the fullest station, plus
// four standard deviations.
func TestPlacementIsBalanced(t *testing.T) {
	const keys = 12000
	for _, c := range []struct {
		sizes []int
		limit float64
	}{
		{[]int{250}, 1.35},
		{[]int{50, 50, 50, 50, 50}, 1.35},
		{[]int{84, 83, 83}, 1.35},
		{[]int{100, 60, 40, 30, 20}, 1.9},
		{[]int{150, 75, 25}, 4},
	} {
		r, held, fullest := shore(c.sizes...), make(map[ID]int), 0
		for i := range keys {
			for _, id := range r.Custodians(segmentKey(i)) {
				held[id]++
				fullest = max(fullest, held[id])
			}
		}
		ratio := float64(fullest) / (keys * MinCopies / 250)
		t.Logf("sites %v: the fullest station holds %.2fx the mean", c.sizes, ratio)
		if ratio > c.limit {
			t.Errorf("that is over %.2f", c.limit)
		}
	}
}

func TestGroupsAreFewAndEvenAtAnySize(t *testing.T) {
	for n := MinCopies; n < 400; n += 1 + n/16 {
		for _, sizes := range [][]int{{n}, {n / 2, (n + 1) / 2}, {n / 4, (n + 1) / 4, (n + 2) / 4, (n + 3) / 4}} {
			groups, load := shore(sizes...).placement.groups(), make([]int, n)
			for _, i := range slices.Concat(groups...) {
				load[i]++
			}
			mean := float64(MinCopies*len(groups)) / float64(n)
			if float64(slices.Max(load)) > 1.4*mean || slices.Min(load) == 0 || len(groups) > max(120, 2*n) {
				t.Errorf("sites %v: %d groups, and a station is in %d to %d", sizes, len(groups), slices.Min(load), slices.Max(load))
			}
		}
	}
}

// A change can't cost less than one station's share. Nothing here is random, so
// the limits are a tenth above what a join, a retirement and a replacement move.
func TestAChangeMovesAFewShares(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		sizes  []int
		limits []float64
	}{
		{[]int{7}, []float64{1, 1.2, 1.8}},
		{[]int{5, 5, 5, 5}, []float64{1.8, 2.2, 2.4}},
		{[]int{50, 50, 50, 50, 51}, []float64{7.4, 4.5, 5.1}},
	} {
		r := shore(c.sizes...)
		oldest, gone := r.active[0], without(r, r.active[0])
		for change, after := range []*Roster{withNewcomer(r, oldest.Site, dice), gone, withNewcomer(gone, oldest.Site, dice)} {
			if shares := moved(r, after, 10_000); shares > c.limits[change] {
				t.Errorf("sites %v: change %d moved %.1f shares", c.sizes, change, shares)
			}
		}
	}
}

// Readers ask the first five, so they find a key before its new group has fetched it.
func TestAKeyIsStillFoundWhenTheFleetGrows(t *testing.T) {
	before, after := shore(50, 50, 50), shore(50, 50, 51)
	for i := range 5000 {
		old := before.Custodians(segmentKey(i))
		if !slices.ContainsFunc(after.Rank(segmentKey(i))[:MinCopies+2], func(id ID) bool { return slices.Contains(old, id) }) {
			t.Fatalf("key %d is on none of the first five", i)
		}
	}
}

func TestAnyCustodianMayComeFirstOrSecond(t *testing.T) {
	r, orders := shore(3), map[[MinCopies]ID]int{}
	for i := range 6000 {
		orders[[MinCopies]ID(r.Custodians(segmentKey(i)))]++
	}
	if counts := slices.Collect(maps.Values(orders)); len(counts) != 6 || slices.Min(counts) < 900 {
		t.Errorf("the orders came up %v times", counts)
	}
}

func TestWitnessesOutliveAnyOneSite(t *testing.T) {
	for _, c := range []struct {
		sizes []int
		want  int
	}{
		{nil, 0}, {[]int{2}, 2}, {[]int{5}, 5}, {[]int{9}, 6}, {[]int{9, 9}, 6}, {[]int{3, 3}, 5}, {[]int{4, 2}, 6}, {[]int{1, 1, 1}, 3},
		{[]int{9, 1, 1}, 3}, {[]int{1, 1, 1, 1}, 4}, {[]int{9, 9, 1}, 5}, {[]int{2, 2, 2}, 6}, {[]int{9, 1, 1, 1}, 5},
		{[]int{1, 1, 1, 1, 1, 1}, 6}, {[]int{9, 9, 9, 9, 9, 9}, 6},
	} {
		r := shore(c.sizes...)
		witnesses := r.Witnesses()
		if len(witnesses) != c.want || c.want > 0 && witnesses[0] != r.active[0].ID {
			t.Errorf("sites %v: witnesses %v", c.sizes, witnesses)
		}
		for site, lost := range perSite(r, witnesses) {
			// Of two sites, only one can be spared.
			if len(c.sizes) >= 3 && 2*lost >= len(witnesses) || len(c.sizes) == 2 && 2*lost == len(witnesses) {
				t.Errorf("sites %v: site %s has %d of %d witnesses", c.sizes, site, lost, len(witnesses))
			}
		}
	}
}
