package peer

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/rescue"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Stations take what they lack of a caller's base from any boat in port, whoever wrote it, as they must after a restore.
// But a base from a revoked station may hold commits that no current one would have taken. So a boat doesn't offer those.

// A library is what other peers may ask of this one.
type library struct {
	*atlas.DB
	peer *Peer
}

// HeldRuns leaves out what is set aside, and the commits of revoked members that only a disowned base vouches for,
// unless a current member's commit builds on them.
func (l library) HeldRuns(want []history.Stretch) ([]history.Info, error) {
	p, ctx := l.peer, core.Offline(l.peer.Ctx)
	runs, err := l.DB.Commits.HeldRuns(want)
	if err != nil || p.IsStation() {
		return runs, err
	}
	runs = slices.DeleteFunc(runs, func(run history.Info) bool { return l.Commits.IsAside(ctx, run) })
	if !p.baseIsDisowned() || !slices.ContainsFunc(runs, func(run history.Info) bool { return l.IsRevoked(ctx, run) }) {
		return runs, nil
	}
	revoked, builders, err := p.sinceLastFresh(ctx, l.Head().Bases[0])
	if err != nil {
		return nil, err
	}
	_, unsettled, err := l.Commits.Outgoing(ctx)
	builders = append(builders, slices.DeleteFunc(slices.Clone(unsettled), func(b history.Part) bool { return l.IsRevoked(ctx, b.Info) })...)
	pasts := history.Pasts(ctx, p.Store, builders)
	return slices.DeleteFunc(runs, func(run history.Info) bool {
		return slices.ContainsFunc(revoked, func(r history.Part) bool { return r.Hash == run.Hash }) &&
			!slices.ContainsFunc(pasts, func(past *history.Past) bool { return past.Seq(run.Writer) >= run.First })
	}), err
}

// sinceLastFresh returns what is aboard of the commits that a base has beyond the last fresh root.
func (p *Peer) sinceLastFresh(ctx context.Context, base chunk.Hash) (revoked, others []history.Part, err error) {
	noted, _, _ := history.ReadMeta[chunk.Hash](p.Store, lastFreshKey)
	fresh, freshErr := history.LoadRoot(ctx, p.Store, cmp.Or(noted, p.DB.Empty().Hash))
	root, err := history.LoadRoot(ctx, p.Store, base)
	if err = cmp.Or(err, freshErr); err != nil {
		return nil, nil, err
	}
	err = history.DiffLogs(ctx, p.Store, fresh, root, func(was, is history.Tip) error {
		runs, err := p.DB.Commits.RunsOf(is.Writer, was.Seq+1)
		for _, run := range runs {
			if run.First > is.Seq {
				continue
			} else if p.DB.IsRevoked(ctx, run) {
				revoked = append(revoked, run.Whole())
			} else {
				others = append(others, run.Whole())
			}
		}
		return err
	})
	return revoked, others, err
}

// noteBroughtInBase has the next sync name the revoked members' commits in a disowned base that has settled.
func (p *Peer) noteBroughtInBase(ctx context.Context, base chunk.Hash) {
	revoked, _, err := p.sinceLastFresh(ctx, base)
	if err != nil {
		p.Log.Warn("the root of a revoked station may have brought commits of revoked members ashore; see log", "error", err)
	}
	var commits []chunk.Hash
	settled := history.NewPast(ctx, p.Store, p.DB.Head())
	for _, part := range revoked {
		if settled.Seq(part.Writer) >= part.First {
			commits = append(commits, p.Boat.CommandsOf(ctx, part)...)
		}
	}
	p.noteBrought(commits)
}

// JudgeBase says how sure it is that the stations have the head's base. A peer whose last sync was not fresh first tries to
// hear whether it has been revoked since.
func (p *Peer) JudgeBase(ctx context.Context) rescue.Base {
	fresh, _, _ := history.ReadMeta[chunk.Hash](p.Store, lastFreshKey)
	_, called, _ := p.Store.Meta(baseFromKey)
	doubted := called && !slices.Contains(p.DB.Head().Bases, fresh)
	if doubted && !p.Node.Refused() {
		p.hearOfRevocations(ctx)
	}
	if p.Node.Refused() {
		return rescue.ShutOut
	} else if doubted {
		return rescue.Doubted
	}
	return rescue.Safe
}
