package boat

import (
	"context"
	"fmt"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
)

// recountTimeout is how long a recount may get nowhere. It outlasts a silent station.
const recountTimeout = 10 * time.Second

// Include adds what an earlier call of the same sync handed over, and its conflicts.
func (r *Report) Include(earlier Report) {
	r.Commits, r.Edits, r.parts = r.Commits+earlier.Commits, r.Edits+earlier.Edits, append(r.parts, earlier.parts...)
	r.addConflicts(earlier)
}

// count finds the conflicts that no station has named. Once the head has moved, no later sync looks for them.
func (b Boat) count(ctx context.Context, r *Report) error {
	if !r.uncounted || b.Casual {
		return nil
	}
	count, ids, err := b.DB.ConflictsOf(fetch.ForReading(ctx), r.Root.Hash, r.parts) // a full disk can count too
	if err != nil {
		return fmt.Errorf("the commits have settled, but whether they met conflicts could not be read; run conflicts to see: %w", err)
	}
	r.Conflicts, r.ConflictIDs, r.uncounted = count, ids, false
	return nil
}

// Recount gives a report the conflicts that its root has. The commits have settled whether or
// not that can be read. If it can't, the report keeps those that its calls have found.
func (b Boat) Recount(ctx context.Context, r *Report) {
	if r.Conflicts == 0 && !r.uncounted {
		return
	}
	ctx = op.Within(fetch.ForReading(ctx), recountTimeout)
	var count int64
	var ids []string
	var err error
	if !r.uncounted && r.Conflicts == int64(len(r.ConflictIDs)) {
		ids, err = b.DB.StillInConflict(ctx, r.Root.Hash, r.ConflictIDs)
		count = int64(len(ids))
	} else {
		count, ids, err = b.DB.ConflictsOf(ctx, r.Root.Hash, r.parts)
	}
	if err != nil {
		b.X.Log.Warn("the conflicts that the commits met could not be read, so their count may be wrong; conflicts lists them", "error", err)
		return
	}
	r.Conflicts, r.ConflictIDs = count, ids
}
