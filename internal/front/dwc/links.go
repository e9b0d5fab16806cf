package dwc

import (
	"cmp"
	"strconv"
	"strings"

	"tidewater/internal/front/object"
	"tidewater/internal/front/scratch"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/spelling"
)

// Programs respell ids that are numbers, and not alike in each column: pandas writes 7.0 where some cell is empty, a
// spreadsheet drops the zeros of 007, and R writes 1e+05. So a link that matches no id as it is written matches the only
// one that is the same whole number.

var respeltNumberID = object.LazyRegexp(`^(\d+)(?:\.(\d+)|,00?)?(?:[eE]\+(\d\d))?$`)

// numberOfID returns the digits of the whole number that an id spells, or "".
func numberOfID(id string) string {
	if id = strings.TrimSpace(id); id == "" || strings.Trim(id, "0123456789.,eE+") != "" {
		return ""
	}
	m := respeltNumberID().FindStringSubmatch(id)
	if m == nil {
		return ""
	}
	shift, _ := strconv.Atoi(m[3])
	fraction := strings.TrimRight(m[2], "0")
	if len(fraction) > shift || fraction != "" && len(fraction) < shift && strings.Contains(id, "E") { // a spreadsheet's is rounded
		return ""
	}
	return cmp.Or(strings.TrimLeft(m[1]+fraction+strings.Repeat("0", shift-len(fraction)), "0"), "0")
}

// A numberIndex finds ids by their numbers.
type numberIndex struct{ scratch.Keyspace }

const severalIDs = "-"

func (x numberIndex) add(id string) { x.addAs(id, id) }

// addAs adds an id under the number that another text spells.
func (x numberIndex) addAs(id, number string) {
	if n := numberOfID(number); n == "" {
	} else if known := x.Get(n); known == "" {
		x.Set(n, id)
	} else if known != id {
		x.Set(n, severalIDs)
	}
}

// find returns the only id with a link's number, or else the link.
func (x numberIndex) find(link string) string { return cmp.Or(x.only(link), link) }

func (x numberIndex) only(link string) string {
	if n := numberOfID(link); n != "" && x.Get(n) != severalIDs {
		return x.Get(n)
	}
	return ""
}

// addRow adds a row's id, also under the number that a workbook stores for it.
func (x numberIndex) addRow(r row, name, id string) {
	if x.add(id); r.asLiteral().fields.Text(name) != r.fields.Text(name) {
		x.addAs(id, r.literal.fields.Text(name))
	}
}

// numbers returns the index under one of the join's prefixes.
func (j *join) numbers(prefix string) numberIndex {
	return numberIndex{scratch.Keyspace{Map: j.scratch.Map, Prefix: j.scratch.Prefix + prefix}}
}

// relink spells a row's links to events as those spell their ids. With isItem, it does the same for that to an occurrence.
func (j *join) relink(r *row, isItem bool) {
	if j.literal == nil || j.events == nil && !isItem { // without a table of events, the occurrences name them
		return
	}
	respell := func(name, prefix string) {
		link := r.fields.Text(name)
		id := j.numbers(prefix).find(link)
		if stored := r.asLiteral().fields.Text(name); stored != link && !j.leadsSomewhere(name, id) {
			id = cmp.Or(j.numbers(prefix).only(stored), id) // a workbook shows 1 as H001, and the other table doesn't
		}
		if id != link {
			r.keepLiteral()
			r.fields = r.fields.Set(name, object.Quoted(id))
		}
	}
	respell("eventID", eventNumberKey)
	if parent := r.fields.Text("parentEventID"); !j.parentsApart[spelling.Digits(parent)] {
		respell("parentEventID", eventNumberKey)
	}
	core := linkNumberKey
	if isItem && j.occurrenceCore {
		core = keyNumberKey
	} else if isItem {
		respell(terms.IDField, keyNumberKey)
	}
	if link := j.numbers(core).find(r.link); link != r.link {
		r.keepLiteral()
		r.link = link
	}
}

// numberEvents indexes the events' ids, and finds out whether their parents are numbered apart, as cruise 01 is from haul 1.
// They are if one would be its own parent. Where only zeros differ, it is enough that one would still lead nowhere.
func (j *join) numberEvents() error {
	ids, numbered := j.numbers(eventNumberKey), false
	err := j.events.each(new(Summary), func(r row) error {
		id := cmp.Or(r.fields.Text("eventID"), r.link)
		ids.addRow(r, "eventID", id)
		j.scratch.Set(eventIDKey+id, "1")
		j.numbers(linkNumberKey).add(eventLink(r))
		numbered = numbered || numberOfID(r.asLiteral().fields.Text("parentEventID")) != "" || numberOfID(r.fields.Text("parentEventID")) != ""
		return j.scratch.Err
	})
	if err != nil || !numbered {
		return err
	}
	j.parentsApart = map[bool]bool{}
	return j.events.each(new(Summary), func(r row) error {
		written := r.fields.Text("parentEventID")
		j.relink(&r, false)
		parent, digits := r.fields.Text("parentEventID"), spelling.Digits(written)
		if parent != written && parent == r.fields.Text("eventID") || parent != "" && digits && j.scratch.Get(eventIDKey+parent) == "" {
			j.parentsApart[digits] = true
		}
		return j.scratch.Err
	})
}

func (j *join) noteUnknownParent(r *row) {
	j.relink(r, false)
	if parent := r.fields.Text("parentEventID"); parent != "" && j.scratch.Get(eventKey+j.linkOf(parent)) == "" {
		j.sum.noteAt(unknownParent, r.at, "parentEventID", parent)
	}
}

func (j *join) leadsSomewhere(name, link string) bool {
	if name == terms.IDField {
		return j.times(link) > 0
	}
	return j.scratch.Get(eventIDKey+link) != ""
}
