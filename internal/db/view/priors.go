package view

import (
	"context"
	"slices"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// A BaseNeed says when an edit makes a document need its base, although pending edits have covered that.
type BaseNeed int

const (
	ifRowIsUndone BaseNeed = iota // the edit would bring that row back, unless the base has a record
	ifEditedApart                 // it undoes or redoes the row and no more, so the same goes for an edit that it hasn't seen
	unlessPut                     // it may take the import back
	always                        // its parent lacks some of the base
)

func (v *View) NeedOf(e record.Edit, holding bool) BaseNeed {
	switch step := (settle.Step{Edit: e}); {
	case !holding:
		return always
	case len(v.parts) > 0 && mayEndRow(step) && !v.mayReplace([]settle.Step{step}):
		return ifEditedApart
	case e.Op == record.Restore && mayUncover(e):
		return unlessPut
	}
	return ifRowIsUndone
}

// HoldBaseOf fetches the base's state of those of the wanted documents that no pending edit covers.
func (v *View) HoldBaseOf(ctx context.Context, wanted map[string]BaseNeed, parent *history.Past) error {
	if len(wanted) == 0 {
		return nil
	}
	var keys prolly.Keys
	for key := range wanted {
		keys = append(keys, []byte(key))
	}
	keys = settle.SortKeys(keys)
	covered := map[string]bool{}
	err := v.EachEdited(keys, func(batch []Edited) error {
		for _, e := range batch {
			need := wanted[string(e.key)]
			needed := e.deleted == rowUndone || need == unlessPut
			if need == ifEditedApart {
				steps, err := v.batch.Steps(nil, index.ID(e.key), e.rows)
				if err != nil {
					return err
				}
				needed = v.mayReplace(steps) || slices.ContainsFunc(steps, func(s settle.Step) bool { return !deletesAlone(s) && !parent.Has(s.Dot) })
			}
			covered[string(e.key)] = need != always && (e.put || e.imported && !needed)
		}
		return nil
	})
	if err == nil {
		_, err = v.priorPlaces(ctx, slices.DeleteFunc(keys, func(key []byte) bool { return covered[string(key)] }))
	}
	return err
}

// FetchPriors makes sure that the store holds the base's state of every record
// that a version's pending edits depend on.
func (db *Reader) FetchPriors(ctx context.Context, version history.Version) error {
	v, err := db.Open(ctx, version)
	if err != nil {
		return err
	}
	defer v.Close()
	return v.EachPrior(ctx, func(prolly.Keys) error { return nil })
}
