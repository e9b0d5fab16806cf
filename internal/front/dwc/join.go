package dwc

import (
	"cmp"
	"slices"
	"strings"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/scratch"
	"tidewater/internal/front/terms"
)

// A dataset is a table of occurrences with the tables that add to it.
type dataset struct {
	name        string           // from its metadata, if it has any
	credit      tidewater.Credit // likewise
	unreadable  error            // why its metadata gave neither
	occurrences table
	events      table // may be nil
	extensions  []extension
	// occurrenceCore says that a row's link names an occurrence, not an event.
	occurrenceCore bool
	described      bool   // by a meta.xml
	exported       bool   // by Tidewater
	root           string // that it was exported from
	eventsTouched  bool   // an export's table of events is not as it was written
}

// respelt returns the data set with its cells read as their writers meant them.
func (d dataset) respelt(s Spelling, update bool) dataset {
	occurrences := tablesInTurn{respelt{d.occurrences, s, update}}
	for _, x := range d.extensions {
		if x.hasRecords() {
			occurrences = append(occurrences, respelt{x.table, s, update})
		}
	}
	d.occurrences, d.extensions = occurrences, slices.Clone(d.extensions)
	if d.events != nil {
		d.events = respelt{d.events, s, update}
	}
	d.extensions = slices.DeleteFunc(d.extensions, extension.hasRecords)
	for i, x := range d.extensions {
		d.extensions[i].table = respelt{x.table, s, update}
	}
	return d
}

// tablesInTurn has the rows of several tables.
type tablesInTurn []table

func (tables tablesInTurn) each(sum *Summary, f func(row) error) error {
	for _, t := range tables {
		if err := t.each(sum, f); err != nil {
			return err
		}
	}
	return nil
}

// An extension's rows become a list in one field of the records they belong to.
type extension struct {
	field string
	table table
}

// furtherOccurrences is a table of occurrences after an archive's first. Only the literal reading takes it for an
// extension, and lists its rows that have no id.
type furtherOccurrences struct{ table }

func (x extension) hasRecords() bool {
	_, ok := x.table.(furtherOccurrences)
	return ok
}

// The prefixes of keys in an import's scratch.
const (
	eventKey       = "e" // + link: the event's fields
	eventLinkKey   = "l" // + eventID: its link, where they differ
	ownedByEvent   = "v" // + link
	ownedByRecord  = "o" // + occurrenceID, or link in an occurrence core
	listKey        = "x" // + extension's number + owner: its rows, each followed by a comma
	usedKey        = "u" // + owner: present once a record has taken the owner's rows
	orphanKey      = "p" // + link: "1" if the event has no occurrence under it, and has yet to become a record
	timesKey       = "n" // + a record's key, and maybe its event: "1" for each row that has it, up to two
	eventOfKey     = "h" // + a record's key: its first row's event, a zero, and that row's parentEventID
	strayKey       = "t" // + a list's key: that list with its strays (literal.go), if it has any
	strayMarkKey   = "m" // + a list's key: "1" if it has strays
	withEventsKey  = "f" // + a list's key: that list with the eventIDs that an occurrence core's rows lose, if any does
	seenKey        = "s" // + id: how often it has come up
	eventNumberKey = "a" // the numberIndex of eventIDs
	eventIDKey     = "d" // + eventID: "1" if the table of events has it
	linkNumberKey  = "b" // that of events' links
	keyNumberKey   = "c" // that of records' keys
	literalKey     = "w" // + any of those: the same, for the join of the literal reading
)

// A join streams a data set's occurrences in file order, each completed by
// lookups in its other tables, which are loaded into scratch first.
type join struct {
	lostEvents bool // see withEventsKey
	dataset
	scratch  scratch.Keyspace
	sum      *Summary
	oldest   bool // rows are to have their oldest form too
	update   bool // the rows are to update records
	corrects bool // as in Options
	whole    bool // the occurrences have all their fields, as an export's do, and inherit none

	outliner *outliner
	// parentsApart says, of parents that are mere digits and of the others, that they are another series than the events.
	parentsApart map[bool]bool

	// literal joins the literal reading of the same tables. It is loaded only if that can give other results.
	literal *join
	differs bool // some row of the other tables, or some key, is respelt
	loaded  bool
	strays  bool // some list has them

	lineage   []event // of the last occurrence, which the next usually shares
	lineageOf string
	higher    higherEvents
	added     [1 << 12]int // to the lists whose keys hash alike, since one of them was measured
}

