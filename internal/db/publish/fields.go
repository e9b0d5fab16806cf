package publish

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/model/rules"
)

// A fieldRule withholds one field.
type fieldRule struct {
	name    string
	matched bool
}

// A fieldSet takes fields out of records, at any depth, and under any spelling of their names. Any other field could
// restate one of those, so it lets out only the terms that can't, and what the rules name as public.
type fieldSet struct {
	all          *rules.Rules
	hasher       *hasher
	telling      map[key]bool            // as in policy
	rules        map[string][]*fieldRule // by folded name
	measurements map[string][]*fieldRule // by folded type
	subjects     subjects
	bySubject    map[subjects][]*fieldRule
	public       map[string]bool // by name, and by folded type after the prefix of measurements
	byList       bool            // a rule withholds a field
	hasMeasured  bool            // one may be a measurement, as it is no term
	byName       map[string]verdict
}

// A verdict is what a set makes of a field's name.
type verdict struct {
	term
	withheld, public bool
}

// linkFields name other records. One of those may be hidden, and its id may name its site.
var linkFields = []string{"associatedOccurrences", "associatedOrganisms", "resourceRelationship", "relatedResourceID"}

func newFieldSet(p *policy, withheld []*fieldRule) *fieldSet {
	s := &fieldSet{
		all: p.rules, hasher: p.hasher, telling: p.telling, byList: len(withheld) > 0, rules: map[string][]*fieldRule{}, measurements: map[string][]*fieldRule{},
		bySubject: map[subjects][]*fieldRule{}, public: map[string]bool{}, byName: map[string]verdict{},
	}
	for _, name := range p.rules.Public {
		if kind, measured := strings.CutPrefix(name, rules.MeasurementPrefix); measured {
			name = rules.MeasurementPrefix + fold(kind)
		}
		s.public[name] = true
	}
	for _, rule := range withheld {
		s.add(rule)
	}
	for i := 0; p.hidesRecords && i < len(linkFields); i++ {
		s.rules[foldField(linkFields[i])] = []*fieldRule{{}}
	}
	return s
}

// twinNumber is what an import adds to the second column of one name.
var twinNumber = regexp.MustCompile(`_\d+$`)

// foldField drops a name's prefix, group or address too.
func foldField(name string) string {
	if folded := fold(twinNumber.ReplaceAllString(name[strings.LastIndexAny(strings.TrimRight(name, ".:/#"), ".:/#")+1:], "")); folded != "" {
		return folded
	}
	return name
}

func (s *fieldSet) add(rule *fieldRule) {
	kind, measured := strings.CutPrefix(rule.name, rules.MeasurementPrefix)
	s.measurements[fold(kind)] = append(s.measurements[fold(kind)], rule)
	name := foldField(kind)
	s.hasMeasured = s.hasMeasured || !record.IsTerm(rule.name)
	if is := terms[name].is; is != 0 {
		s.subjects, s.bySubject[is] = s.subjects|is, append(s.bySubject[is], rule)
	}
	for _, spelt := range []string{name, name + "id", "verbatim" + name} {
		if s.rules[spelt] = append(s.rules[spelt], rule); measured {
			break
		}
	}
}

func matchAll(rules []*fieldRule) bool {
	for _, rule := range rules {
		rule.matched = true
	}
	return len(rules) > 0
}

func (s *fieldSet) judge(name string) verdict {
	v, known := s.byName[name]
	if known {
		return v
	}
	v = verdict{withheld: matchAll(s.rules[foldField(name)]), public: s.public[name]}
	if record.IsTerm(name) || slices.Contains([]string{"datasetKey", "higherEventIDs", "licence", "rights"}, name) {
		v.term = terms[strings.ToLower(name)]
		matchAll(s.bySubject[v.is]) // a rule for both depths is right, though the records have only one
	}
	if len(s.byName) < mostRemembered {
		s.byName[strings.Clone(name)] = v
	}
	return v
}

// madeID matches the end of one. It is a hash of a record's name, date, position and event, which are few to try.
var madeID = regexp.MustCompile(`:[0-9a-f]{16}(#\d+)*$`)

const ofMadeIDs = ofPosition | ofTime | ofSpecies | ofEvent

// A stripping is a set's work on one record.
type stripping struct {
	*fieldSet
	secrets           []string // the withheld values, folded
	withholdsQuantity bool     // the record's organismQuantity is a withheld measurement
}

