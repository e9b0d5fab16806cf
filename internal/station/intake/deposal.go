package intake

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// A station that keeps a call waiting for too long (patience.go) is deposed: for a while it ranks after all others.
// The call's station tells those next in line, and the one that takes over tells the rest. One station's word is
// enough, as no other may have a call, or a hostile sequencer may starve only one.
//
// That word may be false, or the sequencer only busy, so a deposal must cost little and grow rare. The next sequencer
// takes over the large epochs, as after a crash. Only one station is deposed at a time, so a liar can't depose
// its way to the lead, and nobody heeds that one. Each deposal doubles both the gap before the next, and its term.
//
// Deposals can cross, and a station can miss one or find it too early. So they are numbered, and each heartbeat
// has its sender's. A station takes up any later one that two others go by, as one of those is honest.

const (
	// firstGap gives a new sequencer as long as a small call gave the last. Others heed a deposal after half the gap.
	firstGap = smallPatience
	// firstTerm keeps a hostile station from stalling the shore for more than a twentieth of the time, at first.
	firstTerm = 20 * firstGap
	// maxDoublings makes the longest gap 16 minutes. A liar can bring that about, and then stall for so long.
	maxDoublings = 5
	// retellInterval is how often a deposal is told again to a station that may have found it too early.
	retellInterval = 5 * time.Second
)

type deposal struct {
	deposed   member.ID // zero once its term is over
	deposedAt epoch.Time
	until     epoch.Time
	number    uint64     // 1 for the first since a calm
	calmAt    epoch.Time // from when the next counts as the first
	// formerRelay says that the deposed station was only this one's relay.
	formerRelay bool
	rumoured    bool // a single other station goes by a later one
}

// Deposed reports whether a station is.
func (e *election) Deposed(id member.ID) bool { return !id.IsZero() && id == e.deposed }

// gap returns the least time between the last deposal and the next.
func (d *deposal) gap(now epoch.Time) time.Duration {
	if now >= d.calmAt {
		return 0
	}
	return firstGap << d.doublings()
}

func (d *deposal) doublings() uint64 { return min(d.number-1, maxDoublings) }

// Deposal returns the one that this station goes by. Its time is rounded down, so that heartbeats
// seldom change, and so that it can't begin again where it has ended.
func (e *election) Deposal(now epoch.Time) epoch.Deposal {
	if left := (e.until - now).Truncate(firstGap); left > 0 {
		return epoch.Deposal{Station: e.deposed, Number: e.number, Left: left}
	}
	return epoch.Deposal{}
}

// compareDeposals puts them in one order for all stations.
func compareDeposals(a, b epoch.Deposal) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), a.Station.Compare(b.Station))
}

// isLater reports whether a deposal is later than the one that this station goes by.
func (e *election) isLater(d epoch.Deposal) bool {
	return d.Number > 0 && (e.deposed.IsZero() || compareDeposals(d, epoch.Deposal{Station: e.deposed, Number: e.number}) > 0)
}

// catchUp takes up a later deposal that two other stations go by. An earlier one will do for
// a station that has led by its own for long enough to tell all, and that most don't follow.
func (e *election) catchUp(now epoch.Time, own Candidate) {
	var heard []epoch.Deposal
	unheeded := e.leading && !e.deposed.IsZero() && now-e.deposedAt > 2*retellInterval && !own.Firm()
	for _, p := range e.asked {
		d := p.says.Deposal
		if p.id == e.self || d.Left <= 0 || d.Number == 0 || e.peers[d.Station] == nil || !e.isLater(d) && (!unheeded || e.Deposed(d.Station)) {
			continue
		}
		if i := slices.IndexFunc(heard, func(other epoch.Deposal) bool { return other.Station == d.Station }); i >= 0 {
			d.Number, d.Left = min(d.Number, heard[i].Number), max(d.Left, heard[i].Left)
			e.adopt(now, d, p.id)
			heard, unheeded = nil, false
		} else {
			heard = append(heard, d)
		}
	}
	e.rumoured = len(heard) > 0
}

// depose puts a station last, for no longer than atMost.
func (e *election) depose(now epoch.Time, id, by member.ID, atMost time.Duration) {
	next := epoch.Deposal{Station: id, Number: e.number + 1, Left: atMost}
	if now >= e.calmAt {
		next.Number = 1
	}
	e.adopt(now, next, by)
}

func (e *election) adopt(now epoch.Time, d epoch.Deposal, by member.ID) {
	e.number = d.Number
	term, id, isNews := firstTerm<<e.doublings(), d.Station, d.Station != e.deposed
	if e.until, e.calmAt = now+min(term, d.Left), now+2*term; !isNews {
		return
	}
	e.deposed, e.deposedAt = id, now
	e.formerRelay = id == e.leader && id != e.sequencer
	for _, p := range e.asked {
		p.retellAt = 0
	}
	e.out.Do(epoch.Overdue{
		Text:    "a station keeps calls waiting, and another leads in its place; revoke it if this goes on",
		Awaited: "station " + id.String() + ", by the word of station " + by.String(),
	})
}

// HeardDeposal takes another station's word. It counts only against one on which this station depends too.
func (e *election) HeardDeposal(now epoch.Time, from member.ID, d epoch.Deposal) {
	depends := d.Station == e.sequencer || d.Station == e.awaited || d.Station == e.self && e.leading
	if depends && e.peers[d.Station] != nil && !e.Deposed(d.Station) && !e.Deposed(from) && d.Left > 0 &&
		now-e.deposedAt >= e.gap(now)/2 {
		e.depose(now, d.Station, from, d.Left)
	}
}

// tellDeposal tells the stations that have yet to act on it. It stops early, or it might begin again where it has ended.
func (e *election) tellDeposal(now epoch.Time) {
	if now >= e.until {
		e.deposed = member.ID{}
	}
	if e.until-now < firstGap || !e.leading && !e.Deposed(e.awaited) && !e.leader.IsZero() {
		return
	}
	for _, p := range e.asked {
		if p.greeted && p.id != e.self && !e.Deposed(p.says.Deposal.Station) && now >= p.retellAt &&
			(!e.isLater(p.says.Deposal) || now-p.first >= retellInterval) { // this station may be about to catch up
			p.retellAt = now + retellInterval
			e.out.Do(epoch.SendUp{To: p.id, Up: epoch.Up{Deposal: &epoch.Deposal{Station: e.deposed, Left: e.until - now}}})
		}
	}
}

// whoIsAwaited returns the station that this one's calls depend on: the one whose claim it goes by,
// or else the first that should make one. A relay is blamed before the sequencer behind it.
func (e *election) whoIsAwaited(best claim) member.ID {
	if best.by != nil && !e.deposed.IsZero() && !e.Deposed(best.by.id) && e.formerRelay {
		return best.sequencer.id
	} else if best.by != nil {
		return best.by.id
	}
	for _, p := range e.line {
		if !e.standsAside(p) {
			return p.id
		}
	}
	return member.ID{}
}
