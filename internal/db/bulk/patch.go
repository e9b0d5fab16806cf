package bulk

import (
	"cmp"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/record"
)

// patch writes those of some fields that a live record shows otherwise.
func (c *correction) patch(id []byte, state record.State, fields []byte) error {
	if c.scratch = appendDiffering(c.scratch[:0], fields, state); len(c.scratch) == 0 {
		return nil
	}
	e := record.Edit{Op: record.Patch, ID: id, Fields: c.scratch}.WithWholePosition(state)
	if err := cmp.Or(e.Validate(), atlas.CheckGrowth(state, e)); err != nil {
		return err
	}
	_, err := c.count(e, state, func(name record.Name, v record.Value) bool { return record.Contradicts(e.Fields, name, v) })
	if err != nil {
		return err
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
