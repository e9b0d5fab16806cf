package station

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/prolly"
	"tidewater/internal/settle"
)

// An offer is runs whose edits a station has sorted, and holds ready for a round.
type offer struct {
	Runs    []history.Info
	Anchors []settle.Anchor `cbor:",omitempty"`
	Cover   prolly.Spans    `cbor:",omitempty"` // where its rows lie, unless they are inline
	Sample  [][]byte        `cbor:",omitempty"` // of their keys, likewise
	Source  source
	Inline  [][]byte `cbor:",omitempty"`

	// A round may start while the runs are still on their way to a second
	// station, but not end. This is closed once they are there; nil if they were.
	copied chan struct{}
}

func (o *offer) awaitCopied(ctx context.Context, deadline <-chan time.Time) error {
	if o.isCopied() {
		return nil
	}
	select {
	case <-o.copied:
		return nil
	case <-deadline:
		return errNotCopied
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (o *offer) isCopied() bool {
	select {
	case <-o.copied:
		return true
	default:
		return o.copied == nil
	}
}

// copyPatience is how long a finished round waits for its runs to reach a second station.
const copyPatience = 2 * time.Second

var errNotCopied = errors.New("commits of this round have not reached a second station")

// small reports whether the offer's rows came with it.
func (o *offer) small() bool { return o.Source.Set == 0 }

// editsBeyond counts the edits of its runs, other than those given.
func (o *offer) editsBeyond(runs map[chunk.Hash]bool) (n uint64) {
	for _, r := range o.Runs {
		if !runs[r.Hash] {
			n += r.Edits
		}
	}
	return n
}

// newOffer describes a lot of the given runs. Builders may pull from it until withdraw is called.
func (s *Station) newOffer(ctx context.Context, lot *settle.Lot, runs []history.Info) (o *offer, withdraw func(), err error) {
	o = &offer{Runs: runs, Anchors: lot.Anchors}
	if lot.Rows.Bytes() <= inlineBytes {
		o.Inline, err = inlineRows(lot.Rows, everything)
		return o, func() {}, err
	}
	grid, err := s.shop.Grid(ctx, s.Head())
	if err == nil {
		o.Cover, err = grid.Cover(lot.Rows)
	}
	if err != nil {
		return nil, nil, err
	}
	o.Source.Holder, o.Sample = s.self, lot.Sample
	o.Source.Set, withdraw = s.share(lot.Rows)
	return o, withdraw, nil
}

// offerRuns sorts the edits of runs that this station holds.
func (s *Station) offerRuns(ctx context.Context, runs []history.Info) (o *offer, release func(), err error) {
	for _, h := range basesOf(runs) {
		if _, err := s.holdBase(ctx, h); err != nil {
			return nil, nil, err
		}
	}
	lot, err := s.shop.Stage(ctx, runs)
	if err != nil {
		return nil, nil, err
	}
	o, withdraw, err := s.newOffer(ctx, lot, runs)
	if err != nil {
		lot.Rows.Close()
		return nil, nil, err
	}
	return o, func() { withdraw(); lot.Rows.Close() }, nil
}

// basesOf returns the settled roots that the runs build on, and any more that are given.
func basesOf(runs []history.Info, more ...chunk.Hash) []chunk.Hash {
	bases := slices.Clone(more)
	for _, r := range runs {
		bases = append(bases, r.Parent.Bases...)
	}
	slices.SortFunc(bases, chunk.Hash.Compare)
	return slices.Compact(bases)
}
