package custody

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/station/custody/pace"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const (
	// listedAtOnce bounds the memory for each root's lacking segments, to about 4 MB.
	listedAtOnce = 4 * longestBatch
	// maxSeen bounds the nodes that are remembered. Forgetting costs one more walk of a top tree.
	maxSeen = 1 << 18
	// maxMarked bounds the marks that are, to about 35 MB.
	maxMarked = 1 << 19
	// longestRest is how long the listing of older roots gives way to calls at a time.
	longestRest = 2 * time.Second
)

// findings is what the listings of one round have found. With it, each costs what has changed since the last.
type findings struct {
	round     int
	seen      hashSet // nodes of top trees and logs under which all of the share is held
	diffs     topDiffs
	marked    hashSet // see foundWhole
	marksRead sync.Once
}

func (j *job) list(ctx context.Context) {
	began := time.Now()
	if j.Young && j.repair == nil {
		j.homes.Await(ctx)
	}
	if j.marksRead.Do(j.readMarks); j.seen.len() > maxSeen {
		j.seen.clear()
	}
	var wg sync.WaitGroup
	for i := range j.Shares {
		wg.Go(func() { j.listShare(ctx, &j.Shares[i]) })
	}
	if wg.Wait(); !j.Young && j.repair == nil {
		_ = pace.GiveWay(ctx, j.servingCalls, min(pace.Rest*time.Since(began), longestRest))
	}
}

func (j *job) listShare(ctx context.Context, sh *share.Share) {
	most := listedAtOnce
	if sh.AllOf {
		most = math.MaxInt
	}
	*sh = share.Share{Root: sh.Root, Base: sh.Base}
	named, _, err := history.Names{Store: j.store}.Get(sh.Root.Hash)
	if sh.Err = err; err != nil || j.noteIfGone(sh) {
		return
	}
	l, err := j.listLacking(ctx, j.x.Glancing(), sh.Root.Hash, most)
	if err == nil {
		l.noteWhole(&j.seen)
	}
	slices.SortFunc(l.segments, share.ByAnchor)
	sh.Root, sh.Age, sh.Segments, sh.More = cmp.Or(l.root, sh.Root), j.ageOf(named), l.segments, len(l.putOff) > 0
	sh.TopLost, sh.Err = errors.Is(err, op.ErrUnreachable), ofRoot(sh.Root, err)
}

// noteIfGone reports whether a share's root has been collected. All that is left to get is then its log.
func (j *job) noteIfGone(sh *share.Share) bool {
	if sh.Gone = j.db.IsCollected(sh.Root.Hash); sh.Gone {
		j.queueOldLog(sh.Root.Hash)
	}
	return sh.Gone
}

// A shortfall is what a walk of top trees and logs found to be lacking of this station's share.
type shortfall struct {
	root     history.Root
	segments []prolly.Subtree
	walked   []chunk.Hash
	putOff   []prolly.Subtree          // nodes that it left out, as it had listed enough
	parents  map[chunk.Hash]chunk.Hash // of those segments and nodes
}

// listLacking makes the store hold a root's chunk, log and top tree. It lists the segments to fetch, up to about most.
func (j *job) listLacking(ctx context.Context, from fetch.Reader, h chunk.Hash, most int) (l shortfall, err error) {
	root, err := history.LoadRoot(ctx, from, h)
	if err != nil {
		return l, err
	}
	j.diffs.advance(&j.seen, root.Top, j.lacksAdded)
	trees := append(history.Tree(root.Log), history.Tree(root.Top)...)
	l.root, l.parents = root, map[chunk.Hash]chunk.Hash{}
	enter := func(sub prolly.Subtree) bool {
		if sub.Anchor == nil && len(l.segments) >= most {
			l.putOff = append(l.putOff, sub)
			return false
		} else if sub.Anchor == nil {
			return !j.seen.has(sub.Hash) && (sub.Kind != prolly.Leaf || !j.store.Has(sub.Hash))
		}
		if j.keepsSegment(sub.Anchor) && !j.foundWhole(sub.Hash) {
			l.segments, l.parents[sub.Hash] = append(l.segments, sub), l.walked[len(l.walked)-1]
		}
		return false
	}
	err = prolly.Walk(ctx, from, trees, nil, enter, func(sub prolly.Subtree, node *prolly.Node) error {
		l.walked = append(l.walked, sub.Hash)
		if node.Kind() == prolly.Top && node.Level() > 1 {
			for _, child := range node.Children(sub) {
				l.parents[child.Hash] = sub.Hash
			}
		}
		return nil
	})
	j.metrics.walked.Add(float64(len(l.walked)))
	return l, err
}

// foundWhole is HoldsWhole, but remembers a mark while old roots are being listed, as seen does for the nodes above it.
// The versions of a top node list mostly the same segments, and each look-up may read the disk.
func (j *job) foundWhole(segment chunk.Hash) bool {
	if j.marked.has(segment) {
		return true
	} else if !j.store.Has(segment) || !j.HoldsWhole(segment) {
		return false
	}
	if j.marked.len() >= maxMarked {
		j.marked.clear()
	}
	j.marked.add(segment)
	return true
}

// readMarks tells foundWhole of as many marks as it has room for. Reading them in order costs a fraction of looking them up.
func (j *job) readMarks() {
	_ = j.EachWhole(func(segment chunk.Hash, _ int64) error { // the rest are looked up
		if j.marked.add(segment); j.marked.len() >= maxMarked/2 {
			return io.EOF
		}
		return nil
	})
}

// noteWhole adds to seen the nodes of a finished walk that are above none of the segments that are lacking,
// and none of the nodes that were put off.
func (l shortfall) noteWhole(seen *hashSet) {
	above := map[chunk.Hash]bool{}
	for _, seg := range slices.Concat(l.segments, l.putOff) {
		for h, ok := l.parents[seg.Hash]; ok && !above[h]; h, ok = l.parents[h] {
			above[h] = true
		}
	}
	for _, h := range l.walked {
		if !above[h] {
			seen.add(h)
		}
	}
}
