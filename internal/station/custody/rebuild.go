package custody

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Rebuilding sorts every edit of a root on one station, so it needs better evidence
// than a fetch that timed out: a fleet under load must not start on it.
const (
	// lostAfter is how long a part must have been missing that every station denies having.
	lostAfter = 8 * time.Second
	// Stations that are down may have it. They get lostIfDownAfter, in which one can restart.
	lostIfDownAfter = 20 * time.Second
	// Those that seem to be up, and yet don't say, may only be busy. They get lostAnywayAfter.
	lostAnywayAfter = time.Minute
)

// fillGaps gives up the roots with gaps that other stations have collected, or else
// replays them, or else rebuilds one that is lost. It reports whether it did any of these.
func (cu *Custodian) fillGaps(ctx context.Context, gaps []gap, a *attempts) (bool, error) {
	if given, err := cu.giveUpCollected(ctx, gaps); given > 0 || err != nil {
		return err == nil, err
	}
	gaps = slices.DeleteFunc(slices.Clone(gaps), func(g gap) bool { return a.failed[g.root] })
	c := &cu.state
	if c.missed == nil {
		c.missed = map[chunk.Hash]time.Time{}
	}
	for _, g := range gaps {
		if c.missed[g.root].IsZero() {
			c.missed[g.root] = time.Now()
		}
	}
	lost := func(g gap) bool { return a.urgent || cu.x.Alone() || cu.isLost(ctx, g, time.Since(c.missed[g.root])) }
	if replayed, err := cu.replayGaps(ctx, gaps, a, lost); replayed || err != nil {
		return err == nil, err
	}
	for _, g := range gaps {
		if !lost(g) {
			continue
		}
		delete(c.missed, g.root)
		if a.urgent {
			err := cu.rebuildFor(ctx, g, a)
			return err == nil, err
		}
		err := unlessFound(ctx, func(ctx context.Context) error { return cu.rebuild(ctx, g) },
			func(ctx context.Context) bool { return !cu.isLost(ctx, g, forEver) })
		return err == nil, err
	}
	return false, nil
}

// forEver is longer than any station is waited for.
const forEver = time.Duration(math.MaxInt64)

var errFound = errors.New("a station that has it is back")

// unlessFound runs a rebuild, and stops it if what is lost turns up. A rebuild may take hours, and nothing else is repaired meanwhile.
func unlessFound(ctx context.Context, rebuild func(context.Context) error, found func(context.Context) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel(nil)
	watching.Go(func() {
		for op.Sleep(ctx, lostIfDownAfter) == nil {
			if found(ctx) {
				cancel(errFound)
			}
		}
	})
	if err := rebuild(ctx); err == nil || context.Cause(ctx) != errFound {
		return err
	}
	return errFound
}

// giveUpCollected gives up those of the roots with gaps that most other witnesses have collected.
func (cu *Custodian) giveUpCollected(ctx context.Context, gaps []gap) (int, error) {
	var roots []history.Named
	for _, g := range gaps {
		named, _, err := history.Names{Store: cu.store}.Get(g.root)
		if err != nil {
			return 0, err
		}
		roots = append(roots, named)
	}
	collected, err := cu.needless(ctx, roots)
	if err != nil {
		return 0, err
	}
	return cu.giveUp(collected)
}

// giveUp marks roots as collected, less those that have been tagged since they were found needless. As in expire, no claim can be saved meanwhile.
func (cu *Custodian) giveUp(roots []history.Named) (int, error) {
	if len(roots) == 0 {
		return 0, nil
	}
	cu.records.Lock()
	defer cu.records.Unlock()
	defer cu.records.changes.Add(1)
	tagged, err := cu.tagged()
	if err != nil {
		return 0, err
	}
	return cu.db.GiveUp(slices.DeleteFunc(roots, func(n history.Named) bool { return tagged[n.Hash] })...)
}

// needless returns those of some roots that most other witnesses have collected, and that this station doesn't know to be wanted.
func (cu *Custodian) needless(ctx context.Context, roots []history.Named) ([]history.Named, error) {
	if len(roots) == 0 || !cu.host.CaughtUp() { // it may have forgotten their tags
		return nil, nil
	}
	wanted, err := cu.wanted(ctx)
	if err != nil {
		return nil, err
	}
	found := make([]history.Named, len(roots))
	var asking errgroup.Group
	asking.SetLimit(rootsAtOnce)
	for i, root := range roots {
		asking.Go(func() error {
			if !slices.Contains(wanted, root.Hash) && cu.x.MostHaveCollected(ctx, root.Hash) {
				found[i] = root
			}
			return nil
		})
	}
	_ = asking.Wait()
	return slices.DeleteFunc(found, func(n history.Named) bool { return n.Hash.IsZero() }), nil
}

// isAbandoned reports whether a root is not worth a search. One station's word is not enough for that, as its clock may be wrong.
func (cu *Custodian) isAbandoned(ctx context.Context, root chunk.Hash) bool {
	named, known, _ := history.Names{Store: cu.store}.Get(root)
	if !known || named.Collected {
		return known
	}
	needless, _ := cu.needless(ctx, []history.Named{named})
	return len(needless) > 0
}

