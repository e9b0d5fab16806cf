package record

import (
	"bytes"
	"fmt"
	"slices"
)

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

// Conflicts lists the record's conflicts: DeletedField first, then in stored order. Fields get the
// null of an [Absence] or a [Stamps.Omission] too. The conflicts of a summary are found from its shares instead.
func (s State) Conflicts() []Conflict {
	if !s.HasConflict() {
		return nil
	}
	t, ok := decodeTable(table{}, s)
	if !ok {
		return nil
	}
	stamps := t.judge()
	t = t.active()
	var absent Absence
	for _, src := range slices.Backward(t.sources) {
		absent.Add(src.Source, src.displaced)
	}
	fields := t.values(&stamps, true)
	for i, c := range fields[1:] {
		if c.Values[len(c.Values)-1].Displaced {
			fields[i+1].Values = append(c.Values, absent.Value)
		} else if null, ok := stamps.Omission(NameOf(c.Field), originsOf(c.Values)); ok {
			fields[i+1].Values = slices.Insert(c.Values, 0, null)
		}
	}
	return slices.DeleteFunc(fields, func(c Conflict) bool {
		return !slices.ContainsFunc(c.Values, func(v Value) bool { return !bytes.Equal(v.JSON, c.Values[0].JSON) })
	})
}

func originsOf(values []Value) []Dot {
	origins := make([]Dot, len(values))
	for i, v := range values {
		origins[i] = v.Origin
	}
	return origins
}

// Values is like Conflicts, but lists every field that the state holds, in conflict or not, and under a tombstone
// too. It has no idle values, and adds no nulls. A withdrawn mark is listed as a delete, unless the record is live and has no conflict with it.
func (s State) Values() []Conflict {
	t, ok := decodeTable(table{}, s)
	if !ok || len(s) == 0 {
		return nil
	}
	stamps := t.judge()
	return t.active().values(&stamps, s.Live())
}

func (t table) values(stamps *Stamps, live bool) []Conflict {
	all := []Conflict{{Field: DeletedField}}
	for _, src := range t.sources {
		if src.Mark == MarkLive || stamps.Deletes(&src.Source) || src.Mark.Stands() && !live {
			all[0].Values = append(all[0].Values, Value{JSON: fmt.Append(nil, src.Mark != MarkLive), Dot: src.Dot, Origin: src.Origin})
		}
	}
	var displaced, others []Value
	for i, c := range t.cells {
		src := &t.sources[c.source]
		if v := (Value{c.value.AppendJSON(nil), src.Dot, src.Origin, src.displaced}); v.Displaced {
			displaced = append(displaced, v)
		} else {
			others = append(others, v)
		}
		if t.last(i) {
			all, displaced, others = append(all, Conflict{c.name.String(), append(displaced, others...)}), nil, nil
		}
	}
	return all
}

// Parties returns the writers that are party to the record's conflicts, each once. They have a value in one, or have
// brought the record back or uncovered it, by an undo that wrote only a mark. A summary has none.
func (s State) Parties() (parties []Writer) {
	add := func(d Dot) {
		if !slices.Contains(parties, d.Writer) {
			parties = append(parties, d.Writer)
		}
	}
	for _, c := range s.Conflicts() {
		for _, v := range c.Values {
			add(v.Dot)
		}
	}
	if parties == nil {
		return nil
	}
	shares, _ := s.Shares() // it has just been decoded
	wrote := map[Dot]bool{}
	for _, share := range shares {
		wrote[share.Dot] = wrote[share.Dot] || len(share.Fields) > 0
	}
	for _, share := range shares {
		if (share.Part > 0 || share.Mark == MarkWithdrawn) && !wrote[share.Dot] {
			add(share.Dot)
		}
	}
	return parties
}
