package quorum

import (
	"slices"

	"tidewater/internal/net/member"
)

// A Past is what a station knows of the sets of witnesses under which roots may have been fresh.
// Every station keeps it on its disk, whether or not it has a vote. Its slices must not be changed.
type Past struct {
	InForce []member.ID   `cbor:",omitempty"` // the last set that it knew a witness to have caught up with
	Term    uint64        `cbor:",omitempty"` // greater for each set that has come into force
	Since   [][]member.ID `cbor:",omitempty"` // the sets that its roster has named since then
	// Owed is the earlier sets of which a majority were retired and have not been heard. Those may alone have a fresh root.
	// So may a single one, if others of its set are known to have lost their disks. It is then a set by itself.
	Owed [][]member.ID `cbor:",omitempty"`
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
	if p.Term != old.Term || !slices.Equal(p.InForce, old.InForce) ||
		!slices.EqualFunc(p.Since, old.Since, slices.Equal) || !slices.EqualFunc(p.Owed, old.Owed, slices.Equal) {
		w.past = p
		w.do(SavePast{p})
	}
}

// Missing lists the retired witnesses for want of which this one calls no root fresh.
func (w *Witness) Missing() []member.ID {
	if !slices.Contains(w.roster.Witnesses, w.config.Self) {
		return nil
	}
	return slices.DeleteFunc(sorted(w.past.Owed...), func(id member.ID) bool { return !slices.Contains(w.roster.Retired, id) })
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
	// Whoever is rid of a debt has heard what was owed, and passed it on with this answer.
	owed := slices.DeleteFunc(slices.Clone(latest[0].Owed), func(set []member.ID) bool {
		return slices.ContainsFunc(latest, func(p Past) bool { return !hasSet(p.Owed, set) })
	})
	inForce := slices.ContainsFunc(latest, func(p Past) bool { return slices.Equal(p.InForce, past.InForce) && len(p.Since) == 0 })
	if !inForce && len(h.leaders()) == 0 {
		past.Term, owed = past.Term+1, append(owed, h.earlier()...)
		for _, set := range h.earlier() {
			if !h.covered(set) && slices.ContainsFunc(set, func(id member.ID) bool { return h.answers[id].Restored }) {
				owed = slices.AppendSeq(owed, slices.Chunk(set, 1))
			}
		}
	}
	unheard := func(id member.ID) bool { return !h.heard(id) && slices.Contains(h.roster.Retired, id) }
	for _, set := range owed {
		if count(set, unheard) >= Majority(len(set)) && !hasSet(past.Owed, set) {
			past.Owed = append(past.Owed, set)
		}
	}
	return past
}
