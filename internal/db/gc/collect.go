// Package gc frees a peer's disk. [Expire] gives up the roots that are old and unused, and [Collect] then drops the
// chunks that nothing retains.
package gc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A Policy says what a collection keeps, beyond what every peer does: shelved
// runs, the chunk and log of every root, the trees of roots merged here, and those of atlas.Config.Trees.
type Policy struct {
	Grace      time.Duration // chunks put this long before the oldest work under way stay too
	CacheBytes int64
	Pause      func() // see chunk.Sweep
	Tight      bool   // likewise
	// Unexpired has nodes that are kept without a walk. All that is wanted under them is among them.
	Unexpired *chunk.Expiries
	// Unshelved has runs that are safe elsewhere. They get no grace.
	Unshelved []history.Info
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
	stats, err := collect(atlas.Offline(ctx), db, p)
	if errors.Is(err, op.ErrUnreachable) && !errors.Is(err, op.ErrQueued) && db.FetchPriors(atlas.Briefly(ctx), db.Head()) == nil {
		return collect(atlas.Offline(ctx), db, p)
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
		chunks, _ := db.RunChunks(ctx, db.Config().Store, info) // those that can't be listed go when their grace ends
		spent = append(spent, chunks...)
	}
	// Work that ended before now has written its notes, and mark will read them.
	busySince := db.BusySince()
	return db.Config().Store.Sweep(ctx, chunk.Sweep{
		Since: busySince.Add(-p.Grace), CacheBytes: p.CacheBytes, Dropped: unlock, Pause: p.Pause,
		Unexpired: p.Unexpired, Spent: spent, SpentSince: busySince, Tight: p.Tight,
		Wary: !db.Config().Ashore && db.Config().Store.Room() == nil, // a station can fetch it again, and a full disk must make room
		Mark: func(keep, cache func(chunk.Hash) bool) error {
			before := db.Config().Store.ReadErrors()
			if err := mark(op.WithTimeout(ctx, atlas.SeaTimeout), db, Marker{db.Config().Store, keep, cache}, p); err != nil {
				return err
			}
			return awaitDisk(db, db.Config().Store.ReadErrors() != before)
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
	since, noted, _ := history.ReadMeta[int64](db.Config().Store, misreadKey)
	switch now := db.Config().Now(); {
	case !misread && !noted:
		return nil
	case !misread:
		b.Delete(misreadKey)
		return db.Config().Store.Apply(&b)
	case db.Config().Store.Room() != nil, noted && now.Sub(time.Unix(since, 0)).Abs() > misreadTimeout:
		return nil
	case !noted:
		b.Set(misreadKey, history.Marshal(now.Unix()))
	}
	return errors.Join(errMisread, db.Config().Store.Apply(&b))
}

var errMisread = errors.New("the disk has failed a read, so nothing was dropped; check it, and run repair in reach of a station: " +
	"after a day, or once the disk is full, gc goes on without what it can't read")

func mark(ctx context.Context, db *atlas.DB, m Marker, p Policy) error {
	shore, own, err := markRoots(ctx, db, m)
	if err != nil {
		return err
	}
	if p.Trees != nil {
		err = p.Trees(ctx, m, shore)
	} else {
		err = m.Cache(ctx, history.Tops(shore)...)
	}
	if err == nil {
		err = m.Keep(ctx, history.Tops(own)...)
	}
	if err == nil {
		err = markRuns(ctx, db, m)
	}
	if err != nil {
		return err
	}
	if err := markTrees(ctx, db, m); err != nil {
		return err
	}
	return markKept(ctx, db, m)
}

// markTrees keeps those of Config.Trees.
func markTrees(ctx context.Context, db *atlas.DB, m Marker) error {
	if db.Config().Trees == nil {
		return nil
	}
	roots, err := db.Config().Trees()
	for _, h := range roots {
		if err == nil {
			err = m.Keep(ctx, history.Tree(h)...)
		}
	}
	return err
}

// markRoots keeps every root's chunk and log. It returns the retained roots:
// those that stations settled, and those that no other peer can supply.
func markRoots(ctx context.Context, db *atlas.DB, m Marker) (shore, own []history.Root, err error) {
	head := db.Head()
	err = (history.Names{Store: m.store}).Each("", func(named history.Named) error {
		for _, h := range named.Version.Bases {
			root, err := m.Root(ctx, h)
			switch {
			case err != nil:
				return err
			case named.Collected || h != named.Hash:
			case named.MergedHere() || len(head.Bases) > 1 && slices.Contains(head.Bases, h):
				own = append(own, root)
			default:
				shore = append(shore, root)
			}
		}
		return nil
	})
	// A boat may read or tag a root that it only knows from the shore.
	inUse, useErr := db.InUse(ctx)
	for _, h := range inUse {
		if root, rootErr := m.Root(ctx, h); rootErr != nil {
			return nil, nil, rootErr
		} else if !db.IsCollected(h) {
			shore = append(shore, root)
		}
	}
	for _, h := range db.MergedBases() {
		root, rootErr := m.Root(ctx, h)
		own, err = append(own, root), errors.Join(err, rootErr)
	}
	return shore, own, errors.Join(err, useErr)
}

// markRuns keeps the shelved runs, and the logs that they build on.
func markRuns(ctx context.Context, db *atlas.DB, m Marker) error {
	base, err := history.LoadRoot(ctx, db.Reader(), db.Head().Bases[0])
	if err != nil {
		return err
	}
	parents := map[chunk.Hash]bool{}
	err = (history.RunIndex{Store: m.store}).Each(func(info history.Info) error {
		for _, h := range info.Parent.Bases {
			parents[h] = true
		}
		chunks, err := db.RunChunks(ctx, db.Config().Store, info)
		for _, h := range chunks {
			m.keep(h)
		}
		if _, missing := errors.AsType[*chunk.MissingError](err); !missing {
			return err
		}
		// Its blocks can't be told. If it is settled, its custodians have them.
		if tip, tipErr := base.Tip(ctx, db.Reader(), info.Writer); tipErr != nil || tip.Seq < info.Last {
			return fmt.Errorf("unsettled commits of writer %s are damaged; run repair: %w", info.Writer, err)
		}
		return nil
	})
	for h := range parents {
		if err != nil {
			break
		}
		// A run may name anything as its parent. One that is no root has nothing to keep.
		if _, err = m.Root(ctx, h); errors.Is(err, wire.ErrMalformed) || errors.Is(err, prolly.ErrMalformed) {
			err = nil
		}
	}
	return err
}

// markKept keeps what this peer has promised to read offline: the kept queries,
// at the head and at the other roots in use, and the records under pending edits.
func markKept(ctx context.Context, db *atlas.DB, m Marker) error {
	inUse, err := db.InUse(ctx)
	if err != nil {
		return err
	}
	slices.SortFunc(inUse, chunk.Hash.Compare)
	for _, h := range slices.Compact(inUse) {
		root, err := m.Root(ctx, h)
		if err != nil {
			return err
		}
		kept, err := db.KeptAt(ctx, root)
		for _, k := range kept {
			if err == nil {
				err = m.selected(ctx, root, k)
			}
		}
		if err != nil {
			return err
		}
	}
	if db.Config().Ashore {
		return nil
	}
	err = db.EachPrior(ctx, func(list chunk.Hash) { m.keep(list) }, func(base history.Root, keys prolly.Keys) error {
		return m.selected(ctx, base, index.Selection{Keys: keys})
	})
	if err != nil {
		return fmt.Errorf("find the records under pending edits: %w", err)
	}
	return nil
}
