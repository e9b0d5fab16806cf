package custody

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/gc"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/pace"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// maxGrace is how long a station keeps what nothing names, such as
// segments built for a sequencer that is silent.
const maxGrace = 10 * time.Minute

// A collector frees the disk.
type collector struct {
	*base
	registry   *registry
	prover     *prover
	stocktaker *stocktaker
	driver     *driver

	surplus atomic.Int64 // see Surplus
	hurried atomic.Int64 // see HurryCollections

	began atomic.Pointer[int64] // takenBack when the running collection began, if one is running

	running   op.Lock         // guards what follows
	times     *chunk.Expiries // see dater
	kept      keptLogs
	placement member.Placement // under which they were given
}

// mayDropRetained reports whether a root has been taken back since the running collection began.
func (co *collector) mayDropRetained() bool {
	began := co.began.Load()
	return began != nil && *began != co.stocktaker.takenBack.Load()
}

// editBytes is about what an edit takes in a run.
const editBytes = 64

// Settled tells the station that a run which it holds is in its head. What it notes is part of b.
func (co *collector) Settled(b *chunk.Batch, run history.Info) {
	co.registry.noteBuiltOn(b, run.Parent.Bases)
	if !co.InCustody(run.Key()) {
		co.surplus.Add(int64(run.Edits) * editBytes)
	}
}

// Surplus returns about how many bytes of other stations' runs a collection would free.
func (co *collector) Surplus() int64 { return co.surplus.Load() }

// Collect lets roots expire, gives up what is not this station's to keep, and
// frees the disk of both. It needs most witnesses to answer, and to have caught up.
func (co *collector) Collect(ctx context.Context, retention time.Duration, cacheBytes int64) (stats chunk.CollectStats, err error) {
	if ctx, err = co.running.Take(ctx); err != nil {
		return stats, err
	}
	defer co.running.Unlock()
	timeout := cmp.Or(op.Timeout(ctx), peers.FetchTimeout(co.x)) // for what it can't go on without
	ctx = op.Within(ctx, peers.FetchTimeout(co.x))
	everyone := slices.SortedFunc(slices.Values(append(peers.Others(co.x), peers.RecordKeepers(co.x)...)), member.ID.Compare)
	everyone = slices.Compact(everyone)
	var inv inventory
	err = whileSlow(ctx, timeout, func(ctx context.Context) (err error) {
		inv, err = co.stocktaker.takeInventory(ctx, everyone, retention)
		return err
	})
	if err != nil {
		return stats, err
	} else if !inv.sure {
		return stats, errNotCaughtUp
	}
	co.began.Store(new(co.stocktaker.takenBack.Load()))
	defer func() {
		if co.mayDropRetained() { // what was found of that root may have been dropped since
			co.driver.doubt(share.Doubt{})
		}
		co.began.Store(nil)
	}()
	// Only a collection needs these top trees. In a burst, hundreds would fetch them from the sequencer.
	for tip, holder := range inv.unnamed {
		if co.host.HoldTop(ctx, tip, holder) != nil {
			delete(inv.unnamed, tip)
			inv.behind = true
		}
	}
	if !inv.everyone {
		retention = max(retention, maxGrace) // one that is silent may be in the middle of an epoch
	}
	grace := min(retention, maxGrace)
	// An epoch that is under way began on a root that was still a head at the time.
	if err := co.registry.expire(ctx, retention+retentionSlack(retention)+time.Since(inv.busySince), inv.wanted); err != nil {
		return stats, err
	}
	co.stocktaker.giveUpOutdated(ctx, true)
	ctx = op.WithTimeout(ctx, timeout)
	pause := co.collectionPacer(ctx, retention)
	if co.store.Free() < co.store.Stats().Bytes/4 {
		pause = func() {} // a full disk would cost calls more
	}
	if co.times == nil {
		co.times, co.kept = new(chunk.Expiries), keptLogs{partial: map[chunk.Hash]bool{}}
	}
	if placement := co.roster().Placement(); co.placement != placement {
		co.times.Forget(forGood) // a whole log is kept whoever its custodians are
		co.placement, co.kept.sums = placement, nil
	}
	r, err := co.release(ctx, inv, grace, inv.busySince.Add(-retention).Unix(), pause)
	if err != nil {
		return stats, err
	}
	return gc.Collect(ctx, co.db, gc.Policy{
		Grace: grace + time.Since(inv.busySince), CacheBytes: cacheBytes, Pause: pause, Unexpired: co.times, Unshelved: r.runs,
		Tight: retention < maxGrace, // whoever asks for so short a retention is short of disk
		Names: co.namesToMark, BrokenOff: co.x.Partial.Runs(),
		Trees: func(ctx context.Context, m gc.Marker, retained []history.Root) error {
			return co.markTrees(ctx, m, slices.AppendSeq(retained, maps.Keys(inv.unnamed)), r)
		},
	})
}

