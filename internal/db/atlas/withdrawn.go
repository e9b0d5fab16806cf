package atlas

import (
	"bytes"
	"slices"

	"tidewater/internal/merge/settle"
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
	return withdrawn, v.eachEdited(keys, func(batch []edited) error {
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
