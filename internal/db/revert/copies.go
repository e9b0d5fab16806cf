package revert

import (
	"context"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
)

// Undoes returns the commits that a revert of the command with this last commit undoes. For a rescue they include its copies.
func Undoes(ctx context.Context, db *atlas.DB, last history.Tip) ([]core.Logged, error) {
	var t target
	err := t.readCommits(ctx, db, last, func(_, _ []byte) error { return nil }, func() error { return nil })
	return t.commits, err
}
