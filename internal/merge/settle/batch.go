package settle

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A Rule says what a document's rows do to it.
type Rule interface {
	// NewUpdater returns an Updater for one goroutine.
	NewUpdater() Updater
	// ApplyToCrowd does an Updater's work for a document that it gave up on, or that has too many rows.
	ApplyToCrowd(ctx context.Context, id []byte, old *Crowd, rows *extsort.Iter) (*Crowd, error)
	// Digest tells apart the edits in one document's rows. It reports false for a row that the rule ignores.
	Digest(id, row []byte) (Digest, bool)
	// Err must return nil before anything that the updaters computed is used.
	Err() error
}

// An Updater returns a document's new state, which is valid until its next call.
// It gives up with record.ErrCrowded if that is, or would be, too large or too slow,
// or if it must be worked out a share at a time.
type Updater func(id []byte, old record.State, rows [][]byte) (record.State, error)

// A Batch is the Rule that applies commits. It ignores the rows of any other commit.
type Batch struct {
	parts   []history.Part
	fresh   int // how many of them are new to the base
	repair  bool
	sight   *history.Sight
	byRun   map[RunTag][]int
	omitted map[record.Writer]uint64 // see Without
}

// NewBatch returns the batch that carries out a plan on base. It reads logs from src.
func NewBatch(ctx context.Context, src chunk.Source, base history.Root, plan history.Plan) *Batch {
	b := &Batch{parts: plan.All(), fresh: len(plan.Parts), repair: plan.Repair != nil, sight: history.NewSight(ctx, src, base, plan)}
	b.byRun = make(map[RunTag][]int, len(b.parts))
	for i, p := range b.parts {
		b.byRun[tagOf(p.Hash)] = append(b.byRun[tagOf(p.Hash)], i)
	}
	return b
}

// Without returns a batch that ignores the rows of some writers too, each from the given number on.
func (b *Batch) Without(from map[record.Writer]uint64) *Batch {
	rest := *b
	rest.omitted = from
	return &rest
}

// Err implements Rule.
func (b *Batch) Err() error { return b.sight.Err() }

// A RunTag is the start of a run's hash. A row names its run and not its writer,
// who may have signed two commits with one number.
type RunTag [12]byte

func tagOf(run chunk.Hash) RunTag { return RunTag(run[:len(RunTag{})]) }

// part returns the index of the part that holds a run's commit seq, or -1.
func (b *Batch) part(run RunTag, seq uint64) int {
	for _, i := range b.byRun[run] {
		if b.parts[i].From <= seq && seq <= b.parts[i].To {
			if from, omits := b.omitted[b.parts[i].Writer]; omits && seq >= from {
				break
			}
			return i
		}
	}
	return -1
}

// Anchors returns, in order, the keys of those anchors that the batch brings.
func (b *Batch) Anchors(anchors []Anchor) (keys [][]byte) {
	for _, a := range anchors {
		if b.part(a.Run, a.Seq) >= 0 {
			keys = append(keys, a.Key)
		}
	}
	return SortKeys(keys)
}

// Holding reports, for each part, whether its parent holds all of base.
func (b *Batch) Holding(base chunk.Hash) ([]bool, error) {
	holding := make([]bool, len(b.parts))
	for i := range b.parts {
		var err error
		if holding[i], err = b.sight.HasRoot(i, base); err != nil {
			return nil, err
		}
	}
	return holding, nil
}

// A Step is one commit's edit of one document.
type Step struct {
	Part int // index in the batch
	record.Commit
	Edit record.Edit
}

// The head of a row has room for two bits of its op. The third goes with the commit's number, which seldom changes.
const lowOpBits = 2

// appendRow gives a row the outline of a state, a head and then fields, by which it is packed for a link.
// The edit's place in its commit tells a row that came twice from a commit that has one edit twice.
func appendRow(dst []byte, run RunTag, dot record.Dot, place uint64, e record.Edit) []byte {
	start, code := len(dst), byte(e.Op-1)
	dst = binary.AppendUvarint(append(append(dst, 0), run[:]...), dot.Seq<<1|uint64(code>>lowOpBits))
	dst = binary.AppendUvarint(binary.AppendVarint(dst, dot.Time), place)
	if n := len(dst) - start - 1; n < 0x20 { // else the row is merely packed less well
		dst[start] = byte(n << lowOpBits)
	}
	if dst[start] |= code & (1<<lowOpBits - 1); e.Op == record.Seen {
		return dst // the row is only there to be counted
	}
	return append(dst, e.Fields...)
}

type rowHead struct {
	op         record.Op
	run        RunTag
	seq, place uint64
	time       int64
}

func (h *rowHead) read(in *wire.Reader) {
	low := in.Byte() & (1<<lowOpBits - 1)
	in.Fill(h.run[:])
	number := in.Uvarint()
	h.seq, h.time, h.place = number>>1, in.Varint(), in.Uvarint()
	if h.op = record.Op(byte(number&1)<<lowOpBits|low) + 1; !h.op.Valid() {
		in.Fail()
	}
}

// Digest implements Rule.
func (b *Batch) Digest(id, row []byte) (Digest, bool) {
	in, h := wire.NewReader(row), rowHead{}
	if h.read(&in); in.Err() != nil || b.part(h.run, h.seq) < 0 {
		return Digest{}, false
	}
	return editDigest(h, id, in.Rest()), true
}

