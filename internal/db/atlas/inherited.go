package atlas

import (
	"context"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// Before folder version 9, the delete of a corrected row didn't hide it in a kept area, and the record under it was not
// brought aboard. A kept query then depends on that record, which a boat that is upgraded at sea can't fetch.

const hidingMessage = "Upgrade: complete the deletes that were made at sea"

// CompleteDeletes commits the hiding of such rows, if the head has any. A failure doesn't stop the upgrade, as a full or
// damaged disk must open. The queries that need those records then wait for port.
func CompleteDeletes(ctx context.Context, db *DB) error {
	head := db.Head()
	if kept, _ := db.Kept(); db.cfg.Ashore || len(head.Tips) == 0 || len(kept) == 0 {
		return nil
	}
	defer db.Work()()
	ctx = Offline(ctx)
	edits, n := func(f func(record.Edit) error) error { return db.eachHiding(ctx, head, f) }, int64(0)
	if edits(func(record.Edit) error { n++; return nil }) != nil || n == 0 {
		return nil
	}
	c := Command{Parent: head, Writer: NewWriter, Header: history.Header{Kind: history.Edit}, Message: hidingMessage}
	drafts, err := db.Draft(ctx, edits, DraftOptions{InParts: true, Count: n})
	// Write would fetch the records, as a restore may need them. These don't.
	_ = db.Update(ctx, func(ctx context.Context, tx *Tx) error {
		_, failed := tx.write(ctx, c, func() ([]Draft, error) { return drafts, err })
		return failed
	}, nil)
	return nil
}

// eachHiding passes f an edit for each deleted row that a kept query would match if its record, which is not aboard, kept it alive.
func (db *DB) eachHiding(ctx context.Context, head history.Version, f func(record.Edit) error) error {
	v, err := db.view(ctx, head)
	if err != nil {
		return err
	}
	defer v.close()
	isKept := db.mayBeKept()
	return v.eachEdited(nil, func(batch []edited) error {
		err := v.readBaseIfHeld(ctx, batch, edited.mayUncoverBase)
		for _, e := range batch {
			if err != nil || e.needsBase || !v.wouldBeSought(e, isKept) {
				continue
			}
			steps, _ := v.batch.Steps(nil, index.ID(e.key), e.rows) // they have been read before
			if edit, tooLarge := hiding(v.rowOf(steps)).Edit(index.ID(e.key)); tooLarge == nil {
				err = f(edit)
			}
		}
		return err
	})
}

// hiding writes a deleted row again, displaced. Its marks keep their origins, so a revert of the delete still undoes all.
func hiding(row record.State) record.Restoration {
	var r record.Restoration
	var origins []record.Dot
	shares, _ := row.Shares() // it has just been made
	for _, s := range shares {
		if !s.Mark.Stands() {
			s.Source = s.Displace()
		}
		r.Shares, origins = append(r.Shares, s), append(origins, s.Origin)
	}
	r.Scope = record.ScopeOf(origins...)
	return r.WithCredits()
}
