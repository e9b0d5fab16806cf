package recovery

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// repeatEdits is for copies that had left before the head came to hold a lost commit. Originals that came with it have
// replaced its values themselves. The edits of the other copies are committed once more, on a parent of only those copies
// and what has arrived, so that they replace nobody else's values. It reports whether it made a commit.
func repeatEdits(ctx context.Context, db *atlas.DB, g journalGap) (wrote bool, err error) {
	head := db.Head()
	settled, err := g.settledIn(ctx, db, head.Bases[0])
	if err != nil || settled <= g.Seen.Seq {
		return false, err
	} else if settled >= g.Last {
		return false, g.forget(db)
	}
	arrived, err := g.originals(ctx, db, settled)
	if arrived = slices.DeleteFunc(arrived, func(c core.Logged) bool { return c.Dot.Seq > settled }); err != nil {
		return false, err
	} else if len(arrived) == 0 {
		return false, g.forget(db)
	}
	r := repetition{db: db, gap: g, head: head, last: arrived[len(arrived)-1]}
	script := NewScript(db.Config().Space)
	defer script.Close()
	if err := r.fill(ctx, script); err != nil {
		return false, err
	}
	return script.Len() > 0, r.commit(ctx, script)
}

// A repetition is one run of repeatEdits.
type repetition struct {
	db   *atlas.DB
	gap  journalGap
	head history.Version
	last core.Logged // of the originals that have arrived
}

// fill adds the commits that repeat edits to a script, and seals it.
func (r *repetition) fill(ctx context.Context, script *Script) error {
	copies := NewScript(r.db.Config().Space)
	defer copies.Close()
	if err := cmp.Or(r.readCopies(ctx, copies), copies.Seal()); err != nil || copies.Len() == 0 {
		return err
	}
	lastCopy := copies.At(copies.Len() - 1)
	parent := history.Union(r.last.Version(), lastCopy.Parent.With(lastCopy.Tip)).With(r.gap.Repeats...)
	stands, err := r.standing(ctx, copies)
	if err != nil {
		return err
	}
	current := -1
	err = copies.EachEdit(0, copies.Len(), func(i int, e record.Edit) error {
		if !stands[string(e.ID)] {
			return nil
		}
		if c := copies.At(i); i != current {
			tip := history.Tip{Seq: uint64(i + 1), Hash: chunk.Sum(c.Tip.Hash[:])}
			commit := history.Commit{Header: history.Header{Kind: history.Edit}, Time: c.Time, Message: c.Message}
			script.Add(Original{Commit: commit, Tip: tip, Parent: parent, Anonymous: true})
			current, parent = i, parent.With(tip)
		}
		return script.AddEdit(e)
	})
	return cmp.Or(err, script.Seal())
}

// readCopies adds the head's copies to a script. Only those whose originals have not arrived get edits, and only of
// records that the new arrivals edit.
func (r *repetition) readCopies(ctx context.Context, copies *Script) error {
	edited := map[string]bool{} // a journal bounds them
	_, err := r.db.ReadRun(ctx, *r.last.Run, func(d record.Dot, e record.Edit) error {
		if r.gap.Seen.Seq < d.Seq && d.Seq <= r.last.Dot.Seq {
			edited[string(e.ID)] = true
		}
		return nil
	})
	if err != nil {
		return err
	}
	runs, err := newHeld(ctx, r.db, r.head).runsOfCopiers(ctx, r.last.Tip())
	if err != nil {
		return err
	}
	runs = slices.DeleteFunc(runs, func(run history.Info) bool { return !r.gap.hasCopies(run) })
	slices.SortFunc(runs, func(a, b history.Info) int { return cmp.Compare(a.OriginFirst, b.OriginFirst) })
	for _, info := range runs {
		run, err := r.db.LoadRun(ctx, info)
		if err == nil && run.Author == r.last.Author { // another member's copy may have any edits
			err = copies.AddPart(ctx, r.db, history.Part{Info: info, From: info.First, To: info.Last}, func(d record.Dot, e record.Edit) (bool, error) {
				return info.Origin(d).Seq > r.last.Dot.Seq && edited[string(e.ID)], nil
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// standing finds the records whose last edit by the copies has been seen by no other. In any other record, a repeated
// edit would bring back what the later one replaced, so that is left as it is, with its conflicts.
func (r *repetition) standing(ctx context.Context, copies *Script) (map[string]bool, error) {
	head, err := r.db.Views.Snapshot(ctx, r.head, view.SnapshotOptions{})
	if err != nil {
		return nil, err
	}
	defer head.Close()
	isOurs := func(w record.Writer) bool {
		return len(copies.byWriter[w]) > 0 || slices.ContainsFunc(r.gap.Repeats, func(t history.Tip) bool { return t.Writer == w })
	}
	stands := map[string]bool{}
	return stands, copies.EachEdit(0, copies.Len(), func(_ int, e record.Edit) error {
		id := string(e.ID)
		if _, known := stands[id]; known {
			return nil
		}
		stands[id] = false
		return head.EachShare(ctx, index.DocKey(nil, e.ID), func(s record.Share) error {
			// Any edit takes the mark of a source that it has seen, or hides that source.
			untouched := (s.Mark == record.MarkLive || s.Mark == record.MarkDeleted) && len(s.Hiders) == 0
			stands[id] = stands[id] || untouched && isOurs(s.Dot.Writer)
			return nil
		})
	})
}

// commit appends a sealed script to the head, and notes that the arrivals have been seen.
func (r *repetition) commit(ctx context.Context, script *Script) error {
	replay, err := NewReplay(ctx, r.db, script, r.head, ReplayOptions{Note: "Repeated, as a lost commit before it has turned up"})
	if err != nil {
		return err
	}
	return updateAndHold(ctx, r.db, func(ctx context.Context, tx *head.Tx) ([]history.Info, error) {
		done, err := replay.Append(ctx, tx)
		g := r.gap
		g.Seen, g.Repeats = r.last.Tip(), slices.Concat(g.Repeats, history.LastTips(done.Runs))
		g.save(tx.Batch)
		return done.Runs, err
	})
}
