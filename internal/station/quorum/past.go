package quorum

import (
	"reflect"
	"slices"

	"tidewater/internal/net/member"
)

// A Past is what a station knows of the sets of witnesses under which roots may have been fresh.
// Every station keeps it on its disk, whether or not it has a vote. Its slices must not be changed.
type Past struct {
	InForce []member.ID   `cbor:",omitempty"` // the last set that it knew to have all that was fresh before it
	Term    uint64        `cbor:",omitempty"` // greater for each set that has come into force
	Since   [][]member.ID `cbor:",omitempty"` // the sets that its roster has named since then
	// Owed is the earlier sets whose word the present witnesses lack, and without which they don't come into force.
	// A single station whose word is needed is a set by itself.
	Owed [][]member.ID `cbor:",omitempty"`
	// Blank says that this station has lost its disk while its word was owed, so that it has none to give.
	Blank bool `cbor:",omitempty"`
	// Restored says that this station may have lost what it had acknowledged, and that too few had kept theirs to make up for it.
	Restored bool `cbor:",omitempty"`
	// Lapse is the life in which it found that out. It tells this loss from any other of the same station.
	Lapse int64 `cbor:",omitempty"`
	// Accepted has the lapses that an operator has accepted here.
	Accepted Lives `cbor:",omitempty"`
	// Unchecked says that most witnesses were restored, that their disks may be of different times,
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
	if !reflect.DeepEqual(p, w.past) {
		w.past = p
		w.do(SavePast{p})
	}
}

// latest returns the answers whose pasts have the greatest term. There is at least one.
func (h *hearing) latest() []Recollection {
	var term uint64
	for _, answer := range h.answers {
		term = max(term, answer.Past.Term)
	}
	return slices.DeleteFunc(h.inOrder(), func(a Recollection) bool { return a.Past.Term < term })
}

// earlier returns the sets of witnesses, other than the present one, that some answers tell of and don't show to be done with.
func (h *hearing) earlier(answers []Recollection) (sets [][]member.ID) {
	add := func(set []member.ID) {
		if len(set) > 0 && !slices.Equal(set, h.roster.Witnesses) && !hasSet(sets, set) {
			sets = append(sets, set)
		}
	}
	for _, answer := range h.latest() {
		add(answer.Past.InForce)
	}
	for _, answer := range answers {
		add(answer.Standing.Served)
		for _, set := range answer.Past.Since {
			add(set)
		}
	}
	return sets
}

// wasInForce reports whether a set is known to have had the vote, and not to have been replaced.
func (h *hearing) wasInForce(set []member.ID) bool {
	return slices.ContainsFunc(h.latest(), func(a Recollection) bool { return slices.Equal(a.Past.InForce, set) })
}

// showsInForce reports whether an answer shows the present witnesses to be in force.
// They may change and change back, so it doesn't if one of its term or a later knows of a set in between.
func (h *hearing) showsInForce(a Recollection) bool {
	p, own := a.Past, h.answers[h.self].Past
	if !slices.Equal(p.InForce, h.roster.Witnesses) || len(p.Since)+len(p.Owed) > 0 {
		return false
	}
	isOther := func(set []member.ID) bool { return !slices.Equal(set, p.InForce) }
	unsure := len(own.Since)+len(own.Owed) > 0
	for _, answer := range h.answers {
		o := answer.Past
		owes := len(o.Owed) > 0 && len(o.Since) > 0 // an earlier build began the term in debt, and accepted a loss within it
		if o.Term > p.Term && (unsure || isOther(o.InForce)) ||
			o.Term == p.Term && unsure && (slices.ContainsFunc(o.Since, isOther) || owes) {
			return false
		}
	}
	return true
}

// past returns what the station knows after a hearing that was enough.
func (h *hearing) past() Past {
	past, latest := h.answers[h.self].Past, h.latest()
	isOwn := func(set []member.ID) bool { return slices.Contains(set, h.self) }
	past.Blank = past.Blank || h.hasLost(h.self) && slices.ContainsFunc(h.debts(), isOwn)
	switch {
	case slices.ContainsFunc(latest, h.showsInForce):
		past = past.inForce(h.roster.Witnesses, latest[0].Past.Term)
	case !slices.Contains(h.roster.Witnesses, h.self): // it goes on telling of the sets that it knows
	case len(h.debts()) == 0:
		past = past.inForce(h.roster.Witnesses, latest[0].Past.Term+1)
	default:
		if past.Owed = h.debts(); past.Term < latest[0].Past.Term {
			past.InForce, past.Term = latest[0].Past.InForce, latest[0].Past.Term
		}
	}
	if past.Restored = h.staysShort(); !past.Restored {
		past.Lapse = 0
	} else if past.Lapse == 0 || h.answers[h.self].Restored {
		past.Lapse = h.answers[h.self].Standing.Lives[h.self]
	}
	past.Unchecked = h.unchecked()
	return past
}

func (p Past) inForce(witnesses []member.ID, term uint64) Past {
	p.InForce, p.Term, p.Since, p.Owed, p.Blank = witnesses, term, nil, nil, false
	return p
}
