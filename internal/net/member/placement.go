package member

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sync"
	"time"

	"tidewater/internal/store/chunk"
)

// MaxWitnesses is the most stations that vote on a root. A majority of six outlasts two that are down, as one of
// five does. But any two such majorities share two witnesses, so one that has forgotten unawares does no harm.
const MaxWitnesses = 6

// placement is the active stations, oldest first, in the form that ranking needs.
type placement struct {
	seats  []seat
	sites  int
	copies int
	groups func() [][]int // formed on first use, as most rosters are only merged
	// earlier is the groups for the other number of copies. It is nil unless the data may have been in those, and they differ widely.
	earlier func() [][]int
}

type seat struct {
	id   ID
	seed uint64
	site int // a station that names no site has one to itself
}

func newPlacement(stations []Entry, copies int, changed bool) placement {
	p := placement{seats: make([]seat, len(stations)), copies: copies}
	numbers := make(map[string]int)
	for i, e := range stations {
		site, known := numbers[e.Site]
		if !known || e.Site == "" {
			site, numbers[e.Site] = p.sites, p.sites
			p.sites++
		}
		p.seats[i] = seat{e.ID, binary.LittleEndian.Uint64(e.ID[:]), site}
	}
	p.groups = sync.OnceValue(func() [][]int { return formGroups(p.seats, p.sites, copies) })
	if other := MinCopies + MaxCopies - copies; changed && GroupCount(len(stations), other) != GroupCount(len(stations), copies) {
		p.earlier = sync.OnceValue(func() [][]int { return formGroups(p.seats, p.sites, other) })
	}
	return p
}

// appendGroup appends those of a group's seats that aren't listed yet. Each key
// has them in an order of its own, so that they share the building and serving,
// and so do the other two when one is down.
func appendGroup(listed, group []int, keyHash KeyHash) []int {
	turn := scramble(uint64(keyHash))
	for k := range group {
		if turn>>32&1 == 1 {
			k = len(group) - 1 - k
		}
		if i := group[(k+int(uint16(turn)))%len(group)]; !slices.Contains(listed, i) {
			listed = append(listed, i)
		}
	}
	return listed
}

// Custodians returns the first of Order, one for each copy.
func (r *Roster) Custodians(key []byte) []ID {
	keyHash := HashKey(key)
	ids := make([]ID, 0, r.Copies())
	for _, i := range appendGroup(make([]int, 0, MaxCopies), r.groupOf(keyHash), keyHash) {
		ids = append(ids, r.placement.seats[i].id)
	}
	return ids
}

// Groups returns every set of stations that are some keys' custodians.
func (r *Roster) Groups() (groups [][]ID) {
	for _, seats := range r.placement.groups() {
		ids := make([]ID, len(seats))
		for k, i := range seats {
			ids[k] = r.placement.seats[i].id
		}
		groups = append(groups, ids)
	}
	return groups
}

// Keeps reports whether a station is one of a key's custodians.
func (r *Roster) Keeps(id ID, key KeyHash) bool {
	return r.placement.lists(r.groupOf(key), id)
}

func (r *Roster) groupOf(key KeyHash) []int {
	groups := r.placement.groups()
	group, _ := pickGroup(r.homes.of(key), len(groups))
	return groups[group]
}

// ShareOf is equal in two rosters only if they give a station the same keys.
func (r *Roster) ShareOf(id ID) chunk.Hash {
	groups := r.placement.groups()
	isIn := make([]byte, len(groups))
	for g, seats := range groups {
		if r.placement.lists(seats, id) {
			isIn[g] = 1
		}
	}
	return chunk.Sum(isIn)
}

func (p placement) lists(seats []int, id ID) bool {
	return slices.ContainsFunc(seats, func(i int) bool { return p.seats[i].id == id })
}

// A Placement stands for where one peer takes keys to be kept. It means nothing to another.
type Placement struct {
	roster chunk.Hash
	moves  uint64
}

// Placement changes whenever the custodians of a run or of a pinned anchor may have. See [Homes.Pin].
func (r *Roster) Placement() Placement { return Placement{r.digest, r.homes.countMoves()} }

