package export

import (
	"cmp"
	"maps"
	"net/url"
	"slices"
	"strings"

	"tidewater/internal/front/object"
	"tidewater/internal/front/scratch"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/record"
)

// A catalogue says which tables an archive may have, and what their columns' addresses are. It goes by the outlines of
// an answer's imports, and else by the registered extensions. It is safe for concurrent use.
type catalogue struct {
	extensions []*terms.ExtensionType                     // in the order of their tables
	declared   map[string][]*terms.ExtensionType          // by the records' field for their rows
	terms      map[*terms.ExtensionType]map[string]string // as in a tableOutline

	ofEvents              map[string]bool     // the lists in which each row that names an event is known to be about that
	eventFields, repeated map[string]bool     // as in an outline
	eventGroups           [object.Groups]bool // of those fields
}

// newCatalogue reads some outlines, of which the newest comes first. It passes their events on.
func newCatalogue(outlines [][]byte, events *outlinedEvents) *catalogue {
	c := &catalogue{
		declared: map[string][]*terms.ExtensionType{}, terms: map[*terms.ExtensionType]map[string]string{},
		ofEvents: map[string]bool{}, eventFields: map[string]bool{}, repeated: map[string]bool{},
	}
	lacking := false
	for _, packed := range outlines {
		o := terms.UnpackOutline(packed)
		lacking = lacking || len(o.Tables) == 0
		c.add(o)
		events.add(o)
	}
	if lacking {
		clear(c.ofEvents)
	}
	if lacking || len(c.eventFields) == 0 {
		maps.Copy(c.eventFields, terms.EventTerms())
	}
	for name := range c.eventFields {
		g, _ := object.GroupOf(name)
		c.eventGroups[g], c.eventFields[name] = g != object.NoGroup, terms.HandsDown(name, false)
	}
	for _, x := range terms.ExtensionTypes {
		c.extensions = appendNew(c.extensions, x)
	}
	return c
}

func appendNew(list []*terms.ExtensionType, x *terms.ExtensionType) []*terms.ExtensionType {
	if slices.Contains(list, x) {
		return list
	}
	return append(list, x)
}

func (c *catalogue) add(o terms.Outline) {
	for _, name := range o.EventFields {
		c.eventFields[name] = true
	}
	for _, name := range o.Repeated {
		c.repeated[name] = true
	}
	for _, t := range o.Tables {
		sure, met := c.ofEvents[t.List]
		c.ofEvents[t.List] = !t.Mixed && (sure || !met)
		if !terms.IsAddress(t.RowType) && terms.TypeOfList(t.List, nil) != nil {
			continue
		}
		x := c.typeOf(t)
		if c.terms[x] == nil {
			c.terms[x] = map[string]string{}
		}
		for _, term := range t.Terms {
			c.terms[x][term[0]] = cmp.Or(c.terms[x][term[0]], term[1])
		}
		if t.List != "" {
			c.extensions, c.declared[t.List] = appendNew(c.extensions, x), appendNew(c.declared[t.List], x)
		}
	}
}

// typeOf returns the one table that all with the same row type become.
func (c *catalogue) typeOf(t terms.TableOutline) *terms.ExtensionType {
	known := []*terms.ExtensionType{terms.EventType, terms.OccurrenceType}
	if t.List != "" {
		known = slices.Concat(c.extensions, terms.ExtensionTypes)
	}
	if t.List == terms.MeasurementsField {
		return terms.MeasurementsType // the only kind that can name an occurrence
	} else if !terms.IsAddress(t.RowType) {
		t.RowType = terms.OwnSpace + url.QueryEscape(t.List)
	}
	if at := slices.IndexFunc(known, func(x *terms.ExtensionType) bool { return x.RowType == t.RowType }); at >= 0 {
		return known[at]
	}
	file := notInFileNames().ReplaceAllString(strings.ToLower(terms.LocalName(t.RowType)), "")
	return &terms.ExtensionType{RowType: t.RowType, File: cmp.Or(file[:min(len(file), 60)], "extension")}
}

var notInFileNames = object.LazyRegexp(`[^a-z0-9]`)

func (c *catalogue) isList(field string) bool {
	return c.declared[field] != nil || terms.TypeOfList(field, nil) != nil
}

// appendLists sorts a record's list into tables. It may be of several, as both kinds of multimedia have one field.
func (c *catalogue) appendLists(lists []itemList, name string, rows []object.Object) []itemList {
	declared, usual := c.declared[name], terms.TypeOfList(name, rows)
	if usual == nil {
		usual = declared[0]
	}
	if len(declared) == 0 || len(declared) == 1 && declared[0] == usual {
		return append(lists, itemList{name, usual, rows})
	}
	for i, row := range rows {
		lists = append(lists, itemList{name, cmp.Or(c.narrowest(declared, row), usual), rows[i : i+1]})
	}
	return lists
}

