package atlas

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// RepairMetadata replaces those of a boat's notes that hold up its commits and can't be decoded. A run without its note counts as lost.
func (db *DB) RepairMetadata() error {
	if db.cfg.Ashore {
		return nil
	}
	var b chunk.Batch
	for _, h := range db.Head().Bases {
		if _, _, err := db.Names.Get(h); errors.Is(err, history.ErrUnreadableMeta) {
			db.Names.AddRoot(&b, h)
		}
	}
	err := db.RunIndex.Unreadable(func(key string, note []byte) {
		b.Set(unreadablePrefix+key, note)
		b.Delete(key)
	})
	if err != nil {
		return err
	}
	return db.ShelveChecked(&b, nil)
}

// rebuildHead takes the place of a head note that can't be decoded. The base is the latest root that is listed. Each
// shelved commit beyond that is pending if it can be read, and is otherwise carried. Only the store is asked.
func (db *DB) rebuildHead(ctx context.Context) error {
	ctx = core.Offline(ctx)
	base, err := db.latestRoot(ctx)
	if err != nil {
		return err
	}
	db.Commits.Assume(head.State{Head: history.Settled(base.Hash)})
	var tips []history.Tip
	err = db.RunIndex.Each(func(info history.Info) error {
		if db.cfg.Ashore { // its custody and its inbox see to the commits of others
			if run, err := db.LoadRun(ctx, info); err != nil || run.Author != db.cfg.Signer.PublicKey() {
				return nil
			}
		}
		tips = append(tips, info.LastTip())
		return nil
	})
	if err := history.SkipUnreadable(err); err != nil {
		return err
	}
	tips = db.Commits.Outermost(db.Head(), tips)
	a := admission{db: db, head: db.Head(), checked: map[chunk.Hash]error{}, unreadable: map[history.Tip]bool{}}
	lasts, err := a.candidates(ctx, tips, nil)
	if err != nil {
		return err
	}
	a.admit(ctx, history.PastFirst(a.withPastAboard(ctx, lasts)))

	var b chunk.Batch
	note, _, err := db.store.Meta(head.StateKey)
	if err != nil {
		return err
	}
	b.Set(unreadablePrefix+head.StateKey, note)
	db.store.NoteLoss(fmt.Sprintf("the note of this peer's head could not be read (found %s), so the head was made again from the roots and commits aboard; "+
		"any that are now carried join it at the next sync", db.cfg.Now().UTC().Format(time.DateOnly)))
	return db.Commits.SaveLocked(&b, head.State{Head: a.head, Carried: db.Commits.Outermost(a.head, history.EndsOf(lasts))})
}

// latestRoot returns the retained root of the shore that holds the most, of those whose logs are in the store.
func (db *DB) latestRoot(ctx context.Context) (history.Root, error) {
	retained, err := db.Retained()
	if err := history.SkipUnreadable(err); err != nil {
		return history.Root{}, err
	}
	latest := db.Empty()
	for _, named := range slices.DeleteFunc(retained, func(n history.Named) bool { return !n.IsVouchedFor() || db.Commits.HasOutgrown(n.Hash) }) {
		if root, err := history.LoadRoot(ctx, db.store, named.Hash); err == nil {
			if later, err := root.Contains(ctx, db.store, latest); later && err == nil {
				latest = root
			}
		}
	}
	return latest, nil
}
