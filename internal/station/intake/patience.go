package intake

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// All that a sequencer says of its progress may be a lie. What it can't fake is a call that ends well. So a station
// counts how long each of its calls has waited, since one that was ahead of it ended well, and on whom.
// Time for which the other side's lead vouches doesn't count (queue.go). What is left may still be an honest sequencer
// with data out of reach. No station can tell, so it has another try once, and then has far more patience with the same commits.

const (
	// smallPatience outlasts a small epoch in which a job hangs and is done again. A large fleet adds its slack.
	smallPatience = 30 * time.Second
	// largePatience outlasts the two large epochs that a call in a burst may wait for. A call that is rightly returned
	// gets it too, as the next sequencer would have to find out again which calls need what is out of reach.
	largePatience = 3 * time.Minute
	// mutePatience is for a sequencer that has not even answered the station's hello.
	mutePatience = 6 * time.Second
	// patienceGrowth is the factor after each deposal for the same commits, and at a station that is slow itself.
	patienceGrowth = 8
	// A wait is forgotten when its commits have not been offered for waitMemory.
	waitMemory = time.Hour
	// countInterval is how often the waits are counted. A gap of over longestCount was a pause of this station's own.
	countInterval = 250 * time.Millisecond
	longestCount  = time.Second
)

type patience struct {
	waits      map[chunk.Hash]*wait // by key, as boats and the inbox make new calls for the same commits
	countedAt  epoch.Time
	blamed     member.ID // then
	forgiven   member.ID
	mute       bool       // the leader has sent only heartbeats
	followedAt epoch.Time // since when
	unreached  []member.ID
	parted     bool // the station has sealed roots of which neither holds the other
}

type wait struct {
	on        map[member.ID]time.Duration
	factor    time.Duration
	long      bool      // it has been large, or rightly returned
	depends   bool      // it needs commits that it didn't bring, which may be in the large lane
	passed    passed    // since the count began
	returner  member.ID // the first sequencer that returned it
	countedAt epoch.Time
}

// SetUnreached lists the stations that don't answer this one.
func (in *Intake) SetUnreached(ids []member.ID) { in.unreached = ids }

// SetHeads says how many heads the station has.
func (in *Intake) SetHeads(n int) { in.parted = n > 1 }

// noteReturned takes the sequencer's word that a call can't be settled. A liar can say that of any call, so it needs backing:
// another sequencer has said so too, this station misses enough others for some data to be out of reach, or it has a
// root that must be merged first, as the call's parents may be in that.
func (in *Intake) noteReturned(now epoch.Time, c *call) {
	w, missed := in.waitOf(now, c), len(in.unreached)
	if slices.Contains(in.unreached, in.sequencer) { // that is its own doing
		missed--
	}
	w.returner = cmp.Or(w.returner, in.sequencer)
	w.long = w.long || w.returner != in.sequencer || missed >= in.copies || in.parted
}

func (in *Intake) waitOf(now epoch.Time, c *call) *wait {
	if in.waits[c.key()] == nil {
		in.waits[c.key()] = &wait{on: map[member.ID]time.Duration{}, factor: 1, countedAt: now}
	}
	return in.waits[c.key()]
}

// key names a call's first run. All calls without commits are alike.
func (c *call) key() (first chunk.Hash) {
	if len(c.whole.Runs) > 0 {
		first = c.whole.Runs[0].Hash
	}
	return first
}

// noteServed starts the count again for the calls behind one that has ended well.
func (in *Intake) noteServed(served *call) {
	delete(in.waits, served.key())
	behind := false
	for _, c := range in.calls {
		if w := in.waits[c.key()]; w != nil && behind && c.isLarge() == served.isLarge() {
			clear(w.on)
			w.passed = passed{}
		}
		behind = behind || c == served
	}
}

// countWaits deposes the station that the calls depend on, once one of them has waited on it for too long.
func (in *Intake) countWaits(now epoch.Time) {
	passed := min(now-in.countedAt, longestCount)
	if passed < countInterval && in.awaited == in.blamed {
		return
	}
	blamed, interrupted := in.awaited, in.interrupted()
	in.countedAt, in.blamed, in.impatient = now, blamed, false
	maps.DeleteFunc(in.waits, func(_ chunk.Hash, w *wait) bool { return now-w.countedAt > waitMemory })
	in.forgive()
	if blamed.IsZero() || blamed == in.self || in.Deposed(blamed) || in.Stalled() {
		return
	}
	overdue := false
	for _, c := range in.calls {
		w := in.waitOf(now, c)
		excused := in.isExcused(w)
		if w.countedAt < now && !excused {
			w.on[blamed] += passed
		}
		w.countedAt, w.on[blamed] = now, w.on[blamed]+w.on[interrupted]
		delete(w.on, interrupted)
		w.long = w.long || c.isLarge()
		waited, limit := w.on[blamed]/w.factor, in.patienceFor(now, w)
		overdue, in.impatient = overdue || waited >= limit && !excused, in.impatient || 2*waited >= limit
	}
	if overdue && now-in.deposedAt >= in.gap(now) {
		in.depose(now, blamed, in.self, math.MaxInt64)
		in.noteDeposed()
	}
}

// forgive ends the counts against a station that has just been deposed, or it would be again as soon as it led.
func (in *Intake) forgive() {
	if in.forgiven == in.deposed {
		return
	}
	in.forgiven = in.deposed
	for _, w := range in.waits {
		delete(w.on, in.deposed)
		w.passed = passed{}
	}
}

// interrupted returns the station that was blamed until now, if one of higher rank has taken over while it was well.
// The wait is then that one's fault, or it could keep anything from ending by leading for a moment now and then.
func (in *Intake) interrupted() member.ID {
	was, is := in.peers[in.blamed], in.peers[in.awaited]
	if was != nil && is != nil && is.rank < was.rank && !in.standsAside(was) {
		return was.id
	}
	return member.ID{}
}

func (in *Intake) patienceFor(now epoch.Time, w *wait) time.Duration {
	limit, slack := smallPatience, member.Slack(in.stations)
	if followed, _ := in.Following(); !followed.IsZero() && in.mute && now-in.followedAt >= mutePatience+slack {
		limit = mutePatience
	} else if w.long {
		limit = largePatience
	}
	if in.unfit {
		limit *= patienceGrowth
	}
	return limit + slack
}

// noteDeposed gives the calls that are waiting more patience. The next sequencer is another chance for all of them.
func (in *Intake) noteDeposed() {
	for _, w := range in.waits {
		if w.countedAt == in.countedAt {
			w.factor = min(w.factor*patienceGrowth, math.MaxInt32)
			clear(w.on)
		}
	}
}
