package resave

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/model/spelling"
)

// A spreadsheet makes a date of a code such as 1-2, 3/4 or MAR1.

var dateLike = lazyRegexp(`^(\d{1,4}|\pL{3,9})\.?[-/. ]?(\d{1,4}|\pL{3,9})(?:[-/. ](\d{1,4}))?(?:[T ]00:00(?::00)?)?$`)

// partsOfDate returns the numbers in a text that a spreadsheet may take for a date, and the month that it names, if any.
func partsOfDate(text string) (parts []int, month int) {
	m := dateLike().FindStringSubmatch(text)
	if m == nil || spelling.Digits(text) {
		return nil, 0
	}
	for _, word := range m[1:] {
		if n, err := strconv.Atoi(word); err == nil && (n < 100 || n >= 1000) {
			parts = append(parts, n%100)
		} else if named := spelling.Month(word); named > 0 {
			parts, month = append(parts, named), named
		} else if word != "" {
			return nil, 0
		}
	}
	return parts, month
}

// compareCode finds the date that a spreadsheet has made of a code.
func compareCode(text, old string) likeness {
	code, named := partsOfDate(old)
	date, month := partsOfDate(text)
	if code == nil || named != 0 && month != 0 && named != month || month == 0 && (len(date) < 3 || spelling.ReadDate(text, 20).Fits == 0) {
		return likeness{}
	}
	loss := madeDate
	if !slices.Equal(code, date) && withoutDigits(text) == withoutDigits(old) {
		loss = reordered
	}
	for _, part := range code {
		at := slices.Index(date, part)
		if at < 0 {
			return likeness{}
		}
		date = slices.Delete(date, at, at+1)
	}
	return lost(loss, codeShape(old), extent{})
}

func withoutDigits(text string) string {
	return digitRun().ReplaceAllStringFunc(text, func(run string) string { return strings.Repeat("0", len(run)) })
}

// codeShape is the same for codes of which a program makes dates of all or none: their numbers can be the same parts.
func codeShape(code string) string {
	return digitRun().ReplaceAllStringFunc(code, func(run string) string {
		switch n, _ := strconv.Atoi(run); {
		case n == 0 || n > 28 && n <= 31 || len(run) > 2:
			return run
		case n <= 12:
			return "M"
		case n <= 28:
			return "D"
		}
		return "Y"
	})
}

func codeForms(text string, f func(form, extent)) {
	if len(text) >= len(time.DateOnly) || !mayBeSpelled(text) || spelling.Digits(text) {
		return
	}
	// A day that some months lack may have been left for that reason.
	if parts, _ := partsOfDate(text); parts != nil && !slices.ContainsFunc(parts, func(n int) bool { return n > 28 && n <= 31 }) {
		shape := codeShape(text)
		f(form{madeDate, shape}, whole)
		f(form{reordered, shape}, whole)
	}
}
