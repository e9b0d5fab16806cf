// Package control lets a command reach the peer that is serving a folder.
//
// A [Server] offers a [tidewater.DB] over HTTP on a unix socket in the folder,
// and a [Client] is that DB again at the other end. Only the socket's file mode
// guards it: whoever can open it could also read the peer's key.
//
// Each call is one POST on a connection of its own, so closing the connection
// cancels the call. Both bodies are made of frames: a kind byte, a big-endian
// 32-bit length, and that many bytes.
//
//	request:  arguments frame, then the raw upload if the call takes one
//	response: any data, progress, clock and empty frames, then one outcome frame
//
// The empty frames are signs of life, by which a command tells a peer that is working from one that is stopped.
// They renew no timeout. The command's clock goes to the peer with the arguments, and runs there. Clock frames and the
// outcome bring it back.
//
// Neither side takes silence for an end. An upload is whole only once its last
// HTTP chunk has arrived, and an answer only once its outcome has.
package control

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/fxamacker/cbor/v2"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/base/version"
	"tidewater/internal/base/wire"
)

// pathPrefix holds the protocol's version. A command meets a peer of another
// version when the binary was replaced while the peer was running.
var pathPrefix = fmt.Sprintf("/v%d/", version.Socket)

const (
	frameArguments byte = 'a'
	frameData      byte = 'd'
	frameProgress  byte = 'p'
	frameAlive     byte = 'l'
	frameClock     byte = 'c'
	frameOutcome   byte = 'o'

	headerSize = 5
	// maxMessage bounds the frames that are decoded in memory: all but data.
	maxMessage = 1 << 30
	// bufferSize is large enough that system calls don't limit a stream.
	bufferSize = 256 << 10
)

// arguments is what a call passes besides its upload.
type arguments[A any] struct {
	Folder folderID // that the command is meant for
	Args   A
	Clock  op.Reading
	User   string
}

// outcome ends an answer. A DB may return a result beside an error, as Sync
// does when it has handed over but not settled, so both travel.
type outcome[R any] struct {
	Result R
	Err    *remoteError
	Clock  op.Reading
}

// none stands for the arguments or the result of a call that has none.
type none struct{}

// pair holds the arguments of a call that takes two strings.
type pair struct{ First, Second string }

type verifyArgs struct {
	Root    string
	Options tidewater.VerifyOptions
}

// errorClasses are the errors that errors.Is still finds after the crossing.
// Their positions are part of the protocol.
func errorClasses() []error {
	return []error{tidewater.ErrBadInput, tidewater.ErrUnreachable, tidewater.ErrNotFound, tidewater.ErrBusy, context.Canceled,
		tidewater.ErrPartial, tidewater.ErrUnconfirmed}
}

// remoteError is an error of the serving peer.
type remoteError struct {
	Message string
	Classes uint   // bit i is set if it matches errorClasses()[i]
	Parent  string // of a tidewater.UnconfirmedError
}

func toRemote(err error) *remoteError {
	if err == nil {
		return nil
	}
	refusal, _ := errors.AsType[tidewater.UnconfirmedError](err)
	e := &remoteError{Message: err.Error(), Parent: refusal.Parent}
	for i, class := range errorClasses() {
		if errors.Is(err, class) {
			e.Classes |= 1 << i
		}
	}
	return e
}

func (e *remoteError) Error() string { return e.Message }

func (e *remoteError) Is(target error) bool {
	for i, class := range errorClasses() {
		if class == target {
			return e.Classes&(1<<i) != 0
		}
	}
	return false
}

func (e *remoteError) As(target any) bool {
	refusal, ok := target.(*tidewater.UnconfirmedError)
	if ok = ok && e.Is(tidewater.ErrUnconfirmed); ok {
		*refusal = tidewater.UnconfirmedError{Reason: e, Parent: e.Parent}
	}
	return ok
}

func appendHeader(dst []byte, kind byte, size int) []byte {
	return binary.BigEndian.AppendUint32(append(dst, kind), uint32(size))
}

func readHeader(r io.Reader) (kind byte, size int64, err error) {
	var h [headerSize]byte
	if _, err := io.ReadFull(r, h[:]); err != nil {
		return 0, 0, err
	}
	return h[0], int64(binary.BigEndian.Uint32(h[1:])), nil
}

// encodeMessage returns a whole frame. Messages are CBOR because JSON would
// rewrite strings that aren't UTF-8, and an id bound may be any bytes.
func encodeMessage(kind byte, v any) ([]byte, error) {
	mode, err := cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
	if err != nil {
		return nil, err
	}
	body, err := mode.Marshal(v)
	if err != nil {
		return nil, err
	}
	if len(body) > maxMessage {
		return nil, fmt.Errorf("a message of %d bytes is too large for the peer's socket; ask for less", len(body))
	}
	return append(appendHeader(nil, kind, len(body)), body...), nil
}

// readMessage decodes the body of a frame whose header has been read.
func readMessage(r io.Reader, size int64, v any) error {
	if size > maxMessage {
		return fmt.Errorf("a message of %d bytes is too large", size)
	}
	body, err := io.ReadAll(io.LimitReader(r, size))
	if err != nil {
		return err
	}
	if int64(len(body)) < size {
		return io.ErrUnexpectedEOF
	}
	mode, err := cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()
	if err != nil {
		return err
	}
	return wire.Unmarshal(mode, body, v)
}
