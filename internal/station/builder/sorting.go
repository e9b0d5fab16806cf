package builder

import (
	"context"
	"errors"
	"time"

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

// A sortedLot is what a job of sorting reports.
type sortedLot struct {
	epoch.Result
	taken func() // may be nil; is called when a job has taken the rows over
}

// HoldLot keeps the sorted edits of runs that this station has checked, for a job to find, until withdraw is called.
func (b *Builder) HoldLot(ctx context.Context, runs []history.Info, lot *settle.Lot) (withdraw func(), err error) {
	return b.holdLot(ctx, runs, lot, nil)
}

func (b *Builder) holdLot(ctx context.Context, runs []history.Info, lot *settle.Lot, taken func()) (withdraw func(), err error) {
	name := epoch.NameOfRuns(runs)
	rows, err := b.describe(ctx, name, lot.Rows, lot.Sample)
	if err != nil {
		return nil, err
	}
	return b.held.add(name, heldSet{lot.Rows, &sortedLot{epoch.Result{Rows: rows, Anchors: lot.Anchors}, taken}}), nil
}

// sort does an order to sort. It takes over the rows if the station has them already.
func (j *job) sort(ctx context.Context, order *epoch.Order) (*epoch.Result, error) {
	if order.Name != epoch.NameOfRuns(order.Runs) {
		return nil, errors.New("the order is not named for its runs")
	}
	j.awaitForesight(ctx, order.Runs)
	if held, ok := j.held.newest(order.Name); ok && held.sorted != nil {
		if giveBack, ok := held.set.Borrow(); ok {
			j.free = append(j.free, giveBack, j.held.add(order.Name, held))
			if held.sorted.taken != nil {
				held.sorted.taken()
			}
			return &held.sorted.Result, nil
		}
	}
	lot, err := Sort(ctx, j.merger, j.x, order.Runs, nil)
	if err != nil {
		return nil, err
	}
	if j.free = append(j.free, lot.Rows.Close); order.Large {
		j.log.Info("sorted runs after the cut", "epoch", order.Epoch, "rows", lot.Rows.Rows(), "lead", order.Lead, "took", time.Since(j.began).Round(time.Millisecond))
	}
	withdraw, err := j.HoldLot(ctx, order.Runs, lot)
	if err != nil {
		return nil, err
	}
	j.free = append(j.free, withdraw)
	held, _ := j.held.newest(order.Name)
	return &held.sorted.Result, nil
}
