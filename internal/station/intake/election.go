package intake

import (
	"slices"
	"time"

	"tidewater/internal/member"
	"tidewater/internal/station/epoch"
)

const (
	// redialPause is the time between a broken stream and the next to the same station.
	redialPause = 500 * time.Millisecond
	// greetingPatience is how long a station may take to say whether it leads.
	greetingPatience = 5 * time.Second
)

// An election is a station's streams to those that might be its sequencer.
type election struct {
	self     member.ID
	out      *epoch.Outbox
	line     []member.ID // those that rank above this station, and then itself
	stations int
	peers    map[member.ID]*peer
	dialled  []*peer // those with a stream

	leader  member.ID // zero if there is none
	session int       // counts the streams on which a leader has been followed
	leading bool
}

type peer struct {
	id      member.ID
	open    bool // there is a stream
	since   epoch.Time
	greeted bool // on it
	leads   bool
	failed  bool // the last stream broke, and no later one has been greeted and lasted
}

// Leader returns the sequencer that the station follows, or zero, and a number that changes with every stream to one.
func (e *election) Leader() (id member.ID, session int) { return e.leader, e.session }

// Leading reports whether this station should be the sequencer.
func (e *election) Leading() bool { return e.leading }

// SetRoster takes the roster. A station that has retired ranks last.
func (e *election) SetRoster(roster epoch.Roster) {
	line := roster.Succession()
	e.stations = len(line)
	if i := slices.Index(line, e.self); i >= 0 {
		line = line[:i]
	}
	e.line = append(slices.Clip(line), e.self)
}

// Greeted takes a station's word on whether it leads.
func (e *election) Greeted(id member.ID, leads bool) {
	if p := e.peers[id]; p != nil && p.open {
		p.greeted, p.leads = true, leads
		e.leave(id) // it may have begun a new term
	}
}

// Broke notes that a stream has ended. One that had worked is dialled again at once, and only then counts as failed.
func (e *election) Broke(now epoch.Time, id member.ID) {
	if p := e.peers[id]; p != nil && p.open {
		failed := !p.greeted || now-p.since < redialPause
		e.close(p)
		p.failed, p.since = failed, now
	}
}

func (e *election) close(p *peer) {
	*p = peer{id: p.id}
	e.dialled = slices.DeleteFunc(e.dialled, func(other *peer) bool { return other == p })
	e.leave(p.id)
}

func (e *election) leave(id member.ID) {
	if e.leader == id {
		e.leader = member.ID{}
		e.session++
	}
}

// Elect keeps streams to the stations that matter, and picks the leader. While there
// is none, it looks twice as far down the line as stations have failed.
func (e *election) Elect(now epoch.Time) {
	var leader member.ID
	var wanted []*peer
	failed := 0
	for i, id := range e.line {
		if !leader.IsZero() || i > 2*failed+1 || id == e.self && failed < i {
			break
		}
		p := e.keep(now, id)
		if wanted = append(wanted, p); p.leads && !p.failed {
			leader = id
		} else if p.failed && id != e.self {
			failed++
		}
	}
	for _, p := range slices.Clone(e.dialled) {
		if !slices.Contains(wanted, p) {
			e.out.Do(epoch.HangUp{To: p.id})
			e.close(p)
		}
	}
	if e.leading = failed == len(e.line)-1; leader != e.leader {
		e.leader = leader
		e.session++
	}
}

// keep sees that there is a stream to a station, or soon will be.
func (e *election) keep(now epoch.Time, id member.ID) *peer {
	p := e.peers[id]
	if p == nil {
		p = &peer{id: id}
		e.peers[id] = p
	}
	// One that greets and then breaks would otherwise end its successor's term each time that it was dialled.
	if p.greeted && now-p.since >= redialPause {
		p.failed = false
	}
	if p.open && !p.greeted && now-p.since > greetingPatience {
		e.out.Do(epoch.HangUp{To: id})
		e.Broke(now, id)
	}
	if !p.open && (!p.failed || now-p.since >= redialPause) {
		p.open, p.since, e.dialled = true, now, append(e.dialled, p)
		e.out.Do(epoch.Dial{To: id})
	}
	return p
}