// HurryCollections keeps collections from giving way to calls until done is called. It is for one that
// an operator is waiting for, which would take five times as long on a station that is never idle.
func (co *collector) HurryCollections() (done func()) {
	co.hurried.Add(1)
	return func() { co.hurried.Add(-1) }
}

// collectionPacer gives way to calls for an eighth of a retention period, after which the next collection is due. One
// that went on resting would leave a larger store to the next, which would take longer still.
func (co *collector) collectionPacer(ctx context.Context, retention time.Duration) (pause func()) {
	began := time.Now()
	return pace.Upkeep(ctx, func() bool {
		return co.hurried.Load() == 0 && time.Since(began) < retention/8 && co.servingCalls()
	})
}

// released is what became of a station's surplus.
type released struct {
	foreign []prolly.Subtree    // the segments
	cached  map[chunk.Hash]bool // those of them that are safe with their custodians, and so now just a cache
	runs    []history.Info      // that are safe too, and unshelved
}

// release unmarks the segments that are in no retained root or are safe with their custodians,
// and unshelves such runs. It gives times to the nodes of the roots that have been heads since oldest.
func (co *collector) release(ctx context.Context, inv inventory, grace time.Duration, oldest int64, pause func()) (r released, err error) {
	cutoff, err := co.markCutoff(inv, grace)
	if err != nil {
		return r, err
	}
	named, err := co.shoreRoots()
	if err != nil {
		return r, err
	}
	roots, times := hashesOf(named), co.times
	for root := range inv.unnamed {
		roots = append(roots, root.Hash)
	}
	unexpired := func(h chunk.Hash) bool { return times.Of(h) >= max(oldest, 1) }
	l, err := co.prover.list(ctx, roots, unexpired, pause)
	if err != nil && co.store.Room() != nil {
		if roots, err = co.lessThoseToRebuild(ctx, roots); err == nil {
			l, err = co.prover.list(ctx, roots, unexpired, pause)
		}
	}
	for segment, at := range l.marked {
		// One that never had a time as a segment may have come, for another custodian, after the nodes above it got theirs.
		if err == nil && at < cutoff && !l.listed[segment] && !unexpired(segment) && times.Of(asSegment(segment)) == 0 {
			l, err = co.prover.list(ctx, roots, skipNothing, pause)
			break
		}
	}
	if err != nil {
		return r, err
	}
	sur, err := co.prover.findSurplus(ctx, l)
	if err != nil {
		return r, err
	}
	safe := co.prover.prove(ctx, co.prover.confirm(ctx, sur), func() {})
	r = released{foreign: sur.segments, cached: map[chunk.Hash]bool{}, runs: safe.runs}
	d := dater{base: co.base, times: times, marked: l.marked, unconfirmed: map[chunk.Hash]bool{}, failed: map[chunk.Hash]bool{}, pause: pause}
	for _, seg := range safe.segments {
		r.cached[seg.Hash] = true
	}
	for _, seg := range sur.segments {
		d.unconfirmed[seg.Hash] = !r.cached[seg.Hash]
	}
	d.dateRoots(ctx, named, oldest)
	times.Forget(oldest)
	co.surplus.Store((editsOf(sur.runs) - editsOf(safe.runs)) * editBytes / 2) // it tries again, but not for ever

	var going []chunk.Hash
	err = co.EachWhole(func(segment chunk.Hash, at int64) error {
		if r.cached[segment] || at < cutoff && !l.listed[segment] && !unexpired(segment) {
			going = append(going, segment)
		}
		return nil
	})
	if err != nil || len(going)+len(safe.runs) == 0 {
		return r, err
	}
	if len(safe.runs) > 0 && co.markedRuns(co.roster()) == co.db.Empty() {
		co.unmarkRuns() // it is of another share, which may come back
	}
	defer co.recheckAfter(roots)
	if err := co.Unmark(going); err != nil {
		return r, err
	}
	return r, co.db.Unshelve(safe.runs)
}

