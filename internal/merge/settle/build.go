package settle

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A Job is one peer's share of a stage.
type Job struct {
	Base  history.Root  // that the tasks start from; needed for documents only
	Tasks []prolly.Task // in key order
	// Listed is nil, unless Tasks leaves out old segments that have no entry in their spans. It then has them, for the sums.
	Listed []prolly.Task
	Rows   []*extsort.Set // at least all those in the tasks' spans
	// Partial says that Base has the right documents, but not yet the other ranges.
	Partial bool
	// Await is nil unless Rows are still arriving. It waits for all those in span, and
	// returns all the keys up to some end that covers it, whose rows are all there. It is called concurrently.
	Await func(ctx context.Context, span prolly.Span) (prolly.Span, error)
	// Consume is set if nobody will read Rows again, so that their disk can go to the segments.
	Consume bool
	// Sampled asks for a sample of the keys derived.
	Sampled bool
	// Workers is how many tasks are built at once, if that is more than the cores. It is for tasks that wait for other peers.
	Workers int
	// Build makes one segment. It is called concurrently.
	Build func(context.Context, prolly.Task, prolly.Edits) (prolly.Subtree, error)
}

// ErrPartialBase says that a job needs more of its base than the documents.
var ErrPartialBase = errors.New("a crowded record must be read from the indexes of the base")

// Outcome is what a stage has built, and what the document stage tells the index stage.
type Outcome struct {
	Segments       []prolly.Subtree
	Sums           []Sums   // of each of the Segments, so that one that was built twice can be counted once
	Added, Removed [][]byte // index anchors; ascending
	Conflicts      []Conflicts
	Sample         [][]byte // of the changes' keys, if the job asks
}

// Total returns the sums of all the segments.
func (o Outcome) Total() (total Sums) {
	total.Add(o.Sums...)
	return total
}

// MaxConflictIDs bounds the ids that Conflicts lists.
const MaxConflictIDs = 100

// Conflicts counts the edited documents that ended in a conflict to which Writer is a party.
type Conflicts struct {
	Writer record.Writer
	Count  int64
	IDs    []string
}

// maxIDBytes bounds the ids that TrimIDs leaves, over all writers.
const maxIDBytes = 1 << 20

// TrimIDs shortens the lists of ids, so that they fit in a message however many writers are party to
// the conflicts. The counts stay. The writers of the given parts come first, as their boats are waiting to hear.
func TrimIDs(conflicts []Conflicts, first []history.Part) {
	if len(conflicts) == 0 {
		return
	}
	isFirst, room := map[record.Writer]bool{}, maxIDBytes
	for _, p := range first {
		isFirst[p.Writer] = true
	}
	for _, turn := range []bool{true, false} {
		for i, c := range conflicts {
			if isFirst[c.Writer] != turn {
				continue
			}
			n := 0
			for ; n < len(c.IDs) && len(c.IDs[n]) < room; n++ {
				room -= len(c.IDs[n]) + 1
			}
			conflicts[i].IDs = c.IDs[:n:n]
		}
	}
}

// Add folds another share of the same stage into o.
func (o *Outcome) Add(other Outcome) {
	o.Segments, o.Sums = append(o.Segments, other.Segments...), append(o.Sums, other.Sums...)
	o.Sample = append(o.Sample, other.Sample...)
	o.Added = SortKeys(append(o.Added, other.Added...))
	o.Removed = SortKeys(append(o.Removed, other.Removed...))
	for _, c := range other.Conflicts {
		o.noteConflicts(c)
	}
}

func (o *Outcome) noteConflicts(c Conflicts) {
	i, found := slices.BinarySearchFunc(o.Conflicts, c.Writer, func(c Conflicts, w record.Writer) int { return bytes.Compare(c.Writer[:], w[:]) })
	if !found {
		o.Conflicts = slices.Insert(o.Conflicts, i, Conflicts{Writer: c.Writer})
	}
	sum := &o.Conflicts[i]
	sum.Count += c.Count
	sum.IDs = append(sum.IDs, c.IDs[:min(len(c.IDs), MaxConflictIDs-len(sum.IDs))]...)
}

