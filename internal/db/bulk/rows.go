package bulk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// UpdateRows sets the fields of each NDJSON row in the record with its id. It writes only the values that differ, so
// that a sheet's untouched columns conflict with nobody's edits. untyped says that the rows come from a table's cells.
func UpdateRows(ctx context.Context, db *atlas.DB, rows io.Reader, untyped bool, o Options) (Result, error) {
	in := db.NewInput()
	defer in.Close()
	if err := in.Read(ctx, rows, parseRow); err != nil {
		return Result{}, err
	}
	return run(ctx, db, o, func(ctx context.Context, c *correction) error {
		snapshot, err := db.Snapshot(ctx, c.version, atlas.SnapshotOptions{})
		if err != nil {
			return err
		}
		defer snapshot.Close()
		return atlas.EachKeys(in.Rows(), func(keys prolly.Keys) error {
			states, err := snapshot.States(ctx, keys) // the only step that can have the batch tried again
			it := in.Rows().Read(keys[0], nil)
			defer it.Close()
			groups := settle.NewGroups(it)
			exported := map[string]patches{} // by their rows' source
			for i := 0; i < len(states) && err == nil; i++ {
				if key, _ := groups.Peek(); !bytes.Equal(key, keys[i]) {
					return cmp.Or(it.Err(), fmt.Errorf("the sorted rows lack record %q", index.ID(keys[i])))
				}
				_, same := groups.Take()
				source := takeSource(same)
				var written []byte
				written, err = c.updateRow(index.ID(keys[i]), states[i], same, untyped)
				if p := exported[source]; written != nil && source != "" && o.Parent == "" && source != c.result.Root.String() {
					exported[source] = patches{append(p.keys, keys[i]), append(p.fields, written)}
				}
			}
			for source, p := range exported {
				if err == nil {
					err = p.checkAgainst(ctx, db, source, c.result.Root)
				}
			}
			op.Report(ctx, op.Progress{Stage: "comparing", Unit: "records", Done: c.result.Records, Total: in.Rows().Rows()})
			return cmp.Or(err, it.Err(), context.Cause(ctx))
		})
	})
}

// parseRow sorts a row's source, a zero and its fields under its document's key. The edit is worked out later.
func parseRow(p *record.Parser, _ uint64, text []byte, last atlas.SortedRow) (record.Edit, atlas.SortedRow, error) {
	source, text := cutSource(text)
	e, err := p.Doc(text)
	value := append(append(append(last.Value[:0], source...), 0), e.Fields...)
	return record.Edit{}, atlas.SortedRow{Key: index.DocKey(last.Key[:0], e.ID), Value: value}, err
}

// takeSource leaves only the fields in one record's rows, and returns a source that they name.
func takeSource(rows [][]byte) (source string) {
	for i, row := range rows {
		named, fields, _ := bytes.Cut(row, []byte{0})
		source, rows[i] = cmp.Or(source, string(named)), fields
	}
	return source
}

// updateRow patches one record with all the rows that have its id, and returns the fields that it wrote.
func (c *correction) updateRow(id []byte, state record.State, rows [][]byte, untyped bool) ([]byte, error) {
	if c.result.Records++; !state.Live() {
		return nil, op.BadInput("there is no record %q to update, so nothing was changed; correct that id, or remove its row", id)
	}
	fields := rows[0]
	for _, row := range rows[1:] {
		both := record.Patched(fields, row)
		for name := range record.Differing(both, record.Patched(row, fields)) {
			return nil, op.BadInput("two rows give record %q different values of %q, so nothing was changed; remove one", id, name.String())
		}
		fields = both
	}
	var differing []byte
	for it := record.Iterate(fields); it.Next(); {
		if value, shown := it.Value, state.Lookup(it.Name); !sameValue(value, shown, untyped) {
			if untyped {
				if cell := plain(value); record.IsFormulaError(string(cell)) {
					return nil, op.BadInput("%q of record %q is %s, a spreadsheet's error, so nothing was changed; "+
						"mend the formula, or empty the cell to keep the record's value", it.Name.String(), id, cell)
				}
				value = typedLike(value, shown)
			}
			differing = record.AppendField(differing, it.Name, value)
		}
	}
	if differing == nil {
		return nil, nil
	}
	return differing, c.patch(id, state, differing)
}

// sameValue ignores how a string is escaped and, for a cell, whether it is one, and how a spreadsheet has saved it.
func sameValue(value, shown record.Text, untyped bool) bool {
	if same := value.Equal(shown); same || shown.IsNull() || !untyped && value.Quoted != shown.Quoted {
		return same
	}
	cell, was := plain(value), plain(shown)
	return bytes.Equal(cell, was) || untyped && (isResaved(string(cell), string(was)) || !shown.Quoted && sameRows(cell, was))
}

// sameRows reports whether two lists of objects differ only in the order of their fields, which an archive doesn't keep.
func sameRows(a, b []byte) bool {
	var x, y []map[string]json.RawMessage
	return json.Unmarshal(a, &x) == nil && json.Unmarshal(b, &y) == nil && reflect.DeepEqual(x, y)
}

func plain(value record.Text) []byte {
	if value.Quoted {
		return value.Unescaped(nil)
	}
	return value.Bytes
}

// typedLike reads a cell's text as JSON if that is of the kind that the record has: a number stays a number.
func typedLike(cell, shown record.Text) record.Text {
	if !cell.Quoted || shown.Quoted || shown.IsNull() {
		return cell
	}
	var compact bytes.Buffer
	text := plain(cell)
	if string(text) == "TRUE" || string(text) == "FALSE" {
		text = bytes.ToLower(text)
	}
	if json.Compact(&compact, text) != nil || kindOf(compact.Bytes()) != kindOf(shown.Bytes) {
		return cell
	}
	return record.Text{Bytes: compact.Bytes()}
}

// kindOf tells JSON's numbers, booleans, lists and objects apart.
func kindOf(value []byte) int {
	starts := []string{"-0123456789", "tf", "[", "{"}
	return slices.IndexFunc(starts, func(first string) bool { return bytes.ContainsAny(value[:1], first) })
}
