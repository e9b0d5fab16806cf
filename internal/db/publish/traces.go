package publish

import (
	"bytes"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// A reader of the public history can tie a generalized record to an exact one, if either came in the place of the other:
// by its id, by its event, or by its cell and day. traces finds those from the public atlas itself.
type traces struct {
	hasher *hasher
	cells  []int32 // the sizes that generalized records have had
	byKey  map[key]trace
}

// A trace has the cells of the public records with one key.
type trace struct {
	ever, now, next int32 // the largest: in the history, before this publication, and after it
	least           int32 // before it, plus 1; so 0 if none has the key
}

// each passes f the keys of a public record.
func (t *traces) each(id, fields []byte, f func(kind byte, at key)) {
	s, cell := stateOf(fields), cellOfPublic(id, fields)
	if !bytes.HasPrefix(id, []byte(hashedPrefix)) {
		id = t.hasher.recordID(id)
	}
	f(aPublicID, keyOf(aPublicID, xxh3.Hash(id), 0))
	if event := s.Lookup(eventField); !index.IsBlank(event) {
		if !bytes.HasPrefix(event.Bytes, []byte(hashedPrefix)) {
			event = t.hasher.events(event, nil)
		}
		f(underEvent, keyOf(aPublicID, xxh3.Hash(event.Bytes), 0))
	}
	lon, lat, placed := index.Microdegrees(s)
	if !placed {
		return
	}
	_, _, _, date := s.Indexed()
	day := xxh3.HashString(daysAsWritten(date))
	for _, size := range t.cells {
		if cell == 0 || cell == size {
			west, _ := edges(microdegrees(lon), microdegrees(size), maxLongitude)
			south, _ := edges(microdegrees(lat), microdegrees(size), maxLatitude)
			f(aCellOnDay, keyOf(aCellOnDay, point{int64(west), int64(south)}.key(aSquare)^key(size), day))
		}
	}
}

var eventField = record.NameOf("eventID")

// note changes the traces of a generalized record, and those that an exact one shares with such.
func (t *traces) note(id, fields []byte, change func(tr *trace, cell int32)) {
	cell := cellOfPublic(id, fields)
	if cell > 0 && !slices.Contains(t.cells, cell) {
		t.cells = append(t.cells, cell)
	} else if cell == 0 && len(t.byKey) == 0 {
		return
	}
	t.each(id, fields, func(_ byte, at key) {
		if tr, known := t.byKey[at]; known || cell > 0 {
			change(&tr, cell)
			t.byKey[at] = tr
		}
	})
}

func (t *traces) noteFormer(id, fields []byte) {
	if cellOfPublic(id, fields) > 0 {
		t.note(id, fields, func(tr *trace, cell int32) { tr.ever = max(tr.ever, cell) })
	}
}

func (t *traces) noteCurrent(id, fields []byte) {
	t.note(id, fields, func(tr *trace, cell int32) {
		if tr.ever, tr.now = max(tr.ever, cell), max(tr.now, cell); tr.least == 0 || cell < tr.least {
			tr.least = cell + 1
		}
	})
}

func (t *traces) noteNext(id, fields []byte) {
	t.note(id, fields, func(tr *trace, cell int32) { tr.next = max(tr.next, cell) })
}

// releases reports whether a record that is to be written is the first to be more precise than a generalized one was.
func (t *traces) releases(id, fields []byte) (found bool) {
	if len(t.byKey) == 0 {
		return false
	}
	cell := cellOfPublic(id, fields)
	t.each(id, fields, func(kind byte, at key) {
		tr := t.byKey[at]
		isFirst := tr.ever > cell && (tr.least == 0 || tr.least-1 > cell)
		found = found || isFirst && (kind == aPublicID || tr.next <= cell)
	})
	return found
}

func (tr trace) isNew() bool { return tr.next > tr.now }

// haveNew reports whether the publication generalizes anything further than the public atlas does already.
func (t *traces) haveNew() bool {
	for tr := range maps.Values(t.byKey) {
		if tr.isNew() {
			return true
		}
	}
	return false
}

// pointAt reports whether new generalized records lead to a more exact one of the history: as they take its place, or as it
// is of their occasion.
func (t *traces) pointAt(id, fields []byte, isOfOccasion func() bool) (found bool) {
	cell := cellOfPublic(id, fields)
	t.each(id, fields, func(kind byte, at key) {
		found = found || t.byKey[at].isNew() && t.byKey[at].next > cell && (kind != aCellOnDay || isOfOccasion())
	})
	return found
}
