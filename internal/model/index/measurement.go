package index

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// Before a type, these make the name of a field that a record has by its measurements of that type.
const (
	MeasurementPrefix = "measurement:"
	UnitPrefix        = "measurementUnit:"
)

// A Field is one that a user names, in a key, a condition or a sum.
type Field struct {
	forms     []record.Name // of its name; a record's own field of that name comes before its measurements
	unit      record.Name   // the field that has that one's unit, if there is any
	kind      string        // the type of measurement, in its normal form; empty for a plain field
	kindBytes []byte
	folded    string // see spelling.Fold
	isUnit    bool   // it stands for the measurements' units
}

// unitFields has the standard's fields whose unit is in another.
var unitFields = map[string]string{"organismQuantity": "organismQuantityType", "sampleSizeValue": "sampleSizeUnit", "measurementValue": "measurementUnit"}

// ParseField reads a name. Its errors are op.ErrBadInput.
func ParseField(name string) (f Field, err error) {
	f.forms = namesOf(spelling.Forms(name)...)
	if unit := UnitOf(name); unit != "" {
		f.unit = record.NameOf(unit)
	}
	kind, measured := strings.CutPrefix(name, MeasurementPrefix)
	if !measured {
		kind, f.isUnit = strings.CutPrefix(name, UnitPrefix)
	}
	if measured || f.isUnit {
		if f.kind = strings.TrimSpace(spelling.Normal(kind)); f.kind == "" {
			return f, op.BadInput("%q lacks a measurementType, as in %slength", name, name)
		}
		f.kindBytes, f.folded = []byte(f.kind), spelling.Fold(f.kind)
	}
	return f, nil
}

// CheckOwnFields refuses a patch that names a measurement as a query does. That would write a field beside it, unless the
// record has such a field already.
func CheckOwnFields(s record.State, patch record.Edit) error {
	for it := record.Iterate(patch.Plain()); it.Next(); {
		if len(it.Name) <= len(MeasurementPrefix) {
			continue
		}
		name := it.Name.String()
		if (strings.HasPrefix(name, MeasurementPrefix) || strings.HasPrefix(name, UnitPrefix)) &&
			!slices.ContainsFunc(s.Values(), func(c record.Conflict) bool { return c.Field == name }) {
			return op.BadInput("%q is no field of record %q, but stands for one of its measurements, so nothing was changed; "+
				"correct that with import --update --measurements FILE, or set the whole list in the field measurements", name, patch.ID)
		}
	}
	return nil
}

// IsMeasured reports whether the field is one of a record's measurements.
func (f *Field) IsMeasured() bool { return f.kind != "" }

// MayBeLost reports whether a state may have had no room for the field, or for its unit.
func (f *Field) MayBeLost(s record.State) bool {
	return MayBeCut(s) && (f.IsMeasured() || f.unit != nil && MayLack(s, f.unit) || MayLack(s, f.forms[0]))
}

// Own returns the value of the record's own field of that name.
func (f *Field) Own(s record.State) (value record.Text) {
	for i := 0; i < len(f.forms) && value.IsNull(); i++ {
		value = s.Lookup(f.forms[i])
	}
	return value
}

// A Reading is one of a record's values of a field.
type Reading struct {
	Value record.Text
	Unit  []byte // in its normal form; empty if none is given
	// Event is set if the measurement is that event's, so that each of its records has a copy. ID is its measurementID.
	Event, ID []byte
}

// The places of the fields of a measurement that matter here.
const (
	ofType = iota
	ofTypeID
	ofValue
	ofUnit
	ofUnitID
	ofID
	ofEvent
	ofOccurrence
)

var (
	measurementParts = [...]string{"measurementType", "measurementTypeID", "measurementValue", "measurementUnit", "measurementUnitID", "measurementID", "eventID", record.IDField}
	looseParts       = namesOf(measurementParts[:ofID]...)
	measurementsName = record.NameOf("measurements")
)

type measurement [len(measurementParts)]record.Text

