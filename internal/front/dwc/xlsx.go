package dwc

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf16"

	"tidewater/internal/base/op"
)

const (
	workbookFile = "xl/workbook.xml"
	maxColumns   = 16384     // Excel's own limit
	maxStrings   = 256 << 20 // bytes of a workbook's shared strings, which are held in memory
)

// A workbookTable is one sheet of an Excel workbook (ECMA-376), whose first row names the columns.
// journal/entry-and-credit.md says why no library reads it.
type workbookTable struct {
	file   string
	files  fs.FS
	sheet  string // empty for the first
	rename *renamer
	check  func(file string, cols []column) error
}

// richText is a string that may be in pieces, each with a font of its own.
type richText struct {
	Whole  string   `xml:"t"`
	Pieces []string `xml:"r>t"`
}

func (t richText) String() string { return t.Whole + strings.Join(t.Pieces, "") }

var cellEscapes = regexp.MustCompile(`(_x[0-9A-Fa-f]{4}_)+`)

// unescapeCell decodes what XML can't hold, which is written as units of UTF-16: _x000D_ is a carriage return.
func unescapeCell(text string) string {
	if !strings.Contains(text, "_x") {
		return text
	}
	return cellEscapes.ReplaceAllStringFunc(text, func(escapes string) string {
		var units []uint16
		for ; escapes != ""; escapes = escapes[len("_x000D_"):] {
			unit, _ := strconv.ParseUint(escapes[2:6], 16, 16) // the pattern has checked it
			units = append(units, uint16(unit))
		}
		return string(utf16.Decode(units))
	})
}

// sheetName returns the name of the sheet to read. If the workbook is damaged, reading it will say so.
func (t workbookTable) sheetName() string {
	var index struct {
		Sheets []struct {
			Name string `xml:"name,attr"`
		} `xml:"sheets>sheet"`
	}
	if t.sheet != "" || readXML(t.files, workbookFile, &index) != nil || len(index.Sheets) == 0 {
		return t.sheet
	}
	return index.Sheets[0].Name
}

type sheetCell struct {
	Ref     string    `xml:"r,attr"` // such as "B7"
	Type    string    `xml:"t,attr"`
	Style   int       `xml:"s,attr"`
	Value   string    `xml:"v"`
	Inline  richText  `xml:"is"`
	Formula *struct{} `xml:"f"`
}

// uncomputed reports whether the cell is a formula whose result wasn't saved. Only text can be an empty result.
// Programs that can't compute may save 0, and ask for the workbook to be computed when it is opened.
func (b workbook) uncomputed(c sheetCell) bool {
	return c.Formula != nil && (c.Value == "" || c.Value == "0" && b.toCompute) && c.Type != "str" && c.Type != "inlineStr"
}

// noResult stands for such a cell. No text of a cell is like it, as XML has only valid UTF-8.
const noResult = "\xff"

// A numberStyle is what a number is shown as.
type numberStyle byte

const (
	asNumber numberStyle = iota
	asDate               // or a time of day
	asDuration
)

// A sheetRow is a row, or else one of the ranges of merged cells that follow the rows.
type sheetRow struct {
	Number int64       `xml:"r,attr"`
	Cells  []sheetCell `xml:"c"`
	Merged string      `xml:"ref,attr"` // such as "B2:B7"
}

// A workbook is what the cells of a sheet refer to.
type workbook struct {
	sheetFile string
	strings   []string
	styles    []numberStyle
	dayZero   time.Time
	leap1900  bool // its days are counted as Excel does, with a 29 February 1900
	toCompute bool
}

func (t workbookTable) each(sum *Summary, f func(row) error) error {
	book, err := t.open(sum)
	if err != nil {
		return err
	}
	var cols []column
	var numbered bool
	var first, last int64 // of the rows that make records
	var unheeded Summary
	r := row{at: place{file: t.file, unit: "row"}}
	err = eachElement(t, book.sheetFile, []string{"row", "mergeCell"}, func(raw sheetRow) error {
		if raw.Merged != "" {
			return t.checkMerged(raw.Merged, cols, first, last)
		}
		r.at.n = cmp.Or(raw.Number, r.at.n+1)
		cells, misread, ok := book.cells(raw)
		switch {
		case !ok:
			return op.BadInput("%v: a cell is damaged; try saving the sheet as CSV", r.at)
		case !slices.ContainsFunc(cells, filled):
			return nil
		case cols == nil && slices.Contains(cells, noResult):
			return refuseFormula(r.at, "a heading")
		case cols == nil:
			if cols, err = t.rename.columns(t.file, cells, sum); err != nil {
				return err
			}
			numbered = hasRowNumbers(cols, cells)
			return t.check(t.file, cols)
		case len(cells) > len(cols) && slices.ContainsFunc(cells[len(cols):], filled):
			return op.BadInput("%v: a cell is under no heading; the first row must name every column", r.at)
		}
		r, first, last = row{at: r.at, fields: r.fields[:0]}, cmp.Or(first, r.at.n), r.at.n
		once := row{at: r.at}
		for i, cell := range cells[:min(len(cols), len(cells))] {
			if cell == noResult && cols[i].name != "" {
				return refuseFormula(r.at, clip(cols[i].name, 80))
			}
			was := misread[i]
			if i == 0 && numbered && allDigits(cell) {
				cell, was = "", cell
			}
			if err := cmp.Or(cols[i].add(&r, cell, false, sum), cols[i].add(&once, was, false, &unheeded)); err != nil {
				return err
			}
		}
		r.misread = once.fields
		return f(r)
	})
	if err == nil && cols == nil {
		return op.BadInput("%s: the sheet is empty: its first row should name the columns", t.file)
	}
	return err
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
		place{file: t.file, unit: "row", n: top}, clip(ref, 30))
}

