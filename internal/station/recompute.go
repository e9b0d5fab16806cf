package station

import (
	"context"
	"fmt"
	"slices"

	"tidewater/internal/history"
)

// recompute is settle for offers that bring base a recompute request. It settles
// them on the empty root, together with all of base's commits: see [history.Recomputes].
func (s *Station) recompute(ctx context.Context, base history.Root, offers, hurried []*offer) (settled, error) {
	mustWait := func(o *offer) bool {
		return slices.Contains(hurried, o) && slices.ContainsFunc(o.Runs, func(r history.Info) bool { return history.Recomputes(r.Writer) })
	}
	if slices.ContainsFunc(offers, mustWait) { // for the side lane, as small calls go on meanwhile
		result, err := s.settle(ctx, base, slices.DeleteFunc(slices.Clone(offers), mustWait), hurried, nil)
		result.postponed = append(result.postponed, slices.DeleteFunc(slices.Clone(offers), func(o *offer) bool { return !mustWait(o) })...)
		return result, err
	}
	if err := s.roomToRebuild(ctx); err != nil {
		return settled{}, fmt.Errorf("station %s can't recompute the root: %w", s.self, err)
	}
	s.log.Warn("recomputing the root from all commits", "root", base.Hash.Short())
	runs, err := s.runsBeyond(ctx, s.db.Empty(), base)
	if err != nil {
		return settled{}, fmt.Errorf("recomputing needs all the commits of root %s: %w", base.Hash.Short(), err)
	}
	past, release, err := s.offerRuns(ctx, runs)
	if err != nil {
		return settled{}, err
	}
	defer release()
	result, err := s.settle(ctx, s.db.Empty(), append(slices.Clip(offers), past), nil, nil)
	if err != nil {
		return settled{}, err
	}
	if held, err := s.kin.Contains(ctx, result.root, base); err != nil {
		return settled{}, err
	} else if !held {
		return settled{}, fmt.Errorf("some commits of root %s can't be settled again, as their past is not in reach", base.Hash.Short())
	}
	s.kin.Pedigrees.Inherit(result.root.Hash, base.Hash)
	result.offers = slices.DeleteFunc(result.offers, func(o *offer) bool { return o == past })
	return result, nil
}
