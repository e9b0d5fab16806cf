package exchange

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/prolly"
)

// A peer's silence is measured once for all who wait for it. So a stage of a command doesn't begin afresh with a station
// that the last one found silent, and none waits for it beyond the command's op.Patience.

const (
	// silenceTick is how often a waiter looks at a peer's silence.
	silenceTick = 50 * time.Millisecond
	// silenceMemory is how long the silence of a peer that has no connection counts, once nobody waits for it.
	silenceMemory = 30 * time.Second
	// answerTime is how long a station that is up takes to show that, beyond its round trips.
	answerTime = 500 * time.Millisecond
	// PingBytes is more than pings bring in a quarter of a second. An answer may be among anything more, or behind it.
	PingBytes = 128
)

// A silence is a time for which a peer has been waited for, and has sent nothing.
type silence struct{ began, seen time.Time }

// silenceOf returns how long a peer has owed an answer. The caller has been waiting for it since asked.
func (x *Exchange) silenceOf(id member.ID, asked time.Time) time.Duration {
	h, connected, owed := x.Health, x.Node.Connected(id), x.Node.Silence(id)
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	began := now.Add(-owed)
	if was := h.silences[id]; !connected {
		if began = asked; now.Sub(was.seen) < silenceMemory {
			began = earlier(began, was.began.Add(max(asked.Sub(was.seen), 0))) // nobody asked it in between
		}
		if x.isStation() && now.Sub(h.failed[id]) < suspicion && !h.outages[id].began.IsZero() { // heartbeats have
			began = earlier(began, h.outages[id].began)
		}
	}
	if _, station := x.Rosters.Roster().Station(id); station {
		h.silences[id] = silence{began, now}
	}
	return now.Sub(began)
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// ErrSilent ends a wait for a station that sends nothing.
var ErrSilent = op.Unreachable("a station has stopped answering")

// watchSilence returns a context that ends with ErrSilent once tooLong says so of a peer's silence.
func (x *Exchange) watchSilence(ctx context.Context, id member.ID, tooLong func(time.Duration) bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	asked := time.Now()
	go func() {
		for op.Sleep(ctx, silenceTick) == nil {
			silence := x.silenceOf(id, asked)
			if tooLong(silence) {
				cancel(ErrSilent)
			} else if silence == 0 && time.Since(asked) > answerTime && !x.Node.HeardSince(id, asked) {
				x.Node.Probe(id) // the request may be on the connection for bulk
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// UntilSilent returns a context for a request to a station, which ends once that has been silent for limit, to this
// request or to earlier ones. If it must be dialled, it has some time for that in any case.
func (x *Exchange) UntilSilent(ctx context.Context, id member.ID, limit time.Duration) (context.Context, context.CancelFunc) {
	asked, before := time.Now(), x.silenceOf(id, time.Now())
	toDial := limit / 3
	if x.isStation() {
		toDial = answerTime / 2 // its heartbeats dial too
	}
	var watched time.Duration // in ticks, as this process may itself stand still
	return x.watchSilence(ctx, id, func(silence time.Duration) bool {
		if watched += silenceTick; min(silence, before+watched) < limit || !x.Node.Connected(id) && time.Since(asked) < toDial {
			return false
		}
		x.Health.noteStall(id)
		return true
	})
}

// whilePatient returns a context for a request to a peer, which ends once its silence has spent the command's patience.
func (x *Exchange) whilePatient(ctx context.Context, id member.ID) (context.Context, context.CancelFunc) {
	if !x.isStation() || op.PatienceOf(ctx).Timeout == 0 { // a boat has nobody to go on with
		return ctx, func() {}
	}
	return x.watchSilence(ctx, id, func(silence time.Duration) bool { return outlasts(ctx, silence) })
}

// outlasts reports whether a silence has spent the command's patience. However short the timeout, a moment's is none.
func outlasts(ctx context.Context, silence time.Duration) bool {
	return silence >= answerTime && op.PatienceOf(ctx).IsSpentBy(silence)
}

// mayYetAnswer reports whether the command has patience left for any of some peers.
func (x *Exchange) mayYetAnswer(ctx context.Context, peers []link.Target) bool {
	return slices.ContainsFunc(peers, func(t link.Target) bool { return !outlasts(ctx, x.silenceOf(t.ID, time.Now())) })
}

// beforeTheBoat returns the part of a boat's timeout that its station has. That gives up first, as only it can say why.
func beforeTheBoat(timeout time.Duration) time.Duration { return timeout - min(timeout/8, time.Second) }

// stationsPatience returns what a boat's station is to have for its command.
func stationsPatience(ctx context.Context) op.Patience {
	p := op.PatienceOf(ctx)
	p.Timeout = beforeTheBoat(p.Timeout)
	return p
}

const errOutlasted op.Reason = "outlasted"

// outlasted returns an error if two custodians of something have spent the command's patience, or else nil. It is
// for a caller whom the others have nothing to send, as when they have yet to be given their copies.
func (x *Exchange) outlasted(ctx context.Context, what string, key []byte) error {
	silent := slices.DeleteFunc(slices.Clone(x.Rosters.Roster().Custodians(key)), func(id member.ID) bool {
		return x.mayYetAnswer(ctx, []link.Target{{ID: id}})
	})
	if key == nil || len(silent) < member.MinCopies-1 || fetch.BestEffort(ctx) != nil || fetch.IsOnABoatsWord(ctx) { // those are for boats
		return nil
	}
	return errOutlasted.For(op.Unreachable("no peer in reach has %s, and its custodians %v have been silent for the whole timeout", what, silent))
}

// lastLook is how long the boats, and then the other stations, are asked for what such custodians hold.
const lastLook = 400 * time.Millisecond

// outlasted is that of the Exchange, for a subtree. It is nil while searches bring what the custodians don't.
func (j *job) outlasted(ctx context.Context, s prolly.Subtree) error {
	if at := j.x.salvaged.Load(); at != nil && time.Since(*at) < op.PatienceOf(ctx).Timeout {
		return nil
	}
	return j.x.outlasted(ctx, "chunk "+s.Hash.Short(), s.Anchor)
}

// forfeitIfOutlasted takes the failure of a boat's request for something under a key. If the station has run out of
// patience with the custodians, so has the boat, unless it reaches one itself: its station may be the one that is cut off.
func (x *Exchange) forfeitIfOutlasted(ctx context.Context, wait *op.Watchdog, failure error, key []byte) {
	if errors.Is(failure, errOutlasted) && !x.reachesAny(ctx, x.Rosters.Roster().Custodians(key)) {
		wait.Forfeit()
	}
}

// reachesAny reports whether one of some stations gives a sign of life.
func (x *Exchange) reachesAny(ctx context.Context, ids []member.ID) bool {
	var rtt time.Duration
	for _, id := range x.others() {
		rtt = max(rtt, x.rtt(id))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var wg sync.WaitGroup
	var reached atomic.Bool
	for _, id := range ids {
		wg.Go(func() {
			asked := time.Now()
			ctx, stop := x.UntilSilent(ctx, id, answerTime+9*rtt)
			defer stop()
			_, err := x.Node.Connect(ctx, link.Target{ID: id})
			for x.Node.Probe(id); err == nil; err = op.Sleep(ctx, silenceTick) {
				if x.Node.HeardSince(id, asked) {
					reached.Store(true)
					cancel()
				}
			}
		})
	}
	wg.Wait()
	return reached.Load()
}
