package member

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	// Copies is the number of custodians of a segment or a run.
	Copies = 3

	maxWitnesses = 5
)

// placement is the active stations, oldest first, in the form that ranking needs.
type placement struct {
	seats []seat
	sites int
}

type seat struct {
	id   ID
	seed uint64
	site int // a station that names no site has one to itself
}

func newPlacement(stations []Entry) placement {
	p := placement{seats: make([]seat, len(stations))}
	numbers := make(map[string]int)
	for i, e := range stations {
		site, known := numbers[e.Site]
		if !known || e.Site == "" {
			site, numbers[e.Site] = p.sites, p.sites
			p.sites++
		}
		p.seats[i] = seat{e.ID, binary.LittleEndian.Uint64(e.ID[:]), site}
	}
	return p
}

// A bid is a seat's place in the order for one key: lower is earlier.
type bid struct {
	score uint64
	seat  int
}

// score scrambles the key's hash and the seat's seed with SplitMix64's finaliser.
func (s *seat) score(keyHash uint64) uint64 {
	x := keyHash ^ s.seed
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// custodians appends the seats that keep a key: each is the best bidder of the
// sites not yet used, or of all the rest once every site is.
func (p placement) custodians(chosen []int, keyHash uint64) []int {
	for len(chosen) < min(Copies, len(p.seats)) {
		best := bid{seat: -1}
		for i := range p.seats {
			score := p.seats[i].score(keyHash)
			if (best.seat < 0 || score < best.score) && p.mayJoin(chosen, i) {
				best = bid{score, i}
			}
		}
		chosen = append(chosen, best.seat)
	}
	return chosen
}

func (p placement) mayJoin(chosen []int, i int) bool {
	for _, c := range chosen {
		if c == i || len(chosen) < p.sites && p.seats[c].site == p.seats[i].site {
			return false
		}
	}
	return true
}

// Custodians returns the first three of Rank, much faster.
func (r *Roster) Custodians(key []byte) []ID {
	ids := make([]ID, 0, Copies)
	for _, i := range r.placement.custodians(make([]int, 0, Copies), xxh3.Hash(key)) {
		ids = append(ids, r.placement.seats[i].id)
	}
	return ids
}

// Rank returns all active stations in the key's rendezvous order, the first
// three in different sites where there are any. The caller owns the result.
func (r *Roster) Rank(key []byte) []ID {
	p, keyHash := r.placement, xxh3.Hash(key)
	first := p.custodians(make([]int, 0, Copies), keyHash)
	rest := make([]bid, 0, len(p.seats))
	for i := range p.seats {
		if !slices.Contains(first, i) {
			rest = append(rest, bid{p.seats[i].score(keyHash), i})
		}
	}
	slices.SortFunc(rest, func(a, b bid) int {
		if a.score != b.score {
			return cmp.Compare(a.score, b.score)
		}
		return a.seat - b.seat
	})
	ids := make([]ID, 0, len(p.seats))
	for _, i := range first {
		ids = append(ids, p.seats[i].id)
	}
	for _, b := range rest {
		ids = append(ids, p.seats[b.seat].id)
	}
	return ids
}

// Witnesses returns up to five stations, oldest first. With three sites or
// more, losing any one site leaves a majority of them, even if that takes
// having fewer than five.
func (r *Roster) Witnesses() []ID { return slices.Clone(r.witnesses) }

func (p placement) witnesses() []ID {
	if p.sites < 3 {
		return p.oldest(maxWitnesses, maxWitnesses)
	}
	for n := maxWitnesses; ; n-- {
		if ids := p.oldest(n, (n-1)/2); len(ids) == n {
			return ids
		}
	}
}

// oldest returns up to n stations, with at most perSite from any site.
func (p placement) oldest(n, perSite int) []ID {
	var ids []ID
	taken := make([]int, p.sites)
	for _, s := range p.seats {
		if len(ids) < n && taken[s.site] < perSite {
			taken[s.site]++
			ids = append(ids, s.id)
		}
	}
	return ids
}
