package index

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// A condition compares a field with a value. A record that lacks the field meets none, not even !=.
//
// For = and !=, a string must equal the text, a date must have its first instant, an interval its end too, and
// anything else must have its value: so the catalogue number "007" is
// not 7. The other operators order numbers, dates, or quoted text, as the value is.
type condition struct {
	Field
	field    record.Name
	name     string // of the field, in its normal form
	listed   bool   // see mayBeListed
	ofID     bool   // the field is the id, which a state doesn't hold
	ofDates  bool   // it is one of dateFields
	operator string
	given    string // the value, before it is made normal
	text     []byte
	number   *decimal // if the text is one, and wasn't quoted
	date     *instant // likewise; a year is both
	anyDate  bool     // it also holds of every date that is no number; see WithDates
}

// dateFields are the standard's fields that hold dates.
var dateFields = []string{"eventDate", "dateIdentified", "georeferencedDate", "measurementDeterminedDate", "relationshipEstablishedDate", "modified"}

var (
	conditionSyntax = regexp.MustCompile(`(?s)^\s*("[^"]+"|'[^']+'|[^=<>]*?)(\s*)(!=|<=|>=|=|<|>)(.*)$`)
	// plainDate is one that equals others in any field, as it can't be a code such as 2020-001 or 2020-03-04/2.
	plainDate       = regexp.MustCompile(`^\d{4}-\d\d-\d\d([Tt ]\d\d:[^/]*)?$`)
	numberList      = regexp.MustCompile(`^[-+]?[\d.]+( ?[,;] ?[-+]?[\d.]+)+$`)
	joinedCondition = regexp.MustCompile(`(?i)(\s(and|or)\s|&&|\|\|)\s*\w+\s*(!=|[=<>])`)
)

// parseCondition refuses what would match nothing, and is more likely a slip than meant.
func parseCondition(text string) (c condition, err error) {
	refuse := func(advice string) (condition, error) { return c, op.BadInput("where %q: %s", text, advice) }
	if bound, ok := strings.CutSuffix(text, anyDateMark); ok && !strings.HasSuffix(bound, anyDateMark) {
		if c, err := parseCondition(bound); err == nil && c.orders() && c.number != nil && c.date == nil {
			c.anyDate = true
			return c, nil
		}
	}
	parts := conditionSyntax.FindStringSubmatch(text)
	if parts == nil || parts[1] == "" {
		return refuse("write a field, then one of = != < <= > >=, then a value, such as individualCount>=10")
	}
	field, fieldQuoted := unquote(parts[1])
	value := parts[4]
	if c.operator = parts[3]; parts[2] != "" || c.orders() {
		value = strings.TrimSpace(value)
	}
	value, quoted := unquote(value)
	if err := c.setField(field, fieldQuoted); err != nil {
		return refuse(err.Error())
	}
	if !c.ofID { // ids are bytes
		c.given, value = value, spelling.Normal(value)
	}
	c.text = []byte(value)
	if quoted && strings.HasPrefix(text, record.IDField+"=") { // compileScope takes the quotes for part of the id
		return refuse("write the id without quotes, or with a space on each side of the =")
	}
	if quoted {
		return c, nil
	}
	if d, ok := filterDecimal(value); ok {
		if c.number = &d; !c.ofID {
			c.text = bytes.TrimSpace(c.text)
		}
	}
	c.ofDates = slices.Contains(dateFields, field)
	if t, ok := parseInstant(c.text); ok && (c.orders() || c.ofDates || plainDate.Match(c.text) && !strings.HasSuffix(field, "ID")) {
		if c.date = &t; c.orders() && c.ofDates {
			c.number = nil // or 20200304 would be later than 2025
		}
	}
	switch {
	case strings.IndexAny(value, "=<>") == 0:
		return refuse("the operators are = != < <= > >=; if the value itself starts with such a sign, put it in quotes")
	case strings.HasPrefix(value, " ") && c.number == nil && !c.ofID:
		return refuse("write a space on both sides of the " + c.operator + " or on neither; if the value itself starts with one, put it in quotes")
	case c.operator == "!=" && value != strings.TrimSpace(value) && (c.number == nil || c.ofID): // it would match the very value to spare
		return refuse("take the space off the value or, if it is meant, put the value in quotes")
	case joinedCondition.MatchString(value):
		return refuse("give each condition by itself, and all must hold; if this is one value, put it in quotes")
	case value == "null" && c.operator == "=":
		return refuse(`a null field is an absent one, and no condition matches it; for the text, write "null" in quotes`)
	case c.orders() && c.number == nil && c.date == nil:
		return refuse(c.operator + " needs a number such as 2.5, a date such as 2024-03-09, or text in quotes")
	}
	return c, nil
}

