package exchange

import (
	"slices"
	"sync"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// While all custodians of a segment are down, every station that needs it searches for it, again and again, and each search
// is passed on to the boats in port. They pay for those bytes. So a station remembers for a while that a boat has none
// of such a segment. With its custodians away, the boat has hardly anywhere to get it.

const (
	denialLife = 30 * time.Second
	maxDenials = 1 << 16
)

type denial struct {
	boat  member.ID
	chunk chunk.Hash
}

// denials forgets all at once. The zero value is empty.
type denials struct {
	mu    sync.Mutex
	since time.Time
	known map[denial]bool
}

// hasDenied reports whether a boat has lately denied having each of some subtrees.
func (x *Exchange) hasDenied(boat member.ID, todo []prolly.Subtree) bool {
	d := &x.denials
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.since) > denialLife {
		d.known = nil
	}
	return !slices.ContainsFunc(todo, func(s prolly.Subtree) bool { return !d.known[denial{boat, s.Hash}] })
}

// noteDenied takes a boat's word that it has none of some subtrees.
func (x *Exchange) noteDenied(boat member.ID, todo []prolly.Subtree) {
	roster, d := x.Rosters.Roster(), &x.denials
	inTouch := func(id member.ID) bool { return id == x.Self.ID() || x.Node.Connected(id) && !x.Health.Down(id) }
	todo = slices.DeleteFunc(slices.Clone(todo), func(s prolly.Subtree) bool {
		return s.Anchor == nil || slices.ContainsFunc(roster.Custodians(s.Anchor), inTouch)
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range todo {
		if d.known == nil || len(d.known) >= maxDenials {
			d.known, d.since = map[denial]bool{}, time.Now()
		}
		d.known[denial{boat, s.Hash}] = true
	}
}
