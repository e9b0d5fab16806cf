package builder

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/base/op"
	"tidewater/internal/base/zstdpool"
	"tidewater/internal/model/history"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// Every job of documents needs its epoch's whole plan, and the plan of a recomputation or a replay grows with the
// history. So a long one is stored at the sequencer in pieces, and the orders have only their hashes. That of a burst is
// compressed, once, as it would otherwise be most of what the sequencer encodes and sends.

const (
	// planBytes is the longest plan that travels in an order, and the length of a piece.
	planBytes = 1 << 20
	// shortPlanBytes is the longest that is not worth compressing.
	shortPlanBytes = 2 << 10
	// piecesAtOnce are asked for in one request.
	piecesAtOnce = 8
)

// The options are constants, so this can't fail.
var planDecoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()

var planUnpacker = zstdpool.NewDecoders(planBytes)

// PackPlan returns the form in which a plan goes to the owners, and stores it if it is too long for an order.
func PackPlan(sink chunk.Sink, plan history.Plan) (p epoch.PackedPlan, err error) {
	encoded, err := cbor.Marshal(plan)
	if err != nil || len(encoded) <= shortPlanBytes {
		return p, err
	} else if len(encoded) <= planBytes {
		return epoch.PackedPlan{Compressed: zstdpool.Fast.Append(nil, encoded)}, nil
	}
	for piece := range slices.Chunk(encoded, planBytes) {
		c := chunk.New(piece)
		if err := sink.Put(c, chunk.Chunk{}); err != nil {
			return p, err
		}
		p.Stored = append(p.Stored, c.Hash)
	}
	return p, nil
}

// PlanOf returns the plan that an order has or names.
func PlanOf(ctx context.Context, src chunk.Source, c *epoch.Commits) (plan history.Plan, err error) {
	if !c.Packed() {
		return c.Plan, nil
	}
	encoded, err := planUnpacker.Append(nil, c.Compressed)
	if err != nil {
		return plan, fmt.Errorf("the epoch's plan is malformed: %w", err)
	}
	for hashes := range slices.Chunk(c.Stored, piecesAtOnce) {
		pieces, err := src.Get(ctx, hashes)
		if err != nil {
			return plan, fmt.Errorf("fetch the epoch's plan: %w", err)
		}
		for _, piece := range pieces {
			encoded = append(encoded, piece.Data...)
		}
		op.Report(ctx, op.Progress{Stage: "fetching the plan", Unit: "bytes", Done: int64(len(encoded))})
	}
	if planDecoder.Unmarshal(encoded, &plan) != nil || !plan.WellFormed() {
		return history.Plan{}, errors.New("the epoch's plan is malformed")
	}
	return plan, nil
}
