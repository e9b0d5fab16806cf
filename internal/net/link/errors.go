package link

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

var (
	// ErrClosed reports the use of a closed node or stream.
	ErrClosed = errors.New("the link is closed")
	// ErrDenied reports that a peer won't serve this member, or not in its role.
	ErrDenied = errors.New("denied")
	// ErrEnded is what a caller gets for writing after the handler returned nil.
	ErrEnded = errors.New("the peer has answered and reads no more")

	errSilent   = errors.New("it has gone silent")
	errReplaced = errors.New("a newer connection replaced this one")
	errHungUp   = errors.New("the connection was closed")
)

// RemoteError is a handler's error as its caller sees it. It matches
// op.ErrBadInput, op.ErrUnreachable, ErrDenied or an op.Reason if the original did.
type RemoteError struct {
	Peer    member.ID
	Method  string
	Message string
	class   error
	reason  op.Reason
}

func (e *RemoteError) Error() string { return fmt.Sprintf("peer %s: %s", e.Peer, e.Message) }

func (e *RemoteError) Unwrap() error { return e.class }

func (e *RemoteError) Is(target error) bool { return e.reason != "" && target == e.reason }

// A handler's error travels in HTTP trailers.
const (
	classTrailer   = "Tw-Class"
	reasonTrailer  = "Tw-Reason"
	messageTrailer = "Tw-Error"

	// Escaped, a message must fit in one frame: see frameWriter.ping.
	maxErrorMessage = 2 << 10
)

type errorClass struct {
	name string
	err  error
}

func errorClasses() []errorClass {
	return []errorClass{{"bad-input", op.ErrBadInput}, {"unreachable", op.ErrUnreachable}, {"denied", ErrDenied}}
}

func writeError(h http.Header, err error) {
	name, message := "failed", err.Error()
	for _, class := range errorClasses() {
		if errors.Is(err, class.err) {
			name = class.name
			break
		}
	}
	h.Set(http.TrailerPrefix+classTrailer, name)
	if reason := op.ReasonOf(err); reason != "" {
		h.Set(http.TrailerPrefix+reasonTrailer, string(reason))
	}
	h.Set(http.TrailerPrefix+messageTrailer, url.QueryEscape(message[:min(len(message), maxErrorMessage)]))
}

// readError returns what writeError was given, or nil.
func readError(trailer http.Header, from member.ID, method string) error {
	name := trailer.Get(classTrailer)
	if name == "" {
		return nil
	}
	message, _ := url.QueryUnescape(trailer.Get(messageTrailer)) // empty if garbled
	e := &RemoteError{Peer: from, Method: method, Message: message, reason: op.Reason(trailer.Get(reasonTrailer))}
	for _, class := range errorClasses() {
		if class.name == name {
			e.class = class.err
		}
	}
	return e
}

// lost describes a broken link. The cause is not wrapped, so that a cut can
// never be taken for io.EOF.
func lost(p peer, cause error) error {
	if errors.Is(cause, ErrDenied) {
		return cause
	}
	return op.Unreachable("lost the link to %s %s: %v", p.Role, p.ID, cause)
}
