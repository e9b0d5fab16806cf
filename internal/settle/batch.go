package settle

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/prolly"
	"tidewater/internal/record"
	"tidewater/internal/sheet"
	"tidewater/internal/wire"
)

// A Rule says what a document's rows do to it.
type Rule interface {
	// NewUpdater returns an Updater for one goroutine.
	NewUpdater() Updater
	// Err must return nil before anything that the updaters computed is used.
	Err() error
}

// An Updater returns a document's new state, which is valid until its next call.
type Updater func(id []byte, old record.State, rows [][]byte) (record.State, error)

// A Batch is the Rule that applies commits. It ignores the rows of any other commit.
type Batch struct {
	parts    []history.Part
	pasts    []*history.Past
	byWriter map[record.Writer][]int // ascending
}

// NewBatch returns the batch of parts, which must be in the order that
// history.Order gives. It reads their parents' logs from src.
func NewBatch(ctx context.Context, src chunk.Source, parts []history.Part) *Batch {
	b := &Batch{parts: parts, pasts: history.Pasts(ctx, src, parts), byWriter: map[record.Writer][]int{}}
	for i, p := range parts {
		b.byWriter[p.Writer] = append(b.byWriter[p.Writer], i)
	}
	return b
}

// Err implements Rule.
func (b *Batch) Err() error {
	for _, p := range b.pasts {
		if err := p.Err(); err != nil {
			return err
		}
	}
	return nil
}

// part returns the index of the part that holds dot, or -1.
func (b *Batch) part(dot record.Dot) int {
	own := b.byWriter[dot.Writer]
	i := sort.Search(len(own), func(i int) bool { return b.parts[own[i]].To >= dot.Seq })
	if i == len(own) || b.parts[own[i]].From > dot.Seq {
		return -1
	}
	return own[i]
}

// Anchors returns, in order, the keys of those anchors that the batch brings.
func (b *Batch) Anchors(anchors []Anchor) (keys [][]byte) {
	for _, a := range anchors {
		if b.part(a.Dot) >= 0 {
			keys = append(keys, a.Key)
		}
	}
	return SortKeys(keys)
}

// Holding reports, for each part, whether its parent holds all of base.
func (b *Batch) Holding(base chunk.Hash) ([]bool, error) {
	holding := make([]bool, len(b.parts))
	for i, p := range b.pasts {
		var err error
		if holding[i], err = p.HasRoot(base); err != nil {
			return nil, err
		}
	}
	return holding, nil
}

// A Step is one commit's edit of one document.
type Step struct {
	Part int // index in the batch
	Dot  record.Dot
	Edit record.Edit
}

func appendRow(dst []byte, dot record.Dot, e record.Edit) []byte {
	dst = binary.AppendVarint(binary.AppendUvarint(append(dst, dot.Writer[:]...), dot.Seq), dot.Time)
	return append(append(dst, byte(e.Op)), e.Fields...)
}

// Steps appends the batch's edits among a document's rows, in causal order. Of
// several rows with one dot, which honest writers never make, all peers keep the same.
func (b *Batch) Steps(steps []Step, id []byte, rows [][]byte) ([]Step, error) {
	for _, row := range rows {
		in, s := wire.NewReader(row), Step{}
		in.Fill(s.Dot.Writer[:])
		s.Dot.Seq, s.Dot.Time = in.Uvarint(), in.Varint()
		s.Edit = record.Edit{Op: record.Op(in.Byte()), ID: id, Fields: in.Rest()}
		if err := in.Close(); err != nil {
			return nil, fmt.Errorf("an edit of %q: %w", id, err)
		}
		if s.Part = b.part(s.Dot); s.Part >= 0 {
			steps = append(steps, s)
		}
	}
	if len(steps) > 1 {
		slices.SortFunc(steps, func(x, y Step) int {
			return cmp.Or(cmp.Compare(x.Part, y.Part), cmp.Compare(x.Dot.Seq, y.Dot.Seq),
				cmp.Compare(x.Edit.Op, y.Edit.Op), bytes.Compare(x.Edit.Fields, y.Edit.Fields))
		})
		steps = slices.CompactFunc(steps, func(x, y Step) bool { return x.Part == y.Part && x.Dot.Seq == y.Dot.Seq })
	}
	return steps, nil
}

// NewUpdater implements Rule.
func (b *Batch) NewUpdater() Updater {
	var steps []Step
	var bufs [2]record.State
	var step *Step
	past := func(d record.Dot) bool {
		if d.Writer == step.Dot.Writer {
			return d.Seq < step.Dot.Seq
		}
		return b.pasts[step.Part].Has(d)
	}
	return func(id []byte, state record.State, rows [][]byte) (_ record.State, err error) {
		if steps, err = b.Steps(steps[:0], id, rows); err != nil {
			return nil, err
		}
		for i := range steps {
			step = &steps[i]
			if state, err = record.Apply(bufs[i%2], state, step.Edit, step.Dot, past); err != nil {
				return nil, fmt.Errorf("record %q: %w", id, err)
			}
			bufs[i%2] = state
		}
		return state, nil
	}
}

// Groups reads sorted rows a key at a time.
type Groups struct {
	it      *sheet.Iter
	started bool
	more    bool // it stands on the first row of the next group
	key     []byte
	arena   []byte
	rows    [][]byte
}

// NewGroups reads from it, which the caller still closes.
func NewGroups(it *sheet.Iter) *Groups { return &Groups{it: it} }

// Peek returns the key of the next group, valid until Take.
func (g *Groups) Peek() ([]byte, bool) {
	if !g.started {
		g.started, g.more = true, g.it.Next()
	}
	if !g.more {
		return nil, false
	}
	g.key = append(g.key[:0], g.it.Key()...)
	return g.key, true
}

// Take consumes the group that Peek announced. The results are valid until the next Peek.
func (g *Groups) Take() (key []byte, rows [][]byte) {
	g.arena, g.rows = g.arena[:0], g.rows[:0]
	for g.more && bytes.Equal(g.it.Key(), g.key) {
		start := len(g.arena)
		g.arena = append(g.arena, g.it.Value()...)
		g.rows = append(g.rows, g.arena[start:])
		g.more = g.it.Next()
	}
	return g.key, g.rows
}

// Seek moves on to a later span.
func (g *Groups) Seek(span prolly.Span) {
	g.it.Seek(span.Lo, span.Hi)
	g.started = false
}
