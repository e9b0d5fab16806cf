package index

import (
	"bytes"
	"cmp"
	"strings"

	"tidewater/internal/model/record"
)

// EventsOf returns the id of a record's event, that of its parent, and those of the events above. Either of the first
// two is empty if the record lacks it.
func EventsOf(s record.State) []string {
	ids := []string{string(textOf(s.Lookup(eventRanks[0]))), string(textOf(s.Lookup(eventRanks[1])))}
	for _, id := range lineage(s, eventRanks[2:]) {
		ids = append(ids, string(id))
	}
	return ids
}

// DatasetOf returns a text that is equal for the records of one data set.
func DatasetOf(s record.State) string {
	return string(bytes.Join(lineage(s, datasetFields), []byte(eventSeparator)))
}

// InAnyEvent returns the filter of the records of some events, and of all under those.
func InAnyEvent(ids []string) Filter { return Filter{Event: strings.Join(ids, eventSeparator)} }

// NameOfDataset returns, for Filter.Dataset, one of the names in a result of DatasetOf. It is "" if there is none.
func NameOfDataset(dataset string) string { return cmp.Or(strings.Split(dataset, eventSeparator)...) }
