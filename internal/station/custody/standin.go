package custody

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/prolly"
)

// While only one custodian of a segment is up, a stand-in copies its new versions too. The copier does that as they come.
// But it misses those that came before the outage was noticed, or without their builder's name, and it tries each only
// once. So for as long as that many stations are down, the station goes over what the copier has done.

const (
	standInInterval = 5 * time.Second
	// unnoticed is how long before an outage is known a root may have missed its custodians, beyond the shore's lag.
	unnoticed = 20 * time.Second
)

type standIn struct {
	*Custodian
	trail []newRoot    // some heads, from the last that surely had its copies
	down  []member.ID  // at the last look
	done  history.Root // up to which it has stood in for those
}

// StandInLoop gives a second copy to the new segments that the copier has left on one disk.
func (cu *Custodian) StandInLoop(ctx context.Context) {
	s := standIn{Custodian: cu, trail: []newRoot{{Root: cu.newest()}}}
	if held := cu.Checkpoint(); len(held) > 0 {
		if root, err := history.LoadRoot(ctx, cu.store, held[0]); err == nil {
			s.trail[0].Root = root
		}
	}
	for op.Sleep(ctx, standInInterval) == nil {
		others := peers.Others(cu.x)
		down := without(others, peers.Up(cu.x, others))
		if !slices.Equal(down, s.down) {
			s.down, s.done = down, s.trail[0].Root
		}
		if copies := cu.roster().Copies(); len(down) < copies-1 || len(others) < copies || s.catchUp(ctx) {
			s.extendTrail()
		}
	}
}

func (s *standIn) extendTrail() {
	s.trail = append(s.trail, newRoot{Root: s.copier.last(), learned: time.Now()})
	for keep := unnoticed + s.x.Slack() + s.Lag(); len(s.trail) > 1 && time.Since(s.trail[1].learned) > keep; {
		s.trail = s.trail[1:]
	}
}

// catchUp reports whether the station has all that it must stand in for, as far as the copier has come.
func (s *standIn) catchUp(ctx context.Context) bool {
	root := s.copier.last()
	// If a tree has been collected, or is yet to come, there is nothing to go by. Later roots are still seen to.
	added, _ := prolly.AddedSegments(ctx, s.store, root.Top, s.done.Top, func(anchor []byte) bool {
		return !s.InCustody(anchor) && s.mustCopy(anchor)
	})
	held := func(seg prolly.Subtree) bool { return s.HoldsWhole(seg.Hash) }
	added = slices.DeleteFunc(added, held)
	for page := range slices.Chunk(added, copiedAtOnce) {
		s.copySegments(ctx, slices.Clone(page), s.sources)
	}
	if len(slices.DeleteFunc(added, held)) > 0 {
		return false
	}
	s.done = root
	return true
}

// mustCopy reports whether this station is a key's custodian or, while only one of those is up, their first stand-in that is.
// New segments would otherwise stay on one disk. A stand-in's copies go at a collection, once all the custodians have theirs.
func (cu *Custodian) mustCopy(key []byte) bool {
	roster, rank, up := cu.roster(), 0, 0
	for id := range roster.Order(key) {
		if rank++; id == cu.self {
			return rank <= roster.Copies() || up == 1
		} else if !cu.x.Health.Down(id) {
			up++
		}
		if rank >= roster.Copies() && up != 1 {
			break
		}
	}
	return false
}
