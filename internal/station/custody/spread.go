package custody

import (
	"context"
	"slices"
	"sync"

	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

// In a large fleet, a station takes it that all will hear of a root which the witnesses know. That isn't so if they
// have it from this station's own list, by catching up: the others ask them only for recent roots. So a station
// whose list a witness has taken compares it with every other station, once.

// listTakenKey is set from when a witness asks for the list until all have been compared with it.
const listTakenKey = "station/list-taken"

type spreadState struct {
	mu    sync.Mutex
	taken int                // how often, since this station started
	told  map[member.ID]bool // since the last time; nil if nothing is owed, or the note has yet to be read
}

// noteListTaken is called before a station is sent the list of roots. A disk that fails must not keep that station from catching up.
func (st *stocktaker) noteListTaken(by member.ID) {
	if !st.offersRoots() || !slices.Contains(st.roster().Witnesses(), by) {
		return
	}
	s := &st.inventory.spread
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken, s.told = s.taken+1, map[member.ID]bool{}
	if _, noted, _ := st.store.Meta(listTakenKey); !noted {
		var b chunk.Batch
		b.Set(listTakenKey, []byte{1})
		_ = st.store.Save(&b)
	}
}

// offersRoots reports whether this station must tell the others of its roots, as they don't ask it.
func (st *stocktaker) offersRoots() bool {
	return st.inLargeFleet() && !slices.Contains(st.roster().Witnesses(), st.self)
}

// untold returns the stations that have yet to be compared with the list.
func (st *stocktaker) untold() []member.ID {
	s := &st.inventory.spread
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.told == nil || !st.offersRoots() {
		return nil
	}
	return slices.DeleteFunc(peers.Others(st.x), func(id member.ID) bool { return s.told[id] })
}

// spreadRoots reports whether every station that is up has heard of all the roots that a witness may have taken from this one.
func (st *stocktaker) spreadRoots(ctx context.Context) (done bool) {
	s := &st.inventory.spread
	s.mu.Lock()
	if _, noted, _ := st.store.Meta(listTakenKey); noted && s.told == nil {
		s.told = map[member.ID]bool{}
	}
	taken, owed := s.taken, s.told != nil
	left := slices.DeleteFunc(peers.Others(st.x), func(id member.ID) bool { return s.told[id] })
	s.mu.Unlock()
	if !owed {
		return true
	}
	// One that can't store the roots will ask the witnesses for them at once, which is of no use until those have them.
	ask, up := st.askKeeps, peers.Up(st.x, left)
	if st.mostWitnesses(func(id member.ID) bool { return !slices.Contains(left, id) }) {
		ask = st.askAnyKeeps
	}
	told := st.tellRoots(ctx, slices.Clone(up), ask)

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.taken != taken {
		return false
	}
	if len(told) == len(left) {
		var b chunk.Batch
		b.Delete(listTakenKey)
		_ = st.store.Apply(&b) // if the note stays, this is only done again
		s.told = nil
	} else if s.told != nil {
		for _, id := range told {
			s.told[id] = true
		}
	}
	return len(told) == len(up)
}

// tellRoots gives stations the retained roots that they have not heard of, and returns those that answered each time.
func (st *stocktaker) tellRoots(ctx context.Context, ids []member.ID, ask func(context.Context, []member.ID, keepsRequest) map[member.ID]keepsAnswer) []member.ID {
	roots, err := st.shoreRoots()
	if len(ids) == 0 || err != nil {
		return nil
	}
	// After a loss of power everywhere all stations ask each other, and nearly all have the same.
	var alike []member.ID
	sums := ask(ctx, slices.Clone(ids), keepsRequest{Retained: sumHashes(hashesOf(roots))})
	ids = slices.DeleteFunc(ids, func(id member.ID) bool {
		a, answered := sums[id]
		if a.Alike {
			alike = append(alike, id)
		}
		return a.Alike || !answered
	})
	for batch := range slices.Chunk(hashesOf(roots), holdsBatch) {
		answers := ask(ctx, ids, keepsRequest{Roots: batch})
		ids = slices.DeleteFunc(ids, func(id member.ID) bool { _, answered := answers[id]; return !answered })
		lacking := slices.DeleteFunc(slices.Clone(ids), func(id member.ID) bool { return len(answers[id].Unknown) == 0 })
		var take []listedRoot
		for i, h := range batch {
			if !slices.ContainsFunc(lacking, func(id member.ID) bool { _, unknown := slices.BinarySearch(answers[id].Unknown, i); return unknown }) {
				continue
			}
			if listed, ok := st.listed(ctx, h); ok {
				take = append(take, listed)
			}
		}
		took := ask(ctx, lacking, keepsRequest{Take: take})
		ids = slices.DeleteFunc(ids, func(id member.ID) bool { _, ok := took[id]; return !ok && slices.Contains(lacking, id) })
	}
	return append(ids, alike...)
}
