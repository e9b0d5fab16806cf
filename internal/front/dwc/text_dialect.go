package dwc

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"strings"

	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
)

// sniffDialect picks the delimiter that the first line has most of, unless one is declared. File
// names are no guide: GBIF's ".csv" has tabs, and a European one semicolons.
func sniffDialect(head []byte, declared string) rawtable.Dialect {
	head = bytes.TrimLeft(head, "\r\n")
	if end := bytes.IndexAny(head, "\r\n"); end >= 0 {
		head = head[:end]
	}
	d, most := rawtable.Dialect{Delimiter: ",", Quote: `"`}, 0
	if bytes.HasPrefix(head, []byte(terms.IDField+",")) || bytes.HasSuffix(head, []byte(","+terms.RootColumn)) {
		return d // as in an export, whose fields' names may have any number of the others
	}
	for _, delimiter := range []string{"\t", ",", ";", "|"} {
		if n := bytes.Count(head, []byte(delimiter)); n > most {
			d.Delimiter, most = delimiter, n
		}
	}
	d.Delimiter = cmp.Or(declared, d.Delimiter)
	d.Lax = d.Delimiter == "\t" && !bytes.HasPrefix(head, []byte(`"`))
	return d
}

// refineDialect learns from a table's first rows what its headings don't show: that cells among tabs are quoted, as
// only then all rows are whole; and that R has numbered the rows, in quotes. It then returns the heading that R leaves out.
func refineDialect(head []byte, d rawtable.Dialect) (_ rawtable.Dialect, unnamed string) {
	strict := d
	strict.Lax = false
	if !bytes.Contains(head, []byte(d.Quote)) {
		return d, ""
	}
	split := rawtable.NewSplitter(bytes.NewReader(head), "", strict)
	headings, _, err := split.Next()
	width, rows, whole, numbered, spanning := len(headings), 0, 0, 0, false
	byR := len(split.Quoted) == width
	for err == nil {
		var cells []string
		if cells, _, err = split.Next(); err != nil || !split.Ended && len(head) > textAhead/2 { // which may be cut
			break
		} else if rows++; len(cells) == width && !slices.ContainsFunc(cells, maySwallowRows) {
			whole++
		} else if len(cells) == width+1 && slices.Contains(split.Quoted, 0) && isWhole(cells[0]) && (cells[width] != "" || slices.Contains(split.Quoted, width)) {
			numbered++
		}
		spanning = spanning || slices.ContainsFunc(cells, func(c string) bool { return strings.ContainsAny(c, "\t\n") })
	}
	if byR && rows > 1 && numbered == rows {
		return d, d.Delimiter
	} else if d.Lax && spanning && whole == rows && (err == io.EOF || len(head) > textAhead/2) && isRagged(head, width) {
		return strict, ""
	}
	return d, ""
}

func maySwallowRows(cell string) bool {
	return strings.Contains(cell, "\t") && strings.Contains(cell, "\n")
}

// isRagged reports whether a whole line has another number of cells than it should, if every tab ends one.
func isRagged(head []byte, width int) bool {
	for l := range bytes.Lines(head) {
		if len(bytes.TrimRight(l, "\r\n")) > 0 && l[len(l)-1] == '\n' && bytes.Count(l, []byte("\t")) != width-1 {
			return true
		}
	}
	return false
}
