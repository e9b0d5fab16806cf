package exchange

import (
	"errors"
	"io"
	"slices"
	"time"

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
// It drops those of nodes that have come by another way.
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

	chunks   *chunk.Store
	looked   time.Time // at whether to flush that,
	readThen int       // and how much had been read
}

// newResumer also returns the starts for the request to name.
func (x *Exchange) newResumer(from []prolly.Subtree, awaited *chunk.Hash) (r *resumer, named []partial.Prefix) {
	r = &resumer{store: x.Partial, awaited: awaited, chunks: x.Store, looked: time.Now()}
	for _, key := range x.startsOf(from, brokeEarly, brokeLate) {
		if start := x.Partial.Load(key); len(start) > 0 {
			r.starts, named = append(r.starts, start), append(named, partial.PrefixOf(start))
		}
	}
	return r, named
}

func (r *resumer) key() partial.Key {
	if r.read >= earlyBytes {
		return partial.Key{Owner: brokeLate, Chunk: *r.awaited}
	}
	return partial.Key{Owner: brokeEarly, Chunk: *r.awaited}
}

// A killed process loses the nodes that it has not flushed. That is worth a flush a second on a link under slowBytes a second.
const slowBytes = 256 << 10

func (r *resumer) flushIfSlow() {
	if since := time.Since(r.looked); r.chunks != nil && since >= time.Second {
		if r.read > r.readThen && float64(r.read-r.readThen) < slowBytes*since.Seconds() {
			_ = r.chunks.Sync() // the next write meets any failure
		}
		r.looked, r.readThen = time.Now(), r.read
	}
}

// readFrame returns the next frame, with any start that it stands for.
func (r *resumer) readFrame() (body []byte, err error) {
	r.flushIfSlow()
	n, err := readLength(r)
	if err == nil && n > 0 {
		body, err = r.readStart(n)
	}
	if err == nil && len(body) < cap(body) {
		body, err = r.readRest(body)
	}
	if key := r.key(); err == nil {
		r.read += n
	} else if err != io.EOF && r.read >= partial.Least && !slices.Contains(r.store.Of(key.Owner), key.Chunk) {
		r.store.Save(key, 0, nil) // which still tells that it broke off
	}
	return body, err
}

// readRest fills the room of a frame's start.
func (r *resumer) readRest(body []byte) (_ []byte, err error) {
	save := r.store.Saver(r.key())
	arrival := partial.Follow(func(soFar []byte, from int) bool {
		if from == 0 && r.chunks != nil { // only the node's parents lead back to it
			_ = r.chunks.Sync()
		}
		return save(soFar, from)
	})
	for n := 0; len(body) < cap(body) && err == nil; {
		n, err = r.Read(body[len(body):cap(body)])
		body = body[:len(body)+n]
		arrival.Grew(body)
	}
	if len(body) < cap(body) {
		arrival.Broken()
		return nil, unexpected(err)
	}
	arrival.Whole()
	r.store.Drop(partial.Key{Owner: brokeEarly, Chunk: *r.awaited})
	r.store.Drop(partial.Key{Owner: brokeLate, Chunk: *r.awaited})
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
