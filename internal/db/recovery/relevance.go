package recovery

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// Bears reports whether a root could change the replay of a sealed script on the head: it may have more of the script's commits,
// or of their copies, or those build on a commit that neither the script nor the head has.
func Bears(ctx context.Context, db *atlas.DB, s *Script, root history.Version) (bool, error) {
	head, err := db.Commits.HeadWithoutRevoked(ctx)
	if err != nil || !head.Equal(db.Head()) { // the replay sets commits aside, and only the root tells whether they have settled
		return true, err
	}
	past := history.NewPast(ctx, db.Reader(), head)
	isLacked := func(t history.Tip) bool { return !s.Has(t.Hash) && past.Seq(t.Writer) < t.Seq }
	for i := range s.Len() {
		if slices.ContainsFunc(s.At(i).Parent.Tips, isLacked) {
			return true, nil
		}
	}
	h := newHeld(ctx, db, root)
	h.script = s
	candidates, err := h.candidates(ctx)
	if err != nil {
		return false, err
	}
	runs, err := findRuns(ctx, db, slices.DeleteFunc(candidates, func(c history.Stretch) bool { return past.Seq(c.Writer) >= c.To }))
	writers := map[record.Writer]bool{}
	for origin := range h.origins {
		writers[origin.Writer] = true
	}
	isKin := func(run history.Info) bool {
		return writers[run.Origin(record.Dot{Writer: run.Writer, Seq: run.First}).Writer]
	}
	return slices.ContainsFunc(runs, isKin), cmp.Or(err, past.Err(), h.past.Err())
}
