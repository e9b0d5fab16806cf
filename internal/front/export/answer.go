package export

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/scratch"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/datum"
	"tidewater/internal/model/index"
	"tidewater/internal/model/spelling"
)

// A Format is a way to write an answer.
type Format string

// The formats that can be written.
const (
	NDJSON     Format = "ndjson"
	Table      Format = "table"
	CSV        Format = "csv"
	GeoJSON    Format = "geojson"
	GeoParquet Format = "geoparquet"
	Archive    Format = "dwca"
)

// ParseFormat returns the format with a name.
func ParseFormat(name string) (Format, error) {
	switch f := Format(strings.ToLower(name)); f {
	case NDJSON, Table, CSV, GeoJSON, GeoParquet, Archive:
		return f, nil
	case "parquet":
		return GeoParquet, nil
	}
	return "", op.BadInput("no format %q: choose ndjson, table, csv, geojson, geoparquet or dwca", name)
}

// FormatOf returns the format that a file's name asks for.
func FormatOf(path string) (Format, error) {
	ext := strings.ToLower(filepath.Ext(path))
	for _, f := range []Format{NDJSON, CSV, GeoJSON, GeoParquet, Archive} {
		if ext == f.Extension() || ext == "."+string(f) {
			return f, nil
		}
	}
	return "", op.BadInput("%s: end the name in .csv, .geojson, .parquet, .zip or .ndjson, or give --format", path)
}

// Extension is the usual ending of a file's name, with its dot.
func (f Format) Extension() string {
	switch f {
	case GeoParquet:
		return ".parquet"
	case Archive:
		return ".zip"
	case Table:
		return ".txt"
	}
	return "." + string(f)
}

// ParseFields reads a list of names, written as one line of CSV.
func ParseFields(list string) ([]string, error) {
	r := csv.NewReader(strings.NewReader(list))
	r.TrimLeadingSpace = true
	names, err := r.Read()
	if err != nil || slices.Contains(names, "") {
		return nil, op.BadInput("fields %q: give names with commas between them, such as scientificName,eventDate", list)
	}
	return names, nil
}

// An Answer is the whole answer to a query, held until it is closed. Holding it
// first means that a failed query writes nothing, and that a format can know
// the root and every column before its first row.
type Answer struct {
	tidewater.QueryResult
	// LacksForOBIS is known once an archive has been written.
	LacksForOBIS []Lack

	format Format
	query  tidewater.Query
	lines  scratch.Spool
	spans  scratch.Spool // see tidewater.Query.Origins
}

