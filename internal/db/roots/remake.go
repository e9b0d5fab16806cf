package roots

import (
	"cmp"
	"context"
	"math"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Any peer can make a root again from an alias. These are the aliases of roots that have no version of their own.

// noteIfUnion has the stations told of a name for several pending commits, as part of b. No other peer can work it out.
func noteIfUnion(b *chunk.Batch, named history.Named) {
	if _, isCommit := named.Tip(); !isCommit && !named.Version.IsSettled() {
		b.Set(untoldUnionPrefix+named.Hash.String(), history.Marshal(history.Alias{Hash: named.Hash, Version: named.Version}))
	}
}

// UntoldUnions returns aliases of those names. Applying told then forgets them.
func (db *Registry) UntoldUnions(told *chunk.Batch, room int) []history.Alias {
	return history.TakeAliases(db.store, untoldUnionPrefix, told, room)
}

// noteForkAlias describes, as part of b, a merge of both branches of a fork by roots that the stations know.
func (db *Registry) noteForkAlias(ctx context.Context, b *chunk.Batch, root history.Root, bases []chunk.Hash, tips []history.Tip) error {
	var ashore []chunk.Hash
	for _, h := range bases {
		named, _, err := db.Names.Get(h)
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
			tips, err = db.Ancestry().Beyond(ctx, first, root)
		}
		if err != nil {
			return err
		}
	}
	history.SetForkAlias(b, history.Alias{Hash: root.Hash, Version: history.Union(history.Version{Bases: ashore}), Merged: &root, Branches: tips})
	return nil
}

// A Remaker makes tagged roots again that the stations have lost.
type Remaker struct {
	DB *Registry
	// Retained returns those of some roots that the shore has settled, and retains. One that a station has only merged
	// won't do, as no alias can stand on it.
	Retained func(context.Context, []chunk.Hash) ([]chunk.Hash, error)
	// AnySize lifts the limit on the edits that it fetches and merges.
	AnySize bool

	ashore map[chunk.Hash]bool // its answers
}

// rootsAskedAtOnce take 8 kB.
const rootsAskedAtOnce = 256

// isAshore asks after a root, and with it the next older ones, as a restore loses a run of them.
func (r *Remaker) isAshore(ctx context.Context, root history.Named) (bool, error) {
	if is, asked := r.ashore[root.Hash]; asked {
		return is, nil
	}
	known, err := r.DB.Retained()
	if err != nil {
		return false, err
	}
	slices.SortFunc(known, func(a, b history.Named) int { return cmp.Compare(b.Time, a.Time) })
	ask := []chunk.Hash{root.Hash}
	for _, n := range known {
		if _, asked := r.ashore[n.Hash]; !asked && n.Time <= root.Time && len(ask) < rootsAskedAtOnce {
			ask = append(ask, n.Hash)
		}
	}
	retained, err := r.Retained(ctx, ask)
	if err != nil {
		return false, err
	} else if r.ashore == nil {
		r.ashore = map[chunk.Hash]bool{}
	}
	for _, h := range ask {
		r.ashore[h] = slices.Contains(retained, h)
	}
	return r.ashore[root.Hash], nil
}

// Remake turns such a root into a merge of its commits over one that they retain, so that its tags' next claim has an
// alias. It does nothing unless those commits have settled again.
func (r *Remaker) Remake(ctx context.Context, lost chunk.Hash) (remade bool, err error) {
	db := r.DB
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
	var askErr error
	most := db.mostStoodIn()
	if r.AnySize {
		most = math.MaxUint64
	}
	v, err := db.standInWithin(ctx, lost, func(n history.Named) bool {
		ashore := false
		if askErr == nil {
			ashore, askErr = r.isAshore(ctx, n)
		}
		return !ashore
	}, most)
	if err = cmp.Or(askErr, err); err != nil {
		return false, err
	}
	if lacking, err := db.commits.Lacks(ctx, history.Version{Bases: db.Head().Bases}, v.Tips); len(lacking) > 0 || err != nil {
		return false, err
	}
	root, err := db.Merge(ctx, v)
	named, _, nameErr := db.Names.Get(lost)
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
