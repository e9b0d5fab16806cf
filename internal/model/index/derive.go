package index

import (
	"bytes"

	"tidewater/internal/model/record"
)

// facts are what the keys of a record are made of.
type facts struct {
	name  []byte // as appendName leaves it; empty if the record has none
	point point
}

// A locator reads records' points. It remembers the last, as an edit seldom moves
// its record, and the records of one event tend to have neighbouring ids. The zero value is ready.
type locator struct {
	known                     bool
	longitude, latitude, date record.Text
	point                     point
}

// remember makes kept a copy of t, and reports whether that changed it.
func remember(kept *record.Text, t record.Text) bool {
	if kept.Equal(t) {
		return false
	}
	kept.Bytes, kept.Quoted = append(kept.Bytes[:0], t.Bytes...), t.Quoted
	return true
}

func (l *locator) locate(longitude, latitude, date record.Text, scratch *textBuffer) point {
	if moved := remember(&l.longitude, longitude); remember(&l.latitude, latitude) || moved || !l.known {
		l.point[where] = missing
		if p, ok := readPosition(longitude, latitude); ok {
			l.point[where] = p.place()
		}
	}
	if remember(&l.date, date) || !l.known {
		l.point[when] = missing
		if t, ok := readInstant(date, scratch); ok {
			l.point[when] = t.tick()
		}
	}
	l.known = true
	return l.point
}

// read takes the facts from s. A record that is not live has none.
func (f *facts) read(s record.State, l *locator) {
	if f.name, f.point = f.name[:0], (point{missing, missing}); !s.Live() {
		return
	}
	name, longitude, latitude, date := s.Indexed()
	var scratch textBuffer
	if name.Quoted {
		f.name = appendName(f.name, name.Unescaped(scratch[:]))
	}
	f.point = l.locate(longitude, latitude, date, &scratch)
}

// A Deriver computes the derived ranges from changes to documents. The zero
// value is ready. Use one per goroutine.
type Deriver struct {
	old, new       facts
	locator        locator
	oldKey, newKey []byte
}

// Changes calls f with each change that the indexes and the conflicts range
// need when a record's state goes from old to new. A nil value removes the key;
// any other is new itself. No key comes twice, and each is valid only during
// its call.
func (d *Deriver) Changes(id []byte, old, new record.State, f func(key, value []byte) error) error {
	return d.Moves(id, old, new, func(oldKey, newKey []byte) error { return Move(oldKey, newKey, new, f) })
}

// Moves calls f, for each of those ranges, with the keys that the old and the new
// state have there. A state that has no entry has an empty key.
func (d *Deriver) Moves(id []byte, old, new record.State, f func(oldKey, newKey []byte) error) error {
	if bytes.Equal(old, new) {
		return nil
	}
	d.old.read(old, &d.locator)
	d.new.read(new, &d.locator)
	for _, l := range [...]*layout{&cellLayout, &speciesLayout, &timeLayout} {
		d.oldKey, d.newKey = d.oldKey[:0], d.newKey[:0]
		if l.holds(&d.old) {
			d.oldKey = l.appendKey(d.oldKey, &d.old, id)
		}
		if l.holds(&d.new) {
			d.newKey = l.appendKey(d.newKey, &d.new, id)
		}
		if err := f(d.oldKey, d.newKey); err != nil {
			return err
		}
	}
	d.oldKey, d.newKey = d.oldKey[:0], d.newKey[:0]
	if old.HasConflict() {
		d.oldKey = conflictsLayout.appendKey(d.oldKey, &d.old, id)
	}
	if new.HasConflict() {
		d.newKey = conflictsLayout.appendKey(d.newKey, &d.new, id)
	}
	return f(d.oldKey, d.newKey)
}

// Stem returns what precedes the id in a live record's key in range r, or nil
// if there is no such key. The result is valid until d is next used.
func (d *Deriver) Stem(r Range, s record.State) []byte {
	l := r.layout()
	if d.new.read(s, &d.locator); l == nil || len(l.parts) > 0 && !l.holds(&d.new) {
		return nil
	}
	d.newKey = l.appendKey(d.newKey[:0], &d.new, nil)
	return d.newKey
}

// Move calls f with the changes that replace oldKey with newKey. Either may be empty.
func Move(oldKey, newKey, value []byte, f func(key, value []byte) error) error {
	if len(oldKey) > 0 && !bytes.Equal(oldKey, newKey) {
		if err := f(oldKey, nil); err != nil {
			return err
		}
	}
	if len(newKey) == 0 {
		return nil
	}
	return f(newKey, value)
}
