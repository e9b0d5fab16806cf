// Package member says who belongs to an atlas, in what role, and which
// stations keep what.
//
// Trust runs down a chain of three keys. The atlas key grants a role to an
// invite key, which a token carries to the newcomer; the invite key certifies
// the newcomer's own key. Anyone who knows the atlas's public key can check the
// chain, so the atlas key is needed only to invite and to revoke. Nothing in
// the chain expires: a boat's clock may be anything.
package member

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"

	"tidewater/internal/base/op"
)

// ID is an ed25519 public key: of a member, an invite or an atlas.
type ID [ed25519.PublicKeySize]byte

// shortID is the part of an ID that people see and type.
type shortID [8]byte

func (id ID) short() shortID { return shortID(id[:]) }

// String is the short form: the first eight bytes in hex.
func (id ID) String() string { return hex.EncodeToString(id[:len(shortID{})]) }

// Hex is the full form.
func (id ID) Hex() string { return hex.EncodeToString(id[:]) }

// Compare orders IDs as bytes.
func (id ID) Compare(o ID) int { return bytes.Compare(id[:], o[:]) }

// IsZero reports whether id names nobody.
func (id ID) IsZero() bool { return id == ID{} }

// ParseID reads the full or the short form. The short form gives an ID that
// ends in zeros, which only WithRevoked and WithRetired understand.
func ParseID(s string) (ID, error) {
	var id ID
	b, err := hex.DecodeString(s)
	if err != nil || len(b) != len(id) && len(b) != len(shortID{}) {
		return id, op.BadInput("%q is not a member id: give the 16 hex digits that status shows, or all 64", s)
	}
	copy(id[:], b)
	return id, nil
}

// Verify reports whether sig is what this member's Identity.Sign made of msg.
func (id ID) Verify(msg, sig []byte) bool { return forMessage.verify(id, msg, sig) }

// Role is what a member may do. Each role may do all that the lesser ones may.
type Role byte

// The roles, least first.
const (
	Reader Role = 1 + iota
	Boat
	Station
)

func (r Role) String() string {
	switch r {
	case Reader:
		return "reader"
	case Boat:
		return "boat"
	case Station:
		return "station"
	}
	return "stranger"
}

func (r Role) valid() bool { return Reader <= r && r <= Station }

// ParseRole reads what String prints.
func ParseRole(s string) (Role, error) {
	for r := Reader; r.valid(); r++ {
		if r.String() == s {
			return r, nil
		}
	}
	return 0, op.BadInput("%q is not a role: use station, boat or reader", s)
}

// Member is what a credential proves about the holder of a key.
type Member struct {
	ID     ID
	Role   Role
	Invite ID // the invite key of the token that it joined with
}

// A purpose starts everything that is signed, so that a signature made for one
// use is worthless for another. TLS and X.509 sign with member keys too; their
// messages start with a space and with 0x30.
type purpose string

const (
	forGrant     purpose = "tidewater grant"
	forMember    purpose = "tidewater member"
	forStatement purpose = "tidewater roster"
	forMessage   purpose = "tidewater message"
)

func (p purpose) wrap(msg []byte) []byte {
	b := make([]byte, 0, len(p)+1+len(msg))
	return append(append(append(b, p...), 0), msg...)
}

func (p purpose) sign(key ed25519.PrivateKey, msg []byte) []byte {
	return ed25519.Sign(key, p.wrap(msg))
}

func (p purpose) verify(signer ID, msg, sig []byte) bool {
	return ed25519.Verify(signer[:], p.wrap(msg), sig)
}

func publicID(key ed25519.PrivateKey) ID { return ID(key[ed25519.SeedSize:]) }
