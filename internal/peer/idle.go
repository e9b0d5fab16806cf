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
)

// A boat may pay for each byte. So between automatic syncs it idles until its head is used, or its station has news.

// longestIdle bounds that, in case the station is wrong.
const longestIdle = 3 * time.Hour

// longestWaking bounds the time for which the sync after it holds up those who use the head.
const longestWaking = 10 * time.Second

// An idling is one such wait, and the sync that follows it.
type idling struct {
	end     context.CancelFunc
	waiting context.Context // for a reason to sync
	syncing context.Context // ends with that sync, or once it has held others up for long enough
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
	if p.awaitWrites(pause) {
		return func() {}
	}
	syncing, done := context.WithCancel(p.Ctx)
	p.Syncer.idling.Store(&idling{end: end, waiting: ctx, syncing: syncing})
	p.awaitReason(ctx, q)
	time.AfterFunc(p.answerLimit(), done)
	return done
}

// answerLimit is how long those who can do without a station wait for one.
func (p *Peer) answerLimit() time.Duration {
	lastCall := time.Duration(p.Syncer.lastCall.Load()) // a satellite link's proxy may hide its delay from TCP
	return min(ProbeTimeout+2*lastCall, longestWaking)
}

func (p *Peer) awaitReason(ctx context.Context, asked exchange.NewsRequest) {
	for {
		if q, ok := p.newsRequest(ctx); !ok || !reflect.DeepEqual(q, asked) { // as after a swap, or a keep
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-p.wrote:
			return
		case <-time.After(atSeaInterval):
		}
	}
}

// newsRequest says what this peer has. It reports false if that is reason enough to sync.
func (p *Peer) newsRequest(ctx context.Context) (q exchange.NewsRequest, ok bool) {
	holdings := p.DB.Commits.Holdings()
	if !holdings.Head.IsSettled() || len(holdings.Carried) > 0 {
		return q, false
	}
	base, err := history.LoadRoot(ctx, p.Store, holdings.Head.Bases[0])
	if err != nil {
		return q, false
	}
	watched, err := p.DB.Keeper.Watched(base)
	if int64(len(history.Marshal(watched))) > exchange.NewsMethod.MaxBytes-newsOverhead {
		watched = []index.Selection{{}} // any change is news, which is better than a refusal: that is news at once
	}
	return exchange.NewsRequest{Base: base, Roster: p.Rosters.Roster().Digest(), Kept: watched}, err == nil
}

// newsOverhead is more than a request for news takes besides its selections.
const newsOverhead = 4 << 10

// EndIdling has a peer that idles sync. If its head is older than that of a peer in use, it gives that sync a moment to end.
func (p *Peer) EndIdling(ctx context.Context) {
	current := p.Syncer.idling.Load()
	if current == nil || current.syncing.Err() != nil {
		return
	}
	if current.end(); time.Since(p.LastSynced()).Abs() < RefreshInterval {
		return
	}
	defer op.Spend(ctx)()
	select {
	case <-current.syncing.Done():
	case <-ctx.Done():
	case <-time.After(op.Spare(ctx, longestWaking)):
	}
}

// IsIdle reports whether an automatic sync waits for a reason.
func (p *Peer) IsIdle() bool {
	current := p.Syncer.idling.Load()
	return current != nil && current.waiting.Err() == nil
}
