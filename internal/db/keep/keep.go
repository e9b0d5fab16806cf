package keep

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/head"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// earlierBases is how many former bases the head remembers.
const earlierBases = 4

// Keep fetches a filter's data and holds it from now on. It returns the version
// that it read, and how many records match there. It passes any observers each record that it holds.
func (db *Keeper) Keep(ctx context.Context, filter index.Filter, observers ...func(record.State)) (history.Version, int64, error) {
	ctx, err := db.KeepMu.Take(ctx)
	if err != nil {
		return history.Version{}, 0, err
	}
	defer db.KeepMu.Unlock()
	db.views.Keeping.Add(1)
	defer db.views.Keeping.Add(-1)
	head := db.Head()
	var records int64
	reading, err := db.views.Query(ctx, head, view.Query{Filter: filter}, func([]byte, record.State) error { records++; return nil })
	if err != nil {
		return head, 0, err
	}
	v, err := db.views.Open(ctx, head)
	if err != nil {
		return head, 0, err
	}
	defer v.Close()
	base, crowded := v.Base, false
	selection, err := db.holdToKeep(ctx, base, index.Selection{Range: reading.Range, Filter: filter}) // the query may have read less
	if err == nil {
		err = v.EachHeld(ctx, []index.Selection{selection}, func(s record.State) {
			crowded = crowded || s.Crowded()
			for _, observe := range observers {
				observe(s)
			}
		})
	}
	if err == nil && crowded {
		err = db.views.FetchShares(ctx, base, selection)
	}
	if err == nil {
		_, err = db.views.KeptTaxa(ctx, base, selection)
	}
	if err != nil {
		return head, 0, err
	}
	var b chunk.Batch
	b.Set(view.KeepKey(filter), history.Marshal(selection))
	was, kept, err := history.ReadMeta[index.Selection](db.store, view.KeepKey(filter))
	if err == nil && kept && was.Range != selection.Range {
		return head, records, db.giveUpRanges(ctx, &b)
	} else if err == nil && !kept {
		if err := db.commits.RoomForNote(); err != nil {
			return head, 0, err
		}
	}
	return head, records, db.Persist(&b)
}

// Release stops keeping a filter, or all of them if it is nil, and returns how
// many. Records with pending edits stay pinned.
func (db *Keeper) Release(ctx context.Context, filter *index.Filter) (int, error) {
	ctx, err := db.KeepMu.Take(ctx)
	if err != nil {
		return 0, err
	}
	defer db.KeepMu.Unlock()
	var kept []string // by key, so that a note that can't be read can be released too
	if err := db.store.ScanMeta(view.KeepPrefix, func(key string, _ []byte) error { kept = append(kept, key); return nil }); err != nil {
		return 0, err
	}
	if filter != nil {
		if kept = slices.DeleteFunc(kept, func(key string) bool { return key != view.KeepKey(*filter) }); len(kept) == 0 {
			return 0, op.BadInput("that query is not kept; status lists those that are")
		}
	}
	if len(kept) == 0 {
		return 0, nil
	}
	var b chunk.Batch
	for _, key := range kept {
		b.Delete(key)
	}
	return len(kept), db.giveUpRanges(ctx, &b)
}

// giveUpRanges saves a batch that ends the keeping of some ranges. The records under
// pending edits may be found only through those, so it pins them. The caller holds KeepMu.
func (db *Keeper) giveUpRanges(ctx context.Context, b *chunk.Batch) error {
	defer db.Work()()
	return db.commits.InWriteTurn(ctx, func(ctx context.Context) error {
		if err := db.store.Steadily(func() error { return db.views.Pin(ctx, b) }); err != nil {
			return err
		}
		return db.Persist(b)
	}, func(ctx context.Context) error { return db.views.FetchPriors(ctx, db.Head()) })
}

// ErrDiverged matches an Advance to a root that lacks some of the head's settled commits.
var ErrDiverged = errors.New("does not hold this peer's settled root")

// Advance makes root the head's base, unless the head has it already. Whatever
// is kept is fetched first, so a peer never gives up a root that it can read
// for one that it can't. Commits that root lacks stay pending.
func (db *Keeper) Advance(ctx context.Context, root history.Root) error {
	return db.Move(ctx, Move{Root: root})
}

