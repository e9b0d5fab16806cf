package link

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"
	"net"
	"time"

	"tidewater/internal/base/version"
	"tidewater/internal/net/member"
)

// A peer is the authenticated other end of a connection.
type peer struct {
	member.Member
	credential []byte
}

// credentialOID names the certificate extension that holds a credential. It is
// under the example arc: these certificates never meet a public PKI.
func credentialOID() asn1.ObjectIdentifier { return asn1.ObjectIdentifier{2, 999, 1} }

// newCertificate wraps the member key, its credential and its versions in the least
// that TLS accepts. Nobody looks at its names or signature.
func newCertificate(key crypto.Signer, credential []byte, v version.Info) (tls.Certificate, error) {
	template := &x509.Certificate{
		SerialNumber:    big.NewInt(1),
		NotBefore:       time.Unix(0, 0),
		NotAfter:        time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // or no session could be resumed
		ExtraExtensions: []pkix.Extension{{Id: credentialOID(), Value: credential}, {Id: versionOID(), Value: encodeVersion(v)}},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

func extension(cert *x509.Certificate, id asn1.ObjectIdentifier) []byte {
	for _, e := range cert.Extensions {
		if e.Id.Equal(id) {
			return e.Value
		}
	}
	return nil
}

// identify checks that a certificate's credential is of this atlas, and for
// the key whose possession TLS proves.
func identify(atlas member.ID, cert *x509.Certificate) (peer, error) {
	p := peer{credential: extension(cert, credentialOID())}
	var err error
	if p.Member, err = member.Verify(atlas, p.credential); err != nil {
		return peer{}, err
	}
	if !ed25519.PublicKey(p.ID[:]).Equal(cert.PublicKey) {
		return peer{}, fmt.Errorf("the peer shows the credential of %s without its key: %w", p.ID, member.ErrStranger)
	}
	return p, nil
}

// maxHandshake is ten times what a member sends in a handshake. TLS would hold 256 KiB for each stranger.
const maxHandshake = 16 << 10

var errLongHandshake = errors.New("the peer's handshake is too long")

// handshake authenticates both ends of l, and checks that their versions agree.
// side is tls.Client or tls.Server; want is who must be there, or zero for any member.
func (n *Node) handshake(ctx context.Context, l *meteredConn, side func(net.Conn, *tls.Config) *tls.Conn, want member.ID,
	admit func(peer) error,
) (*tls.Conn, peer, error) {
	cert, err := n.certificate()
	if err != nil {
		return nil, peer{}, err
	}
	l.shakingHands = true
	defer func() { l.shakingHands = false }()
	var p peer
	secure := side(l, &tls.Config{
		Certificates: []tls.Certificate{cert},
		MinVersion:   tls.VersionTLS13,
		NextProtos:   []string{protocol},
		// The post-quantum default would more than double the handshake.
		CurvePreferences:   []tls.CurveID{tls.X25519},
		ClientSessionCache: n.sessions(),
		WrapSession:        n.tickets.issue,
		UnwrapSession:      n.tickets.redeem,
		// VerifyConnection takes the place of the web's checks. It runs for a resumed session too, on that session's certificate.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			if state.NegotiatedProtocol != protocol || len(state.PeerCertificates) != 1 {
				return errors.New("the peer does not speak " + protocol)
			}
			if p, err = identify(n.self.Atlas(), state.PeerCertificates[0]); err != nil {
				return err
			}
			if _, listed := n.rosters.Roster().Station(p.ID); !want.IsZero() && p.ID != want && listed {
				return nil // it has yet to prove who it is
			} else if !want.IsZero() && p.ID != want {
				return unlisted{p.Member}
			}
			if err := admit(p); err != nil {
				return err
			}
			v, err := decodeVersion(extension(state.PeerCertificates[0], versionOID()))
			if err != nil {
				return err
			}
			return n.checkVersion(p.Member, v)
		},
	})
	if err := secure.HandshakeContext(ctx); isAlert(err, noApplicationProtocol) {
		return nil, peer{}, n.checkVersion(member.Member{ID: want}, version.Info{})
	} else if err != nil {
		return nil, peer{}, err
	} else if !want.IsZero() && p.ID != want {
		return nil, peer{}, otherStation(p.ID)
	}
	return secure, p, nil
}

// An otherStation is one of the roster that has answered at the address of another.
type otherStation member.ID

func (s otherStation) Error() string { return member.ID(s).String() + " answered instead" }

// An unlisted is a member that has answered at the address of another, and is no station of the roster.
type unlisted struct{ member.Member }

func (u unlisted) Error() string { return u.ID.String() + " answered instead" }

// OnSuccessor has f called if a station's address is answered by another, of which the roster knows nothing.
// Nothing proves it yet, so f may only ask it for its roster. f must not block.
func (n *Node) OnSuccessor(f func(Target)) { n.onSuccessor.Store(&f) }

const (
	// badCertificate refuses this member. In TLS 1.3 it arrives after the dialler's handshake is done.
	badCertificate = tls.AlertError(42)
	// noApplicationProtocol is how a build from before there were versions answers.
	noApplicationProtocol = tls.AlertError(120)
)

// isAlert reports whether err is that alert from the other end.
func isAlert(err error, alert tls.AlertError) bool {
	e, ok := errors.AsType[*net.OpError](err)
	return ok && e.Op == "remote error" && e.Err.Error() == alert.Error()
}
