package exchange

import (
	"errors"
	"io"
	"slices"

	"tidewater/internal/model/nodebatch"
	"tidewater/internal/net/link"
	"tidewater/internal/net/partial"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A boat keeps the start of a frame that is slow or breaks off, under the node that it was awaiting. A later walk from that
// node names the start, and a sender whose frame begins with it sends only the rest. Most batches depend on those before
// them, so that works only for a walk's first, and for a large node, which always travels alone.

// A frame to a boat that begins with one of these is no batch or piece of the usual kinds.
const (
	aloneMark = 0x80 // a batch of one node, with a model of its own
	restMark  = 0x81 // the number of a start in the request, and then what follows that
)

// aloneBytes is the size from which a node travels alone. Few are so large unless a record in them is.
const aloneBytes = 96 << 10

func encodeAlone(node []byte) []byte {
	return append([]byte{aloneMark}, new(nodebatch.Encoder).Encode([][]byte{node})...)
}

// decodeBatch decodes the next batch of a stream, or one that is alone.
func decodeBatch(stream *nodebatch.Decoder, batch []byte) ([][]byte, error) {
	if len(batch) > 0 && batch[0] == aloneMark {
		return new(nodebatch.Decoder).Decode(batch[1:])
	}
	return stream.Decode(batch)
}

// mostStarts bounds those of one request, each of which may cost its sender a hash of every frame.
const mostStarts = 8

// lessStart returns what to send for a frame, to a boat that has some starts.
func lessStart(frame []byte, starts []partial.Prefix) []byte {
	for i, p := range starts[:min(len(starts), mostStarts)] {
		if p.Begins(frame) {
			starts[i].Length = 0 // no other frame has it
			return append([]byte{restMark, byte(i)}, frame[p.Length:]...)
		}
	}
	return frame
}

// A start's owner says how far its answer had come. One that broke off early tells of a link that carries little at a time.
const (
	brokeEarly, brokeLate = "early", "late"
	earlyBytes            = 1 << 20
)

// startsOf returns the keys of the starts that this peer has of some subtrees' first nodes.
func (x *Exchange) startsOf(subtrees []prolly.Subtree, owners ...string) (keys []partial.Key) {
	for _, owner := range owners {
		for _, h := range x.Partial.Of(owner) {
			if x.Store.Has(h) {
				x.Partial.Drop(partial.Key{Owner: owner, Chunk: h})
			} else if slices.ContainsFunc(subtrees, func(s prolly.Subtree) bool { return s.Hash == h }) {
				keys = append(keys, partial.Key{Owner: owner, Chunk: h})
			}
		}
	}
	return keys
}

// A resumer reads the frames of one answer to a boat.
type resumer struct {
	byteStream
	store   *partial.Store
	awaited *chunk.Hash
	starts  [][]byte // as the request has named them
	read    int
}

// newResumer also returns the starts for the request to name.
func (x *Exchange) newResumer(from []prolly.Subtree, awaited *chunk.Hash) (r *resumer, named []partial.Prefix) {
	r = &resumer{store: x.Partial, awaited: awaited}
	for _, key := range x.startsOf(from, brokeEarly, brokeLate) {
		start := x.Partial.Load(key)
		r.starts, named = append(r.starts, start), append(named, partial.PrefixOf(start))
	}
	return r, named
}

// readBody reads a frame of n bytes, and returns it with any start that it stands for.
func (r *resumer) readBody(n int) ([]byte, error) {
	body, err := r.readStart(n)
	if err != nil || len(body) == cap(body) {
		return body, err
	}
	key := partial.Key{Owner: brokeEarly, Chunk: *r.awaited}
	if r.read >= earlyBytes {
		key.Owner = brokeLate
	}
	if r.read += n; cap(body) < 2*partial.Least {
		_, err = io.ReadFull(r, body[len(body):cap(body)])
		return body[:cap(body)], err
	}
	arrival := partial.Follow(r.store.Saver(key))
	for len(body) < cap(body) && err == nil {
		n, err = r.Read(body[len(body):cap(body)])
		body = body[:len(body)+n]
		arrival.Grew(body)
	}
	if len(body) < cap(body) {
		arrival.Broken()
		return nil, unexpected(err)
	}
	arrival.Whole()
	r.store.Drop(partial.Key{Owner: brokeEarly, Chunk: key.Chunk})
	r.store.Drop(partial.Key{Owner: brokeLate, Chunk: key.Chunk})
	return body, nil
}

// readStart reads as much of a frame as tells what it is. It returns the start of the whole, with exactly the room for the rest.
func (r *resumer) readStart(n int) ([]byte, error) {
	mark, err := r.ReadByte()
	if err != nil || mark != restMark {
		return append(make([]byte, 0, n), mark), unexpected(err)
	}
	i, err := r.ReadByte()
	if err != nil {
		return nil, unexpected(err)
	} else if n < 2 || int(i) >= len(r.starts) || len(r.starts[i])+n > link.MaxMessage {
		return nil, errors.New("it went on from a start that this peer doesn't have")
	}
	return append(make([]byte, 0, len(r.starts[i])+n-2), r.starts[i]...), nil
}

func unexpected(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
