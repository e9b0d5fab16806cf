package peer

import (
	"context"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/store/prolly"
)

// A boat may pay for each byte. So between automatic syncs it idles until its head is used, or its station has news.

// longestIdle bounds that, in case the station is wrong.
const longestIdle = 3 * time.Hour

// An idling is one such wait, and the sync that follows it.
type idling struct {
	end    context.CancelFunc
	synced chan struct{}
}

// idle returns once a boat or reader that has synced has reason to sync again. Only a write ends it before the pause.
// The caller must call done after that sync.
func (p *Peer) idle(pause time.Duration) (done func()) {
	ctx, end := context.WithTimeout(p.Ctx, longestIdle)
	defer end()
	p.Background.Go(func() {
		defer end()
		if err := p.awaitNews(ctx); err != nil && ctx.Err() == nil {
			p.Log.Debug("no station says when to sync", "error", err)
		}
	})
	current := &idling{end: end, synced: make(chan struct{})}
	if !p.awaitWrites(pause) && p.awaitReason(ctx, current) {
		p.awaitWrites(writeLull)
	}
	return func() { close(current.synced) }
}

func (p *Peer) awaitReason(ctx context.Context, current *idling) (wrote bool) {
	p.Syncer.idling.Store(current)
	defer p.Syncer.idling.Store(nil)
	select {
	case <-ctx.Done():
		return false
	case <-p.wrote:
		return true
	}
}

func (p *Peer) awaitNews(ctx context.Context) error {
	holdings := p.DB.Holdings()
	kept, err := p.DB.Kept()
	if err != nil || len(holdings.Tips()) > 0 {
		return err
	} else if len(kept) > 0 {
		kept = append(kept, index.Selection{Spans: prolly.Spans{index.TaxaSpan}})
	}
	base, err := p.DB.Base(ctx, holdings.Head)
	if err != nil {
		return err
	}
	station := p.attended.Load()
	if station == nil {
		return op.Unreachable("no station is in reach")
	}
	q := exchange.NewsRequest{Base: base, Roster: p.Rosters.Roster().Digest(), Kept: kept}
	_, err = link.Call[exchange.NewsRequest, bool](ctx, p.Node, link.Target{ID: *station}, exchange.NewsMethod, q)
	return err
}

// EndIdling has a peer that idles sync, and waits at most d for that to end.
func (p *Peer) EndIdling(ctx context.Context, d time.Duration) {
	current := p.Syncer.idling.Load()
	if current == nil {
		return
	}
	current.end()
	defer op.Spend(ctx)()
	select {
	case <-current.synced:
	case <-ctx.Done():
	case <-time.After(op.Share(ctx, d)):
	}
}

// IsIdle reports whether an automatic sync waits for a reason.
func (p *Peer) IsIdle() bool { return p.Syncer.idling.Load() != nil }
