package boat

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tidewater/internal/db/keep"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A station takes only so many runs in one call. A boat with more makes several calls, each on
// the root of the one before, and moves its head after the last. Pending commits go before carried ones.

// handOver makes the calls that it takes to bring everything aboard ashore.
func (b Boat) handOver(ctx context.Context, first member.ID, resuming bool) (sum Report, err error) {
	holdings, parts, err := b.DB.Commits.Outgoing(ctx)
	if err != nil {
		return sum, err
	}
	carriedRuns, err := b.DB.Commits.CarriedRuns(ctx, holdings)
	if err != nil {
		return sum, err
	}
	if b.NoWait = b.NoWait && len(parts) > 0; !b.NoWait {
		defer b.DB.Keeper.PrepareRefresh(ctx, holdings.Head)()
	}
	var commits, edits int64
	var pending, others []history.Part
	carried := setOf(carriedRuns)
	for _, p := range parts {
		if commits, edits = commits+int64(p.To-p.From+1), edits+int64(p.Edits); carried[p.Hash] {
			others = append(others, p)
		} else {
			pending = append(pending, p)
		}
	}
	sum.Commits, sum.Edits, sum.parts = commits, edits, slices.Clip(parts)
	instalments := history.WholeInstalments(history.PastFirst(append(pending, others...)), b.instalmentBytes())
	rest, bases := slices.Concat(instalments...), holdings.Head.Bases
	var held []history.Tip
	for _, instalment := range instalments {
		rest = rest[len(instalment):]
		c := b.newCall(bases, instalment, carried, nil)
		// Refused commits are set aside only once the head moves.
		c.more, c.NoWait = len(rest) > 0, b.NoWait && len(rest) == 0 && len(sum.Refused) == 0
		c.hello.Quick = b.Quick && len(rest) == 0 && len(sum.Refused) == 0
		report, err := c.run(ctx, first, resuming)
		if heirs := b.heirs(ctx, report.Refused, rest); err == nil && len(heirs) > 0 {
			c = b.newCall(bases, instalment, carried, heirs)
			c.more = true
			report, err = c.run(ctx, report.Station, true)
		}
		sum.Reached = sum.Reached || c.begun
		if err == nil || c.handedOver {
			sum.Revoked = append(sum.Revoked, c.revokedAmong(ctx, instalment, report.Result)...)
		}
		if sum.Station, sum.Left = report.Station, report.Left; err != nil || report.Left {
			if c.handedOver { // they settle without another call
				b.noteSuspects(ctx, &sum)
			}
			return sum, err
		}
		settled, err := c.settled(ctx, report)
		if err != nil {
			return sum, err
		}
		if len(instalment) == len(parts) {
			sum.Suspects, sum.Listed, sum.Edited = report.Suspects, report.Listed, report.Edited
		}
		b.uncountLeftOut(ctx, &sum, report.Result, instalment)
		sum.Root, sum.Fresh, sum.Refused = report.Root, report.Fresh, append(sum.Refused, report.Refused...)
		sum.Stale, sum.Early = report.Stale, report.Early
		held, first = append(held, settled...), report.Station
		bases = []chunk.Hash{report.Root.Hash}
	}
	if kept, err := b.DB.Views.Kept(); err == nil && len(kept) == 0 { // or else their refresh may bring the same data for less
		b.Prefetcher.offer(sum.Root)
	}
	b.noteSuspects(ctx, &sum)
	if err := b.setAside(ctx, sum.Refused); err != nil {
		return sum, err
	}
	if b.MaxBytes > 0 {
		if err := b.DB.Keeper.FinishRefresh(ctx, sum.Root); err != nil {
			return sum, err
		}
	}
	move := keep.Move{Root: sum.Root, HeldBases: holdings.Head.Bases, Held: held, IfCheap: sum.Early}
	err = b.Prefetcher.beside(func() error { return b.DB.Keeper.Move(ctx, move) })
	if err == nil {
		b.Prefetcher.offer(sum.Root)
		b.noteLeftBehind(ctx, &sum, sum.Root)
	} else if sum.Early && len(parts) > 0 {
		err = fmt.Errorf("the commits are handed over and safe ashore, but the head has not moved; sync again: %w", err)
	}
	return sum, err
}

// uncountLeftOut takes the parts that a call's root lacks off those that count as handed over.
func (b Boat) uncountLeftOut(ctx context.Context, sum *Report, call exchange.Result, parts []history.Part) {
	left := call.LeftOut()
	for _, p := range parts {
		if !left[p.Writer] {
			continue
		}
		if tip, err := call.Root.Tip(ctx, b.DB.Merger().Reader, p.Writer); err != nil || tip.Seq < p.To {
			sum.Commits, sum.Edits = sum.Commits-int64(p.To-p.From+1), sum.Edits-int64(p.Edits)
		}
	}
}

// revokedAmong returns the commits of revoked members in those of the parts that a call has handed over. A run is
// taken whole, even if only its start is built on.
func (c *call) revokedAmong(ctx context.Context, parts []history.Part, result exchange.Result) (commits []chunk.Hash) {
	left := result.LeftOut()
	for _, p := range parts {
		if c.wasAshore[p.Hash] || !c.DB.IsRevoked(ctx, p.Info) {
			continue
		}
		if left[p.Writer] {
			if tip, err := result.Root.Tip(ctx, c.DB.Reader(), p.Writer); err != nil || tip.Seq < p.From {
				continue
			}
		}
		commits = append(commits, c.CommandsOf(ctx, p)...)
	}
	return commits
}

// CommandsOf returns the root of each command in a part that has just been sent.
func (b Boat) CommandsOf(ctx context.Context, p history.Part) (roots []chunk.Hash) {
	run, _ := b.DB.ReadRun(ctx, p.Info, nil)
	for _, commit := range run {
		if commit.Dot.Seq >= p.From && commit.After == 0 {
			roots = append(roots, commit.Hash)
		}
	}
	return roots
}

func (b Boat) instalmentBytes() int { return cmp.Or(b.InstalmentBytes, history.InstalmentBytes) }

// heirs returns runs of current members, among those of later calls, that build on refused commits. A station
// takes a revoked member's commits only along with such a run, and without them that run could never settle.
func (b Boat) heirs(ctx context.Context, refused []exchange.Refusal, later []history.Part) (heirs []history.Part) {
	if len(refused) == 0 {
		return nil
	}
	claimed := map[record.Writer]uint64{}
	for _, r := range refused {
		claimed[r.Writer] = 0
	}
	claimsMore := func(t history.Tip) bool {
		seq, isRefused := claimed[t.Writer]
		return isRefused && t.Seq > seq
	}
	// The last pending run builds on all the others. So few are needed, and those of the head come first.
	head, roster := b.DB.Head(), b.X.Rosters.Roster()
	for _, inHead := range []bool{true, false} {
		for _, p := range slices.Backward(later) {
			if (head.Seq(p.Writer) >= p.To) != inHead || !slices.ContainsFunc(p.Parent.Tips, claimsMore) {
				continue
			}
			if run, err := b.DB.LoadRun(ctx, p.Info); err == nil {
				if author, err := exchange.Author(b.X.Self.Atlas(), run); err != nil || roster.Revoked(author) {
					continue
				}
			}
			for _, t := range p.Parent.Tips {
				if claimsMore(t) {
					claimed[t.Writer] = t.Seq
				}
			}
			heirs = append(heirs, p)
		}
	}
	return history.Instalments(heirs, 2*history.InstalmentBytes)[0]
}
