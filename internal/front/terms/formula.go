package terms

import (
	"strings"

	"tidewater/internal/model/spelling"
)

// A spreadsheet runs a cell of CSV that starts as a formula does, unless an apostrophe comes first. So a text that has
// one there already gets another, and each comes back as it was.

// Guarded returns a text as it is written in a cell.
func Guarded(text string) string {
	if !startsFormula(text) {
		return text
	} else if whole, _, _ := spelling.Plain(text); text[0] == '-' && (whole != "" || strings.Trim(text, "-") == "") {
		return text // a number or a dash
	}
	return "'" + text
}

// Unguarded is the inverse of Guarded.
func Unguarded(cell string) string {
	if len(cell) > 1 && cell[0] == '\'' && startsFormula(cell[1:]) {
		return cell[1:]
	}
	return cell
}

func startsFormula(text string) bool {
	for i := range len(text) {
		switch text[i] {
		case '=', '+', '-', '@':
			return true
		case '\'', ' ', '\t', '\r', '\n':
		default:
			return false
		}
	}
	return false
}
