package seal

import (
	"crypto/rand"
	"slices"

	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A Nonce is drawn by a caller for one call. What a witness has signed over it, that witness has said since the call began.
type Nonce [16]byte

// NewNonce draws one.
func NewNonce() (n Nonce) {
	rand.Read(n[:])
	return n
}

func (n Nonce) leaf() chunk.Hash { return chunk.Sum(n[:]) }

// parent orders its children, so that a path need not say on which side each lies. It hashes more bytes than a leaf does.
func parent(a, b chunk.Hash) chunk.Hash {
	if a.Compare(b) > 0 {
		a, b = b, a
	}
	return chunk.Sum(slices.Concat(a[:], b[:]))
}

// Paths has, for each call of a vote, the hashes that lead from its nonce to the hash of all.
type Paths map[Nonce][]chunk.Hash

// HashCalls makes a Merkle tree of the nonces of a vote's calls, so that a witness signs once for them all.
func HashCalls(nonces []Nonce) (calls chunk.Hash, paths Paths) {
	paths = Paths{}
	var distinct []Nonce
	for _, n := range nonces {
		if _, seen := paths[n]; !seen && n != (Nonce{}) {
			paths[n], distinct = nil, append(distinct, n)
		}
	}
	if len(distinct) == 0 {
		return calls, paths
	}
	return paths.grow(distinct), paths
}

func (p Paths) grow(nonces []Nonce) chunk.Hash {
	if len(nonces) == 1 {
		return nonces[0].leaf()
	}
	halves := [2][]Nonce{nonces[:len(nonces)/2], nonces[len(nonces)/2:]}
	tops := [2]chunk.Hash{p.grow(halves[0]), p.grow(halves[1])}
	for i, half := range halves {
		for _, n := range half {
			p[n] = append(p[n], tops[1-i])
		}
	}
	return parent(tops[0], tops[1])
}

// A Motion is what a witness signs if its ballot counts, and it knows of no commit that the root lacks.
type Motion struct {
	Root, Calls chunk.Hash
	// Witnesses is who they all are, or a caller with an old roster could take a few for a majority.
	Witnesses []member.ID
}

func (m Motion) message() []byte {
	b := slices.Concat([]byte("fresh\x00"), m.Root[:], m.Calls[:])
	for _, id := range m.Witnesses {
		b = append(b, id[:]...)
	}
	return b
}

// Sign gives a witness's aye.
func (m Motion) Sign(witness *member.Identity) []byte { return witness.Sign(m.message()) }

// SignedBy reports whether a signature is a witness's aye.
func (m Motion) SignedBy(witness member.ID, signature []byte) bool {
	return witness.Verify(m.message(), signature)
}

// Freshness proves to one caller that most witnesses found a root fresh after its call began.
type Freshness struct {
	_    struct{}     `cbor:",toarray"`
	Path []chunk.Hash // from the call's nonce
	Ayes [][]byte     // in the order of the witnesses; empty for one that gave none
}

// Proves reports whether f shows that, among the given witnesses.
func (f Freshness) Proves(root chunk.Hash, nonce Nonce, witnesses []member.ID) bool {
	m := Motion{Root: root, Calls: nonce.leaf(), Witnesses: witnesses}
	for _, sibling := range f.Path {
		m.Calls = parent(m.Calls, sibling)
	}
	ayes := 0
	for i, signature := range f.Ayes[:min(len(f.Ayes), len(witnesses))] {
		if m.SignedBy(witnesses[i], signature) {
			ayes++
		}
	}
	return ayes > len(witnesses)/2
}