// Each passes see the record's values of the field. A measurement is in its list, or in its own fields, as in a flat table.
func (f *Field) Each(s record.State, see func(Reading)) {
	if own := f.Own(s); !own.IsNull() {
		r := Reading{Value: own}
		if f.unit != nil {
			r.Unit = plainText(s.Lookup(f.unit))
		}
		see(r)
		return
	} else if !f.IsMeasured() {
		return
	}
	var m measurement
	var list []byte
	eachValue(s, measurementFields, func(name record.Name, value record.Text) {
		if i := slices.IndexFunc(looseParts, func(n record.Name) bool { return bytes.Equal(n, name) }); i >= 0 {
			m[i] = value
		} else {
			list = textOf(value) // a table's cell brings the list back as a string
			if value.Quoted && !record.ValidJSONBytes(list) {
				list = nil
			}
		}
	})
	f.read(&m, see)
	if len(list) == 0 || list[0] != '[' {
		return
	}
	gjson.ParseBytes(list).ForEach(func(_, item gjson.Result) bool {
		if m = (measurement{}); !item.IsObject() {
			return true
		}
		item.ForEach(func(name, value gjson.Result) bool {
			if i := slices.Index(measurementParts[:], name.Str); i >= 0 && value.Type != gjson.Null {
				m[i] = record.TextOfJSON(list[value.Index : value.Index+len(value.Raw)])
			}
			return true
		})
		f.read(&m, see)
		return true
	})
}

var measurementFields = sortedNames(append(slices.Clone(looseParts), measurementsName))

func (f *Field) read(m *measurement, see func(Reading)) {
	if !f.isKind(m[ofType]) && !f.isKind(m[ofTypeID]) {
		return
	}
	unit := m[ofUnit]
	if len(plainText(unit)) == 0 {
		unit = m[ofUnitID]
	}
	r := Reading{Value: m[ofValue], Unit: plainText(unit)}
	if f.isUnit {
		if r.Value = (record.Text{}); len(r.Unit) > 0 {
			r.Value = record.TextOfJSON(record.AppendString(nil, r.Unit))
		}
	}
	if m[ofOccurrence].IsNull() {
		r.Event, r.ID = plainText(m[ofEvent]), textOf(m[ofID])
	}
	if !r.Value.IsNull() {
		see(r)
	}
}

func (f *Field) isKind(value record.Text) bool {
	text := plainText(value)
	return bytes.EqualFold(text, f.kindBytes) && (string(text) == f.kind || spelling.Fold(string(text)) == f.folded)
}

func plainText(value record.Text) []byte { return bytes.TrimSpace(spelling.NormalBytes(textOf(value))) }

// IsBlank reports whether a value says nothing: it is absent, an empty list, or a string of spaces at most.
func IsBlank(value record.Text) bool {
	return len(plainText(value)) == 0 || !value.Quoted && string(value.Bytes) == "[]"
}

// UnitOf returns the field that has the unit of another, or "".
func UnitOf(field string) string {
	if kind, ok := strings.CutPrefix(field, MeasurementPrefix); ok {
		return UnitPrefix + kind
	}
	return unitFields[field]
}

// holdOfMeasurements reports whether a record's measurements meet some conditions. All that are on one type must hold
// of one measurement.
func holdOfMeasurements(conditions []*condition, s record.State) bool {
	return all(conditions, func(c *condition) (found bool) {
		c.Each(s, func(r Reading) {
			found = found || all(conditions, func(d *condition) bool {
				switch {
				case d.folded != c.folded, c.isUnit && !d.isUnit: // which is tested in its own turn, with c
					return true
				case d.isUnit:
					return len(r.Unit) > 0 && d.holdsOf(r.Unit, true)
				}
				return d.holdsOf(textOf(r.Value), r.Value.Quoted)
			})
		})
		return found
	})
}

// AppendAll appends a record's value of the field as JSON, or a list if it has several, or nothing.
func (f *Field) AppendAll(dst []byte, s record.State) []byte {
	start, n := len(dst), 0
	f.Each(s, func(r Reading) {
		if n++; n > 1 {
			dst = append(dst, ',')
		}
		dst = r.Value.AppendJSON(dst)
	})
	if n > 1 {
		dst = append(slices.Insert(dst, start, '['), ']')
	}
	return dst
}

