package dwc

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/model/spelling"
)

// A workbookTable is one sheet of an Excel workbook (ECMA-376).
// journal/entry-and-credit.md says why no library reads it.
type workbookTable struct {
	file   string
	files  fs.FS
	sheet  string // empty for the first
	rename *renamer
	check  tableCheck
	unread []string // the sheets that hold no records
}

// A sheetRow is a row, or else one of the ranges of merged cells that follow the rows.
type sheetRow struct {
	Number int64       `xml:"r,attr"`
	Cells  []sheetCell `xml:"c"`
	Merged string      `xml:"ref,attr"` // such as "B2:B7"
}

func (t workbookTable) each(sum *Summary, f func(row) error) error {
	book, err := t.open()
	if err != nil {
		return err
	}
	t.rename = t.rename.forTable(book.sheets[slices.Index(book.sheetFiles, book.sheetFile)])
	for _, name := range t.unread {
		sum.note(otherSheet, object.Clip(name, 80))
	}
	headings, above, err := t.findHeadings(book)
	if err != nil {
		return err
	}
	h, err := readHeader(headings, above, t.rename, t.check, sum)
	if err != nil && t.sheet == "" && len(book.sheets) > 1 {
		return fmt.Errorf("%w; or, if the table is on another sheet, choose one of %q with --sheet", err, book.sheets[1:])
	} else if err != nil {
		return err
	}
	h.workbook = true
	var first, last int64 // of the rows that make records
	var r row
	remarks, before := newRemarks(h, sum, headings.at), len(above)+1
	err = t.eachLine(book, func(raw sheetRow, l line, forID map[int]string) error {
		if raw.Merged != "" {
			return t.checkMerged(raw.Merged, h.cols, first, last)
		}
		padded := append(l.cells, make([]string, max(0, len(h.cols)-len(l.cells)))...)
		if before--; before >= 0 || remarks.skip(padded[:max(len(l.cells), h.width())], l.at, l.at.N) {
			return nil
		} else if slices.ContainsFunc(padded[h.width():], object.Filled) {
			return op.BadInput("%v: a cell is under no heading; row %d must name every column", l.at, headings.at.N)
		}
		r.next(l.at, h)
		first, last = cmp.Or(first, l.at.N), l.at.N
		if err := cmp.Or(checkNotHeadings(l.cells, headings.cells, l.at), r.addSheetCells(raw, padded, forID, sum)); err != nil {
			return err
		}
		if err := cmp.Or(book.addShown(&r, raw, padded, sum), h.nccsv.restate(&r, padded)); err != nil {
			return err
		}
		return f(r)
	})
	return cmp.Or(err, remarks.refusal())
}

// eachLine calls f with every row that has something in it, and then with the ranges of merged cells.
func (t workbookTable) eachLine(book workbook, f func(raw sheetRow, l line, forID map[int]string) error) error {
	at := rawtable.Place{File: t.file, Unit: "row"}
	return eachElement(t, cmp.Or(findPart(t.files, book.sheetFile), book.sheetFile), []string{"row", "mergeCell"}, func(raw sheetRow) error {
		if raw.Merged != "" {
			return f(raw, line{}, nil)
		}
		at.N = cmp.Or(raw.Number, at.N+1)
		cells, forID, ok := book.cells(raw)
		if !ok {
			return op.BadInput("%v: a cell is damaged; try saving the sheet as CSV", at)
		} else if !slices.ContainsFunc(cells, object.Filled) {
			return nil
		}
		return f(raw, line{at, cells}, forID)
	})
}

func (t workbookTable) findHeadings(book workbook) (headings line, above []line, err error) {
	search, size := headingSearch{rename: t.rename, check: t.check}, 0
	err = t.eachLine(book, func(raw sheetRow, l line, _ map[int]string) error {
		size += l.size()
		if raw.Merged != "" || size > textAhead && len(search.lines) > 0 || size <= rawtable.MaxCell && !search.add(l) {
			return rawtable.ErrEnough
		} else if size > rawtable.MaxCell {
			return op.BadInput("%s: its headings are too many, or too long", t.file)
		}
		return nil
	})
	switch {
	case err != nil && err != rawtable.ErrEnough:
		return line{}, nil, err
	case len(search.lines) == 0:
		return line{}, nil, op.BadInput("%s: the sheet is empty: its first row should name the columns", t.file)
	case slices.Contains(search.lines[search.best].cells, noResult):
		return line{}, nil, refuseFormula(search.lines[search.best].at, "a heading")
	}
	return search.lines[search.best], search.lines[:search.best], nil
}

