package rescue

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/recovery"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// resolveBases finds the roots that a file's commits build on, and reports whether another had to stand in for any.
func (c *committer) resolveBases(ctx context.Context, f *file) (replaced bool, err error) {
	if c.options.Parent != "" { // even if it is not needed, as it may be a slip
		if _, _, _, err := c.db.Roots.ResolveParent(ctx, c.options.Parent); err != nil {
			return false, err
		}
	}
	r := baseResolver{committer: c, file: f, versions: map[chunk.Hash]history.Version{}}
	r.ashore = history.NewPast(ctx, c.db.Reader(), c.newest)
	for _, h := range history.Union(history.Version{Bases: slices.Concat(f.script.Bases(), f.settled)}).Bases {
		if _, err := r.versionOf(ctx, h); err != nil {
			return false, err
		}
	}
	for i := 0; r.replaced && i < len(c.newest.Bases); i++ { // which tell what is left of a step's tips
		if _, err := c.resolveBase(ctx, c.newest.Bases[i]); err != nil {
			return false, err
		}
	}
	f.script.MapParents(func(v history.Version) history.Version {
		pieces := []history.Version{{Tips: v.Tips}}
		for _, h := range v.Bases {
			pieces = append(pieces, r.versions[h])
		}
		return history.Union(pieces...)
	})
	return r.replaced, nil
}

// A baseResolver finds what a copy builds on in the place of each of a file's bases.
type baseResolver struct {
	*committer
	file     *file
	ashore   *history.Past // of the newest root
	versions map[chunk.Hash]history.Version
	unknown  map[chunk.Hash]bool // see isUnknown; nil until one root is
	replaced bool
}

func (r *baseResolver) versionOf(ctx context.Context, h chunk.Hash) (v history.Version, err error) {
	if v, done := r.versions[h]; done {
		return v, nil
	}
	step, stepped := r.file.steps[h]
	lost := slices.ContainsFunc(step.Tips, func(t history.Tip) bool { return r.ashore.Seq(t.Writer) < t.Seq })
	if lost = lost || stepped && r.isUnknown(ctx, h); !lost {
		v, err = r.resolveBase(ctx, h)
		lost = errors.Is(err, op.ErrUnreachable) || errors.Is(err, op.ErrBadInput)
	}
	if lost && stepped {
		v, err = r.versionOf(ctx, step.Bases[0])
		v = v.With(step.Tips...)
	} else if lost {
		v, err = r.standIn(ctx, h, r.file.baseLost, err)
	}
	r.versions[h], r.replaced = v, r.replaced || lost
	return v, cmp.Or(err, r.ashore.Err())
}

// soughtAtOnce is how many of a file's roots the stations are asked for at a time.
const soughtAtOnce = 16

// isUnknown reports whether the stations name their newest root at once, but not a step's. After a restore its commits may
// have come back without it. No search for a root ends before its time is up, so these are short, have clocks of their own,
// and go side by side once one has failed.
func (r *baseResolver) isUnknown(ctx context.Context, root chunk.Hash) bool {
	isNamed := func(h chunk.Hash) bool { return r.db.Roots.SettledAshore(op.Afresh(ctx), h) }
	isKnown := func(h chunk.Hash) bool {
		known, err := r.db.Roots.Known(ctx, h.String())
		return len(known) > 0 || err != nil || isNamed(h)
	}
	if r.unknown != nil || isKnown(root) {
		return r.unknown[root]
	}
	if r.unknown = map[chunk.Hash]bool{}; !isNamed(r.newest.Bases[0]) { // the link is too slow for short searches
		return false
	}
	roots, known := slices.Collect(maps.Keys(r.file.steps)), make([]bool, len(r.file.steps))
	var g errgroup.Group
	g.SetLimit(soughtAtOnce)
	for i, h := range roots {
		g.Go(func() error { known[i] = isKnown(h); return nil })
	}
	if _ = g.Wait(); isNamed(r.newest.Bases[0]) {
		for i, h := range roots {
			r.unknown[h] = !known[i]
		}
	}
	return r.unknown[root]
}

// resolveBase returns the version of a settled root that a station stands behind.
func (c *committer) resolveBase(ctx context.Context, h chunk.Hash) (history.Version, error) {
	if slices.Contains(c.db.Head().Bases, h) {
		return history.Settled(h), nil
	}
	named, parent, _, err := c.db.Roots.ResolveParent(ctx, h.String())
	if err == nil && named.MadeOf == nil && !named.Version.IsSettled() {
		err = op.BadInput("root %s is not a settled one", h.Short())
	}
	if err == nil && named.MadeOf == nil {
		err = c.db.Roots.CheckKnown(ctx, named)
	}
	if err == nil {
		c.parents, c.named = append(c.parents, parent), append(c.named, named)
	}
	return parent, err
}

// standIn returns what takes the place of a base that can't be found. The copies replace what that holds, with no
// conflict, so it must be known that the base is lost, and not just out of reach.
func (c *committer) standIn(ctx context.Context, h chunk.Hash, baseLost bool, cause error) (history.Version, error) {
	ref := c.options.Parent
	if !c.db.Config().Ashore && !c.db.Roots.SettledAshore(ctx, c.db.Head().Bases[0]) {
		return history.Version{}, op.Unreachable("the file's commits build on root %s, and no station is in reach to ask about it; "+
			"commit it in port", h.Short())
	}
	if root, ok := recovery.WentBackTo(c.db, h); ok && ref == "" {
		ref = root.String()
	} else if ref == "" && !baseLost {
		const advice = "the file's commits build on root %s: %v. If the stations have lost that root for good, " +
			"give --root with the newest one that they have from before the loss"
		if errors.Is(cause, op.ErrBadInput) {
			return history.Version{}, op.BadInput(advice, h.Short(), cause)
		}
		return history.Version{}, op.Unreachable(advice, h.Short(), cause)
	}
	parent, _, err := c.resolve(ctx, ref)
	return parent, err
}
