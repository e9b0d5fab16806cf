package custody

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// These are the tasks that get a station's segments. Each step of package share says what it must do.

const (
	// A batch of segments costs two round trips and a flush of the disk, however little it holds. So it has leastBatch
	// segments, and then more while it has under batchEntries entries, up to longestBatch.
	leastBatch   = 32
	batchEntries = 1 << 15
	longestBatch = 2048
	// rootsAtOnce is how many roots are fetched together. Each takes a few round trips and little else.
	rootsAtOnce = 16
)

func (j *job) diff(ctx context.Context) {
	j.x.AwaitTops(ctx)
	for i, sh := range j.Shares {
		var err error
		if !j.store.Has(sh.Root.Hash) {
			continue
		} else if j.Shares[i].Segments, err = j.toCopy(ctx, sh); err != nil && j.fetchTop(ctx, sh.Base, sh.Root) == nil {
			j.Shares[i].Segments, _ = j.toCopy(ctx, sh) // a listing reports a tree that can't be read even now
		}
	}
}

// toCopy lists what this station must copy of the segments that a root has and its base lacks. One whose builder
// isn't known has not just been built. The station is then catching up, and checks all that it fetches.
func (j *job) toCopy(ctx context.Context, sh share.Share) ([]prolly.Subtree, error) {
	segments, err := prolly.AddedSegments(ctx, j.store, sh.Root.Top, sh.Base.Top, func(anchor []byte) bool {
		return !j.homes.Pinned(member.HashKey(anchor)) || j.mustCopy(anchor)
	})
	if err == nil {
		j.diffs.add(sh.Root.Top, sh.Base.Top, segments)
	}
	return slices.DeleteFunc(segments, func(seg prolly.Subtree) bool {
		return !j.mustCopy(seg.Anchor) || j.x.Builders.Of(seg.Anchor) == nil || j.HoldsWhole(seg.Hash)
	}), err
}

// mustCopy reports whether this station is a key's custodian or, while only one of those is up, their first stand-in that is.
// New segments would otherwise stay on one disk. A stand-in's copies go at a collection, once all the custodians have theirs.
func (j *job) mustCopy(key []byte) bool {
	roster, rank, up := j.roster(), 0, 0
	for id := range roster.Order(key) {
		if rank++; id == j.self {
			return rank <= roster.Copies() || up == 1
		} else if !j.x.Health.Down(id) {
			up++
		}
		if rank >= roster.Copies() && up != 1 {
			break
		}
	}
	return false
}

// A large root is published while the lowest nodes of its top tree are only on its sequencer. They usually come by the
// broadcast a moment later. If the sequencer is lost first, the next one makes them again, by a replay from an older root.

// fetchTop asks the likely holders for what a root's top tree adds to an older one's.
func (ba *base) fetchTop(ctx context.Context, older, root history.Root) error {
	return ba.x.Glancing().RefreshBeside(ctx, history.Tree(older.Top), history.Tree(root.Top), fetch.Top, ba.host.SourcesOfRoots()...)
}

// TopLost is fetchTop, and reports whether they all lack some of that.
func (ba *base) TopLost(ctx context.Context, older, root history.Root) bool {
	err := ba.fetchTop(ctx, older, root)
	return errors.Is(err, op.ErrUnreachable) && !errors.Is(err, exchange.ErrLate)
}

func (j *job) copy(ctx context.Context) {
	var deadline time.Time
	if j.GiveWay != 0 {
		deadline = j.began.Add(j.GiveWay)
	}
	if j.Step == share.Rescue {
		j.leaveOut(func(seg prolly.Subtree) bool { return !slices.ContainsFunc(j.x.Builders.Of(seg.Anchor), j.isLost) })
	}
	j.Copy(ctx, j.Shares, deadline, func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.machine.Moved(time.Since(j.began), j.ID)
	})
	if j.Step == share.Rescue {
		j.leaveOut(func(seg prolly.Subtree) bool { return j.HoldsWhole(seg.Hash) })
	}
}

// leaveOut takes some segments from the shares.
func (j *job) leaveOut(done func(prolly.Subtree) bool) {
	for i, sh := range j.Shares {
		j.Shares[i].Segments = slices.DeleteFunc(slices.Clone(sh.Segments), done)
	}
}

// getEach calls get for the shares side by side, with those of their segments that no earlier one has. A share that then still
// lacks something gets the error. A search takes a whole timeout to fail, so with once set, none begins after one has.
func (j *job) getEach(once bool, get func(sh *share.Share, segments []prolly.Subtree) error) {
	var g errgroup.Group
	var failed atomic.Bool
	g.SetLimit(rootsAtOnce)
	taken, errs := map[chunk.Hash]bool{}, make([]error, len(j.Shares))
	for _, i := range rand.Perm(len(j.Shares)) {
		own := slices.DeleteFunc(slices.Clone(j.Shares[i].Segments), func(seg prolly.Subtree) bool { return taken[seg.Hash] })
		for _, seg := range own {
			taken[seg.Hash] = true
		}
		g.Go(func() error {
			if !once || !failed.Load() {
				errs[i] = get(&j.Shares[i], own)
				failed.CompareAndSwap(false, errs[i] != nil)
			}
			return errs[i]
		})
	}
	first := cmp.Or(g.Wait(), errUnmarked)
	j.leaveOut(func(seg prolly.Subtree) bool { return j.foundWhole(seg.Hash) })
	for i := range j.Shares {
		if sh := &j.Shares[i]; len(sh.Segments) > 0 {
			sh.Err = ofRoot(sh.Root, cmp.Or(errs[i], first))
			sh.Late = errors.Is(sh.Err, exchange.ErrLate)
		} else if !sh.TopLost && errs[i] == nil {
			sh.Err = nil
		}
	}
}

