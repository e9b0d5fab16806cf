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

// HigherEventsField lists the events above a record's parentEventID, the nearest first. An import writes it.
const HigherEventsField = "higherEventIDs"

const (
	eventKind = "event"
	// eventSeparator, a noncharacter, parts the events of a filter that an Inner has made.
	eventSeparator = "\U0010FFFF"
)

func (f Filter) events() []string {
	if f.Event == "" {
		return nil
	}
	return strings.Split(spelling.Normal(f.Event), eventSeparator)
}

func (f Filter) datasets() (names []string) {
	for _, name := range f.Dataset {
		names = append(names, spelling.Normal(name))
	}
	return names
}

var (
	datasetFields = sortedNames(namesOf("datasetID", "datasetKey", "datasetName"))
	eventRanks    = namesOf("eventID", "parentEventID", HigherEventsField)
	eventFields   = sortedNames(eventRanks)
	higherEvents  = record.NameOf(HigherEventsField)
)

// A membership is the condition that a record is in one of some data sets, or in an event.
type membership struct {
	kind   string
	fields []record.Name
	wanted map[string]bool
	series seriesSet // of more events
}

func (m *Matcher) compileMemberships(f Filter) error {
	add := func(kind string, fields []record.Name, series seriesSet, names ...string) {
		wanted := make(map[string]bool, len(names))
		for _, name := range names {
			wanted[name] = true
		}
		m.memberships = append(m.memberships, membership{kind, fields, wanted, series})
	}
	if slices.Contains(f.datasets(), "") {
		return op.BadInput("the data set is empty; give its datasetID, datasetKey or datasetName")
	}
	if len(f.Dataset) > 0 {
		add("dataset", datasetFields, nil, f.datasets()...)
	}
	if f.Event != "" {
		add(eventKind, eventFields, seriesAmong(f.events()), f.events()...)
	}
	return nil
}

func (c membership) holds(s record.State) (found bool) {
	c.eachNormal(s, func(name []byte) { found = found || c.wanted[string(name)] || c.series.has(name, len(name)) })
	return found
}

// eachNormal is each for comparing.
func (c membership) eachNormal(s record.State, f func(name []byte)) {
	c.each(s, func(name []byte) { f(spelling.NormalBytes(name)) })
}

// each passes f the names of the data sets or the events that a record is in.
func (c membership) each(s record.State, f func(name []byte)) {
	eachValue(s, c.fields, func(field record.Name, value record.Text) {
		if !bytes.Equal(field, higherEvents) {
			f(textOf(value))
			return
		}
		for _, id := range gjson.ParseBytes(textOf(value)).Array() { // a table's cell brings the list back as a string
			f([]byte(id.String()))
		}
	})
}

// eachValue passes f the values that a record has in some fields, which must ascend. It reads the record once.
func eachValue(s record.State, fields []record.Name, f func(field record.Name, value record.Text)) {
	if !s.Live() {
		return
	}
	for _, list := s.Cut(); len(fields) > 0; {
		name, value, rest := record.CutField(list)
		if list = rest; name == nil {
			return
		}
		for len(fields) > 0 && fields[0][0] <= name[0] && fields[0].Compare(name) <= 0 {
			if bytes.Equal(fields[0], name) && !value.IsNull() {
				f(name, value)
			}
			fields = fields[1:]
		}
	}
}

func namesOf(names ...string) (fields []record.Name) {
	for _, name := range names {
		fields = append(fields, record.NameOf(name))
	}
	return fields
}

func sortedNames(fields []record.Name) []record.Name {
	return slices.SortedFunc(slices.Values(fields), record.Name.Compare)
}

// textOf returns a string's content, and any other value as it is written.
func textOf(value record.Text) []byte {
	if value.Quoted {
		return value.Unescaped(nil)
	}
	return value.Bytes
}
