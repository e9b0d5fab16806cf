package exchange

import (
	"crypto/ed25519"
	"slices"

	"tidewater/internal/net/member"
)

// A peer that was away when a token was used can't tell its member from a thief. So the member shows a proof of its join:
// the signed word of the station that it joined at, that station's credential, and maybe the word of an older station,
// which more peers list. Proofs from before protocol 11 end after the first word.

// wordSize is the length of a station's id and signature.
const wordSize = len(member.ID{}) + ed25519.SignatureSize

func joinMessage(m member.Member) []byte {
	return slices.Concat([]byte("joined\x00"), m.Invite[:], m.ID[:])
}

// ProveJoin returns this station's word that m is the member that its token made.
func (x *Exchange) ProveJoin(m member.Member) []byte {
	self := x.Self.ID()
	return slices.Concat(self[:], x.Self.Sign(joinMessage(m)))
}

// JoinProof returns the proof for a member that most witnesses have noted. second is another station's word, or nil.
func (x *Exchange) JoinProof(m member.Member, second []byte) []byte {
	return slices.Concat(x.ProveJoin(m), x.Self.Credential(), second)
}

func splitProof(proof []byte) (first, credential, second []byte) {
	if len(proof) < wordSize+member.CredentialSize {
		return proof, nil, nil
	}
	return proof[:wordSize], proof[wordSize:][:member.CredentialSize], proof[wordSize+member.CredentialSize:]
}

// signerOf returns who has given a word for m, or the zero ID if it is false.
func signerOf(word []byte, m member.Member) (signer member.ID) {
	if signature := word[copy(signer[:], word):]; !signer.Verify(joinMessage(m), signature) {
		return member.ID{}
	}
	return signer
}

// JoinedAt returns the station whose word for m begins a proof, or the zero ID.
func JoinedAt(proof []byte, m member.Member) member.ID {
	first, _, _ := splitProof(proof)
	return signerOf(first, m)
}

// ProvesJoin reports whether a station of the roster has signed a proof for m.
func (x *Exchange) ProvesJoin(proof []byte, m member.Member) bool {
	first, _, second := splitProof(proof)
	return len(second) <= wordSize && slices.ContainsFunc([][]byte{first, second}, func(word []byte) bool {
		_, listed := x.Rosters.Roster().Station(signerOf(word, m))
		return listed
	})
}

// stationOf returns the station whose word and credential begin a proof for m.
func (x *Exchange) stationOf(proof []byte, m member.Member) (_ member.Member, ok bool) {
	first, credential, _ := splitProof(proof)
	signer, err := member.Verify(x.Self.Atlas(), credential)
	return signer, err == nil && signer.Role == member.Station && !signer.ID.IsZero() && signerOf(first, m) == signer.ID
}

// ProofIsCurrent reports whether a proof for m has the credential of its station, and that is not known to be shut out.
func (x *Exchange) ProofIsCurrent(proof []byte, m member.Member) bool {
	signer, ok := x.stationOf(proof, m)
	return ok && x.Rosters.Roster().Admit(signer) == nil
}

// provesJoinAtSea also takes the word of a station that is unknown here, or has been revoked. Stations may have been
// replaced since either boat sailed, and no proof can be renewed at sea.
func (x *Exchange) provesJoinAtSea(proof []byte, m member.Member) bool {
	roster := x.Rosters.Roster()
	if signer, ok := x.stationOf(proof, m); ok && (roster.Admit(signer) == nil || roster.Revoked(signer)) {
		return true
	}
	older := signerOf(proof, m) // of a proof that is only a word
	return x.ProvesJoin(proof, m) || slices.ContainsFunc(roster.RevokedStations(), func(s member.Member) bool { return s.ID == older })
}
