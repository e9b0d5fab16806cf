package quorum

import (
	"slices"

	"tidewater/internal/net/member"
)

// A Loss says why a root that was fresh may be missing from all the stations that can be heard.
type Loss struct {
	Retired  []member.ID // witnesses that may have it, and may yet be heard
	Revoked  []member.ID // witnesses that may have it, and can't be
	Restored bool        // most witnesses came back with old or empty disks
}

// Any reports whether there is a reason.
func (l Loss) Any() bool { return l.Restored || len(l.Retired)+len(l.Revoked) > 0 }

// Loss returns the reasons for which this witness calls no root fresh. A station without a vote has none.
func (w *Witness) Loss() (l Loss) {
	if !w.withholds() {
		return l
	}
	l.Restored = w.past.Restored
	for _, id := range sorted(w.past.Owed...) {
		if slices.Contains(w.roster.Retired, id) {
			l.Retired = append(l.Retired, id)
		} else if slices.Contains(w.roster.Revoked, id) {
			l.Revoked = append(l.Revoked, id)
		}
	}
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
	return w.past.Withholds() && slices.Contains(w.roster.Witnesses, w.config.Self)
}

// AcceptLoss gives up the roots that may be missing, on the operator's word. The others do likewise when they next hear this witness.
func (w *Witness) AcceptLoss() []Action {
	return w.amendPast(func(p *Past) { p.Owed, p.Restored, p.Unchecked = nil, false, false })
}

// AllForgot tells the witness that a station has caught up without a root that it had signed. If they have caught up only
// from each other, as after a power cut, their disks were old after all.
func (w *Witness) AllForgot() []Action {
	if !w.caughtUp || w.standing.Heard == nil || w.past.Withholds() {
		return nil
	}
	return w.amendPast(func(p *Past) { p.Term, p.Restored = p.Term+1, true })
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

// newDebts returns the sets that may be owed when the witnesses change, if enough of their members are given up.
func (h *hearing) newDebts() [][]member.ID {
	debts := h.earlier()
	for _, set := range h.earlier() {
		if h.covered(set) {
			continue
		}
		forgetful := h.mayHaveForgotten(set)
		for _, id := range set {
			if forgetful || slices.Contains(h.roster.Revoked, id) {
				debts = append(debts, []member.ID{id})
			}
		}
	}
	return debts
}

// mayHaveForgotten reports whether a member of a set knows its disk to be old or empty, or whether one
// can't prove its disk while those that can are so few that they may all have missed a vote.
func (h *hearing) mayHaveForgotten(set []member.ID) bool {
	remembering := count(set, h.remembers)
	return slices.ContainsFunc(set, func(id member.ID) bool { return h.answers[id].Restored }) ||
		remembering < count(set, h.heard) && len(set)-remembering >= Majority(len(set))
}

// givenUp reports whether a station has left the roster, and has not answered.
func (h *hearing) givenUp(id member.ID) bool {
	return !h.heard(id) && (slices.Contains(h.roster.Retired, id) || slices.Contains(h.roster.Revoked, id))
}

// mostRestored reports whether so many witnesses know their disks to be old or empty that they alone may have made a root fresh.
func (h *hearing) mostRestored() bool {
	witnesses := h.roster.Witnesses
	return count(witnesses, func(id member.ID) bool { return h.answers[id].Restored }) >= Majority(len(witnesses))
}

// allRestored reports whether every station that answered knows its disk to be old or empty.
func (h *hearing) allRestored() bool {
	return !slices.ContainsFunc(h.inOrder(), func(answer Recollection) bool { return !answer.Restored })
}
