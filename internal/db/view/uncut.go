package view

import (
	"context"
	"fmt"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// maxUncut is the most bytes of fields that a read gives for one record.
const maxUncut = 3 * record.MaxShown

// Uncut returns a record's state at version with the fields that its summary had no room for. It fails if they are
// too many to hold, as a part of a record must not pass for the whole.
func (db *Reader) Uncut(ctx context.Context, version history.Version, id []byte, state record.State) (record.State, error) {
	if !index.MayBeCut(state) {
		return state, nil
	}
	last := index.LastField(state)
	state = slices.Clip(state)
	err := db.EachConflict(ctx, version, string(id), func(field string, v record.Value) error {
		if name := record.NameOf(field); field != record.DeletedField && name.Compare(last) > 0 {
			state, last = record.AppendField(state, name, record.TextOfJSON(v.JSON)), name
		}
		if len(state) > maxUncut {
			return fmt.Errorf("merged edits have made record %q larger than %d MiB, so it can't be read; "+
				"conflicts lists its last fields: unset some, or put or delete it", id, maxUncut>>20)
		}
		return nil
	})
	return state, err
}
