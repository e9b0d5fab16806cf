package link

import (
	"sync"
	"time"

	"tidewater/internal/net/member"
)

const (
	tick      = 240 * time.Millisecond
	pingTicks = int(time.Second / tick)
	// Stations of a large fleet wait longer, or each would ping the sequencer just before its heartbeat came.
	slackPingTicks = 3 * pingTicks

	// How long total silence may last, the second before the first ping included.
	shoreTimeout = 4500 * time.Millisecond
	seaTimeout   = 10 * time.Second

	// parkedPing is how often a connection is checked whose streams are all parked: 21 kB an hour.
	// It also keeps a carrier's NAT mapping alive. The end that was dialled waits a little longer, so that only one pings.
	parkedPing = 50 * time.Second
)

// A watch notices that the other end of a connection is dead. It runs only
// while streams are open or an answer is owed, so idle connections cost nothing.
//
// Any byte is a sign of life, so a slow connection that moves is never given up.
// Silence is counted in ticks and not by the clock, so that a process which was
// itself paused or starved doesn't blame its peers.
type watch struct {
	conn    *conn
	timeout time.Duration

	mu              sync.Mutex
	streams, parked int
	began           int64 // the bytes received when there were last no streams
	bulk            int   // of those streams
	timer           *time.Timer
	ticking         bool
	due             time.Time // the next tick, before it is put on the beat
	asked           time.Time // an answer is owed since then,
	mark            int64     // as long as the bytes received are still this many
	pinged          bool      // since then

	received, sent int64  // as of the last tick
	arrived        uint64 // by the kernel's count, as of the last silent tick
	startup        startupCheck
	headroom       headroomCheck
	silent, mute   int // ticks with nothing received, and with nothing sent
}

// begin notes a new stream, and returns the function that notes its end.
func (w *watch) begin(m Method) (end func()) {
	count := &w.streams
	if m.silent {
		count = new(int)
	} else if m.Parked {
		count = &w.parked
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.streams == 0 {
		w.began = w.conn.line.received.Load()
	}
	*count++
	if m.Bulk {
		w.bulk++
	}
	if w.conn.client != nil {
		w.expect() // even if the caller gives up sooner than the watch would
	}
	w.start()
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if *count--; m.Bulk {
			w.bulk--
		}
	}
}

// isBusy reports whether any stream is open that is not parked.
func (w *watch) isBusy() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.streams > 0
}

// isInMidTransfer reports whether something has come since those began. Otherwise they may have gone into a connection
// that had died long before.
func (w *watch) isInMidTransfer() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.streams > 0 && (w.conn.line.received.Load() > w.began || time.Since(w.conn.line.born) < staleAfter)
}

func (w *watch) carriesBulk() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.bulk > 0
}

// probe asks for a sign of life now.
func (w *watch) probe() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ping()
	w.start()
}

// press pings if an answer is owed, and no ping has asked for it yet.
func (w *watch) press() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.owed() && !w.pinged {
		w.ping()
	}
}

// waited is how long an answer has been owed.
func (w *watch) waited() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.owed() {
		return 0
	}
	return time.Since(w.asked)
}

func (w *watch) owed() bool { return w.conn.line.received.Load() == w.mark }

func (w *watch) expect() {
	if received := w.conn.line.received.Load(); received != w.mark {
		w.asked, w.mark, w.pinged = time.Now(), received, false
	}
}

func (w *watch) ping() {
	w.expect()
	w.mute, w.pinged = 0, true
	w.conn.out.ping()
}

func (w *watch) start() {
	if w.ticking || w.conn.peer.ID == w.conn.node.self.ID() {
		return
	}
	w.ticking, w.silent, w.mute = true, 0, 0
	w.received, w.sent = w.conn.line.received.Load(), w.conn.line.sent.Load()
	if w.due = time.Now().Add(tick); w.timer == nil {
		w.timer = time.AfterFunc(tick, w.wake)
	} else {
		w.timer.Reset(tick)
	}
}

// untilTick returns the wait for the next tick. Two stations' streams stand for hours, so their ticks are on the beat.
// Each makes up for how early the last was, but not for how late.
func (w *watch) untilTick() time.Duration {
	if w.timeout != shoreTimeout {
		return tick
	}
	now := time.Now()
	wait := tick + max(w.due.Sub(now), 0)
	w.due = now.Add(wait)
	return w.conn.node.OnBeat(wait)
}

func (w *watch) wake() {
	if w.conn.ctx.Err() == nil && !w.check() {
		w.conn.drop(errSilent)
	}
}

// check does what is due, and reports whether the peer may still be alive.
func (w *watch) check() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.streams == 0 && !w.owed() {
		w.rest()
		return true
	}
	w.count()
	c := w.conn
	if silence := time.Duration(w.silent) * tick; silence >= w.timeout && silence >= max(w.timeout+w.slack(), c.patience()) {
		return false
	} else if c.mender != nil && silence >= c.staleAfter() {
		c.mender.mend()
	}
	// A receiver that has nothing to say pings too: the sender's own pings may be
	// stuck behind its data.
	due := func(ticks int) bool { return w.silent > 0 && w.silent%ticks == 0 || w.mute >= ticks }
	if due(max(pingTicks, int(pingLags*c.lag()/tick))) && (due(slackPingTicks) || w.slack() == 0) {
		w.ping()
	}
	w.timer.Reset(w.untilTick())
	return true
}

// slack is what two stations of a large fleet allow each other beyond the usual timeout.
func (w *watch) slack() time.Duration {
	if w.timeout != shoreTimeout {
		return 0
	}
	return member.Slack(len(w.conn.node.rosters.Roster().Stations()))
}

func (w *watch) rest() {
	w.ticking = false
	if w.parked == 0 {
		return
	}
	wait := parkedPing - w.conn.line.quiet()
	if w.conn.client == nil {
		wait += parkedPing / 10
	}
	if wait > 0 {
		w.timer.Reset(wait)
	} else {
		w.ping()
		w.start()
	}
}

// count updates the measures of silence by one tick.
func (w *watch) count() {
	received, sent, l := w.conn.line.received.Load(), w.conn.line.sent.Load(), w.conn.socket()
	w.silent, w.mute = w.silent+1, w.mute+1
	if received != w.received {
		w.silent = 0
	} else if l != nil && w.silent > 1 { // one such tick lies between any two pulses
		// HTTP/2 may not be reading, because it is waiting to write.
		before := w.arrived
		if w.arrived = bytesArrived(l.tcp); w.arrived != before && w.silent > 2 {
			w.silent = 1
		}
	}
	if sent != w.sent {
		w.mute = 0
	}
	if l != nil {
		l.pace(sent - w.sent)
		if w.timeout == seaTimeout { // on a connection that crawls, writers are blocked for seconds
			w.startup.review(l.tcp)
		} else if w.timeout == shoreTimeout && sent != w.sent {
			w.headroom.review(l.tcp)
		}
	}
	w.received, w.sent = received, sent
}
