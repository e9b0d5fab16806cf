package export

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/scratch"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/index"
)

// An import copies each event into its records. An eventSurvey finds the events again: one has the fields, and the
// rows of extensions, on which all the records under it agree. The import's outline adds its parents'.
// The occurrences keep all their fields even so.
type eventSurvey struct {
	*catalogue
	mu       sync.Mutex // guards the next two once all records are added
	memory   *scratch.Map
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
func (c *catalogue) hasTraces(record object.Object, lists []itemList) bool {
	lineage := lineageOf(record)
	if len(lineage) == 0 {
		return false
	}
	return isEventRecord(record) || len(lineage) > 2 || slices.ContainsFunc(lists, func(l itemList) bool {
		return slices.ContainsFunc(l.rows, func(row object.Object) bool {
			event := row.Text("eventID")
			return event != l.rows[0].Text("eventID") || event != "" && (c.ofEvents[l.field] || !terms.SameEvent(event, object.Plain(lineage[0])))
		})
	})
}

func isEventRecord(record object.Object) bool {
	return record.Text("basisOfRecord") == "Event" && !record.Has("scientificName")
}

// lineageOf returns the ids of a record's event and of those above it, nearest first.
func lineageOf(record object.Object) []string {
	ids := []string{record.Get("eventID"), record.Get("parentEventID")}
	for _, id := range gjson.Parse(record.Get(index.HigherEventsField)).Array() {
		ids = append(ids, id.Raw)
	}
	for i, id := range ids {
		if ids[i] = eventIDOf(id); ids[i] == `""` || slices.Contains(ids[:i], ids[i]) || i == terms.MaxGenerations {
			return ids[:i]
		}
	}
	return ids
}

func eventIDOf(value string) string { return object.Quoted(strings.TrimSpace(object.Plain(value))) }

// add takes in one record. It returns errEnough at an obstacle.
func (s *eventSurvey) add(record object.Object, lists []itemList) error {
	lineage := lineageOf(record)
	if len(lineage) == 0 {
		s.obstacle = fmt.Sprintf("record %q has no eventID", object.Clip(record.Text(terms.IDField), 80))
		return rawtable.ErrEnough
	}
	s.nested = s.nested || len(lineage) > 1 || isEventRecord(record)
	rows := eventRowsOf(lists, lineage)
	s.noteStrays(rows, lineage)
	for i, event := range lineage {
		if s.memory.Get(firstKey+event) == "" {
			s.memory.Set(firstKey+event, record.Get(terms.IDField))
		}
		if i+1 < len(lineage) {
			s.link(event, lineage[i+1])
		} else if i == 0 {
			s.link(event, noParent)
		}
		s.agreeOnItems(event, record.Get(terms.IDField), rows)
		s.outlined.compare(event, record)
	}
	if s.agreeOnFields(lineage[0], record); s.obstacle != "" {
		return rawtable.ErrEnough
	}
	return s.memory.Err
}

func (s *eventSurvey) note(key string) {
	if s.memory.Get(key) == "" {
		s.memory.Set(key, "1")
	}
}

func (s *eventSurvey) link(event, parent string) {
	known := s.memory.Get(parentKey + event)
	if known == parent || known == twoParents {
		return
	} else if known != "" {
		s.parted, parent = cmp.Or(s.parted, event), twoParents
	}
	s.memory.Set(parentKey+event, parent)
	for n := 1; n < terms.MaxGenerations && parent != ""; n++ {
		parent = s.memory.Get(parentKey + parent)
	}
	if parent != "" {
		s.obstacle = fmt.Sprintf("event %s lies under itself", object.Clip(event, 80))
	}
}

// weighParted makes an obstacle of an event with two parents, unless the other core would repeat some row. The event then
// leaves with no parent, and each occurrence still names its own. All records have been added.
func (s *eventSurvey) weighParted() {
	if s.parted != "" && !s.shared {
		s.obstacle = cmp.Or(s.obstacle, fmt.Sprintf("event %s has two parents", object.Clip(s.parted, 80)))
	}
}

// checkParted refuses a record with a row that would be cut off from it, as its event is above one that has no parent.
func (s *eventSurvey) checkParted(record object.Object, lists []itemList) error {
	lineage := lineageOf(record)
	linked := s.linked(lineage)
	for _, r := range eventRowsOf(lists, lineage) {
		if slices.Contains(lineage[len(linked):], r.event) {
			return op.BadInput("event %s has two parents, so an archive would repeat the measurements of events, or part those of %s "+
				"from its records; give the records that `tidewater flaws` lists one parent or, to repeat them, take occurrences as the core",
				object.Clip(linked[len(linked)-1], 80), object.Clip(r.event, 80))
		}
	}
	return nil
}

// asEvent returns the row of a record that is an event.
func asEvent(record object.Object) object.Object {
	return slices.Clone(record).Without(terms.IDField).Without("basisOfRecord").Without(index.HigherEventsField)
}

func (s *eventSurvey) agreeOnFields(event string, record object.Object) {
	if isEventRecord(record) && s.memory.Get(recordKey+event) == "" {
		s.memory.Set(recordKey+event, record.Get(terms.IDField))
		s.memory.Set(rowKey+event, string(asEvent(record).AppendJSON(nil)))
	}
	fields := slices.DeleteFunc(slices.Clone(record), func(f object.Field) bool { return !terms.EventTerms()[f.Name] && !s.eventFields[f.Name] })
	if fields.Has("decimalLatitude") != fields.Has("decimalLongitude") {
		fields = fields.WithoutWholes(func(name string) bool { return name == "decimalLatitude" })
	}
	text, agreed := string(fields.AppendJSON(nil)), s.memory.Get(agreedKey+event)
	if agreed != "" && agreed != text {
		before := object.Parse(nil, agreed)
		differs := func(name string) bool { return fields.Get(name) != before.Get(name) }
		if before.Has("datasetID") && differs("datasetID") || before.Has("datasetName") && differs("datasetName") {
			s.obstacle = fmt.Sprintf("two data sets have an event %s", object.Clip(event, 80))
		}
		text = string(before.WithoutWholes(differs).AppendJSON(nil))
	}
	if text != agreed {
		s.memory.Set(agreedKey+event, text)
	}
}

// withhold takes from a record's events what it lacks, and would inherit. All records have been added.
func (s *eventSurvey) withhold(record object.Object) error {
	for i, event := range lineageOf(record) {
		for row := s.rowOf(event); ; {
			gained := terms.Inherit(slices.Clip(record), row, i > 0)[len(record):]
			if len(gained) == 0 {
				break
			}
			row = row.WithoutWholes(gained.Has)
			s.memory.Set(rowKey+event, string(row.AppendJSON(nil)))
		}
	}
	return s.memory.Err
}

// split is the splitFunc of a core of events. Its caller must check the memory's err in the end.
func (s *eventSurvey) split(record object.Object, lists []itemList, emit rowFunc) {
	id, lineage := record.Get(terms.IDField), lineageOf(record)
	labels, owns := s.splitItems(record, lists, lineage, emit)
	if labels != nil {
		record = record.Set(terms.LabelsField, object.Quoted(strings.Join(labels, " ")))
	}
	onlyEvent := !owns && isEventRecord(record) && s.get(recordKey+lineage[0]) == id && len(s.rowOf(lineage[0])) == len(asEvent(record))
	if !onlyEvent {
		emit(terms.OccurrenceType, lineage[0], record)
	}
	for i, event := range slices.Backward(lineage) {
		if cmp.Or(s.get(recordKey+event), s.get(firstKey+event)) != id {
			continue
		}
		row := s.withoutInherited(s.rowOf(event), s.linked(lineage[i:])[1:])
		if parent := s.get(parentKey + event); parent != "" && parent != noParent && parent != twoParents {
			row = row.Set("parentEventID", parent)
		}
		if i == 0 && onlyEvent {
			row = row.Set(terms.EventRecordField, id)
		}
		emit(terms.EventType, event, row)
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
	return s.memory.Get(key)
}

// rowOf returns an event's fields. A parent's are those of its outline, as far as its own records agree.
func (s *eventSurvey) rowOf(event string) object.Object {
	s.mu.Lock()
	defer s.mu.Unlock()
	if text := s.memory.Get(rowKey + event); text != "" {
		return object.Parse(nil, text)
	}
	text := s.memory.Get(agreedKey + event)
	agreed := object.Parse(nil, text)
	if row, found := s.outlined.rowOf(event); found {
		return row.WithoutWholes(func(name string) bool { return text != "" && row.Has(name) && row.Get(name) != agreed.Get(name) })
	}
	return slices.DeleteFunc(agreed, func(f object.Field) bool {
		g, _ := object.GroupOf(f.Name)
		return !s.eventFields[f.Name] && !s.eventGroups[g]
	})
}

// withoutInherited takes from an event's fields those that its ancestors' rows give it, unless its file repeated them.
func (s *eventSurvey) withoutInherited(row object.Object, ancestors []string) object.Object {
	var above object.Object
	for _, event := range ancestors {
		above = terms.Inherit(above, s.rowOf(event), true)
	}
	spare := terms.Redundant(row, above, s.repeated).Values()
	return slices.DeleteFunc(row, func(f object.Field) bool { return spare(f.Name) != "" })
}