// Documents builds document segments, and adds the changes that follow for the
// other ranges to out, unless that is nil. An empty value removes its key, and an amendment changes the value that it has.
func (s Merger) Documents(ctx context.Context, job Job, rule Rule, out *extsort.Set) (Outcome, error) {
	var mu sync.Mutex
	var sum Outcome
	built, err := job.run(ctx, s, "settling documents", func(groups *Groups, sums *Sums) (prolly.Edits, func() error) {
		e := &documentEdits{Groups: groups, sums: sums, updater: rule.NewUpdater(), bits: s.Bits, sampled: job.Sampled}
		if out != nil {
			e.out = out.NewWriter()
		}
		e.count = func(key []byte, rows [][]byte) error {
			if rows == nil {
				return s.noteManyEdits(sums, rule, key, job.Rows)
			}
			sums.noteEdits(rule, key, rows)
			return nil
		}
		e.resettle = func(key []byte, old record.State) (record.State, map[record.Writer]bool, error) {
			if job.Partial && old.Crowded() {
				return nil, nil, ErrPartialBase
			}
			return s.resettle(ctx, rule, job.Base, key, old, job.Rows, e.changeShare)
		}
		return e, func() error {
			mu.Lock()
			sum.Add(e.outcome)
			if mu.Unlock(); out == nil {
				return nil
			}
			return e.out.Close()
		}
	})
	sum.Segments, sum.Sums = built.Segments, built.Sums
	return sum, cmp.Or(rule.Err(), err)
}

// Indexes builds the segments of the other ranges from what Documents derived.
func (s Merger) Indexes(ctx context.Context, job Job) (Outcome, error) {
	return job.run(ctx, s, "settling indexes", func(groups *Groups, sums *Sums) (prolly.Edits, func() error) {
		return &indexEdits{Groups: groups, sums: sums, bits: s.Bits}, func() error { return nil }
	})
}

// run builds every task. Each worker gets its edits from start, and calls finish at its end.
func (j Job) run(ctx context.Context, s Merger, stage string, start func(*Groups, *Sums) (e prolly.Edits, finish func() error)) (Outcome, error) {
	segments, sums := make([]prolly.Subtree, len(j.Tasks)), make([]Sums, len(j.Tasks))
	listed := j.Listed
	if listed == nil {
		listed = j.Tasks
	}
	progress := progress{Job: j, built: make([]bool, len(j.Tasks))}
	err := eachOn(ctx, max(j.Workers, op.Workers()), len(j.Tasks), func(ctx context.Context, next func() (int, bool)) (err error) {
		rows := j.newRows(ctx, s.Reader.Store, next)
		defer rows.close()
		i, ok := rows.nextTask()
		if !ok {
			return rows.failure()
		}
		var current Sums
		edits, finish := start(&rows.groups, &current)
		defer func() { err = cmp.Or(err, finish()) }()
		for ; ok; i, ok = rows.nextTask() {
			applied := &tally{Edits: edits, scout: rows.scout}
			segments[i], err = j.Build(ctx, j.Tasks[i], applied)
			if err = cmp.Or(rows.failure(), err); err != nil {
				return err
			}
			if err := applied.check(ctx, s.Source(j.Tasks[i]), j.Tasks[i], segments[i]); err != nil {
				return err
			}
			current.noteTask(listed[i].Span, listed[i].Old)
			current.noteBuilt(segments[i])
			sums[i], current = current, Sums{}
			op.Report(ctx, op.Progress{Stage: stage, Unit: "segments", Done: progress.finish(i), Total: int64(len(j.Tasks))})
		}
		return rows.failure()
	})
	return Outcome{Segments: segments, Sums: sums}, err
}

// discardEvery is how many segments are built between two discards of their rows.
const discardEvery = 16

// progress tracks which of a job's tasks are built.
type progress struct {
	Job
	mu                     sync.Mutex
	built                  []bool
	done, first, discarded int // first is the lowest task that isn't built
}

