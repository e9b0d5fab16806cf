package view

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// A boat edits a pending import's row by itself if the record under that is not aboard. Once the row is deleted, that
// record decides what shows. A read by id then needs it. A query reads all pending edits, so it does without wherever
// its answer is the same whatever that record is. Nothing here depends on whether a station answers.

// A deletion says what may show in place of a row that was deleted by itself.
type deletion byte

const (
	notDeleted deletion = iota
	rowUndone           // the base's record, as it did
	rowDeleted          // the row, if the base has an edit that the delete left alone; otherwise nothing
)

func deletesAlone(s settle.Step) bool { return s.Edit.Op == record.Delete && len(s.Edit.Fields) > 0 }

// mayEndRow reports whether a step may take away the live marks of some origins, and leave those of others.
func mayEndRow(s settle.Step) bool {
	return deletesAlone(s) || s.Edit.Op == record.Restore && len(s.Edit.Scope().Origins) > 0
}

func (v *View) MayBeSettled(w record.Writer) bool {
	return v.settled.Seq(w) > 0 || v.settled.Err() != nil
}

// mayReplace reports whether some of a document's steps may remove values or marks of the base.
func (v *View) mayReplace(steps []settle.Step) bool {
	// An import lists its own writer if that has imported the id before. One that adds a record lists only deleters.
	listed, isNew, deletes := map[record.Writer]bool{}, map[record.Writer]bool{}, map[record.Writer]bool{}
	for _, s := range steps {
		effect := record.EffectOf(s.Commit, s.Edit)
		if s.Old || s.Edit.Op != record.Import &&
			(len(effect.Origins) == 0 || len(effect.Writers) > 0 || slices.ContainsFunc(effect.Origins, v.settled.Has)) {
			return true
		}
		for _, w := range effect.Listed {
			listed[w] = true
		}
		if s.Edit.Op == record.Delete {
			deletes[s.Writer] = true
		} else if s.Edit.Op == record.Import && !slices.Contains(effect.Listed, s.Writer) {
			isNew[s.Writer] = true
		}
	}
	for w := range listed {
		if (!isNew[w] || deletes[w]) && v.MayBeSettled(w) {
			return true
		}
	}
	return false
}

// rowOf returns what a document's steps make of no record, or nil if that is too large.
func (v *View) rowOf(steps []settle.Step) (row record.State) {
	work := 0
	for i := range steps {
		s := &steps[i]
		next, err := record.Apply(nil, row, s.Edit, s.Commit, func(d record.Dot) bool { return s.Part == nextPart || v.batch.Saw(s, d) })
		if row, work = next, work+len(next); err != nil || len(row) > record.MaxState || work > maxHeldStates {
			return nil
		}
	}
	return row
}

// judgeRow takes all of a document's steps, which import a row and may end it. known is false if the base could make
// it show anything.
func (v *View) judgeRow(steps []settle.Step, replaces bool) (_ deletion, known bool) {
	covering, named := map[record.Dot]bool{}, map[record.Dot]bool{}
	for i, s := range steps {
		covering[s.Origin()] = covering[s.Origin()] || s.Edit.Op == record.Import && v.holdsBase(&steps[i])
		named[s.Origin()] = s.Hides
	}
	row := v.rowOf(steps)
	shares, _ := row.Shares()
	stamps, undone := record.StampsOf(shares), len(shares) > 0
	hidden := slices.ContainsFunc(steps, func(s settle.Step) bool { return s.Old && covering[s.Origin()] })
	for _, s := range shares {
		if s.Behind != (record.Dot{}) || s.Part > 0 && !s.Undone && len(s.Hiders) > 0 && !stamps.Displaces(s.Source) {
			return notDeleted, false
		}
		hidden = hidden || s.Stamp == record.Import && !s.Undone && covering[s.Origin]
		// A row that has lost its name, to an edit that has none, might count with what lies under it.
		undone = undone && (s.Stamp == 0 || s.Named || !named[s.Origin])
		undone = undone && (s.Undone || len(s.Fields) == 0) && (s.Stamp == 0 || s.Undone && covering[s.Origin])
	}
	switch {
	case row == nil, row.Live():
		return notDeleted, hidden && row != nil
	case hidden:
		return rowDeleted, true
	case undone && !replaces:
		return rowUndone, true
	}
	return notDeleted, false
}

