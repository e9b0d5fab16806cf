package quorum

import (
	"maps"
	"slices"
	"time"

	"tidewater/internal/net/member"
)

const (
	// retryInterval is the pause after a hearing that did not suffice.
	retryInterval = 250 * time.Millisecond
	// idleRetryInterval is the pause of a station that has caught up, but has yet to hear the end of a change of the witnesses.
	idleRetryInterval = 2 * time.Second
	// linger is how long the rest may take to answer once enough have. They may know of a root that was never fresh.
	linger = time.Second
	// askAllUpTo is the most other stations that a hearing asks all of. In a larger fleet it asks the witnesses and three more.
	askAllUpTo = 24
)

// A Recollection is a station's answer to a [Recall], without its heads.
type Recollection struct {
	Witnesses []member.ID
	Standing  Standing
	Past      Past
	Restored  bool `cbor:",omitempty"` // it knows that its disk is old or empty, and has not caught up
	Newcomer  bool `cbor:",omitempty"` // see [Config.Newcomer]
}

// A hearing is one attempt to catch up.
type hearing struct {
	self    member.ID
	roster  Roster                     // as it was when the hearing began
	pending []member.ID                // those whose calls have not ended
	answers map[member.ID]Recollection // of those whose heads were saved, and this station's own when the hearing began
	endAt   time.Duration              // Never until the answers are enough
	unsaved bool                       // some station has answered, but its heads or records were not saved
	waived  bool                       // see [Witness.Waive]
	void    bool                       // the witnesses have changed or a life has begun since it began
}

// A verdict is what the answers so far come to.
type verdict struct {
	enough  bool
	awaited []member.ID // if not, who has yet to answer
	inTouch bool        // half of the witnesses have answered, with disks that they don't know to be old
	askAll  bool        // all of some set have answered and too few remember, so every station must answer
}

// Recollect answers another station's [Recall]. The driver carries out the actions, then reads its heads, and then replies.
func (w *Witness) Recollect(now time.Duration, known Lives) (Recollection, []Action) {
	w.meet(now, known)
	return w.recollection(), w.flush()
}

func (w *Witness) recollection() Recollection {
	restored := !w.standing.Intact && w.config.Restored != nil && w.config.Restored()
	return Recollection{w.roster.Witnesses, w.standing.clone(), w.past, restored, w.config.Newcomer && w.past.Term == 0}
}

// Recalled ends a call. The answer is zero if none came, and saved says that the heads that came with it are on disk,
// and the records too if the call asked for them. An answer that is late or repeated only tells of lives.
func (w *Witness) Recalled(now time.Duration, call Recall, answer Recollection, saved bool) []Action {
	w.meet(now, answer.Standing.Lives)
	h := w.hearing
	if h == nil || call.Hearing != w.hearings || !remove(&h.pending, call.To) {
		return w.flush()
	}
	h.unsaved = h.unsaved || !saved && answer.Standing.Lives != nil
	if saved && slices.Equal(answer.Witnesses, h.roster.Witnesses) {
		h.answers[call.To] = answer
		if h.judge(false).enough {
			h.endAt = min(h.endAt, now+linger)
		}
	}
	if len(h.pending) == 0 {
		w.endHearing(now)
		w.castVotes(now)
	}
	return w.flush()
}

func (w *Witness) beginHearing(now time.Duration) {
	self := w.config.Self
	w.hearings++
	h := &hearing{self: self, roster: w.roster, pending: w.toAsk(), answers: map[member.ID]Recollection{self: w.recollection()}, endAt: Never}
	h.waived = w.waived
	w.hearing, w.retryAt, w.inquiring = h, Never, false // unless something changes meanwhile
	// If it needs nobody's answer, it has all the records that it must.
	records := !w.standing.Trusts(w.roster) || len(h.leaders()) == 0 && slices.Contains(w.roster.Witnesses, self)
	for _, id := range h.pending {
		w.do(Recall{w.hearings, id, w.Lives(), records || slices.Contains(w.roster.Retired, id)})
	}
	if len(h.pending) == 0 {
		w.endHearing(now)
	}
}

