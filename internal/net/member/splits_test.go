package member

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// A growingAtlas is the anchors of an atlas, in which every segment of a part is as likely to split as any other.
type growingAtlas struct {
	*Roster
	dice          *rand.Rand
	hot, cold     [][]byte
	splits, moved int
}

// newAtlas returns one whose segments are placed by their hashes. One in fifty is hot.
func newAtlas(r *Roster, segments int) *growingAtlas {
	r.homes = newHomes()
	a := &growingAtlas{Roster: r, dice: rand.New(rand.NewPCG(1, 2))}
	for i := range segments {
		a.cold = append(a.cold, segmentKey(i))
	}
	a.hot, a.cold = slices.Clone(a.cold[:segments/50]), a.cold[segments/50:]
	return a
}

func (a *growingAtlas) size() int { return len(a.hot) + len(a.cold) }

// grow makes it some times larger. A share of the splits are in the hot part, if that is above its share of the segments.
func (a *growingAtlas) grow(times, hotShare float64) {
	a.splits, a.moved = 0, 0
	for target := int(times * float64(a.size())); a.size() < target; {
		var splits []Split
		for range 1 + a.size()/100 {
			part := &a.cold
			if a.dice.Float64() < max(hotShare, float64(len(a.hot))/float64(a.size())) {
				part = &a.hot
			}
			s := Split{Anchor: segmentKey(a.size()), Parent: (*part)[a.dice.IntN(len(*part))]}
			splits, *part = append(splits, s), append(*part, s.Anchor)
		}
		a.PlaceSplits(splits, a.size())
		a.splits, a.moved = a.splits+len(splits), a.moved+len(splits)-len(a.homes.TakePlaced())/entryBytes
	}
}

// fullest returns the greatest load of some segments against the mean. Like real ones, they have exponential sizes.
func (a *growingAtlas) fullest(parts ...[][]byte) float64 {
	load, total := map[ID]float64{}, 0.0
	for _, anchor := range slices.Concat(parts...) {
		size := a.dice.ExpFloat64()
		for _, id := range a.Custodians(anchor) {
			load[id], total = load[id]+size, total+size
		}
	}
	return slices.Max(slices.Collect(maps.Values(load))) * float64(len(a.active)) / total
}

// Nothing here is random, so the limits are a little above the figures of journal/splits-stay.md.
func TestPlaceSplits_FewMoveAndStationsStayEven(t *testing.T) {
	for _, c := range []struct {
		name                       string
		stations, segments         int
		times, hotShare            float64
		moved, fullest, fullestHot float64
	}{
		{"even", 250, 48_000, 2, 0, 0.02, 1.2, 2.1},
		{"hot", 250, 48_000, 2, 0.5, 0.17, 1.2, 1.5},
		{"small", 16, 50, 20, 0, 0.32, 1.2, 5},
	} {
		t.Run(c.name, func(t *testing.T) {
			a := newAtlas(withCopies(shore(fourSites(c.stations)...), CopiesBySize), c.segments)
			a.grow(c.times, c.hotShare)
			moved, fullest, fullestHot := float64(a.moved)/float64(a.splits), a.fullest(a.hot, a.cold), a.fullest(a.hot)
			if moved > c.moved || fullest > c.fullest || fullestHot > c.fullestHot {
				t.Errorf("%.2f of the splits moved; a station has %.2f of the mean, and %.2f of the hot part", moved, fullest, fullestHot)
			}
		})
	}
}

func TestPlaceSplits_AnAnchorKeepsItsFirstHome(t *testing.T) {
	a, byHash := newAtlas(shore(40), 0), shore(40)
	parent, stays, fresh, seen := segmentKey(0), segmentKey(1), segmentKey(2), segmentKey(3)
	a.homes.Pin(HashKey(seen))
	before := a.Placement()
	a.PlaceSplits([]Split{{stays, parent}, {fresh, nil}, {seen, parent}}, 1000)
	a.PlaceSplits([]Split{{stays, seen}, {fresh, parent}}, 1000)
	group := func(r *Roster, key []byte) []ID {
		return slices.SortedFunc(slices.Values(r.Custodians(key)), ID.Compare)
	}
	for _, c := range [][2][]byte{{stays, parent}, {fresh, fresh}, {seen, seen}} {
		if !slices.Equal(group(a.Roster, c[0]), group(byHash, c[1])) {
			t.Errorf("%s is not in the group of %s", c[0], c[1])
		}
	}
	if grown := withNewcomer(a.Roster, "", a.dice); !slices.Equal(group(grown, stays), group(grown, parent)) || a.Placement() != before {
		t.Error("a new roster has parted a split from its segment, or placing has changed the placement")
	}
}
