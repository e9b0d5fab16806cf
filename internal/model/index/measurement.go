package index

import (
	"bytes"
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
	forms  []record.Name // of its name; a record's own field of that name comes before its measurements
	unit   record.Name   // the field that has that one's unit, if the standard has any
	kind   string        // the type of measurement, in its normal form; empty for a plain field
	isUnit bool          // it stands for the measurements' units
}

// unitFields has the standard's fields whose unit is in another.
var unitFields = map[string]string{"organismQuantity": "organismQuantityType", "sampleSizeValue": "sampleSizeUnit", "measurementValue": "measurementUnit"}

// ParseField reads a name. Its errors are op.ErrBadInput.
func ParseField(name string) (f Field, err error) {
	f.forms = namesOf(spelling.Forms(name)...)
	if unit, ok := unitFields[name]; ok {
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
	if string(plainText(m[ofType])) != f.kind && string(plainText(m[ofTypeID])) != f.kind {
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
				case d.kind != c.kind, c.isUnit && !d.isUnit: // which is tested in its own turn, with c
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