// Projector returns what appends some fields of a record as a JSON object. Its errors are op.ErrBadInput.
func Projector(names []string) (func(dst, id []byte, s record.State) []byte, error) {
	fields, anyMeasured := make([]Field, len(names)), false
	for i, name := range names {
		var err error
		if fields[i], err = ParseField(name); err != nil {
			return nil, err
		}
		anyMeasured = anyMeasured || fields[i].IsMeasured()
	}
	if !anyMeasured {
		return func(dst, id []byte, s record.State) []byte { return s.AppendFields(dst, id, names) }, nil
	}
	return func(dst, id []byte, s record.State) []byte {
		var members [][]byte
		for i, name := range names {
			if slices.Contains(names[:i], name) {
				continue
			} else if !fields[i].IsMeasured() {
				if object := s.AppendFields(nil, id, names[i:i+1]); len(object) > len("{}") {
					members = append(members, object[1:len(object)-1])
				}
			} else if value := fields[i].AppendAll(nil, s); len(value) > 0 {
				members = append(members, append(append(record.AppendString(nil, []byte(name)), ':'), value...))
			}
		}
		return append(append(append(dst, '{'), bytes.Join(members, []byte(","))...), '}')
	}, nil
}

// A Comparison is a filter's test of a field's numbers, whose unit it doesn't name.
type Comparison struct {
	Field, Unit string      // the names of the two fields
	Among       Filter      // the records that are put to the test
	ofUnit      []condition // which spare the values in some units
}

// Comparisons lists those of a valid filter. Zero is the same in nearly all units.
func Comparisons(f Filter) (all []Comparison) {
	var conditions []condition
	for _, text := range f.Where {
		if field, ok := strings.CutPrefix(text, missingPrefix); ok {
			text = field + `=""` // to have no unit is one too
		}
		c, _ := parseCondition(text) // one that is derived has no name
		conditions = append(conditions, c)
	}
	for _, c := range conditions {
		if UnitOf(c.name) == "" || c.number == nil || c.number.sign == 0 || isCompared(all, c) {
			continue
		}
		found, isNamed := Comparison{Field: c.name, Unit: UnitOf(c.name), Among: f}, false
		for _, other := range conditions {
			if sameField(other.name, UnitOf(c.name)) {
				found.ofUnit, isNamed = append(found.ofUnit, other), isNamed || other.operator == "="
			} else if other.operator == "=" && c.name == measurementParts[ofValue] && slices.Contains(measurementParts[:ofValue], other.name) {
				found.Unit = UnitPrefix + string(other.text)
			}
		}
		if !isNamed {
			all = append(all, found)
		}
	}
	var sure []string // any comparison may leave out the very records that have other units
	for i, c := range conditions {
		if !isCompared(all, c) && f.Where[i] != withLists && f.Where[i] != withoutLists {
			sure = append(sure, f.Where[i])
		} else if isCompared(all, c) && c.number != nil {
			if hasNumber := conditionSyntax.FindStringSubmatch(f.Where[i])[1] + anyNumber; !slices.Contains(sure, hasNumber) {
				sure = append(sure, hasNumber)
			}
		}
	}
	for i := range all {
		all[i].Among.Where = slices.Clip(sure)
	}
	return all
}

// anyNumber holds of all numbers, and of no word such as "many", whose unit is compared with nothing.
const anyNumber = ">-1e99"

func isCompared(all []Comparison, c condition) bool {
	return slices.ContainsFunc(all, func(o Comparison) bool { return sameField(o.Field, c.name) })
}

func sameField(a, b string) bool { return spelling.Fold(a) == spelling.Fold(b) }

// Tested returns those of some units whose values the filter compares.
func (c Comparison) Tested(u Units) Units {
	u = maps.Clone(u)
	maps.DeleteFunc(u, func(unit string, _ bool) bool {
		return !all(c.ofUnit, func(of condition) bool { return of.holdsOf([]byte(unit), true) })
	})
	return u
}

// Units is a set of those that records state.
type Units map[string]bool

// Add takes a record's unit, or a list of them.
func (u Units) Add(value gjson.Result) {
	for _, unit := range value.Array() {
		if text := strings.TrimSpace(spelling.Normal(unit.String())); text != "" && !u[text] {
			u[strings.Clone(text)] = true
		}
	}
}

// Check refuses to compare a field's values if they are in several.
func (u Units) Check(field string) error {
	const mostListed = 8
	units := slices.Sorted(maps.Keys(u))
	if all(units, func(unit string) bool { return spelling.Fold(unit) == spelling.Fold(units[0]) }) {
		return nil
	}
	return op.BadInput("the records have %s in different units, such as %.40q, and units are never converted; "+
		"choose one with a condition such as %.200q", field, units[:min(len(units), mostListed)], UnitOf(field)+"="+units[0])
}
