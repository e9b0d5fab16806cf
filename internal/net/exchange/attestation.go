package exchange

import (
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// An Attestation is a station's signed word on a root's ancestry summary. Boats pass it on,
// so that at sea one can prove that its base holds another's.
type Attestation struct {
	_         struct{} `cbor:",toarray"`
	Root      chunk.Hash
	Ancestry  history.AncestrySummary
	Station   member.ID
	Signature []byte
}

func (v Attestation) message() []byte {
	return slices.Concat([]byte("pedigree\x00"), v.Root[:], history.Marshal(v.Ancestry))
}

// Vouch signs what this station knows of a root's ancestry summary. If that is nothing, it returns nil.
func (x *Exchange) Vouch(root chunk.Hash, ancestrySummary history.AncestrySummary) *Attestation {
	if len(ancestrySummary.Holds) == 0 {
		return nil
	}
	v := Attestation{Root: root, Ancestry: ancestrySummary, Station: x.Self.ID()}
	v.Signature = x.Self.Sign(v.message())
	return &v
}

// Believes reports whether an attestation is signed by a station of the roster.
func (x *Exchange) Believes(v Attestation) bool {
	_, station := x.Rosters.Roster().Station(v.Station)
	return station && v.Station.Verify(v.message(), v.Signature)
}
