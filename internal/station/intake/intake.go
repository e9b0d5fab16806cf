// Package intake is the state machine at which a station's calls wait, and which picks its sequencer.
//
// # Whom to follow
//
// The roster ranks the stations. On each stream that is opened to it, a station sends a heartbeat
// that names its sequencer. One that falls silent has failed, whether it has stopped, is
// cut off, or its disk hangs. A station puts itself forward once all of higher rank have failed.
// One whose disk is full or gives errors says so in its heartbeat, and then ranks after all that can write.
// So does one that is benched, and one that has kept a call waiting for too long (deposal.go).
// A large fleet gives up a silent sequencer once most stations doubt it (desertion.go).
//
// One rule then picks the sequencer from all that a station hears of, itself included: of those that don't rank
// last, if any, a firm one, or else the one of highest rank. A sequencer is firm while most stations follow it. So one that
// comes back follows its stand-in, until that hands back the lead between two large epochs. Each side
// of a split gets a sequencer of its own, and afterwards the larger side is not disturbed. If a station can't reach
// the sequencer that it has picked, it sends its offers through the station that named it, and takes no jobs.
//
// A follower keeps streams to all that rank above its sequencer. A sequencer keeps
// asking the first stations that don't follow it, which is how it learns of a rival.
//
// # Calls
//
// A call is an offer of runs that are on two disks, or of none. It waits here, and the
// sequencer has only a bounded share of each station's calls, so overload makes a queue and
// nothing worse. The sequencer answers an offer or returns it. A returned offer is made
// again after a pause, and all are made again to a new sequencer.
//
// An answer counts only if it names the call, and a call's number is never used twice.
// The vote that made its root fresh therefore began after the call did.
package intake

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

const (
	// laneBytes is about how much the offers of one lane take at the sequencer, over all stations.
	laneBytes = 64 << 20
	// fewEdits are those of the manual's small call.
	fewEdits = 1000
	// A returned offer waits firstPause, and then twice as long each time, up to longestPause.
	firstPause   = 250 * time.Millisecond
	longestPause = 4 * time.Second
	// Once the sequencer has kept it for hopeAfter in the large lane, the call counts as getting somewhere again.
	// A small epoch takes less than that, so a small call that is kept longer is only waiting behind others that fail.
	hopeAfter = 3 * time.Second
	// Calls are told that they are getting nowhere when there has been no sequencer for
	// vacancyTimeout, or no word from it for silenceTimeout.
	vacancyTimeout = 6 * time.Second
	silenceTimeout = 45 * time.Second
)

// An Intake is one station's calls.
type Intake struct {
	out *epoch.Outbox
	election

	calls     []*call          // oldest first
	withdrawn map[uint64]*call // whose offers the sequencer still has, and which count towards the station's share
	served    uint64           // tickets
	issued    uint64           // likewise, as far as this station has heard
	stuck     string           // why the sequencer's large lane is getting nowhere
	heard     epoch.Time
	patience
}

type state uint8

const (
	queued   state = iota // here
	offered               // at the sequencer
	answered              // its root is being checked
)

type call struct {
	whole   epoch.Offer // as it was submitted
	session int         // in which it was last answered
	offer   epoch.Offer
	bytes   int
	state   state
	ticket  uint64
	why     string // it was last returned
	pause   time.Duration
	retryAt epoch.Time
	told    epoch.Tell

	// Work that keeps ending in a return is no progress, so after two a try counts only once it has outlasted them.
	returns int
	turnAt  epoch.Time // when it was last offered, or seen to queue
	vain    time.Duration
}

// New returns an intake with no calls, which has yet to look for a sequencer.
func New(self member.ID, out *epoch.Outbox) *Intake {
	return &Intake{out: out, withdrawn: map[uint64]*call{}, election: election{self: self, out: out},
		patience: patience{waits: map[chunk.Hash]*wait{}}}
}

// Submit begins a call.
func (in *Intake) Submit(now epoch.Time, offer epoch.Offer) {
	if len(in.calls) == 0 {
		in.heard = now
	}
	offer.Station = in.self
	in.calls = append(in.calls, &call{whole: offer, offer: offer, bytes: sizeOf(offer), told: epoch.Tell{Call: offer.Call}})
}

// sizeOf estimates the memory that an offer takes.
func sizeOf(o epoch.Offer) int {
	size := 1 << 10
	if o.Held { // for its rows' sample and cover, once they are sorted
		size += int(o.Edits() / 8)
	}
	for _, r := range o.Runs {
		size += r.Size()
	}
	return size + o.InlineBytes()
}

// Withdraw ends a call.
func (in *Intake) Withdraw(e epoch.Withdraw) {
	if c := in.find(e.Call, offered); c != nil {
		in.withdrawn[e.Call] = c
	} else if c := in.find(e.Call, answered); c != nil && !e.GaveUp {
		in.noteServed(c)
	}
	in.calls = slices.DeleteFunc(in.calls, func(c *call) bool { return c.offer.Call == e.Call })
}

// find returns a call, if it is in the given state.
func (in *Intake) find(number uint64, s state) *call {
	if i := slices.IndexFunc(in.calls, func(c *call) bool { return c.offer.Call == number && c.state == s }); i >= 0 {
		return in.calls[i]
	}
	return nil
}

// Unmet has a call offered again, as its root lacked something.
func (in *Intake) Unmet(now epoch.Time, e epoch.Unmet) {
	if c := in.find(e.Call, answered); c != nil {
		if e.RunsHeld {
			in.waitOf(now, c).depends = true
		}
		c.bring(!e.RunsHeld || c.session != in.session)
		c.putBack(now, e.Why, nil)
	}
}

