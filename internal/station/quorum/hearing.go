package quorum

import (
	"slices"
	"time"

	"tidewater/internal/member"
)

const (
	// retryInterval is the pause after a hearing that did not suffice.
	retryInterval = 250 * time.Millisecond
	// linger is how long the rest may take to answer once enough have. They may know of a root that was never fresh.
	linger = time.Second
	// askAllUpTo is the most other stations that a hearing asks all of. In a larger fleet it asks the witnesses and three more.
	askAllUpTo = 24
)

// A Recollection is a station's answer to a [Recall], without its heads.
type Recollection struct {
	Witnesses []member.ID
	Standing  Standing
}

// A hearing is one attempt to catch up.
type hearing struct {
	self    member.ID
	roster  Roster                 // as it was when the hearing began
	pending []member.ID            // those whose calls have not ended
	answers map[member.ID]Standing // of those whose heads were saved, and this station's own when the hearing began
	endAt   time.Duration          // Never until the answers are enough
	void    bool                   // the witnesses have changed or a life has begun since it began
}

// Recollect answers another station's [Recall]. The driver carries out the actions, then reads its heads, and then replies.
func (w *Witness) Recollect(now time.Duration, known Lives) (Recollection, []Action) {
	w.meet(now, known)
	return Recollection{w.roster.Witnesses, w.standing.clone()}, w.flush()
}

// Recalled ends a call. The answer is zero if none came, and saved says that the heads that came with it are on disk.
// An answer that is late or repeated only tells of lives.
func (w *Witness) Recalled(now time.Duration, call Recall, answer Recollection, saved bool) []Action {
	w.meet(now, answer.Standing.Lives)
	h := w.hearing
	if h == nil || call.Hearing != w.hearings || !remove(&h.pending, call.To) {
		return w.flush()
	}
	if saved && slices.Equal(answer.Witnesses, h.roster.Witnesses) {
		h.answers[call.To] = answer.Standing
		if _, enough := h.awaited(false); enough {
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
	w.hearing = &hearing{self: self, roster: w.roster, pending: w.toAsk(), answers: map[member.ID]Standing{self: w.standing.clone()}, endAt: Never}
	w.retryAt = Never // unless something changes meanwhile
	for _, id := range w.hearing.pending {
		w.do(Recall{w.hearings, id, w.Lives()})
	}
	if len(w.hearing.pending) == 0 {
		w.endHearing(now)
	}
}

// toAsk lists the witnesses, past and present, and others that may know more.
func (w *Witness) toAsk() []member.ID {
	others := w.roster.Others
	if len(others) > askAllUpTo {
		others = w.config.UpFirst(others)[:member.Copies]
	}
	ids := sorted(others, w.roster.Witnesses, w.standing.Served, w.awaited)
	remove(&ids, w.config.Self)
	return ids
}

func (w *Witness) endHearing(now time.Duration) {
	h := w.hearing
	awaited, enough := h.awaited(true)
	w.hearing, w.awaited, w.caughtUp = nil, awaited, enough && !h.void
	switch {
	case !w.caughtUp:
		w.retryAt = min(w.retryAt, now+retryInterval)
	case slices.Contains(w.roster.Witnesses, h.self):
		w.standing.Served = w.roster.Witnesses
		w.saveMemo()
	default:
		w.standing.Served = nil
		w.do(EraseMemo{})
	}
	w.do(EndHearing{w.caughtUp})
}

// awaited reports whether the answers are enough, and if not, who has yet to
// answer. With final, nobody else will, and hearing from all of a set covers it.
func (h *hearing) awaited(final bool) (ids []member.ID, enough bool) {
	witnesses, own := h.roster.Witnesses, h.answers[h.self]
	earlier, led := h.earlier()
	if !slices.Contains(witnesses, h.self) {
		// It has no vote. If it had one, it goes on telling of that until a witness has caught up.
		ids = h.silent(witnesses)
		return ids, led || own.Served == nil && len(witnesses)-len(ids) >= Majority(len(witnesses))
	}
	var sets [][]member.ID
	if own.Served == nil {
		sets = append(sets, witnesses)
	}
	if !led {
		sets = append(sets, earlier...)
	}
	enough = true
	for _, set := range sets {
		silent := h.silent(set)
		inEveryMajority := count(set, h.remembers) > len(set)-Majority(len(set))
		if !inEveryMajority && !(final && len(silent) == 0 && h.steady(set)) {
			ids, enough = append(ids, silent...), false
		}
	}
	return sorted(ids), enough
}

// earlier returns the earlier sets of witnesses that the answers tell of, in no
// order, and whether any answer is from a witness that has caught up with the present set.
func (h *hearing) earlier() (sets [][]member.ID, led bool) {
	for id, answer := range h.answers {
		if slices.Equal(answer.Served, h.roster.Witnesses) {
			led = led || h.remembers(id)
		} else if answer.Served != nil {
			sets = append(sets, answer.Served)
		}
	}
	return sets, led
}

// remembers reports whether a station says that it has forgotten nothing, and nobody knows of a later life.
func (h *hearing) remembers(id member.ID) bool {
	claim := h.answers[id]
	for _, other := range h.answers {
		if other.Lives[id] > claim.Lives[id] {
			return false
		}
	}
	return claim.Served != nil
}

// silent lists those of a set that have not answered. To retire a station is to say that it needn't.
func (h *hearing) silent(set []member.ID) []member.ID {
	return slices.DeleteFunc(slices.Clone(set), func(id member.ID) bool {
		_, heard := h.answers[id]
		return heard || !slices.Contains(h.roster.Others, id)
	})
}

// steady reports whether no witness in a set began a life during the hearing. One that
// did may have passed the last copy of a root to another that had already answered.
func (h *hearing) steady(set []member.ID) bool {
	before := h.answers[h.self].Lives
	return !slices.ContainsFunc(set, func(id member.ID) bool {
		return slices.Contains(h.roster.Witnesses, id) && h.answers[id].Lives[id] != before[id]
	})
}
