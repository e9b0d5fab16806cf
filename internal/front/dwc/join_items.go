package dwc

import (
	"cmp"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
)

// loadItem adds a row of an extension to its owner's list. One that has no owner is left for sweep to report.
func (j *join) loadItem(extension int, r row) error {
	if j.extensions[extension].hasRecords() && r.fields.Has(terms.IDField) {
		return nil
	}
	j.relink(&r, true)
	j.differs = j.differs || r.literal != nil
	owner, err := j.ownerOf(r)
	key, _ := j.keyOf(r)
	if err != nil || owner == "" && key == "" {
		return err
	}
	withEvent := ""
	if link, ok := strings.CutPrefix(owner, ownedByEvent); ok && !r.fields.Has("eventID") {
		r.fields = r.fields.Set("eventID", object.Quoted(link)) // says that the row is about more than this record
	} else if !ok && owner != "" && j.wouldPassForEvents(r) {
		if j.occurrenceCore {
			withEvent = string(slices.Clone(r.fields).Without(terms.IDField).AppendJSON(nil)) + ","
		}
		r.fields, j.differs = r.fields.Without("eventID"), true
	} else if !ok && r.fields.Has("eventID") && (j.exported && r.fields.Has(terms.IDField) || !j.exported && j.occurrenceCore) {
		j.outliner.noteMixed(j.extensions[extension].field)
	}
	item := string(r.fields.Without(terms.IDField).AppendJSON(nil)) + ","
	if owner == "" {
		j.addStray(list(extension, ownedByRecord+key), item)
		return j.scratch.Err
	} else if j.strays && j.scratch.Get(strayMarkKey+list(extension, owner)) != "" {
		j.addStray(list(extension, owner), item)
	}
	j.addWithEvent(list(extension, owner), item, withEvent)
	return j.addToList(list(extension, owner), item, r.at)
}

// addWithEvent adds a row to the version of a list that builds of protocol 14 made, once that differs.
func (j *join) addWithEvent(list, item, withEvent string) {
	if started := j.lostEvents && j.scratch.Get(withEventsKey+"?"+list) != ""; started {
		j.scratch.Append(withEventsKey+list, cmp.Or(withEvent, item))
	} else if withEvent != "" {
		j.lostEvents = true
		j.scratch.Set(withEventsKey+"?"+list, "1")
		j.scratch.Append(withEventsKey+list, j.scratch.Get(list)+withEvent)
	}
}

// noteLostEvents notes what those builds made of a row's list, before it gets the items of its owner and its events.
func (j *join) noteLostEvents(r *row, extension int, owner, items string) {
	own, name := list(extension, owner), j.extensions[extension].field
	if with := j.scratch.Get(withEventsKey + own); with != "" && len(with) <= maxRecord {
		items = strings.TrimSuffix(with+strings.TrimPrefix(items, j.scratch.Get(own)), ",")
		r.lastReading = append(r.lastReading, extend(object.Object{{Name: name, Value: r.fields.Get(name)}}, name, items)...)
	}
}

// wouldPassForEvents reports whether a row about one record names an event of that record's, as in a list only the rows
// about events do. An export's rows are as their records had them.
func (j *join) wouldPassForEvents(r row) bool {
	if j.literal == nil || j.exported || !r.fields.Has("eventID") {
		return false
	}
	key, event := j.keyOf(r)
	own, parent, _ := strings.Cut(j.scratch.Get(eventOfKey+key), "\x00")
	if j.times(key) > 1 {
		own, parent = event, ""
	}
	named := j.linkOf(r.fields.Text("eventID"))
	return terms.SameEvent(own, named) || j.liesUnder(own, named) || j.liesUnder(j.linkOf(parent), named)
}

// addToList refuses a list that no record could hold. To look at its length each time would take quadratic time.
func (j *join) addToList(key, item string, at rawtable.Place) error {
	j.scratch.Append(key, item)
	added := &j.added[crc32.ChecksumIEEE([]byte(key))%uint32(len(j.added))]
	if *added += len(item); *added > rawtable.MaxCell {
		if *added = 0; len(j.scratch.Get(key)) > rawtable.MaxCell {
			return rawtable.TooLarge(at)
		}
	}
	return j.scratch.Err
}

func list(extension int, owner string) string { return listKey + strconv.Itoa(extension) + owner }

// ownerOf says whom an extension's row belongs to, or "" if to nobody.
func (j *join) ownerOf(r row) (string, error) {
	switch key, event := j.keyOf(r); {
	case key != "" && j.times(key) < 2:
		if linked := j.occurrenceCore && r.link != ""; !linked && !j.mayBeOf(key, event) {
			return "", nil
		}
		return ownedByRecord + key, nil
	case key != "" && j.times(inEvent(key, event)) == 1:
		return ownedByRecord + inEvent(key, event), nil
	case key != "":
		return "", op.BadInput("%v: several occurrences have the id %q, and no eventID says which this row is about; give each an id of its own", r.at, object.Clip(key, 80))
	case event != "":
		return ownedByEvent + event, nil
	}
	return "", nil
}

// mayBeOf reports whether the only occurrence with a key can be the one that a row of an event means.
// If neither's event lies under the other's, the row is about another with that key, which the file lacks.
func (j *join) mayBeOf(key, event string) bool {
	if event == "" || j.times(inEvent(key, event)) > 0 {
		return true
	}
	own, parent, _ := strings.Cut(j.scratch.Get(eventOfKey+key), "\x00")
	return own == "" || terms.SameEvent(own, event) || j.liesUnder(own, event) || j.liesUnder(j.linkOf(parent), event) || j.liesUnder(event, own)
}
