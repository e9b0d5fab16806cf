package index

import (
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

// HigherEventsField lists the events above a record's parentEventID, the nearest first. An import writes it.
const HigherEventsField = "higherEventIDs"

var (
	datasetFields = []record.Name{record.NameOf("datasetID"), record.NameOf("datasetKey"), record.NameOf("datasetName")}
	eventFields   = []record.Name{record.NameOf("eventID"), record.NameOf("parentEventID")}
	higherEvents  = record.NameOf(HigherEventsField)
)

// A membership is the condition that a record is in one of some data sets, or in an event.
type membership struct {
	kind   string
	each   func(s record.State, f func(name []byte)) // passes f the names of those that a record is in
	wanted map[string]bool
}

func (m *Matcher) compileMemberships(f Filter) error {
	add := func(kind string, each func(record.State, func([]byte)), names ...string) {
		wanted := make(map[string]bool, len(names))
		for _, name := range names {
			wanted[name] = true
		}
		m.memberships = append(m.memberships, membership{kind, each, wanted})
	}
	if slices.Contains(f.Dataset, "") {
		return op.BadInput("the data set is empty; give its datasetID, datasetKey or datasetName")
	}
	if len(f.Dataset) > 0 {
		add("dataset", eachDataset, f.Dataset...)
	}
	if f.Event != "" {
		add("event", eachEvent, f.Event)
	}
	return nil
}

func (c membership) holds(s record.State) (found bool) {
	c.each(s, func(name []byte) { found = found || c.wanted[string(name)] })
	return found
}

// eachText passes f the values that a record has in some fields. A number counts as it is written.
func eachText(s record.State, fields []record.Name, f func([]byte)) {
	for _, field := range fields {
		if value := s.Lookup(field); value.Quoted {
			f(value.Unescaped(nil))
		} else if !value.IsNull() {
			f(value.Bytes)
		}
	}
}

func eachDataset(s record.State, f func([]byte)) { eachText(s, datasetFields, f) }

func eachEvent(s record.State, f func([]byte)) {
	eachText(s, eventFields, f)
	// A table's cell brings the list back as a string.
	eachText(s, []record.Name{higherEvents}, func(list []byte) {
		for _, id := range gjson.ParseBytes(list).Array() {
			f([]byte(id.String()))
		}
	})
}