// Order yields all active stations in a key's order. First are its custodians,
// in different sites where there are any. Then come their stand-ins: the group
// that kept the key when the fleet was smaller or had another number of copies, and
// so may still hold it, and the rest from a place that the key picks.
func (r *Roster) Order(key []byte) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		seats, groups, keyHash := r.placement.seats, r.placement.groups(), HashKey(key)
		home := r.homes.of(keyHash)
		group, former := pickGroup(home, len(groups))
		first := appendGroup(make([]int, 0, 3*MaxCopies), groups[group], keyHash)
		if r.placement.earlier != nil { // one of them is enough, and readers ask only two stand-ins
			earlier := r.placement.earlier()
			was, _ := pickGroup(home, len(earlier))
			more := appendGroup(first, earlier[was], keyHash)
			first = more[:min(len(more), len(first)+1)]
		}
		if former >= 0 {
			first = appendGroup(first, groups[former], keyHash)
		}
		for _, i := range first {
			if !yield(seats[i].id) {
				return
			}
		}
		start, _ := bits.Mul64(uint64(keyHash), uint64(len(seats)))
		for k := range seats {
			if i := (int(start) + k) % len(seats); !slices.Contains(first, i) && !yield(seats[i].id) {
				return
			}
		}
	}
}

// Rank returns all of Order. The caller owns the result.
func (r *Roster) Rank(key []byte) []ID {
	return slices.AppendSeq(make([]ID, 0, len(r.active)), r.Order(key))
}

// Witnesses returns up to six stations, oldest first. With three sites or more,
// losing any one site leaves a majority of them, even if that takes having fewer.
func (r *Roster) Witnesses() []ID { return slices.Clone(r.witnesses) }

// SmallFleet is the most stations that a fleet may have for its sequencer to work like any other.
// In a larger one everybody is waiting for that station's core, so it is spared what others can do.
const SmallFleet = 24

// LargeFleet is the fewest stations of a fleet that gets Slack, and whose witnesses are spared from building.
const LargeFleet = 100

// Slack is how much longer than usual one station waits for another, before it takes that one for down or its data for lost. In a large
// fleet some busy station is silent for a few seconds in every burst, and to do its work again costs far more than to wait.
func Slack(stations int) time.Duration {
	if stations < LargeFleet {
		return 0
	}
	return 15 * time.Second
}

// Succession returns the active stations in the order in which they take over as sequencer: the witnesses, and then the rest by age.
// The caller must not change the slice.
func (r *Roster) Succession() []ID { return slices.Clip(r.succession) }

// after returns some stations, followed by all the others.
func (p placement) after(first []ID) []ID {
	ids := append(make([]ID, 0, len(p.seats)), first...)
	for _, s := range p.seats {
		if !slices.Contains(first, s.id) {
			ids = append(ids, s.id)
		}
	}
	return ids
}

func (p placement) witnesses() []ID {
	seats := p.firstWitnesses()
	if len(seats) == MaxWitnesses-1 {
		seats = p.withSixth(seats)
	}
	var ids []ID
	for _, s := range seats {
		ids = append(ids, s.id)
	}
	return ids
}

// firstWitnesses returns the first five witnesses, or as many as there can be.
func (p placement) firstWitnesses() []seat {
	if p.sites < 3 {
		return p.oldest(MaxWitnesses-1, MaxWitnesses)
	}
	for n := MaxWitnesses - 1; ; n-- {
		if seats := p.oldest(n, (n-1)/2); len(seats) == n {
			return seats
		}
	}
}

// withSixth adds the oldest station with which the witnesses still outlast each site that the five do.
// Five and six can both lose two, so a site that has just two gets no third.
func (p placement) withSixth(five []seat) []seat {
	taken := make([]int, p.sites)
	for _, s := range five {
		taken[s.site]++
	}
	for _, s := range p.seats {
		if taken[s.site] != 2 && !slices.Contains(five, s) {
			return append(five, s)
		}
	}
	return five
}

// oldest returns up to n stations, with at most perSite from any site.
func (p placement) oldest(n, perSite int) (seats []seat) {
	taken := make([]int, p.sites)
	for _, s := range p.seats {
		if len(seats) < n && taken[s.site] < perSite {
			taken[s.site]++
			seats = append(seats, s)
		}
	}
	return seats
}
