package peer

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// filesInterval is how often a serving peer looks whether its packs are still in the folder,
// and a station renews its stamp.
const filesInterval = 5 * time.Second

// repairLoop watches for damage, which any read may find, and has it repaired.
func (p *Peer) repairLoop() {
	var seen chunk.Stats
	var tried, looked time.Time
	lacking := true // it may have stopped between finding damage and repairing it
	for op.Sleep(p.Ctx, upkeepInterval) == nil {
		if time.Since(looked) >= filesInterval {
			looked = time.Now()
			p.trouble("looking for the store's files", p.Store.CheckFiles())
			p.stampChanges()
		}
		now, s := p.Store.Stats(), p.WorkingStation()
		damaged := now.Damaged > seen.Damaged || now.MetaLost > seen.MetaLost
		if s != nil && now.MetaLost > seen.MetaLost {
			s.Forgot()
		} else if s != nil && damaged {
			s.Custody().Damaged()
		}
		seen, lacking = now, lacking || damaged
		p.trouble("writing", p.Store.Room())
		if !damaged && time.Since(tried) < repairInterval || !p.Online() {
			continue
		}
		if tried = time.Now(); lacking {
			err := p.RepairOwn(op.WithTimeout(p.Ctx, upkeepInterval))
			p.trouble("mending what is kept", err)
			lacking = err != nil
		}
		p.ClaimTags(p.Ctx)
		p.tellMerges(p.Ctx)
	}
}

// RepairOwn fetches what is lost of the data that this peer holds for its own use.
func (p *Peer) RepairOwn(ctx context.Context) error {
	if p.IsStation() {
		return p.DB.Keeper.RepairKept(ctx) // custody sees to the runs
	}
	return errors.Join(p.DB.RepairRuns(ctx), p.DB.Keeper.RepairKept(ctx))
}

// A ScrubPlace is how far the background scrub has come. It survives a restart.
type ScrubPlace struct {
	From  []byte // nil between passes
	Began time.Time
}

// scrubLoop reads the store a little at a time. repairLoop sees the damage that it finds.
func (p *Peer) scrubLoop() {
	at, _, _ := history.ReadMeta[ScrubPlace](p.Store, ScrubKey)
	for op.Sleep(p.Ctx, scrubInterval) == nil {
		if at.From == nil {
			if time.Since(at.Began).Abs() < scrubPeriod {
				continue
			}
			at.Began = time.Now()
		}
		share := p.Store.Stats().Bytes/int64(scrubPeriod/scrubInterval) + 1
		next, err := p.Store.ScrubPart(p.Ctx, at.From, share, func(chunk.Hash) {})
		if p.trouble("scrub", err); err != nil {
			continue
		}
		if at.From = next; next == nil {
			p.Upkeep.Scrubs.Add(1)
		}
		p.Note(ScrubKey, at)
	}
}
