package builder

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/coding"
	"tidewater/internal/net/link"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// Sorted rows are what moves between the stages of an epoch: edits to the jobs of
// documents, and derived changes to the jobs of indexes. See epoch.Rows.

var rowsMethod = link.Method{Name: "rows", Bulk: true, MaxBytes: 64 << 20}

const (
	// InlineBytes of rows are few enough to travel in a message.
	InlineBytes = 2 << 20
	// fewPullers may each keep their place in the rows while they wait for their links.
	fewPullers = 32
)

// heldRows is the rows that jobs may pull from this station.
type heldRows struct {
	pullers atomic.Int32

	mu     sync.Mutex
	byName map[epoch.Name][]heldSet // any of which will do
}

type heldSet struct {
	set    *extsort.Set
	sorted *sortedLot // nil for derived rows
}

// describe says where the rows of a set lie, for a lead.
func (b *Builder) describe(ctx context.Context, name epoch.Name, set *extsort.Set, sample [][]byte) (epoch.Rows, error) {
	cover, err := b.cover(ctx, set)
	return epoch.Rows{Name: name, Cover: cover, Sample: sample}, err
}

// add lets jobs pull from a set until withdraw is called. It may be added more than once.
func (h *heldRows) add(name epoch.Name, held heldSet) (withdraw func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.byName == nil {
		h.byName = map[epoch.Name][]heldSet{}
	}
	h.byName[name] = append(h.byName[name], held)
	return sync.OnceFunc(func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		i := slices.Index(h.byName[name], held)
		if h.byName[name] = slices.Delete(h.byName[name], i, i+1); len(h.byName[name]) == 0 {
			delete(h.byName, name)
		}
	})
}

func (h *heldRows) newest(name epoch.Name) (_ heldSet, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if held := h.byName[name]; len(held) > 0 {
		return held[len(held)-1], true
	}
	return heldSet{}, false
}

// ServesRows reports whether any job is pulling rows from this station.
func (b *Builder) ServesRows() bool { return b.held.pullers.Load() > 0 }

// find returns the sets with the given names, or the first name that has none.
func (h *heldRows) find(names []epoch.Name) (sets []*extsort.Set, gone epoch.Name) {
	for _, name := range names {
		if held, ok := h.newest(name); !ok {
			return nil, name
		} else if !slices.Contains(sets, held.set) {
			sets = append(sets, held.set)
		}
	}
	return sets, gone
}

// A packer reads the rows in some spans of some sets, a block at a time. It must be closed.
type packer struct {
	sets  []*extsort.Set
	spans prolly.Spans // that are left; the first is being read, unless rows is nil
	most  int          // unless it is 0, the bytes of rows at which a block ends early
	rows  *extsort.Iter
	block []byte
	last  []byte // key that was packed
	held  bool   // rows is at a row that has not been packed
}

