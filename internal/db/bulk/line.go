package bulk

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
	"tidewater/internal/model/resave"
	"tidewater/internal/store/chunk"
)

// A sheet comes as NDJSON. Before its fields, a line may have "_root", the root that its row was exported from, and then
// "_cells", which says what the fields alone don't.
const rootStart, cellsStart = `"_root":"`, `"_cells":`

// Cells says how a row was written. Its maps are by field, and have only the fields that need them.
type Cells struct {
	resave.Hints
	Texts    map[string]string   `json:"texts,omitempty"`    // that the values were read from
	Beside   map[string][]string `json:"beside,omitempty"`   // the other fields that went into that reading
	Headings map[string]string   `json:"headings,omitempty"` // that the names were made of
	Numbers  []string            `json:"numbers,omitempty"`  // see resave.Cell
	Point    []float64           `json:"point,omitempty"`    // the longitude and latitude of its geometry, in WGS 84
	// Blank names columns that the row has no value in. Each need be named in only one row of a sheet.
	Blank []string `json:"blank,omitempty"`
	// SomeRows says that its measurements are all from another table, which need not have every one of the record's.
	SomeRows bool `json:"some_rows,omitempty"`
}

// AppendLineStart opens a row's object with its root, which may be empty, and its cells. It may append nothing.
func AppendLineStart(dst []byte, root string, cells Cells) []byte {
	var start string
	if root != "" {
		start = rootStart + root + `",`
	}
	if text, _ := json.Marshal(cells); len(text) > len("{}") { // plain data can't fail
		start += cellsStart + string(text) + ","
	}
	if start == "" {
		return dst
	}
	return append(dst, "{"+start...)
}

func cutLineStart(line []byte) (root string, cells json.RawMessage, doc []byte, err error) {
	rest, _ := bytes.CutPrefix(line, []byte("{"))
	if after, ok := bytes.CutPrefix(rest, []byte(rootStart)); ok {
		var named []byte
		named, rest, _ = bytes.Cut(after, []byte(`",`))
		hash, err := chunk.ParseHash(string(named))
		if err != nil {
			return "", nil, nil, fmt.Errorf("_root: %w", err)
		}
		root = hash.String()
	}
	if after, ok := bytes.CutPrefix(rest, []byte(cellsStart)); ok {
		d := json.NewDecoder(bytes.NewReader(after))
		if err := d.Decode(&cells); err != nil {
			return "", nil, nil, err
		}
		rest = bytes.TrimPrefix(after[d.InputOffset():], []byte(","))
	}
	if root == "" && cells == nil {
		return "", nil, line, nil
	}
	return root, cells, append([]byte("{"), rest...), nil
}

// A row is all that a sheet says of one record.
type row struct {
	Cells
	root   string
	fields []byte
}

// appendRow appends a line as it is sorted. Neither of its first two parts has a zero.
func appendRow(dst []byte, root string, cells, fields []byte) []byte {
	return append(append(append(append(append(dst, root...), 0), cells...), 0), fields...)
}

func rootOf(sorted []byte) []byte { return sorted[:bytes.IndexByte(sorted, 0)] }

func readRow(sorted []byte) (r row, err error) {
	parts := bytes.SplitN(sorted, []byte{0}, 3)
	if r.root, r.fields = string(parts[0]), parts[2]; len(parts[1]) > 0 {
		err = json.Unmarshal(parts[1], &r.Cells)
	}
	if err == nil && r.Point != nil && len(r.Point) != 2 {
		err = fmt.Errorf("a point has two coordinates, and not %d", len(r.Point))
	}
	return r, err
}

// joinRows returns the lines with one id as one row, unless they contradict each other.
func joinRows(id []byte, sorted [][]byte) (row, error) {
	all, err := readRow(sorted[0])
	for i := 1; i < len(sorted) && err == nil; i++ {
		var r row
		if r, err = readRow(sorted[i]); err == nil {
			err = all.join(id, r)
		}
	}
	return all, err
}

func (r *row) join(id []byte, other row) error {
	refuse := func(what string) error {
		return op.BadInput("two rows give record %q different values of %q, so nothing was changed; remove one", id, what)
	}
	both := record.Patched(r.fields, other.fields)
	for name := range record.Differing(both, record.Patched(other.fields, r.fields)) {
		return refuse(name.String())
	}
	switch {
	case r.root != other.root && r.root != "" && other.root != "" && !bytes.Equal(r.fields, other.fields):
		return refuse("_root")
	case r.Point != nil && other.Point != nil && !slices.Equal(r.Point, other.Point):
		return refuse(geometryColumn)
	case r.Point == nil:
		r.Point = other.Point
	}
	r.fields, r.Numbers, r.SomeRows = both, append(r.Numbers, other.Numbers...), r.SomeRows || other.SomeRows
	r.Texts, r.Beside = joined(r.Texts, other.Texts), joined(r.Beside, other.Beside)
	return nil
}

func joined[V any](a, b map[string]V) map[string]V {
	if a == nil {
		return b
	}
	maps.Copy(a, b)
	return a
}
