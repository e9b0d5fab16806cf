package quorum

import (
	"slices"

	"tidewater/internal/net/member"
)

// A Past is what a station knows of the sets of witnesses under which roots may have been fresh.
// Every station keeps it on its disk, whether or not it has a vote. Its slices must not be changed.
type Past struct {
	InForce []member.ID   `cbor:",omitempty"` // the last set that it knew a witness to have caught up with
	Term    uint64        `cbor:",omitempty"` // greater for each set that has come into force, and each time that most were restored
	Since   [][]member.ID `cbor:",omitempty"` // the sets that its roster has named since then
	// Owed is the earlier sets of which so many were retired or revoked unheard that those may alone have a fresh root.
	// So may a single one while too few of its set remember, if it was revoked or another may have forgotten.
	// It is then a set by itself.
	Owed [][]member.ID `cbor:",omitempty"`
	// Restored says that most witnesses knew in one hearing that their disks were old or empty.
	Restored bool `cbor:",omitempty"`
	// Unchecked says that they are several stations, whose disks may be of different times,
	// and that none has found their heads readable since.
	Unchecked bool `cbor:",omitempty"`
}

func hasSet(sets [][]member.ID, set []member.ID) bool {
	return slices.ContainsFunc(sets, func(s []member.ID) bool { return slices.Equal(s, set) })
}

// noteWitnesses adds the present witnesses to the past.
func (w *Witness) noteWitnesses() {
	past, set := w.past, w.roster.Witnesses
	if len(set) > 0 && !hasSet(past.Since, set) && (len(past.Since) > 0 || !slices.Equal(past.InForce, set)) {
		past.Since = append(slices.Clip(past.Since), set)
		w.setPast(past)
	}
}

func (w *Witness) setPast(p Past) {
	old := w.past
	if p.Term != old.Term || p.Restored != old.Restored || p.Unchecked != old.Unchecked || !slices.Equal(p.InForce, old.InForce) ||
		!slices.EqualFunc(p.Since, old.Since, slices.Equal) || !slices.EqualFunc(p.Owed, old.Owed, slices.Equal) {
		w.past = p
		w.do(SavePast{p})
	}
}

// latest returns the pasts that have the greatest term. There is at least one.
func (h *hearing) latest() (pasts []Past) {
	for _, answer := range h.inOrder() {
		if len(pasts) == 0 || answer.Past.Term > pasts[0].Term {
			pasts = []Past{answer.Past}
		} else if answer.Past.Term == pasts[0].Term {
			pasts = append(pasts, answer.Past)
		}
	}
	return pasts
}

// earlier returns the sets of witnesses, other than the present one, that the answers tell of and don't show to be done with.
func (h *hearing) earlier() (sets [][]member.ID) {
	add := func(set []member.ID) {
		if len(set) > 0 && !slices.Equal(set, h.roster.Witnesses) && !hasSet(sets, set) {
			sets = append(sets, set)
		}
	}
	for _, past := range h.latest() {
		add(past.InForce)
	}
	for _, answer := range h.inOrder() {
		add(answer.Standing.Served)
		for _, set := range answer.Past.Since {
			add(set)
		}
	}
	return sets
}

// past returns what the station knows after a hearing that has shown the present witnesses to be in force, or made them so.
func (h *hearing) past() Past {
	latest := h.latest()
	past := Past{InForce: h.roster.Witnesses, Term: latest[0].Term}
	// Whoever is rid of a debt has heard what was owed, and passed it on with this answer, or was told to accept the loss.
	all := func(is func(Past) bool) bool {
		return !slices.ContainsFunc(latest, func(p Past) bool { return !is(p) })
	}
	owed := slices.DeleteFunc(slices.Clone(latest[0].Owed), func(set []member.ID) bool {
		return !all(func(p Past) bool { return hasSet(p.Owed, set) })
	})
	past.Restored, past.Unchecked = all(func(p Past) bool { return p.Restored }), all(func(p Past) bool { return p.Unchecked })
	inForce := slices.ContainsFunc(latest, func(p Past) bool { return slices.Equal(p.InForce, past.InForce) && len(p.Since) == 0 })
	if !inForce && len(h.leaders()) == 0 {
		past.Term, owed = past.Term+1, append(owed, h.newDebts()...)
	}
	if h.mostRestored() && (!past.Restored || h.allRestored()) {
		// The later term keeps the others' pasts from passing for ones that are rid of this.
		past.Term, past.Restored, past.Unchecked = latest[0].Term+1, true, len(h.answers) > 1
	}
	for _, set := range owed {
		if count(set, h.givenUp) > len(set)-h.cover(set) && !hasSet(past.Owed, set) {
			past.Owed = append(past.Owed, set)
		}
	}
	return past
}
