package exchange

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/model/nodebatch"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// No stored size tells what a change costs on a boat's link. So, for a dry run, the shore writes and packs the recipes
// as it would for the boat, and sends only their size.

var weighRecipesMethod = link.Method{Name: "recipes.weigh", Least: member.Reader, MaxConcurrent: 2}

// mostRehearsed is how many of an order's segments stand for all.
const mostRehearsed = 32

// WeighRecipes implements core.Network.
func (x *Exchange) WeighRecipes(ctx context.Context, order recipe.Order) (bytes int64, err error) {
	all := len(order.Segments)
	sample := make([]uint64, min(all, mostRehearsed))
	for i := range sample {
		sample[i] = uint64((2*i + 1) * all / (2 * len(sample)))
	}
	order = part(order, sample)
	err = Retry(ctx, "measure what has changed", func(ctx context.Context, _ func()) (bool, error) {
		station, err := x.Nearest(ctx)
		if err == nil {
			bytes, err = link.Call[recipe.Order, int64](ctx, x.Node, link.Target{ID: station}, weighRecipesMethod, order)
		}
		return err == nil || IsRefusal(err) || errors.Is(err, op.ErrBadInput), err
	})
	return bytes * int64(all) / int64(max(len(sample), 1)), err
}

func (x *server) serveWeighRecipes(ctx context.Context, _ member.Member, order recipe.Order) (int64, error) {
	if err := checkOrder(order); err != nil {
		return 0, err
	} else if !x.isStation() || len(order.Segments) > mostRehearsed {
		return 0, op.BadInput("only stations weigh recipes, and only %d at once", mostRehearsed)
	}
	bytes, left := x.rehearse(ctx, order)
	for i := range left.Segments { // their old versions may have been collected, and then they come whole
		left.Segments[i].Old, left.Segments[i].Gaps = nil, nil
	}
	whole, left := x.rehearse(ctx, left)
	if len(left.Segments) > 0 {
		return 0, op.Unreachable("%d of the changed segments are out of reach", len(left.Segments))
	}
	return bytes + whole, nil
}

// rehearse returns the bytes in which an order's recipes would reach a boat, and the order of those that can't be had.
func (x *server) rehearse(ctx context.Context, order recipe.Order) (bytes int64, left recipe.Order) {
	var encoder nodebatch.Encoder
	var batch [][]byte
	size := 0
	pack := func() {
		if len(batch) > 0 {
			bytes, batch, size = bytes+int64(len(encoder.Encode(batch))), nil, 0
		}
	}
	r := &relay{x: x.Exchange, order: order, done: make([]bool, len(order.Segments))}
	r.send = func(page numberedPage) {
		for _, piece := range page.pieces() {
			if batch, size = append(batch, piece), size+len(piece); size >= maxBatchBytes {
				pack()
			}
		}
	}
	r.ask(ctx, numbersOf(order), 0)
	pack()
	return bytes, part(order, slices.DeleteFunc(numbersOf(order), func(i uint64) bool { return r.done[i] }))
}
