package rescue

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/head"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// outsideHead returns the commits that are not pending, and yet may never settle: this member's that it carries, and the
// orphans. Those are in the head's base, but the stations lack them, and have lost a commit that they build on.
func outsideHead(ctx context.Context, db *atlas.DB, h head.Holdings, lacks []history.Stretch, use purpose) (parts []history.Part, err error) {
	unwanted := func(run history.Info) bool { // a station holds other members' runs only as their custodian
		return recovery.IsAnothers(ctx, db, run) && (use == forList || db.Config().Ashore || db.IsRevoked(ctx, run))
	}
	for _, t := range recovery.OwnCarried(ctx, db, h) {
		var from uint64
		if use == forList { // a rescuer's head may be older than this one
			from = settledBefore(ctx, db, h.Head, t)
		}
		lacks = append(slices.Clip(lacks), history.StretchTo(from, t))
	}
	return partsOf(db, lacks, unwanted)
}

// settledBefore returns how many of the commits before a carried one a version's bases are known to hold.
func settledBefore(ctx context.Context, db *atlas.DB, v history.Version, t history.Tip) (n uint64) {
	runs, _ := db.Commits.RunsOf(t.Writer, 1)
	parts, _ := history.Cover(runs, 0, t)
	for _, h := range v.Bases {
		var last history.Tip
		if base, err := history.LoadRoot(ctx, db.Store(), h); err == nil {
			last, _ = base.Tip(ctx, db.Store(), t.Writer)
		}
		if slices.ContainsFunc(parts, func(p history.Part) bool { return p.From <= last.Seq+1 && last.Seq < p.To && p.Agrees(last) }) {
			n = max(n, last.Seq)
		}
	}
	return n
}

// partsOf returns what is aboard of some stretches.
func partsOf(db *atlas.DB, want []history.Stretch, unwanted func(history.Info) bool) (parts []history.Part, err error) {
	for _, stretches := range history.JoinByWriter(want) {
		from, to := stretches[0].From, stretches[len(stretches)-1].To
		runs, err := db.Commits.RunsOf(stretches[0].Writer, from)
		if err != nil {
			return nil, err
		}
		for _, run := range history.Distinct(runs) { // which may overlap
			p := history.Part{Info: run, From: max(run.First, from), To: min(run.Last, to)}
			if p.From > p.To || !run.Hash.IsZero() && unwanted(run) {
				continue
			}
			parts, from = append(parts, p), p.To+1
		}
	}
	return parts, nil
}

// A restater writes versions without the settled roots that the stations have lost. It names the same commits as tips
// over an earlier root, so that a replay can tell which of them are left.
type restater struct {
	store  *chunk.Store
	empty  history.Root
	lacks  []history.Stretch
	known  []history.Named // newest first
	stated map[chunk.Hash]history.Version
}

func newRestater(db *atlas.DB, lacks []history.Stretch) (*restater, error) {
	known, err := shoreRoots(db)
	return &restater{store: db.Store(), empty: db.Empty(), lacks: lacks, known: known, stated: map[chunk.Hash]history.Version{}}, err
}

// shoreRoots returns the roots that stations have given this peer, newest first.
func shoreRoots(db *atlas.DB) (known []history.Named, err error) {
	err = history.Names{Store: db.Store()}.Each("", func(named history.Named) error {
		if named.Version.IsSettled() && !named.MergedHere() {
			known = append(known, named)
		}
		return nil
	})
	slices.SortFunc(known, func(a, b history.Named) int { return cmp.Compare(b.Time, a.Time) })
	return known, history.SkipUnreadable(err)
}

func (r *restater) restate(ctx context.Context, v history.Version) (history.Version, error) {
	pieces := []history.Version{{Tips: v.Tips}}
	for _, h := range v.Bases {
		if _, done := r.stated[h]; !done {
			stated, err := r.restateRoot(ctx, h)
			if r.stated[h] = stated; err != nil {
				return v, err
			}
		}
		pieces = append(pieces, r.stated[h])
	}
	return history.Union(pieces...), nil
}

func (r *restater) restateRoot(ctx context.Context, h chunk.Hash) (history.Version, error) {
	if lost, err := r.isLost(ctx, h); !lost || err != nil {
		return history.Settled(h), err
	}
	root, err := history.LoadRoot(ctx, r.store, h)
	if err != nil {
		return history.Version{}, err
	}
	base := r.empty
	for _, named := range r.known {
		earlier, usable, err := r.isUnder(ctx, root, named.Hash)
		if _, missing := errors.AsType[*chunk.MissingError](err); err != nil && !missing {
			return history.Version{}, err
		} else if usable {
			base = earlier
			break
		}
	}
	tips, err := history.Beyond(ctx, r.store, base, root)
	return history.Settled(base.Hash).With(tips...), err
}

// isUnder reports whether root holds the one with hash h, and the stations have all of that.
func (r *restater) isUnder(ctx context.Context, root history.Root, h chunk.Hash) (earlier history.Root, ok bool, err error) {
	if lost, err := r.isLost(ctx, h); lost || err != nil {
		return earlier, false, err
	}
	if earlier, err = history.LoadRoot(ctx, r.store, h); err == nil {
		ok, err = root.Contains(ctx, r.store, earlier)
	}
	return earlier, ok, err
}

func (r *restater) isLost(ctx context.Context, h chunk.Hash) (bool, error) {
	past := history.NewPast(ctx, r.store, history.Settled(h))
	lost := slices.ContainsFunc(r.lacks, func(s history.Stretch) bool { return past.Seq(s.Writer) >= s.From })
	return lost, past.Err()
}

// isAstray reports whether a commit that is set aside builds on a root which the head is not known to hold.
func isAstray(ctx context.Context, db *atlas.DB, aboard view.Unsettled) bool {
	past := history.NewPast(ctx, db.Store(), aboard.Head)
	return slices.ContainsFunc(history.BasesOf(history.RunsOf(aboard.Aside)), func(h chunk.Hash) bool {
		held, _ := past.HasRoot(h)
		return !held
	})
}
