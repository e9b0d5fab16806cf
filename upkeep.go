package tidewater

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/station"
	"tidewater/internal/store/chunk"
)

const (
	upkeepInterval   = time.Second
	fullDiskInterval = 30 * time.Second
	// repairInterval is how often a boat tries again to fetch what it has lost, or to claim its tags.
	repairInterval = 10 * time.Second

	scrubKey = "upkeep/scrub"
	// A scrub reads the whole store once in scrubPeriod, or sooner if it is small, a part every scrubInterval.
	scrubPeriod   = 24 * time.Hour
	scrubInterval = 10 * time.Second
)

// upkeep is the state of a peer's collection, scrubbing and repairing.
type upkeep struct {
	idle     sync.Mutex // held while a station that isn't working is open, and to start one
	claiming sync.Mutex

	collections, collecting, freed, scrubs atomic.Int64

	mu       sync.Mutex
	troubles map[string]string // by activity
}

func (p *Peer) isServing() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.serving
}

// keepUp does a serving peer's upkeep, until it closes.
func (p *Peer) keepUp() {
	var wg sync.WaitGroup
	for _, loop := range []func(){p.collectLoop, p.scrubLoop, p.repairLoop} {
		wg.Go(loop)
	}
	wg.Wait()
}

// trouble notes how an activity last went, for status. It logs only when that changes.
func (p *Peer) trouble(activity string, err error) {
	u := &p.upkeep
	u.mu.Lock()
	defer u.mu.Unlock()
	_, troubled := u.troubles[activity]
	switch {
	case p.ctx.Err() != nil:
	case err == nil && troubled:
		delete(u.troubles, activity)
		p.log.Info("no longer held up", "activity", activity)
	case err != nil:
		if u.troubles == nil {
			u.troubles = map[string]string{}
		}
		if u.troubles[activity] = fmt.Sprintf("%s: %v", activity, err); !troubled {
			p.log.Warn("held up", "activity", activity, "error", err)
		}
	}
}

// troubles says what upkeep is waiting for.
func (p *Peer) troubles() []string {
	p.trouble("writing", p.store.Room())
	p.upkeep.mu.Lock()
	lines := slices.Sorted(maps.Values(p.upkeep.troubles))
	p.upkeep.mu.Unlock()
	if _, differ, _ := p.unclaimed(); differ && !p.isOnlyStation() {
		lines = append(lines, "the stations have not heard of the latest tags; the next sync tells them")
	}
	for _, name := range p.lateTags() {
		lines = append(lines, lateTagError(name).Error())
	}
	return append(lines, p.lost()...)
}

// lost says what the disk has lost for good, until someone has dealt with that.
func (p *Peer) lost() []string {
	lines := p.store.Lost()
	if len(lines) > 0 {
		lines = append(lines, fmt.Sprintf("check the disk, write again what was lost, and then delete %s to end this warning", p.store.LossFile()))
	}
	return lines
}

// repairLoop watches for damage, which any read may find, and has it repaired.
func (p *Peer) repairLoop() {
	var seen chunk.Stats
	var tried time.Time
	lacking := true // it may have stopped between finding damage and repairing it
	for op.Sleep(p.ctx, upkeepInterval) == nil {
		now, s := p.store.Stats(), p.workingStation()
		damaged := now.Damaged > seen.Damaged || now.MetaLost > seen.MetaLost
		if s != nil && now.MetaLost > seen.MetaLost {
			s.Forgot()
		} else if s != nil && damaged {
			s.Custody().Damaged()
		}
		seen, lacking = now, lacking || damaged
		p.trouble("writing", p.store.Room())
		if !damaged && time.Since(tried) < repairInterval || !p.online() {
			continue
		}
		if tried = time.Now(); lacking {
			err := p.repairOwn(op.WithTimeout(p.ctx, upkeepInterval))
			p.trouble("mending what is kept", err)
			lacking = err != nil
		}
		p.claimTags(p.ctx)
	}
}

