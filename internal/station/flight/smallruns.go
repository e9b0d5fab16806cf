package flight

import (
	"context"
	"slices"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/station/builder"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// A small run comes whole with its offer, and each lead checks and sorts it for its own side.

// mostSorted is the most edits that a lead sorts at once. An honest offer with more is held.
const mostSorted = 1 << 17

// sortOffers returns the inline rows of each offer that has its chunks, or why its runs are false.
func (f *flight) sortOffers(ctx context.Context, offers []epoch.Offer) (sorted []*epoch.Result, faults []error) {
	sorted, faults = make([]*epoch.Result, len(offers)), make([]error, len(offers))
	_ = settle.Each(ctx, len(offers), func(ctx context.Context, i int) error {
		f.ancestry.Learn(offers[i].Proofs)
		if o := offers[i]; !o.Held && len(o.Chunks) > 0 {
			var chunks chunk.Memory
			for _, data := range o.Chunks {
				_ = chunks.Put(chunk.New(data), chunk.Chunk{}) // which can't fail
			}
			sorted[i], faults[i] = f.sortInline(ctx, o.Runs, &chunks)
		}
		return nil
	})
	return sorted, faults
}

// sortInline returns nil if the rows are too many.
func (f *flight) sortInline(ctx context.Context, runs []history.Info, src chunk.Source) (*epoch.Result, error) {
	if (epoch.Offer{Runs: runs}).Edits() > mostSorted {
		return nil, nil
	}
	lot, err := builder.Sort(ctx, f.merger, f.x, runs, src)
	if err != nil {
		return nil, err
	}
	defer lot.Rows.Close()
	f.ancestry.Remember(runs)
	if lot.Rows.Bytes() > builder.InlineBytes {
		return nil, nil
	}
	blocks, err := builder.InlineRows(lot.Rows, builder.Everything)
	return &epoch.Result{Rows: epoch.Rows{Inline: blocks}, Anchors: lot.Anchors}, err
}

// sortRest sorts here the runs that no offer has, if they are few and the store has them. That saves its side two round trips.
func (f *flight) sortRest(ctx context.Context, p *epoch.Planned) {
	runs := history.Distinct(slices.Clone(p.Unsorted))
	if len(runs) == 0 || slices.ContainsFunc(runs, func(r history.Info) bool { return !f.store.Has(r.Hash) }) {
		return
	}
	if sorted, _ := f.sortInline(ctx, runs, f.store); sorted != nil { // or else a job does, and meets any error
		p.Lots, p.Unsorted = append(p.Lots, epoch.Lot{Runs: runs, Sorted: sorted}), nil
	}
}
