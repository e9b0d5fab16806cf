package bulk

import (
	"bytes"
	"cmp"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/record"
)

var latitude, longitude = record.NameOf(record.LatitudeField), record.NameOf(record.LongitudeField)

// patch writes fields to a live record.
func (c *correction) patch(id []byte, state record.State, fields []byte) error {
	e, err := withWholePosition(record.Edit{Op: record.Patch, ID: id, Fields: fields}, state)
	if err == nil {
		err = cmp.Or(e.Validate(), atlas.CheckGrowth(state, e))
	}
	if err != nil {
		return err
	}
	if c.scratch = appendDiffering(c.scratch[:0], fields, state); len(c.scratch) > 0 && c.countChange() {
		after := record.AppendJSON(nil, id, record.Patched(state.AppendShown(nil), fields))
		c.result.Sample = append(c.result.Sample, Change{string(id), state.AppendJSON(nil, id), after})
	}
	return c.emit(e)
}

// appendDiffering appends those of a patch's fields that the record shows otherwise.
func appendDiffering(dst, fields []byte, state record.State) []byte {
	for it := record.Iterate(fields); it.Next(); {
		if !it.Value.Equal(state.Lookup(it.Name)) {
			dst = record.AppendField(dst, it.Name, it.Value)
		}
	}
	return dst
}

// withWholePosition adds to a patch that sets one coordinate the other, as it is. Another member's move then makes a
// conflict, and never a position that nobody reported.
func withWholePosition(e record.Edit, state record.State) (record.Edit, error) {
	var others []record.Name
	sets := false
	for it := record.Iterate(e.Fields); it.Next(); {
		if bytes.Equal(it.Name, latitude) {
			others, sets = append(others, longitude), !it.Value.IsNull()
		} else if bytes.Equal(it.Name, longitude) {
			others, sets = append(others, latitude), !it.Value.IsNull()
		}
	}
	if len(others) != 1 || !sets || state.Lookup(others[0]).IsNull() {
		return e, nil
	}
	return record.Fold(e, record.Edit{Op: record.Patch, ID: e.ID, Fields: record.AppendField(nil, others[0], state.Lookup(others[0]))})
}
