package bulk

import (
	"cmp"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/view"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// patch writes those of some fields that a live record shows otherwise.
func (c *correction) patch(id []byte, state record.State, fields []byte) error {
	if err := index.CheckOwnFields(state, record.Edit{Op: record.Patch, ID: id, Fields: fields}); err != nil {
		return err
	}
	if c.scratch = appendDiffering(c.scratch[:0], fields, state); len(c.scratch) == 0 {
		return nil
	}
	return c.write(withGivenEvents(record.Edit{Op: record.Patch, ID: id, Fields: c.scratch}, fields), state)
}

// write commits a patch, and counts it unless the record shows all its values already.
func (c *correction) write(e record.Edit, state record.State) error {
	e = e.WithWholePosition(state)
	err := cmp.Or(e.Validate(), atlas.CheckGrowth(state, e), index.CheckOwnFields(state, e))
	if err == nil && appendDiffering(nil, e.Plain(), state) != nil {
		_, err = c.count(e.Within(record.Scope{}), state, &contradiction{fields: e.Plain()})
	}
	if err != nil {
		return err
	}
	return c.emit(e)
}

// A contradiction contests a patch that gives a field another value than an unshown one.
type contradiction struct {
	fields []byte
	found  bool
}

func (c *contradiction) add(name record.Name, v record.Value) {
	c.found = c.found || record.Contradicts(c.fields, name, v)
}

func (c *contradiction) contests() bool { return c.found }

// appendDiffering appends those of a patch's fields that the record shows otherwise.
func appendDiffering(dst, fields []byte, state record.State) []byte {
	for it := record.Iterate(fields); it.Next(); {
		if !it.Value.Equal(state.Lookup(it.Name)) {
			dst = record.AppendField(dst, it.Name, it.Value)
		}
	}
	return dst
}

// withGivenEvents adds to a patch of one of a record's events all those that were given, as they say where it is to be.
func withGivenEvents(e record.Edit, given []byte) record.Edit {
	with, moves := e, false
	for it := record.Iterate(given); it.Next(); {
		if view.IsEventField(it.Name) {
			with, moves = with.With(it.Name, it.Value), moves || record.Names(e.Fields, it.Name)
		}
	}
	if moves {
		return with
	}
	return e
}
