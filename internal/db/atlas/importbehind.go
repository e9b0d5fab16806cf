package atlas

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// The import log may be a backup's, and the member may have imported another version of a row since. So the log
// alone leaves a row out only if its writer has gone on unbroken. Otherwise the row's record has the last word.

// madePrefix holds, for each of this folder's writers, the number of its last commit here, or
// the last that the log has caught up with. The log knows of all those.
const madePrefix = "made/"

func noteMade(b *chunk.Batch, w record.Writer, seq uint64) {
	b.Set(madePrefix+w.String(), history.Marshal(seq))
}

// lastMade returns the number of the last commit of a writer that the log knows of, or 0 if that is not known.
func (m *importer) lastMade(w record.Writer) uint64 {
	noted, ok := m.made.Load(w)
	if !ok {
		seq, _, _ := history.ReadMeta[uint64](m.db.store, madePrefix+w.String())
		noted, _ = m.made.LoadOrStore(w, seq)
	}
	for _, last := range []history.Tip{m.was.Imports.Tip, m.was.Own.Tip} {
		if last.Writer == w {
			return max(last.Seq, noted.(uint64))
		}
	}
	return noted.(uint64)
}

// isOutdated reports whether a row that the log holds may since have been imported otherwise. If its
// record shows how, it gives the row that entry. The record is nil if it was not reached.
func (m *importer) isOutdated(ctx context.Context, r *importRow, state record.State) (bool, error) {
	if r.unchecked {
		made := m.lastMade(r.before.writer)
		return made > 0 && r.before.flags&entryApart != 0 && m.inHead.Seq(r.before.writer) > made, nil
	} else if state.Live() && xxh3.Hash(state.AppendShown(nil)) == r.digest {
		return false, nil
	}
	var dots []record.Dot
	for _, values := range valuesOf(state) {
		for _, v := range values {
			if made := m.lastMade(v.Dot.Writer); !v.Displaced && v.Dot.Seq > made && (made > 0 || v.Dot.Writer != r.before.writer) {
				dots = append(dots, v.Dot)
			}
		}
	}
	slices.SortFunc(dots, record.Dot.Compare)
	for _, d := range slices.Backward(slices.Compact(dots)) {
		apart := d.Writer == r.before.writer && r.before.flags&entryApart != 0
		var digest uint64
		ok, err := m.isLaterRun(ctx, d, r.before.writer)
		if ok {
			if digest, ok, err = m.importedAs(ctx, d, index.ID(r.key), apart); !ok && err == nil {
				if ok, err = m.undid(ctx, d, r, state); ok {
					r.before.flags &^= entryHeld
					return true, nil
				}
			}
		}
		if errors.Is(err, op.ErrUnreachable) {
			m.blind.Store(true)
			r.unchecked = true
			return m.isOutdated(ctx, r, nil)
		} else if err != nil || ok && digest == r.digest {
			return false, err
		} else if ok {
			if r.before.digest, r.before.writer = digest, d.Writer; !apart {
				r.before.flags &^= entryApart
			}
			return true, nil
		}
	}
	return false, nil
}

// isLaterRun reports whether a dot's commit is this member's, and a run by itself, as an import and its revert are.
// It must also have seen what this folder made as writer w, which a rescue of those commits has not.
// It asks once for all the commits of a journal, which may be thousands.
func (m *importer) isLaterRun(ctx context.Context, d record.Dot, w record.Writer) (bool, error) {
	if own, err := m.isOwn(ctx, d); !own {
		return false, err
	}
	has := func(run history.Info) bool { return run.Writer == d.Writer && run.First <= d.Seq && d.Seq <= run.Last }
	m.runsMu.Lock()
	defer m.runsMu.Unlock()
	if !slices.ContainsFunc(m.runs[d.Writer], has) {
		if m.blind.Load() {
			ctx = Offline(ctx)
		}
		runs, err := m.db.FindRuns(ctx, []history.Stretch{{Writer: d.Writer, From: d.Seq, To: d.Seq}})
		if err != nil || !slices.ContainsFunc(runs, has) {
			m.blind.Store(true) // or each of those that wait for the lock would wait again
			return false, cmp.Or(err, op.ErrUnreachable)
		}
		m.runs[d.Writer] = append(m.runs[d.Writer], runs...)
	}
	run := m.runs[d.Writer][slices.IndexFunc(m.runs[d.Writer], has)]
	if run.First != run.Last || d.Writer == w {
		return run.First == run.Last, nil
	}
	if m.pasts[run.Tip] == nil {
		if m.blind.Load() {
			ctx = Offline(ctx)
		}
		m.pasts[run.Tip] = history.NewPast(ctx, m.db.reader, run.Parent)
	}
	past := m.pasts[run.Tip]
	return past.Seq(w) >= cmp.Or(m.lastMade(w), m.inHead.Seq(w)), past.Err()
}