// parseRef returns the column and row of a cell such as "B7", each counted from 1, or 0 if it is left out.
func parseRef(ref string) (column int, row int64) {
	letters := strings.TrimRight(ref, "0123456789")
	for _, letter := range letters {
		column = min(26*column+int(letter-'A')+1, maxColumns+1)
	}
	row, _ = strconv.ParseInt(ref[len(letters):], 10, 64)
	return column, row
}

func refuseFormula(at place, what string) error {
	return op.BadInput("%v: %s is a formula whose result was not saved; open the workbook in a spreadsheet and save it again", at, what)
}

func (t workbookTable) open(sum *Summary) (workbook, error) {
	var index struct {
		Properties struct {
			From1904 bool `xml:"date1904,attr"`
		} `xml:"workbookPr"`
		Program struct {
			Name string `xml:"appName,attr"`
		} `xml:"fileVersion"`
		Calculation struct {
			OnLoad bool `xml:"fullCalcOnLoad,attr"`
		} `xml:"calcPr"`
		Sheets []struct {
			Name string `xml:"name,attr"`
			Link string `xml:"id,attr"`
		} `xml:"sheets>sheet"`
	}
	var links struct {
		All []struct {
			ID     string `xml:"Id,attr"`
			Target string `xml:"Target,attr"`
		} `xml:"Relationship"`
	}
	book := workbook{dayZero: time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC)}
	if err := cmp.Or(readXML(t.files, workbookFile, &index), readXML(t.files, "xl/_rels/workbook.xml.rels", &links)); err != nil {
		return book, op.BadInput("%s is not a workbook that can be read (%w); try saving the sheet as CSV", t.file, err)
	}
	// LibreOffice and GDAL call themselves Calc, and keep to the calendar.
	book.leap1900, book.toCompute = index.Program.Name != "Calc", index.Calculation.OnLoad
	if index.Properties.From1904 {
		book.dayZero = time.Date(1904, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	var names []string
	for i, sheet := range index.Sheets {
		if names = append(names, sheet.Name); t.sheet == "" && i > 0 {
			sum.note(otherSheet, clip(sheet.Name, 80))
		}
		for _, link := range links.All {
			if link.ID == sheet.Link && (sheet.Name == t.sheet || t.sheet == "" && i == 0) {
				book.sheetFile = path.Join("xl", strings.TrimPrefix(link.Target, "/xl/"))
			}
		}
	}
	if book.sheetFile == "" {
		return book, op.BadInput("%s has no sheet %q; choose one of %q", t.file, t.sheet, names)
	}
	var err error
	if book.styles, err = t.numberStyles(); err != nil || !exists(t.files, "xl/sharedStrings.xml") {
		return book, err
	}
	size := 0
	err = eachElement(t, "xl/sharedStrings.xml", []string{"si"}, func(text richText) error {
		book.strings = append(book.strings, text.String())
		if size += len(text.String()) + 16; size > maxStrings {
			return op.BadInput("%s has more than 256 MiB of text; save the sheet as CSV", t.file)
		}
		return nil
	})
	return book, err
}

// exists is true also of a file that is there and can't be read.
func exists(files fs.FS, name string) bool {
	_, err := fs.Stat(files, name)
	return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrInvalid)
}

