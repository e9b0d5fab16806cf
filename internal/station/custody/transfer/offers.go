package transfer

import (
	"slices"
	"sync/atomic"

	"tidewater/internal/base/op"
	"tidewater/internal/store/chunk"
)

// The source of a large copy in the background first offers its nodes, in pieces. The receiver answers each piece with
// the nodes that it has, at the moment when it is ready for the others. That has two uses.
//
//   - A copy may wait for many seconds, while jobs fetch the same segments or later versions of them. Nothing is sent twice for that.
//   - Bytes that are on their way can't give way. They fill the link's queue ahead of an epoch's rows, and the system spends
//     the processor on them whatever else it has to do. So a station asks for no more than a window at a time.
//
// journal/copies-under-load.md has the measurements.

const (
	// leastOffered is the fewest nodes that are worth an offer's round trip, and mostOffered how many end an offer.
	leastOffered, mostOffered = 256, 1 << 15
	// pieceNodes is the size at which a piece ends.
	pieceNodes = 1024
	// copyWindow is how much may be on its way to a station, for each of its processors. A stream may always have one piece.
	copyWindow = 4 << 20
	// usualNode is what a node is taken to need on the link, until some have come.
	usualNode = 2 << 10
	// offerFollows is the one position of a message after which an offer comes.
	offerFollows = -1
)

// A piece is some nodes that are sent together.
type piece struct {
	nodeQueue
	whole  []int // the positions of the segments that end in it
	takers int   // the stations that will want these nodes
}

// An offer has, for each piece, the stubs of its nodes without their zeros.
type offer [][]byte

func offerOf(pieces []piece) (o offer) {
	for _, p := range pieces {
		stubs := make([]byte, 0, p.len()*chunk.StubSize)
		for _, h := range slices.Concat(p.withBases, p.alone) {
			stubs = append(stubs, h[:chunk.StubSize]...)
		}
		o = append(o, stubs)
	}
	return o
}

// heldBits answers one piece. It has a bit for each node, which is set if the receiver has that.
type heldBits []byte

func (b heldBits) has(i int) bool { return i/8 < len(b) && b[i/8]>>(i%8)&1 != 0 }

func (q nodeQueue) without(held heldBits) (rest nodeQueue) {
	for i, h := range slices.Concat(q.withBases, q.alone) {
		switch {
		case held.has(i):
		case i < len(q.withBases):
			rest.withBases = append(rest.withBases, h)
		default:
			rest.alone = append(rest.alone, h)
		}
	}
	return rest
}

// A taker is the receiver's end of one stream's offers. It must be closed.
type taker struct {
	streams *atomic.Int64 // that share the station's window
	sharing bool
	// renew reports whether the store has a node, and if so keeps it as a copy's arrival would.
	renew func(stub chunk.Hash) (bool, error)

	unanswered    offer
	awaited       int64 // nodes
	frames, bytes int64 // that have come
}

func (t *taker) offered(o offer) {
	if t.unanswered = o; !t.sharing {
		t.sharing = true
		t.streams.Add(1)
	}
}

func (t *taker) close() {
	if t.sharing {
		t.streams.Add(-1)
	}
}

func (t *taker) arrived(frames int64, bytes int) {
	t.frames, t.bytes, t.awaited = t.frames+frames, t.bytes+int64(bytes), max(t.awaited-frames, 0)
}

// answer answers as many pieces as the window has room for.
func (t *taker) answer(send func(heldBits)) error {
	nodeSize := (t.bytes + usualNode) / (t.frames + 1)
	for len(t.unanswered) > 0 && t.awaited*nodeSize*t.streams.Load() < int64(op.Workers())*copyWindow {
		stubs := t.unanswered[0]
		held := make(heldBits, len(stubs)/chunk.StubSize/8+1)
		for i := range len(stubs) / chunk.StubSize {
			var stub chunk.Hash
			copy(stub[:chunk.StubSize], stubs[i*chunk.StubSize:])
			if has, err := t.renew(stub); err != nil {
				return err
			} else if has {
				held[i/8] |= 1 << (i % 8)
			} else {
				t.awaited++
			}
		}
		t.unanswered = t.unanswered[1:]
		send(held)
	}
	return nil
}