// Ask runs a query whose answer is to be written in a format.
func Ask(ctx context.Context, db tidewater.DB, q tidewater.Query, format Format) (*Answer, error) {
	if len(q.Fields) > 0 {
		q.Fields = slices.Clone(q.Fields)
		for _, name := range format.needs() {
			if !slices.Contains(q.Fields, name) {
				q.Fields = append(q.Fields, name)
			}
		}
	}
	q.Credits = q.Credits || format != NDJSON && format != Table
	q.Outlines = format == Archive
	a := &Answer{format: format, query: q}
	if len(q.Fields) > 0 && len(format.needs()) > 0 && !slices.Contains(q.Fields, datum.Field) {
		q.Fields = append(slices.Clip(q.Fields), datum.Field) // it gets a column only if some record has it
	}
	if format == Archive && (slices.Contains(q.Fields, "eventID") || slices.Contains(q.Fields, terms.MeasurementsField)) {
		for _, name := range []string{"eventID", "parentEventID", index.HigherEventsField} { // which say whose each measurement is
			if !slices.Contains(q.Fields, name) {
				q.Fields = append(slices.Clip(q.Fields), name)
			}
		}
	}
	var err error
	if a.QueryResult, err = db.Query(ctx, q, a.receiver()); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

// needs lists the fields that the format can't do without.
func (f Format) needs() []string {
	switch f {
	case GeoJSON, GeoParquet:
		return []string{terms.IDField, "decimalLatitude", "decimalLongitude"}
	case Archive:
		return []string{terms.IDField}
	}
	return nil
}

// Close frees the answer.
func (a *Answer) Close() error { return cmp.Or(a.lines.Close(), a.spans.Close()) }

// Layout adjusts the formats that have a choice.
type Layout struct {
	Width      int  // of the terminal, for a table; 0 for no limit
	RootColumn bool // name the root in every row, where other programs keep it, and in CSV the credits too

	Publication Publication // for an archive
	// Room, which may be nil, is called with the memory that a format needs, if that is much. It may wait.
	Room func(bytes int64) error
}

// Write writes the answer in its format.
func (a *Answer) Write(w io.Writer, l Layout) error {
	out := bufio.NewWriterSize(w, 64<<10) // keeps its first error for Flush
	var err error
	switch a.format {
	case NDJSON:
		var lines io.Reader
		if lines, err = a.lines.Reader(); err == nil {
			_, err = out.ReadFrom(lines)
		}
	case Table:
		err = a.writeTable(out, l.Width)
	case CSV:
		err = a.writeCSV(out, l.RootColumn)
	case GeoJSON:
		err = a.writeGeoJSON(out, l.RootColumn)
	case GeoParquet:
		err = a.writeGeoParquet(out, l)
	case Archive:
		err = a.writeArchive(out, l.Publication)
	}
	return cmp.Or(err, out.Flush())
}

// Lines returns the records as NDJSON, until the answer is closed.
func (a *Answer) Lines() (*io.SectionReader, error) { return a.lines.Reader() }

// Each calls f with every record, as JSON.
func (a *Answer) Each(f func(record string) error) error {
	return a.eachBlock(func(lines string) error {
		for line := range strings.Lines(lines) {
			if err := f(strings.Clone(strings.TrimSuffix(line, "\n"))); err != nil { // so that to keep it doesn't keep its block
				return err
			}
		}
		return nil
	})
}

// Objects calls f with every record, which is valid until f returns.
func (a *Answer) Objects(f func(object.Object) error) error {
	return a.eachBlock(func(lines string) error {
		for _, o := range recordsOf(lines) {
			if err := f(o); err != nil {
				return err
			}
		}
		return nil
	})
}

// A shape is the set of JSON types that a column holds.
type shape uint16

const (
	hasInteger shape = 1 << iota
	hasDecimal
	hasBool
	hasString
	hasAddress   // a string that starts with http
	hasOther     // lists, objects, and numbers that no machine type holds
	hasLookalike // a string that spells a number or a boolean

	// These say more of some values, and are no types.
	hasFormula // a string that terms.Guarded changes
	hasDigits  // a number of which a double may lose some
)

func shapeOf(value string) shape {
	s := typeOf(value)
	if mayBeFormula(value) && terms.Guarded(object.Plain(value)) != object.Plain(value) {
		s |= hasFormula
	} else if s&(hasInteger|hasDecimal) != 0 && mayLoseDigits(value) {
		s |= hasDigits
	}
	return s
}

func typeOf(value string) shape {
	switch value[0] {
	case '"':
		if strings.HasPrefix(value, `"http`) {
			return hasAddress
		} else if terms.PassesForOther(value) {
			return hasLookalike
		}
		return hasString
	case 't', 'f':
		return hasBool
	case '[', '{':
		return hasOther
	}
	const surelyFits = 18 // digits
	if whole, _, mark := spelling.Plain(value); whole != "" && len(value) <= surelyFits && mark == 0 {
		return hasInteger
	} else if whole != "" && len(value) <= surelyFits {
		return hasDecimal
	}
	if strings.ContainsAny(value, ".eE") {
		if _, err := strconv.ParseFloat(value, 64); err == nil {
			return hasDecimal
		}
	} else if _, err := strconv.ParseInt(value, 10, 64); err == nil {
		return hasInteger
	}
	return hasOther
}

// A schema is the columns that some objects need.
type schema map[string]shape

func (s schema) merge(other schema) {
	for name, shape := range other {
		s[name] |= shape
	}
}

// A columnSurvey makes a schema. An object mostly has the names of the one before, which spares it the map.
type columnSurvey struct {
	schema
	names  []string // of the last fields in each place
	shapes []shape  // that the schema has for those, at least
}

func (s *columnSurvey) add(o object.Object) {
	for i, f := range o {
		if i == len(s.names) {
			s.names, s.shapes = append(s.names, ""), append(s.shapes, 0)
		}
		if now := shapeOf(f.Value); s.names[i] != f.Name || s.shapes[i]&now == 0 {
			old := s.schema[f.Name]
			if s.names[i], s.shapes[i] = f.Name, old|now; old&now == 0 {
				s.schema[strings.Clone(f.Name)] = old | now
			}
		}
	}
}

func schemaOf(lines string, _ bool) schema {
	s := columnSurvey{schema: schema{}}
	for _, o := range recordsOf(lines) {
		s.add(o)
	}
	return s.schema
}

// leadingFields are those that people look for first.
func leadingFields() []string {
	return []string{terms.IDField, "scientificName", "eventDate", "decimalLatitude", "decimalLongitude"}
}

// anyHas reports whether a column has some shape.
func (s schema) anyHas(some shape) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s)), func(of shape) bool { return of&some != 0 })
}

