package importer

import (
	"bytes"
	"context"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// checkAgreed refuses rows that agree with records which have since changed ashore. They would count as unchanged, and
// yet be written against those edits. To leave them out would lose them, if the edit is a revert. With no station in
// reach they are written, and any differences become conflicts. The rows are sorted.
func (p *plan) checkAgreed(ctx context.Context, rows []*row) error {
	if rows = slices.DeleteFunc(slices.Clone(rows), func(r *row) bool { return !r.agreed || p.leavesOut(r) }); len(rows) == 0 {
		return nil
	}
	ctx = p.records.within(ctx)
	root, err := p.currency.newest()
	if err != nil {
		return nil
	} else if held, _ := history.NewPast(ctx, p.records.db.Reader(), p.head).HasRoot(root); held {
		return nil
	}
	// Both versions have the head's pending commits, whether or not those have settled meanwhile.
	synced, err := history.Join(ctx, p.records.db.Reader(), p.head, history.Settled(root))
	if err != nil {
		return nil
	}
	was, is := p.statesIfInReach(ctx, p.head, keysOf(rows)), p.statesIfInReach(ctx, synced, keysOf(rows))
	for i := range min(len(was), len(is)) {
		if !bytes.Equal(was[i], is[i]) {
			return op.BadInput("record %q has been edited since this folder's last sync, so nothing was imported; "+
				"run sync, and import again", rows[i].id())
		}
	}
	return nil
}

func (p *plan) statesIfInReach(ctx context.Context, v history.Version, keys prolly.Keys) []record.State {
	s, err := p.records.db.Views.Snapshot(ctx, v, view.SnapshotOptions{Conflicts: true, Tombstones: true})
	if err != nil {
		return nil
	}
	defer s.Close()
	if states, err := s.States(ctx, keys); err == nil {
		return states
	}
	return nil
}
