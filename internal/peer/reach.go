package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
)

// ProbeTimeout is how long a read without a timeout waits for a station's first sign of life before it answers from what is aboard.
const ProbeTimeout = 2 * time.Second

// proxyTimeout takes its place once a connection has been taken. Through a proxy, at 2.4 kbit/s and with round trips of
// 1.5 s, the first bytes of a handshake's answer take five seconds.
const proxyTimeout = 6 * time.Second

// MaxAside is what an operation with a timeout may spend, on top of that, on a question that it can do without.
const MaxAside = 800 * time.Millisecond

// asideLimit returns how long such a question may take: d, if the operation has no timeout.
func asideLimit(ctx context.Context, d time.Duration) time.Duration {
	if op.Timeout(ctx) > 0 {
		return op.AtMost(ctx, MaxAside)
	}
	return d
}

// OfflineIfAtSea returns a core.Offline context if this is a boat or reader, and no station answers.
// A caller who names a root and a timeout wants exactly that root or a failure, as from a query.
func (p *Peer) OfflineIfAtSea(ctx context.Context, root string) context.Context {
	return p.offlineUnless(ctx, root, p.Directory.Reach)
}

// A reacher returns a station that answers within limit.
type reacher func(ctx context.Context, limit time.Duration) (member.ID, error)

func (p *Peer) offlineUnless(ctx context.Context, root string, reach reacher) context.Context {
	timeout := op.Timeout(ctx)
	switch {
	case p.IsStation() || root != "" && timeout > 0 || core.IsOffline(ctx):
		return ctx
	case timeout == 0 && p.adrift.Load() && !p.Online():
		return core.Offline(ctx)
	}
	began := time.Now()
	station, err := p.probe(ctx, reach)
	if ctx = op.Charge(ctx, time.Since(began)); err != nil { // a sign of life is no progress
		return core.Offline(ctx)
	}
	return directory.Reached(ctx, station)
}

// WithReach begins a command that does without its checks if no station answers. See core.AtSea.
func (p *Peer) WithReach(ctx context.Context) context.Context {
	if ctx = op.Begin(ctx); p.IsStation() {
		return ctx
	}
	return core.WithReach(ctx, func() bool {
		if op.Timeout(ctx) == 0 && p.adrift.Load() && !p.Online() {
			return false
		}
		began := time.Now()
		_, err := p.probeBriefly(ctx, p.Directory.Reach)
		op.Charge(ctx, time.Since(began)) // a sign of life is no progress
		return err == nil
	})
}

// probe returns a station that answers.
func (p *Peer) probe(ctx context.Context, reach reacher) (member.ID, error) {
	if timeout := op.Timeout(ctx); timeout > 0 {
		return reach(ctx, timeout)
	}
	return p.probeBriefly(ctx, reach)
}

// probeBriefly soon gives up on silence, but not on a link that is only slow.
func (p *Peer) probeBriefly(ctx context.Context, reach reacher) (member.ID, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, lag := time.Now(), p.Node.Lag()
	go func() {
		if op.Sleep(ctx, ProbeTimeout+lag) == nil && p.Node.IsGreetingShore() {
			_ = op.Sleep(ctx, proxyTimeout-ProbeTimeout) // if it ends, so has the probe
		}
		if !p.Node.ShoreHeardSince(began) {
			cancel()
		}
	}()
	return reach(ctx, cmp.Or(op.Timeout(ctx), op.FirstContactTimeout))
}

func (p *Peer) ExplainIfOffline(ctx context.Context, err error) error {
	if core.IsOffline(ctx) {
		return p.Explain(ctx, err)
	}
	return err
}

// ExplainAtHead says so if a boat's command on its head failed because the stations have collected that.
func (p *Peer) ExplainAtHead(ctx context.Context, err error) error {
	if p.IsStation() || !errors.Is(err, op.ErrUnreachable) || !errors.Is(p.Explain(ctx, err, p.DB.Head()), core.ErrCollected) {
		return err
	}
	return fmt.Errorf("this peer's root %w, as it was older than the retention period, so nothing was changed; "+
		"run sync, and try again", core.ErrCollected)
}

// A PartialError is an ErrPartial that says what is missing.
type PartialError string

func (what PartialError) Error() string { return string(what) }

