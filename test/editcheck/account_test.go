package editcheck_test

import (
	"maps"
	"slices"

	"tidewater"
)

// A command is a step that was confirmed.
type command struct {
	step
	tip  tidewater.WriterTip
	past commands        // that its peer's head held
	acts map[string]*act // by id
}

// An act is what a command did to one record, as its author knows it.
type act struct {
	*command
	gave      fields
	saw, then view     // before and after
	undoes    *act     // if it is a revert's
	left      []string // the fields that the revert listed
}

type (
	commands = listOf[*command]
	acts     = listOf[*act]
)

type listOf[T any] []T

func (l listOf[T]) any(is func(T) bool) bool { return slices.ContainsFunc(l, is) }

func (l listOf[T]) where(is func(T) bool) listOf[T] {
	return slices.DeleteFunc(slices.Clone(l), func(v T) bool { return !is(v) })
}

func (a *act) follows(earlier *act) bool { return slices.Contains(a.past, earlier.command) }

func (a *act) imports() bool { return a.verb == importing || a.verb == replace }

// replacesWhole reports whether the author asked for the record to be as given, whatever it held.
func (a *act) replacesWhole() bool { return a.verb == put || a.verb == replace }

func (a *act) givesRow() bool { return a.imports() || a.verb == put }

func (a *act) deletes() bool {
	return a.verb == remove || a.verb == deleteAll || a.gave[deleted] == "true"
}

// amends reports whether an act changes a part of a record, and counts on the rest.
func (a *act) amends() bool { return !a.givesRow() && !a.deletes() }

// mayCreate reports whether there may have been no record before.
func (a *act) mayCreate() bool { return !a.saw.live() }

func (a *act) moves() bool { return a.gave[latitude] != "" || a.gave[longitude] != "" }

// names reports whether the author gave a field. A position is one value.
func (a *act) names(field string) bool {
	return a.gave[field] != "" || a.moves() && (field == latitude || field == longitude)
}

// wrote returns the values, removals and deletes that were confirmed to the author.
func (a *act) wrote() fields {
	if a.deletes() {
		return fields{deleted: "true"}
	}
	wrote := fields{}
	maps.Copy(wrote, a.gave)
	for _, field := range fieldNames {
		switch was, is := a.saw.value(field), a.then.value(field); {
		case a.replacesWhole() && was != null && wrote[field] == "":
			wrote[field] = null
		case a.verb == revert && a.saw.live() && a.then.live() && !a.saw.has(field, is):
			wrote[field] = is
		case (a.verb == sheet || a.verb == updateAll) && wrote[field] == was:
			delete(wrote, field)
		}
	}
	if len(wrote) > 0 && a.verb != revert || a.saw.shown[deleted] == "true" && a.then.live() {
		wrote[deleted] = "false"
	}
	return wrote
}

// repeats reports whether two acts made the same change, each without knowing of the other.
func (a *act) repeats(o *act) bool {
	alike := a.deletes() && o.deletes() || a.verb == o.verb && a.verb != revert && maps.Equal(a.gave, o.gave)
	return alike && !a.follows(o) && !o.follows(a) && a.saw.whole && o.saw.whole && maps.Equal(a.saw.shown, o.saw.shown)
}
