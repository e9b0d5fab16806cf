package boat

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// A sentOn ends an attempt whose station has found the boat a place at one that has less to do.
type sentOn member.ID

func (sentOn) Error() string { return "the station has sent the call on" }

// attemptOrMove is attempt, and another at the station to which that sends the boat on. It returns the last station
// tried. Only a call's first attempt can be sent on, so the boat never goes in circles.
func (c *call) attemptOrMove(ctx context.Context, station member.ID, resuming bool, wait *op.Watchdog) (member.ID, exchange.Result, error) {
	if c.hello.Movable && c.X.Node.Lag() == 0 {
		defer c.dialAhead(ctx, station)()
	}
	result, err := c.attempt(ctx, station, resuming, wait)
	c.hello.Movable = false
	other, sent := err.(sentOn)
	if !sent {
		return station, result, err
	}
	// A station that takes longer to dial is too far away, or can't be reached from where the boat is.
	briefly, cancel := context.WithTimeout(ctx, time.Second+4*c.X.Node.RTT(station))
	defer cancel()
	moved, err := c.X.Node.Nearest(briefly, func(id member.ID) bool { return id != member.ID(other) })
	if resuming = err != nil; !resuming {
		station = moved
	}
	result, err = c.attempt(ctx, station, resuming, wait)
	return station, result, err
}

// dialledAhead is enough for nine moves in ten while up to half of the stations are busy. Each costs the boat about 3 KB.
const dialledAhead = 3

// dialAhead connects to the stations to which the call is likeliest to be sent on, until stop is called.
func (c *call) dialAhead(ctx context.Context, station member.ID) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	roster := c.X.Rosters.Roster()
	unfit := func(id member.ID) bool { return id == roster.Succession()[0] || c.X.Health.Down(id) }
	var dialling sync.WaitGroup
	for _, id := range exchange.Alternatives(roster, c.X.Self.ID(), station, dialledAhead, unfit) {
		dialling.Go(func() { _, _ = c.X.Node.Connect(ctx, link.Target{ID: id}) }) // a move dials again
	}
	return func() { cancel(); dialling.Wait() }
}
