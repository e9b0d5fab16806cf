package member

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// Keys are kept by groups of three or four stations, and there are few groups: some key
// is out of reach only if a whole group is down. journal/placement.md has the figures.

// minGroups is enough to share the keys evenly among the stations of a small fleet.
const minGroups = 120

// GroupCount gives each station of a large fleet 3.75 groups of three on average, so that one with four is little over
// the mean, and few need a fifth. Groups of four stay as few as they can be while most stations are in two.
func GroupCount(stations, copies int) int {
	if copies == MinCopies {
		return max(minGroups, stations*5/4)
	}
	return max(minGroups, stations*2/5)
}

// pickGroup returns a home's group out of n. Each group beyond minGroups takes an
// equal part of the keys of all before it, and no other key moves (Lamping and
// Veach's jump hash). former is the group that it took this key from, or -1.
func pickGroup(home KeyHash, n int) (group, former int) {
	keyHash := uint64(home)
	group, former = int(keyHash%minGroups), -1
	for reach := uint64(minGroups); ; reach++ {
		keyHash = scramble(keyHash + reach)
		if reach = reach << 32 / (keyHash>>32 + 1); reach >= uint64(n) {
			return group, former
		}
		group, former = int(reach), group
	}
}

// scramble is SplitMix64's finaliser.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// A bid is how much a group and a seat want each other: lower is more. It depends
// on those two alone, so most groups stay as they are when other seats come and go.
type bid struct {
	score       uint64
	group, seat int
}

// A seating is groups being formed.
type seating struct {
	seats   []seat
	size    int // of a full group
	perSite int // the most that a group may have from one site

	groups [][]int // of seats
	open   []int   // the groups that aren't full
	load   []int   // by seat, how many groups it is in
	spent  []bool  // by seat, that no group will ever take it again
}

// formGroups forms groups of three, and then gives each a fourth seat if there are four copies. So a fleet that takes
// on a fourth copy, and keeps its number of groups, moves none of the first three.
func formGroups(seats []seat, sites, copies int) [][]int {
	s := seating{seats: seats, groups: make([][]int, GroupCount(len(seats), copies)), load: make([]int, len(seats))}
	if len(seats) == 0 {
		return s.groups
	}
	s.fill(MinCopies, max(1, MinCopies+1-sites))
	if copies > MinCopies {
		// A fourth site is worth having, but not at the price of putting the whole atlas on a site of one station.
		s.fill(copies, (copies+sites-1)/sites, max(2, copies+1-sites))
	}
	return s.groups
}

// fill brings the groups up to a size. It accepts bids, best first, as long as the seat has no more than its even share
// of groups; then again with one more for each seat, until all are full. It tries the limits for a site in turn, but
// only the first while the shares leave some group open in any case.
func (s *seating) fill(size int, perSite ...int) {
	s.size = min(size, len(s.seats))
	for g := range s.groups {
		s.open = append(s.open, g)
	}
	spent, places := make([]bool, len(perSite)*len(s.seats)), s.size*len(s.groups)
	for share := places / len(s.seats); len(s.open) > 0; share++ {
		for i, limit := range perSite {
			if i > 0 && share*len(s.seats) < places {
				break
			}
			s.perSite, s.spent = limit, spent[i*len(s.seats):]
			// Few bids are ever accepted, so they are listed and sorted a band at a time.
			for shift := bits.Len(uint(len(s.open))); shift >= 0; shift-- {
				s.accept(s.bids(share, math.MaxUint64>>shift), share)
			}
		}
	}
}

// bids lists, best first, those with a score up to limit that could be accepted now.
func (s *seating) bids(share int, limit uint64) (bids []bid) {
	for i, seat := range s.seats {
		if s.spent[i] || s.load[i] >= share {
			continue
		}
		s.spent[i] = !slices.ContainsFunc(s.open, func(g int) bool { return s.fits(g, i) })
		for _, g := range s.open {
			if score := scramble(seat.seed ^ scramble(uint64(g))); score <= limit && s.fits(g, i) {
				bids = append(bids, bid{score, g, i})
			}
		}
	}
	slices.SortFunc(bids, func(a, b bid) int { return cmp.Or(cmp.Compare(a.score, b.score), a.group-b.group, a.seat-b.seat) })
	return bids
}

func (s *seating) accept(bids []bid, share int) {
	for _, b := range bids {
		if s.load[b.seat] < share && s.fits(b.group, b.seat) {
			s.groups[b.group] = append(s.groups[b.group], b.seat)
			s.load[b.seat]++
		}
	}
	s.open = slices.DeleteFunc(s.open, func(g int) bool { return len(s.groups[g]) == s.size })
}

// fits reports whether group g can take seat i. Once false, it stays false.
func (s *seating) fits(g, i int) bool {
	neighbours := 0
	for _, j := range s.groups[g] {
		if s.seats[j].site == s.seats[i].site {
			neighbours++
		}
	}
	return len(s.groups[g]) < s.size && neighbours < s.perSite && !slices.Contains(s.groups[g], i)
}
