// Package seal is the proof that a settled root is what its commits lead to.
//
// Two disjoint sides of stations each go from the signed runs to the root, and the lead of each signs what its side has
// made. A station is on one side, so one hostile station can spoil only one of the two.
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
}
