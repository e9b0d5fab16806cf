// Package seal is the proof that a settled root is what its commits lead to, and the proof that it is fresh.
//
// Two disjoint sides of stations each go from the signed runs to the root, and the lead of each signs what its side has
// made. A station is on one side, so one hostile station can spoil only one of the two.
//
// A root may be older than seals, or a lead may have left since. Then two stations that list the root each give their
// word that they do. An honest station lists only what it has had proof of, so its word is always true. An honest lead's
// signature is not, as a liar on its side can mislead it. So the two kinds have different labels, and never make a pair.
//
// Every peer has one [Keeper], which alone decides whether a root is believed. journal/the-seal.md has the reasons.
package seal

import (
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// Terms is what both leads sign.
type Terms struct {
	_        struct{} `cbor:",toarray"`
	Root     chunk.Hash
	Ancestry history.AncestrySummary
	Leads    [2]member.ID // the sequencer first; an only station has no second
	// Sides is a hash of which station was on which side. Without it, a liar could spoil each side in turn, and join two
	// honest signatures.
	Sides chunk.Hash
}

func (t Terms) message() []byte { return slices.Concat([]byte("seal\x00"), history.Marshal(t)) }

// Sign gives a lead's word that its side has made the root, and that the other lead was not on that side.
func (t Terms) Sign(lead *member.Identity) []byte { return lead.Sign(t.message()) }

// SignedBy reports whether a signature is that of the lead of a side, which is 0 or 1.
func (t Terms) SignedBy(side int, signature []byte) bool {
	return !t.Leads[side].IsZero() && t.Leads[side].Verify(t.message(), signature)
}

// A Seal is some terms, with each lead's signature.
type Seal struct {
	_          struct{} `cbor:",toarray"`
	Terms      Terms
	Signatures [2][]byte
	// Listed says that Terms.Leads are no leads, but one or two stations that list the root. They sign nothing else.
	Listed bool
}

func wordMessage(root chunk.Hash) []byte { return slices.Concat([]byte("listed\x00"), root[:]) }

// Word returns a station's word that it lists a root.
func Word(station *member.Identity, root chunk.Hash) Seal {
	terms := Terms{Root: root, Leads: [2]member.ID{station.ID()}}
	return Seal{Terms: terms, Signatures: [2][]byte{station.Sign(wordMessage(root))}, Listed: true}
}

// pair makes a seal of two stations' words on one root.
func pair(a, b Seal) Seal {
	a.Terms.Leads[1], a.Signatures[1] = b.Terms.Leads[0], b.Signatures[0]
	return a
}

// IsZero reports whether s is of no root.
func (s Seal) IsZero() bool { return s.Terms.Root.IsZero() }

func (s Seal) isWord() bool { return s.Listed && len(s.signers()) == 1 }

func (s Seal) signers() []member.ID {
	if s.Terms.Leads[1].IsZero() {
		return s.Terms.Leads[:1]
	}
	return s.Terms.Leads[:]
}

// IsSigned reports whether each key that s names has signed all that it says. Whose keys count is for a Keeper to judge.
func (s Seal) IsSigned() bool {
	t, message := s.Terms, s.Terms.message()
	if s.Listed {
		if t.Ancestry.Own != (history.Stamp{}) || len(t.Ancestry.Holds) > 0 || !t.Sides.IsZero() {
			return false
		}
		message = wordMessage(t.Root)
	}
	if t.Leads[0].IsZero() || t.Leads[0] == t.Leads[1] || !t.Leads[0].Verify(message, s.Signatures[0]) {
		return false
	} else if t.Leads[1].IsZero() {
		return len(s.Signatures[1]) == 0
	}
	return t.Leads[1].Verify(message, s.Signatures[1])
}

// Decode reads a seal that history.Marshal has written on another peer. It is zero if b is anything else.
func Decode(b []byte) (s Seal) {
	if history.UnmarshalReceived(b, &s) != nil {
		return Seal{}
	}
	return s
}
