package main

import (
	"slices"
	"time"

	"tidewater/internal/net/member"
)

const (
	// silenceTimeout is how long a stream may be silent before its end gives it up, as in package link.
	silenceTimeout = 4500 * time.Millisecond
	resendInterval = 300 * time.Millisecond
)

// noise is the chance that each message between two stations goes wrong.
type noise struct {
	lost, late, repeated float64
	failed               float64 // and that an action fails on its own station
}

// A cut loses all that some stations send to some others.
type cut struct{ from, to []*station }

func (w *world) reaches(from, to *station) bool {
	return from == to || !slices.ContainsFunc(w.cuts, func(c *cut) bool { return slices.Contains(c.from, from) && slices.Contains(c.to, to) })
}

func (w *world) roundTrip(a, b *station) time.Duration {
	if a == b {
		return 100 * time.Microsecond
	}
	h := hashOf("distance", w.seed, uint64(min(a.number, b.number)), uint64(max(a.number, b.number)))
	return w.costs.leastRoundTrip + time.Duration(h%uint64(w.costs.mostRoundTrip-w.costs.leastRoundTrip+1))
}

// An end is one side of a stream. A stream delivers messages in order, and holds them while
// the network is cut. Each end finds out for itself that it has broken, and may do so late.
// The messages of different streams overtake each other freely.
type end struct {
	at    *station
	p     *process // nil until the stream is accepted
	far   *end
	open  bool
	heard time.Duration
	broke func()

	queue         []message     // that it has sent
	sending, free time.Duration // since and until when
	rate          int           // in bytes a second
	conveying     bool          // its core is at work on the next message
	stalled       bool          // a message was lost, so no later one arrives
}

type message struct {
	due     time.Duration
	deliver func()
}

// dial opens a stream. If it arrives, accept gets the far end.
func (p *process) dial(to *station, accept func(far *end), broke func()) *end {
	e := &end{at: p.station, p: p, open: true, heard: p.w.now, broke: broke}
	e.far = &end{at: to, far: e, broke: func() {}}
	p.ends = append(p.ends, e)
	e.post(0, 0, func() { accept(e.far) })
	return e
}

// send has the far process run deliver, unless its end has closed by then.
func (e *end) send(bytes int, deliver func()) {
	w, late := e.at.w, time.Duration(0)
	if !e.open {
		return
	}
	if e.at != e.far.at {
		switch {
		case w.chance(w.noise.lost):
			w.counts["message lost"]++
			e.post(0, 0, nil)
		case w.chance(w.noise.late):
			w.counts["message late"]++
			late = w.between(0, pick(w.dice, 300*time.Millisecond, 2*time.Second, 12*time.Second))
		case w.chance(w.noise.repeated):
			w.counts["message repeated"]++
			e.post(bytes, 0, deliver)
		}
	}
	e.post(bytes, late, deliver)
}

func (e *end) post(bytes int, late time.Duration, deliver func()) {
	w := e.at.w
	if e.free <= w.now {
		e.sending, e.free = w.now, w.now
	}
	if e.at != e.far.at {
		e.rate = e.speed()
		e.free += timeFor(bytes+w.costs.messageBytes, e.rate)
	}
	way := w.roundTrip(e.at, e.far.at) / 2
	if e.queue = append(e.queue, message{e.free + w.between(way, way+way/8) + late, deliver}); len(e.queue) == 1 {
		w.after(e.queue[0].due-w.now, e.carry)
	}
}

// carry delivers the first message of the queue, or tries again later.
func (e *end) carry() {
	w, far, m := e.at.w, e.far, e.queue[0]
	back := w.reaches(far.at, e.at)
	switch {
	case e.stalled:
	case m.deliver == nil:
		if e.stalled = true; w.chance(0.5) { // a reset, which only one end gets
			victim := pick(w.dice, e, far)
			w.after(w.between(0, time.Second), victim.reset)
		}
	case !w.reaches(e.at, far.at) || far.at.off || far.p == nil && !back:
		if e.stalled = !e.open && w.now-m.due > silenceTimeout; !e.stalled {
			w.after(resendInterval, e.carry)
			return
		}
	case far.at.process == nil || far.p == nil && far.at.hiddenFrom(e.at) || far.p != nil && far.p.dead:
		if e.stalled = true; back {
			w.after(w.roundTrip(e.at, far.at)/2, e.reset)
		}
	default:
		if far.p == nil {
			far.p, far.open, far.heard = far.at.process, true, w.now
			far.p.ends = append(far.p.ends, far)
		}
		far.p.do(func() {
			if far.open {
				m.deliver()
			}
		})
	}
	if e.queue = e.queue[1:]; len(e.queue) > 0 {
		w.after(max(e.queue[0].due-w.now, 0), e.carry)
	}
}

// close tells the far end, after all that was sent.
func (e *end) close() {
	if e.open {
		e.open = false
		e.post(0, 0, e.far.fail)
	}
}

func (e *end) reset() {
	if e.p != nil {
		e.p.do(e.fail)
	}
}

func (e *end) fail() {
	if e.open {
		e.open = false
		e.broke()
	}
}

// watchStreams stands for the pings on each stream.
func (p *process) watchStreams() {
	p.ends = slices.DeleteFunc(p.ends, func(e *end) bool { return !e.open })
	for _, e := range slices.Clone(p.ends) {
		if far := e.far; far.open && !far.stalled && far.p.running() && p.w.reaches(far.at, e.at) {
			e.heard = p.w.now
		} else if e.open && p.w.now-e.heard > silenceTimeout+member.Slack(len(p.roster.ids)) {
			e.close()
			e.broke()
		}
	}
}

// convey runs send once this end's core has packed so many bytes, as work of the kind that x is. The far core pays as much.
// The stream shows meanwhile that it is alive.
func (e *end) convey(bytes int, x *work, moved, send func()) {
	cost := times(bytes, e.at.w.costs.byteTime)
	if cost == 0 || e.at == e.far.at {
		send()
		return
	}
	x.left, x.dropped = cost, new(bool)
	x.done = func() {
		e.conveying, e.far.p.core.owed = false, e.far.p.core.owed+cost
		send()
	}
	x.moved = func() {
		*x.dropped = !e.open
		e.far.p.do(moved)
	}
	e.conveying = true
	e.p.compute(x)
}

// A reply ends a request: the process that asked runs then.
type reply func(bytes int, then func())

// request has another station serve something. Either its reply is run, or failed is.
// The timeout is on top of the time that so many bytes take.
func (p *process) request(to *station, bytes int, timeout time.Duration, serve func(q *process, r reply), failed func()) {
	e := p.dial(to, func(*end) {}, failed)
	e.send(bytes, func() {
		serve(e.far.p, func(bytes int, then func()) {
			e.far.convey(bytes, &work{large: true}, func() {}, func() {
				e.far.send(bytes, func() {
					e.close()
					then()
				})
			})
		})
	})
	var watch func()
	watch = func() {
		if busy := max(e.free, e.far.free) + timeout - p.w.now; e.open && busy > 0 {
			p.after(busy, watch)
		} else if e.open && e.far.conveying && e.far.p.running() {
			p.after(timeout, watch)
		} else if e.open {
			e.close()
			failed()
		}
	}
	watch()
}

// inReach reports whether a request to a station would get an answer now.
func (p *process) inReach(st *station) bool {
	return st.process.running() && !st.hiddenFrom(p.station) && p.w.reaches(p.station, st) && p.w.reaches(st, p.station)
}