// repairOwn fetches what is lost of the data that this peer holds for its own use.
func (p *Peer) repairOwn(ctx context.Context) error {
	if p.isStation() {
		return p.db.RepairKept(ctx) // custody sees to the runs
	}
	return errors.Join(p.db.RepairRuns(ctx), p.db.RepairKept(ctx))
}

// A scrubPlace is how far the background scrub has come. It survives a restart.
type scrubPlace struct {
	From  []byte // nil between passes
	Began time.Time
}

// scrubLoop reads the store a little at a time. repairLoop sees the damage that it finds.
func (p *Peer) scrubLoop() {
	at, _, _ := history.ReadMeta[scrubPlace](p.store, scrubKey)
	for op.Sleep(p.ctx, scrubInterval) == nil {
		if at.From == nil {
			if time.Since(at.Began).Abs() < scrubPeriod {
				continue
			}
			at.Began = time.Now()
		}
		share := p.store.Stats().Bytes/int64(scrubPeriod/scrubInterval) + 1
		next, err := p.store.ScrubPart(p.ctx, at.From, share, func(chunk.Hash) {})
		if p.trouble("scrub", err); err != nil {
			continue
		}
		if at.From = next; next == nil {
			p.upkeep.scrubs.Add(1)
		}
		p.note(scrubKey, at)
	}
}

// Repair implements DB.
func (p *Peer) Repair(ctx context.Context) (result RepairResult, err error) {
	if !p.isStation() { // a station's vain waits are how it finds what to rebuild, and its custody keeps count of them
		ctx = op.Begin(ctx)
	}
	op.Report(ctx, op.Progress{Stage: "checking the disk"})
	if err := p.store.Scrub(ctx, func(chunk.Hash) { result.Damaged++ }); err != nil {
		return result, err
	}
	op.Report(ctx, op.Progress{Stage: "fetching what is missing"})
	err = p.db.Salvage(ctx, p.x.NoStationHas)
	if result.Lost = p.lost(); err == nil && p.isStation() {
		err = p.withStation(func(s *station.Station) error { return s.Custody().Repair(ctx) })
	}
	if err == nil {
		err = p.repairOwn(ctx)
	}
	result.Whole = err == nil
	return result, err
}

// GoBack makes the folder of a stopped station forget the roots that are later than ref, a settled root's hash or the start of one.
// It is for when all stations are restored from backups of different times, and must be done to each before any is started:
// see docs/operations.md. It refuses to give up pending commits unless dropPending is set. The peer must then be closed.
func (p *Peer) GoBack(ctx context.Context, ref string, dropPending bool) (result GoBackResult, err error) {
	if !p.isStation() {
		return result, op.BadInput("this peer is a %s, and only a station can go back", p.self.Role())
	} else if p.workingStation() != nil {
		return result, op.BadInput("this station is at work; stop all stations first")
	}
	root, err := p.db.ShoreRoot(ctx, ref)
	if err != nil {
		return result, err
	}
	err = p.withStation(func(s *station.Station) (err error) {
		result.Root = root.Hash.String()
		result.Forgotten, err = s.GoBack(ctx, root, dropPending)
		return err
	})
	if p.level.Store(nil); errors.Is(err, atlas.ErrPending) {
		err = op.BadInput("%v, so nothing was changed; save their edits with `pending --edits`, and repeat with --drop-pending", err)
	}
	return result, err
}

// recompute has the stations settle all commits again, and waits for that root.
func (p *Peer) recompute(ctx context.Context) (SyncResult, error) {
	if err := p.awaitHead(ctx); err != nil {
		return SyncResult{}, err
	}
	if !p.isStation() {
		return SyncResult{}, op.BadInput("this peer is a %s; run recompute on a station", p.self.Role())
	}
	if err := p.db.RequestRecompute(ctx); err != nil {
		return SyncResult{}, err
	}
	result, err := p.Sync(ctx, SyncOptions{})
	if err != nil {
		return result, fmt.Errorf("the request is saved, so run sync to wait for it: %w", err)
	}
	result.Recomputed = true
	return result, nil
}