// commit returns what the merge rule needs to know of a part's commit.
func (b *Batch) commit(part int, seq uint64, time int64) record.Commit {
	p := &b.parts[part]
	d := record.Dot{Time: time, Writer: p.Writer, Twin: b.sight.Twin(part, seq), Seq: seq}
	return record.Commit{Dot: d, Original: p.Origin(d), Old: p.IsOld(), Exact: p.Exact, Stays: p.Stays, Hides: p.Hides}
}

// Saw reports whether a step's commit had seen a dot.
func (b *Batch) Saw(s *Step, d record.Dot) bool { return b.sight.Saw(s.Part, s.Seq, d) }

// Steps appends the batch's edits among a document's rows, in causal order, but for record.Seen, which does
// nothing. Of several rows with one dot, which honest writers never make, all peers keep the same.
func (b *Batch) Steps(steps []Step, id []byte, rows [][]byte) ([]Step, error) {
	for _, row := range rows {
		in, h := wire.NewReader(row), rowHead{}
		if h.read(&in); in.Err() != nil {
			return nil, fmt.Errorf("an edit of %q: %w", id, in.Err())
		}
		if part := b.part(h.run, h.seq); part >= 0 && h.op != record.Seen {
			steps = append(steps, Step{part, b.commit(part, h.seq, h.time), record.Edit{Op: h.op, ID: id, Fields: in.Rest()}})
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
	past := func(d record.Dot) bool { return b.Saw(step, d) }
	return func(id []byte, state record.State, rows [][]byte) (_ record.State, err error) {
		if steps, err = b.Steps(steps[:0], id, rows); err != nil {
			return nil, err
		}
		if b.repair && len(steps) > 0 {
			return nil, record.ErrCrowded // here a commit may come before one that it had seen
		}
		work := 0 // each step copies the state, which a long series of them may grow
		for i := range steps {
			step = &steps[i]
			if state, err = record.Apply(bufs[i%2], state, step.Edit, step.Commit, past); err != nil {
				return nil, fmt.Errorf("record %q: %w", id, err)
			}
			if bufs[i%2], work = state, work+len(state); len(state) > record.MaxState || work > maxEditBytes {
				return nil, record.ErrCrowded
			}
		}
		return state, nil
	}
}

// Groups reads sorted rows a key at a time.
type Groups struct {
	it      rowSource
	refill  func() bool // unless it is nil, moves it on to rows that have come later, and reports false at their end
	started bool
	more    bool // it stands on the first row of the next group
	key     []byte
	arena   []byte
	rows    [][]byte
}

// A rowSource is an *extsort.Iter, or a job's rows.
type rowSource interface {
	Next() bool
	Key() []byte
	Value() []byte
}

// NewGroups reads from it, which the caller still closes.
func NewGroups(it *extsort.Iter) *Groups { return &Groups{it: it} }

// Peek returns the key of the next group, valid until Take.
func (g *Groups) Peek() ([]byte, bool) {
	for !g.started || !g.more && g.refill != nil && g.refill() {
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
	key, rows, _ = g.take(math.MaxInt)
	return key, rows
}

// maxEditBytes bounds the memory for one document's edits in one batch. They
// compress so well that a small upload could otherwise exhaust every owner.
const (
	maxEditBytes = 16 << 20
	rowOverhead  = 192 // for a row's slice and its Step
)

// TakeEdits is Take for edits that may be another member's. If they are too
// many it takes only some, and more is true: the next call goes on with the rest.
func (g *Groups) TakeEdits() (key []byte, rows [][]byte, more bool) { return g.take(maxEditBytes) }

func (g *Groups) take(most int) (key []byte, rows [][]byte, more bool) {
	g.arena, g.rows = g.arena[:0], g.rows[:0]
	for size := 0; g.more && bytes.Equal(g.it.Key(), g.key); g.more = g.it.Next() {
		row := g.it.Value()
		if size += len(row) + rowOverhead; size > most && len(g.rows) > 0 {
			return g.key, g.rows, true
		}
		if len(row) > cap(g.arena)-len(g.arena) {
			g.arena = make([]byte, 0, max(len(row), min(2*cap(g.arena), 1<<20))) // earlier rows keep the old one
		}
		g.arena = append(g.arena, row...)
		g.rows = append(g.rows, g.arena[len(g.arena)-len(row):])
	}
	return g.key, g.rows, false
}

// update consumes the group that Peek announced, and returns its document's new state, or record.ErrCrowded.
// The rows are nil if they were too many to hold.
func (g *Groups) update(update Updater, old record.State) (key []byte, rows [][]byte, state record.State, err error) {
	key, rows, more := g.TakeEdits()
	if !more {
		state, err = update(index.ID(key), old, rows)
		return key, rows, state, err
	}
	for more {
		_, _, more = g.TakeEdits()
	}
	return key, nil, nil, record.ErrCrowded
}

// Seek moves groups from NewGroups on to a later span.
func (g *Groups) Seek(span prolly.Span) {
	g.it.(*extsort.Iter).Seek(span.Lo, span.Hi)
	g.started = false
}
