package quorum

import (
	"maps"
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
)

const (
	// VoteWait is how long a vote waits for its witness to catch up.
	VoteWait = 2 * time.Second
	// StuckAfter is how long a witness tries to catch up before its ballots say that it isn't worth waiting for.
	StuckAfter = 10 * time.Second
	// renewInterval is how often a witness that is voting counts its life's number up.
	renewInterval = 10 * time.Second
	// lifeGap keeps the number of a new life clear of those that an earlier one has counted up to unheard.
	lifeGap = 1 << 30
	// Never is the deadline of a witness that waits for nothing.
	Never = time.Duration(1<<63 - 1)
)

// Majority is the least number that is more than half of n.
func Majority(n int) int { return n/2 + 1 }

// blocking is the fewest of n witnesses that include one of every majority.
func blocking(n int) int { return max(n-Majority(n)+1, 1) }

// A Roster is what one station knows of the fleet. Its slices must not be changed.
type Roster struct {
	Witnesses []member.ID // in the same order on every station
	Others    []member.ID // the other stations that have not retired, in the order in which to turn to them
	Retired   []member.ID // those that have, unless they are revoked
	Revoked   []member.ID // those that can never be heard again
}

// Lives gives the number of each witness's latest known life.
type Lives map[member.ID]int64

// A Standing is what a station knows of itself as a witness.
type Standing struct {
	// Served is the witnesses as they were when it last caught up as one of them. It is nil if it may have forgotten, or has no vote.
	Served []member.ID
	Lives  Lives // its own too
	// Intact says that it has caught up in this life, with a vote or without.
	Intact bool `cbor:",omitempty"`
	// Heard is nil if it caught up from witnesses that can prove their rosters. Otherwise all of those rosters may have been old, and
	// it lists the stations that have nothing to tell of a forgotten time: it has heard or covered them, or they have joined since.
	Heard []member.ID `cbor:",omitempty"`
}

// strangers lists those of a set of witnesses that may have known it in a time that it has forgotten.
func (s Standing) strangers(set []member.ID) []member.ID {
	return slices.DeleteFunc(slices.Clone(set), func(id member.ID) bool { return s.Heard == nil || slices.Contains(s.Heard, id) })
}

// Trusts reports whether a station of this standing has no reason to take its disk for an old one.
func (s Standing) Trusts(r Roster) bool { return s.Intact && len(s.strangers(r.Witnesses)) == 0 }

// Current reports whether it has also caught up with the present witnesses, if it is one.
func (s Standing) Current(self member.ID, r Roster) bool {
	return s.Trusts(r) && (slices.Equal(s.Served, r.Witnesses) || !slices.Contains(r.Witnesses, self))
}

// A RestartMarker is what a station keeps in volatile storage, to prove after a restart that its disk is not an old one.
type RestartMarker struct {
	Standing Standing
	Heads    []history.Root
}

// An Action is something that the driver must do: [SaveMarker], [EraseMarker], [SavePast], [Recall], [EndHearing] or [Cast].
type Action interface{ action() }

// SaveMarker replaces the restart marker. If that fails, the driver must erase the old one.
type SaveMarker struct{ Marker RestartMarker }

// EraseMarker removes the restart marker.
type EraseMarker struct{}

// SavePast replaces the past on the disk, durably.
type SavePast struct{ Past Past }

// Recall asks a station what it knows. The driver must end it with a call of
// [Witness.Recalled] on the same Witness, and not on that of a later start.
type Recall struct {
	Hearing uint64
	To      member.ID
	Lives   Lives
	Records bool // save, beside its roster and heads, all else that stations keep for each other
}

// EndHearing says that the calls of the present hearing may be abandoned.
type EndHearing struct{ CaughtUp bool }

// Cast answers a call of [Witness.Vote]. The driver fills in [Ballot.Beyond].
type Cast struct {
	Vote   uint64
	Ballot Ballot
}

func (SaveMarker) action()  {}
func (EraseMarker) action() {}
func (SavePast) action()    {}
func (Recall) action()      {}
func (EndHearing) action()  {}
func (Cast) action()        {}

// Config ties a witness to its station. Its functions only read memory.
type Config struct {
	Self member.ID
	// Past is what was last saved on this disk.
	Past Past
	// Heads returns the station's heads, all of which are on its disk.
	Heads func() []history.Root
	// UpFirst returns ids with those that seem to be down or slow moved to the end.
	UpFirst func(ids []member.ID) []member.ID
	// Restored, unless it is nil, reports whether the disk is known to be old or empty, where a missing restart marker only says that it may be.
	Restored func() bool
	// Newcomer says that the station has joined an atlas, and has yet to hear of a set of witnesses that was in force.
	Newcomer bool
}