type event struct {
	link   string
	fields object.Object
}

func newJoin(d dataset, o Options, memory *scratch.Map, sum *Summary) *join {
	oldest := o.marked && o.namesADate() && d.events != nil
	return &join{
		dataset: d.respelt(o.Spelling, o.update), scratch: scratch.Keyspace{Map: memory, Prefix: ""}, sum: sum, oldest: oldest,
		update: o.update, corrects: o.corrects, whole: o.update && d.exported, differs: slices.ContainsFunc(d.extensions, extension.hasRecords),
		literal: &join{dataset: d, scratch: scratch.Keyspace{Map: memory, Prefix: literalKey}, sum: new(Summary), oldest: oldest},
	}
}

// run calls emit with every occurrence, and orphan, unless it is nil, with
// every event that has no occurrence under it.
func (j *join) run(emit, orphan func(row) error) error {
	if err := j.load(); err != nil {
		return err
	}
	err := j.occurrences.each(j.sum, func(r row) error {
		if j.events == nil && r.fields.Has("eventID") && !r.fields.Has("eventDate") && !r.fields.Has("decimalLatitude") {
			j.sum.noteAt(eventsElsewhere, r.at, "", "")
		}
		if j.events == nil && len(j.extensions) == 0 {
			return emit(r)
		}
		if err := j.bothReadings(&r, (*join).completeOccurrence); err != nil {
			return err
		}
		if j.events != nil && !j.occurrenceCore && (len(j.lineage) == 0 || j.lineage[0].fields == nil) {
			j.sum.noteAt(unknownEvent, r.at, "eventID", j.lineageOf)
		}
		if !j.exported {
			r.takeAcceptedName(j.sum)
		}
		if j.whole {
			r.higherEvents = ""
			if err := j.checkEventValues(&r); err != nil {
				return err
			}
		}
		return emit(r)
	})
	if err == nil && j.exported && !j.whole && j.events != nil {
		err = j.events.each(new(Summary), func(r row) error { return j.restoreEventRecord(r, emit) })
	}
	if err != nil {
		return err
	}
	return j.sweep(orphan)
}

// restoreEventRecord emits the record that an exported event stands for, if any.
func (j *join) restoreEventRecord(r row, emit func(row) error) error {
	id := r.fields.Get(terms.EventRecordField)
	if id == "" {
		return nil
	} else if err := j.bothReadings(&r, (*join).completeEvent); err != nil {
		return err
	}
	for each := &r; each != nil; each = each.literal {
		each.fields = each.fields.Without(terms.EventRecordField).Set(terms.IDField, id).Set("basisOfRecord", `"Event"`)
	}
	return emit(r)
}

// bothReadings completes a row, and its literal reading.
func (j *join) bothReadings(r *row, complete func(*join, *row) error) (err error) {
	r.keepLiteral()
	j.relink(r, false)
	literal := j
	if j.differs || j.keyDiffers(*r) {
		literal = j.literal
	}
	if !literal.loaded {
		err = literal.load()
	}
	if err == nil {
		err = complete(literal, r.literal)
	}
	err = cmp.Or(err, complete(j, r))
	r.higherEvents = j.eventsAbove(*r)
	j.outliner.noteRecord(r.fields, j.lineage)
	return err
}

func (j *join) keyDiffers(r row) bool {
	return r.literal != nil && (r.link != r.literal.link || r.fields.Get("eventID") != r.literal.fields.Get("eventID") ||
		r.fields.Get(terms.IDField) != r.literal.fields.Get(terms.IDField))
}

func (j *join) completeOccurrence(r *row) error {
	owner, event := j.keyOf(*r)
	if len(j.extensions) > 0 && j.times(owner) > 1 {
		owner = inEvent(owner, event)
	}
	if j.occurrenceCore {
		event = ""
	}
	return j.complete(r, ownedByRecord+owner, event)
}