// strip returns a record's fields without the set's, and without unset ones. telling says that the id would give one away.
func (s *fieldSet) strip(id []byte, state record.State) (kept []byte, telling bool) {
	_, list := state.Cut()
	kept = make([]byte, 0, len(list))
	t, loose := stripping{fieldSet: s}, true
	if s.byList {
		t.findSecrets(state)
		loose = t.keepsMeasurement(func(name string) string { return textOf(state, record.NameOf(name)) })
	}
	for it := record.Iterate(list); it.Next(); {
		value := it.Value
		if len(s.rules)+len(s.telling) > 0 && !value.IsNull() {
			name := it.Name.String()
			if value = t.field(name, value); !loose && name != "measurements" && strings.HasPrefix(name, "measurement") {
				continue
			}
		}
		if !value.IsNull() {
			kept = record.AppendField(kept, it.Name, value)
		}
	}
	return kept, s.subjects&ofMadeIDs != 0 && madeID.Match(id) || t.tells(string(id), true)
}

// A value of fewer than leastTelling letters is in an id by chance. So is a word of a person's name of that many.
const leastTelling, leadingDigits, mostSecrets = 3, 4, 256

func (t *stripping) addSecret(text string) {
	if text = fold(text); len(text) >= leastTelling && len(t.secrets) < mostSecrets && !slices.Contains(t.secrets, text) {
		t.secrets = append(t.secrets, text)
	}
}

// findSecrets notes the withheld values, also in the forms that an id or a label may have them in.
func (t *stripping) findSecrets(s record.State) {
	_, list := s.Cut()
	for it := record.Iterate(list); it.Next(); {
		v := t.judge(it.Name.String())
		if !v.withheld {
			continue
		}
		text := string(it.Value.Unescaped(nil))
		for part := range strings.SplitSeq(text, "|") {
			t.addSecret(part)
		}
		if digits := fold(text); v.is == ofPosition && len(digits) > leadingDigits {
			t.addSecret(digits[:leadingDigits])
		}
		for _, word := range wordsOf(text) {
			if v.is&(ofPerson|ofSpecies) != 0 && len(word) > leastTelling {
				t.addSecret(word)
			}
		}
	}
	t.findMeasuredSecrets(s)
	if t.subjects&ofDay != 0 {
		for _, day := range daysOf(s) {
			for _, layout := range []string{"0102", "0201", "2Jan", "Jan2", "Jan02", "200612"} {
				t.addSecret(time.Unix(day*daySeconds, 0).UTC().Format(layout))
			}
		}
	}
}

var quantityTypeField = record.NameOf("organismQuantityType")

func (t *stripping) findMeasuredSecrets(s record.State) {
	if !t.hasMeasured {
		return
	}
	note := func(field func(name string) string) {
		if t.measurements[fold(field("measurementType"))] != nil || t.measurements[fold(field("measurementTypeID"))] != nil {
			t.addSecret(field("measurementValue"))
		}
	}
	note(func(name string) string { return textOf(s, record.NameOf(name)) })
	if list := textOf(s, rules.MeasurementsField); record.ValidJSON(list) {
		for _, row := range gjson.Parse(list).Array() {
			note(func(name string) string { return row.Get(name).String() })
		}
	}
	for withheld := range t.measurements {
		t.withholdsQuantity = t.withholdsQuantity || strings.Contains(fold(textOf(s, quantityTypeField)), withheld)
	}
}

// tells reports whether a text is a withheld value or, if within is set, has one.
func (t *stripping) tells(text string, within bool) bool {
	if len(t.secrets) == 0 {
		return false
	}
	text = fold(text)
	return slices.ContainsFunc(t.secrets, func(secret string) bool { return text == secret || within && strings.Contains(text, secret) })
}

func never(string) bool { return false }

func quoted(text string) record.Text {
	return record.TextOfJSON(record.AppendString(nil, []byte(text)))
}

// field returns what is let out of a field of a record or of one of its measurements, or null.
func (t *stripping) field(name string, value record.Text) record.Text {
	v := t.judge(name)
	switch {
	case v.withheld:
		return record.Text{}
	case v.form == eventID && v.tells&t.subjects == 0 && !(t.byList && bytes.ContainsRune(value.Bytes, '{')):
		return t.hasher.events(value, func(id string) bool {
			event, _ := eventKey(id)
			return t.telling[keyOf(tellingEvent, event, 0)] || t.tells(id, true) && !strings.HasPrefix(id, hashedPrefix)
		})
	case !t.byList:
		return t.nested(value)
	}
	text := string(value.Unescaped(nil))
	switch {
	case name == "measurements" && (v.public || v.tells&t.subjects == 0):
		return t.measurementRows(text)
	case v.public:
		if value = t.nested(value); v.tells&t.subjects != 0 || !t.tells(string(value.Unescaped(nil)), true) {
			return value
		}
	case name == "eventDate" && t.subjects&ofTime == ofClock && daysAsWritten(value) != "":
		return quoted(daysAsWritten(value))
	case v.tells&t.subjects != 0 || strings.Contains(text, "{"):
	case name == "organismQuantity" && t.withholdsQuantity:
	case name == "scientificName" && t.tells(text, true) && !t.tells(text, false): // as its author may have recorded it too
		return quoted(nameCut{isKnown: never}.plainName(text, never))
	case v.form == label && !t.tells(text, true),
		v.form == figure && isFigure(text) && !t.tells(text, false),
		v.form == choice && (isChoice(text) || t.all.Allows(name, text)) &&
			!slices.ContainsFunc(append(wordsOf(text), text), func(word string) bool { return t.tells(word, false) }):
		return value
	}
	return record.Text{}
}

