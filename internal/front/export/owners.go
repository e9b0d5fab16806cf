package export

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

// The prefixes of more keys in an eventSurvey's memory.
const (
	itemsKey   = "i" // + event: the label and kind of each row that all its records have
	partialKey = "q" // + the label of any other row: the first record that has it
	provenKey  = "o" // + table + event: present if some row under it names no event
	homeKey    = "h" // + a stray's label: the lineage that all its records share, an event a line
	writerKey  = "w" // + a stray's label: the best claim to write it
	sharedKey  = "k" // + a kind of row: present if two records have the same such row
	variedKey  = "v" // + a kind of row: present if the records of some event differ in those
)

// An eventRow is a record's row, with the event that it names, if any.
type eventRow struct {
	object.Object
	list         *itemList
	event, label string
	stray        bool // its event is not the record's
}

func (r eventRow) kind() string {
	return r.list.table.RowType + r.Get("measurementType") + strconv.FormatBool(r.stray)
}

// under returns a stray as a row of one of its record's events.
func (r eventRow) under(event string) eventRow {
	r.event, r.label = event, "r"+strconv.FormatUint(xxh3.HashString(r.label+event), 36)
	return r
}

// asEvents returns the row that its event writes. A filter may have left only records that were moved, so a stray still
// says whose it was.
func (r eventRow) asEvents() object.Object {
	if r.stray {
		return r.Object
	}
	return r.Without("eventID")
}

func eventRowsOf(lists []itemList, lineage []string) (rows []eventRow) {
	times := map[uint64]uint64{}
	for i, l := range lists {
		for _, row := range l.rows {
			r := eventRow{Object: row, list: &lists[i]}
			if event := eventIDOf(row.Get("eventID")); event != `""` {
				r.stray = !slices.Contains(lineage, event)
				hash := xxh3.Hash(row.AppendJSON([]byte(l.table.RowType)))
				r.event, r.label = event, "r"+strconv.FormatUint(hash+times[hash], 36)
				times[hash]++
			}
			rows = append(rows, r)
		}
	}
	return rows
}

// agreeOnItems compares a record's rows that name an event with those of the other records under it.
func (s *eventSurvey) agreeOnItems(event, id string, rows []eventRow) {
	var own object.Object // each label's kind
	for _, r := range rows {
		if r.stray {
			r = r.under(event)
		}
		if r.event == event {
			own = append(own, object.Field{Name: r.label, Value: object.Quoted(r.kind())})
		} else if !r.Has("eventID") {
			s.note(provenKey + r.list.table.RowType + event)
		}
	}
	text := s.memory.Get(itemsKey + event)
	if text == "" {
		s.memory.Set(itemsKey+event, string(own.AppendJSON(nil)))
		return
	}
	agreed := object.Parse(nil, text)
	s.sortOut(slices.Clone(own), agreed, id)
	if left := s.sortOut(agreed, own, s.memory.Get(firstKey+event)); len(left) < len(agreed) {
		s.memory.Set(itemsKey+event, string(left.AppendJSON(nil)))
	}
}

// noteStrays narrows down the events under which all the records with each of some strays are.
func (s *eventSurvey) noteStrays(rows []eventRow, lineage []string) {
	for _, r := range rows {
		if !r.stray {
			continue
		}
		s.strays = true
		shared, known := lineage, s.memory.Get(homeKey+r.label)
		for len(shared) > 0 && known != "" && !slices.Contains(strings.Split(known, "\n"), shared[0]) {
			shared = shared[1:]
		}
		if text := cmp.Or(strings.Join(shared, "\n"), noParent); text != known {
			s.memory.Set(homeKey+r.label, text)
		}
	}
}

// allHave reports whether all the records under a row's event have it.
func (s *eventSurvey) allHave(r eventRow) bool {
	text := s.get(itemsKey + r.event)
	return text != "" && object.Parse(nil, text).Has(r.label)
}

// The ranks of claims.
const byOne, bySome, byAll = '0', '1', '2'

