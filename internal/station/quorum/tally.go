package quorum

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
)

const (
	// VoteTimeout is how long a driver waits for each ballot, beyond the fleet's slack.
	VoteTimeout = 8 * time.Second
	// askerBytes is how much a vote sends in all to bring a root straight to the
	// stations that are waiting for it. Beyond that they get it by the broadcast.
	askerBytes = 3 << 20
)

// A Ballot is a station's answer to a vote. It has saved the root.
type Ballot struct {
	Counts bool           // it is a witness, has caught up, and agrees on who the others are
	Stuck  bool           // it has long failed to catch up, so another vote would be no use
	Beyond []history.Root // its heads that the root does not hold
	Lives  Lives
	// Aye is its signature of the vote's seal.Motion, if the ballot counts and has nothing beyond. The driver sees to that.
	Aye []byte `cbor:",omitempty"`
}

// An Outcome is how a vote went.
type Outcome struct {
	Safe    bool // the root is on two stations, or on the only one
	Fresh   bool // it holds every root that was fresh before the vote began
	Hopeful bool // a majority answered and are not stuck, so another vote may find a root fresh
}

// A Proposal describes a vote that is about to begin.
type Proposal struct {
	Self   member.ID
	Roster Roster
	Askers []member.ID          // the stations that wait for the root
	Bytes  int                  // the size of the data that goes with the root
	Down   func(member.ID) bool // whether a station seems to be down
}

// A Tally counts the ballots of one vote. For each station of the audience, the driver calls Count or Fail.
type Tally struct {
	roster   Roster
	audience []member.ID
	pending  []member.ID // those whose calls have not ended
	copies   int
	heard    int   // the witnesses that answered and are not stuck
	ayes     Lives // the witnesses that agreed, and in which life
	latest   Lives
	outcome  Outcome
	clear    bool
}

// NewTally begins a vote.
func NewTally(p Proposal) *Tally {
	to := p.audience()
	return &Tally{roster: p.Roster, audience: to, pending: slices.Clone(to), ayes: Lives{}, latest: Lives{}}
}

// audience is the witnesses, the proposer itself and, if that is cheap, the stations that wait for the root.
func (p Proposal) audience() []member.ID {
	to := append(slices.Clone(p.Roster.Witnesses), p.Self)
	if askers := sorted(p.Askers); p.Bytes > 0 && p.Bytes*len(askers) <= askerBytes {
		to = append(to, askers...)
	}
	isUp := func(id member.ID) bool { return id != p.Self && !p.Down(id) }
	if !slices.ContainsFunc(p.Roster.Witnesses, isUp) {
		if i := slices.IndexFunc(p.Roster.Others, isUp); i >= 0 {
			to = append(to, p.Roster.Others[i]) // for a second copy
		}
	}
	return sorted(to)
}

// Audience lists the stations to send the root to, which include the proposer. The caller must not change it.
func (t *Tally) Audience() []member.ID { return t.audience }

// Count takes in a ballot. It ignores one that is repeated, or that comes after the outcome is clear.
func (t *Tally) Count(from member.ID, b Ballot) {
	if t.clear || !remove(&t.pending, from) {
		return
	}
	t.copies++
	if t.isWitness(from) {
		if !b.Stuck {
			t.heard++
		}
		if b.Counts && len(b.Beyond) == 0 {
			t.ayes[from] = b.Lives[from]
		}
		for _, id := range t.roster.Witnesses {
			// A witness that has begun another life since it agreed may have lost the root again.
			if t.latest[id] = max(t.latest[id], b.Lives[id]); t.ayes[id] < t.latest[id] {
				delete(t.ayes, id)
			}
		}
	}
	t.decide()
}

// Fail says that no ballot will come from a station.
func (t *Tally) Fail(from member.ID) {
	if !t.clear && remove(&t.pending, from) {
		t.decide()
	}
}

// Outcome returns how the vote stands, and whether that is clear, so that there is no need to wait for more ballots.
func (t *Tally) Outcome() (o Outcome, clear bool) { return t.outcome, t.clear }

// Agrees reports whether a witness is among those that make the root fresh.
func (t *Tally) Agrees(id member.ID) bool {
	_, aye := t.ayes[id]
	return aye
}

func (t *Tally) decide() {
	needed, silent := Majority(len(t.roster.Witnesses)), count(t.pending, t.isWitness)
	o := Outcome{
		Safe:    t.copies >= 2 || t.copies == 1 && len(t.roster.Others) == 0,
		Fresh:   len(t.ayes) >= needed,
		Hopeful: t.heard >= needed,
	}
	mayBeFresh, mayBeHopeful := len(t.ayes)+silent >= needed, t.heard+silent >= needed
	t.outcome = o
	t.clear = len(t.pending) == 0 || o.Safe && (o.Fresh || !mayBeFresh && (o.Hopeful || !mayBeHopeful))
}

func (t *Tally) isWitness(id member.ID) bool { return slices.Contains(t.roster.Witnesses, id) }