// isLost reports whether some of a gap is on no station. It asks everyone only if the likely holders don't settle that.
func (cu *Custodian) isLost(ctx context.Context, g gap, missing time.Duration) bool {
	if missing < lostAfter {
		return false
	}
	req, likely := holdsRequest{Root: g.root}, cu.roster().Witnesses()
	if len(g.segments) > 0 {
		req, likely = holdsRequest{}, nil
	}
	for _, seg := range g.segments {
		req.Segments, likely = append(req.Segments, seg.Hash), append(likely, cu.roster().Custodians(seg.Anchor)...)
	}
	likely = slices.DeleteFunc(slices.Compact(slices.SortedFunc(slices.Values(likely), member.ID.Compare)), func(id member.ID) bool { return id == cu.self })
	return cu.noneHolds(ctx, likely, req, missing) && cu.noneHolds(ctx, peers.Others(cu.x), req, missing)
}

// noneHolds reports whether the stations deny having some part of what is asked after.
func (cu *Custodian) noneHolds(ctx context.Context, ids []member.ID, req holdsRequest, missing time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, holdsTimeout)
	defer cancel()
	answers := peers.AskEach[holdsRequest, holdsAnswer](ctx, cu.x, ids, holdsMethod, req)
	for _, id := range ids {
		timeout := lostAnywayAfter
		if cu.x.Health.Down(id) {
			timeout = lostIfDownAfter
		}
		if _, answered := answers[id]; !answered && missing < timeout+4*cu.x.Slack() {
			return false
		}
	}
	held, holdsRoot := map[int]bool{}, req.Root.IsZero()
	for _, a := range answers {
		for _, i := range a.Segments {
			held[i] = true
		}
		holdsRoot = holdsRoot || a.Root
	}
	return len(held) < len(req.Segments) || !holdsRoot
}

// rebuildBytes is the room that a rebuild needs for each entry of a root: a
// record has four, and its edit is sorted uncompressed.
const rebuildBytes = 100

// RoomToRebuild fails if this station's part of a rebuild would fill the disk, going by the size of the head. The work is cut into so many parts.
func (cu *Custodian) RoomToRebuild(ctx context.Context, parts int) error {
	top, err := chunk.GetOne(ctx, cu.store, cu.newest().Top)
	if err != nil {
		return nil // no way to know
	}
	n, err := prolly.Decode(top)
	if err != nil {
		return err
	}
	if need := int64(n.Count()) * rebuildBytes / int64(max(parts, 1)); need > cu.store.Free() {
		err = fmt.Errorf("that needs about %d MB free on this station; make room, or bring back a station that has the data", need/1e6)
	}
	return err
}

// rebuildFor is rebuild for an operator's repair, which tries each root once.
func (cu *Custodian) rebuildFor(ctx context.Context, g gap, a *attempts) error {
	ctx, stop := bestEffortOnceSpent(ctx, a.timeout)
	defer stop()
	err := cu.rebuild(ctx, g)
	if err != nil {
		a.failed[g.root] = true
	}
	return err
}

// bestEffortOnceSpent has a rebuild stop waiting for what everyone in reach denies having, once its repair has got nowhere
// for the timeout. Local work counts here, as that takes no time from fetching what somebody does have.
func bestEffortOnceSpent(ctx context.Context, timeout time.Duration) (_ context.Context, stop func()) {
	if timeout <= 0 {
		return ctx, func() {}
	}
	why, left := op.Unreachable("no peer in reach has all of them"), timeout-op.Stuck(ctx)
	if left <= 0 {
		return fetch.AsBestEffort(ctx, why), func() {}
	}
	reading := fetch.AsBestEffort(ctx, nil)
	timer := time.AfterFunc(left, func() {
		if op.Stuck(reading) >= timeout {
			fetch.NoteBestEffort(reading, why)
		}
	})
	return reading, func() { timer.Stop() }
}

// rebuild fills a gap from the commits. The next pass marks its segments.
func (cu *Custodian) rebuild(ctx context.Context, g gap) error {
	h := g.root
	if err := cu.RoomToRebuild(ctx, 1); err != nil {
		return fmt.Errorf("no station has part of root %s, and it can't be rebuilt from its commits: %w", h.Short(), err)
	}
	defer cu.db.Work()()
	cu.log.Warn("no station has part of a root; rebuilding it from the commits", "root", h.Short(), "segments", len(g.segments))
	began := time.Now()
	root, err := history.LoadRoot(ctx, cu.reader, h)
	if err == nil {
		err = cu.db.Rebuild(ctx, root, g.segments)
	}
	if errors.Is(err, op.ErrUnreachable) {
		return fmt.Errorf("rebuild root %s from its commits: %w; bring back the stations or boats that have them or, "+
			"if all stations were restored, see `tidewater help repair`", h.Short(), err)
	} else if err != nil {
		return fmt.Errorf("rebuild root %s from its commits: %w", h.Short(), err)
	}
	cu.metrics.rebuilds.Inc()
	op.Reached(ctx, remade(h), 1)
	cu.log.Info("rebuilt", "root", h.Short(), "took", time.Since(began).Round(time.Millisecond))
	return cu.store.Sync()
}
