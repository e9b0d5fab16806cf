package resave

import (
	"cmp"
	"strconv"
	"strings"
)

// respellings are what a program has done to the untouched cells of a column. An edited cell that looks as if it had been
// through the same is read back only if they show it. Otherwise it is what somebody has typed.
type respellings struct {
	truth     string // an exported value that is shown as another word for true or false
	bits      bool   // true or false is shown as 1 or 0
	pointZero bool   // a whole number has gained ".0"
	accounts  bool   // a minus is shown by brackets, or at the end
	dates     bool   // one in ISO 8601 is in another spelling
	unquoted  bool   // a text has become a number
}

func (r *respellings) note(text, value, was string) {
	old := Plain(was)
	if _, isBit := bitOf(text); sameTruth(text, old) {
		r.truth, r.bits = cmp.Or(r.truth, strings.Clone(was)), r.bits || isBit
	}
	r.pointZero = r.pointZero || withoutPointZero(text) != text && !strings.ContainsAny(old, ".,")
	r.accounts = r.accounts || strings.HasPrefix(old, "-") && readAmount(text).inAccounts
	r.dates = r.dates || isISODate(old) && !strings.HasPrefix(text, old[:len("2006-")])
}

func withoutPointZero(text string) string {
	return strings.TrimSuffix(strings.TrimSuffix(text, ".0"), ",0")
}

func bitOf(text string) (truth, ok bool) {
	text = withoutPointZero(text)
	return text == "1", text == "1" || text == "0"
}

// readTruth returns "" for a cell that is no boolean, or is to stay as it is written.
func (r *respellings) readTruth(c Cell, like string) string {
	old := Plain(like)
	isBoolean := old == "true" || old == "false"
	truth, ok := truthOf(Plain(c.Value))
	if !ok && (isBoolean && !isText(like) || r.bits && (isBoolean || like == "")) {
		truth, ok = bitOf(Plain(c.Value))
	}
	word := strconv.FormatBool(truth)
	switch {
	case !ok || !isBoolean && r.truth == "":
		return ""
	case !isBoolean && len(r.truth) == len(`"F"`): // which R has taken for a boolean
		return quoted(strings.ToUpper(word[:1]))
	}
	return asKindOf(word, cmp.Or(like, r.truth))
}