// next returns a block that is valid until the next call, or nil after the last.
func (p *packer) next() ([]byte, error) {
	if p.rows == nil && len(p.spans) > 0 {
		p.rows = extsort.Merge(p.sets, p.spans[0].Lo, p.spans[0].Hi)
	}
	d := newDraftBlock()
	defer d.release()
	for len(p.spans) > 0 {
		if p.held = p.held || p.rows.Next(); p.held && (d.full() || p.most > 0 && d.size >= p.most) {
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

// Everything is all keys.
var Everything = prolly.Spans{{}}

// InlineRows returns the blocks of the rows in the given spans.
func InlineRows(set *extsort.Set, spans prolly.Spans) (blocks [][]byte, err error) {
	p := packer{sets: []*extsort.Set{set}, spans: spans}
	defer p.close()
	for {
		block, err := p.next()
		if block == nil {
			return blocks, err
		}
		blocks = append(blocks, slices.Clone(block))
	}
}

// KeysOf returns the keys of a set that is small enough to travel inline.
func KeysOf(set *extsort.Set) (prolly.Keys, error) {
	keys := make(prolly.Keys, 0, set.Rows())
	it := set.Read(nil, nil)
	defer it.Close()
	for it.Next() {
		keys = append(keys, slices.Clone(it.Key()))
	}
	return keys, it.Err()
}

// AddBlocks adds the rows of some blocks to a set.
func AddBlocks(set *extsort.Set, blocks [][]byte) (err error) {
	w := set.NewWriter()
	for _, block := range blocks {
		if err == nil {
			err = eachRow(block, w.Add)
		}
	}
	return errors.Join(err, w.Close())
}

type rowsRequest struct {
	Names []epoch.Name
	Spans []byte     // see packSpans
	From  []byte     // a key below which the caller has all rows
	Epoch epoch.Name `cbor:",omitzero"` // of the job, if that gives way
}

// packSpans makes a block of the spans' bounds. A job sends it to every holder, and
// in a large fleet the spans as they are would come to a quarter of the rows that they ask for.
func packSpans(spans prolly.Spans) []byte {
	d := newDraftBlock()
	defer d.release()
	key := []byte{0} // before each bound, as a row's key can't be empty; and by itself, as a block can't be
	d.add(key, nil)
	for _, span := range spans {
		for _, bound := range [...][]byte{span.Lo, span.Hi} {
			key = append(key[:1], bound...)
			d.add(key, nil)
		}
	}
	return d.seal(nil)
}

// spans returns the keys that are asked for.
func (r rowsRequest) spans() (prolly.Spans, error) {
	var bounds coding.Dictionary
	if err := eachRow(r.Spans, func(key, _ []byte) error { bounds.Add(key[1:]); return nil }); err != nil {
		return nil, err
	}
	spans := make(prolly.Spans, max(bounds.Len()-1, 0)/2)
	for i := range spans {
		spans[i].Lo = slices.Clip(bounds.Value(coding.Entry(2*i + 2)))
		if hi := bounds.Value(coding.Entry(2*i + 3)); len(hi) > 0 {
			spans[i].Hi = slices.Clip(hi)
		}
	}
	return spans.Intersect(prolly.Spans{{Lo: r.From}}), nil
}

// A rowsMessage is a block of rows, or says that some of those asked for are not here.
type rowsMessage struct {
	Block []byte     `cbor:"1,keyasint,omitempty"`
	Gone  epoch.Name `cbor:"2,keyasint,omitzero"`
}

// A job can apply nothing until every source has sent it a block, and a source serves its pullers in turn. If that took
// one block each, the stage would begin only when the busiest source had ended. So it takes several, unless they would be small.
const (
	turnsPerPuller  = 5
	leastBlockBytes = 256 << 10
)

func blockBytesFor(sets []*extsort.Set, pullers int) int {
	var size int64
	for _, set := range sets {
		size += set.Bytes()
	}
	return int(min(max(size/int64(max(pullers, 1)*turnsPerPuller), leastBlockBytes), rowBlockBytes))
}

func (b *Builder) serveRows(ctx context.Context, stream *link.Stream) error {
	var req rowsRequest
	if err := stream.Recv(&req); err != nil {
		return err
	}
	sets, gone := b.held.find(req.Names)
	if !gone.IsZero() {
		return stream.Send(rowsMessage{Gone: gone})
	}
	spans, err := req.spans()
	if err != nil {
		return err
	}
	pullers := (len(b.x.Rosters.Roster().Succession()) + 1) / 2 // one side
	p := packer{sets: sets, spans: spans, most: blockBytesFor(sets, pullers)}
	defer p.close()
	b.held.pullers.Add(1)
	defer b.held.pullers.Add(-1)
	if !req.Epoch.IsZero() {
		b.large.Add(1)
		defer b.large.Add(-1)
	}
	for rank := b.ranks.of(req.Epoch); ; {
		var block []byte
		err := b.scheduler.Do(ctx, rank, func() (err error) {
			block, err = p.next()
			return err
		})
		if block == nil {
			return err
		}
		if len(p.spans) == 0 { // the end goes with the last block, and not after every other puller's turn
			return stream.Queue(rowsMessage{Block: block})
		}
		if b.held.pullers.Load() > fewPullers {
			p.rest()
		}
		if err := stream.Send(rowsMessage{Block: block}); err != nil {
			return err
		}
	}
}
