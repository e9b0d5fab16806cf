package tidewater

import (
	"cmp"
	"context"
	"errors"

	"tidewater/internal/base/op"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/roots"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/peer"
	"tidewater/internal/station"
	"tidewater/internal/store/chunk"
)

// This file looks after the stored trees: which are kept, and whether they are whole.

// Tag implements DB.
func (p *Peer) Tag(ctx context.Context, name, root string) (string, error) {
	return p.core.Tags.Tag(ctx, name, root)
}

// Untag implements DB.
func (p *Peer) Untag(ctx context.Context, name string) error {
	return p.core.Tags.Untag(ctx, name)
}

// ShareTag implements DB.
func (p *Peer) ShareTag(ctx context.Context, name, root string) (string, error) {
	return p.core.Tags.ShareTag(ctx, name, root)
}

// UnshareTag implements DB.
func (p *Peer) UnshareTag(ctx context.Context, name string) error {
	return p.core.Tags.UnshareTag(ctx, name)
}

// CollectResult describes a collection.
type CollectResult struct {
	FreedBytes int64 `json:"freed_bytes"`
	DiskBytes  int64 `json:"disk_bytes"`
}

// Collect implements DB.
func (p *Peer) Collect(ctx context.Context) (CollectResult, error) {
	result, err := p.core.Upkeep.Collect(ctx)
	return CollectResult(result), err
}

// VerifyOptions choose how a root is checked. Without any, this peer fetches and reads all of it.
// The switches that the command line has too are explained at their flags, in cmd/tidewater/verify.go.
type VerifyOptions struct {
	Ashore    bool   `json:"ashore,omitempty"`     // the custodians read it instead, where it lies
	AllCopies bool   `json:"all_copies,omitempty"` // implies Ashore: each custodian checks the hashes of its copy
	Commits   bool   `json:"commits,omitempty"`    // this peer settles the root's commits instead, and compares
	Since     string `json:"since,omitempty"`      // implies Commits: only those beyond this trusted, settled root
}

// VerifyResult lists what is wrong with a root, if anything.
type VerifyResult struct {
	OK       bool     `json:"ok"`
	Root     string   `json:"root"`
	Records  int64    `json:"records"`
	Segments int64    `json:"segments"`
	Commits  int64    `json:"commits,omitempty"` // settled again
	Problems []string `json:"problems,omitempty"`
}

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
	// A station that has fallen silent, or was late to say what is wrong, has used up the time for asking why.
	if !errors.Is(err, exchange.ErrCheckStalled) && op.Read(ctx).Left()+peer.MaxAside > 0 {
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

// RepairOptions say what a repair may do.
type RepairOptions struct {
	// GiveUp gives up a lost pending commit although another peer may have it, so that the later ones can settle.
	// If it settles after all, values that those had replaced come back as conflicts.
	GiveUp bool
	// AcceptLoss, on a witness, lets syncs be fresh again after most witnesses were restored, or after some were given up that
	// may alone have had the newest root. What only they had is given up, until a boat brings it again. The other stations hear
	// of it while this one serves. Nothing else is done, and no other option may be set.
	AcceptLoss bool
}

// RepairResult describes a repair.
type RepairResult struct {
	Damaged int64    `json:"damaged"`        // chunks found damaged
	Whole   bool     `json:"whole"`          // the peer now holds all that it should
	Lost    []string `json:"lost,omitempty"` // what its disk has lost for good, as Status says it
	// AcceptedLoss says that, until RepairOptions.AcceptLoss, no sync was fresh.
	AcceptedLoss bool `json:"accepted_loss,omitempty"`
}

// GoBackResult is what Peer.GoBack did.
type GoBackResult struct {
	Root      string `json:"root"`
	Forgotten int64  `json:"forgotten"` // later roots
	Kept      int64  `json:"kept"`      // this station's own commits, which are pending again
}

// Repair implements DB.
func (p *Peer) Repair(ctx context.Context) (RepairResult, error) {
	return p.RepairWith(ctx, RepairOptions{})
}

// RepairWith implements DB.
func (p *Peer) RepairWith(ctx context.Context, o RepairOptions) (result RepairResult, err error) {
	if ctx = op.Begin(ctx); o.AcceptLoss {
		return p.acceptLoss(ctx, o)
	}
	op.Report(ctx, op.Progress{Stage: "checking the disk"})
	var damaged []chunk.Hash
	note := func(h chunk.Hash) {
		if result.Damaged++; !p.core.IsStation() { // a station's collections drop what it doesn't need
			damaged = append(damaged, h)
		}
	}
	if err := p.core.Store.Scrub(ctx, note); err != nil {
		return result, err
	}
	op.Report(ctx, op.Progress{Stage: "fetching what is missing"})
	strayErr := p.core.DB.TakeInStrays(ctx)
	err = recovery.Repair(ctx, p.core.DB, recovery.RepairOptions{GiveUp: o.GiveUp})
	if result.Lost = p.core.Lost(); err == nil && p.core.IsStation() {
		err = p.core.WithStation(func(s *station.Station) error { return s.Custody().Repair(ctx) })
	}
	if err == nil {
		err = p.core.RegainHead(ctx)
	}
	if err == nil {
		err = p.core.Upkeep.RepairOwn(ctx)
	}
	if err == nil {
		err = p.core.RepairTagged(ctx, result.Damaged > 0)
	}
	if err = cmp.Or(err, strayErr); err == nil && len(damaged) > 0 {
		err = p.core.Store.DropDamaged(damaged) // what is still damaged was only cached
	}
	result.Whole = err == nil
	return result, err
}

func (p *Peer) acceptLoss(ctx context.Context, o RepairOptions) (result RepairResult, err error) {
	if o != (RepairOptions{AcceptLoss: true}) {
		return result, op.BadInput("accepting a loss does nothing else; repair this peer afterwards")
	} else if !p.core.IsStation() {
		return result, op.BadInput("this peer is a %s; accept a loss on a station", p.core.Self.Role())
	}
	err = p.core.WithStation(func(s *station.Station) (err error) {
		result.AcceptedLoss, err = s.AcceptLoss(ctx)
		return err
	})
	return result, err
}

// GoBack makes the folder of a stopped station forget the roots that are later than ref, a settled root's tag, its hash or the start of that.
// It is for when all stations are restored from backups of different times, and must be done to each before any is started:
// see docs/recovery.md. Unless dropPending is set it gives up no pending commit, and none that this station wrote.
// The peer must then be closed.
func (p *Peer) GoBack(ctx context.Context, ref string, dropPending bool) (result GoBackResult, err error) {
	if !p.core.IsStation() {
		return result, op.BadInput("this peer is a %s, and only a station can go back", p.core.Self.Role())
	} else if p.core.WorkingStation() != nil {
		return result, op.BadInput("this station is at work; stop all stations first")
	}
	root, err := recovery.ShoreRoot(ctx, p.core.DB, ref)
	if err != nil {
		return result, err
	}
	err = p.core.WithStation(func(s *station.Station) error {
		went, err := s.GoBack(ctx, root, dropPending)
		result = GoBackResult{Root: root.Hash.String(), Forgotten: went.Forgotten, Kept: went.Kept}
		return err
	})
	if p.core.Level.Store(nil); errors.Is(err, recovery.ErrPending) {
		err = op.BadInput("%v, so nothing was changed; save their edits with `pending --edits`, and repeat with --drop-pending", err)
	}
	return result, err
}
