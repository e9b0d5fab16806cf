package intake

import (
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// In a large fleet a stream may be silent for long before it fails, as one station's view says little. So a follower
// that hears nothing from its sequencer keeps its stream, and only doubts: it calls the stations that are next in line.
// One of those that doubts too, and is called by most, gives the sequencer up. The other doubters do once it leads.

const (
	// doubtAfter is how long the sequencer may be silent. A station that has just been called gets a third of that.
	doubtAfter = 4 * time.Second
	// After one desertion there is none for desertionGap, or a load that silences any sequencer would replace each in turn.
	desertionGap = 2 * time.Minute
	// nextInLine is how many stations a doubter calls.
	nextInLine = member.MaxWitnesses / 2
)

type desertion struct {
	callers    int // the stations with streams to this one
	doubts     bool
	desertedAt epoch.Time // 0 if never
}

// SetCallers says how many stations have streams to this one.
func (e *election) SetCallers(n int) { e.callers = n }

// Doubts reports whether this station follows a sequencer for which it can't vouch, or only for want of a better.
func (e *election) Doubts() bool {
	return e.doubts || !e.sequencer.IsZero() && e.ranksLast(e.peers[e.sequencer])
}

// Alive notes that anything at all has come from a station.
func (e *election) Alive(now epoch.Time, id member.ID) {
	if p := e.peers[id]; p != nil && p.open {
		p.alive = now
	}
}

func (p *peer) isLate(now epoch.Time) bool {
	return p.open && (now-max(p.alive, p.heard) > doubtAfter || !p.greeted && now-p.since > doubtAfter/3)
}

// doubt is called before each election.
func (e *election) doubt(now epoch.Time) {
	followed, _ := e.Following()
	e.doubts = member.Slack(e.stations) > 0 && !followed.IsZero() && followed != e.self && e.peers[followed].isLate(now) &&
		(e.desertedAt == 0 || now-e.desertedAt > desertionGap)
	leads := func(p *peer) bool { return p.id != followed && p.says.Sequencer == p.id && !p.isLate(now) }
	isCalled := func() bool { // a partner has many callers anyway
		return 2*(e.callers+1) > e.stations && e.peers[e.self].rank <= e.peers[followed].rank+nextInLine
	}
	if e.doubts && (isCalled() || slices.ContainsFunc(e.asked, leads)) {
		e.desertedAt, e.doubts = now, false
	}
}

// deserts reports whether to give up on a station early: the sequencer, or one that has fallen silent with it.
func (e *election) deserts(now epoch.Time, p *peer) bool {
	return e.desertedAt > 0 && now-e.desertedAt < doubtAfter && p.id != e.self && p.isLate(now)
}

// successors returns those that a station calls while it doubts.
func (e *election) successors() []*peer {
	if !e.doubts || e.sequencer.IsZero() {
		return nil
	}
	next := e.line[e.peers[e.sequencer].rank+1:]
	return slices.DeleteFunc(slices.Clone(next[:min(len(next), nextInLine)]), func(p *peer) bool { return p.id == e.self })
}
