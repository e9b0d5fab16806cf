package custody

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/store/chunk"
)

// A large root is published while the lowest nodes of its top tree are only on its sequencer. They usually come by the
// broadcast a moment later. If the sequencer is lost first, the next one makes them again, by a replay from an older root.

// withTop calls read, which reads from the store what a root's top tree adds to an older one's. If that fails, it gets
// the nodes that the store lacks, and calls read again. A repair pass reports a tree that can't be read even then.
// It has lost nodes made again if mayReplay is set, and returns that unless the replay brings nothing.
func (cu *Custodian) withTop(ctx context.Context, older, root history.Root, mayReplay bool, read func() error) bool {
	if cu.x.AwaitTops(ctx); read() == nil {
		return mayReplay
	}
	if cu.TopLost(ctx, older, root) && mayReplay {
		mayReplay = cu.replayForCopier(ctx, older, root) && cu.fetchTop(ctx, cu.reader, older, root) == nil
	}
	_ = read()
	return mayReplay
}

func (cu *Custodian) fetchTop(ctx context.Context, from fetch.Reader, older, root history.Root) error {
	return from.RefreshBeside(ctx, history.Tree(older.Top), history.Tree(root.Top), fetch.Top, cu.host.SourcesOfRoots()...)
}

// TopLost fetches what a root's top tree adds to an older one's, and reports whether the likely holders all lack some of that.
func (cu *Custodian) TopLost(ctx context.Context, older, root history.Root) bool {
	err := cu.fetchTop(ctx, cu.x.Glancing(), older, root)
	return errors.Is(err, op.ErrUnreachable) && !errors.Is(err, exchange.ErrLate)
}

// replayTop has a root made again from a recent one whose top tree this station holds.
func (p *pass) replayTop(ctx context.Context, h chunk.Hash) {
	root, err := history.LoadRoot(ctx, p.store, h)
	named, ok, _ := history.Names{Store: p.store}.Get(h)
	if err != nil || !ok || p.x.Alone() { // a lone station has nobody to share a replay with, and rebuilds at once
		return
	}
	for _, base := range slices.Backward(p.containedIn(ctx, root, p.rootsBefore(named, func(n history.Named) bool { return isShort(n, named) }))) {
		if p.holdsTop(ctx, base.Hash) {
			if p.TopLost(ctx, base, root) && !p.hasLostPartOf(ctx, base) && p.replayFrom(ctx, base, root) {
				_ = p.fetchTop(ctx, p.x.Glancing(), base, root) // the caller searches for what is left
			}
			return
		}
	}
}
