package boat

import (
	"context"
	"fmt"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A sync reports the conflicts that the root which it returns has in the records of all commits that no sync has reported on yet.
// They are always read from that root. The stations only narrow the search, when they can list every record that may have one.
// Mostly that list is empty, and nothing is read.

// suspectsKey notes the records that are still to be looked at. It is written before the head leaves their commits behind.
const suspectsKey = "conflict-suspects"

// countTimeout is how long a count may get nowhere. It outlasts a silent station.
const countTimeout = 10 * time.Second

// Include adds what an earlier call of the same sync handed over.
func (r *Report) Include(earlier Report) {
	r.Commits, r.Edits = r.Commits+earlier.Commits, r.Edits+earlier.Edits
	r.follow(earlier)
}

// follow makes r answer for the commits of an earlier call too. What the stations listed then was of an earlier root.
func (r *Report) follow(earlier Report) {
	r.unlisted = append(append(r.unlisted, earlier.unlisted...), earlier.parts...)
}

// noteSuspects adds the records of a report's commits to those that are still to be looked at.
func (b Boat) noteSuspects(ctx context.Context, r *Report) {
	r.suspects, _, _ = history.ReadMeta[atlas.Suspects](b.X.Store, suspectsKey) // `conflicts` lists what an unreadable note had
	if len(r.parts) == 0 || r.Listed && len(r.Suspects) == 0 {
		return
	}
	if r.Listed {
		r.suspects.Add(r.parts, r.Suspects)
	} else {
		b.DB.Suspect(fetch.ForReading(ctx), &r.suspects, r.parts)
	}
	b.saveSuspects(r.suspects)
}

func (b Boat) saveSuspects(suspects atlas.Suspects) {
	var batch chunk.Batch
	batch.Set(suspectsKey, history.Marshal(suspects))
	_ = b.X.Store.Apply(&batch) // this sync counts without it
}

// Conflicts counts the conflicts of a sync that has settled, and lists the first of them.
// Until Reported is called, later syncs count them too.
func (b Boat) Conflicts(ctx context.Context, r *Report) (count int64, ids []string, err error) {
	defer b.DB.Work()()
	ctx = op.Within(fetch.ForReading(ctx), countTimeout) // a full disk can count too
	if len(r.unlisted) > 0 {
		b.DB.Suspect(ctx, &r.suspects, r.unlisted)
		b.saveSuspects(r.suspects)
	}
	if count, ids, err = b.DB.ConflictsAmong(ctx, r.Root.Hash, r.suspects); err != nil {
		return 0, nil, fmt.Errorf("the conflicts of root %s could not be read: %w", r.Root.Hash.Short(), err)
	}
	return count, ids, nil
}

// Reported says that a user is being told of the conflicts that Conflicts has counted.
func (b Boat) Reported(r *Report) {
	if !r.suspects.Empty() {
		var batch chunk.Batch
		batch.Delete(suspectsKey)
		_ = b.X.Store.Apply(&batch) // or they are told again
	}
}
