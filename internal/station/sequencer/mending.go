package sequencer

import (
	"slices"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// With a tenth of a large fleet down, a group or two have custodians on one side only. That is too small a flaw for a new
// drawing. But in a large epoch the whole other side stands in for them, and waits while it fetches that group's
// segments from two cores. And some station is its side's last custodian of two groups, and has twice the work of the others.
// So before a burst a few stations are lent to the other side, for as long as they are needed there. See journal/lent-custodians.md.

// At most one station in mostLent is lent. Sides that need more are left to a new drawing.
const mostLent = 25

type mending struct {
	asDrawn epoch.Sides  // with nobody lent
	mended  *epoch.Sides // that wait for the seals
}

// mend returns the sides for the large calls that are coming, or nil if those are the present ones. While an earlier large
// epoch is uncopied, its stand-ins have those segments, and a station that moved would take its own away.
func (s *Sequencer) mend() *epoch.Sides {
	coming := len(s.large.queue) > 0 || slices.ContainsFunc(s.uploads, func(u upload) bool { return s.now-u.heard <= uploadSilence })
	if s.Size() < member.LargeFleet || !coming || s.next != nil || len(s.script) > 0 || s.hasLargeFlights() {
		return nil
	}
	d := newDrawing(s.groupsToServe(), slices.DeleteFunc(slices.Clone(s.succession), func(id member.ID) bool {
		return s.fitnessOf(id) > spared || !s.stations[id].ready || s.stations[id].suspect > 0
	}))
	if d.flawOf(s.asDrawn); !d.lend(s.Size()/mostLent, s.self, s.Partner) {
		return nil
	}
	sides := d.sides(0, s.succession, s.asDrawn.OnSecond)
	moves := func(id member.ID) bool { return sides.OnSecond(id) != s.Sides.OnSecond(id) }
	if moves(s.self) || moves(s.Partner) || !slices.ContainsFunc(s.succession, moves) {
		return nil
	}
	sides.Number = s.newNumber()
	return &sides
}

// A strain counts the groups that lack a side although they have two workers, and the workers that are swamped.
type strain [2]int

func (d *drawing) strain() (s strain) {
	for g := range d.groups {
		if d.lacksSide(g) {
			s[0]++
		}
	}
	for i := range d.workers {
		if d.isSwamped(i) {
			s[1]++
		}
	}
	return s
}

func (d *drawing) lacksSide(g int) bool {
	return min(d.counts[g][0], d.counts[g][1]) == 0 && max(d.counts[g][0], d.counts[g][1]) > 1
}

// isSwamped reports whether the groups that have no other worker on its side come to 7/4 of a worker's even share.
func (d *drawing) isSwamped(i int) bool {
	alone := 0
	for _, g := range d.groupsOf[i] {
		if d.counts[g][sideOf(d.second[i])] == 1 {
			alone++
		}
	}
	return alone > 1 && 4*alone*len(d.workers)/2 >= 7*d.groups
}

// lend moves up to so many workers, each of which lessens the strain. It reports whether those are enough for the groups that lack a side.
func (d *drawing) lend(most int, stay ...member.ID) (enough bool) {
	members := make([][]int, d.groups)
	for i, groups := range d.groupsOf {
		for _, g := range groups {
			members[g] = append(members[g], i)
		}
	}
	for g := 0; g < d.groups && most >= 0; g++ {
		if d.lacksSide(g) && d.moveBest(members[g], stay) {
			most--
		}
	}
	for g := 0; g < d.groups && most > 0; g++ {
		if slices.ContainsFunc(members[g], d.isSwamped) && d.moveBest(members[g], stay) {
			most--
		}
	}
	return most >= 0
}

// moveBest moves the one of some workers that lessens the strain most, and reports whether any does.
func (d *drawing) moveBest(workers []int, stay []member.ID) bool {
	best, least := -1, d.strain()
	for _, i := range workers {
		d.move(i)
		if s := d.strain(); slices.Compare(s[:], least[:]) < 0 && !slices.Contains(stay, d.workers[i]) {
			best, least = i, s
		}
		d.move(i)
	}
	if best >= 0 {
		d.move(best)
	}
	return best >= 0
}
