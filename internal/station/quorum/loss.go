package quorum

import (
	"maps"
	"slices"

	"tidewater/internal/net/member"
)

// A Loss says why a root that was fresh may be missing from all the stations that can be heard.
type Loss struct {
	Retired  []member.ID // earlier witnesses that may have it, and may yet be heard
	Revoked  []member.ID // witnesses that may have it, and can't be
	Restored bool        // too many witnesses came back with old or empty disks
	Behind   bool        // this one did, but enough others may have kept theirs to make up for it
}

// Any reports whether there is a reason.
func (l Loss) Any() bool { return l.Restored || l.Behind || len(l.Retired)+len(l.Revoked) > 0 }

// Loss returns the reasons for which this witness calls no root fresh. A station without a vote has none.
func (w *Witness) Loss() (l Loss) {
	if !w.withholds() {
		return l
	}
	for _, id := range sorted(w.past.Owed...) {
		if _, heard := w.heard[id]; slices.Contains(w.roster.Revoked, id) {
			l.Revoked = append(l.Revoked, id)
		} else if !heard && (slices.Contains(w.roster.Retired, id) || slices.Contains(w.roster.Others, id)) {
			l.Retired = append(l.Retired, id)
		}
	}
	last := hearing{roster: w.roster, answers: w.heard}
	others := count(w.roster.Witnesses, func(id member.ID) bool { return id != w.config.Self && !last.hasLost(id) })
	l.Behind = w.past.Restored && others >= last.cover(w.roster.Witnesses)
	l.Restored = w.past.Restored && !l.Behind || w.outnumbered && last.mostLost() || !l.Any()
	return l
}

// Withholds reports whether a witness with this past calls no root fresh.
func (p Past) Withholds() bool { return len(p.Owed) > 0 || p.Restored }

// IsRidOfLoss reports whether the station neither withholds nor has yet to find out that it must.
func (r Recollection) IsRidOfLoss() bool { return !r.Past.Withholds() && !r.Restored }

// MayNeed reports whether the station still tells of a set of witnesses with id in it, which a hearing may then have to cover.
func (r Recollection) MayNeed(id member.ID) bool {
	sets := slices.Concat(r.Past.Since, r.Past.Owed, [][]member.ID{r.Past.InForce, r.Standing.Served})
	return slices.Contains(slices.Concat(sets...), id)
}

func (w *Witness) withholds() bool {
	return (w.past.Withholds() || w.outnumbered) && slices.Contains(w.roster.Witnesses, w.config.Self)
}

// Waive tells a witness that the operator means to accept a loss. If it has heard just half of an earlier set, it then waits
// no longer for the other half, and catches up with that set's word owed.
func (w *Witness) Waive() []Action {
	w.waived = !w.caughtUp
	return nil
}

// AcceptLoss gives up the roots that may be missing, on the operator's word. The others do likewise when they next hear this witness.
// That holds for the losses that its last hearing found, and for no later one.
func (w *Witness) AcceptLoss() []Action {
	if !w.caughtUp {
		return nil
	}
	w.outnumbered = false
	return w.amendPast(func(p *Past) {
		if len(p.Owed) > 0 {
			*p = p.inForce(w.roster.Witnesses, p.Term+1)
		}
		accepted := Lives{}
		maps.Copy(accepted, p.Accepted)
		for _, id := range w.roster.Witnesses {
			if theirs := w.heard[id].Past; theirs.Restored {
				accepted[id] = theirs.Lapse
			}
		}
		if p.Restored, p.Lapse, p.Unchecked = false, 0, false; len(accepted) > 0 {
			p.Accepted = accepted
		}
	})
}

// AllForgot tells the witness that the stations have caught up without a root that they had settled. If they have caught up only
// from each other, as after a power cut, their disks were old after all. Nobody has the word that is then owed.
func (w *Witness) AllForgot() []Action {
	if !w.caughtUp || w.standing.Heard == nil || w.past.Withholds() {
		return nil
	}
	return w.amendPast(func(p *Past) { p.Term, p.Owed = p.Term+1, [][]member.ID{{{}}} })
}

// Unchecked reports whether the heads come from the disks of several restored stations, and are not known to be readable.
func (w *Witness) Unchecked() bool { return w.past.Unchecked }

// Check tells the witness that the station has found its heads readable.
func (w *Witness) Check() []Action {
	return w.amendPast(func(p *Past) { p.Unchecked = false })
}

func (w *Witness) amendPast(amend func(*Past)) []Action {
	past := w.past
	amend(&past)
	if w.setPast(past); w.hearing != nil { // or its end would bring back what it began with
		own := w.hearing.answers[w.config.Self]
		own.Past = past
		w.hearing.answers[w.config.Self] = own
	}
	return w.flush()
}

