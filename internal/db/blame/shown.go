package blame

import (
	"context"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// Shown returns the put, patch or delete that shows the same as a change. What a revert leaves may depend on other commits'
// values, and is then read at its root. If that is collected or out of reach, sure is false.
func (c Change) Shown(ctx context.Context, db *atlas.DB) (_ record.Edit, sure bool) {
	if c.Edit.IsAsSimplified() || c.Hash.IsZero() {
		return c.Edit.Simplified(), c.Edit.IsAsSimplified()
	}
	ctx = forTracing(ctx)
	parent, _, err := (&fieldTracer{db: db}).parent(ctx, c.Dot) // a change need not have its own
	if err == nil {
		parent, err = db.Roots.Trusted(ctx, parent)
	}
	var states [2]record.State
	for i, v := range []history.Version{parent, parent.With(c.Tip())} {
		if err == nil {
			states[i], err = stateAt(ctx, db, v, index.DocKey(nil, c.Edit.ID), view.SnapshotOptions{})
		}
	}
	if err != nil {
		return c.Edit.Simplified(), false
	}
	return c.Edit.SimplifiedBetween(states[0], states[1]), true
}

func stateAt(ctx context.Context, db *atlas.DB, version history.Version, key []byte, o view.SnapshotOptions) (record.State, error) {
	snapshot, err := db.Views.Snapshot(ctx, version, o)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	states, err := snapshot.States(ctx, prolly.Keys{key})
	if err != nil {
		return nil, err
	}
	return states[0], nil
}
