package view

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// Withdrawn reports, for each document, whether its pending edits alone show that nothing is left of the import with
// the given origin: a withdraw cancels it, and no restore may have brought it back. It reads no state.
func (s *Snapshot) Withdrawn(keys prolly.Keys, origins []record.Dot) ([]bool, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	v := s.With(SnapshotOptions{Conflicts: true}).view // any other passes over edits that cancel out
	withdrawn := make([]bool, len(keys))
	isRestore := func(s settle.Step) bool { return s.Edit.Op == record.Restore }
	return withdrawn, v.EachEdited(keys, func(batch []Edited) error {
		for _, e := range batch {
			i, _ := slices.BinarySearchFunc(keys, e.key, bytes.Compare)
			steps, err := v.batch.Steps(nil, index.ID(e.key), e.rows)
			if err != nil {
				return err
			}
			isImport := func(s settle.Step) bool { return s.Edit.Op == record.Import && s.Origin() == origins[i] }
			withdrawn[i] = slices.ContainsFunc(steps, isImport) && !slices.ContainsFunc(steps, isRestore) &&
				!slices.ContainsFunc(v.withoutWithdrawn(steps), isImport)
		}
		return nil
	})
}

// Deleters returns the writers whose pending commits have deleted a document's row by itself. It leaves out any
// that may also have values in the base, unless that is this folder's.
func (db *Reader) Deleters(ctx context.Context, version history.Version, id []byte) (writers []record.Writer, err error) {
	v, err := db.Open(ctx, version)
	if err != nil {
		return nil, err
	}
	defer v.Close()
	own, _ := db.commits.State()
	err = v.EachEdited(prolly.Keys{index.DocKey(nil, id)}, func(batch []Edited) error {
		steps, err := v.batch.Steps(nil, id, batch[0].rows)
		for _, s := range steps {
			if deletesAlone(s) && !slices.Contains(writers, s.Writer) && (s.Writer == own.Own.Tip.Writer || v.settled.Seq(s.Writer) == 0) {
				writers = append(writers, s.Writer)
			}
		}
		return cmp.Or(err, v.settled.Err())
	})
	return writers[max(len(writers)-record.MaxReplaced, 0):], err
}