// A Witness is one station's part in votes, from one start of that station until it stops.
//
// Each method that takes the time is an event. The time is counted from any fixed moment, and never goes back.
// After each event the driver carries out the actions in order, and arranges a [Witness.Tick] for the [Witness.Deadline].
type Witness struct {
	config Config
	roster Roster
	clock  int64 // what the wall clock read at time zero

	standing Standing
	past     Past
	intact   bool          // no hearing since this start has found fault with the standing, and one has ended
	caughtUp bool          // with the present witnesses, since this start
	hasAsked bool          // a hearing has ended that asked those, and saved the heads of all that answered
	since    time.Duration // when it began to catch up
	renewAt  time.Duration // when its life's number is next counted up

	hearing     *hearing // nil between hearings
	hearings    uint64
	retryAt     time.Duration              // when the next hearing may begin
	last        verdict                    // of the last hearing
	heard       map[member.ID]Recollection // the answers of the last hearing that was enough
	outnumbered bool                       // most witnesses had then lost their disks
	waived      bool                       // see [Witness.Waive]
	inquiring   bool                       // another witness withholds, and no hearing has begun since this one was told so

	votes   []heldVote // oldest first
	actions []Action   // of the present event
}

// A heldVote waits for its witness to catch up.
type heldVote struct {
	id        uint64
	witnesses []member.ID
	until     time.Duration
}

// NewWitness returns a witness that has not started. Until [Witness.Start], its only event may be [Witness.SetRoster].
func NewWitness(config Config, roster Roster) *Witness {
	return &Witness{config: config, roster: roster, past: config.Past, standing: Standing{Lives: Lives{}}}
}

// Start goes on with the life in the restart marker if the disk bears it out, and otherwise begins a new life.
// The restart marker is zero if there is none, and held says that some head holds each of its heads.
//
// The wall clock, in nanoseconds, numbers new lives. It may be wrong, which costs
// a hearing, but two starts of a station must not read the very same value.
func (w *Witness) Start(now time.Duration, clock int64, marker RestartMarker, held bool) []Action {
	w.clock, w.since, w.retryAt, w.renewAt = clock-int64(now), now, now, now+renewInterval
	if life := marker.Standing.Lives[w.config.Self]; life != 0 && held {
		w.standing = marker.Standing.clone()
	} else {
		w.beginLife(now, life)
	}
	w.noteWitnesses()
	return w.flush()
}

// Forget tells the witness that its disk has lost something while it ran, or that its machine may have been resumed from a snapshot.
func (w *Witness) Forget(now time.Duration) []Action {
	w.beginLife(now, w.life())
	return w.flush()
}

// SetRoster tells the witness of a changed roster. The driver calls it before any other event that follows the change.
func (w *Witness) SetRoster(now time.Duration, roster Roster) []Action {
	if !slices.Equal(roster.Witnesses, w.roster.Witnesses) {
		if w.caughtUp {
			w.since = now
		}
		w.doubt()
	}
	if w.roster, w.retryAt = roster, now; w.life() != 0 {
		w.noteWitnesses()
	}
	return w.flush()
}

// Meet takes in the lives that another station knows of.
func (w *Witness) Meet(now time.Duration, known Lives) []Action {
	w.meet(now, known)
	return w.flush()
}

// Welcome tells the witness of a station that is joining the atlas at this moment.
func (w *Witness) Welcome(id member.ID) []Action {
	if w.standing.Heard != nil {
		w.standing.Heard = sorted(w.standing.Heard, []member.ID{id})
		w.saveMarker()
	}
	return w.flush()
}

// Vote asks for a ballot on a root that this station has saved. The witnesses and lives are
// the request's. One [Cast] with the same id follows, at once or within [VoteWait].
func (w *Witness) Vote(now time.Duration, id uint64, witnesses []member.ID, known Lives) []Action {
	if !slices.Contains(witnesses, w.config.Self) {
		return []Action{Cast{Vote: id}} // it was only asked to keep a copy
	}
	w.meet(now, known)
	w.votes = append(w.votes, heldVote{id, witnesses, now + VoteWait})
	w.castVotes(now)
	return w.flush()
}

// Tick does whatever is due. It does no harm at any other time.
func (w *Witness) Tick(now time.Duration) []Action {
	if w.hearing != nil && now >= w.hearing.endAt {
		w.endHearing(now)
	}
	if w.hearing == nil && w.listening() && now >= w.retryAt {
		w.beginHearing(now)
	}
	w.castVotes(now)
	return w.flush()
}

// Retry is a Tick that cuts short the pause after a hearing that did not suffice.
func (w *Witness) Retry(now time.Duration) []Action {
	if w.hearing == nil {
		w.retryAt = now
	}
	return w.Tick(now)
}

// Deadline is when the next Tick is due, which may be in the past or [Never].
func (w *Witness) Deadline() time.Duration {
	at := Never
	if w.hearing != nil {
		at = w.hearing.endAt
	} else if w.listening() {
		at = w.retryAt
	}
	if len(w.votes) > 0 {
		at = min(at, w.votes[0].until)
	}
	return at
}