func (j *join) completeEvent(r *row) error {
	r.link = eventLink(*r)
	return j.complete(r, ownedByRecord, r.link)
}

func eventLink(r row) string { return cmp.Or(r.link, r.fields.Text("eventID")) }

// keyOf returns what names the record that a row is or is about, and the row's event. Either may be empty.
func (j *join) keyOf(r row) (key, event string) {
	if j.occurrenceCore {
		return cmp.Or(r.link, r.fields.Text(terms.IDField)), r.fields.Text("eventID")
	}
	return r.fields.Text(terms.IDField), eventLink(r)
}

// inEvent makes a key for one of several occurrences with the same id, as when each haul numbers its own.
func inEvent(key, event string) string { return key + "\x00" + event }

func (j *join) times(key string) int { return len(j.scratch.Get(timesKey + key)) }

// countKeys finds the ids that repeat.
func (j *join) countKeys(r row) error {
	j.relink(&r, false)
	j.differs = j.differs || j.keyDiffers(r)
	if key, event := j.keyOf(r); key != "" {
		j.numbers(keyNumberKey).addRow(r, terms.IDField, key)
		if j.events == nil {
			j.numbers(eventNumberKey).addRow(r, "eventID", event)
		}
		if event != "" && j.times(key) == 0 {
			j.scratch.Append(eventOfKey+key, event+"\x00"+r.fields.Text("parentEventID"))
		}
		for _, key := range []string{key, inEvent(key, event)} {
			if j.times(key) < 2 {
				j.scratch.Append(timesKey+key, "1")
			}
		}
	}
	return j.scratch.Err
}

func (j *join) load() error {
	if j.loaded = true; j.events != nil && j.literal != nil {
		if err := j.numberEvents(); err != nil {
			return err
		}
	}
	if len(j.extensions) > 0 {
		if err := j.occurrences.each(new(Summary), j.countKeys); err != nil {
			return err
		}
	}
	if j.events != nil {
		if err := j.events.each(j.sum, j.loadEvent); err != nil {
			return err
		}
	}
	for i, x := range j.extensions {
		if err := x.table.each(j.sum, func(r row) error { return j.loadItem(i, r) }); err != nil {
			return err
		}
	}
	return nil
}

func (j *join) loadEvent(r row) error {
	j.relink(&r, false)
	j.differs = j.differs || r.literal != nil
	link := eventLink(r)
	if link == "" {
		return nil // for sweep to report
	}
	if j.scratch.Get(eventKey+link) != "" {
		j.sum.noteAt(repeatedEvent, r.at, "eventID", link)
		return nil
	}
	j.outliner.noteEvent(r.fields)
	j.scratch.Append(eventKey+link, string(r.fields.AppendJSON(nil)))
	if id := r.fields.Text("eventID"); id != "" && id != link && j.scratch.Get(eventLinkKey+id) == "" {
		j.scratch.Append(eventLinkKey+id, link)
	}
	return j.scratch.Err
}

// liesUnder reports whether an event is another, or one of its descendants.
func (j *join) liesUnder(link, ancestor string) bool {
	for n := 0; n < terms.MaxGenerations && link != "" && link != ancestor; n++ {
		text := j.scratch.Get(eventKey + link)
		if text == "" {
			break
		}
		parent := j.linkOf(object.Parse(object.Object{}, text).Text("parentEventID"))
		if parent == link {
			break
		}
		link = parent
	}
	return link == ancestor
}

func (j *join) linkOf(eventID string) string {
	return cmp.Or(j.scratch.Get(eventLinkKey+eventID), eventID)
}

