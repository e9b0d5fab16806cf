package editcheck_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// A breach is a broken promise:
//
//	lost      a confirmed value, removal or delete is not shown, in no conflict, not undone, and not knowingly replaced
//	undone    something shows that was undone, or that nobody wrote
//	position  the position shown is none that anybody reported
//	stump     a record that someone has edited lacks a field that nobody removed
//	read      a read hides a conflict, and doesn't say that it can't know
//	refused   a plain edit of a record that the peer shows was refused
type breach struct{ promise, how string }

func broken(promise, format string, args ...any) *breach {
	return &breach{promise, fmt.Sprintf(format, args...)}
}

func (b *breach) String() string { return b.promise + ": " + b.how }

// A trial is all that was done to one record, and what came of it.
type trial struct {
	id string
	acts
	end view
}

func judge(id string, held commands, end view) *breach {
	t := trial{id: id, end: end}
	for _, c := range held {
		if a := c.acts[id]; a != nil {
			t.acts = append(t.acts, a)
		}
	}
	return cmp.Or(t.nothingIsLost(), t.nothingUndoneShows(), t.positionWasReported(), t.editedRecordIsWhole())
}

// stands reports whether no revert can have undone an act, or each has been undone itself.
func (t trial) stands(a *act) bool {
	return !t.any(func(r *act) bool { return r.undoes == a && !t.isUndone(r) })
}

// isUndone reports whether a revert must have undone an act. Between this and stands, either outcome is right.
func (t trial) isUndone(a *act) bool { return len(t.undoers(a)) > 0 }

func (t trial) undoers(a *act) acts {
	return t.where(func(r *act) bool { return r.undoes == a && t.stands(r) && !t.mayLeave(r) && !t.isGivenAgain(r) })
}

// isGivenAgain reports whether a revert found its target undone already, and so had nothing to do.
func (t trial) isGivenAgain(r *act) bool { return trial{acts: t.where(r.follows)}.isUndone(r.undoes) }

// mayLeave reports whether a revert listed the record, and had a reason to: it was out of reach, or has been written
// since. The same change by someone else is no reason, or else neither could ever be undone.
func (t trial) mayLeave(r *act) bool {
	target := r.undoes
	return slices.Contains(r.left, "_out_of_reach") || r.left != nil && t.any(func(o *act) bool {
		return o != target && r.follows(o) && !target.follows(o) && !cmp.Or(o.undoes, o).repeats(target)
	})
}

func (t trial) nothingIsLost() *breach {
	for _, a := range t.acts {
		wrote := a.wrote()
		for _, field := range slices.Sorted(maps.Keys(wrote)) {
			value := wrote[field]
			replaced := t.any(func(later *act) bool {
				return (later.replaces(a, field, value) || t.replacesOwn(later, a, field)) &&
					(!t.isUndone(later) || t.isBroughtBack(later, field))
			})
			excused := replaced || !t.stands(a) || t.isSameFileAgain(a) || t.restoresUndone(a, field, value) ||
				t.isRedoneOnNothing(a)
			if !t.end.has(field, value) && !excused {
				return broken("lost", "%s=%s, which step %d (%s) wrote to %s, has vanished", field, value, a.number, a.verb, t.id)
			}
		}
	}
	return nil
}

// replaces reports whether an act's author chose to do away with a value of an earlier one.
func (a *act) replaces(earlier *act, field, value string) bool {
	switch {
	case !a.follows(earlier) || a.verb == revert:
		return false
	case a.replacesWhole():
		return true
	case a.verb == importing: // a member knows its own files, whether or not their records are aboard
		return a.boat == earlier.boat && earlier.imports() || earlier.verb == revert && (a.boat == earlier.boat || a.boat != earlier.undoes.boat)
	}
	return (a.deletes() || a.names(field)) && a.saw.has(field, value)
}

// replacesOwn reports whether an act at sea edits a row that has been corrected, and does away with a value that its author wrote.
// A delete also does with one that was in the record when its author last edited that.
func (t trial) replacesOwn(a, earlier *act, field string) bool {
	imports := t.where(func(o *act) bool { return o.imports() && a.follows(o) })
	corrected := imports.any(func(o *act) bool { return imports.any(func(p *act) bool { return p.boat == o.boat && o.follows(p) }) })
	return corrected && a.atSea && a.verb != revert && !a.givesRow() && t.where(a.follows).any(func(own *act) bool {
		return own.boat == a.boat && (own == earlier && (a.deletes() || a.verb == patch && a.names(field)) ||
			a.deletes() && !own.imports() && own.follows(earlier) && own.then.has(field, earlier.wrote()[field]))
	})
}

// restoresUndone reports whether a revert brought back a value whose own commit may have been undone too.
func (t trial) restoresUndone(r *act, field, value string) bool {
	return r.verb == revert && t.any(func(a *act) bool {
		return r.undoes.follows(a) && (a.wrote()[field] == value || a.givesRow() && value == null) && !t.stands(a)
	})
}