var errUnmarked = errors.New("a segment was dropped just after it was fetched")

func ofRoot(root history.Root, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("root %s: %w", root.Hash.Short(), err)
}

func (j *job) fetch(ctx context.Context) {
	j.getEach(false, func(_ *share.Share, segments []prolly.Subtree) (failure error) {
		from, pause := j.x.Glancing(), func() {}
		if j.repair == nil {
			from, pause = j.upkeepReader(), j.walkPacer(ctx) // most of an older version is here already, and is only walked
		}
		for batch := range inBatches(segments) {
			pause()
			err := j.fetchBatch(ctx, from, batch)
			if err != nil && !errors.Is(err, op.ErrUnreachable) {
				return err
			}
			failure = cmp.Or(failure, err) // what is lost must hold up nothing else
		}
		return failure
	})
}

func (j *job) survey(ctx context.Context) {
	var roots []history.Named
	for _, sh := range j.Shares {
		if named, known, _ := (history.Names{Store: j.store}).Get(sh.Root.Hash); known && !named.Collected {
			roots = append(roots, named)
		}
	}
	if collected, err := j.needless(ctx, roots); err == nil {
		_, _ = j.giveUp(collected) // one that stays is only searched for
	}
	sought := map[chunk.Hash]prolly.Subtree{}
	for i := range j.Shares {
		if sh := &j.Shares[i]; !j.noteIfGone(sh) {
			for _, seg := range sh.Segments {
				sought[seg.Hash] = seg
			}
		}
	}
	lost := map[chunk.Hash]int{}
	for _, seg := range j.Locate(ctx, slices.Collect(maps.Values(sought))) {
		lost[seg.Hash] = 1
	}
	for i := range j.Shares {
		sh := &j.Shares[i]
		sh.Lost = 0
		for _, seg := range sh.Segments {
			sh.Lost += lost[seg.Hash]
		}
	}
	// To be denied takes time too, and there may be thousands of roots. If nobody has kept the repair waiting, that was work.
	late := func(sh share.Share) bool { return errors.Is(sh.Err, exchange.ErrLate) }
	if !slices.ContainsFunc(j.Shares, late) && !ask(j.driver, (*share.Machine).Hopeless) {
		op.Reached(ctx, surveyed(j.Shares[0].Root.Hash), 1)
	}
}

// surveyed names, on the caller's clock, the survey that began with a root.
type surveyed chunk.Hash

func (j *job) search(ctx context.Context) {
	j.getEach(true, func(sh *share.Share, segments []prolly.Subtree) error {
		if sh.TopLost {
			_, err := j.listLacking(ctx, j.reader, sh.Root.Hash, math.MaxInt)
			if sh.TopLost, sh.Err = err != nil, ofRoot(sh.Root, err); err != nil {
				return err
			}
		}
		// The search ends at the first batch that fails, so the next must begin with another.
		rand.Shuffle(len(segments), func(a, b int) { segments[a], segments[b] = segments[b], segments[a] })
		for batch := range slices.Chunk(segments, leastBatch) {
			if err := j.fetchBatch(j.leavingTimeToRebuild(ctx), j.reader, batch); err != nil {
				return err
			}
		}
		return nil
	})
}

func inBatches(segments []prolly.Subtree) iter.Seq[[]prolly.Subtree] {
	return func(yield func([]prolly.Subtree) bool) {
		first, entries := 0, uint64(0)
		for i, seg := range segments {
			entries += seg.Count
			if n := i + 1 - first; n >= leastBatch && entries >= batchEntries || n == longestBatch || i+1 == len(segments) {
				if !yield(segments[first : i+1]) {
					return
				}
				first, entries = i+1, 0
			}
		}
	}
}

// fetchBatch fetches some segments, and marks those that it gets.
func (cu *Custodian) fetchBatch(ctx context.Context, from fetch.Reader, segments []prolly.Subtree) (failure error) {
	defer cu.db.RepairWork()()
	segments = slices.SortedFunc(slices.Values(segments), share.ByAnchor)
	local := fetch.Reader{Store: cu.store}
	// The inner nodes show which leaves are here already, as parts of older versions.
	for _, depth := range []fetch.Depth{fetch.Inner, fetch.Leaves} {
		err := from.Secure(ctx, fetch.Want{From: segments, Depth: depth})
		if failure = cmp.Or(failure, err); err == nil {
			continue
		}
		segments = slices.DeleteFunc(segments, func(seg prolly.Subtree) bool {
			return local.Secure(ctx, fetch.Want{From: []prolly.Subtree{seg}, Depth: depth}) != nil
		})
	}
	if len(segments) == 0 {
		return failure
	}
	cu.metrics.taken.Add(float64(len(segments)))
	return cmp.Or(cu.MarkWhole(segments), failure)
}
