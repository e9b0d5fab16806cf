package member

// CredentialOf returns the credential in a station's statements, or nil if it has made none.
func (r *Roster) CredentialOf(id ID) []byte {
	for _, s := range r.statements {
		if s.credential != nil && s.member.ID == id {
			return s.credential
		}
	}
	return nil
}
