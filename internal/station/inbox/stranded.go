package inbox

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

const basesAtOnce = 16

// stranded returns the runs whose past is neither among the others, nor in this station's heads or
// the held roots. A doubted run's claims need proof; for the others it is enough that their numbers are there.
func (ib *Inbox) stranded(ctx context.Context, head history.Root, held []chunk.Hash, runs []history.Info, doubted func(history.Info) bool) (stranded map[chunk.Hash]bool, why string, err error) {
	stranded, why = map[chunk.Hash]bool{}, "commits that are neither settled nor in this call"
	lost := ib.holdBases(ctx, slices.DeleteFunc(history.BasesOf(runs), func(h chunk.Hash) bool { return slices.Contains(held, h) }))
	for _, h := range ib.host.Heads() {
		held = append(slices.Clip(held), h.Hash)
	}
	runs = slices.DeleteFunc(slices.Clone(runs), func(r history.Info) bool {
		if i := slices.IndexFunc(r.Parent.Bases, func(h chunk.Hash) bool { return lost[h] != nil }); i >= 0 {
			stranded[r.Hash], why = true, fmt.Sprintf("root %s: %v", r.Parent.Bases[i].Short(), lost[r.Parent.Bases[i]])
		}
		return stranded[r.Hash]
	})
	needs, err := ib.needsOf(ctx, head, held, runs, doubted)
	if err != nil {
		return nil, "", err
	}
	// By numbers, a run may seem to be served by another branch than the one that is stranded.
	for {
		founded, err := ib.founded(op.WithTimeout(ctx, peers.FetchTimeout(ib.x)), held, runs, needs)
		if err != nil {
			return nil, "", err
		}
		for _, r := range runs {
			stranded[r.Hash] = true
		}
		ready, waiting, err := history.Order(ctx, ib.merger.Reader, head, founded, held...)
		for _, p := range ready {
			stranded[p.Hash] = false
		}
		if err != nil || len(waiting) == 0 {
			return stranded, why, err
		}
		runs = history.RunsOf(ready)
	}
}

// needsOf returns, by run, the commit before it and, if it is doubted, the claims that the held roots may not meet.
func (ib *Inbox) needsOf(ctx context.Context, head history.Root, held []chunk.Hash, runs []history.Info, doubted func(history.Info) bool) (map[chunk.Hash][]history.Tip, error) {
	needs, ofBase := map[chunk.Hash][]history.Tip{}, map[chunk.Hash][]history.Tip{}
	for _, h := range held {
		ofBase[h] = nil
	}
	for _, r := range runs {
		if needs[r.Hash] = []history.Tip{r.PrevTip()}; !doubted(r) {
			continue
		}
		needs[r.Hash] = append(needs[r.Hash], r.Parent.Tips...)
		for _, h := range r.Parent.Bases {
			claims, known := ofBase[h]
			if !known {
				var err error
				if claims, err = ib.ancestry.Claims(ctx, head, h); err != nil {
					return nil, err
				}
			}
			ofBase[h], needs[r.Hash] = claims, append(needs[r.Hash], claims...)
		}
	}
	return needs, nil
}

// founded returns the runs all of whose needs are proved to be in the roots, or in other such runs.
func (ib *Inbox) founded(ctx context.Context, roots []chunk.Hash, runs []history.Info, needs map[chunk.Hash][]history.Tip) (founded []history.Part, err error) {
	waiters, lacks := map[history.Tip][]history.Info{}, map[chunk.Hash]int{}
	for _, r := range runs {
		for _, t := range needs[r.Hash] {
			waiters[t], lacks[r.Hash] = append(waiters[t], r), lacks[r.Hash]+1
		}
	}
	brings, elsewhere := ib.brought(ctx, runs, waiters)
	supply := func(tips []history.Tip) {
		for _, t := range tips {
			for _, r := range waiters[t] {
				if lacks[r.Hash]--; lacks[r.Hash] == 0 {
					founded = append(founded, r.Whole())
				}
			}
			delete(waiters, t)
		}
	}
	settled, err := ib.settledIn(ctx, roots, elsewhere)
	supply(settled)
	for i := 0; i < len(founded); i++ {
		supply(brings[founded[i].Hash])
	}
	return founded, err
}

// brought returns the wanted commits that each run has, and those that none has.
func (ib *Inbox) brought(ctx context.Context, runs []history.Info, wanted map[history.Tip][]history.Info) (brings map[chunk.Hash][]history.Tip, elsewhere []history.Tip) {
	brings, ending, byWriter := map[chunk.Hash][]history.Tip{}, map[history.Tip][]chunk.Hash{}, history.ByWriter(runs)
	for _, r := range runs {
		ending[r.LastTip()] = append(ending[r.LastTip()], r.Hash)
	}
	for t := range wanted {
		holders := ending[t]
		for _, r := range byWriter[t.Writer] {
			if len(ending[t]) > 0 {
				break
			}
			if r.First <= t.Seq && t.Seq < r.Last && r.Agrees(t) && ib.merger.CheckEnd(ctx, history.Part{Info: r, From: r.First, To: t.Seq, End: t.Hash}) == nil {
				holders = append(holders, r.Hash)
			}
		}
		for _, h := range holders {
			brings[h] = append(brings[h], t)
		}
		if len(holders) == 0 {
			elsewhere = append(elsewhere, t)
		}
	}
	return brings, elsewhere
}

// settledIn returns those of the commits that one of the roots is proved to hold.
func (ib *Inbox) settledIn(ctx context.Context, roots []chunk.Hash, tips []history.Tip) ([]history.Tip, error) {
	lacking := tips
	for _, h := range roots {
		root, err := history.LoadRoot(ctx, ib.merger.Reader, h)
		if err != nil {
			return nil, err
		}
		lacking, _ = ib.ancestry.Lacks(ctx, root, lacking) // what can't be proved is lacking
	}
	return history.WithoutTips(tips, lacking), nil
}

// holdBases is HoldBase for roots that may not exist. It waits for all of them together, and returns the failures.
func (ib *Inbox) holdBases(ctx context.Context, roots []chunk.Hash) map[chunk.Hash]error {
	ctx, wait := op.Wait(op.WithTimeout(ctx, peers.FetchTimeout(ib.x)))
	defer wait.End()
	failures := map[chunk.Hash]error{}
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(basesAtOnce)
	for _, h := range roots {
		g.Go(func() error {
			err := ib.host.HoldBase(ctx, h)
			if err == nil {
				wait.Advanced()
			}
			mu.Lock()
			defer mu.Unlock()
			failures[h] = err
			return nil
		})
	}
	_ = g.Wait()
	return failures
}
