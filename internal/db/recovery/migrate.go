package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// An oldCopy is what a folder of version 3 to 5 noted of a run that its repair had committed again.
type oldCopy struct {
	Copy, Original history.Stretch
	Lacks          []history.Stretch
	// Beside is set for edits that were set aside: they are carried, and not in the head. It is the copy of the others.
	Beside  history.Tip `cbor:",omitzero"`
	Checked uint64
}

// Migrate upgrades what a folder of a version from 0 to 5 kept about its unsettled commits. It may be repeated, until
// the folder is used in any other way. A lost base needs nothing, and edits that were set aside stay carried.
func Migrate(ctx context.Context, db *atlas.DB) error {
	ctx = core.Offline(ctx)
	defer db.Work()()
	if err := useOldSpares(ctx, db.Config().Store); err != nil {
		return err
	}
	if !db.Config().Ashore && len(db.Commits.Holdings().Tips()) > 0 {
		if err := noteUnsent(ctx, db); err != nil {
			return err
		}
	}
	if err := dropCopyNotes(ctx, db); err != nil {
		return err
	}
	return db.Commits.KeepSpares(ctx)
}

// useOldSpares stores again each run that has a spare in a pack, and lets go of the spare.
func useOldSpares(ctx context.Context, store *chunk.Store) error {
	var spares []chunk.Hash
	var b chunk.Batch
	err := history.SkipUnreadable(history.ScanMeta(store, oldSparePrefix, func(key string, h chunk.Hash) error {
		spares = append(spares, h)
		b.Delete(key)
		return nil
	}))
	if err != nil || len(spares) == 0 {
		return err
	}
	for _, h := range spares {
		spare, err := chunk.GetOne(ctx, store, h)
		if isMissing(err) {
			continue
		} else if err != nil {
			return err
		}
		in := wire.NewReader(spare.Data)
		for _, c := range []chunk.Chunk{chunk.New(in.Bytes()), chunk.New(in.Rest())} {
			_, _ = chunk.GetOne(ctx, store, c.Hash) // which finds any damage, so that the put mends it
			if err := store.PutInReserve(c); err != nil {
				return err
			}
		}
	}
	return store.Apply(&b)
}

// noteUnsent notes this member's unsettled runs that come after the last that the boat had sent of their writer.
func noteUnsent(ctx context.Context, db *atlas.DB) error {
	store, h := db.Config().Store, db.Commits.Holdings()
	if _, done, err := store.Meta(unsentNotedKey); done || err != nil {
		return err
	}
	settled := history.NewPast(ctx, store, history.Version{Bases: h.Head.Bases})
	var b chunk.Batch
	b.Set(unsentNotedKey, history.Marshal(true))
	for _, tip := range h.Tips() {
		sent, _, err := history.ReadMeta[uint64](store, oldSentPrefix+tip.Writer.String())
		if err != nil {
			continue // any may have been sent
		}
		runs, _ := db.Commits.RunsOf(tip.Writer, settled.Seq(tip.Writer)+1) // without their listings, they count as sent
		for _, run := range runs {
			if run.IsOld() && run.First > sent && IsOwn(ctx, db, run) {
				head.NoteUnsent(&b, run)
			}
		}
	}
	return store.Apply(&b)
}

// dropCopyNotes deletes the notes of copies. They served a later commit that replaced again what a lost commit, or an
// edit that was set aside, brought back when it settled. It does what can be done of that now, and reports the rest.
func dropCopyNotes(ctx context.Context, db *atlas.DB) error {
	store := db.Config().Store
	var notes []oldCopy
	err := history.ScanMeta(store, oldCopiedPrefix, func(_ string, c oldCopy) error { notes = append(notes, c); return nil })
	if err = history.SkipUnreadable(err); err != nil || len(notes) == 0 {
		return err
	}
	store.NoteLoss(fmt.Sprintf("an older build's repair has committed some commits again (found %s): if one that it gave up "+
		"settles after all, values that were replaced come back as conflicts", today(db)))
	drop := func(b *chunk.Batch) error {
		return store.ScanMeta(oldCopiedPrefix, func(key string, _ []byte) error { b.Delete(key); return nil })
	}
	err = db.Commits.Update(ctx, func(ctx context.Context, tx *head.Tx) error {
		return cmp.Or(pruneSetAside(ctx, db, tx, notes), drop(tx.Batch))
	}, nil)
	if err == nil {
		return nil
	}
	var b chunk.Batch // a folder that is damaged or full must open, to be repaired or to hand its commits over
	return cmp.Or(drop(&b), store.Apply(&b))
}

// pruneSetAside replays the commits that were set aside without their edits of records that this member has put since.
// Such a put could not name them as its past, so the fields that it left out would be back once both have settled.
func pruneSetAside(ctx context.Context, db *atlas.DB, tx *head.Tx, notes []oldCopy) error {
	was := tx.Holdings()
	parts, err := db.Commits.PartsOf(ctx, was)
	if err != nil {
		return err
	}
	own := OwnCarried(ctx, db, was)
	aside := slices.DeleteFunc(slices.Clone(parts), func(p history.Part) bool { return history.Version{Tips: own}.Seq(p.Writer) == 0 })
	if slices.ContainsFunc(aside, func(p history.Part) bool { return !db.Commits.IsUnsent(p.Writer, p.First) }) {
		return nil // another boat will hand them over as they are
	}
	superseded, err := findSuperseded(ctx, db, notes, aside, parts)
	if err != nil || len(superseded) == 0 {
		return err
	}
	tx.SetHoldings(head.Holdings{Head: was.Head, Carried: history.WithoutTips(was.Carried, own)})
	keep := func(d record.Dot, e record.Edit) (bool, error) { return !superseded[editOf{d, string(e.ID)}], nil }
	if _, err := replayParts(ctx, db, tx, history.PastFirst(aside), keep, was); err != nil {
		return err
	}
	return tx.Unlist(history.RunsOf(aside))
}

type editOf struct {
	commit record.Dot
	id     string
}

// findSuperseded returns the edits of aside whose records this member has put in one of the parts, after the repair.
func findSuperseded(ctx context.Context, db *atlas.DB, notes []oldCopy, aside, parts []history.Part) (map[editOf]bool, error) {
	type setAside struct {
		commit record.Dot
		beside history.Tip
	}
	byID, superseded := map[string][]setAside{}, map[editOf]bool{}
	for _, p := range aside {
		i := slices.IndexFunc(notes, func(c oldCopy) bool { return c.Copy.End == p.Tip && c.Beside.Seq > 0 })
		if i < 0 {
			continue
		}
		_, err := db.ReadRun(ctx, p.Info, func(d record.Dot, e record.Edit) error {
			byID[string(e.ID)] = append(byID[string(e.ID)], setAside{d, notes[i].Beside})
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	for _, p := range parts {
		if len(byID) == 0 || !IsOwn(ctx, db, p.Info) {
			continue
		}
		_, err := db.ReadRun(ctx, p.Info, func(_ record.Dot, e record.Edit) error {
			for _, s := range byID[string(e.ID)] {
				if e.Op == record.Put && p.Parent.Seq(s.beside.Writer) >= s.beside.Seq {
					superseded[editOf{s.commit, string(e.ID)}] = true
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return superseded, nil
}
