package dwc

import (
	"cmp"
	"io"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/spelling"
)

// eachRow calls f with every row that has something in it. It refuses rows that look shifted, split or cut.
// If the width isn't exact, the first row may raise it.
// h is nil unless its columns are in the order of the cells; only then are remarks passed over.
func eachRow(split *rawtable.Splitter, width int, exact bool, h *header, sum *Summary, f func([]string, rawtable.Place) error) error {
	remarks := newRemarks(cmp.Or(h, new(header)), sum, split.At)
	extra := surplus{cols: remarks.cols}
	var short shortage
	var opened rawtable.Place // the row before, if a cell of it opens a quote that its line doesn't close
	for {
		cells, at, err := split.Next()
		switch {
		case err == io.EOF:
			return cmp.Or(extra.verdict(), remarks.refusal())
		case err != nil:
			return err
		case !split.Ended && strings.HasSuffix(cells[len(cells)-1], "\x00"):
			return op.BadInput("%v: the file ends in zero bytes, as a copy does that was never finished; get another", at)
		case !slices.ContainsFunc(cells, object.Filled):
			sum.noteAt(emptyRow, at, "", "")
			continue
		case h != nil && opened.N == 0 && remarks.skip(cells, at, split.At.N):
			continue
		case !exact:
			width, exact = max(width, len(cells)), true
		}
		if split.Unclosed {
			opened = at
		}
		switch {
		case len(cells) >= width:
		case opened.N > 0:
			return op.BadInput("%v: a quote opens, and its cell seems to go on in the next line; "+
				"if it does, put quotes around the first heading, which says that cells are quoted", opened)
		case !split.Ended:
			return op.BadInput("%v: the file ends after %d of the row's %d cells; was it cut short? If not, end the line", at, len(cells), width)
		default:
			sum.noteAt(shortRow, at, "", "")
		}
		if !split.Unclosed {
			opened = rawtable.Place{}
		}
		if split.Unclosed && len(cells) > width && object.Filled(cells[width]) {
			return op.BadInput("%v: %d cells under %d headings; if a quoted cell has a tab, put quotes around the first heading, which says that cells are quoted", at, len(cells), width)
		}
		if err := cmp.Or(extra.add(cells, width, at, split.Delimiter), short.add(cells, width, at)); err != nil {
			return err
		}
		if err := f(cells[:min(width, len(cells))], at); err != nil {
			return err
		}
	}
}

// A surplus judges rows with more cells than headings. Even if those are empty, a stray delimiter has probably
// shifted the rest. They are harmless only as a habit of the program that wrote the file, and then every row has them.
type surplus struct {
	rows, cells int   // how many rows there were, and how many extra cells each had
	refusal     error // of the first long row
	doubtful    bool  // the rows so far may all have shifted alike
	unnumbered  bool  // some row starts with what is no row number. R's write.table gives those no heading
	cols        []column

	first, last string // what the first and the last row started with, as no row number comes twice
}

func (s *surplus) add(cells []string, width int, at rawtable.Place, delimiter string) error {
	n := max(len(cells)-width, 0)
	if n > 0 {
		overflows := slices.ContainsFunc(cells[width:], object.Filled)
		if s.refusal == nil || overflows {
			s.refusal = op.BadInput("%v: %d cells under %d headings; a cell that contains %q must be quoted, and every column needs a heading; "+
				"if nothing has shifted, add %[4]q to the line of headings: at its start for R's row numbers, or else at its end",
				at, len(cells), width, delimiter)
		}
		if overflows {
			return s.refusal
		}
	}
	if s.rows++; s.rows > 1 && n != s.cells {
		return s.refusal
	}
	// A row that has shifted by n had n empty cells at its end, and at least one other. One row alone shows no habit.
	s.cells, s.doubtful = n, n > 0 && n < width && (s.rows == 1 || s.doubtful && delimiter == "," && s.hasSplitNumber(cells))
	s.unnumbered = s.unnumbered || n != 1 || s.cols == nil || !isWhole(cells[0]) || len(cells[0]) > len("1000000") || cells[0] == s.first || cells[0] == s.last
	s.first, s.last = cmp.Or(s.first, cells[0]), cells[0]
	return nil
}

func (s *surplus) verdict() error {
	if s.doubtful || !s.unnumbered {
		return s.refusal
	}
	return nil
}

func isWhole(cell string) bool { return cell != "" && spelling.Digits(cell) }

// hasSplitNumber reports whether two cells could be the halves of a number with a decimal comma.
func (s *surplus) hasSplitNumber(cells []string) bool {
	for i := 1; i < len(cells); i++ {
		neverDecimal := i <= len(s.cols) && slices.Contains([]string{terms.IDField, "eventID", "year", "month", "day"}, s.cols[i-1].name)
		if !neverDecimal && isWhole(strings.TrimPrefix(cells[i-1], "-")) && isWhole(cells[i]) {
			return true
		}
	}
	return false
}
