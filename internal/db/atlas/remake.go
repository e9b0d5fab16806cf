package atlas

import (
	"cmp"
	"context"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Any peer can make a root again from an alias. These are the aliases of roots that have no version of their own.

// noteForkAlias describes, as part of b, a merge of both branches of a fork by roots that the stations know.
func (db *DB) noteForkAlias(ctx context.Context, b *chunk.Batch, root history.Root, bases []chunk.Hash, tips []history.Tip) error {
	var ashore []chunk.Hash
	for _, h := range bases {
		named, _, err := db.names.Get(h)
		if err != nil {
			return err
		}
		if a, ok := history.AliasOf(ctx, db.store, named); ok && named.MergedHere() {
			ashore, tips = append(ashore, a.Version.Bases...), history.DistinctTips(tips, a.Version.Tips, a.Branches)
		} else {
			ashore = append(ashore, h)
		}
	}
	if len(tips) == 0 { // the bases have a branch each
		first, err := history.LoadRoot(ctx, db.reader, ashore[0])
		if err == nil {
			tips, err = db.ancestry.Beyond(ctx, first, root)
		}
		if err != nil {
			return err
		}
	}
	history.SetForkAlias(b, history.Alias{Hash: root.Hash, Version: history.Union(history.Version{Bases: ashore}), Merged: &root, Branches: tips})
	return nil
}

// RemakeTagged turns a tagged root that the stations have lost into a merge of its commits over one that they retain, so
// that its tags' next claim has an alias. It does nothing unless those commits have settled again.
func (db *DB) RemakeTagged(ctx context.Context, lost chunk.Hash) (remade bool, err error) {
	defer db.Work()()
	tags, err := db.Tags()
	var names []string
	for name, tagged := range tags {
		if tagged.Hash == lost {
			names = append(names, name)
		}
	}
	if len(names) == 0 || db.cfg.Ashore || !db.SettledAshore(ctx, db.Head().Bases[0]) {
		return false, err
	}
	v, err := db.standIn(ctx, lost, func(n history.Named) bool { return !db.askVerdict(ctx, n.Hash).retained })
	if err != nil {
		return false, err
	}
	if lacking, err := db.Lacks(ctx, history.Version{Bases: db.Head().Bases}, v.Tips); len(lacking) > 0 || err != nil {
		return false, err
	}
	root, err := db.Merge(ctx, v)
	named, _, nameErr := db.names.Get(lost)
	if err = cmp.Or(err, nameErr); err != nil || root.Hash != lost {
		return false, err
	}
	// The tags come first: once it is listed as a merge, it is no longer found to be lost.
	named.MadeOf = &v
	for _, name := range names {
		if err := db.retag(name, named); err != nil {
			return false, err
		}
	}
	return true, db.list(named)
}
