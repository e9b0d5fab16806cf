package resave

import (
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// A program that has taken something from a column's untouched cells has taken it from the edited ones too, and those
// have no exported value to show what it was. So an edit that may be what such a loss leaves is in doubt.

// A remnant says whether an edited cell may be what a loss has left of the text that was typed over an old one.
type remnant struct {
	loss  *loss
	mayBe func(text, old string) bool
}

var remnants = []remnant{
	{madeBoolean, isBoolean},
	{madeNumberInR, func(text, _ string) bool { return isAmount(text) || strings.HasSuffix(text, "i") && isAmount(text[:1]) }},
	{lostWords, func(text, old string) bool { return isAmount(text) && (!isAmount(old) || text == "0") }},
	{lostZeros, func(text, old string) bool { return isAmount(text) && !hasZeros(text) && (old == "" || hasZeros(old)) }},
	{madeNumber, isRespeltCode},
	{madeFraction, func(text, old string) bool {
		return isAmount(text) && !strings.Contains(text, "%") && !isPlainAmount(old)
	}},
	{madeDecimal, func(text, old string) bool { return isAmount(text) && mixedNumber().MatchString(old) }},
	{lostDecimals, func(text, _ string) bool { return isAmount(text) }},
	{lostDigits, func(text, _ string) bool {
		n, ok := parseNumeral(readAmount(text).With(0))
		return ok && (n.scientific && n.exponent > 0 || len(n.whole) > heldDigits)
	}},
	{lostLength, func(text, _ string) bool { return len(text) >= cellLimit }},
	{lostPoint, func(text, _ string) bool {
		n, ok := parseNumeral(readAmount(text).With(0))
		return ok && n.fraction == "" && len(n.whole) > len("999") || strings.Count(text, ".") > 1
	}},
	{gainedDay, func(text, old string) bool {
		isFirstDay := func(m moment) bool { return len(m.date) == len(time.DateOnly) && strings.HasSuffix(m.date, "-01") }
		return len(old) < len(time.DateOnly) && anyMoment(text, isFirstDay)
	}},
	{lostTime, func(text, _ string) bool { return anyMoment(text, func(moment) bool { return true }) }},
	{lostEnd, func(text, old string) bool {
		return strings.Contains(old, "/") && anyMoment(text, func(moment) bool { return true })
	}},
	{lostFraction, func(text, old string) bool {
		hasFraction := func(m moment) bool { return m.fraction != "" }
		return anyMoment(old, hasFraction) && !anyMoment(text, hasFraction)
	}},
	{lostZone, func(text, _ string) bool {
		return anyMoment(text, func(m moment) bool { return m.clock != "" && m.zone == "" })
	}},
	{gainedZone, func(text, _ string) bool { return anyMoment(text, func(m moment) bool { return m.zone == "Z" }) }},
	{madeDate, isCodeMadeDate},
	{reordered, isCodeMadeDate},
	{garbled, lacksLetters},
	{doubledQuotes, hasDoubledQuotes},
}

func isAmount(text string) bool { return readAmount(text).With(0) != "" }

func isPlainAmount(text string) bool { return isAmount(text) && readAmount(text).unit == "" }

// isRespeltCode reports whether a number has zeros that the old one lacks, or lacks that one's zeros, sign or exponent.
func isRespeltCode(text, old string) bool {
	endsInZero := func(text string) bool { return strings.ContainsAny(text, ".,") && strings.HasSuffix(text, "0") }
	lostOrGained := endsInZero(withoutPointZero(text)) != endsInZero(old) && decimalsOf(withoutPointZero(text)) != decimalsOf(old)
	return isAmount(text) && (hasZeros(text) && !hasZeros(old) || lostOrGained ||
		isAmount(old) && (old[0] == '+' || strings.ContainsAny(old, "eE")))
}

func decimalsOf(text string) int {
	if mark := strings.LastIndexAny(text, ".,"); mark >= 0 {
		return len(text) - mark - 1
	}
	return 0
}

func isBoolean(text, _ string) bool { _, ok := booleanOf(text); return ok }

func anyMoment(text string, is func(moment) bool) bool {
	for _, iso := range readings(text, 20) {
		if m, ok := parseMoment(iso); ok && is(m) {
			return true
		}
	}
	return false
}

func isCodeMadeDate(text, old string) bool {
	parts, month := partsOfDate(text)
	return !isISODate(old) && (month != 0 || len(parts) == 3)
}

// lacksLetters reports whether a text has the mark of a character that was lost, and none to show that it can hold others.
func lacksLetters(text, old string) bool {
	marks := func(text string) int { return len(text) - len(strings.Map(withoutLost, text)) }
	return marks(text) > marks(old) && (old == "" || !isASCII(old) || !strings.HasSuffix(text, "?")) &&
		!slices.ContainsFunc([]rune(old), func(r rune) bool { return r > 0xff && strings.ContainsRune(text, r) })
}

func withoutLost(r rune) rune {
	if isLost(r) {
		return -1
	}
	return r
}

// hasDoubledQuotes leaves out a list or an object, which only one reading makes JSON.
func hasDoubledQuotes(text, old string) bool {
	if strings.Count(text, `""`) <= strings.Count(old, `""`) {
		return false
	}
	_, isRead := halvedUntil(text, isJSON)
	return !isJSON(text) && !(isRead && isStructure(old) && isJSON(old))
}

// A suspicion is a loss that an edited cell may have been through.
type suspicion struct {
	loss *loss
	// plain says that the cell shows it against its own old value, so that it takes no other cell that has lost as much.
	plain bool
	width int // of a code that may have lost zeros, which it can't have if it is as long as those that had them
}

func suspicionsOf(text, old string) (all []suspicion) {
	for _, r := range remnants {
		if !r.mayBe(text, old) {
			continue
		}
		s := suspicion{loss: r.loss, plain: showsLoss(r.loss, text, old)}
		if width := len(withoutPointZero(text)); r.loss == lostZeros && old == "" {
			s.width = width
		} else if r.loss == lostZeros && width >= len(old) {
			continue
		}
		all = append(all, s)
	}
	return all
}

func showsLoss(l *loss, text, old string) bool {
	switch l {
	case madeBoolean:
		_, wasAnswer := answers[strings.ToLower(old)]
		_, wasBoolean := truthOf(old)
		_, isBit := bitOf(text)
		return wasAnswer && !wasBoolean && (isBit || old != "T" && old != "F") // R's TRUE is only T respelt
	case lostLength:
		return utf8.RuneCountInString(old) > cellLimit+100 && utf8.RuneCountInString(text) <= cellLimit+100
	case doubledQuotes:
		return strings.Contains(old, `"`)
	case garbled:
		before := strings.Fields(old[:min(len(old), maxSpelled)]) // as each word is tried against each
		return slices.ContainsFunc(strings.Fields(text), func(word string) bool {
			return slices.ContainsFunc(before, func(was string) bool { return hasLostLetters(word, was) })
		})
	}
	return false
}

// bearsOut reports whether a column's other cells leave a suspicion standing.
func (t *Table) bearsOut(col *column, s suspicion) bool {
	if borne := col.suspicions[s]; borne != nil {
		return *borne
	}
	lost, kept := s.loss == doubledQuotes && t.doubled, false
	for f, n := range col.forms {
		if f.loss == s.loss {
			lost, kept = lost || n.lost > 0 && t.authorOf(col, f, n.left) != person, kept || n.kept > 0
		}
	}
	col.suspicions[s] = new(lost && (s.width == 0 || s.width < col.codeWidth) || s.plain && !kept)
	return *col.suspicions[s]
}

// damageIn returns the loss that an edited cell may have been through, or nil.
func (t *Table) damageIn(col *column, text, old string) *loss {
	for _, s := range suspicionsOf(text, old) {
		if t.bearsOut(col, s) {
			return s.loss
		}
	}
	return nil
}