// CaughtUp reports whether the station has caught up with the present witnesses.
func (w *Witness) CaughtUp() bool { return w.caughtUp }

// Intact reports whether it has all that it ever acknowledged. That follows from CaughtUp, and outlasts a change of the witnesses.
func (w *Witness) Intact() bool { return w.intact && w.standing.Trusts(w.roster) }

// MayAnswer is Intact, but also holds while a few new witnesses are all that it can't hear. They know more only if all
// the others have gone back, unawares, to before they joined. That is reason to call no root fresh, but not to stop all work.
func (w *Witness) MayAnswer() bool {
	n := len(w.roster.Witnesses)
	return w.Intact() || w.intact && w.standing.Intact && w.hasAsked && !w.past.Restored && n-len(w.standing.strangers(w.roster.Witnesses)) >= Majority(n)
}

// MayTakeOver reports whether a station that can't yet use its head may still take commits over. It has no sign that its
// disk is old, and has just taken the rosters, and so the revocations, of half the witnesses.
func (w *Witness) MayTakeOver() bool { return w.last.inTouch && !w.recollection().Restored }

// listening reports whether there is cause for another hearing.
func (w *Witness) listening() bool {
	return !w.caughtUp || len(w.past.Since) > 0 || w.past.Unchecked || w.past.Withholds() || w.withholds() || w.inquiring
}

// Awaited lists the stations that the last hearing needed and did not hear from.
func (w *Witness) Awaited() []member.ID { return slices.Clone(w.last.awaited) }

// Lives returns the lives that this station knows of.
func (w *Witness) Lives() Lives { return maps.Clone(w.standing.Lives) }

func (w *Witness) life() int64 { return w.standing.Lives[w.config.Self] }

// beginLife gives up all claim to remember, in a life later than after.
func (w *Witness) beginLife(now time.Duration, after int64) {
	w.standing.Lives[w.config.Self] = max(w.clock+int64(now), after+lifeGap)
	w.standing, w.intact, w.since, w.retryAt = Standing{Lives: w.standing.Lives}, false, now, now
	w.doubt()
	w.do(EraseMarker{})
}

// doubt makes the witness catch up again, by a hearing that has yet to begin.
func (w *Witness) doubt() {
	w.caughtUp, w.hasAsked = false, false
	if w.hearing != nil {
		w.hearing.void = true
	}
}

func (w *Witness) meet(now time.Duration, known Lives) {
	if life := known[w.config.Self]; life > w.life() {
		w.beginLife(now, life)
	}
	news := false
	for _, id := range w.roster.Witnesses {
		if known[id] > w.standing.Lives[id] {
			w.standing.Lives[id], news = known[id], true
		}
	}
	if news {
		w.saveMarker()
	}
}

// castVotes answers the votes that have no more reason to wait.
func (w *Witness) castVotes(now time.Duration) {
	for len(w.votes) > 0 && (w.caughtUp || now >= w.votes[0].until) {
		vote := w.votes[0]
		w.votes = w.votes[1:]
		if w.caughtUp && now >= w.renewAt {
			w.standing.Lives[w.config.Self]++
			w.renewAt = now + renewInterval
		}
		w.saveMarker()
		w.do(Cast{vote.id, Ballot{
			Counts: w.caughtUp && !w.withholds() && slices.Equal(vote.witnesses, w.roster.Witnesses),
			Stuck:  !w.caughtUp && now-w.since > StuckAfter || w.withholds(),
			Lives:  w.Lives(),
		}})
	}
}

// saveMarker does nothing for a station that may have forgotten, as it has nothing to prove.
func (w *Witness) saveMarker() {
	if w.standing.Intact {
		w.do(SaveMarker{RestartMarker{w.standing.clone(), w.config.Heads()}})
	}
}

func (w *Witness) do(a Action) { w.actions = append(w.actions, a) }

func (w *Witness) flush() (actions []Action) {
	actions, w.actions = w.actions, nil
	return actions
}

func (s Standing) clone() Standing {
	s.Lives = maps.Clone(s.Lives)
	return s
}

// sorted returns a new slice with each ID of the lists once, in order.
func sorted(lists ...[]member.ID) []member.ID {
	ids := slices.Concat(lists...)
	slices.SortFunc(ids, member.ID.Compare)
	return slices.Compact(ids)
}

// remove takes id out of a list, and reports whether it was there.
func remove(ids *[]member.ID, id member.ID) bool {
	i := slices.Index(*ids, id)
	if i >= 0 {
		*ids = slices.Delete(*ids, i, i+1)
	}
	return i >= 0
}

func count(ids []member.ID, is func(member.ID) bool) (n int) {
	for _, id := range ids {
		if is(id) {
			n++
		}
	}
	return n
}
