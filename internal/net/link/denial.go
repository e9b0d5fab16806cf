package link

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"tidewater/internal/net/member"
)

// A member must stop once it is revoked, but not on another's mere word. So a node that knows either end of a connection
// to be revoked finishes the handshake, and answers with a denial in place of HTTP/2: denialMark, and then the signed
// revocation, as a roster.
const (
	denialMark = 0xff // HTTP/2 begins with a short frame, and so with a zero
	maxDenial  = 1 << 10
)

const rejoinAdvice = "ask for a new token and join again, but keep this folder until pending --edits has saved its work"

// ErrSelfRevoked is the error of every call by a node that knows itself to be revoked. It matches ErrDenied.
var ErrSelfRevoked = fmt.Errorf("%w: this peer is revoked; %s", ErrDenied, rejoinAdvice)

// denialFor returns what p is to be told in place of being served, or nil.
func (n *Node) denialFor(p peer) []byte {
	proof := n.rosters.Roster().ProofOfRevocation(p.Member)
	if own := n.revocation.Load(); proof == nil && own != nil {
		proof = *own
	}
	if proof == nil {
		return nil
	}
	return append([]byte{denialMark}, proof...)
}

// readDenial takes in a denial that began with the given bytes, and returns why the connection has ended.
func (c *conn) readDenial(start []byte) error {
	n := c.node
	proof, _ := io.ReadAll(io.LimitReader(io.MultiReader(bytes.NewReader(start[1:]), c.Conn), maxDenial)) // a cut one proves nothing
	if n.TakeRevocation(proof) {
		return ErrSelfRevoked
	}
	if member.ProvesRevocation(n.self.Atlas(), proof, c.peer.Member) {
		_, _ = n.rosters.MergeFrom(member.ID{}, proof) // or else it is told again
		return fmt.Errorf("it is %w", member.ErrRevoked)
	}
	return errors.New("its answer makes no sense")
}

// TakeRevocation reports whether a proof is that of this member's revocation. If it is, the node makes and takes no
// call from then on, not even of itself.
func (n *Node) TakeRevocation(proof []byte) bool {
	if !member.ProvesRevocation(n.self.Atlas(), proof, n.self.Member()) {
		return false
	}
	if f := n.onRevocation.Load(); f != nil && !n.Revoked() {
		(*f)(proof)
	}
	n.revocation.Store(&proof)
	for _, c := range n.allConns() {
		c.fail(ErrSelfRevoked)
	}
	return true
}

// OnRevocation has f given the proof of this member's revocation, to keep for TakeRevocation after a restart.
func (n *Node) OnRevocation(f func(proof []byte)) { n.onRevocation.Store(&f) }

// Revoked reports whether this node has the proof that its member is revoked.
func (n *Node) Revoked() bool { return n.revocation.Load() != nil }

// stopped says why the node makes no more calls, or nil.
func (n *Node) stopped() error {
	if n.ctx.Err() == nil && n.Revoked() {
		return ErrSelfRevoked
	}
	return context.Cause(n.ctx)
}
