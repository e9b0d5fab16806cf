package builder

import (
	"context"
	"errors"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// Sorted edits depend on their runs alone, so a station holds them for any lead that asks. But it holds none
// under a name unless it has itself read the signed runs, and found that name's descriptions true.

// Sort checks and sorts runs that another station has described. If src is set, it reads them from there alone.
func Sort(ctx context.Context, merger settle.Merger, x *exchange.Exchange, runs []history.Info, src chunk.Source) (*settle.Lot, error) {
	return merger.StageClaimed(ctx, runs, src, func(run *history.Run) error {
		_, err := exchange.Author(x.Self.Atlas(), run)
		return err
	})
}

// HoldLot keeps the sorted edits of runs that this station has checked, for a job to find, until withdraw is called.
func (b *Builder) HoldLot(ctx context.Context, runs []history.Info, lot *settle.Lot) (withdraw func(), err error) {
	name := epoch.NameOfRuns(runs)
	rows, err := b.describe(ctx, name, lot.Rows, lot.Sample)
	if err != nil {
		return nil, err
	}
	return b.held.add(name, heldSet{lot.Rows, &epoch.Result{Rows: rows, Anchors: lot.Anchors}}), nil
}

// sort does an order to sort. It takes over the rows if the station has them already.
func (j *job) sort(ctx context.Context, order *epoch.Order) (*epoch.Result, error) {
	if order.Name != epoch.NameOfRuns(order.Runs) {
		return nil, errors.New("the order is not named for its runs")
	}
	if held, ok := j.held.newest(order.Name); ok {
		if giveBack, ok := held.set.Borrow(); ok {
			j.free = append(j.free, giveBack, j.held.add(order.Name, held))
			return held.sorted, nil
		}
	}
	lot, err := Sort(ctx, j.merger, j.x, order.Runs, nil)
	if err != nil {
		return nil, err
	}
	j.free = append(j.free, lot.Rows.Close)
	withdraw, err := j.HoldLot(ctx, order.Runs, lot)
	if err != nil {
		return nil, err
	}
	j.free = append(j.free, withdraw)
	held, _ := j.held.newest(order.Name)
	return held.sorted, nil
}