// ordered lists the columns: first those of lead that exist, then the rest by name.
func (s schema) ordered(lead []string) []string {
	var first, rest []string
	for _, name := range lead {
		if _, ok := s[name]; ok && !slices.Contains(first, name) {
			first = append(first, name)
		}
	}
	for name := range s {
		if !slices.Contains(first, name) {
			rest = append(rest, name)
		}
	}
	// A name that an import would respell goes after the one that is spelled so, which then keeps its name.
	places := make(map[string]string, len(rest))
	for _, name := range rest {
		if places[name] = terms.StandardName(strings.TrimSpace(name)); places[name] != name {
			places[name] += "\x00" + name
		}
	}
	slices.SortFunc(rest, func(a, b string) int { return cmp.Or(cmp.Compare(places[a], places[b]), cmp.Compare(a, b)) })
	return append(first, rest...)
}

// columns reads the answer through to find its columns.
func (a *Answer) columns() ([]string, schema, error) {
	s := schema{}
	err := mapBlocks(a, schemaOf, func(part schema) error { s.merge(part); return nil })
	return s.columns(a.query.Fields), s, err
}

// columns adds the wanted columns even if they are empty, so that a script never meets a file without them, and lists all.
func (s schema) columns(wanted []string) []string {
	if len(wanted) == 0 && len(s) == 0 {
		wanted = leadingFields()
	}
	for _, name := range wanted {
		s[name] |= 0
	}
	return s.ordered(append(slices.Clone(wanted), leadingFields()...))
}

// A grid lays objects out under fixed columns.
type grid struct {
	columns []string
	index   map[string]int
	likely  []int // the column of the last field in each place
	cells   []string
}

func newGrid(columns []string) *grid {
	g := &grid{columns: columns, index: map[string]int{}, cells: make([]string, len(columns))}
	for i, name := range columns {
		g.index[name] = i
	}
	return g
}

// another returns a grid of the same columns, for another goroutine.
func (g *grid) another() *grid {
	return &grid{columns: g.columns, index: g.index, cells: make([]string, len(g.columns))}
}

// values returns each column's JSON text, or "". It is valid until the next call.
func (g *grid) values(o object.Object) []string {
	clear(g.cells)
	for place, f := range o {
		if place == len(g.likely) {
			g.likely = append(g.likely, -1)
		}
		if i := g.likely[place]; i >= 0 && g.columns[i] == f.Name {
			g.cells[i] = f.Value
		} else if i, ok := g.index[f.Name]; ok {
			g.cells[i], g.likely[place] = f.Value, i
		}
	}
	return g.cells
}

// text is like values, with strings unquoted.
func (g *grid) text(o object.Object) []string {
	for i, value := range g.values(o) {
		g.cells[i] = object.Plain(value)
	}
	return g.cells
}
