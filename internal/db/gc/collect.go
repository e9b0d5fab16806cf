// Package gc frees a peer's disk. [Expire] gives up the roots that are old and unused, and [Collect] then drops the
// chunks that nothing retains.
package gc

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A Policy says what a collection keeps, beyond what every peer does: shelved
// runs, the chunk and log of every root, the trees of roots merged here, and those of core.Config.Trees.
type Policy struct {
	Grace      time.Duration // chunks put this long before the oldest work under way stay too
	CacheBytes int64
	Pause      func() // see chunk.Sweep
	Tight      bool   // likewise
	// Unexpired has nodes that are kept without a walk. All that is wanted under them is among them.
	Unexpired *chunk.Expiries
	// Unshelved has runs that are safe elsewhere. They get no grace.
	Unshelved []history.Info
	// BrokenOff has the runs of uploads that may go on. What has come of them stays, unless the disk is full.
	BrokenOff []chunk.Hash
	// Names, if not nil, passes f the names whose roots are to be marked. It answers for the chunks and logs of the rest,
	// which must be collected.
	Names func(ctx context.Context, m Marker, f func(history.Named) error) error
	// Trees marks what is wanted of the retained roots. It runs before any
	// other node of theirs is marked. If it is nil, they are cached.
	Trees func(ctx context.Context, m Marker, retained []history.Root) error
}

// Collect frees the disk of chunks that nothing retains; see Expire.
func Collect(ctx context.Context, db *atlas.DB, p Policy) (chunk.CollectStats, error) {
	if db.Config().Ashore {
		return collect(ctx, db, p)
	}
	// A boat marks with writes locked out, so it fetches before that, if it must.
	stats, err := collect(core.Offline(ctx), db, p)
	if errors.Is(err, op.ErrUnreachable) && !errors.Is(err, op.ErrQueued) && db.Views.FetchPriors(core.Briefly(ctx), db.Head()) == nil {
		return collect(core.Offline(ctx), db, p)
	}
	return stats, err
}

func collect(ctx context.Context, db *atlas.DB, p Policy) (chunk.CollectStats, error) {
	// A boat relies on leaves that it has merely read, from the moment that it
	// keeps or edits their records. So neither may happen between mark and drop.
	// A station that loses that race fetches them again.
	unlock := func() {}
	if !db.Config().Ashore {
		var err error
		if ctx, unlock, err = db.LockOut(ctx); err != nil {
			return chunk.CollectStats{}, err
		}
	}
	defer unlock()
	var spent []chunk.Hash
	for _, info := range p.Unshelved {
		chunks, _ := db.ShelvedChunks(ctx, info) // those that can't be listed go when their grace ends
		spent = append(spent, chunks...)
	}
	// Work that ended before now has written its notes, and mark will read them.
	busySince := db.BusySince()
	var missed *unseen
	var mayBeUnseen func(chunk.Chunk) bool
	if !db.Config().Ashore && db.Store().Room() != nil {
		missed = new(unseen)
		mayBeUnseen = func(c chunk.Chunk) bool { return missed.mayHave(ctx, db, c) }
	}
	// The boat has sailed with its last sync's data, so that has the first claim on the cache, however old its nodes.
	fetched, size, err := db.Keeper.LastFetched(ctx)
	if err != nil || size > p.CacheBytes || db.Config().Ashore {
		fetched, size = nil, 0
	}
	return db.Store().Sweep(ctx, chunk.Sweep{
		Since: busySince.Add(-p.Grace), CacheBytes: p.CacheBytes - size, Dropped: unlock, Pause: p.Pause,
		Unexpired: p.Unexpired, Spent: spent, SpentSince: busySince, Tight: p.Tight,
		Wary: !db.Config().Ashore, MayBeUnseen: mayBeUnseen, // a station can fetch it again
		Mark: func(keep, cache func(chunk.Hash) bool) error {
			before := db.Store().ReadErrors()
			if err := mark(op.WithTimeout(ctx, core.SeaTimeout), db, Marker{db.Store(), keep, cache, missed}, p); err != nil {
				return err
			}
			for h := range fetched {
				keep(h)
			}
			return awaitDisk(db, db.Store().ReadErrors() != before)
		},
	})
}

const (
	// misreadKey, this package's only metadata, holds when collections began to meet read errors, in Unix seconds.
	misreadKey = "upkeep/misread"
	// misreadTimeout is how long they wait for those to pass. A sector that is gone for good must not stop them for ever.
	misreadTimeout = 24 * time.Hour
)

// awaitDisk fails a collection whose marking has met a read error: it has missed all under that
// chunk, which may yet be read. A full disk can't wait. After misreadTimeout any goes on, a boat's warily.
func awaitDisk(db *atlas.DB, misread bool) error {
	var b chunk.Batch
	since, noted, _ := history.ReadMeta[int64](db.Store(), misreadKey)
	switch now := db.Config().Now(); {
	case !misread && !noted:
		return nil
	case !misread:
		b.Delete(misreadKey)
		return db.Store().Apply(&b)
	case db.Store().Room() != nil, noted && now.Sub(time.Unix(since, 0)).Abs() > misreadTimeout:
		return nil
	case !noted:
		b.Set(misreadKey, history.Marshal(now.Unix()))
	}
	return errors.Join(errMisread, db.Store().Apply(&b))
}

var errMisread = errors.New("the disk has failed a read, so nothing was dropped; check it, and run repair in reach of a station: " +
	"after a day, or once the disk is full, gc goes on, and spares what may depend on that")