func (r *row) addSheetCells(raw sheetRow, cells []string, forID map[int]string, sum *Summary) error {
	seenByID := row{at: r.at}
	var unheeded Summary
	for i, c := range r.header.cols {
		text, was, spelt := cells[i], forID[i], len(r.cells)
		if text == noResult && c.name != "" {
			return refuseFormula(r.at, object.Clip(c.name, 80))
		}
		if i == 0 && hasRowNumbers(r.header.cols) && spelling.Digits(text) {
			text, was = "", text
		}
		if err := cmp.Or(c.add(r, text, false, sum), c.add(&seenByID, was, false, &unheeded)); err != nil {
			return err
		}
		if len(r.cells) > spelt && (c.kind.IsNumeric() || c.kind.IsQuantity()) && raw.isNumber(i) {
			r.cells = r.cells[:spelt]
		}
	}
	r.idCells = seenByID.fields
	return nil
}

// addShown gives a row a second reading, if the format of a cell adds to the meaning of its number.
func (b workbook) addShown(r *row, raw sheetRow, cells []string, sum *Summary) error {
	at, differs := 0, false
	for _, cell := range raw.Cells {
		given, _ := parseRef(cell.Ref)
		if at = cmp.Or(given, at+1); at > len(r.header.cols) {
			break
		}
		c := r.header.cols[at-1]
		if shown := b.shown(cell, cells[at-1], c); shown != "" && shown != cells[at-1] && c.name != "" {
			sum.noteRead(formatted, r.at, c.name, cells[at-1], shown)
			cells[at-1], differs = shown, true
		}
	}
	if !differs {
		return nil
	}
	r.shown = &row{at: r.at, header: r.header}
	return r.shown.addSheetCells(raw, cells, nil, new(Summary))
}

// checkMerged refuses a cell that stands beside several records. Only the first has its value,
// which may be meant for each, as a date is, or for all together, as a count may be.
func (t workbookTable) checkMerged(ref string, cols []column, first, last int64) error {
	from, to, _ := strings.Cut(ref, ":")
	column, top := parseRef(from)
	if _, bottom := parseRef(to); top < first || top >= min(bottom, last) || column < 1 || column > len(cols) || cols[column-1].name == "" {
		return nil
	}
	return op.BadInput("%v: the cells %s are merged; unmerge them and give each row its own value, or leave the column out with --map COLUMN=",
		rawtable.Place{File: t.file, Unit: "row", N: top}, object.Clip(ref, 30))
}

// parseRef returns the column and row of a cell such as "B7", each counted from 1, or 0 if it is left out.
func parseRef(ref string) (column int, row int64) {
	letters := strings.TrimRight(ref, "0123456789")
	for _, letter := range letters {
		column = min(26*column+int(letter-'A')+1, rawtable.MaxColumns+1)
	}
	row, _ = strconv.ParseInt(ref[len(letters):], 10, 64)
	return column, row
}

func refuseFormula(at rawtable.Place, what string) error {
	return op.BadInput("%v: %s is a formula whose result was not saved; open the workbook in a spreadsheet and save it again", at, what)
}

// exists is true also of a file that is there and can't be read.
func exists(files fs.FS, name string) bool {
	_, err := fs.Stat(files, name)
	return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrInvalid)
}

// eachElement streams the elements with some names out of one of the workbook's files.
func eachElement[T any](t workbookTable, file string, names []string, f func(T) error) error {
	in, err := t.files.Open(file)
	if err != nil {
		return op.BadInput("%s: %w", t.file, err)
	}
	defer in.Close()
	limited := &io.LimitedReader{R: in}
	for d, depth := xml.NewDecoder(limited), 0; ; {
		limited.N = rawtable.MaxCell // a longer element ends as bad XML
		token, err := d.Token()
		if start, ok := token.(xml.StartElement); ok && slices.Contains(names, start.Name.Local) {
			var element T
			if err = d.DecodeElement(&element, &start); err == nil {
				if err := f(element); err != nil {
					return err
				}
			}
		} else if ok {
			if depth++; depth > rawtable.MaxNesting { // the decoder holds every open element
				err = errors.New("its elements are nested too deeply")
			}
		} else if _, ok := token.(xml.EndElement); ok {
			depth--
		}
		if err == io.EOF {
			return nil
		} else if err != nil {
			return op.BadInput("%s: %s: %w", t.file, file, err)
		}
	}
}
