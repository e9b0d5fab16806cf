package dwc

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/index"
)

// An import copies each event into its records. An eventSurvey finds the events again: one has the fields, and the
// rows of extensions, on which all the records under it agree. The occurrences keep all their own fields even so.
type eventSurvey struct {
	mu       sync.Mutex // guards memory once all records are added
	memory   *scratch
	obstacle string // why the records can't be put under events

	mixed bool // somewhere, records of one event differ in rows that name it. So such rows may be a record's own
}

// The prefixes of keys in an eventSurvey's memory. An event's id follows, as JSON.
const (
	agreedKey  = "a" // the event's fields that all its records have alike
	parentKey  = "p" // its parent's id, or noParent
	firstKey   = "f" // the id of the first record under it, which writes its rows
	recordKey  = "r" // the id of the record that is the event itself, a zero, and its fields
	severalKey = "s" // present if several records are under it
	provenKey  = "o" // after a file's name: present if the rows that name it are known to be about the event
	itemsKey   = "i" // the rows that name it, or disputed

	noParent, disputed = "-", "-"
)

// eventTerms are Darwin Core's classes Event and Location, and the names of data sets.
var eventTerms = sync.OnceValue(func() map[string]bool {
	all, of := strings.Fields(dwcTerms), map[string]bool{"datasetID": true, "datasetName": true}
	for _, name := range all[slices.Index(all, "eventID"):slices.Index(all, "identificationID")] {
		of[name] = true
	}
	return of
})

// hasTraces reports whether a record is an event, names the events above its parent, or has rows that are copies of an
// event's. A flat table may have any eventID and parentEventID, and an occurrence's own rows may all name its event.
func hasTraces(record object, lists []itemList) bool {
	lineage := lineageOf(record)
	if len(lineage) == 0 {
		return false
	}
	return isEventRecord(record) || len(lineage) > 2 || slices.ContainsFunc(lists, func(l itemList) bool {
		return slices.ContainsFunc(l.rows, func(row object) bool {
			event := row.text("eventID")
			return event != l.rows[0].text("eventID") || event != "" && !sameEvent(event, plain(lineage[0]))
		})
	})
}

func isEventRecord(record object) bool {
	return record.text("basisOfRecord") == "Event" && !record.has("scientificName")
}

// lineageOf returns the ids of a record's event and of those above it, nearest first.
func lineageOf(record object) []string {
	ids := []string{record.get("eventID"), record.get("parentEventID")}
	for _, id := range gjson.Parse(record.get(index.HigherEventsField)).Array() {
		ids = append(ids, id.Raw)
	}
	for i, id := range ids {
		if ids[i] = quoted(strings.TrimSpace(plain(id))); ids[i] == `""` || slices.Contains(ids[:i], ids[i]) || i == maxGenerations {
			return ids[:i]
		}
	}
	return ids
}

// add takes in one record. It returns errEnough at an obstacle.
func (s *eventSurvey) add(record object, lists []itemList) error {
	lineage := lineageOf(record)
	if len(lineage) == 0 {
		s.obstacle = fmt.Sprintf("record %q has no eventID", clip(record.text(idField), 80))
		return errEnough
	}
	for i, event := range lineage {
		first := s.memory.get(firstKey+event) == ""
		if first {
			s.memory.set(firstKey+event, record.get(idField))
		} else {
			s.note(severalKey + event)
		}
		if i+1 < len(lineage) {
			s.link(event, lineage[i+1])
		} else if i == 0 {
			s.link(event, noParent)
		}
		s.agreeOnItems(event, lists, first, i > 0)
	}
	if s.agreeOnFields(lineage[0], record); s.obstacle != "" {
		return errEnough
	}
	return s.memory.err
}

func (s *eventSurvey) note(key string) {
	if s.memory.get(key) == "" {
		s.memory.set(key, "1")
	}
}