// toAsk lists the witnesses, past and present, and others that may know more.
func (w *Witness) toAsk() []member.ID {
	others := w.roster.Others
	if len(others) > askAllUpTo && !w.last.askAll {
		others = w.config.UpFirst(others)[:member.MinCopies]
	}
	ids := sorted(others, w.roster.Witnesses, w.standing.Served, w.last.awaited)
	if slices.Contains(w.roster.Witnesses, w.config.Self) {
		ids = sorted(ids, w.past.InForce, slices.Concat(w.past.Since...), w.owedAndRetired())
	}
	remove(&ids, w.config.Self)
	return ids
}

func (w *Witness) owedAndRetired() []member.ID {
	return slices.DeleteFunc(sorted(w.past.Owed...), func(id member.ID) bool { return !slices.Contains(w.roster.Retired, id) })
}

func (w *Witness) endHearing(now time.Duration) {
	h := w.hearing
	w.hearing, w.last = nil, h.judge(true)
	w.hasAsked = w.hasAsked || !h.void && !h.unsaved
	if w.caughtUp = w.last.enough && !h.void; !w.caughtUp {
		w.retryAt = min(w.retryAt, now+retryInterval)
		w.intact = !h.void && w.standing.Intact || w.intact
		w.do(EndHearing{})
		return
	}
	isWitness := slices.Contains(w.roster.Witnesses, h.self)
	w.setPast(h.past())
	w.heard, w.outnumbered, w.waived = h.answers, isWitness && h.mostLost(), false
	if w.standing.Heard != nil {
		w.standing.Heard = sorted(w.standing.Heard, w.roster.Witnesses)
	} else if isWitness && !w.standing.Intact {
		w.standing.Heard = h.accountedFor()
	}
	if w.standing.Served = nil; isWitness {
		w.standing.Served = w.roster.Witnesses
	}
	w.standing.Intact, w.intact = true, true
	w.retryAt = min(w.retryAt, now+idleRetryInterval)
	w.saveMarker()
	w.do(EndHearing{CaughtUp: true})
}

// judge says whether the answers are enough. With final, nobody else will answer, and hearing from every station covers any set.
func (h *hearing) judge(final bool) (v verdict) {
	witnesses, own, led := h.roster.Witnesses, h.answers[h.self].Standing, len(h.leaders()) > 0
	v.inTouch = count(witnesses, h.hasKept) >= blocking(len(witnesses))
	if !slices.Contains(witnesses, h.self) {
		// It has no vote. If it had one, it goes on telling of that until a witness has caught up.
		v.enough = own.Trusts(h.roster) && (led || own.Served == nil) || led && h.covered(witnesses)
		v.awaited = h.silent(witnesses)
		return v
	}
	var sets [][]member.ID
	if !own.Intact {
		sets = append(sets, witnesses)
	}
	if !led {
		sets = append(sets, h.earlier(h.inOrder())...)
	}
	v.enough = true
	for _, set := range sets {
		if h.covered(set) && (slices.Equal(set, witnesses) || h.yields(set) || h.waived) {
			continue
		}
		silent := h.silent(set)
		if len(silent) == 0 {
			silent, v.askAll = h.silent(h.roster.Others), true
		}
		if !final || len(silent) > 0 || !h.steady(set) {
			v.awaited, v.enough = append(v.awaited, silent...), false
		}
	}
	if silent := h.silent(own.strangers(witnesses)); len(silent) > 0 && !h.covered(witnesses) {
		v.awaited, v.enough = append(v.awaited, silent...), false
	}
	v.awaited = sorted(v.awaited)
	return v
}

