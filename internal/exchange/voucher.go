package exchange

import (
	"slices"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/member"
)

// A Voucher is a station's signed word on a root's pedigree. Boats pass it on,
// so that at sea one can prove that its base holds another's.
type Voucher struct {
	_         struct{} `cbor:",toarray"`
	Root      chunk.Hash
	Pedigree  history.Pedigree
	Station   member.ID
	Signature []byte
}

func (v Voucher) message() []byte {
	return slices.Concat([]byte("pedigree\x00"), v.Root[:], history.Marshal(v.Pedigree))
}

// Vouch signs what this station knows of a root's pedigree. If that is nothing, it returns nil.
func (x *Exchange) Vouch(root chunk.Hash, pedigree history.Pedigree) *Voucher {
	if len(pedigree.Holds) == 0 {
		return nil
	}
	v := Voucher{Root: root, Pedigree: pedigree, Station: x.Self.ID()}
	v.Signature = x.Self.Sign(v.message())
	return &v
}

// Believes reports whether a voucher is signed by a station of the roster.
func (x *Exchange) Believes(v Voucher) bool {
	_, station := x.Book.Roster().Station(v.Station)
	return station && v.Station.Verify(v.message(), v.Signature)
}
