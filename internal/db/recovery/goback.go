package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/roots"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// ErrPending matches a GoBack that would give up commits which nobody else brings again, and was not allowed to.
var ErrPending = errors.New("commits would be given up")

// ShoreRoot returns the retained root of the shore that a tag, a hash, or the start of one, stands for.
// It asks no other peer.
func ShoreRoot(ctx context.Context, db *atlas.DB, prefix string) (history.Root, error) {
	if prefix != "" { // which would be the head
		if named, err := db.Roots.Resolve(core.Offline(ctx), prefix); err == nil {
			prefix = named.Hash.String()
		} else if errors.Is(err, op.ErrBadInput) && roots.CheckTagName(prefix, true) == nil {
			return history.Root{}, err
		}
	}
	found, err := db.Roots.Known(core.Offline(ctx), prefix)
	switch {
	case errors.Is(err, op.ErrBadInput):
		return history.Root{}, op.BadInput("%q is neither a tag that this folder knows nor the start of a root", prefix)
	case err != nil:
		return history.Root{}, err
	case len(found) > 1:
		return history.Root{}, op.BadInput("%q could be root %s or %s; give more digits", prefix, found[0].Hash, found[1].Hash)
	case len(found) == 0 || !found[0].Version.IsSettled() || !found[0].IsVouchedFor() || found[0].Collected:
		return history.Root{}, op.BadInput("this folder retains no settled root %s; give one that every station retains", prefix)
	}
	return history.LoadRoot(ctx, db.Config().Store, found[0].Hash)
}

// WentBack counts the settled roots that a GoBack has forgotten, and the station's commits that are pending again.
type WentBack struct{ Forgotten, Kept int64 }

// GoBack forgets the settled roots that root doesn't hold, together with the metadata that also writes. If the head is on
// one of them it becomes root. Unless dropPending is set, the station's own commits stay pending over that, or it fails.
// No run is unlisted, so any can still settle again. Nothing else may be using the DB.
func GoBack(ctx context.Context, db *atlas.DB, root history.Root, dropPending bool, also func(*chunk.Batch)) (w WentBack, err error) {
	_, pending, _ := db.Commits.Outgoing(core.Offline(ctx)) // if they are damaged, no file can have saved them
	back, h := goingBack{db.Config().Store, root}, db.Commits.Holdings()
	later, err := back.isLater(ctx, h.Head)
	var own ownSettled
	if err == nil && later && !dropPending {
		own, err = back.ownToKeep(ctx, db, h)
	}
	if err != nil {
		return w, err
	}
	err = db.Commits.Update(ctx, func(ctx context.Context, tx *head.Tx) error {
		if later {
			if err := tx.Reset(root); err != nil {
				return err
			}
			tx.SetHoldings(head.Holdings{Head: history.Settled(root.Hash).With(own.tips...)})
			back.noteGivenUp(ctx, tx.Batch, history.BasesOf(history.RunsOf(pending), h.Head.Bases...))
		}
		also(tx.Batch)
		w.Kept = own.commits()
		w.Forgotten, err = back.forgetLater(ctx, tx.Batch)
		return err
	}, nil)
	return w, err
}

// ownToKeep fails with ErrPending if any commit would be given up. A rescue then takes the settled ones too.
func (g goingBack) ownToKeep(ctx context.Context, db *atlas.DB, h head.Holdings) (ownSettled, error) {
	own, err := g.findOwn(ctx, db, h.Head.Bases)
	switch {
	case err != nil || len(h.Tips()) == 0 && g.canKeep(ctx, own):
		return own, err
	case len(own.tips) == 0:
		return own, fmt.Errorf("this station's pending %w", ErrPending)
	case own.partial:
		err = fmt.Errorf("this station's own settled %w (some are no longer in its folder, and must be made again)", ErrPending)
	default:
		err = fmt.Errorf("this station's own settled %w", ErrPending)
	}
	return own, cmp.Or(db.Commits.NoteLostBase(own.lacks), err)
}

type goingBack struct {
	store *chunk.Store
	root  history.Root
}

// isLater reports whether a version is on a base that the root doesn't hold.
func (g goingBack) isLater(ctx context.Context, v history.Version) (bool, error) {
	for _, h := range v.Bases {
		base, err := history.LoadRoot(ctx, g.store, h)
		if err != nil {
			return false, err
		}
		if held, err := g.root.Contains(ctx, g.store, base); !held || err != nil {
			return true, err
		}
	}
	return false, nil
}

func (g goingBack) noteGivenUp(ctx context.Context, b *chunk.Batch, bases []chunk.Hash) {
	for _, h := range bases {
		if later, err := g.isLater(ctx, history.Settled(h)); later || err != nil {
			b.Set(givenUpPrefix+h.String(), history.Marshal(g.root.Hash))
		}
	}
}

// WentBackTo returns the root that this station went back to, if that took the given one from under pending commits.
func WentBackTo(db *atlas.DB, givenUp chunk.Hash) (root chunk.Hash, ok bool) {
	root, ok, _ = history.ReadMeta[chunk.Hash](db.Config().Store, givenUpPrefix+givenUp.String())
	return root, ok
}

// forgetLater unlists the later roots, and counts those that are settled.
func (g goingBack) forgetLater(ctx context.Context, b *chunk.Batch) (forgotten int64, err error) {
	names := history.Names{Store: g.store}
	err = names.Each("", func(named history.Named) error {
		later, err := g.isLater(ctx, named.Version)
		if isMissing(err) {
			later, err = !named.Collected, nil // any station that has its log, and keeps it, lists it again
		}
		if later && err == nil {
			if names.Delete(b, named.Hash); named.Version.IsSettled() {
				forgotten++
			}
		}
		return err
	})
	return forgotten, err
}