func (s *eventSurvey) link(event, parent string) {
	known := s.memory.get(parentKey + event)
	if known == parent {
		return
	}
	s.memory.set(parentKey+event, parent)
	for n := 1; n < maxGenerations && parent != ""; n++ {
		parent = s.memory.get(parentKey + parent)
	}
	if known != "" || parent != "" {
		s.obstacle = fmt.Sprintf("event %s has two parents, or lies under itself", clip(event, 80))
	}
}

func (s *eventSurvey) agreeOnFields(event string, record object) {
	if isEventRecord(record) && s.memory.get(recordKey+event) == "" {
		own := slices.Clone(record).without(idField).without("basisOfRecord").without(index.HigherEventsField)
		s.memory.set(recordKey+event, record.get(idField)+"\x00"+string(own.appendJSON(nil)))
	}
	fields := slices.DeleteFunc(slices.Clone(record), func(f field) bool { return !eventTerms()[f.name] })
	text, agreed := string(fields.appendJSON(nil)), s.memory.get(agreedKey+event)
	if agreed != "" && agreed != text {
		text = string(slices.DeleteFunc(parseObject(nil, agreed), func(f field) bool {
			differs := fields.get(f.name) != f.value
			if differs && strings.HasPrefix(f.name, "dataset") {
				s.obstacle = fmt.Sprintf("two data sets have an event %s", clip(event, 80))
			}
			return differs
		}).appendJSON(nil))
	}
	if text != agreed {
		s.memory.set(agreedKey+event, text)
	}
}

// agreeOnItems compares a record's rows that name an event with those of the other records under it.
func (s *eventSurvey) agreeOnItems(event string, lists []itemList, first, ancestor bool) {
	var text []byte
	for _, l := range lists {
		for _, row := range l.rows {
			switch row.get("eventID") {
			case event:
				text = row.appendJSON(append(text, l.table.file...))
			case "":
				s.note(l.table.file + provenKey + event) // as this data set's rows about one record name no event
			}
		}
	}
	if first {
		s.memory.set(itemsKey+event, string(text))
	} else if agreed := s.memory.get(itemsKey + event); agreed != string(text) && agreed != disputed {
		s.memory.set(itemsKey+event, disputed)
		s.mixed = s.mixed || !ancestor
	}
}

// ownerOf returns the event of which a record's row is a copy, or "" if the row is to stay with that record.
func (s *eventSurvey) ownerOf(row object, table *extensionType, lineage []string) string {
	event := row.get("eventID")
	generation := slices.Index(lineage, event)
	if generation < 0 || s.get(itemsKey+event) == disputed {
		return ""
	}
	if generation > 0 || s.get(table.file+provenKey+event) != "" || !s.mixed && s.get(severalKey+event) != "" {
		return event
	}
	return ""
}

// split is the splitFunc of a core of events. Its caller must check the memory's err in the end.
func (s *eventSurvey) split(record object, lists []itemList, emit rowFunc) {
	id, lineage := record.get(idField), lineageOf(record)
	writes := func(event string) bool { return s.get(firstKey+event) == id }
	for _, event := range slices.Backward(lineage) {
		if writes(event) {
			emit(eventType, event, s.rowOf(event))
		}
	}
	isEvent := isEventRecord(record) && strings.HasPrefix(s.get(recordKey+lineage[0]), id+"\x00")
	if !isEvent {
		emit(occurrenceType, lineage[0], record)
	}
	for _, l := range lists {
		for _, row := range l.rows {
			switch event := s.ownerOf(row, l.table, lineage); {
			case event == "" && isEvent:
				emit(l.table, lineage[0], row)
			case event == "":
				emit(l.table, lineage[0], row.set(idField, id))
			case writes(event):
				emit(l.table, event, row.without("eventID"))
			}
		}
	}
}

func (s *eventSurvey) get(key string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.memory.get(key)
}

func (s *eventSurvey) rowOf(event string) object {
	_, own, _ := strings.Cut(s.get(recordKey+event), "\x00")
	row := parseObject(nil, cmp.Or(own, s.get(agreedKey+event), "{}"))
	if parent := s.get(parentKey + event); parent != "" && parent != noParent {
		row = row.set("parentEventID", parent)
	}
	return row
}