// Inquire tells the witness that another withholds fresh roots.
// One that has kept its own disk holds no hearings, and so would not learn why.
func (w *Witness) Inquire() []Action {
	w.inquiring = slices.Contains(w.roster.Witnesses, w.config.Self)
	return nil
}

// debts returns the sets whose word is lacking for the present witnesses to come into force.
func (h *hearing) debts() (owed [][]member.ID) {
	var sets [][]member.ID
	for _, answer := range h.latest() {
		sets = append(sets, answer.Past.Owed...)
	}
	for _, set := range h.earlier(h.latest()) {
		if !hasSet(sets, set) && len(h.leaders()) == 0 { // or that was judged when the witnesses changed
			sets = append(sets, singly(h.lastHolders(set))...)
		}
		sets = append(sets, set)
	}
	if h.answers[h.self].Newcomer && h.latest()[0].Past.Term == 0 { // nobody can tell it who the witnesses were
		sets = append(sets, singly(sorted(h.roster.Retired, h.roster.Revoked))...)
	}
	for _, set := range sets {
		if !h.hasWordOf(set) && !hasSet(owed, set) {
			owed = append(owed, set)
		}
	}
	return owed
}

func singly(ids []member.ID) [][]member.ID { return slices.Collect(slices.Chunk(ids, 1)) }

// hasWordOf reports whether enough of an earlier set have answered to replace it, and enough of those still have what it had.
func (h *hearing) hasWordOf(set []member.ID) bool {
	hasWord := func(id member.ID) bool { return h.hasKept(id) && !h.answers[id].Past.Blank }
	return h.yields(set) && count(set, hasWord) >= blocking(len(set))
}

// lastHolders lists the unheard members of a set that may alone have a root, as too few of the rest can prove their disks.
func (h *hearing) lastHolders(set []member.ID) []member.ID {
	if h.covered(set) {
		return nil
	}
	forgetful := h.mayHaveForgotten(set)
	return slices.DeleteFunc(slices.Clone(set), func(id member.ID) bool {
		return !h.givenUp(id) || !forgetful && !slices.Contains(h.roster.Revoked, id)
	})
}

// mayHaveForgotten reports whether a member of a set has lost its disk, or whether one
// can't prove its disk while those that can are so few that they may all have missed a vote.
func (h *hearing) mayHaveForgotten(set []member.ID) bool {
	remembering := count(set, h.remembers)
	return slices.ContainsFunc(set, h.hasLost) || remembering < count(set, h.heard) && len(set)-remembering >= Majority(len(set))
}

// givenUp reports whether a station has left the roster, and has not answered.
func (h *hearing) givenUp(id member.ID) bool {
	return !h.heard(id) && (slices.Contains(h.roster.Retired, id) || slices.Contains(h.roster.Revoked, id))
}

// hasLost reports whether a station says that it has lost its disk, and neither the others nor an operator have made up for that.
func (h *hearing) hasLost(id member.ID) bool {
	answer := h.answers[id]
	for _, other := range h.answers {
		if lapse := answer.Past.Lapse; lapse != 0 && other.Past.Accepted[id] == lapse {
			return answer.Restored
		}
	}
	return answer.Restored || answer.Past.Restored
}

func (h *hearing) hasKept(id member.ID) bool { return h.heard(id) && !h.hasLost(id) }

// staysShort reports whether this station may still lack what it had acknowledged, although the hearing was enough.
func (h *hearing) staysShort() bool {
	own, witnesses := h.answers[h.self], h.roster.Witnesses
	if own.Past.Restored && h.hasLost(h.self) && !own.Restored {
		voters := count(witnesses, func(id member.ID) bool { return h.hasKept(id) && h.isLeader(id) })
		return voters < h.cover(witnesses)
	}
	heard := slices.Collect(maps.Keys(h.answers))
	if own.Standing.Intact || !slices.ContainsFunc(heard, h.hasLost) {
		return false
	}
	proved := func(id member.ID) bool {
		return h.hasKept(id) && (h.remembers(id) || len(h.silent(h.roster.Others)) == 0)
	}
	hasPast := func(id member.ID) bool { return h.hasKept(id) && !h.answers[id].Newcomer }
	return count(witnesses, proved) < blocking(len(witnesses)) || !slices.ContainsFunc(heard, hasPast)
}

// mostLost reports whether so many witnesses have lost their disks that they alone may have made a root fresh.
func (h *hearing) mostLost() bool {
	return count(h.roster.Witnesses, h.hasLost) >= Majority(len(h.roster.Witnesses))
}

// unchecked returns [Past.Unchecked].
func (h *hearing) unchecked() bool {
	return len(h.answers) > 1 && h.mostLost() && !slices.ContainsFunc(h.roster.Witnesses, func(id member.ID) bool {
		a := h.answers[id]
		return a.Past.Restored && !a.Past.Unchecked && !a.Restored
	})
}