func (PartialError) Unwrap() []error { return []error{core.ErrPartial, op.ErrUnreachable} }

// Unseen gives the ErrPartial of a read at sea its words, and returns any other error as it is.
func Unseen(err error, what string) error {
	if errors.Is(err, core.ErrPartial) {
		return PartialError("No station is in reach, so " + what + ".")
	}
	return err
}

// Explain says so if a read failed because the stations have collected its root, or because a boat is at sea.
func (p *Peer) Explain(ctx context.Context, err error, versions ...history.Version) error {
	switch {
	case errors.Is(err, core.ErrPartial), errors.Is(err, view.ErrNoMargin):
	case err != nil && p.Online() && !core.IsOffline(ctx):
		if op.Timeout(ctx) > 0 { // which the read has spent
			var cancel context.CancelFunc
			ctx, cancel = op.Limit(ctx, MaxAside)
			defer cancel()
		}
		return p.explainRemnant(ctx, p.DB.Roots.Explain(ctx, err, versions...), versions)
	case errors.Is(err, op.ErrUnreachable) && errors.Is(err, view.ErrUnclassified) && !p.IsStation():
		return op.Unreachable("no station is in reach, and the classification of a name in this search is not aboard, " +
			"as when it is new to the kept areas; search by species, or try again in port, where `taxa keep` takes all of it aboard")
	case errors.Is(err, view.ErrUnchecked) && !p.IsStation():
		return op.Unreachable("no station is in reach, so %v", view.ErrUnchecked)
	case errors.Is(err, op.ErrUnreachable) && !p.IsStation():
		p.Log.Debug("a read failed at sea", "error", err)
		return ErrNotAllAboard
	}
	return err
}

// ErrNotAllAboard is what Explain says of most reads that fail at sea.
var ErrNotAllAboard = op.Unreachable("no station is in reach, and part of the answer is not aboard; ask within a kept area, or try again in port")

// explainRemnant calls a root collected if most witnesses have collected it, and a part of it is nowhere. A station that
// has been away may still retain its own share, until it finds out the same.
func (p *Peer) explainRemnant(ctx context.Context, err error, versions []history.Version) error {
	for _, v := range versions {
		for _, h := range v.Bases {
			if errors.Is(err, exchange.ErrDeniedByAll) && p.Exchange.MostHaveCollected(ctx, h) {
				return fmt.Errorf("root %s %w by most stations, and only a part of it is left; use a newer root", h.Short(), core.ErrCollected)
			}
		}
	}
	return err
}

// IsAdrift reports whether the last try of a serving boat or reader for a link has failed.
func (p *Peer) IsAdrift() bool { return p.adrift.Load() }

// Online reports whether this peer is in touch with a station.
func (p *Peer) Online() bool {
	for _, s := range p.Rosters.Roster().Stations() {
		if s.ID == p.Self.ID() && p.IsOnlyStation() || s.ID != p.Self.ID() && p.Node.Connected(s.ID) {
			return true
		}
	}
	return false
}

// A status pings the shore, but a page asks for one every two seconds. So after pingBurst, there is one ping in each
// pingInterval, as on a link that is kept alive.
const (
	pingBurst    = 20
	pingInterval = 50 * time.Second
)

// ShoreIsSilent pings the stations to which a boat or reader is connected, and reports whether none answers in time.
// A link that has broken in silence looks sound until then.
func (p *Peer) ShoreIsSilent(ctx context.Context) bool {
	if p.IsStation() || !p.Online() {
		return false
	}
	stations := p.Rosters.Roster().Stations()
	now := time.Now().UnixNano()
	if next := max(p.pingsSpent.Load(), now) + int64(pingInterval); next-now <= int64(pingBurst*pingInterval) {
		p.pingsSpent.Store(next)
		for _, s := range stations {
			p.Node.Probe(s.ID)
		}
	}
	limit := op.AtMost(ctx, p.answerLimit())
	for {
		awaited := false
		for _, s := range stations {
			silence := p.Node.Silence(s.ID)
			if silence == 0 && p.Node.Connected(s.ID) {
				return false
			}
			awaited = awaited || 0 < silence && silence < limit
		}
		if !awaited || op.Sleep(ctx, time.Millisecond) != nil {
			return true
		}
	}
}
