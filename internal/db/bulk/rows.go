package bulk

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/resave"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// SheetOptions say how to take a sheet's rows.
type SheetOptions struct {
	Options
	File     string // its path or name, by which it is known when it comes again; "" if it has none
	Corrects bool   // a measurement with a known id is that one, however it differs
	Untyped  bool   // the rows come from a table's cells
	// Edited and Untouched name the columns whose doubtful cells were changed on purpose, and those whose were not.
	// Each is a line of CSV.
	Edited, Untouched string
	// OfflineIfAtSea is asked once, and only if a record's past is read, so that nothing waits at sea.
	OfflineIfAtSea func(context.Context) context.Context
}

// A SheetResult describes the correction that a sheet has made. The Root of a dry run is the parent that has the same
// result: its export's, if it has one. It is zero if there is none, as to name a parent says that the sheet has seen it.
type SheetResult struct {
	Result
	Contested int64 // changed records in which a changed cell has met a later edit
	Unwritten []Unwritten
}

// A sheet is the rows of one update, and what is known of them.
type sheet struct {
	SheetOptions
	db *atlas.DB
	in atlas.Input

	mu        sync.Mutex        // guards the next five while the lines are parsed
	roots     []string          // that the rows name
	headings  map[string]string // by the rows' name for each column; empty if all rows are exact JSON
	blank     map[string]bool   // the columns of an export that may have no values
	hasPoints bool
	table     resave.Table

	fields      map[string]string // the records' name for each column, where it is another; "" if it is no field
	geometry    []string          // the columns in which a GIS has saved an export's points, if any: one of WKT, or X and Y
	points      struct{ moved, stayed int }
	clearable   map[string]bool // the fields that an export has columns for
	measured    []string        // those of them that stand for measurements
	rowNumbers  []string        // the columns in which a program has numbered an export's rows
	sides       sides
	earlier     earlierImports
	corrections *corrections
	moves       *extsort.Writer // see writeOrHold
	wrote       bool
	triedIDs    int // by checkID
	parser      record.Parser
	report
}

// UpdateRows writes what somebody has changed in each NDJSON row to the record with its id. It compares three ways: a
// cell with the value that was exported, and that with the head's. An untouched cell writes nothing, and a changed one
// replaces only what the sheet has shown. Rows that name no root are compared with the head, and replace no
// correction, unless Parent says what they have seen.
func UpdateRows(ctx context.Context, db *atlas.DB, rows io.Reader, o SheetOptions) (SheetResult, error) {
	s := &sheet{SheetOptions: o, db: db, in: db.NewInput(), headings: map[string]string{}, blank: map[string]bool{}}
	defer s.in.Close()
	if err := s.in.Read(ctx, rows, s.parse); err != nil {
		return SheetResult{}, err
	}
	if s.table.Export = s.roots != nil; s.namesItsExport(ctx) {
		s.Parent = ""
	}
	done, err := run(ctx, db, s.Options, s.plan)
	if errors.Is(err, errBehind) && o.Parent != "" && len(s.roots) == 1 {
		s = s.afresh(o)
		done, err = run(ctx, db, s.Options, s.plan)
	}
	if err != nil {
		return SheetResult{}, err
	}
	if roots := s.sides.roots(); len(roots) > 0 && o.DryRun {
		done.Root = roots[0]
	} else if o.DryRun && s.hasNoRoot() && s.contested > 0 {
		done.Root = chunk.Hash{}
	} else if s.roots != nil && s.wrote && !o.DryRun && o.File != "" {
		noteImport(ctx, db, s.roots, o.File, s.sides.parent.version, done.Root)
	}
	done.Unjudged = s.corrections.notes()
	return SheetResult{done, s.contested, s.unwritten.list()}, nil
}

// hasNoRoot reports whether nothing says which values the sheet has seen.
func (s *sheet) hasNoRoot() bool { return s.roots == nil && s.Parent == "" }

