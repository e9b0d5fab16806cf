package flight

import (
	"context"

	"tidewater/internal/model/history"
	"tidewater/internal/station/homes"
	"tidewater/internal/store/prolly"
)

// placeSplits gives a stage's new anchors their homes, before its tasks are given out. Those of a replay have theirs, and the partner leaves that to the sequencer.
func (f *flight) placeSplits(ctx context.Context, base history.Root, tasks *prolly.TaskList, rows func(task int) int) {
	splits := homes.SplitsOf(tasks, rows)
	if len(splits) == 0 || f.replays != nil || f.partners {
		return
	}
	var entries uint64 // if it can't be read, fewer splits stay
	_ = prolly.Walk(ctx, f.store, history.Tree(base.Top), nil, nil, func(_ prolly.Subtree, top *prolly.Node) error {
		entries = top.Count()
		return prolly.SkipChildren
	})
	f.x.Rosters.Roster().PlaceSplits(splits, int(entries>>base.Bits))
}