// narrowest returns the table with the fewest columns of those that had all of a row's, or nil.
func (c *catalogue) narrowest(tables []*terms.ExtensionType, row object.Object) (best *terms.ExtensionType) {
	for _, x := range tables {
		fits := !slices.ContainsFunc(row, func(f object.Field) bool { return !c.had(x, f.Name) && f.Name != "eventID" })
		if fits && (best == nil || len(c.terms[x]) < len(c.terms[best])) {
			best = x
		}
	}
	return best
}

// had reports whether an imported table had a column.
func (c *catalogue) had(x *terms.ExtensionType, name string) bool {
	_, ok := c.terms[x][name]
	return ok
}

// termOf is that of an extensionType, for a column whose address no outline has. A standard field of events and
// occurrences always has the standard's address, as records of any source share that column.
func (c *catalogue) termOf(x *terms.ExtensionType, name string, hasText bool) string {
	standard := (x == terms.EventType || x == terms.OccurrenceType) && terms.ByName()[name].Name == name
	if term := c.terms[x][name]; term != "" && !standard {
		return term
	}
	return x.TermOf(name, hasText)
}

// addTwins gives a table with a column such as type_2 the column type too, or an import would give the first that name.
func (c *catalogue) addTwins(x *terms.ExtensionType, columns schema) {
	numbered := map[string]bool{}
	for name := range columns {
		if term := c.terms[x][name]; term != "" && terms.LocalName(term) != name {
			numbered[terms.LocalName(term)] = true
		}
	}
	for name, term := range c.terms[x] {
		if term != "" && numbered[terms.LocalName(term)] {
			columns[name] |= 0
		}
	}
}

// outlinedEvents has the events of some outlines. Records may have been corrected since, so it gives only those of an
// event's fields that the records under it bear out. It is for one goroutine at a time.
type outlinedEvents struct {
	memory *scratch.Map
	fields []string                 // that the answer is confined to, if any
	recent map[string]*eventOnTrial // what memory has of some events
}

// The prefixes of its keys in memory. An event's id follows, as JSON.
const (
	outlinedKey = "l" // its row, a zero, its basis, a zero, and its data set; or disputed
	unmetKey    = "u" // the part of its basis that no record has had yet

	disputed = "-"
)

type eventOnTrial struct{ row, unmet object.Object }

// add keeps the first row that it meets of each event, and none if another data set has another.
func (e *outlinedEvents) add(o terms.Outline) {
	for _, event := range o.Events {
		if !record.ValidJSON(event.Row) || !record.ValidJSON(event.Basis) {
			continue
		}
		key, row := outlinedKey+object.Quoted(strings.TrimSpace(event.ID)), event.Row+"\x00"
		if known := e.memory.Get(key); known == "" {
			e.memory.Set(key, row+event.Basis+"\x00"+o.Dataset)
		} else if !strings.HasPrefix(known, row) && !strings.HasSuffix(known, "\x00"+o.Dataset) {
			e.memory.Set(key, disputed)
		}
		if e.recent == nil {
			e.recent = map[string]*eventOnTrial{}
		}
	}
}

// get returns nil if no outline has the event.
func (e *outlinedEvents) get(event string) *eventOnTrial {
	const maxRecent = 256
	t, known := e.recent[event]
	if known || e.recent == nil {
		return t
	} else if len(e.recent) == maxRecent {
		clear(e.recent)
	}
	if parts := strings.SplitN(e.memory.Get(outlinedKey+event), "\x00", 3); len(parts) == 3 {
		t = &eventOnTrial{object.Parse(nil, parts[0]), object.Parse(nil, cmp.Or(e.memory.Get(unmetKey+event), parts[1]))}
	}
	e.recent[event] = t
	return t
}

// compare takes in a record under an event.
func (e *outlinedEvents) compare(event string, record object.Object) {
	t := e.get(event)
	if t == nil {
		return
	}
	shown, unmet := record.Values(), len(t.unmet)
	if t.unmet = slices.DeleteFunc(t.unmet, func(f object.Field) bool { return shown(f.Name) == f.Value }); len(t.unmet) < unmet {
		e.memory.Set(unmetKey+event, string(t.unmet.AppendJSON(nil)))
	}
}

// rowOf returns what stands of an event's outline, once all records are compared.
func (e *outlinedEvents) rowOf(event string) (row object.Object, found bool) {
	t := e.get(event)
	if t == nil {
		return nil, false
	}
	var stale [object.Groups]bool
	for _, f := range t.unmet {
		g, _ := object.GroupOf(f.Name)
		stale[g] = g != object.NoGroup
	}
	return t.row.WithoutWholes(func(name string) bool {
		g, _ := object.GroupOf(name)
		return stale[g] || t.unmet.Has(name) || len(e.fields) > 0 && t.row.Has(name) && !slices.Contains(e.fields, name)
	}), true
}
