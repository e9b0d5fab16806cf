package custody

import (
	"slices"
	"sync"

	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A Diff reads all that a root's top tree adds to the one before. It leaves what it found for the root's listing, which
// then reads no node of that tree, and looks up only the changed segments that may be this station's.
// A root that has no such diff, or lacks a segment, is walked.

// maxDiffed bounds the diffs and their segments, of 40 bytes each. Forgetting costs one walk of a top tree.
const maxDiffed = 1 << 19

// A topDiff is what a top tree adds to another. The store held all those nodes.
type topDiff struct {
	top, base chunk.Hash
	// segments leaves out only those that were other stations' by a pinned anchor, as they are until the placement changes.
	segments []addedSegment
}

type addedSegment struct {
	hash   chunk.Hash
	anchor member.KeyHash
}

// topDiffs is safe for concurrent use.
type topDiffs struct {
	mu    sync.Mutex
	byTop map[chunk.Hash]topDiff
	size  int
}

func (d *topDiffs) add(top, base chunk.Hash, segments []prolly.Subtree) {
	diff := topDiff{top, base, make([]addedSegment, len(segments))}
	for i, seg := range segments {
		diff.segments[i] = addedSegment{seg.Hash, member.HashKey(seg.Anchor)}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, known := d.byTop[top]; known || top == base {
		return
	}
	if d.byTop == nil || d.size > maxDiffed {
		d.byTop, d.size = map[chunk.Hash]topDiff{}, 0
	}
	d.byTop[top], d.size = diff, d.size+1+len(segments)
}

// advance uses up the diffs that lead to a top tree. It adds to whole each tree whose base is in it, and that lacks no segment.
func (d *topDiffs) advance(whole *hashSet, top chunk.Hash, lacks func(addedSegment) bool) {
	d.mu.Lock() // throughout, or a root whose diff has just been taken would be walked
	defer d.mu.Unlock()
	var chain []topDiff
	for diff, ok := d.byTop[top]; ok; diff, ok = d.byTop[diff.base] {
		delete(d.byTop, diff.top)
		chain, d.size = append(chain, diff), d.size-1-len(diff.segments)
	}
	for _, diff := range slices.Backward(chain) {
		if whole.has(diff.base) && !slices.ContainsFunc(diff.segments, lacks) {
			whole.add(diff.top)
		}
	}
}

func (j *job) lacksAdded(seg addedSegment) bool {
	return j.keepsAnchor(seg.anchor) && !j.HoldsWhole(seg.hash)
}
