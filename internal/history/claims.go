package history

import (
	"maps"
	"slices"

	"tidewater/internal/chunk"
	"tidewater/internal/record"
)

// judgeClaims finds the void claims of the new parts and, if a fork has grown, of all commits that had any.
func (p *planner) judgeClaims(parts []Part) error {
	var before, after map[record.Writer]uint64
	var err error
	if len(p.repair.Chains) > 0 {
		if before, err = p.ledger.doubts(); err != nil {
			return err
		}
		doubted, err := p.doubted(before)
		if err != nil {
			return err
		}
		parts, p.repair.Again = slices.Concat(parts, doubted), append(p.repair.Again, doubted...)
	}
	claimants, err := p.findVoid(parts)
	if err != nil || len(claimants)+len(before) == 0 {
		return err
	}
	if after = map[record.Writer]uint64{}; before == nil {
		if before, err = p.ledger.doubts(); err != nil {
			return err
		}
		maps.Copy(after, before)
	}
	for _, part := range claimants {
		if p.library == nil {
			p.putOff[part.Hash] = true
		} else if from, ok := after[part.Writer]; !ok || part.First < from {
			after[part.Writer] = part.First
		}
	}
	for w := range before {
		if _, ok := after[w]; !ok {
			after[w] = 0
		}
	}
	for w, from := range after {
		if from != before[w] {
			p.repair.Doubts = append(p.repair.Doubts, Doubt{Writer: w, From: from})
		}
	}
	return nil
}

// doubted returns the base's commits from each doubt on.
func (p *planner) doubted(doubts map[record.Writer]uint64) (all []Part, err error) {
	for w, from := range doubts {
		c, err := p.ledger.Chain(w)
		if err != nil {
			return nil, err
		}
		for _, end := range c.Ends() {
			parts, err := p.fetch(p.ctx, from-1, end)
			if err != nil {
				return nil, err
			}
			all = append(all, parts...)
		}
	}
	return all, nil
}

// findVoid lists the parts' void claims in the repair, and returns the parts that make them.
func (p *planner) findVoid(parts []Part) (claimants []Part, err error) {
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
			if ofBase[h], err = p.claimsOf(h); err != nil {
				return nil, err
			}
			name(ofBase[h])
		}
	}
	void, err := p.lacking(slices.Collect(maps.Keys(named)))
	if err != nil || len(void) == 0 {
		return nil, err
	}
	for _, part := range parts {
		// Of its own writer, a commit has seen the commits before it, whatever its parent says.
		isVoid := func(t Tip) bool { return void[t] && t.Writer != part.Writer }
		if slices.ContainsFunc(part.Parent.Tips, isVoid) ||
			slices.ContainsFunc(part.Parent.Bases, func(h chunk.Hash) bool { return slices.ContainsFunc(ofBase[h], isVoid) }) {
			claimants = append(claimants, part)
		}
	}
	if len(claimants) > 0 {
		p.repair.Void = slices.SortedFunc(maps.Keys(void), compareTips)
	}
	return claimants, nil
}

// claimsOf returns the commits that a root's log names, but for those that the base is known to hold.
func (p *planner) claimsOf(h chunk.Hash) (claims []Tip, err error) {
	if p.Pedigrees.prove(p.base.Hash, h) {
		return nil, nil
	}
	root, err := LoadRoot(p.ctx, p.src, h)
	if err != nil {
		return nil, err
	}
	err = DiffChains(p.ctx, p.src, p.base, root, func(_, theirs Chain) error {
		claims = append(claims, theirs.claims()...)
		return nil
	})
	return claims, err
}
