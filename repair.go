package tidewater

import (
	"cmp"
	"context"
	"errors"

	"tidewater/internal/base/op"
	"tidewater/internal/db/recovery"
	"tidewater/internal/station"
	"tidewater/internal/store/chunk"
)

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
	if err := p.core.Store.Scrub(ctx, func(chunk.Hash) { result.Damaged++ }); err != nil {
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
		err = p.core.RepairOwn(ctx)
	}
	err = cmp.Or(err, strayErr)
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
// see docs/operations.md. Unless dropPending is set it gives up no pending commit, and none that this station wrote.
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
