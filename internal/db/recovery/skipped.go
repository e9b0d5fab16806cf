package recovery

import (
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// EarlierCopy returns a commit of the head that has an origin of the script. scripted is false for any other origin.
// The number is 0 if there is none, or if the head has the script's own commit.
func (r *Replay) EarlierCopy(origin record.Dot) (_ history.Tip, scripted bool) {
	i, scripted := r.held.origins[origin]
	if !scripted || len(r.held.commits[i]) == 0 ||
		slices.ContainsFunc(r.held.commits[i], func(s standIn) bool { return s.tip == r.script.commits[i].Tip }) {
		return history.Tip{}, scripted
	}
	return r.held.commits[i][0].tip, true
}

// EachHeld passes f the edits of the script's commits that the head had already, in whole or in part, with their origins.
func (r *Replay) EachHeld(f func(origin record.Dot, e record.Edit) error) error {
	return r.script.EachEdit(0, r.script.Len(), func(i int, e record.Edit) error {
		if len(r.held.commits[i]) == 0 {
			return nil
		}
		return f(r.script.commits[i].Origin(), e)
	})
}
