package roots

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Anyone can make up a settled root: a true log over a false tree. The hash of a
// root proves what it contains, but not that its commits lead there. So a root
// that a boat has named is read for its log alone, as a claim of which commits
// came before. Its tree counts only if a station knows it, and it is sealed.

// CheckBase fails unless the root that some commit builds on has a log that any peer can read.
func (db *Registry) CheckBase(ctx context.Context, h chunk.Hash) error {
	if named, known, err := db.Names.Get(h); err != nil || known && named.Version.IsSettled() {
		return err
	}
	root, err := history.LoadRoot(ctx, db.reader, h)
	if err != nil {
		return err
	}
	if root.Bits != db.cfg.Bits {
		return op.BadInput("root %s is not one of this atlas", h.Short())
	}
	own, _ := history.LoadRoot(ctx, db.store, db.Head().Bases[0]) // without it, all of the log differs
	return root.CheckLogBeside(ctx, db.reader, own)
}

// CheckBases is CheckBase for the parents of some parts. It skips those in checked, and adds to them.
func (db *Registry) CheckBases(ctx context.Context, parts []history.Part, checked map[chunk.Hash]error) error {
	for _, p := range parts {
		for _, h := range p.Parent.Bases {
			if _, ok := checked[h]; !ok {
				checked[h] = db.CheckBase(ctx, h)
			}
			if checked[h] != nil {
				return checked[h]
			}
		}
	}
	return nil
}

// knows reports whether this peer lists a root whose records it believes.
func (db *Registry) knows(h chunk.Hash) (bool, error) {
	named, listed, err := db.Names.Get(h)
	return listed && (!named.Unsealed || db.hasSeal(h)), err
}

// vouch fails unless this peer knows a settled root, or a station does and proves it.
func (db *Registry) vouch(ctx context.Context, h chunk.Hash) error {
	if known, err := db.knows(h); err != nil || known {
		return err
	}
	if !db.reader.Alone() {
		claims, err := db.cfg.Network.Locate(ctx, h.String())
		if err != nil || slices.ContainsFunc(claims, func(c history.Named) bool { return c.Hash == h && !c.IsDoubted() }) {
			return err
		}
	}
	return op.Unreachable("no station in reach has settled root %s, so its records can't be trusted", h.Short())
}

// VouchBase is vouch for a root that is to be a base of the head. The head then lets go of the
// commits that it holds, and no sync hands them over, so it isn't enough that this peer merged it.
func (db *Registry) VouchBase(ctx context.Context, root history.Root) error {
	named, known, err := db.Names.Get(root.Hash)
	if err != nil || !known || named.Unsealed {
		return cmp.Or(err, db.vouch(ctx, root.Hash))
	}
	doubted := named.Hearsay
	for _, t := range db.commits.Holdings().Tips() { // an earlier build listed its merges without that mark
		if held, err := root.Tip(ctx, db.reader, t.Writer); err != nil {
			return err
		} else if held.Seq >= t.Seq && !db.cfg.Ashore && named.MadeOf == nil {
			doubted = true
		}
	}
	if !doubted || slices.Contains(db.Head().Bases, root.Hash) || db.SettledAshore(ctx, root.Hash) {
		return nil
	}
	return op.Unreachable("root %s was merged on this peer, and no station in reach has settled it; sync, and try again", root.Hash.Short())
}

// SettledAshore reports whether a station in reach says that the shore has settled a root. It may have the same hash as a peer's merge.
func (db *Registry) SettledAshore(ctx context.Context, root chunk.Hash) bool {
	if db.reader.Alone() {
		return false
	}
	claims, _ := db.cfg.Network.Locate(op.Within(ctx, core.AskTimeout), root.String())
	return slices.ContainsFunc(claims, func(c history.Named) bool { return c.Hash == root && c.IsVouchedFor() })
}

// vouchTimeout bounds the wait for a station's word on a root that can't be done without. Nobody ever says that a root is made up.
const vouchTimeout = 20 * time.Second

// Trusted returns a version of the same commits whose records can be believed. Whatever
// reads the records of a commit's parent, or of the commit's own root, must go through it.
func (db *Registry) Trusted(ctx context.Context, v history.Version) (history.Version, error) {
	if slices.Equal(v.Bases, db.Head().Bases) {
		return v, nil
	}
	pieces := []history.Version{{Tips: v.Tips}}
	for _, h := range v.Bases {
		base, err := db.trustedBase(ctx, h)
		if err != nil {
			return v, err
		}
		pieces = append(pieces, base)
	}
	return history.Union(pieces...), nil
}

