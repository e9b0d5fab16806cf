package atlas

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/keep"
	"tidewater/internal/db/roots"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Two copies of a folder may both be written to, and their files then put together, as a synced drive does. The store
// opens with those that have its names. The commits of the others, its strays, are taken on as a swap would bring them.

// A fork is what the files of another copy have.
type fork struct {
	db    *DB
	tips  []history.Tip
	runs  []history.Info
	heads []history.Version
	notes map[string][]byte // the tags and kept queries that it has made
}

// CheckFiles puts back the store's files that another program has deleted or changed, and makes strays of the latter.
func (db *DB) CheckFiles() error {
	return errors.Join(db.store.CheckFiles(), db.Commits.CheckJournal())
}

// TakeInStrays takes on the commits of the store's strays, and then puts those away. If some commits can't be had, it
// takes on the rest, leaves the files, and fails with their names.
func (db *DB) TakeInStrays(ctx context.Context) error {
	_ = db.CheckFiles() // what it can't displace just now, it can't write over either
	strays, err := db.store.Strays(head.JournalName)
	if err != nil {
		return fmt.Errorf("look whether %s has files of another copy of this folder: %w", db.store.Dir(), err)
	} else if len(strays) == 0 {
		return nil
	}
	defer db.Work()()
	f := fork{db: db, notes: map[string][]byte{}}
	names := make([]string, len(strays))
	err = f.readSpares(ctx)
	for i, stray := range strays {
		if names[i] = fmt.Sprintf("%q", stray.Name); ctx.Err() == nil {
			err = cmp.Or(err, f.read(stray))
		}
	}
	if err = cmp.Or(err, ctx.Err(), f.takeOn(ctx), f.takeNotes()); err != nil {
		return fmt.Errorf("%s has files of another copy of this folder (%s), and not all of their commits could be taken in: %v; "+
			"sync on the machine that wrote them, or bring the rest of its files, and only then move these out of the folder",
			db.store.Dir(), strings.Join(names, ", "), err)
	}
	return db.store.PutAway(strays)
}

// readSpares adds the runs that have spares. Those of both copies are there, whichever's head has stayed.
func (f *fork) readSpares(ctx context.Context) error {
	names, err := f.db.store.Spares()
	for _, name := range names {
		if run, ok := head.RunOfSpare(name); ok {
			listed, listErr := f.db.RunIndex.Runs(history.Stretch{Writer: run.Writer, From: run.Last, To: run.Last})
			f.tips, err = append(f.tips, history.LastTips(listed)...), cmp.Or(err, listErr)
		}
	}
	return cmp.Or(err, f.db.UseSpares(ctx, false))
}

func (f *fork) read(stray chunk.Stray) error {
	c, err := f.db.store.ReadStray(stray)
	if err == nil && c.Damaged {
		err = errors.New("it is damaged")
	}
	err = cmp.Or(err, f.readJournal(c.Entries), f.readHead(c.Copy), f.readHead(c.Notes[head.StateKey]))
	var summaries chunk.Batch // they prove that one copy's root holds the other's, though the commits between are ashore
	defer func() { _ = f.db.store.Apply(&summaries) }()
	for key, value := range c.Notes {
		f.db.Ancestry().Summaries.TakeNote(&summaries, key, value)
		if run, ok := history.ListedRun(key, value); ok {
			f.runs = append(f.runs, run)
		} else if strings.HasPrefix(key, roots.TagPrefix) && roots.RootOfTag(value) != roots.RootOfTag(c.Shared[key]) ||
			strings.HasPrefix(key, view.KeepPrefix) && c.Shared[key] == nil {
			f.notes[key] = value
		}
	}
	if err != nil {
		return fmt.Errorf("%q: %w", stray.Name, err)
	}
	return nil
}

// takeNotes adds the other copy's tags and kept queries. Where a name has two roots, this copy's stays.
func (f *fork) takeNotes() error {
	var b chunk.Batch
	for _, key := range slices.Sorted(maps.Keys(f.notes)) {
		own, has, err := f.db.store.Meta(key)
		if err != nil {
			return err
		} else if !has {
			b.Set(key, f.notes[key])
		} else if name, isTag := strings.CutPrefix(key, roots.TagPrefix); isTag && roots.RootOfTag(own) != roots.RootOfTag(f.notes[key]) {
			f.db.store.NoteLoss(fmt.Sprintf("another copy of this folder was taken in, but not its tag %s, which named root %s there",
				name, roots.RootOfTag(f.notes[key])))
		}
	}
	b.Delete(keep.MarkKey) // so that the next sync sees to all that is kept
	return f.db.Persist(&b)
}

func (f *fork) readHead(note []byte) error {
	if note == nil {
		return nil
	}
	var s head.State
	err := history.Unmarshal(note, &s)
	f.tips, f.heads = slices.Concat(f.tips, s.Head.Tips, s.Carried, s.Aside), append(f.heads, s.Head)
	return err
}

// readJournal seals a journal's commits, up to any that is lost. They are not noted as unsent: the other copy may have sent them.
func (f *fork) readJournal(entries [][]byte) error {
	open, rest, _ := f.db.Commits.ReadOpenRun(entries)
	if open != nil {
		if f.db.cfg.Signer == nil || open.Run.Author != f.db.cfg.Signer.PublicKey() {
			return errors.New("its commits are another member's")
		}
		run, err := f.db.Commits.PutOpen(new(chunk.Batch), open)
		if err != nil {
			return err
		}
		f.runs, f.tips, f.heads = append(f.runs, run), append(f.tips, open.Version().Tips...), append(f.heads, open.Version())
	}
	if len(rest) > 0 {
		return errors.New("it is damaged")
	}
	return nil
}

