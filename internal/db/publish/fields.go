package publish

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/model/rules"
)

// A fieldRule withholds one field.
type fieldRule struct {
	name    string
	matched bool
}

// A fieldSet takes fields out of records, at any depth, and under any spelling of their names.
type fieldSet struct {
	rules        map[string][]*fieldRule // by folded name
	measurements map[string][]*fieldRule // by folded type
	byName       map[string][]*fieldRule // by any name that has been met
	// ofMadeIDs says that a made id would give one of the fields back: it is a hash of those, which are few to try.
	ofMadeIDs bool
}

func newFieldSet() *fieldSet {
	return &fieldSet{rules: map[string][]*fieldRule{}, measurements: map[string][]*fieldRule{}, byName: map[string][]*fieldRule{}}
}

// twinNumber is what an import adds to the second column of one name.
var twinNumber = regexp.MustCompile(`_\d+$`)

// foldField drops a name's prefix or address too.
func foldField(name string) string {
	return fold(twinNumber.ReplaceAllString(name[strings.LastIndexAny(name, ":/#")+1:], ""))
}

// positionFields each give a position, so one takes the others with it.
var positionFields = []string{"decimallatitude", "decimallongitude", "latitude", "longitude", "lat", "lon", "coordinates", "footprintwkt"}

func (s *fieldSet) add(rule *fieldRule) {
	if kind, measured := strings.CutPrefix(rule.name, rules.MeasurementPrefix); measured {
		s.measurements[fold(kind)] = append(s.measurements[fold(kind)], rule)
		return
	}
	names := []string{foldField(rule.name)}
	s.measurements[fold(rule.name)] = append(s.measurements[fold(rule.name)], rule)
	if slices.Contains(positionFields[:2], names[0]) {
		names = positionFields
	}
	for _, name := range names {
		s.ofMadeIDs = s.ofMadeIDs || slices.Contains([]string{"decimallatitude", "eventdate", "eventid", "scientificname"}, name)
		for _, spelt := range []string{name, name + "id", "verbatim" + name} {
			s.rules[spelt] = append(s.rules[spelt], rule)
		}
	}
}

func matchAll(rules []*fieldRule) bool {
	for _, rule := range rules {
		rule.matched = true
	}
	return len(rules) > 0
}

func (s *fieldSet) has(name string) bool {
	found, known := s.byName[name]
	if !known {
		if found = s.rules[foldField(name)]; len(s.byName) < mostRemembered {
			s.byName[strings.Clone(name)] = found
		}
	}
	return matchAll(found)
}

// madeID matches the end of one.
var madeID = regexp.MustCompile(`:[0-9a-f]{16}(#\d+)*$`)

var typeField = record.NameOf("measurementType")

// isLooseMeasurement reports whether a record's own fields are those of a measurement that is withheld.
func (s *fieldSet) isLooseMeasurement(list []byte) bool {
	for it := record.Iterate(list); it.Next() && it.Name.Compare(typeField) <= 0; {
		if bytes.Equal(it.Name, typeField) {
			return matchAll(s.measurements[fold(string(it.Value.Unescaped(nil)))])
		}
	}
	return false
}

// leastTelling is the shortest value that an id isn't taken to have by chance.
const leastTelling = 3

// strip returns a list without the set's fields, and without unset ones. telling says that the id would give one of them away.
func (s *fieldSet) strip(id, list []byte) (kept []byte, telling bool) {
	kept, telling = make([]byte, 0, len(list)), s.ofMadeIDs && madeID.Match(id)
	loose := len(s.measurements) > 0 && s.isLooseMeasurement(list)
	for it := record.Iterate(list); it.Next(); {
		switch value := it.Value; {
		case value.IsNull():
		case len(s.measurements) == 0:
			kept = record.AppendField(kept, it.Name, value)
		case loose && !bytes.Equal(it.Name, rules.MeasurementsField) && strings.HasPrefix(it.Name.String(), "measurement"):
		case s.has(it.Name.String()):
			telling = telling || len(value.Bytes) >= leastTelling && bytes.Contains(id, value.Unescaped(nil))
		case s.isNamedIn(it.Name, value):
		case mayBeNested(value.Bytes):
			kept = record.AppendField(kept, it.Name, record.TextOfJSON([]byte(s.stripJSON(gjson.ParseBytes(value.AppendJSON(nil))))))
		default:
			kept = record.AppendField(kept, it.Name, value)
		}
	}
	return kept, telling
}

var propertiesField = record.NameOf("dynamicProperties")

// isNamedIn reports whether a text has properties in some other form than JSON, such as "a=1; b=2", and names one of the set.
func (s *fieldSet) isNamedIn(field record.Name, value record.Text) bool {
	if !value.Quoted || !bytes.Equal(field, propertiesField) && !bytes.ContainsAny(value.Bytes, "={") {
		return false
	}
	text := string(value.Unescaped(nil))
	if record.ValidJSON(text) && gjson.Parse(text).Type == gjson.JSON {
		return false
	}
	text = fold(text)
	for _, byName := range []map[string][]*fieldRule{s.rules, s.measurements} {
		for name, rules := range byName {
			if strings.Contains(text, name) {
				return matchAll(rules)
			}
		}
	}
	return false
}

// mayBeNested is true of a list or an object, and of a string that has one, as a table's cell or dynamicProperties may.
func mayBeNested(text []byte) bool { return bytes.IndexByte(text, '{') >= 0 }

// stripJSON returns a value as it is written, unless it has something to take out.
func (s *fieldSet) stripJSON(value gjson.Result) string {
	if value.Type == gjson.String && strings.Contains(value.Str, "{") && record.ValidJSON(value.Str) {
		inner := gjson.Parse(value.Str)
		if kept := s.stripJSON(inner); kept != inner.Raw {
			return string(record.AppendString(nil, []byte(kept)))
		}
	}
	if value.Type != gjson.JSON {
		return value.Raw
	}
	var parts []string
	changed := false
	value.ForEach(func(name, member gjson.Result) bool {
		if name.Type == gjson.String && s.has(name.Str) || member.IsObject() && s.isMeasurement(member) {
			changed = true
			return true
		}
		kept := s.stripJSON(member)
		if changed = changed || kept != member.Raw; name.Type == gjson.String {
			kept = name.Raw + ":" + kept
		}
		parts = append(parts, kept)
		return true
	})
	if !changed {
		return value.Raw
	} else if value.IsObject() {
		return "{" + strings.Join(parts, ",") + "}"
	}
	return "[" + strings.Join(parts, ",") + "]"
}

func (s *fieldSet) isMeasurement(row gjson.Result) bool {
	kind := row.Get("measurementType")
	return kind.Exists() && matchAll(s.measurements[fold(kind.String())])
}
