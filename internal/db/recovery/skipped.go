package recovery

import (
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// An Earlier is what the head had already of one of a script's commits.
type Earlier struct {
	Tip      history.Tip  // of the commit itself, or of a copy
	Bases    []chunk.Hash // of its parent
	OnlyCopy bool         // the head lacks the script's own commit
	Alone    bool         // it is a whole command, and has a header that says so
	Changes  bool         // it has an edit that is no record.Seen
}

// Earlier returns those, by origin.
func (r *Replay) Earlier() (map[record.Dot]Earlier, error) {
	found := map[record.Dot]Earlier{}
	for i, held := range r.held.commits {
		c := r.script.commits[i]
		e := Earlier{Tip: held[0].tip, Bases: held[0].parent.Bases, OnlyCopy: true}
		if slices.ContainsFunc(held, func(s standIn) bool { return s.tip == c.Tip }) {
			e = Earlier{Tip: c.Tip, Bases: c.Parent.Bases}
		}
		e.Alone = c.Kind != history.Old && c.Before == 0
		found[c.Origin()] = e
	}
	if len(found) == 0 {
		return nil, nil
	}
	return found, r.script.EachEdit(0, r.script.Len(), func(i int, edit record.Edit) error {
		origin := r.script.commits[i].Origin()
		if e, held := found[origin]; held && edit.Op != record.Seen {
			e.Changes = true
			found[origin] = e
		}
		return nil
	})
}
