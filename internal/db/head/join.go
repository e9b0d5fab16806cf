package head

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A head holds the whole past of each of its commits. history.Join goes by numbers,
// so its result is only a guess at the next head, and counts once it is proved to
// have lost nothing. Stations wait for ever for a commit that a parent names, so a
// wrong guess would strand all that this peer wrote on it.

// Join returns the head that holds head and another version. It fails where
// that would take two branches of a writer. The caller holds WriteMu, and has sealed.
func (db *Commits) Join(ctx context.Context, head, other history.Version) (history.Version, error) {
	joined, err := history.Join(ctx, db.reader, head, other)
	if (err == nil || errors.Is(err, op.ErrUnreachable)) && joined.Equal(head) && db.buildsOn(ctx, head, other) {
		return head, nil
	} else if err == nil {
		_, err = db.ProveJoin(ctx, head, other, joined)
	}
	if err != nil {
		return head, fmt.Errorf("add that root to this peer's head: %w", err)
	}
	return joined, nil
}

// buildsOn reports whether one of a head's pending commits has this very parent. The head
// then holds it, though the settled commits that proved that may not be aboard.
func (db *Commits) buildsOn(ctx context.Context, head, parent history.Version) bool {
	pending, _, err := db.Aboard(core.Offline(ctx), Holdings{Head: head}, nil)
	return err == nil && slices.ContainsFunc(pending, func(p history.Part) bool { return p.Parent.Equal(parent) })
}

// errApart has the class of a wait: the same call works once the shore has settled both branches, and this peer has synced.
func errApart(what string) error {
	return op.Unreachable("%s is on another branch of a writer that has forked; sync, and try again", what)
}

// ProveJoin fails unless joined holds all of head and other, and the past of the pending commits that it adds. It returns those.
func (db *Commits) ProveJoin(ctx context.Context, head, other, joined history.Version) (added []history.Part, err error) {
	bases := make([]history.Root, len(joined.Bases))
	for i, h := range joined.Bases {
		if bases[i], err = history.LoadRoot(ctx, db.reader, h); err != nil {
			return nil, err
		}
	}
	fresh := history.WithoutTips(joined.Tips, head.Tips)
	if added, err = db.Cover(ctx, bases[0], fresh, nil); err != nil {
		return nil, err
	}
	added = slices.DeleteFunc(added, func(p history.Part) bool { return p.To <= head.Seq(p.Writer) })
	roots, tips := slices.Concat(head.Bases, other.Bases), slices.Concat(head.Tips, other.Tips)
	for _, p := range added {
		if err := db.Merger().CheckEnd(ctx, p); err != nil {
			return nil, err
		}
		roots, tips = append(roots, p.Parent.Bases...), append(tips, p.Parent.Tips...)
	}
	if err := db.proveRoots(ctx, head, bases, roots); err != nil {
		return nil, err
	}
	if !slices.Equal(joined.Bases, head.Bases) {
		if err := db.proveUnforked(ctx, bases); err != nil {
			return nil, err
		}
		fresh = joined.Tips
	}
	// Pending commits must follow on from whatever the bases have of their writers.
	settled, err := db.endsOf(ctx, bases, fresh)
	if err != nil {
		return nil, err
	}
	lacking, err := db.Ancestry().VersionLacks(ctx, joined, append(tips, settled...))
	if err == nil && len(lacking) > 0 {
		err = errApart(fmt.Sprintf("commit %d of writer %s", lacking[0].Seq, lacking[0].Writer))
	}
	return added, err
}

// endsOf returns the last commits that the roots have of the tips' writers.
func (db *Commits) endsOf(ctx context.Context, roots []history.Root, tips []history.Tip) (ends []history.Tip, err error) {
	for _, root := range roots {
		ledger := history.NewLedger(ctx, db.reader, root)
		for _, t := range tips {
			chain, err := ledger.Chain(t.Writer)
			if err != nil {
				return nil, err
			}
			ends = append(ends, chain.Ends()...)
		}
	}
	return ends, nil
}

// proveRoots fails unless each of the roots is held by one of the bases, which are to take the place of head's.
func (db *Commits) proveRoots(ctx context.Context, head history.Version, bases []history.Root, roots []chunk.Hash) error {
	slices.SortFunc(roots, chunk.Hash.Compare)
	for _, h := range slices.Compact(roots) {
		if slices.ContainsFunc(bases, func(b history.Root) bool { return b.Hash == h }) || db.HasOutgrown(h) {
			continue
		}
		holder, err := db.holderOf(ctx, bases, h)
		if err != nil {
			return err
		}
		if slices.Contains(head.Bases, holder.Hash) {
			var b chunk.Batch
			NoteOutgrown(&b, h)
			_ = db.store.Apply(&b) // it only saves proving that again
		}
	}
	return nil
}

func (db *Commits) holderOf(ctx context.Context, bases []history.Root, h chunk.Hash) (history.Root, error) {
	root, err := history.LoadRoot(ctx, db.reader, h)
	if err != nil {
		return root, err
	}
	for _, base := range bases {
		if held, err := db.Ancestry().Contains(ctx, base, root); held || err != nil {
			return base, err
		}
	}
	return root, errApart("a commit of root " + h.Short())
}

// proveUnforked fails if a fork lies between two of a head's bases. Their logs would not say what the head holds, nor name it.
func (db *Commits) proveUnforked(ctx context.Context, bases []history.Root) error {
	for i, a := range bases {
		for _, b := range bases[:i] {
			if diffable, err := db.Ancestry().Diffable(ctx, a, b); err != nil {
				return err
			} else if !diffable {
				return errApart(fmt.Sprintf("a commit of root %s or %s", a.Hash.Short(), b.Hash.Short()))
			}
		}
	}
	return nil
}

func NoteOutgrown(b *chunk.Batch, roots ...chunk.Hash) {
	for _, h := range roots {
		b.Set(outgrownPrefix+h.String(), history.Marshal(true))
	}
}

func (db *Commits) HasOutgrown(root chunk.Hash) bool {
	_, ok, err := db.store.Meta(outgrownPrefix + root.String())
	return ok && err == nil
}