// setField refuses a name that is more likely a slip than meant, unless it was quoted.
func (c *condition) setField(field string, quoted bool) (err error) {
	if term := record.TermLike(field); term != field && !quoted {
		return errors.New("the standard field is spelled " + term + "; if you mean another, put its name in quotes")
	}
	if term := record.TermMistyped(field); term != "" && !quoted {
		return errors.New("that is one letter from the standard field " + term + "; if you mean another, put its name in quotes")
	}
	if strings.HasPrefix(field, "_") {
		return errors.New("no record has a field whose name starts with _")
	}
	c.Field, err = ParseField(field)
	c.name, c.ofID = spelling.Normal(field), field == record.IDField
	c.field, c.listed = record.NameOf(c.name), !c.ofID && !c.IsMeasured() && mayBeListed(field)
	return err
}

// CheckSlips refuses a condition that would spare no record, and is more likely a slip than meant, and a taxon that would
// be read as its whole genus. Compile doesn't, as a boat may be keeping one.
func CheckSlips(f Filter) error {
	for _, name := range f.Taxon {
		if genus, is := isSubgenus(name); is {
			return op.BadInput("taxon %q seems to be a subgenus, which most records don't state; give each of its species, or %q for the whole genus", name, genus)
		}
	}
	for _, text := range f.Where {
		parts := conditionSyntax.FindStringSubmatch(text)
		if parts == nil || parts[3] != "!=" {
			continue
		}
		if value := strings.TrimSpace(parts[4]); value == "" {
			return op.BadInput(`where %q: the value is missing; for an empty text, write ""`, text)
		} else if numberList.MatchString(value) {
			return op.BadInput("where %q: give each number a condition of its own, with a point for decimals; if this is one text, put it in quotes", text)
		}
	}
	return nil
}

func unquote(s string) (_ string, quoted bool) {
	if len(s) >= 2 && s[0] == s[len(s)-1] && (s[0] == '"' || s[0] == '\'') {
		return s[1 : len(s)-1], true
	}
	return s, false
}

func (c *condition) orders() bool { return c.operator != "=" && c.operator != "!=" }

// holds tests a record's own field, and reports whether it has that.
func (c *condition) holds(id []byte, s record.State) (holds, has bool) {
	if c.ofID {
		return c.holdsOf(id, true), true
	}
	var scratch textBuffer
	value := c.Own(s)
	return !value.IsNull() && c.holdsOf(value.Unescaped(scratch[:]), value.Quoted), !value.IsNull()
}

func (c *condition) holdsOf(text []byte, isString bool) bool {
	if !c.ofID {
		text = spelling.NormalBytes(text)
	}
	if !c.orders() {
		return c.equals(text, isString) == (c.operator == "=")
	}
	order, ok := c.compare(text, isString)
	if !ok && c.anyDate {
		_, isDate := parseInstant(text)
		return isDate
	}
	return ok && c.allows(order)
}

// allows reports whether a bound holds of a value that compares with it so.
func (c *condition) allows(order int) bool {
	return order < 0 && c.operator[0] == '<' || order > 0 && c.operator[0] == '>' || order == 0 && len(c.operator) == 2
}

// equals copies the text where a library gets it, so that the caller's can stay on the stack.
func (c *condition) equals(text []byte, isString bool) bool {
	if c.number != nil && !isString {
		d, ok := parseDecimal(text)
		return ok && d.compare(c.number) == 0
	}
	if c.date != nil && (c.ofDates || plainDate.MatchString(string(text))) {
		order, ok := c.compareDate(text, isString)
		return ok && order == 0 && sameEnd(text, c.text)
	}
	if !isString && isNested(text) && isNested(c.text) {
		return bytes.Equal(AppendValue(nil, record.Text{Bytes: bytes.Clone(text)}), AppendValue(nil, record.Text{Bytes: c.text}))
	}
	return bytes.Equal(text, c.text)
}

func (c *condition) compareDate(text []byte, isString bool) (order int, ok bool) {
	t, ok := parseInstant(text)
	return t.compare(*c.date), ok && (isString || len(text) == len("2006"))
}

// compare orders a record's value against the condition's, if they are of one kind.
// As for the other filters, a string may hold a number, and a number may be a year.
func (c *condition) compare(text []byte, isString bool) (order int, ok bool) {
	d, ok := parseDecimal(text)
	if !ok && isString && c.number != nil {
		d, ok = parseDecimal(bytes.TrimSpace(text))
	}
	if ok && c.number != nil {
		return d.compare(c.number), true
	}
	if c.date != nil {
		return c.compareDate(text, isString)
	}
	return bytes.Compare(text, c.text), isString && c.number == nil && c.date == nil
}

// Magnitude returns a number that orders a field's value as conditions do, to 15 digits:
// the first instant in a field of dates, and in any other the number that it is or holds.
func Magnitude(field string, text []byte) (float64, bool) {
	if slices.Contains(dateFields, field) {
		t, ok := parseInstant(text)
		return float64(t.second) + (&decimal{sign: 1, tail: t.fraction}).float(), ok
	}
	d, ok := parseDecimal(text)
	return d.float(), ok
}
