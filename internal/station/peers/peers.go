// Package peers is how the parts of a station choose among the other stations, and ask several at once.
package peers

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/quorum"
)

const (
	// PingTimeout is how long it waits for an answer that another gives at once if it is up.
	PingTimeout = 5 * time.Second
	// HeartbeatInterval is how often it asks who is up.
	HeartbeatInterval = time.Second
	// Over a shorter round trip than Nearby, neither windows nor bytes matter.
	Nearby = 3 * time.Millisecond
)

// FetchTimeout is how long a station waits for data from others, such as the top tree of a root, while none of it comes.
func FetchTimeout(x *exchange.Exchange) time.Duration { return 5*time.Second + x.Slack() }

// Others returns the stations apart from this one.
func Others(x *exchange.Exchange) []member.ID {
	stations := x.Rosters.Roster().Stations()
	ids := make([]member.ID, 0, len(stations))
	for _, e := range stations {
		if e.ID != x.Self.ID() {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// CountOthers is the length of Others.
func CountOthers(x *exchange.Exchange) int {
	roster := x.Rosters.Roster()
	if isActive(roster, x.Self.ID()) {
		return len(roster.Stations()) - 1
	}
	return len(roster.Stations())
}

func isActive(roster *member.Roster, id member.ID) bool {
	e, listed := roster.Station(id)
	return listed && !e.Retired
}

// Up returns those of the stations that seem to be up.
func Up(x *exchange.Exchange, ids []member.ID) (up []member.ID) {
	for _, id := range ids {
		if !x.Health.Down(id) {
			up = append(up, id)
		}
	}
	return up
}

// RecordKeepers returns the other stations that get every root, claim and token.
func RecordKeepers(x *exchange.Exchange) []member.ID {
	ids := slices.DeleteFunc(x.Rosters.Roster().Witnesses(), func(id member.ID) bool { return id == x.Self.ID() })
	if CountOthers(x) <= member.SmallFleet {
		ids = Others(x)
	}
	for _, e := range x.Rosters.Roster().Former() {
		if e.ID != x.Self.ID() && x.Node.Connected(e.ID) { // it is still handing its data on
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// IsMajority reports whether this station and those that answered are most of the witnesses.
func IsMajority(x *exchange.Exchange, answered func(member.ID) bool) bool {
	witnesses := x.Rosters.Roster().Witnesses()
	needed := quorum.Majority(len(witnesses))
	return len(slices.DeleteFunc(witnesses, func(id member.ID) bool { return id != x.Self.ID() && !answered(id) })) >= needed
}

// AskEach makes one call to each station at once, and returns the answers that came.
func AskEach[Req, Resp any](ctx context.Context, x *exchange.Exchange, to []member.ID, m link.Method, req Req) map[member.ID]Resp {
	return AskEachFor[Req, Resp](ctx, x, to, m, func(member.ID) Req { return req })
}

// AskEachFor is AskEach with a request of its own for each station.
func AskEachFor[Req, Resp any](ctx context.Context, x *exchange.Exchange, to []member.ID, m link.Method, req func(member.ID) Req) map[member.ID]Resp {
	defer op.Waiting(ctx)()
	answers := map[member.ID]Resp{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, id := range to {
		wg.Go(func() {
			if answer, err := link.Call[Req, Resp](ctx, x.Node, link.Target{ID: id}, m, req(id)); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[id] = answer
			}
		})
	}
	wg.Wait()
	return answers
}

// Succession lists the stations in the order in which they take over as sequencer. A retired one comes last in its own list.
// The caller must not change the slice.
func Succession(x *exchange.Exchange) []member.ID {
	roster := x.Rosters.Roster()
	if isActive(roster, x.Self.ID()) {
		return roster.Succession()
	}
	return append(roster.Succession(), x.Self.ID())
}

// Probe makes a call that a station answers at once if it is up, and notes whether it is.
func Probe[Req, Resp any](ctx context.Context, x *exchange.Exchange, id member.ID, method link.Method, req Req) (Resp, error) {
	callCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer NewWatch(PingTimeout+x.Slack(), func() { cancel(context.DeadlineExceeded) }).Stop()
	answer, err := link.Call[Req, Resp](callCtx, x.Node, link.Target{ID: id}, method, req)
	if err == nil {
		x.Health.Answered(id)
	} else if ctx.Err() == nil {
		if !x.Health.Down(id) {
			x.Log.Warn("a station does not answer", "peer", id, "error", err)
		}
		x.Health.Failed(id)
	}
	return answer, err
}

// NoteFailure counts an error against a station, unless it was that station's answer or this one's doing.
func NoteFailure(ctx context.Context, x *exchange.Exchange, id member.ID, err error) {
	if _, answered := errors.AsType[*link.RemoteError](err); err != nil && !answered && ctx.Err() == nil {
		x.Health.Failed(id)
	}
}

// Sources lists the stations that are likely to have the latest segment under an anchor.
func Sources(x *exchange.Exchange, anchor []byte) []member.ID {
	return x.Builders.Before(anchor, x.Rosters.Roster().Custodians(anchor))
}

// Without returns a copy of some stations, less some others.
func Without(ids []member.ID, others ...member.ID) []member.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id member.ID) bool { return slices.Contains(others, id) })
}
