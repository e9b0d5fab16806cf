package terms

import (
	"strings"
	"unicode/utf8"

	"tidewater/internal/front/object"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// This file is frozen, as are package dwc's literal.go, its column.add, and all that a table does to make a row's fields.
//
// A table's cells are read twice over. The literal reading takes each cell by itself, and is what every build up to
// folder version 5 stored. Respelling (dwc/respell.go) improves on it, and is free to change. Two things go by the
// literal reading, and would double records or undo people's corrections if it changed:
//
//   - Ids are made of it.
//   - A row that such a build has imported is recognised by it, so that its unchanged file changes no record.

func (k Kind) IsAbsent(text string) bool {
	return text == "" || text == `\N` || text == "NA" && k != code || text == "NaN" && k.IsNumeric()
}

// Literal returns a cell's literal reading as JSON.
func (k Kind) Literal(text string, decimalComma bool) string {
	if value := k.Typed(text, decimalComma); value != "" {
		return value
	}
	return object.Quoted(text)
}

// Typed returns a cell's literal reading if that is a number or a list, or else "".
func (k Kind) Typed(text string, decimalComma bool) (value string) {
	switch k {
	case Latitude, Longitude: // none reaches a thousand, so a comma in one never separates thousands
		if value = spelling.Decimal(text, true); value == "" {
			value = k.Axis().Chart(text)
		}
	case Numeric, Whole:
		value = spelling.Decimal(text, decimalComma)
	case Quantity:
		if n := spelling.Decimal(text, decimalComma); n == strings.Replace(text, ",", ".", 1) {
			value = n
		}
	case Structure:
		if text[0] == '[' && record.ValidJSON(text) {
			value = object.Compact(text)
		}
	}
	return value
}

// MayRespell reports whether a cell may mean something else than its literal reading.
func (k Kind) MayRespell(text string) bool {
	switch k {
	case Latitude, Longitude, Dated:
		return true
	case Numeric, Whole, Quantity, NumberText:
		return !spelling.Digits(text)
	case TaxonName:
		return spelling.Name(text) != text
	case Label:
		return spelling.Label(text) != text
	}
	isOdd := func(c byte) bool { return c == 0 || c >= utf8.RuneSelf }
	return (isOdd(text[0]) || isOdd(text[len(text)-1])) && spelling.Trim(text) != text
}
