package custody

import (
	"context"
	"fmt"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/audit"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

// awaitSafe waits until every station has what it should of a root apart from its segments, and has read that, and all
// have the same records. What they find damaged is added to damage.
func (cu *Custodian) awaitSafe(ctx context.Context, root history.Root, damage *audit.Report) error {
	stations := peers.Others(cu.x)
	if !cu.Retired() {
		stations = append(stations, cu.self)
	}
	p := op.Progress{Stage: "asking what else the stations hold", Total: int64(len(stations))}
	err := awaitEach(ctx, stations, p, func(ctx context.Context, id member.ID, _ func()) error { return cu.whyNotSafeAt(ctx, id, root) })
	if err != nil {
		return err
	}
	var mu sync.Mutex
	p = op.Progress{Stage: "reading the copies of commits, logs and top trees"}
	return awaitEach(ctx, stations, p, func(ctx context.Context, id member.ID, advanced func()) error {
		a, err := cu.askToVouch(ctx, id, vouchRequest{Roots: []chunk.Hash{root.Hash}, Commits: true, OldLogs: true}, advanced)
		if err != nil {
			return fmt.Errorf("station %s has not read its copies: %w", id, err)
		} else if a.Unread > 0 && len(a.Damage) == 0 {
			return fmt.Errorf("station %s lacks part of its commits, or of the root's log or top tree", id)
		}
		mu.Lock()
		defer mu.Unlock()
		damage.Include(audit.Report{Problems: a.Damage})
		return nil
	})
}

// awaitEach asks all stations at once, and then again those that failed, until none is left. Each success is a step of p.
// So is each call of advanced, unless that station keeps failing.
func awaitEach(ctx context.Context, left []member.ID, p op.Progress, ask func(ctx context.Context, id member.ID, advanced func()) error) error {
	var mu sync.Mutex
	failures := 0
	return exchange.Retry(ctx, "find all copies", func(ctx context.Context, advanced func()) (_ bool, why error) {
		step := func() {
			mu.Lock()
			defer mu.Unlock()
			p.Done++
			advanced()
			op.Report(ctx, p)
		}
		underWay := step
		if failures >= maxFailedProofs {
			underWay = func() {}
		}
		var wg sync.WaitGroup
		whyNot := make([]error, len(left))
		for i, id := range left {
			wg.Go(func() { // an answer is progress when it comes, and not when the wait for a silent station ends
				if whyNot[i] = ask(ctx, id, underWay); whyNot[i] == nil {
					step()
				}
			})
		}
		wg.Wait()
		asked := left
		left, failures = nil, failures+1
		for i, err := range whyNot {
			if err != nil {
				left, why = append(left, asked[i]), err
			}
		}
		return len(left) == 0, why
	})
}

func (cu *Custodian) whyNotSafeAt(ctx context.Context, id member.ID, root history.Root) error {
	switch a, answered := cu.askKeeps(ctx, []member.ID{id}, keepsRequest{Roots: []chunk.Hash{root.Hash}, Tops: true, Commits: &root})[id]; {
	case !answered:
		return fmt.Errorf("station %s does not answer", id)
	case len(a.Roots) == 0:
		return fmt.Errorf("station %s does not retain the root with its log and top tree", id)
	case !a.Commits:
		return fmt.Errorf("station %s is not known to hold its share of the commits", id)
	case !cu.Compare(id, a.Records):
		return fmt.Errorf("station %s has other tags, names or used tokens than station %s", id, cu.self)
	}
	return nil
}