// claimOf returns a record's claim to write a stray, as a rank and a writer. The best writer is an event whose records all
// have it, the next one with several that do, and the last the record itself.
func (s *eventSurvey) claimOf(r eventRow, id string, lineage []string) string {
	home, _, _ := strings.Cut(s.get(homeKey+r.label), "\n")
	for _, event := range []string{home, lineage[0]} {
		if s.allHave(r.under(event)) {
			return string(byAll) + event
		}
	}
	if r = r.under(lineage[0]); s.get(partialKey+r.label) != id { // so another record there has it too
		return string(bySome) + r.event
	}
	return string(byOne) + id
}

// claimStrays notes a record's claims. All records have been added.
func (s *eventSurvey) claimStrays(record object.Object, lists []itemList) error {
	lineage := lineageOf(record)
	for _, r := range eventRowsOf(lists, lineage) {
		if !r.stray {
			continue
		}
		if claim := s.claimOf(r, record.Get(terms.IDField), lineage); claim > s.memory.Get(writerKey+r.label) {
			s.memory.Set(writerKey+r.label, claim)
		}
	}
	return s.memory.Err
}

// placed returns a stray under the event that is to write it, or under none if its record is. elsewhere says that neither is.
func (s *eventSurvey) placed(stray eventRow, id string, lineage []string) (r eventRow, elsewhere bool) {
	if partial := s.get(partialKey+stray.label) != ""; (partial || s.allHave(stray)) && s.isEvents(stray, false, partial) {
		return stray, true // the records that are still in its event write it
	}
	claim := s.get(writerKey + stray.label)
	if writer := claim[1:]; claim[0] != byOne && slices.Contains(lineage, writer) {
		return stray.under(writer), false
	}
	isCopy := s.ofEvents[stray.list.field] || claim[0] != byOne && s.isEvents(stray.under(claim[1:]), false, claim[0] == bySome)
	stray.event = ""
	return stray, isCopy && claim != string(byOne)+id
}

// sortOut returns those of a record's rows that are among some others too, and notes the rest.
func (s *eventSurvey) sortOut(rows, others object.Object, id string) object.Object {
	kindOf := others.Values()
	return slices.DeleteFunc(rows, func(f object.Field) bool {
		if kindOf(f.Name) != "" {
			s.note(sharedKey + object.Plain(f.Value))
			s.shared = true
			return false
		}
		if s.note(variedKey + object.Plain(f.Value)); s.memory.Get(partialKey+f.Name) == "" {
			s.memory.Set(partialKey+f.Name, id)
		}
		return true
	})
}

// isEvents reports whether a row is a copy of its event's. Any other stays with its record.
func (s *eventSurvey) isEvents(r eventRow, ancestor, partial bool) bool {
	if s.ofEvents[r.list.field] || s.get(provenKey+r.list.table.RowType+r.event) != "" {
		return true
	}
	return !partial && (ancestor || s.get(sharedKey+r.kind()) != "" && s.get(variedKey+r.kind()) == "")
}

// splitItems emits the rows that a record is the first to have. It returns the labels that the record is to list, and
// whether any row is its own.
func (s *eventSurvey) splitItems(record object.Object, lists []itemList, lineage []string, emit rowFunc) (labels []string, owns bool) {
	id := record.Get(terms.IDField)
	for _, r := range eventRowsOf(lists, lineage) {
		holder, elsewhere := "", false
		if r.stray {
			r, elsewhere = s.placed(r, id, lineage)
		}
		if r.event != "" {
			holder = s.get(partialKey + r.label)
		}
		switch {
		case elsewhere:
		case r.event == "" || !s.isEvents(r, r.event != lineage[0] || s.get(recordKey+r.event) != "", holder != ""):
			owns = true
			emit(r.list.table, lineage[0], r.Set(terms.IDField, id))
		case holder != "":
			if labels = append(labels, r.label); holder == id {
				emit(r.list.table, r.event, r.asEvents().Set(terms.LabelField, object.Quoted(r.label)))
			}
		case s.get(firstKey+r.event) == id:
			emit(r.list.table, r.event, r.asEvents())
		}
	}
	return labels, owns
}
