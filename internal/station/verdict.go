package station

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/chunk"
	"tidewater/internal/exchange"
	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/record"
)

// A boat brings whatever other boats gave it at sea, and may have written on top
// of that. None of it may keep the boat's own commits from settling.

const (
	// maxDescribed bounds the descriptions of one call's runs, which must fit in one message and one batch.
	maxDescribed = 48 << 20
	basesAtOnce  = 16
)

// A verdict is what becomes of an upload's runs.
type verdict struct {
	accepted []history.Info
	refused  []exchange.Refusal
	deferred []record.Writer // whose runs build on something that isn't to be had
}

// judge decides which runs are taken over. held is the roots that the call's result must hold.
func (in *intake) judge(ctx context.Context, head history.Root, held, carried []chunk.Hash) (v verdict, err error) {
	described := 0
	for _, r := range in.runs {
		described += len(history.Marshal(r.info))
	}
	if described > maxDescribed {
		return v, op.BadInput("the call has too many commits")
	}
	if err := in.refuse(ctx, head, &v); err != nil || len(v.accepted) == 0 {
		return v, err
	}
	stranded, why, err := in.s.stranded(ctx, head, held, v.accepted)
	if err != nil {
		return v, err
	}
	v.accepted = slices.DeleteFunc(v.accepted, func(r history.Info) bool { return stranded[r.Hash] })
	isCarried := map[chunk.Hash]bool{}
	for _, h := range carried {
		isCarried[h] = true
	}
	for _, r := range in.runs {
		if !stranded[r.info.Hash] {
			continue
		}
		if r.author.ID == in.stream.Peer().ID && !isCarried[r.info.Hash] {
			return v, op.Unreachable("commit %d of writer %s builds on %s", r.info.First, r.info.Writer, why)
		}
		v.deferred = append(v.deferred, r.info.Writer)
	}
	return v, nil
}

// refuse turns away the runs of revoked members, unless another member's commit builds on them.
func (in *intake) refuse(ctx context.Context, head history.Root, v *verdict) error {
	roster := in.s.roster()
	needed := in.builtOn(roster)
	for _, r := range in.runs {
		w := r.info.Writer
		if roster.Revoked(r.author) {
			tip, err := head.Tip(ctx, in.s.shop.Reader, w)
			if err != nil {
				return err
			}
			if needed[w] < r.info.First || needed[w] <= tip.Seq {
				v.refused = append(v.refused, exchange.Refusal{Writer: w, Reason: "its author has been revoked"})
				continue
			}
		}
		v.accepted = append(v.accepted, r.info)
	}
	return nil
}

// builtOn returns each writer's last commit that is in the past of a run by another, current member.
func (in *intake) builtOn(roster *member.Roster) map[record.Writer]uint64 {
	authors, needed := map[record.Writer]member.ID{}, map[record.Writer]uint64{}
	for _, r := range in.runs {
		authors[r.info.Writer] = r.author.ID
	}
	for _, r := range in.runs {
		if roster.Revoked(r.author) {
			continue
		}
		for _, t := range r.info.Parent.Tips {
			if authors[t.Writer] != r.author.ID {
				needed[t.Writer] = max(needed[t.Writer], t.Seq)
			}
		}
	}
	return needed
}

// stranded returns the runs whose past is neither among the others, nor in this station's heads or the held roots.
func (s *Station) stranded(ctx context.Context, head history.Root, held []chunk.Hash, runs []history.Info) (stranded map[chunk.Hash]bool, why string, err error) {
	stranded, why = map[chunk.Hash]bool{}, "commits that are neither settled nor in this call"
	lost := s.holdBases(ctx, slices.DeleteFunc(basesOf(runs), func(h chunk.Hash) bool { return slices.Contains(held, h) }))
	for _, h := range s.heads.list() {
		held = append(slices.Clip(held), h.Hash)
	}
	runs = slices.DeleteFunc(slices.Clone(runs), func(r history.Info) bool {
		if i := slices.IndexFunc(r.Parent.Bases, func(h chunk.Hash) bool { return lost[h] != nil }); i >= 0 {
			stranded[r.Hash], why = true, fmt.Sprintf("root %s: %v", r.Parent.Bases[i].Short(), lost[r.Parent.Bases[i]])
		}
		return stranded[r.Hash]
	})
	unrooted, err := s.unrooted(op.WithTimeout(ctx, learnPatience), held, runs)
	if err != nil {
		return nil, "", err
	}
	var parts []history.Part
	for _, r := range runs {
		if stranded[r.Hash] = unrooted[r.Hash]; !unrooted[r.Hash] {
			parts = append(parts, r.Whole())
		}
	}
	_, waiting, err := history.Order(ctx, s.shop.Reader, head, parts, held...)
	for _, p := range waiting {
		stranded[p.Hash] = true
	}
	return stranded, why, err
}

// holdBases is holdBase for roots that may not exist. It waits for all of them together, and returns the failures.
func (s *Station) holdBases(ctx context.Context, roots []chunk.Hash) map[chunk.Hash]error {
	ctx, patience := op.Wait(op.WithTimeout(ctx, learnPatience))
	defer patience.End()
	failures := map[chunk.Hash]error{}
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(basesAtOnce)
	for _, h := range roots {
		g.Go(func() error {
			_, err := s.holdBase(ctx, h)
			if err == nil {
				patience.Advanced()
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
