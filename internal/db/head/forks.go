package head

import (
	"context"
	"fmt"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// CheckBranches fails unless root can be the base of the head's pending commits. The caller holds WriteMu.
func (db *Commits) CheckBranches(ctx context.Context, root history.Root, held []history.Tip) error {
	astray, err := db.Astray(ctx, root, history.WithoutTips(db.state.Head.Tips, held), db.open)
	if err != nil || len(astray) == 0 {
		return err
	}
	// The next commit starts a new writer, or this one might add to its branch as fast as that is handed over.
	db.Continuity.claim(db.state.Own.Tip)
	db.Continuity.claim(db.state.Imports.Tip)
	return fmt.Errorf("root %s %w of writer %s than this peer does; sync again", root.Hash.Short(), core.ErrForked, astray[0].Writer)
}

// OwnLacking returns the ends of those of this member's own parts that root is not proved to hold, although it has
// their numbers. This peer may have the last copy of those, if its folder was cloned.
func (db *Commits) OwnLacking(ctx context.Context, root history.Root, parts []history.Part) ([]history.Tip, error) {
	isOwn := map[record.Writer]bool{}
	own := slices.DeleteFunc(slices.Clone(parts), func(p history.Part) bool {
		if _, known := isOwn[p.Writer]; !known {
			isOwn[p.Writer] = db.IsSelf(db.AuthorOf(ctx, p.Info))
		}
		return !isOwn[p.Writer]
	})
	return db.Ancestry().Lacks(ctx, root, history.EndsOf(own))
}

// LeadsTo reports whether a commit is later or comes before it, and whether the runs on this peer can tell.
func (db *Commits) LeadsTo(earlier, later history.Tip) (leads, known bool) {
	_, open := db.State()
	return db.LeadsToWith(earlier, later, open)
}
