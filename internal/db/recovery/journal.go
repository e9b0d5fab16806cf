package recovery

import (
	"context"
	"fmt"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/head"
	"tidewater/internal/model/record"
)

// ReplayJournal is [atlas.Hooks.ReplayJournal]. The opening of a folder can't wait for a record that is out of reach,
// which it reports instead. Nor can it ask whether a copy of the folder has sent the lost commits: [AroundCall] does.
func ReplayJournal(ctx context.Context, db *atlas.DB, j head.DamagedJournal) error {
	script := NewScript(db.Config().Space)
	defer script.Close()
	if err := script.AddStranded(j); err != nil {
		return err
	}
	store := db.Config().Store
	store.NoteLoss(fmt.Sprintf("at least %d of the small commits in the journal are lost (found %s); "+
		"the %d intact ones after them were committed again, with new roots", j.Lost, today(db), len(j.Commits)))
	err := db.Commits.Update(ctx, func(ctx context.Context, tx *head.Tx) error {
		tx.SetHoldings(tx.Holdings()) // the lost commits' numbers must not be used again
		done, err := replayScript(ctx, db, tx, script, tx.Holdings().Head)
		if len(done.Runs) > 0 && !script.At(0).Anonymous {
			gapOf(j).save(tx.Batch)
		}
		return err
	}, nil)
	if err != nil {
		return err
	}
	if ids, count := db.LackedRecords(ctx, db.Head(), nil); count > 0 {
		store.NoteLoss(fmt.Sprintf("pending commits edit %s (found %s): queries fail out of reach of a station, "+
			"until each is put again with all its fields", someRecords(ids, count), today(db)))
	}
	return nil
}

// AddStranded appends the commits that follow a journal's lost one.
func (s *Script) AddStranded(j head.DamagedJournal) error {
	for i, c := range j.Commits {
		o := OriginalOf(c)
		o.Anonymous = c.Dot.Writer == record.Writer{}
		s.Add(o)
		for _, e := range j.Edits[i] {
			if err := s.AddEdit(e); err != nil {
				return err
			}
		}
	}
	return nil
}
