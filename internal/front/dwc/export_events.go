package dwc

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
)

// An import copies each event into its records. An eventSurvey finds the events again: one has the fields, and the
// rows of extensions, on which all the records under it agree. The import's outline adds its parents'.
// The occurrences keep all their fields even so.
type eventSurvey struct {
	*catalogue
	mu       sync.Mutex // guards the next two once all records are added
	memory   *scratch
	outlined outlinedEvents
	nested   bool   // some event has a parent, or a record of its own
	strays   bool   // some record has a row of an event that it is not under
	shared   bool   // two records have one row of an event, which a core of occurrences would repeat
	parted   string // the first event that has two parents
	obstacle string // why the records can't be put under events
}

// The prefixes of keys in an eventSurvey's memory. An event's id follows, as JSON.
const (
	agreedKey = "a" // the event's fields that all its records have alike
	parentKey = "p" // its parent's id, noParent or twoParents
	firstKey  = "f" // the id of the first record under it, which writes its rows
	recordKey = "r" // the id of the record that is the event itself
	rowKey    = "e" // its row, where that is not what its records agree on

	noParent, twoParents = "-", "+"
)

// hasTraces reports whether a record is an event, names the events above its parent, or has rows that are copies of an
// event's. A flat table may have any eventID and parentEventID, and an occurrence's own rows may all name its event.
func (c *catalogue) hasTraces(record object, lists []itemList) bool {
	lineage := lineageOf(record)
	if len(lineage) == 0 {
		return false
	}
	return isEventRecord(record) || len(lineage) > 2 || slices.ContainsFunc(lists, func(l itemList) bool {
		return slices.ContainsFunc(l.rows, func(row object) bool {
			event := row.text("eventID")
			return event != l.rows[0].text("eventID") || event != "" && (c.ofEvents[l.field] || !sameEvent(event, plain(lineage[0])))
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
		if ids[i] = eventIDOf(id); ids[i] == `""` || slices.Contains(ids[:i], ids[i]) || i == maxGenerations {
			return ids[:i]
		}
	}
	return ids
}

func eventIDOf(value string) string { return quoted(strings.TrimSpace(plain(value))) }

// add takes in one record. It returns errEnough at an obstacle.
func (s *eventSurvey) add(record object, lists []itemList) error {
	lineage := lineageOf(record)
	if len(lineage) == 0 {
		s.obstacle = fmt.Sprintf("record %q has no eventID", clip(record.text(idField), 80))
		return errEnough
	}
	s.nested = s.nested || len(lineage) > 1 || isEventRecord(record)
	rows := eventRowsOf(lists, lineage)
	s.noteStrays(rows, lineage)
	for i, event := range lineage {
		if s.memory.get(firstKey+event) == "" {
			s.memory.set(firstKey+event, record.get(idField))
		}
		if i+1 < len(lineage) {
			s.link(event, lineage[i+1])
		} else if i == 0 {
			s.link(event, noParent)
		}
		s.agreeOnItems(event, record.get(idField), rows)
		s.outlined.compare(event, record)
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
	if known == parent || known == twoParents {
		return
	} else if known != "" {
		s.parted, parent = cmp.Or(s.parted, event), twoParents
	}
	s.memory.set(parentKey+event, parent)
	for n := 1; n < maxGenerations && parent != ""; n++ {
		parent = s.memory.get(parentKey + parent)
	}
	if parent != "" {
		s.obstacle = fmt.Sprintf("event %s lies under itself", clip(event, 80))
	}
}

// weighParted makes an obstacle of an event with two parents, unless the other core would repeat some row. The event then
// leaves with no parent, and each occurrence still names its own. All records have been added.
func (s *eventSurvey) weighParted() {
	if s.parted != "" && !s.shared {
		s.obstacle = cmp.Or(s.obstacle, fmt.Sprintf("event %s has two parents", clip(s.parted, 80)))
	}
}

// checkParted refuses a record with a row that would be cut off from it, as its event is above one that has no parent.
func (s *eventSurvey) checkParted(record object, lists []itemList) error {
	lineage := lineageOf(record)
	linked := s.linked(lineage)
	for _, r := range eventRowsOf(lists, lineage) {
		if slices.Contains(lineage[len(linked):], r.event) {
			return op.BadInput("event %s has two parents, so an archive would repeat the measurements of events, or part those of %s "+
				"from its records; give the records that `tidewater flaws` lists one parent or, to repeat them, take occurrences as the core",
				clip(linked[len(linked)-1], 80), clip(r.event, 80))
		}
	}
	return nil
}

// eventRecordField has, in an exported event, the id of the record that left as just that event.
const eventRecordField = "eventRecordID"

// asEvent returns the row of a record that is an event.
func asEvent(record object) object {
	return slices.Clone(record).without(idField).without("basisOfRecord").without(index.HigherEventsField)
}

func (s *eventSurvey) agreeOnFields(event string, record object) {
	if isEventRecord(record) && s.memory.get(recordKey+event) == "" {
		s.memory.set(recordKey+event, record.get(idField))
		s.memory.set(rowKey+event, string(asEvent(record).appendJSON(nil)))
	}
	fields := slices.DeleteFunc(slices.Clone(record), func(f field) bool { return !eventTerms()[f.name] && !s.eventFields[f.name] })
	if fields.has("decimalLatitude") != fields.has("decimalLongitude") {
		fields = fields.withoutWholes(func(name string) bool { return name == "decimalLatitude" })
	}
	text, agreed := string(fields.appendJSON(nil)), s.memory.get(agreedKey+event)
	if agreed != "" && agreed != text {
		before := parseObject(nil, agreed)
		differs := func(name string) bool { return fields.get(name) != before.get(name) }
		if before.has("datasetID") && differs("datasetID") || before.has("datasetName") && differs("datasetName") {
			s.obstacle = fmt.Sprintf("two data sets have an event %s", clip(event, 80))
		}
		text = string(before.withoutWholes(differs).appendJSON(nil))
	}
	if text != agreed {
		s.memory.set(agreedKey+event, text)
	}
}

// withhold takes from a record's events what it lacks, and would inherit. All records have been added.
func (s *eventSurvey) withhold(record object) error {
	for i, event := range lineageOf(record) {
		for row := s.rowOf(event); ; {
			gained := inherit(slices.Clip(record), row, i > 0)[len(record):]
			if len(gained) == 0 {
				break
			}
			row = row.withoutWholes(gained.has)
			s.memory.set(rowKey+event, string(row.appendJSON(nil)))
		}
	}
	return s.memory.err
}

// split is the splitFunc of a core of events. Its caller must check the memory's err in the end.
func (s *eventSurvey) split(record object, lists []itemList, emit rowFunc) {
	id, lineage := record.get(idField), lineageOf(record)
	labels, owns := s.splitItems(record, lists, lineage, emit)
	if labels != nil {
		record = record.set(labelsField, quoted(strings.Join(labels, " ")))
	}
	onlyEvent := !owns && isEventRecord(record) && s.get(recordKey+lineage[0]) == id && len(s.rowOf(lineage[0])) == len(asEvent(record))
	if !onlyEvent {
		emit(occurrenceType, lineage[0], record)
	}
	for i, event := range slices.Backward(lineage) {
		if cmp.Or(s.get(recordKey+event), s.get(firstKey+event)) != id {
			continue
		}
		row := s.withoutInherited(s.rowOf(event), s.linked(lineage[i:])[1:])
		if parent := s.get(parentKey + event); parent != "" && parent != noParent && parent != twoParents {
			row = row.set("parentEventID", parent)
		}
		if i == 0 && onlyEvent {
			row = row.set(eventRecordField, id)
		}
		emit(eventType, event, row)
	}
}

// linked returns a lineage as far as the archive has it, which is up to any event with two parents.
func (s *eventSurvey) linked(lineage []string) []string {
	for i := 0; s.parted != "" && i < len(lineage); i++ {
		if s.get(parentKey+lineage[i]) == twoParents {
			return lineage[:i+1]
		}
	}
	return lineage
}

func (s *eventSurvey) get(key string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.memory.get(key)
}

// rowOf returns an event's fields. A parent's are those of its outline, as far as its own records agree.
func (s *eventSurvey) rowOf(event string) object {
	s.mu.Lock()
	defer s.mu.Unlock()
	if text := s.memory.get(rowKey + event); text != "" {
		return parseObject(nil, text)
	}
	text := s.memory.get(agreedKey + event)
	agreed := parseObject(nil, text)
	if row, found := s.outlined.rowOf(event); found {
		return row.withoutWholes(func(name string) bool { return text != "" && row.has(name) && row.get(name) != agreed.get(name) })
	}
	return slices.DeleteFunc(agreed, func(f field) bool { g, _ := groupOf(f.name); return !s.eventFields[f.name] && !s.eventGroups[g] })
}

// withoutInherited takes from an event's fields those that its ancestors' rows give it, unless its file repeated them.
func (s *eventSurvey) withoutInherited(row object, ancestors []string) object {
	var above object
	for _, event := range ancestors {
		above = inherit(above, s.rowOf(event), true)
	}
	spare := redundant(row, above, s.repeated).values()
	return slices.DeleteFunc(row, func(f field) bool { return spare(f.name) != "" })
}
