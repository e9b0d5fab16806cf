package dwc

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf16"

	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/model/spelling"
)

// richText is a string that may be in pieces, each with a font of its own.
type richText struct {
	Whole  string   `xml:"t"`
	Pieces []string `xml:"r>t"`
}

func (t richText) String() string { return t.Whole + strings.Join(t.Pieces, "") }

var cellEscapes = object.LazyRegexp(`(_x[0-9A-Fa-f]{4}_)+`)

// unescapeCell decodes what XML can't hold, which is written as units of UTF-16: _x000D_ is a carriage return.
func unescapeCell(text string) string {
	if !strings.Contains(text, "_x") {
		return text
	}
	return cellEscapes().ReplaceAllStringFunc(text, func(escapes string) string {
		var units []uint16
		for ; escapes != ""; escapes = escapes[len("_x000D_"):] {
			unit, _ := strconv.ParseUint(escapes[2:6], 16, 16) // the pattern has checked it
			units = append(units, uint16(unit))
		}
		return string(utf16.Decode(units))
	})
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

func (b workbook) formatOf(c sheetCell) numberFormat {
	if c.Style < 0 || c.Style >= len(b.formats) {
		return numberFormat{}
	}
	return *b.formats[c.Style]
}

// shown returns what a column's cell shows, or "" if its literal text says as much.
func (b workbook) shown(cell sheetCell, text string, c column) string {
	f := b.formatOf(cell)
	if cell.Type != "" && cell.Type != "n" || f.masks == nil || text == noResult {
		return ""
	} else if f.style == asDate {
		return f.showDate(text, c)
	}
	n, err := strconv.ParseFloat(cell.Value, 64)
	if err != nil || !(math.Abs(n) < 1e15) { // whose digits a float would lose
		return ""
	}
	return f.show(n, c)
}

// cells returns a row as the text that a CSV file should have had, and by index what ids see instead.
func (b workbook) cells(r sheetRow) (cells []string, forID map[int]string, ok bool) {
	for _, c := range r.Cells {
		column, _ := parseRef(c.Ref)
		if column = cmp.Or(column, len(cells)+1); column <= len(cells) || column > rawtable.MaxColumns {
			return nil, nil, false
		}
		text, was, style := c.Value, "", b.formatOf(c).style
		n, err := strconv.ParseFloat(c.Value, 64)
		switch {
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
			text, was = duration(n), b.daysForID(n)
		case style == asDate && (n >= 0 && n < 3e6 || n <= -1 && n > -6e5):
			text, was = b.date(n), b.daysForID(n)
		case !spelling.Digits(text):
			text = rounded(n)
		}
		if was != "" && was != text {
			if forID == nil {
				forID = map[int]string{}
			}
			forID[column-1] = was
		}
		cells = append(append(cells, make([]string, column-1-len(cells))...), text)
	}
	return cells, forID, true
}

// rounded spells a number with the 15 digits that Excel keeps. It writes 55.1 as 55.100000000000001.
func rounded(n float64) string {
	n, _ = strconv.ParseFloat(strconv.FormatFloat(n, 'g', 15, 64), 64)
	return strconv.FormatFloat(n, 'f', -1, 64)
}

// daysForID spells a date or a duration as ids see it.
func (b workbook) daysForID(days float64) string {
	if days < 0 || b.plainIDs {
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

// isNumber reports whether the cell in a column, counted from 0, is stored as a number, and so has no spelling.
func (r sheetRow) isNumber(column int) bool {
	at := 0
	for _, c := range r.Cells {
		given, _ := parseRef(c.Ref)
		if at = cmp.Or(given, at+1); at > column {
			return at == column+1 && (c.Type == "" || c.Type == "n")
		}
	}
	return false
}
