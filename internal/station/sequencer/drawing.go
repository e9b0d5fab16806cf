package sequencer

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// Each side builds every segment, so it should have half the stations, and a custodian in every group. With three
// sites that is easy: one site goes on each side, and the third is shared. Otherwise some groups of three always fall
// on one side, and a search makes those few.

// shuffles is how many starts the search makes beyond the sides as they are, and the order of the sites.
const shuffles = 4

// A drawing is some stations that are to do the work, on two sides.
type drawing struct {
	workers  []member.ID
	groupsOf [][]int // by worker
	groups   int

	second []bool   // by worker
	counts [][2]int // by group, its workers on each side
}

func newDrawing(groups [][]member.ID, workers []member.ID) *drawing {
	d := &drawing{workers: workers, groupsOf: make([][]int, len(workers)), second: make([]bool, len(workers))}
	places := map[member.ID]int{}
	for i, id := range workers {
		places[id] = i
	}
	for _, group := range groups {
		for _, id := range group {
			if i, works := places[id]; works {
				d.groupsOf[i] = append(d.groupsOf[i], d.groups)
			}
		}
		d.groups++
	}
	return d
}

func sideOf(second bool) int {
	if second {
		return 1
	}
	return 0
}

// set puts the workers on their sides.
func (d *drawing) set(second func(i int) bool) {
	d.counts = make([][2]int, d.groups)
	for i := range d.workers {
		d.second[i] = second(i)
		for _, g := range d.groupsOf[i] {
			d.counts[g][sideOf(d.second[i])]++
		}
	}
}

// split is set for two halves of the workers in some order.
func (d *drawing) split(order []int) {
	second := make([]bool, len(order))
	for _, i := range order[(len(order)+1)/2:] {
		second[i] = true
	}
	d.set(func(i int) bool { return second[i] })
}

// So many groups of three and one count as one that lacks a side. Their lone custodians can pass no work on, however slow they are.
const lopsidedEach = 4

// flaw is about how much of the work is done badly, in groups: by stand-ins, by lone custodians, or by a side that is too small.
func (d *drawing) flaw() (groups int) {
	lopsided := 0
	for _, c := range d.counts {
		if min(c[0], c[1]) == 0 {
			groups++
		} else if max(c[0], c[1]) > min(c[0], c[1])+1 {
			lopsided++
		}
	}
	groups += lopsided / lopsidedEach
	lead := 0
	for _, second := range d.second {
		lead += 2*sideOf(second) - 1
	}
	return groups + d.groups*max(lead, -lead)/max(len(d.workers), 1)/2
}

// flawOf puts the workers on some sides, and returns the flaw of those.
func (d *drawing) flawOf(sides epoch.Sides) int {
	d.set(func(i int) bool { return sides.OnSecond(d.workers[i]) })
	return d.flaw()
}

// cost is what the search lowers. A group that lacks a side counts most, and then one that is uneven.
func cost(c [2]int) int {
	if uneven := (c[0] - c[1]) * (c[0] - c[1]); min(c[0], c[1]) > 0 {
		return uneven
	}
	return 32
}

// gain returns how much the cost falls if a worker changes sides.
func (d *drawing) gain(i int) (gain int) {
	from := sideOf(d.second[i])
	for _, g := range d.groupsOf[i] {
		c := d.counts[g]
		c[from], c[1-from] = c[from]-1, c[1-from]+1
		gain += cost(d.counts[g]) - cost(c)
	}
	return gain
}

func (d *drawing) move(i int) (gain int) {
	gain, from := d.gain(i), sideOf(d.second[i])
	for _, g := range d.groupsOf[i] {
		d.counts[g][from]--
		d.counts[g][1-from]++
	}
	d.second[i] = !d.second[i]
	return gain
}

// swap exchanges a worker for the best of the other side, and reports whether that was worth it.
func (d *drawing) swap(i int) bool {
	gain, best, most := d.move(i), -1, 0
	for k := range d.workers {
		if k != i && d.second[k] == d.second[i] && gain+d.gain(k) > most {
			best, most = k, gain+d.gain(k)
		}
	}
	if best < 0 {
		d.move(i)
	} else {
		d.move(best)
	}
	return best >= 0
}

func (d *drawing) improve() {
	for better := true; better; {
		better = false
		for i := range d.workers {
			better = d.swap(i) || better
		}
	}
}

// search finds good sides, and keeps near to the present ones if those do as well. There must be two workers.
func (d *drawing) search(roster epoch.Roster, present epoch.Sides) {
	order := make([]int, len(d.workers))
	for i := range order {
		order[i] = i
	}
	var best []bool
	least, dice := 0, rand.New(rand.NewPCG(1, 1))
	for start := 0; start < 2+shuffles && (best == nil || least > 0); start++ {
		switch start {
		case 0:
			slices.SortStableFunc(order, func(a, b int) int {
				return sideOf(present.OnSecond(d.workers[a])) - sideOf(present.OnSecond(d.workers[b]))
			})
		case 1:
			slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(roster.SiteOf(d.workers[a]), roster.SiteOf(d.workers[b])) })
		default:
			dice.Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
		}
		d.split(order)
		if d.improve(); best == nil || d.flaw() < least {
			best, least = slices.Clone(d.second), d.flaw()
		}
	}
	d.set(func(i int) bool { return best[i] })
}

// shortSide reports whether a station that is no worker is wanted more on the second side, by its groups. Otherwise it stays.
func (d *drawing) shortSide(groups [][]member.ID, id member.ID, stay bool) (second bool) {
	lead := 0
	for g, group := range groups {
		if slices.Contains(group, id) {
			lead += d.counts[g][0] - d.counts[g][1]
		}
	}
	return lead > 0 || lead == 0 && stay
}

// sides returns the drawing. The caller places the stations that do no work.
func (d *drawing) sides(number uint64, all []member.ID, onSecond func(member.ID) bool) epoch.Sides {
	var second []member.ID
	for _, id := range all {
		if i := slices.Index(d.workers, id); i >= 0 && d.second[i] || i < 0 && onSecond(id) {
			second = append(second, id)
		}
	}
	return epoch.NewSides(number, second)
}