// complete adds what the row inherits from the event at link and its
// ancestors, and the extensions' rows that belong to owner or to any of those.
func (j *join) complete(r *row, owner, link string) error {
	if err := j.trace(link, r.at); err != nil {
		return err
	}
	if r.literal == nil {
		r.joinForID(j.lineage, j.oldest)
	} else if !j.whole {
		r.inheritFrom(j.lineage, j.sum)
	}
	owners := []string{owner}
	for generation, e := range j.lineage {
		if !j.whole && r.literal == nil {
			r.fields = inheritLiterally(r.fields, e.fields, generation > 0, terms.WholeNumber)
		}
		owners = append(owners, ownedByEvent+e.link)
	}
	size := 0
	for i, x := range j.extensions {
		var rows strings.Builder
		for _, o := range owners {
			n, _ := rows.WriteString(j.scratch.Get(list(i, o)))
			if size += n; size > rawtable.MaxRow {
				return rawtable.TooLarge(r.at)
			}
		}
		if j.strays && r.literal == nil {
			j.noteStrays(r, i, owner, rows.String())
		}
		items := rows.String()
		if j.lostEvents && r.literal != nil {
			j.noteLostEvents(r, i, owner, items)
		}
		if j.exported {
			items = terms.WithoutOthers(items, r.fields.Text(terms.LabelsField))
		}
		if items != "" && j.update && !j.exported && x.field == terms.MeasurementsField {
			if err := r.updateMeasurements("["+strings.TrimSuffix(items, ",")+"]", j.corrects); err != nil {
				return err
			}
		} else if items != "" {
			r.fields = extend(r.fields, x.field, strings.TrimSuffix(items, ","))
		}
	}
	if j.exported {
		r.fields = r.fields.Without(terms.LabelsField)
	}
	if len(j.extensions) > 0 {
		j.use(owner)
	}
	return j.scratch.Err
}

// extend adds items to the list in a field. A value there that isn't a list
// becomes its first item.
func extend(o object.Object, name, items string) object.Object {
	old := o.Get(name)
	if strings.HasPrefix(old, "[") {
		old = old[1 : len(old)-1]
	}
	if old != "" {
		old += ","
	}
	return o.Set(name, "["+old+items+"]")
}

func (j *join) use(owner string) {
	if !j.used(owner) {
		j.scratch.Append(usedKey+owner, "1")
	}
}

func (j *join) used(owner string) bool { return j.scratch.Get(usedKey+owner) != "" }

// trace sets the lineage: the event at link, then its ancestors.
func (j *join) trace(link string, at rawtable.Place) error {
	if link == j.lineageOf {
		return nil
	}
	j.lineage, j.lineageOf = j.lineage[:0], link
	for size := 0; link != ""; {
		if len(j.lineage) == terms.MaxGenerations {
			return op.BadInput("%v: the parentEventID of event %q leads round in a circle", at, link)
		}
		e := event{link: link}
		if text := j.scratch.Get(eventKey + link); text != "" {
			if size += len(text); size > rawtable.MaxRow {
				return rawtable.TooLarge(at)
			}
			e.fields = object.Parse(object.Object{}, text)
		}
		j.lineage = append(j.lineage, e)
		j.use(ownedByEvent + link)
		if link = j.linkOf(e.fields.Text("parentEventID")); link == e.link {
			break // some publishers mark the top event as its own parent
		}
	}
	return nil
}

// sweep reads the other tables again, to account for the rows that no record took.
func (j *join) sweep(orphan func(row) error) error {
	noted := new(Summary)                 // their oddities were noted while loading
	if j.events != nil && orphan != nil { // first, as an event that becomes a record uses its ancestors
		err := j.events.each(noted, func(r row) error {
			if link := eventLink(r); !j.used(ownedByEvent + link) {
				j.scratch.Set(orphanKey+link, "1")
			}
			return j.scratch.Err
		})
		if err != nil {
			return err
		}
	}
	if j.events != nil {
		err := j.events.each(noted, func(r row) error {
			link := eventLink(r)
			j.noteUnknownParent(&r)
			if link != "" && j.used(ownedByEvent+link) && j.scratch.Get(orphanKey+link) != "1" {
				return nil
			}
			if orphan == nil || link == "" {
				j.sum.noteAt(unusedEvent, r.at, "eventID", link)
				return nil
			}
			j.scratch.Set(orphanKey+link, "0")
			if err := j.bothReadings(&r, (*join).completeEvent); err != nil {
				return err
			}
			return orphan(r)
		})
		if err != nil {
			return err
		}
	}
	for _, x := range j.extensions {
		err := x.table.each(noted, func(r row) error {
			j.relink(&r, true)
			if owner, _ := j.ownerOf(r); owner == "" || !j.used(owner) {
				j.sum.noteAt(unusedRow, r.at, "", "")
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return j.scratch.Err
}
