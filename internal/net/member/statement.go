package member

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/wire"
)

// kind is a statement's first byte. A signed statement ends with a signature
// over the atlas's id and all its other bytes.
type kind byte

const (
	kindEntry      kind = 1 // credential, redeemed, joined, version, address, site; signed by the station
	kindLeave      kind = 2 // credential; signed by the station
	kindRetire     kind = 3 // invite key; signed by the atlas key
	kindRevoke     kind = 4 // short id of a member or an invite; signed by the atlas key
	kindBar        kind = 5 // a revoked member's credential, which names its invite; unsigned, and so taken only from stations
	kindCopies     kind = 6 // the setting for the number of copies, version; signed by the atlas key
	kindWarrant    kind = 7 // credential, version, the marks of the stations that it vouches for; signed by the station
	kindFounded    kind = 8 // the folder version with which the atlas was created; signed by the atlas key
	kindKeyWarrant kind = 9 // version, the marks of the stations that it vouches for; signed by the atlas key
)

const maxName = 255 // of an address or a site

// A slot holds at most one statement in a roster. Its key is an invite key or
// a revoked id, so only the atlas key can make a roster longer.
type slot struct {
	kind kind
	key  ID
}

func (a slot) compare(b slot) int { return cmp.Or(cmp.Compare(a.kind, b.kind), a.key.Compare(b.key)) }

// A statement is one immutable fact of a roster.
type statement struct {
	raw   []byte
	print Print
	slot
	credential []byte // nil in those signed by the atlas key
	member     Member // what the credential claims

	version uint64 // of an entry, a warrant or a setting, or the founder's folder
	copies  int    // the setting
	marks   []Mark // of a warrant

	// Entries only.
	redeemed, joined int64 // Unix ns
	addr, site       string
}

// beats is a total order on the statements of a slot, which makes merging
// commutative and associative. A member's highest version counts. Between two members
// of one token the order proves nothing, so a RosterStore doesn't go by it: see chain.go.
func (s *statement) beats(o *statement) bool {
	return s != o && cmp.Or(
		cmp.Compare(s.redeemed, o.redeemed),
		s.member.ID.Compare(o.member.ID),
		cmp.Compare(len(o.marks), len(s.marks)), // a restored station gets back the warrant that it has forgotten
		cmp.Compare(o.version, s.version),
		bytes.Compare(s.raw, o.raw)) < 0
}

// parseStatement checks the form of raw, but no signature. It keeps a copy.
func parseStatement(raw []byte) (*statement, error) {
	s := &statement{raw: bytes.Clone(raw)}
	sum := sha256.Sum256(raw)
	s.print = Print(sum[:])
	r := wire.NewReader(s.raw)
	switch s.kind = kind(r.Byte()); s.kind {
	case kindEntry:
		s.readCredential(&r, Station)
		s.redeemed, s.joined, s.version = r.Varint(), r.Varint(), r.Uvarint()
		s.addr, s.site = string(r.Bytes()), string(r.Bytes())
	case kindLeave:
		s.readCredential(&r, Station)
	case kindWarrant:
		s.readCredential(&r, Station)
		s.version, s.marks = r.Uvarint(), readMarks(&r)
	case kindKeyWarrant:
		s.version, s.marks = r.Uvarint(), readMarks(&r)
	case kindRetire:
		r.Fill(s.key[:])
	case kindRevoke:
		r.Fill(s.key[:len(shortID{})])
	case kindBar:
		s.readCredential(&r, Reader)
	case kindCopies:
		if s.copies, s.version = int(r.Byte()), r.Uvarint(); !isCopiesSetting(s.copies) {
			r.Fail()
		}
	case kindFounded:
		s.version = uint64(r.Byte())
	default:
		r.Fail()
	}
	if s.kind != kindBar {
		r.Take(ed25519.SignatureSize)
	}
	if len(s.addr) > maxName || len(s.site) > maxName {
		r.Fail()
	}
	return s, r.Close()
}

func (s *statement) readCredential(r *wire.Reader, least Role) {
	s.credential = r.Take(CredentialSize)
	m, ok := claim(s.credential)
	if !ok || m.Role < least {
		r.Fail()
	}
	s.member, s.key = m, m.Invite
}

// verify checks the statement's signatures.
func (s *statement) verify(atlas ID) error {
	signer := atlas
	if s.credential != nil {
		if _, err := Verify(atlas, s.credential); err != nil {
			return err
		}
		signer = s.member.ID
	}
	if s.kind == kindBar {
		return nil
	}
	n := len(s.raw) - ed25519.SignatureSize
	if !forStatement.verify(signer, slices.Concat(atlas[:], s.raw[:n]), s.raw[n:]) {
		return errors.New("a statement has a false signature")
	}
	return nil
}

func signStatement(atlas ID, key ed25519.PrivateKey, k kind, body []byte) []byte {
	raw := append([]byte{byte(k)}, body...)
	return append(raw, forStatement.sign(key, slices.Concat(atlas[:], raw))...)
}

func barStatement(credential []byte) []byte { return append([]byte{byte(kindBar)}, credential...) }

func warrantStatement(i *Identity, version uint64, marks []Mark) []byte {
	return signStatement(i.atlas, i.key, kindWarrant, appendMarks(binary.AppendUvarint(bytes.Clone(i.credential), version), marks))
}

func (s *statement) isEntryOf(id ID) bool { return s.kind == kindEntry && s.member.ID == id }

// versionAfter returns the version that follows that of old, which may be nil. Versions keep up with the clock, so
// that a peer which has forgotten its latest statement still beats it; and they exceed old's, in case the clock is behind.
func versionAfter(old *statement, now time.Time) uint64 {
	version := uint64(max(now.UnixMilli(), 0))
	if old != nil {
		return max(version, old.version+1)
	}
	return version
}

// entryStatement makes the entry that follows old, which may be nil.
func entryStatement(i *Identity, old *statement, addr, site string, now time.Time) []byte {
	joined, version := now.UnixNano(), versionAfter(old, now)
	if old != nil {
		joined = old.joined
	}
	b := binary.AppendVarint(bytes.Clone(i.credential), i.redeemed)
	b = binary.AppendUvarint(binary.AppendVarint(b, joined), version)
	return signStatement(i.atlas, i.key, kindEntry, wire.AppendBytes(wire.AppendBytes(b, addr), site))
}
