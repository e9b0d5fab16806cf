package rules

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// MeasurementPrefix and a type stand for the values of a record's measurements of that type.
const MeasurementPrefix = "measurement:"

// MeasurementsField lists a record's measurements.
var MeasurementsField = record.NameOf("measurements")

// A Breach is a field of a record that breaks a rule.
type Breach struct {
	ID      string `json:"id"`
	Field   string `json:"field"`
	Value   string `json:"value"` // its start
	Problem string `json:"problem"`
}

// String is safe for a terminal.
func (b Breach) String() string {
	if b.Value == "" {
		return fmt.Sprintf("record %q: %q %s", b.ID, b.Field, b.Problem)
	}
	return fmt.Sprintf("record %q: %q is %q, which %s", b.ID, b.Field, b.Value, b.Problem)
}

// Breaches counts some, and has the first few.
type Breaches struct {
	Count int64    `json:"count"`
	First []Breach `json:"first"`
	// Unchecked says that there may be more, as the newest rules or the edits could not be read.
	Unchecked bool `json:"unchecked,omitempty"`
}

const listed, valueBytes = 10, 200

// Add counts one.
func (b *Breaches) Add(breach Breach) {
	if b.Count++; len(b.First) < listed {
		b.First = append(b.First, breach)
	}
}

// A check is all that the rules ask of one field.
type check struct {
	field       string
	name        record.Name
	measured    index.Field
	required    bool
	ranged      bool
	least, most float64
	values      []string
}

func (c *check) setRange(ends []*Decimal) error {
	if len(ends) == 2 && ends[0] != nil {
		c.least, c.ranged = float64(*ends[0]), true
	}
	if len(ends) == 2 && ends[1] != nil {
		c.most, c.ranged = float64(*ends[1]), true
	}
	if !c.ranged || !(c.least <= c.most) {
		return fmt.Errorf("ranges: give the least and the greatest value of %q, such as [0, 100], with null for an open end", c.field)
	}
	return nil
}

// HasChecks reports whether any record could break a rule.
func (r *Rules) HasChecks() bool { return r != nil && len(r.checks) > 0 }

// CheckRecord passes f the breaches of a record. A deleted one has none.
func (r *Rules) CheckRecord(id []byte, s record.State, f func(Breach)) {
	if r.HasChecks() && s.Live() {
		r.check(id, func(name record.Name) (record.Text, bool) { return s.Lookup(name), true }, f)
	}
}

// CheckEdit passes f the breaches in what an edit writes or removes. It needs no record, so it works at sea.
func (r *Rules) CheckEdit(e record.Edit, f func(Breach)) {
	if !r.HasChecks() || record.IsTaxon(e.ID) {
		return
	}
	if e = e.Simplified(); e.Op != record.Put && e.Op != record.Patch {
		return
	}
	r.check(e.ID, func(name record.Name) (record.Text, bool) {
		for it := record.Iterate(e.Fields); it.Next(); {
			if slices.Equal(it.Name, name) {
				return it.Value, true
			}
		}
		return record.Text{}, e.Op == record.Put
	}, f)
}

// NeedsRecord reports whether CheckEdit can't judge a patch, as that has only the value or the type of a record's own measurement.
func (r *Rules) NeedsRecord(e record.Edit) bool {
	if e = e.Simplified(); e.Op != record.Patch || !slices.ContainsFunc(r.checks, func(c check) bool { return c.measured.IsMeasured() }) {
		return false
	}
	has := func(field string) bool { return record.Names(e.Fields, record.NameOf(field)) }
	return has("measurementValue") != (has("measurementType") || has("measurementTypeID"))
}

// CheckJSON is CheckRecord for a record whose fields get returns as JSON, or as "" if it lacks them.
func (r *Rules) CheckJSON(id string, get func(field string) string, f func(Breach)) {
	if r.HasChecks() {
		r.check([]byte(id), func(name record.Name) (record.Text, bool) {
			if value := get(name.String()); value != "" {
				return record.TextOfJSON([]byte(value)), true
			}
			return record.Text{}, true
		}, f)
	}
}

// check leaves out the fields that lookup doesn't know.
func (r *Rules) check(id []byte, lookup func(record.Name) (_ record.Text, known bool), f func(Breach)) {
	var few [1]string
	for i := range r.checks {
		c := &r.checks[i]
		values, known := c.valuesIn(few[:0], id, lookup)
		if known && c.required && len(values) == 0 {
			f(Breach{string(id), c.field, "", "is required by the rules"})
		}
		for _, value := range values {
			if problem := c.problemOf(value); problem != "" {
				f(Breach{string(id), c.field, strings.ToValidUTF8(value[:min(len(value), valueBytes)], ""), problem})
			}
		}
	}
}

// valuesIn appends those that are not blank.
func (c *check) valuesIn(values []string, id []byte, lookup func(record.Name) (record.Text, bool)) (_ []string, known bool) {
	add := func(value string) {
		if strings.TrimSpace(value) != "" {
			values = append(values, value)
		}
	}
	if c.field == record.IDField {
		return append(values, string(id)), true
	} else if !c.measured.IsMeasured() {
		text, known := lookup(c.name)
		add(string(text.Unescaped(nil)))
		return values, known
	}
	var some record.Edit // the fields that a filter reads a measurement from
	for _, name := range append(slices.Clip(measurementFields), c.name) {
		if text, isKnown := lookup(name); isKnown {
			some = some.With(name, text)
		}
	}
	_, known = lookup(MeasurementsField)
	c.measured.Each(append(record.State{0}, some.Fields...), func(r index.Reading) { add(string(r.Value.Unescaped(nil))) })
	return values, known
}

var measurementFields = []record.Name{MeasurementsField, record.NameOf("measurementValue"), record.NameOf("measurementType"),
	record.NameOf("measurementTypeID"), record.NameOf("measurementUnit"), record.NameOf("measurementUnitID")}

// Allows reports whether the rules list a value among those that a field may have.
func (r *Rules) Allows(field, value string) bool {
	return slices.ContainsFunc(r.checks, func(c check) bool { return c.field == field && slices.Contains(c.values, value) })
}

func (c *check) problemOf(value string) string {
	if c.values != nil && !slices.Contains(c.values, value) {
		if len(c.values) > listed {
			return "is not one of the values that the rules allow"
		}
		quoted := make([]string, len(c.values))
		for i, allowed := range c.values {
			quoted[i] = strconv.Quote(allowed)
		}
		return "is not one of " + strings.Join(quoted, ", ") + ", as the rules ask"
	} else if !c.ranged {
		return ""
	}
	n, err := strconv.ParseFloat(strings.TrimSpace(value), 64)
	if err == nil && n >= c.least && n <= c.most && !strings.ContainsAny(value, "xX_nN") { // Go's own spellings, and "Inf"
		return ""
	}
	least, most := strconv.FormatFloat(c.least, 'f', -1, 64), strconv.FormatFloat(c.most, 'f', -1, 64)
	switch {
	case math.IsInf(c.most, 0):
		return "is not a number of " + least + " or more, as the rules ask"
	case math.IsInf(c.least, 0):
		return "is not a number of " + most + " or less, as the rules ask"
	}
	return "is not a number from " + least + " to " + most + ", as the rules ask"
}
