package custody

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/prolly"
	"tidewater/internal/station/peers"
)

// Rebuilding sorts every edit of a root on one station, so it needs better evidence
// than a fetch that timed out: a fleet under load must not start on it.
const (
	// lostAfter is how long a part must have been missing that every station denies having.
	lostAfter = 8 * time.Second
	// lostAnywayAfter is how long to wait for stations that may have it, but are down.
	lostAnywayAfter = 15 * time.Minute
)

// fillGaps gives up the roots with gaps that other stations have collected, or else
// replays them, or else rebuilds one that is lost. It reports whether it did any of these.
func (cu *Custodian) fillGaps(ctx context.Context, gaps []gap, a *attempts) (bool, error) {
	if given, err := cu.giveUpCollected(ctx, gaps); given > 0 || err != nil {
		return err == nil, err
	}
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
		if lost(g) {
			delete(c.missed, g.root)
			err := cu.rebuild(ctx, g)
			return err == nil, err
		}
	}
	return false, nil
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
	if len(answers) < len(ids) && missing < lostAnywayAfter {
		return false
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

// RoomToRebuild fails if rebuilding would fill the disk, going by the size of the head.
func (cu *Custodian) RoomToRebuild(ctx context.Context) error {
	top, err := chunk.GetOne(ctx, cu.store, cu.newest().Top)
	if err != nil {
		return nil // no way to know
	}
	n, err := prolly.Decode(top)
	if err == nil && int64(n.Count())*rebuildBytes > cu.store.Free() {
		err = fmt.Errorf("that needs about %d MB free on this station; make room, or bring back a station that has the data", n.Count()*rebuildBytes/1e6)
	}
	return err
}

// rebuild fills a gap from the commits. The next pass marks its segments.
func (cu *Custodian) rebuild(ctx context.Context, g gap) error {
	h := g.root
	if err := cu.RoomToRebuild(ctx); err != nil {
		return fmt.Errorf("no station has part of root %s, and it can't be rebuilt from its commits: %w", h.Short(), err)
	}
	defer cu.db.Work()()
	cu.log.Warn("no station has part of a root; rebuilding it from the commits", "root", h.Short(), "segments", len(g.segments))
	began := time.Now()
	root, err := history.LoadRoot(ctx, cu.reader, h)
	if err == nil {
		err = cu.db.Rebuild(ctx, root, g.segments)
	}
	if err != nil {
		return fmt.Errorf("rebuild root %s from its commits: %w", h.Short(), err)
	}
	cu.metrics.rebuilds.Inc()
	cu.log.Info("rebuilt", "root", h.Short(), "took", time.Since(began).Round(time.Millisecond))
	return cu.store.Sync()
}
