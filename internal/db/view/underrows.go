package view

import (
	"context"
	"errors"

	"tidewater/internal/db/core"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/unjudged"
	"tidewater/internal/store/prolly"
)

// A pending import's row is read without the record that may lie under it. But if that has the same values, it has the credit.

// eachRowAlone passes f each batch of those rows that a filter may match, while the store lacks what lies under them.
func (v *View) eachRowAlone(ctx context.Context, filter index.Filter, f func(keys prolly.Keys, rows []record.State) error) error {
	sought, isRow := mayMatch(filter), func(e Edited) bool { return e.imported && !e.put }
	return v.EachEdited(nil, func(batch []Edited) error {
		if err := v.readBaseIfHeld(ctx, batch, isRow); err != nil {
			return err
		}
		var keys prolly.Keys
		var rows []record.State
		for _, e := range batch {
			if !isRow(e) || e.needsBase {
				continue
			}
			steps, _ := v.batch.Steps(nil, index.ID(e.key), e.rows) // they have been read before
			if row := v.rowOf(steps); row.Live() && sought(index.ID(e.key), row) {
				keys, rows = append(keys, e.key), append(rows, row)
			}
		}
		if len(keys) == 0 {
			return nil
		}
		return f(keys, rows)
	})
}

// FetchUnderRows brings aboard what lies under the pending rows that a search matches, unless the command is at sea.
// It counts the rows that are left.
func (db *Reader) FetchUnderRows(ctx context.Context, c SearchCheck) (left unjudged.Count, err error) {
	if c.Version.IsSettled() {
		return left, nil
	}
	v, err := db.Open(ctx, c.Version)
	if err != nil {
		return left, err
	}
	defer v.Close()
	err = v.eachRowAlone(ctx, c.Filter, func(keys prolly.Keys, rows []record.State) error {
		if !core.AtSea(ctx) {
			_, err := v.priorPlaces(ctx, keys)
			if err == nil || !errors.Is(db.roots.Explain(ctx, err, c.Version), core.ErrCollected) {
				return err
			}
		}
		c.Among = func(see func([]byte, record.State) bool) error {
			for i := 0; i < len(keys) && !see(index.ID(keys[i]), rows[i]); i++ {
			}
			return nil
		}
		count := func(id []byte, _ record.State) error { left.Add(1, string(id)); return nil }
		if (searchCheck{SearchCheck: c, db: db}).each(core.Offline(ctx), c.Filter, count) != nil { // these rows alone don't settle its taxa
			left.Add(int64(len(keys)))
		}
		return nil
	})
	return left, err
}
