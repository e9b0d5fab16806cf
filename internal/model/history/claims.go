package history

import (
	"context"
	"maps"
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A commit's parent claims commits by hash: its tips, and those that its bases' logs name.
// No root or head takes a commit without proof that it holds every one of them.
// Reaching their numbers is not enough, as those may be of another branch.

// unfounded returns the parts with a claim that the plan's root is not proved to meet.
func (p *planner) unfounded(parts []Part) ([]Part, error) {
	ofBase, named := map[chunk.Hash][]Tip{}, map[Tip]bool{}
	name := func(tips []Tip) {
		for _, t := range tips {
			named[t] = true
		}
	}
	for _, part := range parts {
		name(part.Parent.Tips)
		for _, h := range part.Parent.Bases {
			if _, ok := ofBase[h]; ok {
				continue
			}
			claims, err := p.Claims(p.ctx, p.base, h)
			if err != nil {
				return nil, err
			}
			ofBase[h] = claims
			name(claims)
		}
	}
	lacking, err := p.lacking(slices.Collect(maps.Keys(named)))
	if err != nil || len(lacking) == 0 {
		return nil, err
	}
	isLacking := func(t Tip) bool { return lacking[t] }
	return slices.DeleteFunc(slices.Clone(parts), func(part Part) bool {
		return !slices.ContainsFunc(part.Parent.Tips, isLacking) &&
			!slices.ContainsFunc(part.Parent.Bases, func(h chunk.Hash) bool { return slices.ContainsFunc(ofBase[h], isLacking) })
	}), nil
}

// Claims returns the commits that the log of root h names, less some that base is known to hold.
func (k Ancestry) Claims(ctx context.Context, base Root, h chunk.Hash) (claims []Tip, err error) {
	if k.Summaries.Prove(base.Hash, h) {
		return nil, nil
	}
	root, err := LoadRoot(ctx, k.src, h)
	if err != nil {
		return nil, err
	}
	err = DiffChains(ctx, k.src, base, root, func(_, theirs Chain) error {
		claims = append(claims, theirs.claims()...)
		return nil
	})
	return claims, err
}

// VersionLacks is [Ancestry.Lacks] for a version, each of whose tips follows on from its bases in a line.
func (k Ancestry) VersionLacks(ctx context.Context, v Version, tips []Tip) (lacking []Tip, err error) {
	var pending, settled []Tip
	for _, t := range tips {
		if v.Seq(t.Writer) > 0 {
			pending = append(pending, t)
		} else {
			settled = append(settled, t)
		}
	}
	if lacking, err = k.lacks(ctx, func(w record.Writer) (Chain, error) { return Chain{Trunk: v.Tip(w)}, nil }, pending); err != nil {
		return tips, err
	}
	for _, h := range v.Bases {
		base, err := LoadRoot(ctx, k.src, h)
		if err == nil {
			settled, err = k.Lacks(ctx, base, settled)
		}
		if err != nil {
			return tips, err
		}
	}
	return append(lacking, settled...), nil
}