// isBroughtBack reports whether an act was undone only after another had replaced its value, and a later revert of that
// one has brought the value back.
func (t trial) isBroughtBack(a *act, field string) bool {
	value, undoers := a.wrote()[field], t.undoers(a)
	return value != "" && t.any(func(r *act) bool {
		return r.verb == revert && !t.isUndone(r) && r.undoes.follows(a) && r.undoes.saw.has(field, value) && r.wrote()[field] == value &&
			!undoers.any(func(u *act) bool { return !u.follows(r.undoes) || !r.follows(u) })
	})
}

// isRedoneOnNothing reports whether a delete was undone, and its redo found no record to delete.
func (t trial) isRedoneOnNothing(a *act) bool {
	return a.deletes() && t.any(func(u *act) bool {
		return u.undoes == a && u.then.live() && !t.undoers(u).any(func(redo *act) bool { return redo.saw.shown[deleted] != "true" })
	})
}

// isSameFileAgain reports whether a row may be that of its member's last import, so that it is to change nothing.
func (t trial) isSameFileAgain(a *act) bool {
	own := t.where(func(o *act) bool { return o.imports() && o.boat == a.boat && a.follows(o) })
	before := trial{acts: t.where(a.follows)}
	asShown := a.verb == replace && a.saw.live() && len(a.saw.conflicts) == 0 && maps.Equal(a.saw.shown, a.then.shown)
	return (a.verb == importing || asShown) && own.any(func(last *act) bool {
		takenBack := before.undoers(last).any(func(r *act) bool { return r.boat == a.boat && r.saw.live() && !r.then.live() })
		return maps.Equal(last.gave, a.gave) && !takenBack &&
			!own.any(func(o *act) bool { return o.follows(last) && before.stands(o) && !t.isSameFileAgain(o) })
	})
}

func (t trial) nothingUndoneShows() *breach {
	if !t.end.live() {
		return nil
	}
	for _, field := range slices.Concat(slices.Sorted(maps.Keys(t.end.shown)), slices.Sorted(maps.Keys(t.end.conflicts))) {
		for _, value := range append([]string{t.end.value(field)}, t.end.conflicts[field]...) {
			if value != null && !t.any(func(a *act) bool { return t.accountsFor(a, field, value) }) {
				return broken("undone", "%s has %s=%s, which was undone or never written", t.id, field, value)
			}
		}
	}
	return nil
}

// accountsFor reports whether an act is a reason for a record to have a value.
func (t trial) accountsFor(a *act, field, value string) bool {
	wrote := a.gave[field] == value || a.wrote()[field] == value || a.names(field) && a.then.value(field) == value
	switch {
	case a.verb != revert:
	case field == deleted && value == "true" && a.undoes.mayCreate(): // it is in conflict only with a write over that row
		wrote = len(t.apartFrom(a)) > 0 || t.any(func(o *act) bool {
			contests := o.verb == importing && o.follows(a) && o.boat != a.boat // another's revert is an edit like any other
			return contests || o.deletes() && a.undoes.follows(o)
		})
	default: // what its target replaced comes back
		wrote = a.undoes.saw.has(field, value)
	}
	return wrote && !t.undoers(a).any(func(r *act) bool { return !a.mayCreate() || !t.apartFrom(r).any((*act).amends) })
}

// apartFrom returns what was done to the record that a revert took away, not knowing of the revert.
func (t trial) apartFrom(r *act) acts {
	return t.where(func(a *act) bool { return a.undoes != r.undoes && a.follows(r.undoes) && !a.follows(r) })
}

// isContested reports whether someone edited the row that a revert took away, not knowing of the revert.
func (t trial) isContested(r *act) bool { return len(t.apartFrom(r)) > 0 }

func (t trial) positionWasReported() *breach {
	lat, lon := t.end.value(latitude), t.end.value(longitude)
	reported := func(a *act) bool {
		other := a.saw // gives the coordinate that the author left as it was
		if a.givesRow() {
			other = view{}
		}
		return a.moves() && a.verb != resolve &&
			cmp.Or(a.gave[latitude], other.value(latitude)) == lat && cmp.Or(a.gave[longitude], other.value(longitude)) == lon
	}
	if lat == null && lon == null || t.any(reported) {
		return nil
	}
	return broken("position", "%s is at %s, %s, which nobody reported", t.id, lat, lon)
}

func (t trial) editedRecordIsWhole() *breach {
	for _, a := range t.where(t.isShownAmendment) {
		for _, field := range fieldNames {
			removes := func(o *act) bool {
				if o.givesRow() && o.mayCreate() && t.isUndone(o) && !t.undoers(o).any(t.isContested) {
					return false // a row that came and went leaves no trace
				}
				return o.wrote()[field] == null || o.givesRow() && o.gave[field] == "" ||
					o.verb == revert && !o.undoes.mayCreate() && o.undoes.saw.has(field, null)
			}
			if a.saw.value(field) != null && t.end.value(field) == null && t.end.conflicts[field] == nil && !t.any(removes) {
				return broken("stump", "%s has the edit of step %d, but not the %s that it had then", t.id, a.number, field)
			}
		}
	}
	return nil
}

func (t trial) isShownAmendment(a *act) bool {
	return a.amends() && slices.ContainsFunc(fieldNames, func(field string) bool {
		return a.gave[field] != "" && a.gave[field] == t.end.shown[field] && t.stands(a)
	})
}
