package flight

import (
	"context"
	"fmt"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// planAfresh plans offered commits that bring base a recompute request. They are
// settled on the empty root, together with all of base's commits: see [history.Recomputes].
func (r *Runner) planAfresh(ctx context.Context, ancestry history.Ancestry, base history.Root, offered []history.Part) (plan history.Plan, err error) {
	roster := r.x.Rosters.Roster()
	if err := r.custody.RoomToRebuild(ctx, len(roster.Stations())/roster.Copies()); err != nil {
		return plan, fmt.Errorf("station %s can't recompute the root: %w", r.self, err)
	}
	r.log.Warn("recomputing the root from all commits", "root", base.Hash.Short())
	empty := r.db.Empty()
	past, err := r.host.RunsBeyond(ctx, empty, base)
	if err != nil {
		return plan, fmt.Errorf("recomputing needs all the commits of root %s: %w", base.Hash.Short(), err)
	}
	var parts []history.Part
	for _, run := range history.Distinct(append(history.RunsOf(offered), past...)) {
		parts = append(parts, run.Whole())
	}
	if plan, _, err = ancestry.Plan(ctx, empty, parts); err != nil {
		return plan, err
	}
	log, err := plan.Log(ctx, r.merger.Reader, r.store, empty)
	if err != nil {
		return plan, err
	}
	if held, err := ancestry.Contains(ctx, history.NewRoot(empty.Bits, chunk.Hash{}, log), base); err != nil || held {
		return plan, err
	}
	return plan, fmt.Errorf("some commits of root %s can't be settled again, as their past is not in reach", base.Hash.Short())
}