// bring says whether the call is offered with its runs. Only the sequencer that has settled them can do without.
func (c *call) bring(runs bool) {
	if c.offer = c.whole; !runs {
		c.offer = epoch.Offer{Station: c.whole.Station, Call: c.whole.Call, Nonce: c.whole.Nonce, Casual: c.whole.Casual}
	}
	c.bytes = sizeOf(c.offer)
}

func (c *call) putBack(now epoch.Time, why string, waitsFor []member.ID) {
	c.pause = min(max(2*c.pause, firstPause), longestPause)
	c.state, c.ticket, c.retryAt, c.why, c.offer.WaitsFor = queued, 0, now+c.pause, cmp.Or(why, c.why), waitsFor
}

// Got takes a message from the sequencer that the station follows.
func (in *Intake) Got(now epoch.Time, m epoch.Down) {
	switch in.heard, in.mute = now, false; {
	case m.Queue != nil:
		in.served, in.issued, in.stuck = max(in.served, m.Queue.Served), max(in.issued, m.Queue.Ticket), m.Queue.Stuck
		if c := in.find(m.Queue.Call, offered); c != nil && m.Queue.Ticket > 0 {
			c.ticket = m.Queue.Ticket
		}
	case m.Returned != nil:
		delete(in.withdrawn, m.Returned.Call)
		if c := in.find(m.Returned.Call, offered); c != nil {
			c.returns, c.vain = c.returns+1, max(c.vain, now-c.turnAt)
			in.noteReturned(now, c)
			c.putBack(now, m.Returned.Why, m.Returned.WaitsFor)
		}
	case m.Moved != nil:
		for _, c := range in.calls {
			repeats := c.returns >= 2 && c.told.Place == 0 && now-c.turnAt <= c.vain
			moved, again := c.isIn(*m.Moved), c.isIn(epoch.Lanes{Small: m.Moved.SmallAgain, Large: m.Moved.LargeAgain})
			if (moved || again) && c.state != answered && c.told.Waiting == "" && !repeats {
				in.out.Do(epoch.Advanced{Call: c.offer.Call, Again: !moved})
			}
		}
	case m.Answer != nil:
		for _, settled := range m.Answer.Calls {
			delete(in.withdrawn, settled.Call)
			if c := in.find(settled.Call, offered); c != nil {
				c.state, c.session = answered, in.session
				in.out.Do(epoch.Finish{Settled: settled, Answer: m.Answer, Sequencer: in.leader})
			}
		}
	}
}

// Restart has all offers made again, as the stream to the sequencer is new or gone.
func (in *Intake) Restart(now epoch.Time) {
	in.heard, in.served, in.issued, in.stuck = now, 0, 0, ""
	in.mute, in.followedAt = true, now
	clear(in.withdrawn)
	for _, c := range in.calls {
		if c.bring(true); c.state == offered {
			c.state, c.ticket = queued, 0
		}
	}
}

// Advance makes the offers for which there is room, and tells the calls how they are doing.
func (in *Intake) Advance(now epoch.Time) {
	in.countWaits(now)
	var out, behind [3]int // by lane: the bytes at the sequencer, and the calls that wait for room
	for _, c := range in.calls {
		if c.state == offered {
			out[c.lane()] += c.bytes
		}
	}
	for _, c := range in.withdrawn {
		out[c.lane()] += c.bytes
	}
	if out == [3]int{} && !in.leader.IsZero() {
		in.heard = now // it owes this station nothing
	}
	for _, c := range in.calls {
		if c.state == offered && c.ticket > 0 && now-c.retryAt > hopeAfter {
			c.why = ""
		}
		tell, lane := epoch.Tell{Call: c.offer.Call, Waiting: cmp.Or(c.why, in.trouble(now))}, c.lane()
		if c.state != answered && c.isLarge() {
			tell.Waiting = cmp.Or(tell.Waiting, in.stuck)
		}
		switch {
		case c.state == offered && c.ticket > in.served:
			tell.Place, c.turnAt = int(c.ticket-in.served), now
		case c.state != queued || now < c.retryAt || in.leader.IsZero():
		case behind[lane] == 0 && (out[lane] == 0 || out[lane]+c.bytes <= laneBytes/max(in.stations, 1)):
			c.state, c.turnAt, out[lane] = offered, now, out[lane]+c.bytes
			in.out.Do(epoch.SendUp{To: in.leader, Up: epoch.Up{Offer: new(c.offer)}})
		default:
			if behind[lane]++; c.offer.Held {
				tell.Place = int(max(in.issued, in.served)-in.served) + behind[lane]
			}
		}
		if tell != c.told {
			c.told = tell
			in.out.Do(tell)
		}
	}
}

func (c *call) isIn(lanes epoch.Lanes) bool {
	if c.isLarge() {
		return lanes.Large
	}
	return lanes.Small
}

// isLarge reports whether the call is for the sequencer's large lane, or has been moved there.
func (c *call) isLarge() bool { return c.ticket > 0 || c.offer.Held }

// lane keeps small calls from waiting here for middling ones, which they can overtake in the sequencer's small lane.
func (c *call) lane() int {
	if c.offer.Held {
		return 2
	} else if c.offer.Edits() > fewEdits {
		return 1
	}
	return 0
}

// trouble says why no call is getting anywhere, if that is so.
func (in *Intake) trouble(now epoch.Time) string {
	if in.Stalled() && now-in.heard > vacancyTimeout {
		return "this station's disk does not respond"
	} else if in.leader.IsZero() && now-in.heard > vacancyTimeout {
		return "this station can't reach the one that orders the settling"
	} else if now-in.heard > silenceTimeout {
		return "station " + in.sequencer.String() + ", which orders the settling, is getting nowhere"
	}
	return ""
}