// ResolveToMerge returns a version of a root's commits whose records can be believed. What
// this peer merges it also vouches for, so a settled root that only a boat has named won't do as it is.
func (db *Registry) ResolveToMerge(ctx context.Context, ref string) (history.Version, error) {
	named, release, err := db.ResolveToRead(ctx, ref)
	if release(); errors.Is(err, ErrMadeUp) {
		return db.Trusted(ctx, *cmp.Or(named.MadeOf, &named.Version))
	} else if err != nil || !named.Version.IsSettled() {
		return named.Version, err
	}
	if named.Collected && named.MadeOf != nil { // its own nodes are gone from here, and no station keeps them
		return db.Trusted(ctx, *named.MadeOf)
	}
	if known, err := db.knows(named.Hash); err != nil || known || db.hasSeal(named.Hash) {
		return named.Version, err
	}
	if named.IsDoubted() && named.MadeOf != nil {
		named.Version = *named.MadeOf
	} else if sound, err := db.isSoundFork(ctx, named); sound || err != nil {
		return named.Version, err
	}
	if !slices.ContainsFunc(named.Version.Bases, func(h chunk.Hash) bool { return !db.hasSeal(h) }) {
		return named.Version, nil
	}
	return db.Trusted(ctx, named.Version)
}

func (db *Registry) hasSeal(h chunk.Hash) bool {
	return db.cfg.HasSeal != nil && db.cfg.HasSeal(h)
}

// isSoundFork reports whether a root that a boat has named joins two branches of a writer, and is what its commits settle to. No other version can stand in for such a root.
func (db *Registry) isSoundFork(ctx context.Context, named history.Named) (bool, error) {
	if !named.IsDoubted() {
		return false, nil
	}
	root, err := history.LoadRoot(ctx, db.reader, named.Hash)
	if err != nil {
		return false, err
	}
	if forked, err := root.Forked(ctx, db.reader); err != nil || !forked {
		return false, err
	}
	var report Report
	err = db.CheckOrigin(named)(ctx, root, &report)
	return err == nil && len(report.Problems) == 0, err
}

// CheckKnown fails if nobody but a boat has named a settled root. Resolve has proved any that a station names.
func (db *Registry) CheckKnown(ctx context.Context, named history.Named) error {
	if !named.Hearsay {
		return nil
	}
	return db.vouch(ctx, named.Hash)
}

func (db *Registry) trustedBase(ctx context.Context, h chunk.Hash) (history.Version, error) {
	if known, ok := db.trusted.Load(h); ok && db.Uncollected(ctx, known.(history.Version)) == nil {
		return known.(history.Version), nil
	}
	v := history.Settled(h)
	err := db.vouch(op.Within(ctx, core.AskTimeout), h)
	if errors.Is(err, op.ErrUnreachable) {
		if db.isSealedAtSea(h) && db.prefersTrees(ctx, h) {
			return v, nil
		}
		v, err = db.StandIn(ctx, h, nil)
		if tooFar := errors.Is(err, errTooFar); (tooFar || errors.Is(err, op.ErrUnreachable)) && db.isSealedAtSea(h) {
			db.searched.Store(h, true)
			return history.Settled(h), nil
		} else if tooFar {
			v, err = history.Settled(h), db.vouch(op.Within(ctx, vouchTimeout), h)
		}
	}
	if known, _ := db.knows(h); err == nil && !known {
		db.trusted.Store(h, v)
	}
	return v, err
}

// isSealedAtSea reports whether a seal must do for a station's word on a root, as none can be asked.
// In port it doesn't: if the stations don't know a root that is sealed, they have lost its trees.
func (db *Registry) isSealedAtSea(h chunk.Hash) bool {
	return !db.cfg.Ashore && db.hasSeal(h) && !db.cfg.Online()
}

// prefersTrees reports whether such a root is read from its own trees, without waiting the whole timeout for its commits.
// Boats hold only parts of trees, so if older ones are in reach, the commits do get that long, once.
func (db *Registry) prefersTrees(ctx context.Context, h chunk.Hash) bool {
	root, err := history.LoadRoot(ctx, db.reader, h)
	if err != nil {
		return false
	}
	under, err := db.newestUnder(ctx, root, nil)
	if err != nil {
		return false
	}
	if isFirst := under == db.Empty(); isFirst || db.reachesTop(Briefly(ctx), under) {
		if _, searched := db.searched.Load(h); !searched && !isFirst {
			return false
		} else if _, err := db.StandIn(Briefly(ctx), h, nil); err == nil {
			return false
		}
	}
	return db.reachesTop(op.Within(ctx, core.AskTimeout), root)
}