// finish notes that task i is built, and returns how many are.
func (p *progress) finish(i int) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.built[i], p.done = true, p.done+1
	for p.first < len(p.built) && p.built[p.first] {
		p.first++
	}
	if p.Consume && p.first < len(p.built) && p.first >= p.discarded+discardEvery {
		p.discarded = p.first
		for _, rows := range p.Rows {
			rows.Discard(p.Tasks[p.first].Span.Lo)
		}
	}
	return int64(p.done)
}

// documentEdits updates documents as a segment is built, and derives as it goes.
type documentEdits struct {
	*Groups
	sums     *Sums
	updater  Updater
	count    func(key []byte, rows [][]byte) error
	resettle func(key []byte, old record.State) (record.State, map[record.Writer]bool, error)
	bits     int
	deriver  index.Deriver
	amend    []byte
	out      *extsort.Writer
	sampled  bool
	changes  int
	outcome  Outcome
}

func (e *documentEdits) Apply(old []byte) ([]byte, error) {
	key, rows, state, err := e.update(e.updater, old)
	var writers map[record.Writer]bool
	if errors.Is(err, record.ErrCrowded) {
		state, writers, err = e.resettle(key, old)
	}
	if err != nil {
		return old, err
	}
	if err := e.count(key, rows); err != nil || bytes.Equal(state, old) {
		return old, err
	}
	e.sums.noteAnchor(key, old, state, e.bits)
	id := index.ID(key)
	if state.HasConflict() {
		e.noteConflict(id, state, writers)
	}
	was, is := digestOf(old), digestOf(state)
	var amends bool
	e.amend, amends = state.AppendAmendment(e.amend[:0], old)
	return state, e.deriver.Moves(id, old, state, func(oldKey, newKey []byte) error {
		if len(oldKey) > 0 {
			e.sums.Implied.subtract(entryDigest(oldKey, was))
		}
		if len(newKey) > 0 {
			e.sums.Implied.Add(entryDigest(newKey, is))
		}
		if amends && len(newKey) > 0 && bytes.Equal(oldKey, newKey) {
			return e.change(newKey, e.amend)
		}
		return index.Move(oldKey, newKey, state, e.change)
	})
}

func (e *documentEdits) changeShare(key, was, is []byte) error {
	e.sums.Implied.replace(key, was, is)
	return e.change(key, is)
}

func (e *documentEdits) change(key, value []byte) error {
	if e.out == nil {
		return nil
	}
	if e.changes++; e.sampled && e.changes%SampleEvery == 0 {
		e.outcome.Sample = append(e.outcome.Sample, bytes.Clone(key))
	}
	if prolly.IsAnchor(key, e.bits) {
		list := &e.outcome.Added
		if value == nil {
			list = &e.outcome.Removed
		}
		*list = append(*list, bytes.Clone(key))
	}
	return e.out.Add(key, value)
}

// noteConflict counts a conflict for its parties. In a crowded record, those are all its writers.
func (e *documentEdits) noteConflict(id []byte, state record.State, writers map[record.Writer]bool) {
	if state.Crowded() {
		for w := range writers {
			e.outcome.noteConflicts(Conflicts{Writer: w, Count: 1, IDs: []string{string(id)}})
		}
	}
	for _, w := range state.Parties() {
		e.outcome.noteConflicts(Conflicts{Writer: w, Count: 1, IDs: []string{string(id)}})
	}
}

// indexEdits sets, amends or removes each key as its one row says.
type indexEdits struct {
	*Groups
	sums    *Sums
	bits    int
	amended []byte
}

func (e *indexEdits) Apply(old []byte) (value []byte, _ error) {
	key, rows := e.Take()
	if old != nil && record.IsAmendment(rows[0]) {
		e.amended = record.State(old).AppendAmended(e.amended[:0], rows[0])
		value = e.amended
	} else if len(rows[0]) > 0 {
		value = rows[0]
	}
	e.sums.Indexed.replace(key, old, value)
	e.sums.noteAnchor(key, old, value, e.bits)
	return value, nil
}