// Move is Advance on a station's word.
func (db *Keeper) Move(ctx context.Context, m Move) (err error) {
	root, heldBases, held := m.Root, m.HeldBases, m.Held
	if !root.Valid() || root.Bits != db.cfg.Bits {
		return fmt.Errorf("%s is not a root of this atlas", root.Hash.Short())
	}
	defer db.Hold(root.Hash)() // or it could expire just as it becomes the head
	if slices.Contains(db.Head().Bases, root.Hash) {
		return db.cfg.BeforeHeadMoves(ctx, history.Settled(root.Hash)) // without queueing behind a refresh
	}
	if ctx, err = db.KeepMu.Take(ctx); err != nil {
		return err
	}
	defer db.KeepMu.Unlock()
	defer func() {
		if err != nil && !db.cfg.Ashore && (ctx.Err() != nil || errors.Is(err, op.ErrUnreachable)) {
			db.noteUnfinished(m)
		}
	}()
	old := db.Head()
	if slices.Contains(old.Bases, root.Hash) {
		return nil
	}
	if old.Equal(history.Settled(db.Empty().Hash)) { // nothing can come twice, so one walk will do
		if err := db.reader.Ensure(ctx, fetch.Want{From: history.Tree(root.Log)}); err != nil {
			return err
		}
	}
	if err := db.reader.Refresh(ctx, history.Tree(root.Log), nil, fetch.Leaves); err != nil {
		return err
	}
	if err := db.store.Put(root.Chunk(), chunk.Chunk{}); err != nil {
		return err
	}
	maximal := db.Ancestry().MaximalRoots
	if slices.Equal(old.Bases, heldBases) {
		maximal = func(ctx context.Context, hashes []chunk.Hash) ([]history.Root, error) {
			return history.MaximalRoots(ctx, db.reader, hashes)
		}
	}
	bases, err := maximal(ctx, append(slices.Clip(old.Bases), root.Hash))
	if err != nil || !slices.Contains(bases, root) {
		return err
	}
	if len(bases) > 1 {
		return fmt.Errorf("root %s %w", root.Hash.Short(), ErrDiverged)
	}
	prove := func(ctx context.Context) error {
		s, open := db.commits.State()
		_, err := db.Astray(ctx, root, history.WithoutTips(s.Head.Tips, held), open)
		return err
	}
	if err := db.commits.InWriteTurn(ctx, func(ctx context.Context) error { return db.commits.CheckBranches(ctx, root, held) }, prove); err != nil {
		return err
	}
	if err := db.refreshKept(ctx, old, root); err != nil {
		return err
	}
	if err := db.cfg.BeforeHeadMoves(ctx, history.Settled(root.Hash)); err != nil {
		return err
	}
	return db.commits.InWriteTurn(ctx, func(ctx context.Context) error { return db.moveBase(ctx, old, root, held) }, func(ctx context.Context) error {
		if err := prove(ctx); err != nil {
			return err
		}
		head, err := db.headOn(ctx, db.Head(), old, root)
		if err != nil || db.cfg.Ashore {
			return err
		}
		if m.IfCheap {
			if err := db.views.CheckPriorsAreCheap(ctx, head); err != nil {
				return err
			}
		}
		return db.views.FetchPriors(ctx, head)
	})
}

// headOn returns head with root under it. root holds the bases of was, an earlier head.
func (db *Keeper) headOn(ctx context.Context, head, was history.Version, root history.Root) (history.Version, error) {
	if slices.Equal(head.Bases, was.Bases) {
		return history.Join(ctx, db.reader, history.Version{Bases: []chunk.Hash{root.Hash}, Tips: head.Tips})
	}
	return db.commits.Join(ctx, head, history.Settled(root.Hash)) // a commit has brought another base meanwhile
}

// moveBase saves the head with root under it. The caller holds WriteMu.
func (db *Keeper) moveBase(ctx context.Context, old history.Version, root history.Root, held []history.Tip) error {
	next, err := db.advanced(ctx, old, root, held)
	if err != nil {
		return err
	}
	var b chunk.Batch
	if named, ok, err := db.Names.Get(root.Hash); err != nil {
		return err
	} else if !ok || !named.IsVouchedFor() || named.Collected {
		db.Names.AddRoot(&b, root.Hash)
	}
	if err := db.Names.Renew(&b, old.Bases...); err != nil {
		return err
	}
	if err := db.commits.NoteLeftBehind(ctx, &b, root, held); err != nil {
		return err
	}
	head.NoteOutgrown(&b, old.Bases...)
	b.Delete(piecemealKey)
	b.Delete(unfinishedKey)
	if !db.cfg.Ashore {
		if err := db.views.PinUnderTags(ctx, &b); err != nil {
			return err
		}
	}
	if len(next.Head.Tips) == 0 {
		b.Delete(head.PinsKey)
	}
	if len(next.Head.Tips)+len(next.Carried) == 0 {
		if err := db.commits.ForgetUnsent(&b); err != nil {
			return err
		}
	}
	return db.commits.SaveLocked(&b, next)
}

// advanced returns the state with root as its base. root holds the bases of was, an earlier head. The caller holds WriteMu.
func (db *Keeper) advanced(ctx context.Context, was history.Version, root history.Root, held []history.Tip) (head.State, error) {
	next, _ := db.commits.State()
	if err := db.commits.CheckBranches(ctx, root, held); err != nil {
		return next, err
	}
	old, err := history.LoadRoot(ctx, db.reader, next.Head.Bases[0])
	if err != nil {
		return next, err
	}
	next.Earlier = append([]chunk.Hash{old.Top}, next.Earlier[:min(len(next.Earlier), earlierBases-1)]...)
	if !slices.Equal(next.Head.Bases, was.Bases) {
		err = db.commits.SealLocked()
	}
	if err == nil {
		next.Head, err = db.headOn(ctx, next.Head, was, root)
	}
	if err != nil {
		return next, err
	}
	next.Carried, _ = db.Ancestry().AtHand().Lacks(ctx, root, history.WithoutTips(next.Carried, held)) // if in doubt, they are carried on
	if len(next.Aside) > 0 {
		next.Aside, _ = db.Ancestry().AtHand().Lacks(ctx, root, next.Aside)
	}
	if db.cfg.Ashore {
		return next, nil
	}
	return next, db.views.FetchPriors(ctx, next.Head)
}
