package core

import (
	"context"
	"fmt"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// RunChunks lists a run's chunk and its blocks.
func (db *Core) RunChunks(ctx context.Context, src chunk.Source, info history.Info) ([]chunk.Hash, error) {
	return runChunks(ctx, src, info, history.DecodeRun)
}

type runDecoder func(chunk.Chunk) (*history.Run, error)

// ShelvedChunks is RunChunks for a run whose signature was checked when it was shelved here.
func (db *Core) ShelvedChunks(ctx context.Context, info history.Info) ([]chunk.Hash, error) {
	return runChunks(ctx, db.store, info, history.ParseRun)
}

// HoldsShelved reports whether the store holds all of a shelved run's chunks.
func (db *Core) HoldsShelved(ctx context.Context, info history.Info) bool {
	chunks, err := db.ShelvedChunks(ctx, info)
	return err == nil && db.HoldsChunks(chunks)
}

func (db *Core) HoldsChunks(chunks []chunk.Hash) bool {
	return !slices.ContainsFunc(chunks, func(h chunk.Hash) bool { return !db.store.Has(h) })
}

func runChunks(ctx context.Context, src chunk.Source, info history.Info, decode runDecoder) ([]chunk.Hash, error) {
	c, err := chunk.GetOne(ctx, src, info.Hash)
	if err != nil {
		return nil, err
	}
	run, err := decode(c)
	if err != nil {
		return nil, err
	}
	return append(run.Blocks, info.Hash), nil
}

// SecureRun makes the store hold all of a run, and saves it from a collection under way.
func (db *Core) SecureRun(ctx context.Context, info history.Info) error {
	return db.secureRun(ctx, info, history.DecodeRun)
}

// secureChecked is SecureRun for a run whose signature has just been checked.
func (db *Core) secureChecked(ctx context.Context, info history.Info) error {
	return db.secureRun(ctx, info, history.ParseRun)
}

func (db *Core) secureRun(ctx context.Context, info history.Info, decode runDecoder) error {
	src := db.reader.Source(info.Key())
	chunks, err := runChunks(ctx, src, info, decode)
	for _, h := range chunks {
		for held := false; err == nil && !held; {
			if held, err = db.store.Renew(h); err == nil && !held {
				_, err = chunk.GetOne(ctx, src, h)
			}
		}
	}
	return err
}

// Unshelve forgets runs that are safe elsewhere, so that the next collection drops them.
// While missing runs are being fetched to join those that are here, it leaves them all for a later call.
func (db *Core) Unshelve(runs []history.Info) error {
	if !db.shelfMu.TryLock() {
		return nil
	}
	defer db.shelfMu.Unlock()
	judged := map[record.Writer]bool{}
	for batch := range slices.Chunk(runs, 1024) {
		var b chunk.Batch
		for _, info := range batch {
			if db.RunIndex.Remove(&b, info); !judged[info.Writer] && db.IsSelf(db.AuthorOf(context.Background(), info)) {
				b.Set(OwnWriterPrefix+info.Writer.String(), history.Marshal(true))
			}
			judged[info.Writer] = true
		}
		if err := db.ShelveChecked(&b, nil); err != nil {
			return err
		}
	}
	return nil
}

// Rebuild makes some segments of a root again, from all its commits. If none
// are named, it settles the whole root, which also brings back the top tree.
func (db *Core) Rebuild(ctx context.Context, root history.Root, segments []prolly.Subtree) error {
	empty := db.Empty()
	plan, err := db.Between(ctx, empty, root)
	if err != nil {
		return err
	}
	if len(segments) > 0 {
		return db.merger.Salvage(ctx, plan, segments)
	}
	rebuilt, err := db.merger.Apply(ctx, empty, plan)
	if err == nil && rebuilt != root {
		err = fmt.Errorf("the commits of root %s settle to %s", root.Hash.Short(), rebuilt.Hash.Short())
	}
	return err
}
