package station

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/history"
	"tidewater/internal/op"
)

// After a split, or while stations disagree on who coordinates, there are other
// coordinators' roots among the heads. One that holds the tip is adopted. Otherwise
// the side with fewer edits is applied to the other. Only here and in needs.go does a
// coordinator handle edits itself.

// adopt moves the tip to a root that another coordinator has settled, if that holds all of
// it. A round on the side would then be in vain, so one that is under way has the first say.
func (c *coordinator) adopt(ctx context.Context) {
	c.mu.Lock()
	tip, spared := c.tip, c.side != nil && c.side.spared || c.ahead != nil && c.ahead.spared
	c.mu.Unlock()
	if spared {
		return
	}
	for _, head := range c.s.heads.list() {
		if newer, _ := c.s.supersedes(ctx, head, tip); newer && head != tip {
			c.update(func() { c.tip, c.frames = head, nil })
			return
		}
	}
}

// abdicateLoop ends the round of a station that no longer coordinates, once those who
// asked for it have gone to the one that does. Two rounds would slow each other, and
// then the one's edits would have to be applied again to the other's root.
func (c *coordinator) abdicateLoop(ctx context.Context) {
	c.loop(ctx, func(context.Context) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.side != nil && len(c.requests) == 0 && c.s.Coordinator() != c.s.self {
			c.side.abandon(errSuperseded)
		}
	})
}

func (c *coordinator) strayLoop(ctx context.Context) { c.loop(ctx, c.strayStep) }

// strayStep has the main lane apply the commits of other roots while the side lane is
// busy with a round, if they are few. If not, or if that fails, the round is no longer spared.
func (c *coordinator) strayStep(ctx context.Context) {
	defer c.s.db.Work()()
	c.mu.Lock()
	tip, job, spared := c.tip, c.side, c.side != nil && c.side.spared
	c.mu.Unlock()
	if !spared {
		return
	}
	ctx, cancel := context.WithTimeout(op.WithTimeout(ctx, buildPatience), freshPatience)
	defer cancel()
	if err := c.takeInStrays(ctx, tip); err != nil {
		c.update(func() { job.spared = false })
	}
}

var errManyStrays = errors.New("another root has too many edits for the main lane")

func (c *coordinator) takeInStrays(ctx context.Context, tip history.Root) error {
	s := c.s
	others, err := s.notIn(ctx, tip, s.heads.list())
	if err != nil || len(others) == 0 {
		return err
	}
	for _, root := range others {
		if n, err := s.editsBeyond(ctx, tip, root); err != nil || n > maxSmallEdits {
			return errors.Join(err, errManyStrays)
		}
	}
	o, release, err := s.offerBeyond(ctx, tip, others)
	if err != nil || o == nil {
		return err
	}
	defer release()
	if !o.small() {
		return errManyStrays
	}
	found := &request{from: s.self, offer: o, answered: make(chan settleNotice, 1)}
	c.update(func() { c.add(found) })
	defer c.update(func() { c.drop(found) })
	select {
	case <-found.answered:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// mergeRoots returns a root that holds the tip and the station's heads.
func (c *coordinator) mergeRoots(ctx context.Context, job *sideJob, requests []*request) (settled, error) {
	s, tip, unchanged := c.s, job.base, settled{root: job.base}
	if len(requests) == 0 && s.Coordinator() != s.self || job.follows {
		return unchanged, nil
	}
	heads := s.heads.list()
	for _, head := range heads {
		if newer, err := s.supersedes(ctx, head, tip); err != nil || newer && head != tip {
			return unchanged, err // the main lane adopts it
		}
	}
	ctx = op.WithTimeout(ctx, buildPatience)
	roots, doubt := s.notIn(ctx, tip, heads)
	if len(roots) == 0 {
		return unchanged, doubt
	}
	c.update(func() { c.merging = true })
	base := tip
	if s.isFarAhead(ctx, roots[0], tip) {
		base, roots[0] = roots[0], tip
	}
	o, release, err := s.offerBeyond(ctx, base, roots)
	if o == nil {
		return unchanged, errors.Join(doubt, err)
	}
	defer release()
	result, err := s.settle(ctx, base, []*offer{o}, nil, nil)
	if err == nil && result.root == base {
		err = errors.New("they build on commits that neither has")
	}
	return result, err
}

// notIn returns those of the roots that base does not hold. It leaves out any of which it can't tell.
func (s *Station) notIn(ctx context.Context, base history.Root, roots []history.Root) (others []history.Root, failure error) {
	others = slices.DeleteFunc(slices.Clone(roots), func(root history.Root) bool {
		held, err := s.kin.Contains(ctx, base, root)
		failure = errors.Join(failure, err)
		return held || err != nil
	})
	return others, failure
}

// isFarAhead reports whether it is much less work to apply b's commits to a than a's to b.
func (s *Station) isFarAhead(ctx context.Context, a, b history.Root) bool {
	ahead, err := s.editsBeyond(ctx, b, a)
	if err != nil || ahead <= maxSmallEdits {
		return false
	}
	behind, err := s.editsBeyond(ctx, a, b)
	return err == nil && behind < ahead/2
}

// editsBeyond estimates the edits of root that base lacks, from the descriptions of their runs.
func (s *Station) editsBeyond(ctx context.Context, base, root history.Root) (edits uint64, err error) {
	var lacked []history.Stretch
	err = history.DiffLogs(ctx, s.shop.Reader, base, root, func(ours, theirs history.Tip) error {
		if ours.Seq < theirs.Seq {
			lacked = append(lacked, history.Stretch{Writer: theirs.Writer, From: ours.Seq + 1, To: theirs.Seq})
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	runs, err := s.db.FindRuns(ctx, lacked)
	for _, r := range runs {
		edits += r.Edits
	}
	return edits, err
}

// offerBeyond sorts the edits of the roots that base lacks, as far as they can be had. With none, the offer is nil.
func (s *Station) offerBeyond(ctx context.Context, base history.Root, roots []history.Root) (_ *offer, release func(), failure error) {
	var runs []history.Info
	for _, root := range roots {
		more, err := s.runsBeyond(ctx, base, root)
		runs, failure = append(runs, more...), errors.Join(failure, err)
	}
	if len(runs) == 0 {
		return nil, nil, failure
	}
	return s.offerRuns(ctx, history.Distinct(runs))
}