// A recordTest is true of some records.
type recordTest func(id []byte, state record.State) bool

// needBaseIfSought has those deleted rows of a batch need their base that would be sought if they lived on.
func (v *View) needBaseIfSought(batch []Edited, sought recordTest) {
	for i, e := range batch {
		batch[i].needsBase = e.needsBase || v.wouldBeSought(e, sought)
	}
}

// wouldBeSought reports whether a document is a deleted row that would be sought if it lived on.
func (v *View) wouldBeSought(e Edited, sought recordTest) bool {
	if e.deleted != rowDeleted || sought == nil {
		return false
	}
	steps, _ := v.batch.Steps(nil, index.ID(e.key), e.rows) // they have been read before
	row := v.revived(steps)
	return row == nil || sought(index.ID(e.key), row)
}

// revived is rowOf for a deleted row that an edit keeps alive.
func (v *View) revived(steps []settle.Step) record.State {
	return v.rowOf(append(steps, settle.Step{Part: nextPart, Commit: nextCommit, Edit: record.Edit{Op: record.Patch}}))
}

// FetchUnderDeletedRows brings aboard the records under the rows that a version has deleted by themselves.
func (db *Reader) FetchUnderDeletedRows(ctx context.Context, version history.Version) error {
	v, err := db.Open(ctx, version)
	if err != nil {
		return err
	}
	defer v.Close()
	return v.EachEdited(nil, func(batch []Edited) error {
		var keys prolly.Keys
		for _, e := range batch {
			if e.mayUncoverBase() {
				keys = append(keys, e.key)
			}
		}
		_, err := v.priorPlaces(ctx, keys)
		return err
	})
}

// mayMatch returns a test that is true of all of a filter's matches. It needs no classification.
func mayMatch(f index.Filter) recordTest {
	hasTaxa := len(f.Taxon) > 0
	f.Taxon = nil
	compiled := sync.OnceValues(func() (*index.Matcher, error) { return index.Compile(f) })
	return func(id []byte, state record.State) bool {
		m, err := compiled()
		return err != nil || m.MayMatch(id, state) && !(hasTaxa && len(state.AppendShown(nil)) == 0)
	}
}

// MayBeKept returns a test that is true of all the records that a kept query matches.
func (db *Reader) MayBeKept() recordTest {
	tests := sync.OnceValue(func() (tests []recordTest) {
		kept, _ := db.Kept() // a query that then lacks a record fails
		for _, k := range kept {
			tests = append(tests, mayMatch(k.Filter))
		}
		return tests
	})
	return func(id []byte, state record.State) bool {
		return slices.ContainsFunc(tests(), func(matches recordTest) bool { return matches(id, state) })
	}
}

// Rows returns what the pending edits alone make of each document, if they import a row and remove nothing that may
// lie under it. Any other's is nil. It reads no state. The keys must ascend.
func (s *Snapshot) Rows(keys prolly.Keys) ([]record.State, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	v, rows := s.With(SnapshotOptions{}).view, make([]record.State, len(keys))
	return rows, v.EachEdited(keys, func(batch []Edited) error {
		for _, e := range batch {
			steps, err := v.batch.Steps(nil, index.ID(e.key), e.rows)
			if err != nil {
				return err
			}
			if i, _ := slices.BinarySearchFunc(keys, e.key, bytes.Compare); e.imported && !v.mayReplace(v.withoutWithdrawn(steps)) {
				rows[i] = v.rowOf(steps)
			}
		}
		return v.batch.Err()
	})
}

// SharesBase reports whether two versions lay their pending edits over the same root.
func (s *Snapshot) SharesBase(o *Snapshot) bool { return s.view.Base.Hash == o.view.Base.Hash }
