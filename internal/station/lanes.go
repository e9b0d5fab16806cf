package station

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/history"
	"tidewater/internal/op"
)

func (c *coordinator) mainLane(ctx context.Context) { c.loop(ctx, c.mainStep) }

func (c *coordinator) mainStep(ctx context.Context) {
	defer c.s.db.Work()()
	c.adopt(ctx)
	c.forgive()
	c.mu.Lock()
	tip, ahead, requests := c.tip, c.ahead, c.requests
	base, again := tip, []*offer(nil)
	if ahead != nil {
		base, again = ahead.result.root, ahead.meantime
	}
	c.mu.Unlock()
	batch := c.batch(c.unapplied(ctx, tip, requests), maxSmallEdits, func(r *request) bool { return r.offer.small() && r.backoff.pause == 0 })
	if ahead == nil && len(batch) == 0 {
		return
	}
	result, err := c.s.settle(ctx, base, slices.Concat(offersOf(batch), again), offersOf(batch), nil)
	c.report(batch, result, err)
	if err != nil && len(batch) > 0 {
		c.changed.ring() // go on without them
		return
	}
	if ahead == nil && result.root == tip {
		return
	}
	// If the tip has jumped to another coordinator's root, the side lane must start again from there.
	caughtUp := err == nil
	if caughtUp && ahead != nil {
		caughtUp, _ = c.s.kin.Contains(op.WithTimeout(ctx, learnPatience), result.root, tip)
		result.frames, result.conflicts = slices.Concat(ahead.result.frames, result.frames), slices.Concat(ahead.result.conflicts, result.conflicts)
	}
	c.update(func() {
		if ahead != nil {
			c.ahead = nil
			close(ahead.taken)
		}
		if !caughtUp {
			return
		}
		c.tip, c.frames = result.root, append(c.frames, result.frames...)
		c.noteConflicts(result.conflicts)
		for _, job := range []*sideJob{c.side, c.ahead} {
			if job != nil {
				job.meantime = slices.Concat(job.meantime, result.offers)
			}
		}
	})
}

func (c *coordinator) sideLane(ctx context.Context) {
	var merges backoff
	c.loop(ctx, func(ctx context.Context) {
		if merges.due() {
			if err := c.onTheSide(ctx, c.mergeRoots); err == nil {
				merges = backoff{}
			} else if merges.failed(); ctx.Err() == nil {
				c.s.log.Warn("can't bring in the commits of another root yet", "error", err)
			}
		}
		_ = c.onTheSide(ctx, c.settleSlow) // its requests are told
	})
}

// onTheSide runs work, and hands its root to the main lane. It starts from the
// tip or, so as not to wait for the main lane, from the root that it last handed over.
func (c *coordinator) onTheSide(ctx context.Context, work func(context.Context, *sideJob, []*request) (settled, error)) error {
	defer c.s.db.Work()()
	c.mu.Lock()
	job, last, requests := &sideJob{base: c.tip, taken: make(chan struct{})}, c.ahead, c.requests
	if last != nil {
		job.base, job.follows, job.carried = last.result.root, true, last.meantime
	}
	workCtx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	c.side, job.abandon = job, abandon
	c.mu.Unlock()
	var err error
	job.result, err = work(workCtx, job, requests)
	progressed := err == nil && job.result.root != job.base
	if progressed && last != nil {
		select {
		case <-last.taken:
		case <-ctx.Done():
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.side, c.merging = nil, false; progressed && ctx.Err() == nil {
		job.meantime, c.ahead = slices.Concat(job.carried, job.meantime), job
		c.changed.ring()
	}
	return err
}

// settleSlow settles the first of the side lane's batches that gets anywhere.
func (c *coordinator) settleSlow(ctx context.Context, job *sideJob, requests []*request) (settled, error) {
	for _, batch := range c.slowBatches(c.unapplied(ctx, job.base, requests)) {
		c.mu.Lock()
		job.spared, c.lastWasLarge = batch[0].isLarge(), batch[0].isLarge()
		c.mu.Unlock()
		outgrown := func() bool { return c.outgrown(ctx, job.base, batch) }
		result, err := c.s.settle(ctx, job.base, slices.Concat(offersOf(batch), job.carried), nil, outgrown)
		c.report(batch, result, err)
		if err != nil {
			c.changed.ring()
		}
		if err != nil || slices.ContainsFunc(batch, func(r *request) bool { return slices.Contains(result.offers, r.offer) }) {
			return result, err
		}
	}
	return settled{root: job.base}, nil
}

// isLarge reports whether a request belongs in the next large round. The caller holds mu.
func (r *request) isLarge() bool { return !r.offer.small() && r.backoff.pause == 0 }

// slowBatches lists what the side lane might do, in order: the large offers together,
// and those that have failed before in small companies, the longest due first.
// The two kinds take turns at coming first, so that neither can starve the other.
func (c *coordinator) slowBatches(requests []*request) (batches [][]*request) {
	due := c.batch(requests, c.roundEdits(), func(r *request) bool { return r.backoff.pause > 0 && r.backoff.due() && r.offer.isCopied() })
	c.mu.Lock()
	slices.SortStableFunc(due, func(a, b *request) int { return a.backoff.until.Compare(b.backoff.until) })
	for len(due) > 0 {
		n := 1
		for n < len(due) && n < due[0].company && due[n].company == due[0].company {
			n++
		}
		batches, due = append(batches, due[:n]), due[n:]
	}
	largeTurn := 0
	if c.lastWasLarge {
		largeTurn = min(len(batches), 1)
	}
	c.mu.Unlock()
	if large := c.batch(requests, c.roundEdits(), (*request).isLarge); len(large) > 0 && !c.lingers(large) {
		batches = slices.Insert(batches, largeTurn, large)
	}
	return batches
}

// outgrown reports whether a large round whose documents are built should start
// over, as half as much again has arrived. That happens at the start of a burst. Indexes
// cost several times what documents do, and much of it is the same for one call as for many.
// But only a few seconds are thrown away, counted from the first call's arrival.
func (c *coordinator) outgrown(ctx context.Context, base history.Root, batch []*request) bool {
	c.mu.Lock()
	requests, large := c.requests, batch[0].isLarge() && time.Since(batch[0].arrived) < 2*maxLinger
	c.mu.Unlock()
	return large && 2*edits(c.batch(c.unapplied(ctx, base, requests), c.roundEdits(), (*request).isLarge)) >= 3*edits(batch)
}

// roundEdits is the most that a round takes. All of a builder's rows may arrive before it
// reads any, and with many sources their streams' windows are no bound on that memory.
func (c *coordinator) roundEdits() uint64 {
	if stations := uint64(len(c.s.roster().Stations())); stations > fewPullers/2 {
		return min(max(stations*stationEdits, maxRoundEdits/8), maxRoundEdits)
	}
	return maxRoundEdits
}

func edits(requests []*request) (n uint64) {
	for _, r := range requests {
		n += r.offer.editsBeyond(nil)
	}
	return n
}
