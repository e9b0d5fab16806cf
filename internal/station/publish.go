package station

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/history"
	"tidewater/internal/member"
)

func (c *coordinator) publishLoop(ctx context.Context) { c.loop(ctx, c.publishStep) }

// publishStep puts the tip to the vote, and answers the requests that it
// satisfies. Those arrived before the vote began, which is what makes it fresh for them.
func (c *coordinator) publishStep(ctx context.Context) {
	c.mu.Lock()
	tip, frames, requests := c.tip, c.frames, c.requests
	if c.frames = nil; len(frames) > 0 {
		c.spread = time.Now()
	}
	c.mu.Unlock()
	past, pedigree := history.NewPast(ctx, c.s.shop.Reader, history.Settled(tip.Hash)), c.s.kin.Pedigrees.Publish(tip.Hash)
	requests = slices.DeleteFunc(slices.Clone(requests), func(r *request) bool { return !c.satisfied(ctx, tip, past, r) })
	if len(requests) == 0 && len(frames) == 0 {
		return
	}
	var askers []member.ID
	for _, r := range requests {
		askers = append(askers, r.from)
	}
	result := c.s.putToVote(ctx, tip, frames, askers)

	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	for _, r := range requests {
		if r.staleAt.IsZero() || c.merging {
			r.staleAt = now.Add(freshPatience)
		}
		switch {
		case !result.Safe:
			r.waiting = "no second station has taken the root"
		case result.Fresh || !result.Hopeful || now.After(r.staleAt):
			answer := r.answer(tip, pedigree, result.Fresh)
			answer.Spreading = now.Sub(c.spread) < feedPatience
			r.answered <- answer
			c.drop(r)
		}
	}
}

func (r *request) answer(root history.Root, pedigree history.Pedigree, fresh bool) settleNotice {
	n := settleNotice{Root: &root, Pedigree: pedigree, Fresh: fresh}
	for _, found := range r.conflicts.Conflicts {
		n.Conflicts, n.ConflictIDs = n.Conflicts+found.Count, append(n.ConflictIDs, found.IDs...)
	}
	listed := len(n.ConflictIDs)
	slices.Sort(n.ConflictIDs)
	n.ConflictIDs = slices.Compact(n.ConflictIDs)
	n.Conflicts -= int64(listed - len(n.ConflictIDs))
	return n
}

// satisfied reports whether root holds all that r asks for.
func (c *coordinator) satisfied(ctx context.Context, root history.Root, past *history.Past, r *request) bool {
	if !c.applied(ctx, root, past, r) {
		return false
	}
	for _, need := range r.needs {
		// No root holds a run without the roots that it builds on.
		if slices.ContainsFunc(r.offer.Runs, func(run history.Info) bool { return slices.Contains(run.Parent.Bases, need.Hash) }) {
			continue
		}
		if held, _ := c.s.kin.AtHand().Contains(ctx, root, need); !held {
			c.mu.Lock()
			defer c.mu.Unlock()
			if r.waiting = "it builds on a root whose commits can't be reached"; c.merging {
				r.waiting = ""
			} else if r.bringing != nil {
				r.waiting = r.bringing.waiting
			}
			return false
		}
	}
	return past.Err() == nil
}
