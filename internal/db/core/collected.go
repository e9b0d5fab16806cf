package core

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A settled root is retained until it is marked as collected. That mark is on
// disk before any of its nodes is dropped, so a read never takes what is left of
// a tree for one that is merely out of reach.

// ErrCollected matches a read at a root whose trees are no longer kept.
var ErrCollected = errors.New("was collected")

func CollectedError(root chunk.Hash) error {
	return fmt.Errorf("root %s %w: it was older than the retention period and had no tag; use a newer root", root.Short(), ErrCollected)
}

// IsCollected reports whether this peer has given up a root's trees.
func (db *Core) IsCollected(root chunk.Hash) bool {
	named, _, _ := db.Names.Get(root)
	return named.Collected
}

// Uncollected fails if this peer has collected one of v's bases, unless another still retains it. That may
// be a station that keeps roots for longer or for another's tag, or a boat that has been away.
func (db *Core) Uncollected(ctx context.Context, v history.Version) error {
	for _, h := range v.Bases {
		named, _, err := db.Names.Get(h)
		if err != nil {
			return err
		} else if !named.Collected {
			fetch.Doubt(ctx, h, func(ctx context.Context) bool {
				said := db.AskVerdict(op.Within(ctx, AskTimeout), h)
				said.NoteForRead(ctx, h)
				return said.Collected || said.Retained
			})
			continue
		}
		var said Verdict
		if named.MadeOf == nil {
			said = db.AskVerdict(ctx, h)
			said.NoteForRead(ctx, h)
		} else { // it was merged here, so no station need know it
			said = db.AskVerdict(op.Within(ctx, AskTimeout), h)
			said.Collected = true
		}
		if err := said.Refusal(h); err != nil {
			return err
		} else if db.cfg.Ashore || named.MadeOf != nil { // only custody takes a root back on a station, and only a merge one that was merged
			continue
		}
		var b chunk.Batch
		named.Collected, named.Time = false, time.Now().Unix()
		db.Names.Set(&b, named)
		if err := db.store.Apply(&b); err != nil {
			return err
		}
	}
	return nil
}

// AskTimeout bounds asking other peers why a read has failed.
const AskTimeout = 2 * time.Second

// A Verdict is what the peers in reach say of a settled root.
type Verdict struct {
	Retained  bool // by a station
	aboard    bool // a boat or reader retains it or has read it, and may have any part of it
	Offered   bool // such a peer has just said so
	Collected bool // by most witnesses; a boat's word, or one station's, doesn't show that

	ToMerge *history.Named // if a station can say what it was merged from, and retains that
}

func (db *Core) AskVerdict(ctx context.Context, root chunk.Hash) (said Verdict) {
	if db.reader.Alone() {
		return Verdict{Collected: db.IsCollected(root)}
	}
	said.aboard = !db.cfg.Ashore && !db.IsCollected(root) && history.HasTop(ctx, db.store, root)
	claims, _ := db.cfg.Network.Locate(ctx, root.String())
	return said.With(root, claims)
}

func (said Verdict) With(root chunk.Hash, claims []history.Named) Verdict {
	for _, claim := range claims {
		switch {
		case claim.Hash != root:
		case claim.ToMerge():
			if !claim.Collected && claim.Version.WellFormed() {
				said.ToMerge = &claim
			}
			said.Collected = said.Collected || claim.Collected && !claim.Hearsay
		case claim.Collected:
			said.Collected = said.Collected || !claim.Hearsay
		case claim.Hearsay:
			said.aboard, said.Offered = true, true
		default:
			said.Retained = true
		}
	}
	return said
}

// NoteForRead lets a read of a root that only boats and readers may have end as soon as they have sent what they have.
func (said Verdict) NoteForRead(ctx context.Context, root chunk.Hash) {
	if said.Collected && !said.Retained {
		fetch.NoteBestEffort(ctx, CollectedError(root))
	}
}

// Refusal returns why a root that some peer has collected is not worth reading, or nil.
func (said Verdict) Refusal(root chunk.Hash) error {
	switch {
	case said.Retained, said.aboard:
		return nil
	case said.Collected:
		return CollectedError(root)
	}
	return op.Unreachable("no peer in reach retains root %s, and too few stations answer to tell whether any other does; try again when they are in reach", root.Short())
}

// Retained lists the settled roots that are not collected.
func (db *Core) Retained() (retained []history.Named, err error) {
	err = db.Names.Each("", func(named history.Named) error {
		if named.Version.IsSettled() && !named.Collected {
			retained = append(retained, named)
		}
		return nil
	})
	return retained, err
}

// GiveUp marks roots as collected, durably, and returns how many. It leaves out
// those that have been taken into use since they were listed.
func (db *Core) GiveUp(roots ...history.Named) (given int, err error) {
	for batch := range slices.Chunk(roots, 1024) {
		n, err := db.giveUp(batch)
		if given += n; err != nil {
			return given, err
		}
	}
	return given, db.store.Sync()
}

func (db *Core) giveUp(roots []history.Named) (given int, err error) {
	db.holds.mu.Lock()
	defer db.holds.mu.Unlock()
	var b chunk.Batch
	for _, listed := range roots {
		named, _, err := db.Names.Get(listed.Hash)
		if err != nil {
			return 0, err
		}
		if named.Time == listed.Time && db.holds.roots[named.Hash] == 0 && !slices.Contains(db.Head().Bases, named.Hash) {
			named.Collected, given = true, given+1
			db.Names.Set(&b, named)
		}
	}
	if given > 0 && len(db.holds.roots) == 0 {
		db.merged.Clear()
	}
	return given, db.store.Apply(&b)
}

// noteIfOnCollected has a station note, as part of b, a new run on a collected root. Unlike that of an old commit, its
// root has never had its retention period, so any peer reads it from commits.
func (db *Core) noteIfOnCollected(b *chunk.Batch, run history.Info) {
	if !db.cfg.Ashore || !slices.ContainsFunc(run.Parent.Bases, db.IsCollected) {
		return
	}
	settled := history.NewPast(context.Background(), db.store, history.Version{Bases: db.Head().Bases})
	if settled.Seq(run.Writer) < run.Last {
		b.Set(OnCollectedPrefix+run.Hash.String(), history.Marshal(true))
	}
}
