package link

import (
	"encoding/asn1"
	"encoding/binary"
	"errors"
	"maps"
	"strings"

	"tidewater/internal/base/version"
	"tidewater/internal/base/wire"
	"tidewater/internal/net/member"
)

// protocol is the name that ALPN agrees on, and never changes: versions are in
// the certificates, where they are authenticated and cost no round trip. Builds
// from before there were versions know only "tidewater/1", so TLS itself turns
// them away, in both directions.
const protocol = "tidewater"

// versionOID names the certificate extension that holds a peer's versions.
func versionOID() asn1.ObjectIdentifier { return asn1.ObjectIdentifier{2, 999, 2} }

// maxBuildName bounds what a peer can make another remember and print.
const maxBuildName = 64

func encodeVersion(v version.Info) (b []byte) {
	for _, n := range []int{v.Protocol, v.OldestProtocol, v.Shore, v.Folder} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return wire.AppendBytes(b, []byte(v.Build))
}

// decodeVersion lets more follow, because every build must be able to read every other's numbers.
func decodeVersion(b []byte) (v version.Info, err error) {
	r := wire.NewReader(b)
	for _, n := range []*int{&v.Protocol, &v.OldestProtocol, &v.Shore, &v.Folder} {
		*n = int(r.Uvarint())
	}
	name := r.Bytes()
	if r.Err() != nil {
		return version.Info{}, errors.New("the peer's certificate does not say which version it runs")
	}
	v.Build = strings.Map(func(c rune) rune {
		if c < ' ' || c > '~' {
			return '?'
		}
		return c
	}, string(name[:min(len(name), maxBuildName)]))
	return v, nil
}

// checkVersion notes what a member runs, and says why this node can't work with it, or nil.
func (n *Node) checkVersion(m member.Member, v version.Info) error {
	if !m.ID.IsZero() {
		n.mu.Lock()
		n.versions[m.ID] = v
		n.mu.Unlock()
	}
	return n.version.Check(v, m.Role == member.Station && n.self.Role() == member.Station)
}

// Versions returns what each member ran when this node last met it, or was refused by it.
func (n *Node) Versions() map[member.ID]version.Info {
	n.mu.Lock()
	defer n.mu.Unlock()
	return maps.Clone(n.versions)
}

func isMismatch(err error) bool {
	_, ok := errors.AsType[*version.Mismatch](err)
	return ok
}

// denial makes an error match ErrDenied, so that nobody tries again, without changing its words.
type denial struct{ error }

func (d denial) Unwrap() []error { return []error{ErrDenied, d.error} }
