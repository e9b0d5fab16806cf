package blame

import (
	"context"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
)

const LongTrail = longTrail

func HistoryWithin(ctx context.Context, db *atlas.DB, version history.Version, id string, mostEdits uint64) ([]Change, bool, error) {
	return historyWithin(ctx, db, version, id, mostEdits, nil)
}

func SearchWithin(ctx context.Context, db *atlas.DB, version history.Version, id string, mostEdits uint64) ([]Change, bool, error) {
	return searchWithin(ctx, db, version, id, mostEdits, nil)
}

func Search(ctx context.Context, db *atlas.DB, parts []history.Part, id []byte) ([]Change, error) {
	return search(ctx, db, parts, id, nil)
}

func Trace(ctx context.Context, db *atlas.DB, version history.Version, id string) ([]Change, bool, error) {
	return trail{db: db, id: id}.trace(ctx, version)
}

// LastEdits searches for the last edits of some records, a run at a time.
func LastEdits(ctx context.Context, db *atlas.DB, parts []history.Part, ids map[string]bool) (map[string][]Change, error) {
	return searchBack(ctx, db, parts, backSearch{ids: ids, isFinal: func(Change) bool { return true }})
}

// HistoryOnTab traces a record's edits or, unless mostEdits is 0, searches for them. It holds no more than History does.
func HistoryOnTab(ctx context.Context, db *atlas.DB, version history.Version, id string, mostEdits uint64) ([]Change, bool, error) {
	tab := newTab(db)
	defer tab.clear()
	if mostEdits == 0 {
		return trail{db: db, id: id, tab: tab}.trace(ctx, version)
	}
	return searchWithin(ctx, db, version, id, mostEdits, tab)
}
