package record

import (
	"bytes"
	"slices"
)

// These compare an edit's fields with the sides of a record's conflicts.

// TextOfJSON returns a valid, compact JSON value as a Text, which aliases it.
func TextOfJSON(value []byte) Text {
	if content, quoted := bytes.CutPrefix(value, []byte(`"`)); quoted {
		return Text{Bytes: content[:len(content)-1], Quoted: true}
	} else if string(value) == "null" {
		return Text{}
	}
	return Text{Bytes: value}
}

// Names reports whether a list has a field, be it as null.
func Names(list []byte, name Name) bool {
	for it := Iterate(list); it.Next(); {
		if bytes.Equal(it.Name, name) {
			return true
		}
	}
	return false
}

// Without returns the fields of a list that another doesn't name.
func Without(list, names []byte) []byte { return appendNamed(nil, list, names, false) }

// Contradicts reports whether a list gives a field another value than v.
func Contradicts(list []byte, name Name, v Value) bool {
	return Names(list, name) && !lookup(list, name).Equal(TextOfJSON(v.JSON))
}

// With returns a patch that writes one more field.
func (e Edit) With(name Name, value Text) Edit {
	e.Fields = overlay(e.Fields, AppendField(nil, name, value))
	return e
}

// Showing returns a record with no history, which shows what s would after a patch of some fields.
func (s State) Showing(fields []byte) State {
	return append(appendHead(nil, 0, nil), overlay(s.visible(), fields)...)
}

// HoldsAll reports whether each value of a list is shown, or is a side of a conflict. A summary has no sides.
func (s State) HoldsAll(list []byte) bool {
	sides := map[string][]Value{}
	for _, c := range s.Conflicts() {
		sides[c.Field] = c.Values
	}
	for it := Iterate(list); it.Next(); {
		isIt := func(v Value) bool { return it.Value.Equal(TextOfJSON(v.JSON)) }
		if !slices.ContainsFunc(sides[it.Name.String()], isIt) && !it.Value.Equal(s.Lookup(it.Name)) {
			return false
		}
	}
	return true
}
