package station

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

// A boat sends none of the commits in its bases. They are nearly always ashore, but not if the
// stations have been restored from a backup, or if an earlier build made its own merge a base.

const (
	basesInterval = 250 * time.Millisecond
	// lostAfter is how many looks pass between two searches for the commits of a base. The first leaves a boat time to attend.
	lostAfter = 12
	// By forgottenAfter looks, a root that was only on its way here has come, and none has been settled again yet.
	forgottenAfter = 3
)

// isUnsettled reports whether a root is not listed here as one that the shore has settled.
func (s *Station) isUnsettled(h chunk.Hash) bool {
	named, known, _ := history.Names{Store: s.store}.Get(h)
	return !known || !named.IsVouchedFor()
}

// watchBases says that the call is handed over once the heads hold its bases, if its runs have been taken.
// Until then, it tells the boat whenever no station has their commits. Nothing is settled on the word of a caller that isn't trusted.
func (c *call) watchBases(ctx context.Context, taken, trusted bool) {
	s, bases := c.s, slices.Clone(c.hello.Bases)
	ctx = op.WithTimeout(ctx, peers.FetchTimeout(s.x))
	isAshore := func(h chunk.Hash) bool {
		base, err := history.LoadRoot(ctx, s.merger.Reader, h)
		return !s.isUnsettled(h) || err == nil && slices.ContainsFunc(s.heads.list(), func(head history.Root) bool {
			held, _ := s.ancestry.Contains(ctx, head, base)
			return held
		})
	}
	for looks := 1; ; looks++ {
		if bases = slices.DeleteFunc(bases, isAshore); len(bases) == 0 {
			_ = c.stream.Send(exchange.Notice{HandedOver: taken})
			return
		}
		for _, h := range bases {
			if looks == forgottenAfter {
				c.background.Go(func() { s.reportIfForgotten(ctx, h) })
			}
		}
		var notice exchange.Notice
		for i := 0; i < len(bases) && looks%lostAfter == 0; i++ {
			lacks, remains, lost := s.remainsOf(ctx, bases[i])
			// Commits that are only on the shelves are as good as lost to such a caller.
			lost = lost || !trusted && len(lacks) > 0 && s.Custody().NoOtherKnows(ctx, bases[i], 0)
			notice.Lost, notice.Lacks = notice.Lost || lost, append(notice.Lacks, lacks...)
			if !lost || !trusted {
				continue
			}
			// The boat is told to leave its folder, so the shore takes all that it can. That may outlast the call.
			if len(remains) > 0 && s.salvaging.CompareAndSwap(false, true) {
				s.spawn(func(ctx context.Context) {
					defer s.salvaging.Store(false)
					if err := s.settleRemains(ctx, remains); err != nil && ctx.Err() == nil {
						s.log.Warn("can't bring in what is left of a root that a call builds on", "error", err)
					}
				})
			}
		}
		if notice.Lost {
			_ = c.stream.Send(notice)
		}
		if op.Sleep(ctx, basesInterval) != nil {
			return
		}
	}
}

// remainsOf reports whether a root has a commit that neither any station, nor any boat in reach,
// can supply. It returns all its commits that the head lacks, and the runs that are to be had of them.
func (s *Station) remainsOf(ctx context.Context, h chunk.Hash) (want []history.Stretch, remains []history.Info, lost bool) {
	root, err := history.LoadRoot(ctx, s.merger.Reader, h)
	if err != nil {
		return nil, nil, false
	}
	err = history.DiffLogs(ctx, s.merger.Reader, s.Head(), root, func(ours, theirs history.Tip) error {
		if ours.Seq < theirs.Seq {
			want = append(want, history.StretchTo(ours.Seq, theirs))
		}
		return nil
	})
	if err != nil {
		return nil, nil, false
	}
	remains, lost = s.x.NobodyHas(ctx, want)
	byWriter := history.ByWriter(remains)
	remains = nil
	for _, w := range want { // a peer may describe more than it was asked for
		remains = append(remains, history.RunsOf(history.Tail(byWriter[w.Writer], w.From-1, history.Tip{Writer: w.Writer, Seq: w.To, Hash: w.End}))...)
	}
	return want, remains, lost
}

// settleRemains has those of the runs settled whose past is whole.
func (s *Station) settleRemains(ctx context.Context, runs []history.Info) error {
	defer s.db.Work()()
	ctx, cancel := context.WithCancelCause(op.WithTimeout(ctx, peers.FetchTimeout(s.x)))
	defer cancel(nil)
	if err := s.db.Shelve(ctx, runs); err != nil {
		return err
	}
	var want []history.Stretch
	for _, r := range runs {
		want = append(want, history.StretchTo(r.First-1, r.LastTip()))
	}
	checked, err := s.db.Commits.HeldRuns(want)
	if err != nil {
		return err
	}
	var offered []history.Part
	for _, r := range history.Distinct(checked) {
		offered = append(offered, r.Whole())
	}
	head := s.Head()
	plan, _, err := s.ancestry.Plan(ctx, head, offered)
	if err != nil || len(plan.Parts) == 0 {
		return err
	}
	return s.driver.deliver(ctx, head, history.RunsOf(plan.Parts), false, func(t epoch.Tell) {
		if t.Waiting != "" {
			cancel(errors.New(t.Waiting))
		}
	})
}
