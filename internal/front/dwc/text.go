package dwc

import (
	"bufio"
	"bytes"
	"io"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/model/spelling"
)

// textAhead is how much of a text is searched for its headings.
const textAhead = 256 << 10

// A textTable is a CSV or TSV file with a row of headings.
type textTable struct {
	file   string
	open   func() (io.ReadCloser, error)
	rename *renamer
	check  tableCheck
}

func (t textTable) each(sum *Summary, f func(row) error) error {
	in, err := t.open()
	if err != nil {
		return err
	}
	defer in.Close()
	text := rawtable.DecodeBOM(bufio.NewReaderSize(in, textAhead))
	head, _ := text.Peek(512)
	isBinary := bytes.IndexByte(head, 0) >= 0
	split, above := t.atHeadings(text)
	headings, at, err := split.Next()
	if err == io.EOF {
		return op.BadInput("%s is empty: its first line should name the columns", t.file)
	}
	var h *header
	if err == nil {
		h, err = readHeader(line{at, headings}, above, t.rename, t.check, sum)
	}
	if err != nil && isBinary {
		return op.BadInput("%s is not text in UTF-8, nor in another format that can be imported; save it as CSV", t.file)
	} else if err != nil {
		return err
	}
	h.delimiter = split.Delimiter
	date := slices.IndexFunc(h.cols, func(c column) bool { return c.name == "eventDate" })
	quotesAll := slices.Contains(split.Quoted, date)
	numbered := hasRowNumbers(h.cols)
	headings = slices.Clone(headings)
	var r row
	return eachRow(split, h.width(), true, h, sum, func(cells []string, at rawtable.Place) error {
		if err := checkNotHeadings(cells, headings, at); err != nil {
			return err
		}
		r.next(at, h)
		r.resavedDate = quotesAll || !slices.Contains(split.Quoted, date)
		for i, cell := range cells {
			if cell != "" && (i > 0 || !numbered || !spelling.Digits(cell)) {
				if err := h.cols[i].add(&r, cell, split.Delimiter == ";", sum); err != nil {
					return err
				}
			}
		}
		if err := h.nccsv.restate(&r, cells); err != nil {
			return err
		}
		return f(r)
	})
}

// separatorLine is a first line that tells Excel the delimiter.
var separatorLine = object.LazyRegexp(`(?i)^"?sep=([^"\r\n])"?[,;\t]*[\r\n]`)

var nccsvLine = object.LazyRegexp(`^"?\*GLOBAL\*"?([,;\t|])`)

// atHeadings returns a splitter whose next row is the headings, and the lines above those.
func (t textTable) atHeadings(text *bufio.Reader) (*rawtable.Splitter, []line) {
	head, _ := text.Peek(text.Size())
	declared := ""
	if m := separatorLine().FindSubmatch(head); m != nil {
		declared = string(m[1])
	}
	search := headingSearch{rename: t.rename, check: t.check}
	var starts []int
	for start, n := 0, int64(1); start < len(head); n++ {
		size, text, _ := rawtable.ScanLine(head[start:], true)
		if len(bytes.TrimRight(text, "\r\n")) > 0 {
			if m := nccsvLine().FindSubmatch(text); m != nil { // its values are lists, with delimiters of their own
				declared = string(m[1])
			}
			cells, _, err := rawtable.NewSplitter(bytes.NewReader(head[start:]), "", sniffDialect(text, declared)).Next()
			if err != nil { // a title's quotes need not pair up
				cells = []string{string(text)}
			}
			if starts = append(starts, start); !search.add(line{rawtable.Place{File: t.file, Unit: "line", N: n}, cells}) {
				break
			}
		}
		start += size
	}
	start, before := 0, int64(0)
	if search.best > 0 {
		start, before = starts[search.best], search.lines[search.best].at.N-1
	}
	d, unnamed := refineDialect(head[start:], sniffDialect(head[start:], declared))
	split := rawtable.NewSplitter(io.MultiReader(strings.NewReader(unnamed), text), t.file, d)
	_, _ = text.Discard(start) // can't fail after Peek
	split.At.N = before
	return split, search.lines[:search.best]
}

// hasRowNumbers reports whether the first column is unnamed. R and pandas put row numbers there.
// Kept, they would change every record after an inserted row.
func hasRowNumbers(cols []column) bool { return cols[0].name == "column1" && cols[0].heading == "" }
