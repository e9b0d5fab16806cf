// Package resave tells the cells that somebody has changed from those that a program has only saved again.
//
// A cell is compared with the value that was exported (this file, number.go, moment.go, text.go). It may be identical,
// mean the same, have lost something that programs lose, or be an edit. What a loss means is told by the whole column
// (table.go, verdict.go), so a Table sees every cell twice: first to observe it, and then to decide it. An edit is read in the
// spelling that the untouched cells show (read.go), and is in doubt if it may have lost what they have (damage.go).
// journal/sheets-three-ways.md has the reasons.
//
// All values are JSON text, and "" is no value.
package resave

import (
	"cmp"
	"math"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// A Cell is what a file has for one field of one record.
type Cell struct {
	Value string // as far as the file's reader has read it
	Text  string // as it is written, if that is not just the value
	// Number says that the field holds numbers, and that the reader has left this one's decimal mark open.
	Number bool
}

func (c Cell) text() string { return cmp.Or(c.Text, Plain(c.Value)) }

// Plain returns a value as an export's cell has it.
func Plain(value string) string {
	if !isText(value) {
		return value
	}
	return gjson.Parse(value).Str
}

func isText(value string) bool { return strings.HasPrefix(value, `"`) }

func quoted(text string) string { return string(record.AppendString(nil, []byte(text))) }

type relation byte

const (
	edited relation = iota
	lossy
	respelt
	identical
)

// A likeness is how a cell compares with its exported value.
type likeness struct {
	relation
	form         // that a lossy cell has lost
	left  extent // the most that a program can have kept, if it made this cell
	doubt bool   // it holds in only one of the cell's two readings
}

// A form is something that values have, and that a program may take away.
type form struct {
	loss  *loss
	shape string // a program treats the values of one shape alike, so only those are evidence for each other
}

// An extent is how much of a form a value has. A format may limit a number's decimals or its digits, so there are two.
type extent [2]int

var (
	whole     = extent{1, 1}                     // of a form that is there or not
	unbounded = extent{math.MaxInt, math.MaxInt} // no other cell can show that no program did it
)

func (e extent) exceeds(o extent) bool { return e[0] > o[0] && e[1] > o[1] }

func (e extent) union(o extent) extent { return extent{max(e[0], o[0]), max(e[1], o[1])} }

func lost(l *loss, shape string, left extent) likeness {
	return likeness{relation: lossy, form: form{l, shape}, left: left}
}

// A loss is a change that programs make, and who else would make it.
type loss struct {
	what string
	by   author
}

// An author is who is taken to have made a change that no cell of its column has escaped.
type author byte

const (
	program          author = iota
	programIfAnySign        // of one in the table, or if it is in several cells. Otherwise it is in doubt
	programIfColumn         // likewise, but the sign must be in the column
	either                  // it is in doubt
	personIfLone            // it is in doubt only in several cells
	personIfNoSign          // it is in doubt only if a program has been at the table
	person
)

var (
	lostZeros     = &loss{"leading zeros are gone", programIfAnySign}
	madeNumber    = &loss{"it is the same number, in another form", program}
	madeNumberInR = &loss{"R reads that code as a number", either}
	madeBoolean   = &loss{"a word has become a boolean", either}
	madeFraction  = &loss{"a percentage has become a fraction", programIfAnySign}
	madeDecimal   = &loss{"a fraction has become decimals", programIfAnySign}
	lostDigits    = &loss{"a long number is rounded off", program}
	lostDecimals  = &loss{"decimals are cut", either}
	lostWords     = &loss{"only the number that a text starts with is left", either}
	lostLength    = &loss{"a long text is cut off", program}
	lostPoint     = &loss{"a decimal point was taken to set off thousands", personIfNoSign}
	gainedDay     = &loss{"a month or a year has gained its first day", programIfColumn}
	gainedClock   = &loss{"a day has gained the time 00:00", program}
	lostMidnight  = &loss{"the time 00:00 is gone", program}
	lostFraction  = &loss{"a second's fraction is gone", program}
	lostTime      = &loss{"a part of the date or time is cut", either}
	lostZone      = &loss{"the time zone is gone", either}
	gainedZone    = &loss{"a time has gained a zone", personIfLone}
	movedZone     = &loss{"the same moment is in another zone", programIfColumn}
	lostEnd       = &loss{"an interval's end is gone", personIfLone}
	madeDate      = &loss{"a code has become a date", programIfAnySign}
	reordered     = &loss{"a code has its parts in another order, as a date may", either}
	madeLocal     = &loss{"a date is in a local spelling", program}
	tidied        = &loss{"only the spelling differs", program}
	guessed       = &loss{"a value that was in doubt is settled", personIfNoSign}
	garbled       = &loss{"accents are garbled", program}
	doubledQuotes = &loss{"quotes are doubled", program}
	computed      = &loss{"text was taken for a formula", program}
)

// A reading says how to read a cell that has two. What is zero is open, and either will do.
type reading struct {
	mark  spelling.Mark
	order spelling.Order
}

func compare(c Cell, was string, in reading) likeness {
	text, value, old := c.text(), Plain(c.Value), Plain(was)
	switch {
	case was == "":
		return likeness{}
	case text == old:
		return likeness{relation: identical}
	case value == old, text == was: // the second as in a column of JSON that has lost that type
		return likeness{relation: respelt}
	}
	if like := compareTexts(text, old); like.relation != edited {
		return like
	}
	text, old = spelling.Trim(text), spelling.Trim(old)
	if sameTruth(text, old) || isInMilliseconds(text, old) {
		return likeness{relation: respelt}
	} else if isBooleanOf(text, old) {
		return lost(madeBoolean, "", extent{})
	} else if !mayBeSpelled(text) || !mayBeSpelled(old) {
		return likeness{}
	}
	if c.Text == "" && isNumber(c.Value) {
		in.mark = spelling.Point
	}
	if like, both := compareNumbers(text, old, isText(was), in.mark); both && hasZeros(text) && (isText(was) || isText(c.Value)) {
		if n, ok := parseNumeral(strings.Replace(text, ",", ".", 1)); ok && like.relation == respelt && !isText(was) { // a format such as 000
			return lost(madeNumber, fewDigits, brevity(n.whole))
		}
		return likeness{} // a code
	} else if like.relation == edited && isNumberInR(text, old) {
		return lost(madeNumberInR, "", extent{})
	} else if both {
		return like
	} else if like, both := compareNumbers(value, old, isText(was), spelling.Point); both { // such as 55°30'N
		return like
	}
	if isMixedNumber(text, old) {
		return lost(madeDecimal, "", extent{})
	}
	return best(compareDates(value, old, in.order), compareShown(text, old))
}

// eachForm passes f the forms that a value has.
func eachForm(value string, f func(form, extent)) {
	text := Plain(value)
	if spelling.Trim(text) != text {
		f(padded, whole)
	} else if text != "" && len(text) <= maxSpelled && strings.ContainsAny(text[:1], "0123456789+-.") {
		numberForms(text, isText(value), f)
		dateForms(text, f)
	}
	if isText(value) {
		codeForms(text, f)
	}
	if guessedForms(text, f); strings.Contains(text, `"`) {
		f(form{doubledQuotes, ""}, whole)
	}
}

// maxSpelled is the length of the longest text that is tried as a number or a date.
const maxSpelled = 100

func mayBeSpelled(text string) bool {
	return len(text) <= maxSpelled && strings.ContainsAny(text, "0123456789")
}

// best returns the closer of two likenesses.
func best(a, b likeness) likeness {
	if b.relation > a.relation {
		return b
	}
	return a
}

// Same reports whether a new value says just what an old one does.
func Same(value, old string) bool {
	same := true
	changed := eachLeaf("", Cell{Value: value}, old, false, func(_ string, c Cell, was string) string {
		like := compare(c, was, reading{mark: spelling.Point})
		same = same && like.relation >= respelt && !like.doubt
		return ""
	})
	return same && changed == ""
}

// MayBeUntouched reports whether a program may have made a new value of an old one.
func MayBeUntouched(value, old string) bool {
	return compare(Cell{Value: value}, old, reading{}).relation != edited
}