// lessThoseToRebuild leaves out the roots whose top trees are lost. A rebuild needs room, and makes all the segments anew, so a full station
// need not know which those are. It fails if a root's commits are not ashore: its segments can't be replaced then, and a boat may yet bring the tree.
func (co *collector) lessThoseToRebuild(ctx context.Context, roots []chunk.Hash) (rest []chunk.Hash, _ error) {
	for _, h := range roots {
		if !co.topIsLost(ctx, h) {
			rest = append(rest, h)
		} else if err := blame.FindCommitsAshore(fetch.ForReading(ctx), co.db, h); err != nil {
			return nil, fmt.Errorf("root %s has lost its top tree and can't be rebuilt, so nothing is collected while it is retained; make room another way: %w", h.Short(), err)
		}
	}
	return rest, nil
}

// topIsLost reports whether all stations deny having a root's top tree.
func (co *collector) topIsLost(ctx context.Context, h chunk.Hash) bool {
	root, err := history.LoadRoot(ctx, co.store, h)
	if err != nil {
		return false
	}
	top := fetch.Want{From: history.Tree(root.Top), Depth: fetch.Top}
	_, missing := errors.AsType[*chunk.MissingError](fetch.Reader{Store: co.store}.Ensure(ctx, top))
	return missing && !co.store.Misreads() && co.prover.noneHolds(ctx, peers.Others(co.x), holdsRequest{Root: h}, 0)
}

func editsOf(runs []history.Info) (edits int64) {
	for _, run := range runs {
		edits += int64(run.Edits)
	}
	return edits
}

// markCutoff returns the time, in Unix milliseconds, from which a mark stays even if no retained root has its segment.
func (co *collector) markCutoff(inv inventory, grace time.Duration) (int64, error) {
	// A segment marked since then may belong to a root that is still being built.
	cutoff := co.UnixMilli(inv.busySince.Add(-grace))
	if inv.behind { // or to one that is newer than the head
		head, _, err := history.Names{Store: co.store}.Get(co.newest().Hash)
		if err != nil {
			return 0, err
		}
		cutoff = min(cutoff, time.Unix(head.Time, 0).Add(-maxGrace).UnixMilli())
	}
	return cutoff, nil
}

// recheckAfter makes sure that nothing was released that the station counts on. The roster may have changed
// meanwhile, and a root that is not among the listed ones may share segments with one that has expired.
func (co *collector) recheckAfter(listed []chunk.Hash) {
	d := share.Doubt{Runs: true}
	if co.roster().Placement() == co.placement {
		d = share.Doubt{Except: map[chunk.Hash]bool{}}
		for _, h := range listed {
			d.Except[h] = true
		}
	}
	co.driver.doubt(d)
}

// markTrees keeps the marked segments, and all that the store holds of the
// roots apart from the cached segments.
func (co *collector) markTrees(ctx context.Context, m gc.Marker, roots []history.Root, r released) error {
	// Work that has ended by now has marked what it built, and that is read next.
	leaving := co.StillLeaving(co.db.BusySince())
	err := co.EachWhole(func(segment chunk.Hash, _ int64) error { return m.Whole(ctx, prolly.Subtree{Hash: segment}) })
	if _, damaged := errors.AsType[*chunk.MissingError](err); damaged {
		co.checks.Damaged()
		return op.Unreachable("nothing is collected until a damaged segment is repaired: %w", err)
	}
	// An audit may have unmarked more meanwhile.
	for _, h := range append(leaving, co.StillLeaving(time.Time{})...) {
		if err == nil {
			err = m.Keep(ctx, prolly.Subtree{Hash: h})
		}
	}
	markSegment := func(segment prolly.Subtree) error {
		if r.cached[segment.Hash] && !co.InCustody(segment.Anchor) {
			return m.Cache(ctx, segment)
		}
		return m.Keep(ctx, segment)
	}
	for _, segment := range r.foreign { // the nodes above them may be unexpired
		if err == nil {
			err = markSegment(segment)
		}
	}
	for _, root := range roots {
		if err == nil {
			_, err = m.Root(ctx, root.Hash)
		}
		if err == nil {
			err = m.Top(ctx, history.Tree(root.Top), markSegment)
		}
	}
	return err
}

// whileSlow runs try again while witnesses don't answer, unless they refuse the first try at once. The last try has what is left of timeout.
func whileSlow(ctx context.Context, timeout time.Duration, try func(context.Context) error) error {
	began := time.Now()
	err := try(ctx)
	ctx, done := op.Repeating(ctx) // those who did answer do so again
	defer done()
	for {
		if spent := time.Since(began); !errors.Is(err, op.ErrUnreachable) || spent < inventoryTimeout/2 || spent >= timeout ||
			op.Sleep(ctx, min(timeout-spent, inventoryTimeout/10)) != nil {
			return err
		}
		ctx = op.WithTimeout(ctx, op.AtMost(ctx, max(timeout-time.Since(began), 1)))
		err = try(ctx)
	}
}
