package dwc

import (
	"cmp"
	"strconv"
	"strings"
)

// Programs respell ids that are numbers, and not alike in each column: pandas writes 7.0 where some cell is empty, a
// spreadsheet drops the zeros of 007, and R writes 1e+05. So a link that matches no id as it is written matches the only
// one that is the same whole number.

var respeltNumberID = lazyRegexp(`^(\d+)(?:\.(\d+)|,00?)?(?:[eE]\+(\d\d))?$`)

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
type numberIndex struct{ keyspace }

const severalIDs = "-"

func (x numberIndex) add(id string) {
	if n := numberOfID(id); n == "" {
	} else if known := x.get(n); known == "" {
		x.set(n, id)
	} else if known != id {
		x.set(n, severalIDs)
	}
}

// find returns the only id with a link's number, or else the link.
func (x numberIndex) find(link string) string {
	if n := numberOfID(link); n != "" && x.get(n) != severalIDs {
		return cmp.Or(x.get(n), link)
	}
	return link
}

// numbers returns the index under one of the join's prefixes.
func (j *join) numbers(prefix string) numberIndex {
	return numberIndex{keyspace{j.scratch.scratch, j.scratch.prefix + prefix}}
}

// relink spells a row's links to events as those spell their ids. With isItem, it does the same for that to an occurrence.
func (j *join) relink(r *row, isItem bool) {
	if j.literal == nil || j.events == nil && !isItem { // without a table of events, the occurrences name them
		return
	}
	respell := func(name, prefix string) {
		link := r.fields.text(name)
		if id := j.numbers(prefix).find(link); id != link {
			r.keepLiteral()
			r.fields = r.fields.set(name, quoted(id))
		}
	}
	respell("eventID", eventNumberKey)
	respell("parentEventID", eventNumberKey)
	core := linkNumberKey
	if isItem && j.occurrenceCore {
		core = keyNumberKey
	} else if isItem {
		respell(idField, keyNumberKey)
	}
	if link := j.numbers(core).find(r.link); link != r.link {
		r.keepLiteral()
		r.link = link
	}
}

// numberEvent indexes an event's ids.
func (j *join) numberEvent(r row) error {
	j.numbers(eventNumberKey).add(cmp.Or(r.fields.text("eventID"), r.link))
	j.numbers(linkNumberKey).add(eventLink(r))
	return j.scratch.err
}

func (j *join) noteUnknownParent(r *row) {
	j.relink(r, false)
	if parent := r.fields.text("parentEventID"); parent != "" && j.scratch.get(eventKey+j.linkOf(parent)) == "" {
		j.sum.noteAt(unknownParent, r.at, "parentEventID", parent)
	}
}
