package rowmodel

import (
	"cmp"
	"errors"
)

// The promises go by who had seen which commit, and by what each author was shown. They read no source.
var (
	errStump     = errors.New("a record lacks a field, or a row")
	errLost      = errors.New("a value has vanished, which nobody replaced")
	errUnseenRow = errors.New("an undone row counts, which no edit had been shown")
	errOtherRow  = errors.New("an edit of an undone row is shown without it")
	errSilent    = errors.New("an undo or a delete has vanished, and is in no conflict")
	errTrace     = errors.New("a row that was undone, and that nobody else edited, has changed the record")
	errCorrected = errors.New("a value that was corrected has come back")
)

// judge returns the first promise that the record of all the commits breaks.
func (w *walk) judge() error {
	end := w.at(w.all()).View
	if end.Live && min(end.Rows(), end.Values[X], end.Values[Y], end.Values[Z]) == 0 {
		return errStump
	}
	for n := range w.History {
		if err := cmp.Or(w.isKept(n, end), w.hasItsRow(n, end), w.leavesNoTrace(n, end), w.staysCorrected(n, end)); err != nil {
			return err
		}
		if end.revived.Has(n) && !w.wasEdited(n) {
			return errUnseenRow
		}
	}
	return nil
}

// seenBy returns the commits that have seen commit n.
func (w *walk) seenBy(n int) Set { return w.Where(func(s Step) bool { return s.Past.Has(n) }) }

func (w *walk) before(n int) View { return w.at(w.History[n].Past).View }
func (w *walk) after(n int) View  { return w.at(w.History[n].Past | only(n)).View }

// isKept demands what a commit wrote or did, unless a later one has taken that from its own author's sight.
func (w *walk) isKept(n int, end View) error {
	s, later := w.History[n], w.seenBy(n)
	ended := w.before(n).Rows()
	if s.undoes() {
		ended = w.after(s.Target).Rows() &^ w.before(s.Target).Values[Stamp]
	}
	if later == 0 && !w.after(n).Live && end.Live && !end.Contested && end.Rows()&ended != 0 {
		return errSilent
	}
	for f := range Stamp {
		isDue := s.givesRow() || s.patches() && s.Field() == f
		for m := n + 1; isDue && m < len(w.History); m++ {
			isDue = !later.Has(m) || !w.mayTake(m, n, f)
		}
		if isDue && !end.Values[f].Has(n) {
			return errLost
		}
	}
	return nil
}

// mayTake reports whether commit m may take away the value of a field that commit n wrote.
func (w *walk) mayTake(m, n, f int) bool {
	switch s := w.History[m]; s.Verb {
	case Put:
		return true
	case Correct:
		return w.History[n].Imports()
	case PatchX, PatchY:
		return s.Field() == f
	case PatchAtSea, DeleteAtSea:
		return w.RowAlone(s.Past).Has(n) && (s.Verb == DeleteAtSea || s.Field() == f)
	case Undo, UndoAtSea:
		return w.after(s.Target).Values[f].Has(n) && !w.before(s.Target).Values[f].Has(n)
	}
	return false
}

// leadsTo returns some rows, and all that they had been put in the place of.
func (w *walk) leadsTo(rows Set) Set {
	for n := len(w.History) - 1; n >= 0; n-- {
		if rows.Has(n) {
			rows |= w.before(n).Values[Stamp]
		}
	}
	return rows
}

// wasEdited reports whether a row, or one that had replaced it, was shown to an author who left it live.
func (w *walk) wasEdited(row int) bool {
	for n, s := range w.History {
		if !s.givesRow() && w.after(n).Live && w.leadsTo(w.after(n).Rows()).Has(row) {
			return true
		}
	}
	return false
}

// hasItsRow demands, of a patch that nobody has seen, the row that its author was shown, or one that this had replaced.
func (w *walk) hasItsRow(n int, end View) error {
	if w.History[n].patches() && w.seenBy(n) == 0 && end.revived != 0 && end.revived&w.leadsTo(w.before(n).Rows()) == 0 {
		return errOtherRow
	}
	return nil
}

// leavesNoTrace takes an undo, or a delete at sea, of a row that had replaced nothing. If all others have seen either both or
// neither, the record must be what it is without the two. A delete may add a conflict with itself.
func (w *walk) leavesNoTrace(n int, end View) error {
	s, row := w.History[n], Set(0)
	if s.Verb == DeleteAtSea {
		row = w.RowAlone(s.Past)
	} else if t := w.History[s.Target]; s.undoes() && t.givesRow() && (t.Verb == Import || w.isBlank(w.before(s.Target))) {
		row = only(s.Target)
	}
	others := w.all() &^ row &^ only(n)
	if row == 0 || others&w.Where(func(o Step) bool { return o.Past&row != 0 }) != 0 {
		return nil
	}
	want := w.at(others).View
	if s.Verb == DeleteAtSea {
		want.Contested = want.Contested || end.Contested
	} else if w.History[s.Target].Verb != Import {
		want = w.rewritten(want, end, others)
	}
	if want.Visible() != end.Visible() || end.Live && want.Rows() != end.Rows() {
		return errTrace
	}
	return nil
}

// rewritten returns the record of some commits, with the three ways in which end may differ if a put has removed its
// undone rows, and the put's undo has written them again. None changes a value that is shown.
func (w *walk) rewritten(want, end View, commits Set) View {
	goneRows := w.Where(Step.givesRow) &^ want.Values[Stamp]
	if want.revived|want.marks[1] == 0 && want.marks[0]&^goneRows == 0 { // an undo no longer contests a put over its row
		want.Contested = want.Contested && end.Contested
	}
	if end.marks[1]&w.replacedUndos(commits) != 0 { // an undo is back, although a concurrent commit had replaced it too
		want.Contested = true
	}
	for n, s := range w.History { // a value that had been corrected is no longer in conflict with its correction
		if f := s.Field(); s.patches() && end.Values[f].Has(n) {
			ended := w.before(n).Rows() & end.revived &^ end.Values[f]
			want.Values[f], want.Displaced[f] = want.Values[f]&^ended, want.Displaced[f]&^ended
		}
	}
	return want
}

// replacedUndos returns the targets of the undos that one of some commits has seen and replaced.
func (w *walk) replacedUndos(commits Set) (targets Set) {
	replacers := commits & w.Where(func(s Step) bool { return s.Verb == Put || s.Verb == Correct || s.Verb == Delete || s.Verb == Keep })
	for n, s := range w.History {
		if s.undoes() && w.seenBy(n)&replacers != 0 {
			targets |= only(s.Target)
		}
	}
	return targets
}

// staysCorrected takes a patch that nobody has seen. The value of the row that it was shown may come back beside it only
// by the undo of a commit that had replaced that too.
func (w *walk) staysCorrected(n int, end View) error {
	s := w.History[n]
	back := end.Values[s.Field()] & w.before(n).Rows() & w.before(n).Values[s.Field()]
	if !s.patches() || w.seenBy(n) != 0 || back == 0 {
		return nil
	}
	for m, o := range w.History {
		if o.Verb != Undo || s.Past.Has(m) || back&w.after(m).Values[s.Field()] == 0 {
			continue
		}
		was, left := w.before(o.Target), w.after(o.Target)
		if isRedo := !left.Live && left.Values[Stamp] == 0; w.History[o.Target].patches() || !isRedo && back&^was.revived != 0 {
			return nil
		}
	}
	return errCorrected
}

// isBlank reports whether a record has nothing but rows that were undone.
func (w *walk) isBlank(v View) bool {
	return v.Values == [cells]Set{} && v.marks[0]&^w.Where(Step.givesRow) == 0
}
