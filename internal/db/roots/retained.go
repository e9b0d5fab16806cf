package roots

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// restsOnCollected reports whether a root was merged over one that the shore has collected. No witness need have had
// the merge itself, so that is how most can say that it is gone.
func (db *Registry) restsOnCollected(ctx context.Context, merge history.Named) bool {
	return merge.MadeOf != nil && slices.ContainsFunc(merge.MadeOf.Bases, func(base chunk.Hash) bool {
		said := db.AskVerdict(ctx, base)
		return said.Collected && !said.Retained
	})
}

// Explain turns the failure of a read at the versions into ErrCollected, if
// the reason that nobody has their data is that the stations collected it.
// A best-effort read says that itself once all in reach have denied having the rest. One that only ran out of time may have missed a boat's copy.
func (db *Registry) Explain(ctx context.Context, failure error, versions ...history.Version) error {
	if !errors.Is(failure, op.ErrUnreachable) {
		return failure
	}
	for _, v := range versions {
		for _, h := range v.Bases {
			if said := db.AskVerdict(op.Within(ctx, core.AskTimeout), h); said.Collected && !said.Retained {
				if said.Offered && fetch.BestEffort(ctx) != nil {
					return fmt.Errorf("the stations have collected root %s, and what a boat may still have of it did not come in time: %w", h.Short(), failure)
				}
				return core.CollectedError(h)
			}
		}
	}
	return failure
}

// PartlyCollected reports whether any station has collected a base of v.
func (db *Registry) PartlyCollected(ctx context.Context, v history.Version) bool {
	return slices.ContainsFunc(v.Bases, func(h chunk.Hash) bool {
		return db.cfg.Ashore && db.IsCollected(h) || !db.reader.Alone() && !core.IsOffline(ctx) && db.cfg.Network.AnyHasCollected(ctx, h)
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
func (db *Registry) tagged() (roots []chunk.Hash, err error) {
	tags, err := db.Tags()
	for _, named := range tags {
		roots = append(roots, db.RootsUnderTag(named)...)
	}
	if db.cfg.Ashore && db.cfg.Shared != nil {
		for _, h := range db.cfg.Shared.Tags() {
			// A member may share any hash at all.
			named, known, nameErr := db.Names.Get(h)
			if err = errors.Join(err, nameErr); known && named.Version.IsSettled() && !named.Collected {
				roots = append(roots, h)
			}
		}
	}
	return roots, err
}

// InUse returns the settled roots that this peer retains whatever their age: those
// under its head, its pending and carried commits, its tags and reads under way.
func (db *Registry) InUse(ctx context.Context) ([]chunk.Hash, error) {
	roots, err := db.tagged()
	if err != nil {
		return nil, err
	}
	s, open := db.commits.State()
	_, parts, err := db.commits.Aboard(ctx, head.Holdings{Head: s.Head, Carried: s.Carried}, open)
	for _, p := range parts {
		roots = append(roots, p.Parent.Bases...)
	}
	return slices.Concat(roots, s.Head.Bases, db.HeldRoots()), err
}
