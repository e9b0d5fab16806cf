package transfer

import (
	"sync"
	"time"

	"tidewater/internal/base/op"
)

// Connections between stations open each burst at several times the rate that they have carried, and know nothing of each other. An epoch's
// rows come no faster than they are packed, but bundles that are sealed already would overflow the link's queue, and rows
// would be lost with them. So a station sends all its background copies at one rate, which it learns from what TCP sends again.

const (
	// firstRate is in bytes a second, for each processor. The rate never falls below busyRate for one.
	firstRate = 16 << 20
	// judgedBytes is the least that is sent between two changes of the rate.
	judgedBytes = 4 << 20
	// A long link may lose one byte in naturalLoss of itself. More shows that a queue has overflowed.
	naturalLoss = 33
)

// An outflow is that rate. The zero value is ready.
type outflow struct {
	mu           sync.Mutex
	free         time.Time // when the bytes so far have had their time
	rate         int64
	sent, resent int64 // since the last judgement
	held         bool  // the rate has held a copy back since then
	overflowed   bool  // ever
	justLowered  bool  // so TCP may still be making up for the rate before
}

// turn takes what TCP has sent since the last call, and returns how long some more bytes must wait.
func (o *outflow) turn(bytes int, sent, resent int64) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.rate == 0 {
		o.rate = int64(op.Workers()) * firstRate
	}
	if o.sent, o.resent = o.sent+sent, o.resent+resent; o.sent >= max(judgedBytes, o.rate/4) {
		o.judge()
	}
	wait := max(time.Until(o.free), 0)
	o.free = time.Now().Add(wait + time.Duration(bytes)*time.Second/time.Duration(o.rate))
	o.held = o.held || wait > 0
	return wait
}

func (o *outflow) judge() {
	lossy := o.resent > o.sent/naturalLoss
	switch {
	case o.justLowered:
	case lossy:
		o.rate, o.overflowed = max(o.rate-o.rate/5, busyRate), true
	case o.held && o.overflowed:
		o.rate += o.rate / 32
	case o.held:
		o.rate += o.rate / 4
	}
	o.sent, o.resent, o.held, o.justLowered = 0, 0, false, lossy && !o.justLowered
}