func (db *Registry) reachesTop(ctx context.Context, root history.Root) bool {
	_, err := chunk.GetOne(ctx, db.reader, root.Top)
	return err == nil
}

// Briefly returns a context for a search that the command can do without.
func Briefly(ctx context.Context) context.Context {
	if spare := op.Spare(ctx, core.AskTimeout); spare > 0 {
		return op.Within(ctx, spare)
	}
	return core.Offline(ctx)
}

var errTooFar = errors.New("no known root is near it")

// newestUnder returns the newest known root that a root's log holds.
func (db *Registry) newestUnder(ctx context.Context, claimed history.Root, unwanted func(history.Named) bool) (history.Root, error) {
	base := db.Empty()
	known, err := db.Retained()
	if err != nil {
		return base, err
	}
	known = slices.DeleteFunc(known, func(n history.Named) bool { return n.Unsealed })
	slices.SortFunc(known, func(a, b history.Named) int { return cmp.Compare(b.Time, a.Time) })
	for i, named := range known {
		if base != db.Empty() && named.Time < known[i-1].Time {
			break // times are in seconds, so several roots may be the newest
		}
		root, err := history.LoadRoot(ctx, db.reader, named.Hash)
		var held, later bool
		if err == nil {
			held, err = claimed.Contains(ctx, db.reader, root)
		}
		if held {
			later, err = root.Contains(ctx, db.reader, base)
		}
		if err != nil {
			return base, err
		} else if later && (unwanted == nil || !unwanted(named)) {
			base = root
		}
	}
	return base, nil
}

// StandIn returns the commits of a root's log, as pending ones over the newest known root that the log holds.
func (db *Registry) StandIn(ctx context.Context, h chunk.Hash, unwanted func(history.Named) bool) (history.Version, error) {
	return db.standInWithin(ctx, h, unwanted, db.mostStoodIn())
}

// mostStoodIn is the most edits that are fetched in the place of a root, unless the user asks for more.
func (db *Registry) mostStoodIn() uint64 { return min(MaxSearched, db.MostSearched.Load()) }

func (db *Registry) standInWithin(ctx context.Context, h chunk.Hash, unwanted func(history.Named) bool, most uint64) (history.Version, error) {
	claimed, err := history.LoadRoot(ctx, db.reader, h)
	if err != nil {
		return history.Version{}, err
	}
	base, err := db.newestUnder(ctx, claimed, unwanted)
	if err != nil {
		return history.Version{}, err
	}
	var want []history.Stretch
	v := history.Settled(base.Hash)
	err = history.DiffLogs(ctx, db.reader, base, claimed, func(ours, theirs history.Tip) error {
		if ours.Seq < theirs.Seq {
			v.Tips, want = append(v.Tips, theirs), append(want, history.StretchTo(ours.Seq, theirs))
		}
		return nil
	})
	if err != nil {
		return v, err
	}
	runs, err := db.commits.FindRuns(ctx, want)
	var edits uint64
	for _, run := range runs {
		edits += min(run.Edits, MaxSearched+1)
	}
	// Tips can't stand for both branches of a fork.
	forked, forkErr := claimed.Forked(ctx, db.reader)
	if err = cmp.Or(err, forkErr); err == nil && (edits > most || forked && claimed.Log != base.Log) {
		err = errTooFar
	}
	return v, err
}

// confirm checks what a claim's hash leaves open, and returns the claim as far as it is true.
func (db *Registry) confirm(ctx context.Context, claim history.Named) (history.Named, error) {
	if claim.Version.IsSettled() {
		return claim, db.checkMadeOf(ctx, claim)
	}
	// A commit says itself what it was made on. Working out the hash has shelved its run.
	if known, err := db.Known(ctx, claim.Hash.String()); err != nil {
		return claim, err
	} else if len(known) > 0 {
		return known[0], nil
	}
	// The name of several commits covers their log, and not the tree under them.
	claim.MadeOf = nil
	for _, h := range claim.Version.Bases {
		if err := db.vouch(ctx, h); err != nil && !db.isSealedAtSea(h) {
			return claim, err
		}
	}
	return claim, nil
}

func (db *Registry) checkMadeOf(ctx context.Context, claim history.Named) error {
	if claim.MadeOf == nil {
		return nil
	}
	root, err := history.LoadRoot(ctx, db.reader, claim.Hash)
	if err != nil {
		return err
	}
	log, err := history.LogOf(ctx, db.reader, *claim.MadeOf)
	if err == nil && log != root.Log {
		err = fmt.Errorf("root %s is not made of the commits that a peer claims", claim.Hash.Short())
	}
	return err
}
