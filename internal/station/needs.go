package station

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/history"
	"tidewater/internal/op"
)

// A request may need a root that no station has as a head any more, as when
// those that had it are lost. Its commits must then be found and settled again.
// But only a boat says that the root ever existed, so the search takes no turn of
// either lane, and what it finds is a request like any other.

// needsDelay leaves time for a root that another station has as its head to be heard of.
const needsDelay = time.Second

// bringInNeeds works on r's needs until each is proved to be in the tip, which only ever grows.
func (c *coordinator) bringInNeeds(ctx context.Context, r *request) {
	unmet := slices.Clone(r.needs)
	for pause := needsDelay; len(unmet) > 0 && op.Sleep(ctx, pause) == nil; pause = min(2*pause, maxBackoff) {
		unmet = slices.DeleteFunc(unmet, func(n history.Root) bool {
			met, err := c.bringIn(ctx, r, n)
			if err != nil && ctx.Err() == nil {
				c.s.log.Warn("can't bring in the commits of a root that a call builds on", "root", n.Hash.Short(), "error", err)
			}
			return met
		})
	}
}

// bringIn reports whether a need is met already. If not, it has the root's commits settled.
func (c *coordinator) bringIn(ctx context.Context, r *request, need history.Root) (met bool, err error) {
	s := c.s
	defer s.db.Work()()
	ctx = op.WithTimeout(ctx, buildPatience)
	c.mu.Lock()
	tip := c.tip
	c.mu.Unlock()
	for _, root := range append([]history.Root{tip}, s.heads.list()...) {
		if held, err := s.kin.Contains(ctx, root, need); held || err != nil {
			return held && root == tip, err
		}
	}
	runs, err := s.runsBeyond(ctx, tip, need)
	if err == nil {
		_, err = s.copyRuns(ctx, runs) // they may have come from a boat
	}
	if err != nil {
		return false, err
	}
	o, release, err := s.offerRuns(ctx, runs)
	if err != nil {
		return false, err
	}
	defer release()
	found := &request{from: s.self, offer: o, answered: make(chan settleNotice, 1)}
	c.update(func() { c.add(found); r.bringing = found })
	defer c.update(func() { c.drop(found); r.bringing = nil })
	select {
	case <-found.answered:
	case <-ctx.Done():
	}
	return false, nil
}

// runsBeyond returns, fetched and checked, the runs with the commits of root that base lacks.
func (s *Station) runsBeyond(ctx context.Context, base, root history.Root) (runs []history.Info, err error) {
	tips, err := s.kin.Beyond(ctx, base, root)
	if err != nil {
		return nil, err
	}
	parts, err := s.db.Gather(ctx, base, tips)
	return history.RunsOf(parts), err
}
