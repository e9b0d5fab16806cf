package member

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
)

// A credential is a grant followed by the member's key and the invite key's
// signature over all that. A grant is
//
//	version, role, segment bits, invite key, the atlas key's signature
const (
	credentialVersion = 1
	termsSize         = 3 + len(ID{})
	grantSize         = termsSize + ed25519.SignatureSize
	certifiedSize     = grantSize + len(ID{})

	// CredentialSize is the length of every credential.
	CredentialSize = certifiedSize + ed25519.SignatureSize
)

// ErrStranger reports a credential that this atlas did not issue.
var ErrStranger = errors.New("not a member of this atlas")

// newGrant makes an invite key, and grants it a role.
func newGrant(atlasKey ed25519.PrivateKey, r Role, segmentBits int) (grant []byte, inviteKey ed25519.PrivateKey) {
	inviteKey = newKey()
	invite := publicID(inviteKey)
	terms := append([]byte{credentialVersion, byte(r), byte(segmentBits)}, invite[:]...)
	return append(terms, forGrant.sign(atlasKey, terms)...), inviteKey
}

// certify turns a grant into a credential for id.
func certify(grant []byte, inviteKey ed25519.PrivateKey, id ID) []byte {
	certified := slices.Concat(grant, id[:])
	return append(certified, forMember.sign(inviteKey, certified)...)
}

// claim reads what a credential says, without checking that it is true.
func claim(credential []byte) (Member, bool) {
	if len(credential) != CredentialSize || credential[0] != credentialVersion {
		return Member{}, false
	}
	m := Member{ID: ID(credential[grantSize:]), Role: Role(credential[1]), Invite: ID(credential[3:])}
	return m, m.Role.valid()
}

// Claimed returns the member of a credential that has been verified before, or the zero Member.
func Claimed(credential []byte) Member {
	m, _ := claim(credential)
	return m
}

// Verify checks that a credential descends from the atlas key. Credentials are
// public: the caller must also see a signature by Member.ID, and ask the
// roster whether the member is revoked.
func Verify(atlas ID, credential []byte) (Member, error) {
	m, ok := claim(credential)
	if !ok {
		return Member{}, fmt.Errorf("unreadable credential: %w", ErrStranger)
	}
	c := issued{atlas, string(credential)}
	if verified.has(c) {
		return m, nil
	}
	if !forGrant.verify(atlas, credential[:termsSize], credential[termsSize:grantSize]) ||
		!forMember.verify(m.Invite, credential[:certifiedSize], credential[certifiedSize:]) {
		return Member{}, fmt.Errorf("peer %s is %w (%s)", m.ID, ErrStranger, atlas)
	}
	verified.add(c)
	return m, nil
}
