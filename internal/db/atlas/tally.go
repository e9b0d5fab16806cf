package atlas

import (
	"context"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/tally"
)

// Tally counts the matches of a query.
func (db *DB) Tally(ctx context.Context, version history.Version, q Query, spec tally.Spec) (*tally.Tally, Reading, error) {
	t, err := tally.New(spec)
	if err != nil {
		return nil, Reading{}, err
	}
	reading, err := db.Query(ctx, version, q, func(key []byte, s record.State) error { return t.Add(index.ID(key), s) })
	return t, reading, err
}
