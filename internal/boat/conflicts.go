package boat

import (
	"context"
	"time"

	"tidewater/internal/op"
)

// recountTimeout is how long a recount may get nowhere. It outlasts a silent station.
const recountTimeout = 10 * time.Second

// Include adds what an earlier call of the same sync handed over, and its conflicts.
func (r *Report) Include(earlier Report) {
	r.Commits, r.Edits, r.parts = r.Commits+earlier.Commits, r.Edits+earlier.Edits, append(r.parts, earlier.parts...)
	r.addConflicts(earlier.Result)
}

// Recount leaves a report with only the conflicts that its root has. The commits have settled whether or
// not that can be read. If it can't, the report keeps all the conflicts that they met on the way.
func (b Boat) Recount(ctx context.Context, r *Report) {
	if r.Conflicts == 0 {
		return
	}
	ctx = op.Within(ctx, recountTimeout)
	var count int64
	var ids []string
	var err error
	if r.Conflicts == int64(len(r.ConflictIDs)) {
		ids, err = b.DB.StillInConflict(ctx, r.Root.Hash, r.ConflictIDs)
		count = int64(len(ids))
	} else {
		count, ids, err = b.DB.ConflictsOf(ctx, r.Root.Hash, r.parts)
	}
	if err != nil {
		b.X.Log.Warn("the conflicts that the commits met could not be read again, so some may have ended", "error", err)
		return
	}
	r.Conflicts, r.ConflictIDs = count, ids
}