func (t workbookTable) numberStyles() ([]numberStyle, error) {
	type format struct {
		ID   int    `xml:"numFmtId,attr"`
		Code string `xml:"formatCode,attr"`
	}
	var styles struct {
		Own   []format `xml:"numFmts>numFmt"`
		Cells []format `xml:"cellXfs>xf"`
	}
	if err := readXML(t.files, "xl/styles.xml", &styles); err != nil && exists(t.files, "xl/styles.xml") {
		return nil, op.BadInput("%s: its styles: %w", t.file, err)
	}
	literal, elapsed := regexp.MustCompile(`"[^"]*"|\[[^\]]*\]|[\\_*].`), regexp.MustCompile(`(?i)^\[(h+|m+|s+)\]$`)
	own := map[int]numberStyle{}
	for _, f := range styles.Own {
		switch own[f.ID] = asNumber; {
		case slices.ContainsFunc(literal.FindAllString(f.Code, -1), elapsed.MatchString):
			own[f.ID] = asDuration
		case strings.ContainsAny(literal.ReplaceAllString(f.Code, ""), "dmyhsDMYHS"):
			own[f.ID] = asDate
		}
	}
	all := make([]numberStyle, len(styles.Cells))
	for i, f := range styles.Cells { // the numbers are those of the standard's own formats
		switch style, isOwn := own[f.ID]; {
		case isOwn:
			all[i] = style
		case f.ID == 46:
			all[i] = asDuration
		case f.ID >= 14 && f.ID <= 22 || f.ID >= 27 && f.ID <= 36 || f.ID >= 45 && f.ID <= 47 || f.ID >= 50 && f.ID <= 58:
			all[i] = asDate
		}
	}
	return all, nil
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
		limited.N = maxCell // a longer element ends as bad XML
		token, err := d.Token()
		if start, ok := token.(xml.StartElement); ok && slices.Contains(names, start.Name.Local) {
			var element T
			if err = d.DecodeElement(&element, &start); err == nil {
				if err := f(element); err != nil {
					return err
				}
			}
		} else if ok {
			if depth++; depth > maxNesting { // the decoder holds every open element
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

// cells returns a row as the text that a CSV file should have had, and by index what earlier builds read instead.
func (b workbook) cells(r sheetRow) (cells []string, misread map[int]string, ok bool) {
	for _, c := range r.Cells {
		column, _ := parseRef(c.Ref)
		if column = cmp.Or(column, len(cells)+1); column <= len(cells) || column > maxColumns {
			return nil, nil, false
		}
		text, was, style := c.Value, "", asNumber
		if c.Style >= 0 && c.Style < len(b.styles) {
			style = b.styles[c.Style]
		}
		switch n, err := strconv.ParseFloat(c.Value, 64); {
		case b.uncomputed(c):
			text = noResult
		case c.Type == "str":
			text, was = unescapeCell(text), text
		case c.Type == "inlineStr":
			was = c.Inline.String()
			text = unescapeCell(was)
		case text == "" && c.Type == "b":
			was = "false"
		case text == "":
		case c.Type == "s" && !(err == nil && n >= 0 && n < float64(len(b.strings))):
			return nil, nil, false
		case c.Type == "s":
			was = b.strings[int(n)]
			text = unescapeCell(was)
		case c.Type == "b":
			text = strconv.FormatBool(n != 0 || text == "true")
		case err != nil || c.Type != "" && c.Type != "n":
		case style == asDuration && math.Abs(n) < 3e6:
			text, was = duration(n), b.misreadDays(n)
		case style == asDate && (n >= 0 && n < 3e6 || n <= -1 && n > -6e5):
			text, was = b.date(n), b.misreadDays(n)
		case !allDigits(text):
			text = rounded(n)
		}
		if was != "" && was != text {
			if misread == nil {
				misread = map[int]string{}
			}
			misread[column-1] = was
		}
		cells = append(append(cells, make([]string, column-1-len(cells))...), text)
	}
	return cells, misread, true
}

// rounded spells a number with the 15 digits that Excel keeps. It writes 55.1 as 55.100000000000001.
func rounded(n float64) string {
	n, _ = strconv.ParseFloat(strconv.FormatFloat(n, 'g', 15, 64), 64)
	return strconv.FormatFloat(n, 'f', -1, 64)
}

// misreadDays spells a date or a duration as earlier builds did.
func (b workbook) misreadDays(days float64) string {
	if days < 0 {
		return rounded(days)
	}
	b.leap1900 = false
	return b.date(days)
}

// date spells a number of days in ISO 8601.
func (b workbook) date(days float64) string {
	at := time.Unix(b.dayZero.Unix()+int64(math.Round(days*86400)), 0).UTC()
	day := at.Format(time.DateOnly)
	switch {
	case !b.leap1900 || days < 0: // Excel has no days before 1900
	case day == "1900-02-28":
		day = "1900-02-29" // which never was. It stays, for the summary to report
	case day < "1900-02-28":
		day = at.AddDate(0, 0, 1).Format(time.DateOnly)
	}
	switch {
	case days >= 0 && days < 1:
		return at.Format(time.TimeOnly)
	case days == math.Trunc(days):
		return day
	}
	return day + "T" + at.Format(time.TimeOnly)
}

// duration spells a number of days as hours, minutes and seconds.
func duration(days float64) string {
	sign, seconds := "", int64(math.Round(days*86400))
	if seconds < 0 {
		sign, seconds = "-", -seconds
	}
	return fmt.Sprintf("%s%02d:%02d:%02d", sign, seconds/3600, seconds/60%60, seconds%60)
}
