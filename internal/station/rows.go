package station

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/sheet"
	"tidewater/internal/wire"
)

// Sorted rows are what moves between the stages of a round: edits to the
// builders of documents, and derived changes to the builders of indexes. Many
// rows stay where they were made until a builder pulls its spans. Few travel
// inline, through the coordinator, which saves that round trip.

var rowsMethod = link.Method{Name: "rows", Bulk: true, MaxBytes: 64 << 20}

const (
	rowBlockBytes = 512 << 10
	maxRowBlock   = 64 << 20
	inlineBytes   = 2 << 20
)

// A block of rows starts with its codec. S2 takes a quarter of the time and half as many bytes again.
const (
	rowsZstd = iota + 1
	rowsS2
)

var (
	rowEncoders = sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(rowBlockBytes))
		return e
	}}
	rowDecoders = sync.Pool{New: func() any {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxRowBlock))
		return d
	}}
)

// A source is a set of rows that a station holds.
type source struct {
	Holder member.ID
	Set    uint64
}

// sets is the rows that other stations may pull from this one.
type sets struct{ byID sync.Map }

// share lets others pull from a set until withdraw is called.
func (s *Station) share(set *sheet.Set) (id uint64, withdraw func()) {
	id = rand.Uint64() | 1
	s.sets.byID.Store(id, set)
	return id, func() { s.sets.byID.Delete(id) }
}

func (s *Station) shared(id uint64) (*sheet.Set, error) {
	set, ok := s.sets.byID.Load(id)
	if !ok {
		return nil, op.Unreachable("those rows are no longer here")
	}
	return set.(*sheet.Set), nil
}

// packRows passes emit the rows in the given spans, as blocks that are valid during the call.
func packRows(set *sheet.Set, spans prolly.Spans, codec byte, emit func(block []byte) error) error {
	if len(spans) == 0 {
		return nil
	}
	var raw, block []byte
	flush := func() error {
		if block = append(block[:0], codec); codec == rowsZstd {
			e := rowEncoders.Get().(*zstd.Encoder)
			block = e.EncodeAll(raw, block)
			rowEncoders.Put(e)
		} else {
			block = slices.Grow(block, s2.MaxEncodedLen(len(raw)))
			block = block[:1+len(s2.Encode(block[1:cap(block)], raw))]
		}
		raw = raw[:0]
		return emit(block)
	}
	it := set.Read(spans[0].Lo, spans[0].Hi)
	defer it.Close()
	for _, span := range spans {
		for it.Seek(span.Lo, span.Hi); it.Next(); {
			if raw = wire.AppendBytes(wire.AppendBytes(raw, it.Key()), it.Value()); len(raw) >= rowBlockBytes {
				if err := flush(); err != nil {
					return err
				}
			}
		}
		if err := it.Err(); err != nil {
			return err
		}
	}
	if len(raw) == 0 {
		return nil
	}
	return flush()
}

var everything = prolly.Spans{{}}

// inlineRows returns the blocks of the rows in the given spans.
func inlineRows(set *sheet.Set, spans prolly.Spans) (blocks [][]byte, err error) {
	err = packRows(set, spans, rowsZstd, func(block []byte) error {
		blocks = append(blocks, append([]byte(nil), block...))
		return nil
	})
	return blocks, err
}

// A rowReader adds the rows of blocks to a set.
type rowReader struct {
	w   *sheet.Writer
	raw []byte
}

func (r *rowReader) add(block []byte) (err error) {
	if r.raw, err = decompressRows(r.raw[:0], block); err != nil {
		return fmt.Errorf("a block of rows: %w", err)
	}
	for in := wire.NewReader(r.raw); in.Len() > 0; {
		key, value := in.Bytes(), in.Bytes()
		if in.Err() != nil || len(key) == 0 {
			return fmt.Errorf("a block of rows: %w", wire.ErrMalformed)
		}
		if err := r.w.Add(key, value); err != nil {
			return err
		}
	}
	return nil
}

func decompressRows(dst, block []byte) ([]byte, error) {
	if len(block) > 0 && block[0] == rowsZstd {
		d := rowDecoders.Get().(*zstd.Decoder)
		defer rowDecoders.Put(d)
		return d.DecodeAll(block[1:], dst)
	}
	if len(block) > 0 && block[0] == rowsS2 {
		if n, err := s2.DecodedLen(block[1:]); err == nil && n <= maxRowBlock {
			return s2.Decode(dst[:cap(dst)], block[1:])
		}
	}
	return nil, wire.ErrMalformed
}

func addBlocks(set *sheet.Set, blocks [][]byte) (err error) {
	r := rowReader{w: set.NewWriter()}
	for _, block := range blocks {
		if err == nil {
			err = r.add(block)
		}
	}
	return errors.Join(err, r.w.Close())
}

type rowsRequest struct {
	Set   uint64
	Spans prolly.Spans
}

func (s *Station) serveRows(_ context.Context, stream *link.Stream) error {
	var req rowsRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	set, err := s.shared(req.Set)
	if err != nil {
		return err
	}
	codec := byte(rowsZstd)
	if s.isNearby(stream.Peer().ID) {
		codec = rowsS2
	}
	return packRows(set, req.Spans, codec, func(block []byte) error { return stream.Send(block) })
}

// pull adds a source's rows in the given spans to into.
func (s *Station) pull(ctx context.Context, from source, spans prolly.Spans, into *sheet.Set) (err error) {
	stream, err := s.x.Node.Open(ctx, link.Target{ID: from.Holder}, rowsMethod)
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := errors.Join(stream.Queue(rowsRequest{Set: from.Set, Spans: spans}), stream.CloseSend()); err != nil {
		return err
	}
	r := rowReader{w: into.NewWriter()}
	defer func() { err = errors.Join(err, r.w.Close()) }()
	for {
		var block []byte
		if err := stream.Recv(&block); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if err := r.add(block); err != nil {
			return err
		}
	}
}
