package boat

import (
	"context"
	"time"

	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
)

// A sentOn ends an attempt whose station has found the boat a place at one that has less to do.
type sentOn member.ID

func (sentOn) Error() string { return "the station has sent the call on" }

// attemptOrMove is attempt, and another at the station to which that sends the boat on. It returns the last station
// tried. Only a call's first attempt can be sent on, so the boat never goes in circles.
func (c *call) attemptOrMove(ctx context.Context, station member.ID, resuming bool, advanced func()) (member.ID, exchange.Result, error) {
	result, err := c.attempt(ctx, station, resuming, advanced)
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
	result, err = c.attempt(ctx, station, resuming, advanced)
	return station, result, err
}
