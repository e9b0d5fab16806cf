package exchange

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A search for a root succeeds if anybody has answered, however long it then waits for the others, and a command may make several.
// So its end is mostly no progress. A word that the command has not heard before is, at the moment that it comes.

// promptAnswer is how long a search may go on without news, beyond its round trip, before that time counts as lost.
const promptAnswer = 400 * time.Millisecond

// A search is one call of Locate. Without a memory, as on another peer's behalf, it notes nothing.
type search struct {
	memory   *sync.Map // the command's
	watchdog *op.Watchdog
	moved    time.Time
}

// A word is what a root is, or that it was collected.
type word struct {
	root               chunk.Hash
	hearsay, collected bool
	by                 member.ID // who has collected it; zero for most witnesses
}

func (s *search) hear(ctx context.Context, from member.ID, answers []history.Named) {
	for _, n := range answers {
		if !saysWhatItIs(n) {
			continue
		}
		if !n.Collected || !n.Version.IsSettled() {
			s.note(ctx, word{root: n.Hash, hearsay: n.Hearsay})
		}
		if n.Collected { // of a commit, that is said for its base
			for _, base := range n.Version.Bases {
				s.note(ctx, word{base, n.Hearsay, true, from})
			}
		}
	}
}

// note reports whether a word is new. That gives the command time for what follows, but the search no more to wait for silent peers.
func (s *search) note(ctx context.Context, w word) (news bool) {
	if s.memory == nil {
		return false
	}
	_, old := s.memory.LoadOrStore(w, true)
	if !old {
		s.moved = time.Now()
		op.Moved(ctx)
	}
	return !old
}

// end charges a search that has found nothing to read for the time since the last news, unless that is only a moment more than is excused.
// Any other must leave the whole timeout to the fetch, which may have to wait for the same silent peers.
//
// The word that only a boat can have a root is progress even if it is old. The search for that boat, and the fetch from it,
// need their whole time, or the root would be called collected. For the same reason no answer is kept: a boat may miss one search.
func (s *search) end(found []history.Named, excused time.Duration) (charged bool) {
	leftToBoats := func(n history.Named) bool {
		return n.Collected && !n.Hearsay && n.Version.IsSettled() || !n.Collected && n.Hearsay
	}
	if s.memory == nil || slices.ContainsFunc(found, leftToBoats) {
		return false
	}
	retained := slices.ContainsFunc(found, func(n history.Named) bool { return !n.Collected })
	if charged = !retained && time.Since(s.moved) > excused+promptAnswer; charged {
		s.watchdog.GiveUp()
	} else {
		s.watchdog.BreakEven()
	}
	return charged
}
