package member

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/chunk"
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
	for _, sizes := range [][]int{{}, {1}, {2}, {9}, {8, 1}, {8, 1, 1}, {3, 3, 3, 3}} {
		r := shore(sizes...)
		for i := range 100 {
			rank, custodians := r.Rank(segmentKey(i)), r.Custodians(segmentKey(i))
			distinct := slices.Compact(slices.SortedFunc(slices.Values(rank), ID.Compare))
			if len(rank) != len(r.active) || len(distinct) != len(rank) || !slices.Equal(custodians, rank[:min(Copies, len(rank))]) {
				t.Fatalf("sites %v: rank %v, custodians %v", sizes, rank, custodians)
			}
			if len(perSite(r, custodians)) != min(Copies, len(sizes)) {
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
		ratio := float64(fullest) / (keys * Copies / 250)
		t.Logf("sites %v: the fullest station holds %.2fx the mean", c.sizes, ratio)
		if ratio > c.limit {
			t.Errorf("that is over %.2f", c.limit)
		}
	}
}

func TestANewStationMovesOnlyItsOwnShare(t *testing.T) {
	before, after := shore(5, 5, 5, 5), shore(5, 5, 5, 6)
	newcomer := after.active[20].ID
	for i := range 1000 {
		old := before.Custodians(segmentKey(i))
		for _, id := range after.Custodians(segmentKey(i)) {
			if id != newcomer && !slices.Contains(old, id) {
				t.Fatalf("key %d moved between old stations", i)
			}
		}
	}
}

func TestWitnessesOutliveAnyOneSite(t *testing.T) {
	for _, c := range []struct {
		sizes []int
		want  int
	}{
		{nil, 0}, {[]int{2}, 2}, {[]int{9}, 5}, {[]int{9, 9}, 5}, {[]int{1, 1, 1}, 3}, {[]int{9, 1, 1}, 3},
		{[]int{1, 1, 1, 1}, 4}, {[]int{9, 9, 1}, 5}, {[]int{9, 1, 1, 1}, 5}, {[]int{9, 9, 9, 9, 9, 9}, 5},
	} {
		r := shore(c.sizes...)
		witnesses := r.Witnesses()
		if len(witnesses) != c.want || c.want > 0 && witnesses[0] != r.active[0].ID {
			t.Errorf("sites %v: witnesses %v", c.sizes, witnesses)
		}
		for site, lost := range perSite(r, witnesses) {
			if len(c.sizes) >= 3 && 2*lost >= len(witnesses) {
				t.Errorf("sites %v: site %s has %d of %d witnesses", c.sizes, site, lost, len(witnesses))
			}
		}
	}
}