// covered reports whether so many of a set have answered and remember that they share enough with any majority.
func (h *hearing) covered(set []member.ID) bool {
	active := slices.DeleteFunc(slices.Clone(set), func(id member.ID) bool { return id != h.self && !slices.Contains(h.roster.Others, id) })
	return h.coveredBy(set, func(s Standing) bool { return len(s.strangers(active)) == 0 })
}

func (h *hearing) coveredBy(set []member.ID, counts func(Standing) bool) bool {
	return count(set, func(id member.ID) bool { return h.remembers(id) && counts(h.answers[id].Standing) }) >= h.cover(set)
}

// cover is how many of a set it takes to cover it. Five that are followed by six have the margin of six, unless that would take one that has left.
// Otherwise a witness that is resumed from before the change could make a majority with those that have missed it.
func (h *hearing) cover(set []member.ID) int {
	n := len(set)
	if n == member.MaxWitnesses || n == member.MaxWitnesses-1 && len(h.roster.Witnesses) > n && count(set, h.givenUp) <= 1 {
		return blocking(n) + 1
	}
	return blocking(n)
}

// yields reports whether so many of an earlier set have answered, and so have stopped voting in it, that the rest can't go on.
// If it was in force that takes a majority, or the other half could replace it too.
func (h *hearing) yields(set []member.ID) bool {
	if h.wasInForce(set) {
		return count(set, h.heard) >= Majority(len(set))
	}
	return count(set, h.heard) >= blocking(len(set))
}

// accountedFor returns the [Standing.Heard] of a witness that has just got back what it may have forgotten.
func (h *hearing) accountedFor() []member.ID {
	witnesses := h.roster.Witnesses
	if h.coveredBy(witnesses, func(s Standing) bool { return s.Heard == nil }) {
		return nil
	}
	lists := [][]member.ID{witnesses}
	if !h.covered(witnesses) {
		lists = append(lists, h.roster.Others)
	}
	for _, answer := range h.answers {
		lists = append(lists, answer.Standing.Heard)
	}
	return sorted(lists...)
}

// leaders returns the witnesses that have caught up with the present set.
func (h *hearing) leaders() []member.ID {
	return slices.DeleteFunc(slices.Clone(h.roster.Witnesses), func(id member.ID) bool { return !h.isLeader(id) })
}

// isLeader reports whether a witness has caught up with the present set, and has found that in force or knows what it owes.
func (h *hearing) isLeader(id member.ID) bool {
	a := h.answers[id]
	return slices.Equal(a.Standing.Served, h.roster.Witnesses) && h.remembers(id) && (len(a.Past.Owed) > 0 || h.showsInForce(a))
}

// remembers reports whether a station says that it has forgotten nothing, and nobody knows of a later life.
func (h *hearing) remembers(id member.ID) bool {
	claim := h.answers[id].Standing
	for _, other := range h.answers {
		if other.Standing.Lives[id] > claim.Lives[id] {
			return false
		}
	}
	return claim.Intact
}

// silent lists those of a set that have not answered, apart from the retired.
func (h *hearing) silent(set []member.ID) []member.ID {
	return slices.DeleteFunc(slices.Clone(set), func(id member.ID) bool {
		return h.heard(id) || !slices.Contains(h.roster.Others, id)
	})
}

func (h *hearing) heard(id member.ID) bool {
	_, ok := h.answers[id]
	return ok
}

// inOrder returns the answers in an order that doesn't depend on the map's.
func (h *hearing) inOrder() (answers []Recollection) {
	for _, id := range slices.SortedFunc(maps.Keys(h.answers), member.ID.Compare) {
		answers = append(answers, h.answers[id])
	}
	return answers
}

// steady reports whether no witness in a set began a life during the hearing. One that
// did may have passed the last copy of a root to another that had already answered.
func (h *hearing) steady(set []member.ID) bool {
	before := h.answers[h.self].Standing.Lives
	return !slices.ContainsFunc(set, func(id member.ID) bool {
		return slices.Contains(h.roster.Witnesses, id) && h.answers[id].Standing.Lives[id] != before[id]
	})
}
