package exchange

import (
	"context"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A search for a root succeeds if anybody has answered, however long it then waits for the others, and a command may
// make several. So what it hears and what it ends with have names on the command's clock, and each counts only once.

// A word is what a root is, or that it was collected.
type word struct {
	root               chunk.Hash
	hearsay, collected bool
	by                 member.ID // who has collected it; zero for most witnesses
}

// A finding is a word with which a search has ended.
type finding word

// hear gives the command time for what follows, but the search no more to wait for silent peers.
func hear(ctx context.Context, from member.ID, answers []history.Named) {
	for _, n := range answers {
		if !saysWhatItIs(n) {
			continue
		}
		if !n.Collected || !n.Version.IsSettled() {
			op.Reached(ctx, word{root: n.Hash, hearsay: n.Hearsay}, 1)
		}
		if n.Collected { // of a commit, that is said for its base
			for _, base := range n.Version.Bases {
				op.Reached(ctx, word{base, n.Hearsay, true, from}, 1)
			}
		}
	}
}

// conclude reports whether a search has newly found where to read a root: at a peer that retains it, or only on boats.
// The fetch then has the whole timeout, as it may have to wait for the same silent peers. Any other search was in vain.
func conclude(ctx context.Context, search *op.Watchdog, found []history.Named) (isNew bool) {
	for _, n := range found {
		if !n.Collected && !n.Presumed() || !n.Hearsay && n.Version.IsSettled() {
			isNew = op.Reached(ctx, finding{root: n.Hash, hearsay: n.Hearsay, collected: n.Collected}, 1) || isNew
		}
	}
	if !isNew {
		search.GiveUp()
	}
	return isNew
}

// foundOnlyOnBoats reports whether a search of the command has found that the stations have collected a root which a boat has.
func foundOnlyOnBoats(ctx context.Context, prefix string) bool {
	h, err := chunk.ParseHash(prefix)
	return err == nil && op.HasReached(ctx, finding{root: h, collected: true}) &&
		op.HasReached(ctx, finding{root: h, hearsay: true}) && !op.HasReached(ctx, finding{root: h})
}

// missesARetainer reports whether the answers call a root collected that an earlier search of the command found on some
// peer. If the timeout has cut this one short, that peer may only have been too late for it.
func missesARetainer(ctx context.Context, found []history.Named) (misses bool) {
	for _, n := range found {
		if !n.Collected && !n.Presumed() {
			return false
		}
		misses = misses || op.HasReached(ctx, finding{root: n.Hash}) || op.HasReached(ctx, finding{root: n.Hash, hearsay: true})
	}
	return misses
}