// keepsMeasurement reports whether one may go out: its type is public, or its value is plain and can't be what is withheld.
func (t *stripping) keepsMeasurement(field func(name string) string) bool {
	kind, id, value := fold(field("measurementType")), fold(field("measurementTypeID")), field("measurementValue")
	if matchAll(t.measurements[kind]) || matchAll(t.measurements[id]) || t.tells(value, !number.MatchString(value)) {
		return false
	} else if t.public[rules.MeasurementPrefix+kind] || t.public[rules.MeasurementPrefix+id] {
		return true
	}
	for withheld := range t.measurements {
		if strings.Contains(kind, withheld) {
			return false
		}
	}
	return t.public["measurements"] || t.subjects&inNumbers == 0 && (number.MatchString(value) || isChoice(value))
}

// measurementRows returns those of a list that may go out, with those of their fields that may.
func (t *stripping) measurementRows(list string) record.Text {
	if !record.ValidJSON(list) {
		return record.Text{}
	}
	var rows []string
	for _, row := range gjson.Parse(list).Array() {
		if !row.IsObject() || !t.keepsMeasurement(func(name string) string { return row.Get(name).String() }) {
			continue
		}
		var members []string
		row.ForEach(func(name, member gjson.Result) bool {
			if member.Type == gjson.JSON {
				t.judge(name.Str)
			} else if kept := t.field(name.Str, record.TextOfJSON([]byte(member.Raw))); !kept.IsNull() {
				members = append(members, name.Raw+":"+string(kept.AppendJSON(nil)))
			}
			return true
		})
		rows = append(rows, "{"+strings.Join(members, ",")+"}")
	}
	if rows == nil {
		return record.Text{}
	}
	return record.Text{Bytes: []byte("[" + strings.Join(rows, ",") + "]")}
}

// nested returns a value without the withheld fields that it has within it. One that names them in some other form than
// JSON, such as "a=1; b=2", goes whole.
func (t *stripping) nested(value record.Text) record.Text {
	if !bytes.ContainsAny(value.Bytes, "={") && !(t.byList && bytes.ContainsRune(value.Bytes, ':')) {
		return value
	}
	text := string(value.Unescaped(nil))
	if !value.Quoted || record.ValidJSON(text) && gjson.Parse(text).Type == gjson.JSON {
		return record.TextOfJSON([]byte(t.stripJSON(gjson.ParseBytes(value.AppendJSON(nil)))))
	}
	if t.isNamedIn(text) {
		return record.Text{}
	}
	return value
}

func (s *fieldSet) isNamedIn(text string) (found bool) {
	text = fold(withoutEscapes(text))
	for name, rules := range s.rules {
		found = strings.Contains(text, name) && matchAll(rules) || found
	}
	return found
}

// stripJSON returns a value as it is written, unless it has something to take out.
func (s *fieldSet) stripJSON(value gjson.Result) string {
	if value.Type == gjson.String && strings.ContainsAny(value.Str, "={") {
		if inner := gjson.Parse(value.Str); !record.ValidJSON(value.Str) {
			if s.isNamedIn(value.Str) {
				return `""`
			}
		} else if kept := s.stripJSON(inner); kept != inner.Raw {
			return string(record.AppendString(nil, []byte(kept)))
		}
	}
	if value.Type != gjson.JSON {
		return value.Raw
	}
	var parts []string
	changed := false
	value.ForEach(func(name, member gjson.Result) bool {
		if name.Type == gjson.String && s.restates(name.Str) || member.IsObject() && s.isMeasurement(member) {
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

// restates reports whether a member of an extension's row is withheld, or is of the subject of a field that is.
func (s *fieldSet) restates(name string) bool {
	return s.judge(name).withheld || s.subjects != 0 && terms[foldField(name)].is&s.subjects != 0
}

func (s *fieldSet) isMeasurement(row gjson.Result) bool {
	kind := row.Get("measurementType")
	return kind.Exists() && matchAll(s.measurements[fold(kind.String())])
}

// match notes the rules whose fields lie within values that go whole.
func (s *fieldSet) match(state record.State) {
	_, list := state.Cut()
	t := stripping{fieldSet: s}
	for it := record.Iterate(list); it.Next(); {
		s.judge(it.Name.String())
		t.nested(it.Value)
	}
	t.keepsMeasurement(func(name string) string { return textOf(state, record.NameOf(name)) })
}
