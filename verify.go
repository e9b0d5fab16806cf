package tidewater

import (
	"context"
	"errors"

	"tidewater/internal/base/op"
	"tidewater/internal/db/roots"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
)

// Verify implements DB.
func (p *Peer) Verify(ctx context.Context, root string, o VerifyOptions) (VerifyResult, error) {
	ctx = op.Begin(ctx)
	named, release, err := p.core.DB.Roots.ResolveToVerify(ctx, root)
	defer release()
	if err != nil {
		return VerifyResult{}, err
	}
	checks, err := p.checks(ctx, named, o)
	if err != nil {
		return VerifyResult{}, err
	}
	report, err := p.core.DB.Roots.Verify(ctx, named.Version, checks...)
	if !errors.Is(err, exchange.ErrCheckStalled) { // which leaves no time to ask why
		err = p.core.Explain(ctx, err, named.Version)
	}
	return VerifyResult{
		OK: err == nil && len(report.Problems) == 0, Root: named.Hash.String(),
		Records: report.Records, Segments: report.Segments, Commits: report.Commits, Problems: report.Problems,
	}, err
}

func (p *Peer) checks(ctx context.Context, named history.Named, o VerifyOptions) (checks []roots.Check, err error) {
	if o.Ashore || o.AllCopies {
		if named.MadeOf != nil || len(named.Version.Bases) > 1 {
			return nil, op.BadInput("root %s rests on a merge that no station has made; sync first, or verify it on this peer", named.Hash.Short())
		}
		checks = append(checks, p.checkAshore(o.AllCopies))
	}
	if o.Since != "" {
		since, err := p.core.DB.Roots.ResolveSettled(ctx, o.Since)
		if err != nil {
			return nil, err
		}
		if !since.Version.IsSettled() {
			return nil, op.BadInput("root %s is pending; start from a settled one, as sync and merge return", since.Hash.Short())
		}
		checks = append(checks, p.core.DB.Roots.CheckCommits(since.Hash))
	} else if o.Commits {
		checks = append(checks, p.core.DB.Roots.CheckCommits(p.core.DB.Empty().Hash))
	}
	if len(checks) == 0 {
		checks = append(checks, p.core.DB.Roots.CheckTrees)
	}
	if named.Version.IsSettled() && !o.Commits && o.Since == "" {
		checks = append(checks, p.core.DB.Roots.CheckOrigin(named))
	}
	return checks, nil
}

// checkAshore returns the check that has the stations read a root.
func (p *Peer) checkAshore(allCopies bool) roots.Check {
	return func(ctx context.Context, base history.Root, report *roots.Report) error {
		station, err := p.core.Partner(ctx, link.Target{})
		if err != nil {
			return err
		}
		found, err := p.core.Exchange.Verify(ctx, station.ID, exchange.VerifyRequest{Root: base, AllCopies: allCopies, Timeout: op.Timeout(ctx)})
		report.Include(found)
		return err
	}
}
