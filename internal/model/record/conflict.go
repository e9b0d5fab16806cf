package record

import "slices"

// A Conflict is a field with differing concurrent values.
type Conflict struct {
	Field  string
	Values []Value // displaced ones and then others, each in the order of their sources: but for DeletedField, the last is shown
}

// A Value is what one commit wrote to a field.
type Value struct {
	JSON   []byte // null if the commit unset the field, or left it out
	Dot    Dot
	Origin Dot
	// Displaced is set if an Import keeps the value from being shown.
	Displaced bool
}

// An Absence finds the null that a field with only displaced values counts as having.
// It is that of the last stamp that is not displaced, or else of the last live mark.
type Absence struct {
	Value
	stamped bool
}

// Add takes the record's next source, in descending order.
func (a *Absence) Add(s Source, displaced bool) {
	stamped := s.Stamp != 0 && !displaced
	if stamped && !a.stamped || s.Mark == MarkLive && a.JSON == nil {
		*a = Absence{Value{JSON: []byte("null"), Dot: s.Dot, Origin: s.Origin}, stamped}
	}
}

// A rival is a Value whose text still lies in its state. Most fields have no conflict, and are never spelled out.
type rival struct {
	text        Text
	dot, origin Dot
	displaced   bool
}

func nullOf(v Value) rival { return rival{dot: v.Dot, origin: v.Origin, displaced: v.Displaced} }

// conflictOf spells out a field's rivals. That with no name is DeletedField.
func conflictOf(name Name, rivals []rival) Conflict {
	c := Conflict{Field: DeletedField}
	if name != nil {
		c.Field = name.String()
	}
	for _, r := range rivals {
		c.Values = append(c.Values, Value{r.text.AppendJSON(nil), r.dot, r.origin, r.displaced})
	}
	return c
}

var liveText, deletedText = Text{Bytes: []byte("false")}, Text{Bytes: []byte("true")}

// marksFirst is where the fields of a table begin: with DeletedField, which has no cells.
const marksFirst = -1

// field appends the rivals for the field whose first cell is at, displaced ones first. It returns where the next begins.
func (t table) field(dst []rival, at int, stamps *Stamps, live bool) (_ []rival, name Name, next int) {
	if at == marksFirst {
		for i := range t.sources {
			if src := &t.sources[i].Source; src.Mark == MarkLive {
				dst = append(dst, rival{liveText, src.Dot, src.Origin, false})
			} else if stamps.Deletes(src) || src.Mark.Stands() && !live {
				dst = append(dst, rival{deletedText, src.Dot, src.Origin, false})
			}
		}
		return dst, nil, 0
	}
	for next = at + 1; !t.last(next - 1); {
		next++
	}
	for _, displaced := range [...]bool{true, false} {
		for i := at; i < next; i++ {
			if src := &t.sources[t.cells[i].source]; src.displaced == displaced {
				dst = append(dst, rival{t.cells[i].value, src.Dot, src.Origin, displaced})
			}
		}
	}
	return dst, t.cells[at].name, next
}

// conflict is field for the next that is in conflict, with its null. It returns no rivals if there is none.
func (t table) conflict(room []rival, at int, stamps *Stamps) (rivals []rival, name Name, next int) {
	for next = at; next < len(t.cells); {
		if rivals, name, next = t.field(room[:0], next, stamps, true); name != nil {
			rivals = t.withNull(rivals, name, stamps)
		}
		for i := 1; i < len(rivals); i++ {
			if !rivals[i].text.Equal(rivals[0].text) {
				return rivals, name, next
			}
		}
	}
	return nil, nil, next
}

// withNull adds the null of an [Absence] or a [Stamps.Omission] to a field's rivals, if it has one.
func (t table) withNull(rivals []rival, name Name, stamps *Stamps) []rival {
	if rivals[len(rivals)-1].displaced {
		var absent Absence
		for i := len(t.sources) - 1; i >= 0; i-- {
			absent.Add(t.sources[i].Source, t.sources[i].displaced)
		}
		return append(rivals, nullOf(absent.Value))
	} else if !stamps.mayOmit() {
		return rivals
	}
	origins := make([]Dot, 0, fewDots)
	for _, r := range rivals {
		origins = append(origins, r.origin)
	}
	if null, ok := stamps.Omission(name, origins); ok {
		return slices.Insert(rivals, 0, nullOf(null))
	}
	return rivals
}

// Conflicts lists the record's conflicts: DeletedField first, then in stored order. Fields get the
// null of an [Absence] or a [Stamps.Omission] too. The conflicts of a summary are found from its shares instead.
func (s State) Conflicts() (conflicts []Conflict) {
	if !s.HasConflict() {
		return nil
	}
	var space tableSpace
	t, ok := decodeTable(space.table(), s)
	if !ok {
		return nil
	}
	stamps, room := t.judge(), make([]rival, fewDots)
	t = t.active()
	for rivals, name, at := t.conflict(room, marksFirst, &stamps); rivals != nil; rivals, name, at = t.conflict(room, at, &stamps) {
		conflicts = append(conflicts, conflictOf(name, rivals))
	}
	return conflicts
}

// Values is like Conflicts, but lists every field that the state holds, in conflict or not, and under a tombstone
// too. It has no idle values, and adds no nulls. A withdrawn mark is listed as a delete, unless the record is live and has no conflict with it.
func (s State) Values() (all []Conflict) {
	var space tableSpace
	t, ok := decodeTable(space.table(), s)
	if !ok || len(s) == 0 {
		return nil
	}
	stamps, room := t.judge(), make([]rival, 0, fewDots)
	t = t.active()
	for at := marksFirst; at < len(t.cells); {
		rivals, name, next := t.field(room, at, &stamps, s.Live())
		all, at = append(all, conflictOf(name, rivals)), next
	}
	return all
}

// Parties returns the writers that are party to the record's conflicts, each once. They have a value in one, or have
// brought the record back or uncovered it, by an undo that wrote only a mark. A summary has none.
func (s State) Parties() (parties []Writer) {
	if !s.HasConflict() {
		return nil
	}
	var space tableSpace
	whole, ok := decodeTable(space.table(), s)
	if !ok {
		return nil
	}
	add := func(d Dot) {
		if !slices.Contains(parties, d.Writer) {
			parties = append(parties, d.Writer)
		}
	}
	stamps, room := whole.judge(), make([]rival, fewDots)
	t := whole.active()
	for rivals, _, at := t.conflict(room, marksFirst, &stamps); rivals != nil; rivals, _, at = t.conflict(room, at, &stamps) {
		for _, r := range rivals {
			add(r.dot)
		}
	}
	if parties != nil {
		whole.eachBareUndo(add)
	}
	return parties
}

// eachBareUndo passes f the dots of the undos that hold no value.
func (t table) eachBareUndo(f func(Dot)) {
	isUndo := func(s source) bool { return s.Part > 0 || s.Mark == MarkWithdrawn }
	if !slices.ContainsFunc(t.sources, isUndo) {
		return
	}
	wrote := map[Dot]bool{}
	for _, c := range t.cells {
		wrote[t.sources[c.source].Dot] = true
	}
	for _, s := range t.sources {
		if isUndo(s) && !wrote[s.Dot] {
			f(s.Dot)
		}
	}
}
