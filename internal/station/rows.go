package station

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/sheet"
)

// Sorted rows are what moves between the stages of a round: edits to the
// builders of documents, and derived changes to the builders of indexes. Many
// rows stay where they were made until a builder pulls its spans. Few travel
// inline, through the coordinator, which saves that round trip.

var rowsMethod = link.Method{Name: "rows", Bulk: true, MaxBytes: 64 << 20}

const (
	rowBlockBytes = 384 << 10
	inlineBytes   = 2 << 20
	// fewPullers may each keep their place in the rows while they wait for their links.
	fewPullers = 32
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
	sets  []*sheet.Set
	spans prolly.Spans // that are left; the first is being read, unless rows is nil
	rows  *sheet.Iter
	block []byte
	last  []byte // key that was packed
	held  bool   // rows is at a row that has not been packed
}

// next returns a block that is valid until the next call, or nil after the last.
func (p *packer) next() ([]byte, error) {
	if p.rows == nil && len(p.spans) > 0 {
		p.rows = sheet.Merge(p.sets, p.spans[0].Lo, p.spans[0].Hi)
	}
	d := newDraftBlock()
	defer d.release()
	for len(p.spans) > 0 {
		if p.held = p.held || p.rows.Next(); p.held && len(d.rows) >= rowBlockBytes {
			break
		} else if p.held {
			d.add(p.rows.Key(), p.rows.Value())
			p.held = false
		} else if err := p.rows.Err(); err != nil {
			return nil, err
		} else if p.spans = p.spans[1:]; len(p.spans) > 0 {
			p.rows.Seek(p.spans[0].Lo, p.spans[0].Hi)
		}
	}
	if d.empty() {
		return nil, nil
	}
	p.block, p.last = d.seal(p.block[:0]), append(p.last[:0], d.last...)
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
	p.rows, p.held = nil, false
}

var everything = prolly.Spans{{}}

// inlineRows returns the blocks of the rows in the given spans.
func inlineRows(set *sheet.Set, spans prolly.Spans) (blocks [][]byte, err error) {
	p := packer{sets: []*sheet.Set{set}, spans: spans}
	defer p.close()
	for {
		block, err := p.next()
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
	last []byte // key of the last block; empty if it had none
}

func (r *rowReader) add(block []byte) error {
	r.last = r.last[:0]
	return eachRow(block, func(key, value []byte) error {
		r.last = append(r.last[:0], key...)
		return r.w.Add(key, value)
	})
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
	p := packer{spans: req.Spans}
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
	for {
		var block []byte
		err := s.rota.do(ctx, true, func() (err error) {
			block, err = p.next()
			return err
		})
		if block == nil {
			return err
		}
		if s.sets.pullers.Load() > fewPullers {
			p.rest()
		}
		if err := stream.Send(block); err != nil {
			return err
		}
	}
}
