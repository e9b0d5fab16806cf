package partner

import "tidewater/internal/station/epoch"

// A sequencer can say what it likes of its progress, but can't make up the work of the other side.
// So the partner's heartbeats say which epochs that is at, and stations with long waits go by them.

// allowance is how many times as long as this side has worked on an epoch the sequencer may take to publish it.
// Its own side may be the slower, and the rebase, the vote and the copies are yet to come.
const allowance = 5

// noteWorked is called at each tick at which a flight has moved.
func (f *flight) noteWorked(now epoch.Time) {
	f.allowedTo = max(f.allowedTo, now) + allowance*epoch.TickInterval
}

// InHand returns the oldest epoch of a lane that is within its allowance, if there is one.
func (p *Partner) InHand(now epoch.Time, large bool) epoch.InHand {
	if f := p.find(func(f *flight) bool { return f.Large == large && now < f.allowedTo }); f != nil {
		return epoch.InHand{Try: f.number, Calls: f.calls}
	}
	return epoch.InHand{}
}
