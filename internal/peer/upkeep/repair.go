package upkeep

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// filesInterval is how often a serving peer looks whether its files are still in the folder,
// and a station renews its stamp.
const filesInterval = 5 * time.Second

// repairLoop watches for damage, which any read may find, and has it repaired.
func (u *Upkeep) repairLoop() {
	var seen chunk.Stats
	var tried, looked time.Time
	displaced := u.store.Displaced()
	lacking := true // it may have stopped between finding damage and repairing it
	for op.Sleep(u.ctx, u.cfg.OnBeat(Interval)) == nil {
		if time.Since(looked) >= filesInterval {
			looked = time.Now()
			u.trouble("looking for the store's files", u.db.CheckFiles())
			if n := u.store.Displaced(); n > displaced { // after a failure, the next sync tries again
				displaced = n
				u.trouble("taking in another copy's files", u.db.TakeInStrays(core.Offline(u.ctx)))
			}
			u.cfg.Stamp()
		}
		now, s := u.store.Stats(), u.host.WorkingStation()
		damaged := now.Damaged > seen.Damaged || now.MetaLost > seen.MetaLost
		if s != nil && now.MetaLost > seen.MetaLost {
			s.Forgot()
		} else if s != nil && damaged {
			s.Custody().Damaged()
		}
		seen, lacking = now, lacking || damaged
		u.trouble("writing", u.store.Room())
		if !damaged && time.Since(tried) < repairInterval || !u.host.Online() {
			continue
		}
		if tried = time.Now(); lacking {
			err := u.RepairOwn(op.WithTimeout(u.ctx, Interval))
			u.trouble("mending what is kept", err)
			lacking = err != nil
		}
		u.cfg.Claim(u.ctx)
	}
}

// RepairOwn fetches what is lost of the data that this peer holds for its own use.
func (u *Upkeep) RepairOwn(ctx context.Context) error {
	if u.host.IsStation() {
		return u.db.Keeper.RepairKept(ctx) // custody sees to the runs
	}
	return errors.Join(u.db.RepairRuns(ctx), u.db.Keeper.RepairKept(ctx))
}

// A ScrubPlace is how far the background scrub has come. It survives a restart.
type ScrubPlace struct {
	From  []byte // nil between passes
	Began time.Time
}

// scrubLoop reads the store a little at a time. repairLoop sees the damage that it finds.
func (u *Upkeep) scrubLoop() {
	at, _, _ := history.ReadMeta[ScrubPlace](u.store, ScrubKey)
	for op.Sleep(u.ctx, scrubInterval) == nil {
		if at.From == nil {
			if time.Since(at.Began).Abs() < scrubPeriod {
				continue
			}
			at.Began = time.Now()
		}
		share := u.store.Stats().Bytes/int64(scrubPeriod/scrubInterval) + 1
		next, err := u.store.ScrubPart(u.ctx, at.From, share, func(chunk.Hash) {})
		if u.trouble("scrub", err); err != nil {
			continue
		}
		if at.From = next; next == nil {
			u.Scrubs.Add(1)
		}
		u.host.Note(ScrubKey, at)
	}
}
