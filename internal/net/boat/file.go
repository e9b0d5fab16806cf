package boat

import (
	"bufio"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"io"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// A hand-over file is one side of a swap with a peer that holds nothing. After fileMagic come messages, each a 32-bit
// length and that much CBOR: the writer's credential, a swapHello, and swapItems up to the parcel. Then come a length
// of 0, and the writer's signature of all before it, which stands in for a swap's authenticated link.
const (
	fileMagic      = "Tidewater commits 1\n"
	maxFileMessage = chunk.MaxSize + 1<<20
)

func fileDigest(h hash.Hash) []byte { return h.Sum([]byte("hand-over file\x00")) }

// WriteFile writes the pending and carried commits as a hand-over file.
func (b Boat) WriteFile(ctx context.Context, w io.Writer) (given Given, err error) {
	defer b.DB.Work()()
	digest, out := sha256.New(), bufio.NewWriter(w) // out keeps its first error for Flush
	file := fileWriter{io.MultiWriter(digest, out)}
	_, _ = io.WriteString(file, fileMagic)
	_ = file.Send(b.X.Self.Credential())
	_ = file.Send(b.hello(b.DB.Commits.Holdings()))
	if err := b.sendParcel(core.Briefly(ctx), file, head.Holdings{}, &given); err != nil {
		return given, err
	}
	_, _ = file.Write(make([]byte, 4))
	_, _ = out.Write(b.X.Self.Sign(fileDigest(digest)))
	return given, out.Flush()
}

type fileWriter struct{ io.Writer }

func (w fileWriter) Queue(v any) error { return w.Send(v) }

func (w fileWriter) Send(v any) error {
	body := history.Marshal(v)
	_, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	return err
}

// ReadFile takes in a hand-over file as a swap would, and counts its commits. It changes nothing before it has read
// the whole file, and found it signed by a member.
func (b Boat) ReadFile(ctx context.Context, r io.Reader) (taken Given, err error) {
	if b.X.Self.Role() < member.Boat {
		return taken, op.BadInput("this peer is a reader, and can't carry commits; take the file to a boat or a station")
	}
	defer b.DB.Work()()
	messages := b.DB.Config().Space.NewSet()
	defer messages.Close()
	w := messages.NewWriter()
	digest, signature, err := spoolFile(ctx, r, w)
	if err = cmp.Or(err, w.Close()); err != nil {
		return taken, err
	}
	file := fileReader{messages.Read(nil, nil)}
	defer file.Close()
	if err := b.admitFile(file, digest, signature); errors.Is(err, link.ErrDenied) {
		return taken, op.BadInput("the member that wrote the file is shut out, so nothing was taken in: %w", err)
	} else if err != nil {
		return taken, err
	}
	parcel, err := b.receiveParcel(ctx, file, &taken)
	if err != nil {
		return taken, err
	}
	return taken, b.DB.Unpack(ctx, parcel)
}

// admitFile checks a file's signature, and its writer as the other boat of a swap is checked.
func (b Boat) admitFile(file fileReader, digest, signature []byte) error {
	var credential []byte
	if file.Recv(&credential) != nil || !member.Claimed(credential).ID.Verify(digest, signature) {
		return cmp.Or(file.Err(), errDamagedFile)
	}
	writer, err := member.Verify(b.X.Self.Atlas(), credential)
	if err != nil || writer.Role < member.Boat {
		return op.BadInput("the file is not from a boat or station of this atlas, so nothing was taken in")
	}
	var hello swapHello
	if err := file.Recv(&hello); err != nil {
		return err
	}
	if err := b.admit(writer); err != nil { // a link would not have let it speak
		return err
	}
	return b.takeHello(writer, hello)
}

var errDamagedFile = op.BadInput("the file of commits is cut short or damaged, so nothing was taken in; copy it again")

// spoolFile adds a file's messages to out, in order. It returns what the signature must be of, and the signature.
func spoolFile(ctx context.Context, r io.Reader, out *extsort.Writer) (signed, signature []byte, err error) {
	defer func() {
		if err == io.EOF || err == io.ErrUnexpectedEOF {
			err = errDamagedFile
		}
	}()
	digest, buffered := sha256.New(), bufio.NewReader(r)
	in := io.TeeReader(buffered, digest)
	if magic, err := io.ReadAll(io.LimitReader(in, int64(len(fileMagic)))); err != nil || string(magic) != fileMagic {
		return nil, nil, cmp.Or(err,
			op.BadInput("this is not a file of commits that a sync of this version wrote, so nothing was taken in"))
	}
	for n := uint64(0); ; n++ {
		message, err := readFileMessage(in)
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return nil, nil, err
		} else if len(message) == 0 {
			break
		}
		if err := out.Add(binary.BigEndian.AppendUint64(nil, n), message); err != nil {
			return nil, nil, err
		}
	}
	signature, err = io.ReadAll(io.LimitReader(buffered, ed25519.SignatureSize+1)) // so that nothing may follow it
	return fileDigest(digest), signature, err
}

func readFileMessage(in io.Reader) ([]byte, error) {
	var size uint32
	if err := binary.Read(in, binary.BigEndian, &size); err != nil || size > maxFileMessage {
		return nil, cmp.Or(err, errDamagedFile)
	}
	message := make([]byte, size)
	_, err := io.ReadFull(in, message)
	return message, err
}

type fileReader struct{ *extsort.Iter }

func (r fileReader) Recv(v any) error {
	if !r.Next() || history.UnmarshalReceived(r.Value(), v) != nil {
		return cmp.Or(r.Err(), errDamagedFile)
	}
	return nil
}
