package station

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	rowBlockBytes = 128 << 10
	maxRowBlock   = 64 << 20
	inlineBytes   = 2 << 20
	// fewPullers may each keep their place in the rows while they wait for their links.
	fewPullers = 32
	// bufferedBytes is about what a stream takes before its sender has to wait.
	bufferedBytes = 512 << 10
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
type sets struct {
	byID    sync.Map
	pullers atomic.Int32
}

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

// A packer reads the rows in some spans of some sets, a block at a time. It must be closed.
type packer struct {
	sets       []*sheet.Set
	spans      prolly.Spans // that are left; the first is being read, unless rows is nil
	rows       *sheet.Iter
	raw, block []byte
	last       []byte // key, in raw
	held       bool   // rows is at a row that has not been packed
}

// next returns a block that is valid until the next call, or nil after the last.
func (p *packer) next(codec byte) ([]byte, error) {
	if p.rows == nil && len(p.spans) > 0 {
		p.rows = sheet.Merge(p.sets, p.spans[0].Lo, p.spans[0].Hi)
	}
	for p.raw = p.raw[:0]; len(p.spans) > 0; {
		if p.held = p.held || p.rows.Next(); p.held && len(p.raw) >= rowBlockBytes {
			break
		} else if p.held {
			p.raw = wire.AppendBytes(p.raw, p.rows.Key())
			p.last = p.raw[len(p.raw)-len(p.rows.Key()):]
			p.raw, p.held = wire.AppendBytes(p.raw, p.rows.Value()), false
		} else if err := p.rows.Err(); err != nil {
			return nil, err
		} else if p.spans = p.spans[1:]; len(p.spans) > 0 {
			p.rows.Seek(p.spans[0].Lo, p.spans[0].Hi)
		}
	}
	if len(p.raw) == 0 {
		return nil, nil
	}
	p.block = compressRows(p.block[:0], codec, p.raw)
	return p.block, nil
}

// rest frees what reading takes, a block of every sheet, until the next call of
// next. That then starts from a key, so it can't be done among the rows of one.
func (p *packer) rest() {
	if p.held && !bytes.Equal(p.rows.Key(), p.last) {
		p.spans[0].Lo = slices.Clone(p.rows.Key())
		p.close()
	}
}

func (p *packer) close() {
	if p.rows != nil {
		p.rows.Close()
	}
	p.rows, p.held, p.raw, p.last = nil, false, nil, nil
}

var everything = prolly.Spans{{}}

// inlineRows returns the blocks of the rows in the given spans.
func inlineRows(set *sheet.Set, spans prolly.Spans) (blocks [][]byte, err error) {
	p := packer{sets: []*sheet.Set{set}, spans: spans}
	defer p.close()
	for {
		block, err := p.next(rowsZstd)
		if block == nil {
			return blocks, err
		}
		blocks = append(blocks, slices.Clone(block))
	}
}

// keysOf returns the keys of a set that is small enough to travel inline.
func keysOf(set *sheet.Set) (prolly.Keys, error) {
	keys := make(prolly.Keys, 0, set.Rows())
	it := set.Read(nil, nil)
	defer it.Close()
	for it.Next() {
		keys = append(keys, slices.Clone(it.Key()))
	}
	return keys, it.Err()
}

// A rowReader adds the rows of blocks to a set.
type rowReader struct {
	w    *sheet.Writer
	raw  []byte
	last []byte // key of the last block; nil if it had none
}

func (r *rowReader) add(block []byte) (err error) {
	if r.raw, err = decompressRows(r.raw[:0], block); err != nil {
		return fmt.Errorf("a block of rows: %w", err)
	}
	r.last = nil
	for in := wire.NewReader(r.raw); in.Len() > 0; {
		key, value := in.Bytes(), in.Bytes()
		if in.Err() != nil || len(key) == 0 {
			return fmt.Errorf("a block of rows: %w", wire.ErrMalformed)
		}
		if err := r.w.Add(key, value); err != nil {
			return err
		}
		r.last = key
	}
	return nil
}

func compressRows(dst []byte, codec byte, raw []byte) []byte {
	if dst = append(dst, codec); codec == rowsZstd {
		e := rowEncoders.Get().(*zstd.Encoder)
		defer rowEncoders.Put(e)
		return e.EncodeAll(raw, dst)
	}
	dst = slices.Grow(dst, s2.MaxEncodedLen(len(raw)))
	return dst[:len(dst)+len(s2.Encode(dst[len(dst):cap(dst)], raw))]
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
	Sets  []uint64
	Spans prolly.Spans
}

func (s *Station) serveRows(ctx context.Context, stream *link.Stream) error {
	var req rowsRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	p, codec := packer{spans: req.Spans}, byte(rowsZstd)
	defer p.close()
	for _, id := range slices.Compact(slices.Sorted(slices.Values(req.Sets))) {
		set, err := s.shared(id)
		if err != nil {
			return err
		}
		p.sets = append(p.sets, set)
	}
	s.sets.pullers.Add(1)
	defer s.sets.pullers.Add(-1)
	if s.isNearby(stream.Peer().ID) {
		codec = rowsS2
	}
	var packing, sending time.Duration
	for sent := 0; ; {
		var block []byte
		err := s.rota.do(ctx, true, func() (err error) {
			defer func(began time.Time) { packing += time.Since(began) }(time.Now())
			block, err = p.next(codec)
			return err
		})
		if block == nil {
			return err
		}
		if s.sets.pullers.Load() > fewPullers {
			p.rest()
		}
		began := time.Now()
		if err := stream.Send(block); err != nil {
			return err
		}
		// Once the buffers on the way are full, spare whichever holds the rows up more: the processor, or the link.
		sending, sent = sending+time.Since(began), sent+len(block)
		if sent > bufferedBytes {
			if codec = rowsS2; sending > packing {
				codec = rowsZstd
			}
		}
	}
}