// takeOn adopts the commits that the head's base lacks, but for those that follow one which is nowhere.
func (f *fork) takeOn(ctx context.Context) error {
	db := f.db
	if err := f.listSettled(ctx, db.Head().Bases...); err != nil && db.cfg.Ashore {
		return err
	}
	if bases := db.Head().Bases; len(bases) > 1 { // one may now be proved to hold the other
		_ = f.joinHeads(ctx, history.Settled(bases[0]))
	}
	f.advance(ctx)
	base, err := db.Base(ctx, history.Version{Bases: db.Head().Bases})
	if err != nil {
		return err
	}
	missed := f.addSettled(ctx, base)
	var runs []history.Info
	var tips []history.Tip
	for _, tip := range history.DistinctTips(f.tips) {
		parts, err := f.unsettled(ctx, base, tip)
		if missed = cmp.Or(missed, err); err == nil && len(parts) > 0 {
			runs, tips = append(runs, history.RunsOf(parts)...), append(tips, tip)
		}
	}
	return cmp.Or(db.adopt(ctx, history.Distinct(runs), tips...), f.joinHeads(ctx, f.heads...), missed)
}

// roots returns the bases of the other copy's heads.
func (f *fork) roots() []chunk.Hash { return history.Union(f.heads...).Bases }

// advance moves a boat to the other copy's base, if that is later and the store has all that is kept of it.
func (f *fork) advance(ctx context.Context) {
	if f.db.cfg.Ashore { // its head follows the shore
		return
	}
	for _, h := range f.roots() {
		if root, err := history.LoadRoot(ctx, f.db.store, h); err == nil {
			_ = f.listSettled(core.Offline(ctx), h)          // the root has them in any case
			_ = f.db.Keeper.Advance(core.Offline(ctx), root) // or else joinHeads does without
		}
	}
}

// joinHeads adds to a boat's head what the other copy's had, even if not all can then be read at sea. This machine may
// be the one that wrote it, and a read must rather fail than leave that out. Another branch of a writer stays carried.
func (f *fork) joinHeads(ctx context.Context, heads ...history.Version) error {
	if f.db.cfg.Ashore {
		return nil
	}
	ctx, unlock, err := f.db.LockOut(core.Offline(ctx))
	if err != nil {
		return err
	}
	defer unlock()
	return f.db.Commits.UpdateLocked(ctx, func(ctx context.Context, tx *head.Tx) error {
		for _, v := range heads {
			if tx.Join(ctx, v) != nil { // which leaves the head as it is, unless it is proved to hold both
				tx.Next.Head = history.Union(tx.Next.Head, history.Version{Bases: f.unproved(ctx, tx.Next.Head, v)})
			}
		}
		for _, h := range tx.Next.Head.Bases {
			if _, listed, _ := f.db.Names.Get(h); !listed {
				f.db.Names.AddRoot(tx.Batch, h)
			}
		}
		tx.Next.Carried = f.db.Commits.Outermost(tx.Next.Head, tx.Next.Carried)
		return nil
	})
}

// unproved returns the bases of v that no base of head is proved to hold. With those, reads fail until a station has joined them.
func (f *fork) unproved(ctx context.Context, head, v history.Version) []chunk.Hash {
	return slices.DeleteFunc(slices.Clone(v.Bases), func(h chunk.Hash) bool {
		roots, err := f.db.Ancestry().MaximalRoots(ctx, append(slices.Clip(head.Bases), h))
		return !f.db.store.Has(h) || err == nil && !slices.ContainsFunc(roots, func(r history.Root) bool { return r.Hash == h })
	})
}

// listSettled lists the runs that some roots have and only a stray lists. They prove that one root holds another, or the
// commits that are still pending here. A journal that is the other copy's may have given the head both.
func (f *fork) listSettled(ctx context.Context, roots ...chunk.Hash) error {
	settled := history.NewPast(ctx, f.db.reader, history.Version{Bases: roots})
	return f.db.adopt(ctx, history.Distinct(slices.DeleteFunc(slices.Clone(f.runs), func(run history.Info) bool {
		return settled.Seq(run.Writer) < run.Last || f.db.RunIndex.Has(run) || !f.db.Commits.HoldsRun(ctx, run)
	})))
}

// unsettled returns the commits up to tip that base lacks.
func (f *fork) unsettled(ctx context.Context, base history.Root, tip history.Tip) ([]history.Part, error) {
	tips := []history.Tip{tip}
	parts, lacking, err := f.db.CoverLocally(ctx, base, tips, nil, f.runs...)
	if err == nil && len(parts)+len(lacking) == 0 { // base has that number, but both copies may have used it
		if tips, err = f.db.Commits.Lacks(ctx, history.Settled(base.Hash), tips); err == nil && len(tips) > 0 {
			parts, _, err = f.db.CoverLocally(ctx, f.db.Empty(), tips, nil, f.runs...)
		}
	}
	if err == nil && (len(lacking) > 0 || len(tips) > 0 && len(parts) == 0) {
		err = fmt.Errorf("no file has all the commits of writer %s", tip.Writer)
	}
	return parts, err
}

// addSettled adds the commits that another copy of a station has settled, as no other station may know of them.
func (f *fork) addSettled(ctx context.Context, base history.Root) error {
	if !f.db.cfg.Ashore {
		return nil
	}
	for _, h := range f.roots() {
		root, err := history.LoadRoot(ctx, f.db.reader, h)
		if err != nil {
			return err
		}
		tips, err := history.Beyond(ctx, f.db.reader, base, root)
		if f.tips = append(f.tips, tips...); err != nil {
			return err
		}
	}
	return nil
}
