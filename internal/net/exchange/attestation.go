package exchange

import (
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// An Attestation is a station's signed word on a root's ancestry summary. Boats pass it on,
// so that at sea one can prove that its base holds another's, and that a root is not made up.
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
	return x.sign(root, ancestrySummary)
}

func (x *Exchange) sign(root chunk.Hash, ancestrySummary history.AncestrySummary) *Attestation {
	v := Attestation{Root: root, Ancestry: ancestrySummary, Station: x.Self.ID()}
	v.Signature = x.Self.Sign(v.message())
	return &v
}

// Believes reports whether an attestation is signed by a station of the roster.
func (x *Exchange) Believes(v Attestation) bool {
	_, station := x.Rosters.Roster().Station(v.Station)
	return station && v.Station.Verify(v.message(), v.Signature)
}

// AttestationPrefix and a root name the attestation that a boat keeps for it.
const AttestationPrefix = "voucher/"

// mostAttested bounds the roots of one answer that get attestations. A prefix that fits more names none of them.
const mostAttested = 2

// attest adds a station's word to the settled roots of this peer's answer: its own, or the one that it was given.
func (x *Exchange) attest(answer []history.Named) []history.Named {
	for i, n := range answer {
		if len(answer) > mostAttested || !n.Version.IsSettled() {
			continue
		}
		if kept, ok, _ := x.Store.Meta(AttestationPrefix + n.Hash.String()); ok {
			answer[i].Attestation = kept
			answer[i].Attester = x.Rosters.Roster().CredentialOf(x.Attester(answer[i]))
		} else if listed, ok, _ := (history.Names{Store: x.Store}).Get(n.Hash); ok && !listed.MergedHere() && x.isStation() {
			answer[i].Attestation = history.Marshal(x.sign(n.Hash, history.AncestrySummary{}))
		}
	}
	return answer
}

// checkAttestations gives all answers about a root a true attestation, if one of them has that, and otherwise none.
// A boat keeps it, as it may come to hold the root.
func (x *Exchange) checkAttestations(answers []history.Named) []history.Named {
	believed := map[chunk.Hash][]byte{}
	for _, n := range answers {
		if believed[n.Hash] == nil && !x.Attester(n).IsZero() {
			believed[n.Hash] = n.Attestation
			if _, kept, err := x.Store.Meta(AttestationPrefix + n.Hash.String()); !kept && err == nil && !x.isStation() {
				var b chunk.Batch
				b.Set(AttestationPrefix+n.Hash.String(), n.Attestation)
				_ = x.Store.Apply(&b) // or its neighbours need the root's commits
			}
		}
	}
	for i, n := range answers {
		answers[i].Attestation = believed[n.Hash]
	}
	return answers
}

// Attester returns the station whose signed word an answer has on its root. It is zero if there is none.
func (x *Exchange) Attester(n history.Named) member.ID {
	var v Attestation
	if len(n.Attestation) == 0 || history.UnmarshalReceived(n.Attestation, &v) != nil || v.Root != n.Hash {
		return member.ID{}
	} else if x.Believes(v) {
		return v.Station
	}
	m, err := member.Verify(x.Self.Atlas(), n.Attester)
	if x.isStation() || err != nil || m.ID != v.Station || m.Role != member.Station || x.Rosters.Roster().Admit(m) != nil || !m.ID.Verify(v.message(), v.Signature) {
		return member.ID{}
	}
	return v.Station
}
