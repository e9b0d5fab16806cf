package history

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// Order sorts parts so that each comes after those that hold its past, given
// that base and any more roots are applied already. Parts whose past is
// incomplete, or leads back to themselves, are returned apart. It goes by numbers.
func Order(ctx context.Context, src chunk.Source, base Root, parts []Part, more ...chunk.Hash) (ready, waiting []Part, err error) {
	return order(ctx, src, base, parts, nil, more)
}

// order is Order, where the part of each run in follows also comes after that of another run.
func order(ctx context.Context, src chunk.Source, base Root, parts []Part, follows map[chunk.Hash]chunk.Hash, more []chunk.Hash) (ready, waiting []Part, err error) {
	applied := Version{Bases: append([]chunk.Hash{base.Hash}, more...)}
	beyond, err := beyondBase(ctx, src, base, more, parts)
	if err != nil {
		return nil, nil, err
	}
	o := orderer{past: NewPast(ctx, src, applied), beyond: beyond, waiters: map[record.Writer][]waiter{}}
	pending, followers := make([]pendingPart, len(parts)), map[chunk.Hash][]*pendingPart{}
	for i, p := range slices.SortedStableFunc(slices.Values(parts), func(a, b Part) int { return cmp.Compare(a.To, b.To) }) {
		pending[i] = pendingPart{Part: p, lacks: 1}
		if run, ok := follows[p.Hash]; ok {
			pending[i].lacks, followers[run] = 2, append(followers[run], &pending[i])
		}
		o.link(&pending[i])
		o.supply(&pending[i])
	}
	for _, waiters := range o.waiters {
		slices.SortStableFunc(waiters, func(a, b waiter) int { return cmp.Compare(a.seq, b.seq) })
	}
	// Each part is looked at once for each tip in its past, however a writer has arranged them.
	for ; len(o.free) > 0; o.free = o.free[1:] {
		p := o.free[0]
		ready = append(ready, p.Part)
		waiters := o.waiters[p.Writer]
		for ; len(waiters) > 0 && waiters[0].seq <= p.To; waiters = waiters[1:] {
			o.supply(waiters[0].part)
		}
		o.waiters[p.Writer] = waiters
		for _, next := range followers[p.Hash] {
			o.supply(next)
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
	lacks int // things that it waits for
}

// A waiter is a part that needs a commit numbered seq.
type waiter struct {
	seq  uint64
	part *pendingPart
}

type orderer struct {
	past    *Past
	beyond  map[chunk.Hash][]Tip
	waiters map[record.Writer][]waiter
	free    []*pendingPart
}

// link makes p wait for each tip of its past that is not applied yet.
func (o *orderer) link(p *pendingPart) {
	needs := append(slices.Clip(p.Parent.Tips), Tip{Writer: p.Writer, Seq: p.From - 1})
	for _, b := range p.Parent.Bases {
		needs = append(needs, o.beyond[b]...)
	}
	for _, t := range needs {
		if o.past.Seq(t.Writer) < t.Seq {
			p.lacks, o.waiters[t.Writer] = p.lacks+1, append(o.waiters[t.Writer], waiter{t.Seq, p})
		}
	}
}

func (o *orderer) supply(p *pendingPart) {
	if p.lacks--; p.lacks == 0 {
		o.free = append(o.free, p)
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
