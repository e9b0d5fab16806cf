package settle

import (
	"bytes"
	"cmp"
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// EachConflict is State.Conflicts for a crowd, a value at a time: the values of a
// field come together, the one that is shown first. Each is valid during its call.
// In a crowded record, a field that the summary has no room for is a conflict even
// with one value. Its summary takes any displaced value for a conflict, so there may be none.
func (c *Crowd) EachConflict(f func(field string, v record.Value) error) error {
	state, err := c.State()
	if err != nil || !state.HasConflict() {
		return err
	}
	return c.eachConflict(state, f)
}

func (c *Crowd) eachConflict(state record.State, f func(field string, v record.Value) error) error {
	values := valueTable{rows: c.space.NewSet(), crowded: state.Crowded()}
	defer values.rows.Close()
	_, shown := state.Cut()
	for it := record.Iterate(shown); it.Next(); {
		values.lastShown = it.Name
	}
	if err := values.fill(c); err != nil {
		return err
	}
	scout, it := values.rows.Read(nil, nil), values.rows.Read(nil, nil)
	defer scout.Close()
	defer it.Close()
	for more := scout.Next(); more; {
		var field fieldSurvey
		field, more = values.survey(scout)
		if err := field.report(it, f); err != nil {
			return err
		}
	}
	return cmp.Or(scout.Err(), it.Err())
}

// A valueTable has a crowd's values by field. A row's key is one of the kinds below; then, unless it is a mark,
// its field's name with a null and whether it is displaced; and then its share's key. Its value is JSON.
type valueTable struct {
	rows      *extsort.Set
	stamps    *record.Stamps
	absent    record.Absence
	crowded   bool
	lastShown record.Name
}

const (
	liveMark byte = iota
	deletedMark
	fieldValue
)

func (t *valueTable) fill(c *Crowd) (err error) {
	if t.stamps, err = record.Survey(c.Each); err != nil {
		return err
	}
	w := t.rows.NewWriter()
	return cmp.Or(c.Each(func(s record.Share) error { return t.add(w, s) }), w.Close())
}

func (t *valueTable) add(w *extsort.Writer, s record.Share) (err error) {
	if t.stamps.Idle(&s.Source) {
		return nil
	}
	if s = t.stamps.Unyielded(s); s.Mark == record.MarkLive {
		err = w.Add(s.AppendKey([]byte{liveMark}), []byte("false"))
	} else if t.stamps.Deletes(&s.Source) {
		err = w.Add(s.AppendKey([]byte{deletedMark}), []byte("true"))
	}
	var displaced byte
	if t.stamps.Displaces(s.Source) {
		displaced = 1
	}
	t.absent.Add(s.Source, displaced == 1)
	for it := record.Iterate(s.Fields); err == nil && it.Next(); {
		key := append(record.AppendField([]byte{fieldValue}, it.Name, record.Text{}), displaced)
		err = w.Add(s.AppendKey(key), it.Value.AppendJSON(nil))
	}
	return err
}

// readValue takes a row apart. The name of a mark is nil.
func readValue(row *extsort.Iter) (name record.Name, v record.Value) {
	key := row.Key()[1:]
	if row.Key()[0] == fieldValue {
		name, _, key = record.CutField(key)
		v.Displaced, key = key[0] == 1, key[1:]
	}
	source, _ := record.SourceOfKey(key)
	v.JSON, v.Dot, v.Origin = row.Value(), source.Dot, source.Origin
	return name, v
}

// A fieldSurvey is what one pass over a field's rows finds.
type fieldSurvey struct {
	name          string
	rows          int
	differs       bool
	before, after []record.Value // the null that it counts as having, if any, which is shown or isn't
}

// survey reads the rows of the field that scout stands on, and reports whether another follows.
func (t *valueTable) survey(scout *extsort.Iter) (field fieldSurvey, more bool) {
	name, first := readValue(scout)
	name, first.JSON, field.name = bytes.Clone(name), bytes.Clone(first.JSON), record.DeletedField
	var origins []record.Dot
	for more = true; more; field.rows, more = field.rows+1, scout.Next() {
		next, v := readValue(scout)
		if !bytes.Equal(next, name) {
			break
		}
		field.differs, origins = field.differs || !bytes.Equal(v.JSON, first.JSON), append(origins, v.Origin)
	}
	if name == nil {
		return field, more
	}
	if first.Displaced {
		field.before = []record.Value{t.absent.Value}
	} else if null, ok := t.stamps.Omission(name, origins); ok {
		field.after = []record.Value{null}
	}
	field.name = name.String()
	field.differs = field.differs || t.crowded && !first.Displaced && name.Compare(t.lastShown) > 0 ||
		slices.ContainsFunc(slices.Concat(field.before, field.after), func(v record.Value) bool { return !bytes.Equal(v.JSON, first.JSON) })
	return field, more
}

// report reads the field's rows, which come next in it, and passes f its values if they differ.
func (field fieldSurvey) report(it *extsort.Iter, f func(field string, v record.Value) error) (err error) {
	pass := func(values ...record.Value) {
		for _, v := range values {
			if field.differs && err == nil {
				err = f(field.name, v)
			}
		}
	}
	pass(field.before...)
	for i := 0; i < field.rows && err == nil && it.Next(); i++ {
		_, v := readValue(it)
		pass(v)
	}
	pass(field.after...)
	return err
}