// afresh returns the same rows, with nothing compared yet.
func (s *sheet) afresh(o SheetOptions) *sheet {
	return &sheet{
		SheetOptions: o, db: s.db, in: s.in, roots: s.roots, headings: s.headings, blank: s.blank, hasPoints: s.hasPoints,
		table: resave.Table{Hints: s.table.Hints, Export: s.table.Export},
	}
}

// parse sorts a row under its document's key. The edit is worked out later.
func (s *sheet) parse(p *record.Parser, _ uint64, text []byte, last atlas.SortedRow) (record.Edit, atlas.SortedRow, error) {
	root, cells, text, err := cutLineStart(text)
	if err != nil {
		return record.Edit{}, last, err
	}
	e, err := p.LargeDoc(text)
	sorted := atlas.SortedRow{Key: index.DocKey(last.Key[:0], e.ID), Value: appendRow(last.Value[:0], root, cells, e.Fields)}
	if err == nil && (s.Untyped || root != "" || cells != nil && string(cells) != onlySomeRows) {
		err = s.survey(sorted.Value)
	}
	return record.Edit{}, sorted, err
}

// onlySomeRows is the cells of a line that is exact JSON, but for having its measurements from a table.
const onlySomeRows = `{"some_rows":true}`

// survey notes what a line says of the whole sheet.
func (s *sheet) survey(sorted []byte) error {
	r, err := readRow(sorted)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.table.Hints = cmp.Or(s.table.Hints, r.Hints)
	return cmp.Or(err, s.addRoot(r.root), s.addHeadings(r))
}

// isExact reports whether the rows are JSON as somebody has written it, so that every difference is meant.
func (s *sheet) isExact() bool {
	return !s.Untyped && s.roots == nil && len(s.headings) == 0 && !s.hasPoints
}

func (s *sheet) plan(ctx context.Context, c *correction) error {
	defer s.sides.close()
	defer s.earlier.close()
	s.corrections = newCorrections(ctx, s.db, s.in.Rows(), s.OfflineIfAtSea)
	defer s.corrections.close()
	if err := s.openSides(ctx, c); err != nil {
		return err
	} else if err := s.findFields(ctx); err != nil {
		return err
	} else if err := s.earlier.load(ctx, s.db, s.sides.roots(), s.File); err != nil {
		return err
	}
	moves := s.db.Config().Space.NewSet()
	defer moves.Close()
	s.moves = moves.NewWriter()
	if err := cmp.Or(s.compare(ctx, c), s.moves.Close(), s.refusal()); err != nil {
		return err
	}
	return s.writeMoves(ctx, c, moves)
}

// compare goes through the rows twice: to see what each column shows, and then to decide those that differ.
// An exact row needs only the first, unless its record is a pending row: what lies under that may be fetched meanwhile.
func (s *sheet) compare(ctx context.Context, c *correction) error {
	differing := s.db.Config().Space.NewSet()
	defer differing.Close()
	w := differing.NewWriter()
	err := s.eachEntry(ctx, s.in.Rows(), func(e *entry) error {
		c.result.Records++
		s.noteLackedRows(e)
		if s.isExact() && !hasPendingRow(e.now, c.version) {
			return s.writeExactly(c, e)
		} else if s.isExact() || s.observe(e) {
			return w.Add(e.key, nil)
		}
		return nil
	})
	if err = cmp.Or(err, w.Close()); err == nil {
		err = s.eachEntry(ctx, differing, func(e *entry) error {
			if s.isExact() {
				return s.writeExactly(c, e)
			}
			return cmp.Or(s.checkID(ctx, e), s.decide(c, e))
		})
	}
	return err
}

// hasPendingRow reports whether a record has an import by a writer that has pending commits.
func hasPendingRow(state record.State, v history.Version) (has bool) {
	state.Sources(func(s record.Source) { has = has || s.Stamp == record.Import && v.Seq(s.Dot.Writer) > 0 })
	return has
}
