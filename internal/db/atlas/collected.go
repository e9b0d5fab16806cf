package atlas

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

func collectedError(root chunk.Hash) error {
	return fmt.Errorf("root %s %w: it was older than the retention period and had no tag; use a newer root", root.Short(), ErrCollected)
}

// IsCollected reports whether this peer has given up a root's trees.
func (db *DB) IsCollected(root chunk.Hash) bool {
	named, _, _ := db.names.Get(root)
	return named.Collected
}

// uncollected fails if this peer has collected one of v's bases, unless another still retains it. That may
// be a station that keeps roots for longer or for another's tag, or a boat that has been away.
func (db *DB) uncollected(ctx context.Context, v history.Version) error {
	for _, h := range v.Bases {
		named, _, err := db.names.Get(h)
		if err != nil {
			return err
		} else if !named.Collected {
			fetch.Doubt(ctx, h, func(ctx context.Context) bool {
				said := db.askVerdict(op.Within(ctx, AskTimeout), h)
				said.noteForRead(ctx, h)
				return said.collected || said.retained
			})
			continue
		}
		var said verdict
		if named.MadeOf == nil {
			said = db.askVerdict(ctx, h)
			said.noteForRead(ctx, h)
		} else { // it was merged here, so no station need know it
			said = db.askVerdict(op.Within(ctx, AskTimeout), h)
			said.collected = true
		}
		if err := said.refusal(h); err != nil {
			return err
		} else if db.cfg.Ashore || named.MadeOf != nil { // only custody takes a root back on a station, and only a merge one that was merged
			continue
		}
		var b chunk.Batch
		named.Collected, named.Time = false, time.Now().Unix()
		db.names.Set(&b, named)
		if err := db.store.Apply(&b); err != nil {
			return err
		}
	}
	return nil
}

// AskTimeout bounds asking other peers why a read has failed.
const AskTimeout = 2 * time.Second

// A verdict is what the peers in reach say of a settled root.
type verdict struct {
	retained  bool // by a station
	aboard    bool // a boat or reader retains it or has read it, and may have any part of it
	offered   bool // such a peer has just said so
	collected bool // by most witnesses; a boat's word, or one station's, doesn't show that

	toMerge *history.Named // if a station can say what it was merged from, and retains that
}

func (db *DB) askVerdict(ctx context.Context, root chunk.Hash) (said verdict) {
	if db.reader.Alone() {
		return verdict{collected: db.IsCollected(root)}
	}
	said.aboard = !db.cfg.Ashore && !db.IsCollected(root) && history.HasTop(ctx, db.store, root)
	claims, _ := db.cfg.Network.Locate(ctx, root.String())
	return said.with(root, claims)
}

func (said verdict) with(root chunk.Hash, claims []history.Named) verdict {
	for _, claim := range claims {
		switch {
		case claim.Hash != root:
		case claim.ToMerge():
			if !claim.Collected && claim.Version.WellFormed() {
				said.toMerge = &claim
			}
			said.collected = said.collected || claim.Collected && !claim.Hearsay
		case claim.Collected:
			said.collected = said.collected || !claim.Hearsay
		case claim.Hearsay:
			said.aboard, said.offered = true, true
		default:
			said.retained = true
		}
	}
	return said
}

// noteForRead lets a read of a root that only boats and readers may have end as soon as they have sent what they have.
func (said verdict) noteForRead(ctx context.Context, root chunk.Hash) {
	if said.collected && !said.retained {
		fetch.NoteBestEffort(ctx, collectedError(root))
	}
}

// refusal returns why a root that some peer has collected is not worth reading, or nil.
func (said verdict) refusal(root chunk.Hash) error {
	switch {
	case said.retained, said.aboard:
		return nil
	case said.collected:
		return collectedError(root)
	}
	return op.Unreachable("no peer in reach retains root %s, and too few stations answer to tell whether any other does; try again when they are in reach", root.Short())
}

// restsOnCollected reports whether a root was merged over one that the shore has collected. No witness need have had
// the merge itself, so that is how most can say that it is gone.
func (db *DB) restsOnCollected(ctx context.Context, merge history.Named) bool {
	return merge.MadeOf != nil && slices.ContainsFunc(merge.MadeOf.Bases, func(base chunk.Hash) bool {
		said := db.askVerdict(ctx, base)
		return said.collected && !said.retained
	})
}

