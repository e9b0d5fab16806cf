package peer

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

const (
	// attendInterval is how often a boat with no link tries for one.
	attendInterval = 2 * time.Second
	attendTimeout  = 6 * time.Second

	// An automatic sync waits for a lull in writing, but not for ever.
	writeLull    = time.Second
	maxWriteWait = 30 * time.Second
	// Without writes, a boat that is in use moves its head this often, and at sea looks for other boats.
	RefreshInterval = 30 * time.Second
	atSeaInterval   = 5 * time.Second
)

// attend keeps a boat connected to a station whenever it has a link. Calls then
// start without a handshake, and the shore can ask the boat for a last copy.
func (p *Peer) attend(manual bool) {
	attend := p.Node.Attend
	if manual {
		attend = p.Node.AttendSilently
		p.Background.Go(p.stayInReach)
	}
	for {
		ctx, cancel := context.WithTimeout(p.Ctx, attendTimeout)
		began := time.Now()
		station, err := p.Exchange.Nearest(ctx)
		cancel()
		if p.adrift.Store(err != nil); err == nil {
			p.Syncer.lastCall.CompareAndSwap(0, int64(time.Since(began)))
			p.NoteWrite() // a link has appeared
			p.attended.Store(&station)
			_ = attend(p.Ctx, station)
			p.attended.Store(nil)
		}
		if op.Sleep(p.Ctx, attendInterval/2+rand.N(attendInterval/2)) != nil {
			return
		}
	}
}

// CheckLink has a boat that attends without pings find out soon whether its link has broken. It then makes another.
func (p *Peer) CheckLink() {
	if station := p.attended.Load(); station != nil {
		p.Node.PingIfQuiet(*station)
	}
}

// stayInReach checks that link for as long as the boat has commits that the shore may lack.
func (p *Peer) stayInReach() {
	for op.Sleep(p.Ctx, attendInterval) == nil {
		if len(p.DB.Commits.Holdings().Tips()) > 0 {
			p.CheckLink()
		}
	}
}

// autoSync syncs after writes, when a link appears, and now and then.
func (p *Peer) autoSync() {
	for pause, synced := writeLull, false; ; {
		done := func() {}
		if synced && !p.IsStation() {
			done = p.idle(pause)
		} else {
			p.awaitWrites(pause)
		}
		pause = RefreshInterval/2 + rand.N(RefreshInterval/2) // boats that started together fall out of step
		if p.Ctx.Err() != nil {
			return
		} else if p.Node.Revoked() {
			p.Log.Error("no longer syncing", "error", link.ErrSelfRevoked)
			return
		} else if p.IsStation() && len(p.DB.Commits.Holdings().Tips()) == 0 {
			continue // its head follows the shore's by itself
		}
		_, err := p.RunSync(p.Ctx, SyncOptions{}, true)
		done()
		if synced = err == nil || errors.Is(err, context.Canceled); err == nil || p.Ctx.Err() != nil {
			continue
		}
		pause = atSeaInterval
		if !errors.Is(err, op.ErrUnreachable) && !errors.Is(err, context.Canceled) {
			p.Log.Warn("automatic sync failed", "error", err)
		}
	}
}

// turnFrom has the next call go to another station, if one answers.
func (p *Peer) turnFrom(ctx context.Context, station member.ID) {
	ctx, cancel := context.WithTimeout(ctx, attendTimeout)
	defer cancel()
	_, _ = p.Node.Nearest(ctx, func(id member.ID) bool { return id == station })
}

// swapAtSea swaps commits with the boats nearby for as long as no station is in reach.
func (p *Peer) swapAtSea() {
	casual := p.Boat
	casual.Casual = true
	for op.Sleep(p.Ctx, atSeaInterval) == nil && !p.Node.Revoked() {
		if p.Online() {
			continue
		}
		for _, boat := range p.Exchange.Neighbours(p.Ctx) {
			if _, err := casual.Swap(p.Ctx, boat); err != nil && p.Ctx.Err() == nil {
				p.Log.Debug("no swap with a boat nearby", "error", err)
			}
		}
	}
}

// awaitWrites waits at most d for a write, and then for a lull. It reports whether there was one.
func (p *Peer) awaitWrites(d time.Duration) bool {
	var first time.Time
	for {
		select {
		case <-p.Ctx.Done():
			return false
		case <-time.After(d):
			return !first.IsZero()
		case <-p.wrote:
		}
		if d = writeLull; first.IsZero() {
			first = time.Now()
		} else if time.Since(first) > maxWriteWait && !p.Exchange.Alone() {
			return true
		}
	}
}

func (p *Peer) NoteWrite() {
	select {
	case p.wrote <- struct{}{}:
	default:
	}
}
