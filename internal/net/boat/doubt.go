package boat

import (
	"time"

	"tidewater/internal/base/op"
)

// While stations are silent, each new try of an epoch moves for a moment, and then waits for them again. So a call stays
// while such work moves, as it may be about to settle, but gets no new timeout for it.

// doubtedNotices is how many notices of work that is in doubt count as one. A sound epoch sends them in two seconds.
const doubtedNotices = 5

// A doubt is what a call has heard since its timeout was last renewed.
type doubt struct {
	toldToWait bool
	notices    int
	repeated   time.Time     // when it last heard of work that is done again
	pace       time.Duration // the longest between two such notices
}

// noteWork takes a station's word that the call has moved, and reports whether that renews the timeout.
func (d *doubt) noteWork(wait *op.Watchdog, inDoubt bool) bool {
	if d.notices++; inDoubt && d.notices < doubtedNotices {
		wait.Linger(0)
		return false
	}
	wait.Advanced()
	*d = doubt{}
	return true
}

// noteRepeat takes its word that the second try of an epoch has moved, but has yet to pass the first.
func (d *doubt) noteRepeat(wait *op.Watchdog) {
	if !d.repeated.IsZero() {
		d.pace = max(d.pace, time.Since(d.repeated))
	}
	d.repeated = time.Now()
	wait.Linger(d.pace)
}
