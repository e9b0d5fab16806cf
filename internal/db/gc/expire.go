package gc

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/store/chunk"
)

// Expire marks as collected the roots that are older than retention, unless
// they are in use or wanted by others. It returns how many.
func Expire(ctx context.Context, db *atlas.DB, retention time.Duration, wanted []chunk.Hash) (int, error) {
	retained, err := db.Retained()
	if err != nil {
		return 0, err
	}
	return ExpireAmong(ctx, db, retained, retention, wanted)
}

// ExpireAmong is Expire for a caller that has listed the retained roots.
func ExpireAmong(ctx context.Context, db *atlas.DB, retained []history.Named, retention time.Duration, wanted []chunk.Hash) (int, error) {
	inUse, err := db.Roots.InUse(ctx)
	if err != nil {
		return 0, err
	}
	spared := map[chunk.Hash]bool{db.Empty().Hash: true}
	for _, h := range slices.Concat(inUse, wanted) {
		spared[h] = true
	}
	// Times are in whole seconds.
	cutoff := time.Now().Add(-retention - time.Second)
	given, err := db.GiveUp(slices.DeleteFunc(retained, func(n history.Named) bool {
		return spared[n.Hash] || time.Unix(n.Time, 0).After(cutoff)
	})...)
	if err == nil {
		_ = seal.Collect(db.Store(), inUse) // a full disk must not stop the collection, and the next one tries again
	}
	return given, err
}