// undid reports whether a dot of this member's is that of a revert of the import that last wrote a row. Only its message tells.
func (m *importer) undid(ctx context.Context, d record.Dot, r *importRow, state record.State) (bool, error) {
	w := r.before.writer
	if w == (record.Writer{}) || r.before.undoer != (record.Writer{}) { // the log knows of a revert, and of its undoing
		return false, nil
	}
	answer, _ := m.undone.LoadOrStore([2]record.Dot{d, {Writer: w}}, sync.OnceValues(func() ([]history.Info, error) {
		if m.blind.Load() {
			ctx = Offline(ctx)
		}
		run, _, err := m.db.RunOf(ctx, d)
		if err != nil {
			return nil, err
		}
		target := revertedBy(run.Commits[d.Seq-run.First].Message)
		if target == "" || m.inHead.Seq(w) == 0 {
			return nil, nil
		}
		runs, err := m.db.FindRuns(ctx, []history.Stretch{{Writer: w, From: 1, To: m.inHead.Seq(w)}})
		i := slices.IndexFunc(runs, func(run history.Info) bool { return run.Tip.String()[:12] == target })
		if i < 0 {
			return nil, err
		}
		last := runs[i] // the commits of one import have one time
		return slices.DeleteFunc(runs, func(run history.Info) bool { return run.Time != last.Time || run.Last > last.Last }), nil
	}))
	runs, err := answer.(func() ([]history.Info, error))()
	var latest uint64 // of that writer's commits with values in the record
	state.Dots(func(d record.Dot) {
		if d.Writer == w {
			latest = max(latest, d.Seq)
		}
	})
	for _, run := range runs {
		if run.Last < latest {
			continue
		}
		if digest, ok, err := m.importedAs(ctx, record.Dot{Time: run.Time, Writer: w, Seq: run.Last}, index.ID(r.key), true); ok || err != nil {
			return ok && digest == r.digest, err
		}
	}
	return false, err
}

// An importedRow is one edit of a commit that may be an import.
type importedRow struct {
	id, digest uint64
	put        bool
}

// importedAs returns the digest of the row for an id, if a dot is that of an import of this
// member's. A put counts only if its writer is known to make nothing but imports.
func (m *importer) importedAs(ctx context.Context, d record.Dot, id []byte, apart bool) (digest uint64, ok bool, err error) {
	if d.Writer == m.was.Own.Tip.Writer {
		return 0, false, nil
	} else if own, err := m.isOwn(ctx, d); !own {
		return 0, false, err
	}
	answer, _ := m.rowsOf.LoadOrStore(d, sync.OnceValues(func() (rows []importedRow, err error) {
		if m.blind.Load() {
			ctx = Offline(ctx)
		}
		err = m.db.eachEditOf(ctx, d, func(e record.Edit) {
			if fields, _ := record.CutReplaced(e.Fields); e.Op.Whole() {
				rows = append(rows, importedRow{xxh3.Hash(e.ID), xxh3.Hash(fields), e.Op == record.Put})
			}
		})
		slices.SortFunc(rows, func(a, b importedRow) int { return cmp.Compare(a.id, b.id) })
		return rows, err
	}))
	rows, err := answer.(func() ([]importedRow, error))()
	i, ok := slices.BinarySearchFunc(rows, xxh3.Hash(id), func(r importedRow, id uint64) int { return cmp.Compare(r.id, id) })
	if !ok || err != nil || rows[i].put && !apart {
		return 0, false, err
	}
	return rows[i].digest, true, nil
}
