package boat

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/store/chunk"
)

// A sync reports the conflicts that the root which it returns has in the records of all commits that no sync has reported on yet.
// They are always read from that root. The stations only narrow the search, when they can list every record that may have one.
// Mostly that list is empty, and nothing is read. Many records are read ashore.

// suspectsKey notes the records that are still to be looked at. A call writes it before it moves the head.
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

// suspects returns the records that are still to be looked at. A sync reads their note once.
func (b Boat) suspects(r *Report) *view.Suspects {
	if r.suspects == nil {
		noted, _, err := history.ReadMeta[view.Suspects](b.X.Store, suspectsKey)
		noted.Incomplete = noted.Incomplete || err != nil
		r.suspects, r.unlisted = &noted, append(r.unlisted, noted.Parts...)
	}
	return r.suspects
}

// noteSuspects adds the records of a report's commits to those that are still to be looked at. The stations' list
// holds for this root only, so the commits are noted too, in case the sync ends before its report.
func (b Boat) noteSuspects(ctx context.Context, r *Report) {
	if len(r.parts) == 0 || r.Listed && len(r.Suspects) == 0 && !b.Reports {
		return
	}
	if s := b.suspects(r); r.Listed {
		if s.Add(r.parts, r.Suspects); b.Reports {
			s.Parts = append(s.Parts, r.parts...)
		}
	} else if !s.AddRange(r.parts, r.Edited.Least, r.Edited.Greatest) {
		b.DB.Views.Suspect(fetch.ForReading(ctx), s, r.parts)
	}
	b.saveSuspects(new(chunk.Batch), r)
}

// noteLeftBehind does the same for the commits that the head has left behind by itself, and that root has.
func (b Boat) noteLeftBehind(ctx context.Context, r *Report, root history.Root) {
	var batch chunk.Batch
	if b.DB.Views.SuspectLeftBehind(fetch.ForReading(ctx), &batch, b.suspects(r), root, r.parts) {
		b.saveSuspects(&batch, r)
	}
}

func (b Boat) saveSuspects(batch *chunk.Batch, r *Report) {
	batch.Set(suspectsKey, history.Marshal(*b.suspects(r)))
	_ = b.X.Store.Apply(batch) // this sync counts without it
}

var errSuspectsLost = errors.New("this peer's note of the records that its commits have edited could not be read")

// Conflicts counts the conflicts of a sync that returns a settled root, and lists the first of them.
// r is empty if the sync has made no call. Until Reported is called, later syncs count them too.
func (b Boat) Conflicts(ctx context.Context, r *Report, at chunk.Hash) (count int64, ids []string, err error) {
	defer b.DB.Work()()
	ctx = op.Within(fetch.ForReading(ctx), countTimeout) // a full disk can count too
	if err = b.gatherSuspects(ctx, r, at); err == nil {
		count, ids, err = b.count(ctx, r, at)
	}
	if err != nil {
		return 0, nil, fmt.Errorf("the conflicts of root %s could not be read: %w", at.Short(), err)
	}
	return count, ids, nil
}

// count leaves many suspects to the station that has returned the root. If that fails, the boat reads them itself.
func (b Boat) count(ctx context.Context, r *Report, at chunk.Hash) (int64, []string, error) {
	s := *b.suspects(r)
	if many := s.Span != nil || len(s.Keys) > settle.MaxConflictIDs; many && r.Root.Hash == at {
		if b.MaxBytes > 0 { // a list might be more than the link may carry
			s = s.Spanned()
		}
		q := exchange.ConflictQuery{Root: r.Root, Since: s.Since, Select: s.Selection()}
		end := op.Spend(ctx)
		count, ids, err := b.X.CountConflicts(ctx, r.Station, q)
		if end(); err == nil {
			return count, ids, nil
		}
		b.X.Log.Debug("the station did not count the conflicts", "error", err)
	}
	return b.DB.Views.ConflictsAmong(ctx, at, s)
}

// gatherSuspects completes the records to look at in a root. If some are not known, it fails once.
func (b Boat) gatherSuspects(ctx context.Context, r *Report, at chunk.Hash) error {
	root, err := history.LoadRoot(ctx, b.DB.Merger().Reader, at)
	if err != nil {
		return err
	}
	b.noteLeftBehind(ctx, r, root)
	suspects := b.suspects(r)
	if len(r.unlisted) > 0 {
		b.DB.Views.Suspect(ctx, suspects, r.unlisted)
		if suspects.Parts = nil; r.Listed {
			suspects.Parts = r.parts
		}
		b.saveSuspects(new(chunk.Batch), r)
	}
	if suspects.Incomplete {
		suspects.Incomplete = false // no later sync could know more
		b.saveSuspects(new(chunk.Batch), r)
		return errSuspectsLost
	}
	return nil
}

// Reported says that a user is being told of the conflicts that Conflicts has counted.
func (b Boat) Reported(r *Report) {
	if s := b.suspects(r); !s.Empty() || len(s.Parts) > 0 {
		var batch chunk.Batch
		batch.Delete(suspectsKey)
		_ = b.X.Store.Apply(&batch) // or they are told again
	}
}
