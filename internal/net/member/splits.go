package member

import (
	"math"
	"slices"
)

// A split that stays saves copying its rows to another group. But a range that grows would then stay on a few stations,
// which would fill up, and do all its building and serving. So two limits send a split to the group of its own hash.

const (
	// maxFamily is how many segments may have one home. They are mostly neighbours, so it bounds how much of a range
	// that calls crowd into can be on one group.
	maxFamily = 16
	// maxExcess is by how much of its share the splits that stayed may put a station over the others.
	maxExcess = 0.05
)

// A Split is a new anchor, and that of the segment from which it takes its rows. Parent is nil if most of those are new.
type Split struct{ Anchor, Parent []byte }

// A tally counts the entries of a map, pins aside. A nil one counts nothing.
type tally struct {
	byHome  map[KeyHash]int32
	byGroup []int
}

func (t *tally) count(e entry, n int) {
	if t != nil && !e.isPin() {
		group, _ := pickGroup(e.home, len(t.byGroup))
		t.byHome[e.home] += int32(n)
		t.byGroup[group] += n
	}
}

// PlaceSplits gives homes to the new anchors of an atlas of about so many segments. The first ones have the best chance to stay.
// An anchor that this peer knows already keeps its home. [Homes.TakePlaced] returns the new entries.
func (r *Roster) PlaceSplits(splits []Split, segments int) {
	h, groups := r.homes, r.placement.groups()
	if len(r.active) <= r.Copies() { // every station has everything, and hashes are more even once there are more
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.tally == nil || len(h.tally.byGroup) != len(groups) {
		h.tally = &tally{byHome: map[KeyHash]int32{}, byGroup: make([]int, len(groups))}
		h.each(HomeRange{}, func(e entry) { h.tally.count(e, 1) })
	}
	groupsOf := make([][]int, len(r.active))
	for g, seats := range groups {
		for _, seat := range seats {
			groupsOf[seat] = append(groupsOf[seat], g)
		}
	}
	isFull := func(seat int) bool { return h.hasExcess(groupsOf[seat], segments+len(splits)) }
	for _, s := range splits {
		e, known := h.find(HashKey(s.Anchor))
		if known {
			continue
		}
		parent, _ := h.find(HashKey(s.Parent))
		group, _ := pickGroup(parent.home, len(groups))
		if s.Parent != nil && int(h.tally.byHome[parent.home])+1 < maxFamily && !slices.ContainsFunc(groups[group], isFull) {
			e.home = parent.home
			h.placed = e.append(h.placed)
		}
		h.put(e)
	}
	select {
	case h.somePlaced <- struct{}{}:
	default:
	}
}

// hasExcess reports whether too many splits have stayed in a station's groups. In a small atlas, hashes alone give a
// station two standard deviations more than its share often enough, so that much is allowed.
func (h *Homes) hasExcess(groups []int, segments int) bool {
	stayed, part := 0, float64(len(groups))/float64(len(h.tally.byGroup))
	for _, g := range groups {
		stayed += h.tally.byGroup[g]
	}
	share := part * float64(segments)
	return float64(stayed)-part*float64(h.sum.Count) > max(maxExcess*share, 2*math.Sqrt(share))
}

// SomePlaced returns a channel that receives after [Roster.PlaceSplits]. It is for one goroutine.
func (h *Homes) SomePlaced() <-chan struct{} { return h.somePlaced }

// TakePlaced returns the encoded entries that this peer has made since the last call.
func (h *Homes) TakePlaced() (encoded []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	encoded, h.placed = h.placed, nil
	return encoded
}
