package exchange

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/nodebatch"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A parcel is the walk of one segment, packed for a boat's link by a station
// that holds the segment. It depends on nothing before it, so other stations
// pass it on unopened, to any number of boats. Only the boat checks it.
//
//	parcel.go       its pieces, and how a boat unpacks them
//	pack.go         how a holder packs it
//	parcelcache.go  the parcels that a station has in memory
//	spread.go       how stations get it from each other
//	deliver.go      how a station sends a boat the parcels of a query
//	mix.go          and how it does so out of order
//	receive.go      how the boat asks for them

// A label says what is in a parcel.
type label struct {
	Segment prolly.Subtree  `cbor:"1,keyasint"`
	Select  index.Selection `cbor:"2,keyasint"`
}

// labelOf leaves out the spans of other segments, of which a selection may have a thousand.
func labelOf(segment prolly.Subtree, s index.Selection) label {
	if own := (prolly.Spans{segment.Span}).Intersect(s.Spans); len(own) > 0 {
		s.Spans = own
	}
	return label{segment, s}
}

func (l label) key() chunk.Hash { return chunk.Sum(history.Marshal(l)) }

// A parcel travels as frames, its pieces. Each starts with one of these bytes, or with aloneMark.
const (
	pieceColumns   byte = iota // a batch of nodes, coded on from the parcel's earlier ones
	pieceStored                // nodes, each a frame of its stored form
	pieceHeartbeat             // no part of the parcel: its packer is alive

	// The last piece is one of these.
	endWhole
	endBroken   // no more of it could be had
	endTooLarge // the rest is for a plain walk
	endReferred // in place of all of it: ask the custodians. The anchor's entry in the map of homes follows, if it has one
	endCrowded  // in place of all of a query's: ask another station

	pieceTurn // no part of a parcel: the number of the one whose pieces follow
)

func isEnd(piece []byte) bool { return piece[0] >= endWhole && piece[0] <= endCrowded }

func readPiece(in byteStream) ([]byte, error) {
	piece, err := readFrame(in)
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return nil, errors.New("its answer ended early")
	case err != nil:
		return nil, err
	case len(piece) == 0 || piece[0] > pieceTurn && piece[0] != aloneMark:
		return nil, errors.New("it sent a piece of no known kind")
	}
	return piece, nil
}

func sendPiece(s *link.Stream, piece []byte) error {
	if err := sendFrame(s, piece); err != nil {
		return err
	}
	return s.Flush()
}

// An unpacker reads the nodes of one parcel after another.
type unpacker struct {
	in             byteStream
	heardHeartbeat func()
	next           *arrival               // may be nil
	yield          func(turn uint64) bool // nil unless parcels are mixed

	decoder nodebatch.Decoder
	coded   []chunk.Chunk
	stored  bytes.Reader
	home    []byte // what followed the last ending
}

// An ending is the last piece of a parcel, met in place of a node.
type ending byte

func (ending) Error() string { return "it ended a parcel where a node was due" }

// fill reads pieces until there is a node to return.
func (u *unpacker) fill() error {
	for len(u.coded) == 0 && u.stored.Len() == 0 {
		piece, err := readPiece(u.in)
		switch {
		case err != nil:
			return err
		case isEnd(piece):
			u.decoder, u.home = nodebatch.Decoder{}, piece[1:]
			return ending(piece[0])
		case piece[0] == pieceHeartbeat:
			u.heardHeartbeat()
		case piece[0] == pieceTurn:
			if err := u.passTurn(piece); err != nil {
				return err
			}
		case len(piece) == 1:
			return errors.New("it sent an empty piece")
		case piece[0] == aloneMark:
			if u.coded, err = new(nodebatch.Decoder).DecodeWalk(piece[1:]); err != nil {
				return err
			}
		case piece[0] == pieceStored:
			u.stored.Reset(piece[1:])
		default:
			if u.coded, err = u.decoder.DecodeWalk(piece[1:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// node returns the next node, which must have the given hash, with its stored form if it came in that.
func (u *unpacker) node(h chunk.Hash) (chunk.Frame, chunk.Chunk, error) {
	if u.next != nil {
		*u.next = arrival{node: h}
	}
	if err := u.fill(); err != nil {
		return chunk.Frame{}, chunk.Chunk{}, err
	}
	if len(u.coded) == 0 {
		frame, c, held, err := frameReceiver(&u.stored)(h)
		if !held || err != nil {
			err = wrongChunk(h)
		}
		return frame, c, err
	}
	c := u.coded[0]
	if u.coded = u.coded[1:]; c.Hash != h {
		return chunk.Frame{}, chunk.Chunk{}, wrongChunk(h)
	}
	return chunk.Frame{}, c, nil
}

// parcel passes keep each node of a segment's parcel, checked, and returns how
// it ended. That is endWhole only if no node was left out.
func (u *unpacker) parcel(segment prolly.Subtree, sel prolly.Selector, keep func(chunk.Frame, chunk.Chunk) error) (end byte, err error) {
	_, err = traverse([]prolly.Subtree{segment}, sel, fetch.Leaves, func(s prolly.Subtree) (chunk.Chunk, bool, error) {
		frame, c, err := u.node(s.Hash)
		if err != nil {
			return c, false, err
		}
		return c, true, keep(frame, c)
	})
	if early, ok := errors.AsType[ending](err); ok && byte(early) != endWhole && byte(early) != endCrowded {
		return byte(early), nil
	} else if err != nil {
		return endBroken, err
	}
	switch err := u.fill(); err.(type) {
	case ending:
		return endWhole, nil
	case nil:
		return endBroken, fmt.Errorf("it sent more than there is of segment %s", segment.Hash.Short())
	default:
		return endBroken, err
	}
}

// selectedSegments lists the segments of a walk, whose top nodes the store must hold.
func selectedSegments(ctx context.Context, store *chunk.Store, from []prolly.Subtree, sel prolly.Selector) ([]prolly.Subtree, error) {
	return traverse(from, sel, fetch.Leaves, func(s prolly.Subtree) (chunk.Chunk, bool, error) {
		if s.Anchor != nil {
			return chunk.Chunk{}, false, nil
		}
		c, err := chunk.GetOne(ctx, store, s.Hash)
		return c, true, err
	})
}
