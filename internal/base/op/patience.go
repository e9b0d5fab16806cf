package op

import (
	"context"
	"time"
)

// A command has stages, and each may get something new before it comes to wait for the same silent peer. That renews
// the timeout, but not the time that the command gives that peer: one timeout in all.

// Patience is what another peer must know to wait for silent ones on a command's behalf.
type Patience struct {
	_ struct{} `cbor:",toarray"`
	// Timeout is the whole command's, or 0 if it has none.
	Timeout time.Duration
	// Waited is the time of all its waits, whether they got anywhere or not. Waits side by side count once.
	Waited time.Duration
}

// longCommand is after how many timeouts of waiting a command has shown that it gets somewhere. It then has too much to
// lose, so only a whole timeout without progress ends it.
const longCommand = 4

// IsSpentBy reports whether the command has no more time for a peer that has been silent for so long.
func (p Patience) IsSpentBy(silence time.Duration) bool {
	return p.Timeout > 0 && min(p.Waited, silence) >= p.Timeout && p.Waited/longCommand < p.Timeout
}

// PatienceOf returns that of the context's command.
func PatienceOf(ctx context.Context) Patience {
	c := clockOf(ctx)
	if c == nil {
		return Patience{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tally()
	return Patience{Timeout: c.timeout, Waited: c.waited}
}

// OnBehalf returns a context for work that another peer's command waits for.
func OnBehalf(ctx context.Context, p Patience) context.Context {
	if p.Timeout <= 0 {
		return ctx
	}
	c := newClock(p.Timeout)
	c.waited = p.Waited
	return context.WithValue(ctx, timeoutKey{}, timeout{full: p.Timeout, clock: c})
}

// tally brings waited up to date. c.mu must be held.
func (c *clock) tally() {
	now := time.Now()
	if len(c.running) > 0 {
		c.waited += now.Sub(c.tallied)
	}
	c.tallied = now
}

// Forfeit notes that the wait needs peers by which the command's patience is spent. What has come meanwhile then
// earns no time: all the waits go on the clock, and this one has what that leaves, or a moment.
func (p *Watchdog) Forfeit() {
	c := p.clock
	if c == nil || p.forfeited.Swap(true) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tally()
	c.setLocked(max(c.lost, min(c.waited, c.timeout+overrun-grace)))
	p.timer.Reset(min(max(c.timeout-c.lost, justNow), p.limit))
}
