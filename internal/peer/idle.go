package peer

import (
	"context"
	"reflect"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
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
	limit := longestIdle
	if refreshed := p.Syncer.refreshed.Load(); refreshed == nil || time.Since(*refreshed) > ProbeTimeout {
		limit = directoryInterval // the station tells only of changes from now on
	}
	ctx, end := context.WithTimeout(p.Ctx, limit)
	defer end()
	q, ok := p.newsRequest(ctx)
	p.Background.Go(func() {
		defer end()
		if station := p.attended.Load(); ok && station != nil { // a failure is as good a reason as news
			_, _ = link.Call[exchange.NewsRequest, bool](ctx, p.Node, link.Target{ID: *station}, exchange.NewsMethod, q)
		}
	})
	current := &idling{end: end, synced: make(chan struct{})}
	if !p.awaitWrites(pause) && p.awaitReason(ctx, current, q) {
		p.awaitWrites(writeLull)
	}
	return func() { close(current.synced) }
}

func (p *Peer) awaitReason(ctx context.Context, current *idling, asked exchange.NewsRequest) (wrote bool) {
	p.Syncer.idling.Store(current)
	defer p.Syncer.idling.Store(nil)
	for {
		if q, ok := p.newsRequest(ctx); !ok || !reflect.DeepEqual(q, asked) { // as after a swap, or a keep
			return false
		}
		select {
		case <-ctx.Done():
			return false
		case <-p.wrote:
			return true
		case <-time.After(atSeaInterval):
		}
	}
}

// newsRequest says what this peer has. It reports false if that is reason enough to sync.
func (p *Peer) newsRequest(ctx context.Context) (q exchange.NewsRequest, ok bool) {
	holdings := p.DB.Holdings()
	kept, err := p.DB.Kept()
	if err != nil || !holdings.Head.IsSettled() || len(holdings.Carried) > 0 {
		return q, false
	} else if len(kept) > 0 {
		kept = append(kept, index.Selection{Spans: prolly.Spans{index.TaxaSpan}})
	}
	base, err := history.LoadRoot(ctx, p.Store, holdings.Head.Bases[0])
	return exchange.NewsRequest{Base: base, Roster: p.Rosters.Roster().Digest(), Kept: kept}, err == nil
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
