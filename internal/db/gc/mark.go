package gc

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// mark walks all that a peer retains.
func mark(ctx context.Context, db *atlas.DB, m Marker, p Policy) error {
	shore, own, err := markRoots(ctx, db, m, p)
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
	if db.Store().Room() == nil { // after all walks of whole trees, as a made-up run may list any node
		m.runs(ctx, p.BrokenOff)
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
func markRoots(ctx context.Context, db *atlas.DB, m Marker, p Policy) (shore, own []history.Root, err error) {
	head := db.Head()
	if p.Names == nil {
		p.Names = allNames
	}
	err = p.Names(ctx, m, func(named history.Named) error {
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
	inUse, useErr := db.Roots.InUse(ctx)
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

func allNames(_ context.Context, m Marker, f func(history.Named) error) error {
	return history.Names{Store: m.store}.Each("", f)
}

// markRuns keeps the shelved runs, and the logs that they build on.
func markRuns(ctx context.Context, db *atlas.DB, m Marker) error {
	base, err := history.LoadRoot(ctx, db.Reader(), db.Head().Bases[0])
	if err != nil {
		return err
	}
	parents := map[chunk.Hash]bool{}
	err = (history.RunIndex{Store: m.store}).EachInParts(func(info history.Info) error {
		for _, h := range info.Parent.Bases {
			parents[h] = true
		}
		chunks, err := db.ShelvedChunks(ctx, info)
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
// at the head at the other roots in use and at that of an unfinished refresh, and the records under pending edits.
func markKept(ctx context.Context, db *atlas.DB, m Marker) error {
	inUse, err := db.Roots.InUse(ctx)
	if err != nil {
		return err
	}
	inUse = append(inUse, db.Keeper.Unfinished()...)
	slices.SortFunc(inUse, chunk.Hash.Compare)
	for _, h := range slices.Compact(inUse) {
		root, err := m.Root(ctx, h)
		if err != nil {
			return err
		}
		if root.Hash.IsZero() {
			m.noteUnseen(prolly.Subtree{Hash: h})
		}
		kept, err := db.Keeper.KeptAt(ctx, root)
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
	err = db.Views.EachPrior(ctx, func(list chunk.Hash) { m.keep(list); m.noteUnseen(prolly.Subtree{Hash: list}) }, func(base history.Root, keys prolly.Keys) error {
		return m.selected(ctx, base, index.Selection{Keys: keys})
	})
	if err != nil {
		return fmt.Errorf("find the records under pending edits: %w", err)
	}
	return nil
}
