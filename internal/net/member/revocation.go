package member

// ProofOfRevocation encodes, as a roster, the atlas key's word that m or its token is revoked. It is nil if r has none.
func (r *Roster) ProofOfRevocation(m Member) []byte {
	for _, id := range []ID{m.ID, m.Invite} {
		if s := r.revocationOf(id); s != nil {
			return (&Roster{statements: map[slot]*statement{s.slot: s}}).Encode()
		}
	}
	return nil
}

// ProvesRevocation reports whether proof is what ProofOfRevocation gives for m, with a true signature.
func ProvesRevocation(atlas ID, proof []byte, m Member) bool {
	r, err := NewRoster(atlas).MergeEncoded(proof)
	return err == nil && len(r.statements) == 1 && r.ProofOfRevocation(m) != nil
}

func (r *Roster) revocationOf(id ID) *statement {
	clear(id[len(shortID{}):])
	return r.statements[slot{kindRevoke, id}]
}

// names reports whether a revocation names id.
func (r *Roster) names(id ID) bool { return r.revocationOf(id) != nil }
