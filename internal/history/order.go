package history

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"tidewater/internal/chunk"
	"tidewater/internal/record"
)

// Order sorts parts so that each comes after those that hold its past, given
// that base and any more roots are applied already. Parts whose past is
// incomplete, or leads back to themselves, are returned apart.
func Order(ctx context.Context, src chunk.Source, base Root, parts []Part, more ...chunk.Hash) (ready, waiting []Part, err error) {
	applied := Version{Bases: append([]chunk.Hash{base.Hash}, more...)}
	beyond, err := beyondBase(ctx, src, base, more, parts)
	if err != nil {
		return nil, nil, err
	}
	o := orderer{past: NewPast(ctx, src, applied), beyond: beyond, byWriter: map[record.Writer][]*pendingPart{}}
	pending := make([]pendingPart, len(parts))
	for i, p := range slices.SortedStableFunc(slices.Values(parts), func(a, b Part) int { return cmp.Compare(a.To, b.To) }) {
		pending[i].Part = p
		o.byWriter[p.Writer] = append(o.byWriter[p.Writer], &pending[i])
	}
	var free []*pendingPart
	for i := range pending {
		if o.link(&pending[i]); pending[i].lacks == 0 {
			free = append(free, &pending[i])
		}
	}
	// Each part is looked at once for each tip in its past, however a writer has arranged them.
	for ; len(free) > 0; free = free[1:] {
		ready = append(ready, free[0].Part)
		for _, next := range free[0].followers {
			if next.lacks--; next.lacks == 0 {
				free = append(free, next)
			}
		}
	}
	for _, p := range pending {
		if p.lacks > 0 {
			waiting = append(waiting, p.Part)
		}
	}
	return ready, waiting, o.past.Err()
}

type pendingPart struct {
	Part
	lacks     int // tips of its past that are not applied yet
	followers []*pendingPart
}

type orderer struct {
	past     *Past
	beyond   map[chunk.Hash][]Tip
	byWriter map[record.Writer][]*pendingPart // ascending
}

// link makes p a follower of each part that holds one of the tips that it needs.
func (o orderer) link(p *pendingPart) {
	needs := append(slices.Clip(p.Parent.Tips), Tip{Writer: p.Writer, Seq: p.From - 1})
	for _, b := range p.Parent.Bases {
		needs = append(needs, o.beyond[b]...)
	}
	for _, t := range needs {
		if o.past.Seq(t.Writer) >= t.Seq {
			continue
		}
		p.lacks++
		own := o.byWriter[t.Writer]
		if i := sort.Search(len(own), func(i int) bool { return own[i].To >= t.Seq }); i < len(own) {
			own[i].followers = append(own[i].followers, p)
		}
	}
}

// beyondBase returns, for each base of the parts' parents, its tips that base
// lacks. It leaves out the roots that are applied as well.
func beyondBase(ctx context.Context, src chunk.Source, base Root, applied []chunk.Hash, parts []Part) (map[chunk.Hash][]Tip, error) {
	beyond := map[chunk.Hash][]Tip{base.Hash: nil}
	for _, p := range parts {
		for _, h := range p.Parent.Bases {
			if _, ok := beyond[h]; ok || slices.Contains(applied, h) {
				continue
			}
			other, err := LoadRoot(ctx, src, h)
			if err != nil {
				return nil, err
			}
			if beyond[h], err = Beyond(ctx, src, base, other); err != nil {
				return nil, err
			}
		}
	}
	return beyond, nil
}