// Explain turns the failure of a read at the versions into ErrCollected, if
// the reason that nobody has their data is that the stations collected it.
// A best-effort read says that itself once all in reach have denied having the rest. One that only ran out of time may have missed a boat's copy.
func (db *DB) Explain(ctx context.Context, failure error, versions ...history.Version) error {
	if !errors.Is(failure, op.ErrUnreachable) {
		return failure
	}
	for _, v := range versions {
		for _, h := range v.Bases {
			if said := db.askVerdict(op.Within(ctx, AskTimeout), h); said.collected && !said.retained {
				if said.offered && fetch.BestEffort(ctx) != nil {
					return fmt.Errorf("the stations have collected root %s, and what a boat may still have of it did not come in time: %w", h.Short(), failure)
				}
				return collectedError(h)
			}
		}
	}
	return failure
}

// PartlyCollected reports whether any station has collected a base of v.
func (db *DB) PartlyCollected(ctx context.Context, v history.Version) bool {
	return slices.ContainsFunc(v.Bases, func(h chunk.Hash) bool {
		return db.cfg.Ashore && db.IsCollected(h) || !db.reader.Alone() && !IsOffline(ctx) && db.cfg.Network.AnyHasCollected(ctx, h)
	})
}

// RootsUnder returns the settled roots that a read of the named root depends on.
func RootsUnder(named history.Named) []chunk.Hash {
	if named.MadeOf == nil {
		return named.Version.Bases
	}
	return slices.Concat(named.Version.Bases, named.MadeOf.Bases)
}

// tagged returns the settled roots under this peer's tags and, on a station, the shared ones.
func (db *DB) tagged() (roots []chunk.Hash, err error) {
	tags, err := db.Tags()
	for _, named := range tags {
		roots = append(roots, db.RootsUnderTag(named)...)
	}
	if db.cfg.Ashore && db.cfg.Shared != nil {
		for _, h := range db.cfg.Shared.Tags() {
			// A member may share any hash at all.
			named, known, nameErr := db.names.Get(h)
			if err = errors.Join(err, nameErr); known && named.Version.IsSettled() && !named.Collected {
				roots = append(roots, h)
			}
		}
	}
	return roots, err
}

// InUse returns the settled roots that this peer retains whatever their age: those
// under its head, its pending and carried commits, its tags and reads under way.
func (db *DB) InUse(ctx context.Context) ([]chunk.Hash, error) {
	roots, err := db.tagged()
	if err != nil {
		return nil, err
	}
	s, open := db.snapshot()
	_, parts, err := db.aboard(ctx, Holdings{Head: s.Head, Carried: s.Carried}, open)
	for _, p := range parts {
		roots = append(roots, p.Parent.Bases...)
	}
	return slices.Concat(roots, s.Head.Bases, db.holds.held()), err
}

// Retained lists the settled roots that are not collected.
func (db *DB) Retained() (retained []history.Named, err error) {
	err = db.names.Each("", func(named history.Named) error {
		if named.Version.IsSettled() && !named.Collected {
			retained = append(retained, named)
		}
		return nil
	})
	return retained, err
}

// GiveUp marks roots as collected, durably, and returns how many. It leaves out
// those that have been taken into use since they were listed.
func (db *DB) GiveUp(roots ...history.Named) (given int, err error) {
	for batch := range slices.Chunk(roots, 1024) {
		n, err := db.giveUp(batch)
		if given += n; err != nil {
			return given, err
		}
	}
	return given, db.store.Sync()
}

func (db *DB) giveUp(roots []history.Named) (given int, err error) {
	db.holds.mu.Lock()
	defer db.holds.mu.Unlock()
	var b chunk.Batch
	for _, listed := range roots {
		named, _, err := db.names.Get(listed.Hash)
		if err != nil {
			return 0, err
		}
		if named.Time == listed.Time && db.holds.roots[named.Hash] == 0 && !slices.Contains(db.Head().Bases, named.Hash) {
			named.Collected, given = true, given+1
			db.names.Set(&b, named)
		}
	}
	if given > 0 && len(db.holds.roots) == 0 {
		db.merged.Clear()
	}
	return given, db.store.Apply(&b)
}
