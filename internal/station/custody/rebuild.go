package custody

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/share"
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

// forEver is longer than any repair takes.
const forEver = 10_000 * share.Daily

// giveUp marks roots as collected, less those that have been tagged since they were found needless. As in expire, no claim can be saved meanwhile.
func (rg *registry) giveUp(roots []history.Named) (int, error) {
	if len(roots) == 0 {
		return 0, nil
	}
	rg.records.Lock()
	defer rg.records.Unlock()
	defer rg.records.changes.Add(1)
	tagged, err := rg.tagged()
	if err != nil {
		return 0, err
	}
	return rg.db.GiveUp(slices.DeleteFunc(roots, func(n history.Named) bool { return tagged[n.Hash] })...)
}

// needless returns those of some roots that most other witnesses have collected, and that this station doesn't know to be wanted.
func (st *stocktaker) needless(ctx context.Context, roots []history.Named) ([]history.Named, error) {
	if len(roots) == 0 || !st.host.CaughtUp() || st.host.Withholds() { // it may have forgotten their tags
		return nil, nil
	}
	wanted, err := st.wanted(ctx)
	if err != nil {
		return nil, err
	}
	found := make([]history.Named, len(roots))
	var asking errgroup.Group
	asking.SetLimit(rootsAtOnce)
	for i, root := range roots {
		asking.Go(func() error {
			if !slices.Contains(wanted, root.Hash) && st.x.MostHaveCollected(ctx, root.Hash) {
				found[i] = root
			}
			return nil
		})
	}
	_ = asking.Wait()
	return slices.DeleteFunc(found, func(n history.Named) bool { return n.Hash.IsZero() }), nil
}

// isAbandoned reports whether a root is not worth a search. One station's word is not enough for that, as its clock may be wrong.
func (st *stocktaker) isAbandoned(ctx context.Context, root chunk.Hash) bool {
	named, known, _ := history.Names{Store: st.store}.Get(root)
	if !known || named.Collected {
		return known
	}
	needless, _ := st.needless(ctx, []history.Named{named})
	return len(needless) > 0
}

// isProvedLost reports whether some of a share is on no station. It asks everyone only if the likely holders don't settle that.
// An operator needs no proof.
func (j *job) isProvedLost(ctx context.Context, sh share.Share) bool {
	if j.repair != nil || j.x.Alone() {
		return true
	} else if j.Missing < lostAfter {
		return false
	}
	roster := j.roster()
	req, likely := holdsRequest{Root: sh.Root.Hash}, roster.Witnesses()
	if len(sh.Segments) > 0 {
		req, likely = holdsRequest{}, nil
	}
	for _, seg := range sh.Segments {
		req.Segments, likely = append(req.Segments, seg.Hash), append(likely, roster.Custodians(seg.Anchor)...)
	}
	likely = peers.Without(slices.Compact(slices.SortedFunc(slices.Values(likely), member.ID.Compare)), j.self)
	return j.noneHolds(ctx, likely, req, j.Missing) && j.noneHolds(ctx, peers.Others(j.x), req, j.Missing)
}

// noneHolds reports whether the stations deny having some part of what is asked after.
func (pr *prover) noneHolds(ctx context.Context, ids []member.ID, req holdsRequest, missing time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, holdsTimeout)
	defer cancel()
	answers := peers.AskEach[holdsRequest, holdsAnswer](ctx, pr.x, ids, holdsMethod, req)
	for _, id := range ids {
		timeout := lostAnywayAfter
		if pr.x.Health.Down(id) {
			timeout = lostIfDownAfter
		}
		if _, answered := answers[id]; !answered && missing < timeout+4*pr.x.Slack() {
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
func (ba *base) RoomToRebuild(ctx context.Context, parts int) error {
	top, err := chunk.GetOne(ctx, ba.store, ba.newest().Top)
	if err != nil {
		return nil // no way to know
	}
	n, err := prolly.Decode(top)
	if err != nil {
		return err
	}
	if need := int64(n.Count()) * rebuildBytes / int64(max(parts, 1)); need > ba.store.Free() {
		err = fmt.Errorf("that needs about %d MB free on this station; make room, or bring back a station that has the data", need/1e6)
	}
	return err
}

func (j *job) rebuildIfLost(ctx context.Context, sh share.Share) (err error) {
	if !j.mayGoOn() {
		return errOutOfTime
	} else if !j.isProvedLost(ctx, sh) {
		return share.ErrTooSoon
	}
	if a := j.repair; a != nil {
		var stop func()
		ctx, stop = bestEffortOnceSpent(ctx, a.timeout)
		defer stop()
		defer func(began time.Time) {
			if err != nil {
				a.failing += time.Since(began)
			}
		}(time.Now())
	}
	if ctx, err = j.rebuilding.Take(ctx); err != nil {
		return err
	}
	defer j.rebuilding.Unlock()
	local := fetch.Reader{Store: j.store}
	if j.fetchBatch(ctx, local, sh.Segments) == nil && (!sh.TopLost || j.holdsTop(ctx, sh.Root.Hash)) {
		return nil // the station's other driver has just made it
	} else if err := j.rebuild(ctx, sh); err != nil {
		return err
	}
	return j.fetchBatch(ctx, local, sh.Segments)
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

// rebuild makes what is lacking of a root from its commits.
func (j *job) rebuild(ctx context.Context, sh share.Share) error {
	h := sh.Root.Hash
	if err := j.RoomToRebuild(ctx, 1); err != nil {
		return fmt.Errorf("no station has part of root %s, and it can't be rebuilt from its commits: %w", h.Short(), err)
	}
	defer j.db.Work()()
	j.log.Warn("no station has part of a root; rebuilding it from the commits", "root", h.Short(), "segments", len(sh.Segments))
	began := time.Now()
	root, err := history.LoadRoot(ctx, j.reader, h)
	if err == nil {
		err = j.db.Rebuild(ctx, root, sh.Segments)
	}
	if errors.Is(err, op.ErrUnreachable) {
		return fmt.Errorf("rebuild root %s from its commits: %w; bring back the stations or boats that have them or, "+
			"if all stations were restored, see `tidewater help repair`", h.Short(), err)
	} else if err != nil {
		return fmt.Errorf("rebuild root %s from its commits: %w", h.Short(), err)
	}
	j.metrics.rebuilds.Inc()
	op.Reached(ctx, remade(h), 1)
	j.log.Info("rebuilt", "root", h.Short(), "took", time.Since(began).Round(time.Millisecond))
	return j.store.Sync()
}
