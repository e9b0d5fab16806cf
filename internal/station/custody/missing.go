package custody

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/blame"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/prolly"
)

// missingTimeout is how long a station searches in vain before it calls something missing.
const missingTimeout = 2 * time.Second

// Missing says what no station in reach has of the head and its commits.
func (pr *prover) Missing(ctx context.Context) (missing []string) {
	ctx, head := fetch.ForReading(op.WithTimeout(ctx, missingTimeout)), pr.newest()
	var commits error
	var wg sync.WaitGroup
	wg.Go(func() { commits = blame.FindCommitsAshore(ctx, pr.db, head.Hash) })
	if lacking, err := pr.unmarkedOf(ctx, head); err != nil {
		missing = append(missing, fmt.Sprintf("the top tree of root %s: %v", head.Hash.Short(), err))
	} else if lost := len(pr.Locate(ctx, lacking)); lost > 0 {
		missing = append(missing, fmt.Sprintf("%d of the segments of root %s, which the stations rebuild if they have its commits", lost, head.Hash.Short()))
	}
	if wg.Wait(); commits != nil {
		missing = append(missing, fmt.Sprintf("commits, which the boats that wrote them bring back if they serve and sync: %v", commits))
	}
	return missing
}

// unmarkedOf returns the segments of some roots that this station doesn't hold whole.
func (pr *prover) unmarkedOf(ctx context.Context, roots ...history.Root) (lacking []prolly.Subtree, _ error) {
	enter := func(sub prolly.Subtree) bool {
		if sub.Anchor != nil && !pr.HoldsWhole(sub.Hash) {
			lacking = append(lacking, sub)
		}
		return sub.Anchor == nil
	}
	for _, root := range roots {
		if err := prolly.Walk(ctx, pr.reader, history.Tree(root.Top), nil, enter, func(prolly.Subtree, *prolly.Node) error { return nil }); err != nil {
			return nil, err
		}
	}
	return lacking, nil
}
