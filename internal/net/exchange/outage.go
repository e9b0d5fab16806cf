package exchange

import (
	"slices"
	"time"

	"tidewater/internal/net/member"
)

// A boat can be asked only through the station that it attends. If that falls silent, the boat is still in port, and has
// denied nothing. So no search concludes that nobody has a root until the boat has had time to attend another station.
// A station that refuses connections has reset its boats' too.

// reattendTime is time enough for an idle boat to ping its station, give it up, and attend the next.
const reattendTime = time.Minute

// An outage is a time in which a peer has not answered.
type outage struct {
	began, seen time.Time
	silent      time.Time // when it last let a question to many go unanswered
}

func (o outage) prolonged() outage {
	if time.Since(o.seen) > reattendTime {
		o.began = time.Now()
	}
	o.seen = time.Now()
	return o
}

// noteAsked notes whether a peer has kept silent at a question to many.
func (h *Health) noteAsked(id member.ID, silent bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if o := h.outages[id].prolonged(); silent {
		o.silent = o.seen
		h.outages[id] = o
	} else {
		delete(h.outages, id)
	}
}

// mayHideBoats reports whether a station has kept silent since then, and may still be attended.
func (x *Exchange) mayHideBoats(since time.Time) bool {
	stations, h := x.Rosters.Roster().Stations(), x.Health
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(stations, func(s member.Entry) bool {
		o := h.outages[s.ID]
		return o.silent.After(since) && time.Since(o.began) < reattendTime
	})
}
