package intake

import (
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

const (
	// redialPause is the time between a broken stream and the next to the same station.
	redialPause = 500 * time.Millisecond
	// heartbeatTimeout is how long a stream may last without a heartbeat. Each needs a
	// write to disk, as a ballot does, and a disk that is slower than this would fail every vote.
	heartbeatTimeout = 8 * time.Second
	// A station that has no way to a sequencer asks one more of the others after each widenInterval.
	widenInterval = 2 * time.Second
)

// A Candidate is this station's own sequencer.
type Candidate interface {
	// Attached reports whether a station follows it.
	Attached(member.ID) bool
	// Firm reports whether it should keep the lead for now, even if a station of higher rank answers.
	Firm() bool
}

// An election is a station's streams to those that might be its sequencer, or know who is.
type election struct {
	self     member.ID
	out      *epoch.Outbox
	line     []*peer // in order of rank, with this station
	peers    map[member.ID]*peer
	asked    []*peer // those with a stream, or waiting to be dialled again
	stations int
	copies   int  // of each segment
	unfit    bool // this station can't write

	sequencer member.ID // zero while there is no way to one
	leader    member.ID // which gets the offers: the sequencer, or a station that relays them
	session   int       // counts the streams on which a leader has been followed
	leading   bool
	ledAt     epoch.Time // when it last had a leader, or began to look for one
	partner   member.ID  // that leads the side which the sequencer is not on
	itsSide   bool       // this station is on that
	impatient bool       // a call has used half its patience
	awaited   member.ID  // the station that is to blame if calls don't end
	desertion
	deposal
}

type peer struct {
	id      member.ID
	rank    int
	open    bool // there is a stream
	since   epoch.Time
	heard   epoch.Time // its last heartbeat or work, or else the dial
	alive   epoch.Time // its last message of any kind
	greeted bool       // it has sent one on this stream
	first   epoch.Time // when
	says    epoch.Heartbeat
	failed  bool // the last stream broke, and no later one has been greeted and then heard again

	retellAt epoch.Time // when it is next told of a deposal
}

// standsAside reports whether stations of lower rank needn't wait for this one to lead.
func (e *election) standsAside(p *peer) bool { return p.failed || e.ranksLast(p) }

// ranksLast reports whether a station should lead only if no other can.
func (e *election) ranksLast(p *peer) bool {
	if p.id == e.self {
		return e.Unfit()
	}
	return p.says.Unfit || e.Deposed(p.id)
}

// Unfit reports the same of this station.
func (e *election) Unfit() bool { return e.unfit || e.Deposed(e.self) }

// SetUnfit says whether this station's disk refuses writes, or it is benched.
func (e *election) SetUnfit(unfit bool) { e.unfit = unfit }

// Leader returns the station that gets the offers, or zero, and a number that changes whenever they must be made again.
func (e *election) Leader() (id member.ID, session int) { return e.leader, e.session }

// SetPartner names the partner, or none, and says whether it leads this station's side.
func (e *election) SetPartner(id member.ID, itsSide bool) { e.partner, e.itsSide = id, itsSide }

// Dialled returns when the stream to a station was opened, if there is one.
func (e *election) Dialled(id member.ID) (at epoch.Time, open bool) {
	if p := e.peers[id]; p != nil && p.open {
		return p.since, true
	}
	return 0, false
}

// Sequencer returns the sequencer, or zero. It is the leader, unless that is only a relay.
func (e *election) Sequencer() member.ID { return e.sequencer }

// Following returns the sequencer and whether that is firm, if this station has a stream of its own to it.
func (e *election) Following() (id member.ID, firm bool) {
	if e.leader.IsZero() || e.leader != e.sequencer {
		return member.ID{}, false
	}
	return e.leader, e.peers[e.leader].says.Firm
}

// Leading reports whether this station should be the sequencer.
func (e *election) Leading() bool { return e.leading }

// Stalled reports whether this station has missed its own heartbeats.
func (e *election) Stalled() bool { return e.peers[e.self].failed }

// SetRoster takes the roster. A station that has retired ranks last.
func (e *election) SetRoster(roster epoch.Roster) {
	ids, old := roster.Succession(), e.peers
	if e.stations, e.copies = len(ids), roster.Copies(); !slices.Contains(ids, e.self) {
		ids = append(slices.Clip(ids), e.self)
	}
	e.line, e.peers = nil, map[member.ID]*peer{}
	for rank, id := range ids {
		p := old[id]
		if p == nil {
			p = &peer{id: id}
		}
		p.rank, e.peers[id], e.line = rank, p, append(e.line, p)
	}
	e.askOnly(slices.DeleteFunc(slices.Clone(e.asked), func(p *peer) bool { return e.peers[p.id] == nil }))
}

// Heard takes a station's heartbeat.
func (e *election) Heard(now epoch.Time, id member.ID, h epoch.Heartbeat) {
	if p := e.peers[id]; p != nil && p.open {
		if h.Term != p.says.Term {
			e.leave(id)
		}
		if !p.greeted {
			p.first = now
		}
		p.greeted, p.heard, p.says = true, now, h
	}
}

// Busy notes that another station's stream is carrying work, behind which its heartbeats have to wait.
// One whose disk hangs is still found out, as it misses its own heartbeats and then sends nothing.
func (e *election) Busy(now epoch.Time, id member.ID) {
	if p := e.peers[id]; p != nil && p.greeted && id != e.self {
		p.heard = now
	}
}

// Broke notes that a stream has ended. One that was working until then is dialled
// again at once, and only then counts as failed. One that had fallen silent has had its chance.
func (e *election) Broke(now epoch.Time, id member.ID) {
	if p := e.peers[id]; p != nil && p.open {
		failed := !p.greeted || now-p.since < redialPause || now-p.heard > 3*epoch.HeartbeatInterval
		e.close(p)
		p.failed, p.since = failed, now
	}
}

func (e *election) close(p *peer) {
	*p = peer{id: p.id, rank: p.rank}
	e.leave(p.id)
}

func (e *election) leave(id member.ID) {
	if e.leader == id {
		e.leader, e.sequencer = member.ID{}, member.ID{}
		e.session++
	}
}

// Elect picks the sequencer and the way to it, and keeps streams to the stations that matter.
func (e *election) Elect(now epoch.Time, own Candidate) {
	e.doubt(now)
	e.catchUp(now, own)
	for _, p := range e.asked {
		if p.open && now-p.heard > heartbeatTimeout+member.Slack(e.stations) || e.deserts(now, p) {
			e.out.Do(epoch.HangUp{To: p.id})
			e.Broke(now, p.id)
		}
		// One that greets and then breaks, or falls silent, would otherwise end its successor's term each time that it was dialled.
		if p.greeted && p.heard-p.first >= redialPause {
			p.failed = false
		}
	}
	self, best := e.peers[e.self], e.choose(own)
	e.leading = best.sequencer == self
	var leader, sequencer member.ID
	if best.by != nil && best.by.says.Sequencer == best.sequencer.id && (best.by == best.sequencer || best.sequencer.failed) {
		leader, sequencer = best.by.id, best.sequencer.id
	}
	// One that goes on leading counts this station as a follower while their stream lasts, and so asks nobody.
	if left := e.peers[e.leader]; leader != e.leader && left != nil && left != self && (e.Deposed(left.id) || left.says.Sequencer == left.id) {
		e.out.Do(epoch.HangUp{To: left.id})
		e.close(left)
	}
	if leader != e.leader || sequencer != e.sequencer {
		e.leader, e.sequencer = leader, sequencer
		e.session++
	}
	if !e.leader.IsZero() || e.Stalled() || len(e.asked) == 0 {
		e.ledAt = now
	}
	e.awaited = e.whoIsAwaited(best)
	e.askOnly(e.whomToAsk(now, best, own))
	e.tellDeposal(now)
	for _, p := range e.asked {
		if !p.open && (!p.failed || now-p.since >= redialPause) {
			p.open, p.since, p.heard = true, now, now
			e.out.Do(epoch.Dial{To: p.id})
		}
	}
}

// A claim is one station's word that another is the sequencer, or that it is itself.
type claim struct {
	sequencer, by *peer
	firm          bool
	lastResort    bool // the sequencer ranks last, or the word is a deposed station's
}

func (c claim) isHearsay() bool { return c.by != c.sequencer }

func (c claim) beats(other claim) bool {
	switch {
	case other.sequencer == nil:
		return true
	case c.lastResort != other.lastResort:
		return other.lastResort
	case c.firm != other.firm:
		return c.firm
	case c.firm && c.isHearsay() != other.isHearsay(): // most can't follow both, and hearsay is the older
		return other.isHearsay()
	}
	return c.sequencer.rank < other.sequencer.rank
}

// choose returns the best claim, if there is any. What a station says of itself overrides what others say of it.
func (e *election) choose(own Candidate) (best claim) {
	if e.Stalled() {
		return best
	}
	self, answers := e.peers[e.self], func(p *peer) bool { return p.greeted && !p.failed }
	if firm := own.Firm(); e.stands(firm) {
		best = claim{self, self, firm, e.Unfit()}
	}
	// A station that reaches no other but the deposed one could make no root by leading, so it may as well try that as its relay.
	hasCompany := func() bool {
		return slices.ContainsFunc(e.line, func(p *peer) bool { return p != self && !p.failed && !e.Deposed(p.id) })
	}
	for _, p := range e.asked {
		named := e.peers[p.says.Sequencer]
		if !answers(p) || named == nil || named == self || p == self || named != p && answers(named) {
			continue
		}
		if c := (claim{named, p, p.says.Firm, e.ranksLast(named) || e.Deposed(p.id) && hasCompany()}); c.beats(best) {
			best = c
		}
	}
	return best
}

// stands reports whether this station puts itself forward. One that can't write could settle no commits. It leads only
// if no other could either, so that calls without commits still get their roots.
func (e *election) stands(firm bool) bool {
	self := e.peers[e.self]
	if !e.Unfit() {
		return firm || !slices.ContainsFunc(e.line[:self.rank], func(p *peer) bool { return !e.standsAside(p) })
	}
	return !slices.ContainsFunc(e.line, func(p *peer) bool { return p.rank < self.rank && !p.failed || p.rank > self.rank && !e.standsAside(p) })
}

// whomToAsk lists the stations to keep streams to. A follower keeps trying all that rank above its sequencer.
// Any other station asks the first two that don't follow it, and two more for each that fails or can't write.
// So does a follower that has heard of a deposal from one station only.
// Those may all be using relays themselves, so it asks more the longer that it has no leader.
// One that leads in a deposed station's place asks all that don't follow it, so as to tell them.
// Where either of two stations can't write, it matters to the other whether that is still so, even if one follows the other.
func (e *election) whomToAsk(now epoch.Time, best claim, own Candidate) (ask []*peer) {
	self := e.peers[e.self]
	if e.Stalled() {
		return []*peer{self}
	}
	following, room := !e.leader.IsZero() && !e.leading && !best.lastResort && !e.rumoured, 2+int((now-e.ledAt)/widenInterval)
	if e.leading && !e.deposed.IsZero() {
		room = len(e.line)
	}
	for _, p := range e.line {
		if room == 0 || following && p == best.sequencer {
			break
		} else if p == self || own.Attached(p.id) && !e.Unfit() && !p.says.Unfit {
			continue
		}
		if ask = append(ask, p); e.standsAside(p) {
			room++
		} else if !following {
			room--
		}
	}
	also := append(e.successors(), best.sequencer, best.by)
	if e.itsSide || e.impatient {
		also = append(also, e.peers[e.partner])
	}
	for _, p := range also {
		if p != nil && !slices.Contains(ask, p) {
			ask = append(ask, p)
		}
	}
	return ask
}

// askOnly hangs up on all other stations, and forgets that they have failed.
func (e *election) askOnly(ask []*peer) {
	for _, p := range e.asked {
		if slices.Contains(ask, p) {
			continue
		} else if p.open {
			e.out.Do(epoch.HangUp{To: p.id})
		}
		e.close(p)
	}
	e.asked = ask
}
