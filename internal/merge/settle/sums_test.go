package settle

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A fault is something that goes wrong while stations share out the stages. The zero value is nothing.
type fault struct {
	edits, changes func(n int, value []byte) [][]byte // what arrives in place of row n
	anchors        func(added [][]byte) [][]byte
	tasks          func([]prolly.Task) []prolly.Task // of the indexes, before they are built
	outcome        func(*Outcome)
}

// deliver copies rows through a faulty link.
func (s Merger) deliver(rows *extsort.Set, link func(int, []byte) [][]byte) *extsort.Set {
	if link == nil {
		return rows
	}
	defer rows.Close()
	out, it := s.Space.NewSet(), rows.Read(nil, nil)
	defer it.Close()
	w := out.NewWriter()
	for n := 0; it.Next(); n++ {
		for _, value := range link(n, it.Value()) {
			must(0, w.Add(it.Key(), value))
		}
	}
	return must(out, errors.Join(it.Err(), w.Close()))
}

// shared settles as so many stations would, whose outcomes go through CBOR.
func (s Merger) shared(base history.Root, plan history.Plan, builders int, f fault) (history.Root, Sums, error) {
	var outcome Outcome
	var tasks []prolly.Task
	shareOut := func(job Job, stage func(Job) (Outcome, error)) {
		all := job.Tasks
		tasks, job.Consume = append(tasks, all...), false
		for b := range builders {
			job.Tasks = nil
			for i := b; i < len(all); i += builders {
				job.Tasks = append(job.Tasks, all[i])
			}
			var reported Outcome
			must(0, cbor.Unmarshal(must(cbor.Marshal(must(stage(job)))), &reported))
			outcome.Add(reported)
		}
	}
	lot, batch := must(s.Stage(ctx, history.RunsOf(plan.All()))), NewBatch(ctx, s.Reader, base, plan)
	edits, changes := s.deliver(lot.Rows, f.edits), s.Space.NewSet()
	defer edits.Close()
	shareOut(must(s.localJob(ctx, base, batch.Anchors(lot.Anchors), nil, edits, DocumentKeys)),
		func(job Job) (Outcome, error) { return s.Documents(ctx, job, batch, changes) })
	changes = s.deliver(changes, f.changes)
	defer changes.Close()
	if f.anchors != nil {
		outcome.Added = f.anchors(outcome.Added)
	}
	job := must(s.localJob(ctx, base, outcome.Added, outcome.Removed, changes, DerivedKeys))
	if f.tasks != nil {
		job.Tasks = f.tasks(job.Tasks)
	}
	shareOut(job, func(job Job) (Outcome, error) { return s.Indexes(ctx, job) })
	if f.outcome != nil {
		f.outcome(&outcome)
	}
	if err := s.Check(ctx, base, plan, tasks, outcome.Segments, outcome.Total()); err != nil {
		return history.Root{}, Sums{}, err
	}
	log := must(plan.Log(ctx, s.Reader, s.Reader.Store, base))
	return must(s.Assemble(ctx, s.Reader.Store, base, tasks, outcome.Segments, log)), outcome.Total(), nil
}

func twice(_ int, value []byte) [][]byte { return [][]byte{value, value} }

// atRow spoils one row, and lets the others come twice, so that a plain count would be too high.
func atRow(at int, spoil func([]byte) [][]byte) func(int, []byte) [][]byte {
	return func(n int, value []byte) [][]byte {
		if n == at {
			return spoil(value)
		}
		return twice(n, value)
	}
}

func lose([]byte) [][]byte { return nil }

// busyPlan returns two roots, and a plan for the second with conflicts, repeated edits and a run cut at both ends.
func busyPlan(t *testing.T) (s Merger, older, base history.Root, plan history.Plan) {
	s, empty := newMerger(t, 5, 64<<20)
	older = must(s.Apply(ctx, empty, planOf(s.commit(1, empty, every(1, 1000, puts)))))
	run := s.series(2, 2, older, every(2, 80, renames)...)
	base, _, err := s.shared(older, planOf(history.Part{Info: run.Info, From: 1, To: 10}), 1, fault{})
	must(0, err)
	return s, older, base, planOf(
		history.Part{Info: run.Info, From: 11, To: 30},
		s.commit(3, base, every(3, 1000, moves)),
		s.commit(4, base, slices.Repeat(every(7, 1000, deletes), 2)),
		s.commit(5, base, every(5, 1500, puts)))
}

func TestSumsAreTheSameHoweverTasksAreSharedOut(t *testing.T) {
	s, _, base, plan := busyPlan(t)
	want, alone, err := s.shared(base, plan, 1, fault{})
	if err != nil || alone.Edits != 20+334+2*143+300 || alone.Implied == (Digest{}) || alone.Anchors == (Digest{}) {
		t.Errorf("the sums are %+v: %v", alone, err)
	}
	for builders, f := range map[int]fault{2: {}, 3: {edits: twice, changes: twice}, 50: {}} {
		if root, sums, err := s.shared(base, plan, builders, f); err != nil || root != want || sums != alone {
			t.Errorf("%d builders made root %s with sums %+v: %v", builders, root.Hash.Short(), sums, err)
		}
	}
}

func TestSumsShowWhatWentWrong(t *testing.T) {
	s, older, base, plan := busyPlan(t)
	altered := func(value []byte) [][]byte { return [][]byte{append(bytes.Clone(value), 1)} }
	for name, c := range map[string]struct {
		fault
		says string
	}{
		"an edit is lost":        {fault{edits: atRow(100, lose)}, "the documents took"},
		"a derived row is lost":  {fault{changes: atRow(100, lose)}, "the indexes did not"},
		"a derived row is wrong": {fault{changes: atRow(100, altered)}, "the indexes did not"},
		"an anchor is lost":      {fault{anchors: func(added [][]byte) [][]byte { return nil }}, "do not start at the anchors"},
		"a builder starts from an older root": {fault{tasks: func(tasks []prolly.Task) []prolly.Task {
			for i := range tasks {
				tasks[i].Old = must(prolly.Segments(ctx, s.Reader, older.Top, prolly.Spans{tasks[i].Span}))
			}
			return tasks
		}}, "not each built once"},
		"half of a segment that splits is left out": {fault{tasks: func(tasks []prolly.Task) []prolly.Task {
			i := slices.IndexFunc(tasks, func(t prolly.Task) bool { return len(t.Old) > 0 && !t.Span.Contains(t.Old[0].Anchor) })
			return slices.Delete(tasks, i, i+1)
		}}, "only a part of segment"},
		"a segment that ends stays listed": {fault{tasks: func(tasks []prolly.Task) []prolly.Task {
			tasks[slices.IndexFunc(tasks, func(t prolly.Task) bool { return t.Drops != nil })].Drops = nil
			return tasks
		}}, "does not replace just those"},
		"a task is given twice":   {fault{tasks: func(tasks []prolly.Task) []prolly.Task { return append(tasks, tasks[0]) }}, "two segments hold"},
		"a task is counted twice": {fault{outcome: func(o *Outcome) { o.Sums = append(o.Sums, o.Sums[0]) }}, "not each built once"},
		"a segment is swapped":    {fault{outcome: func(o *Outcome) { o.Segments[0].Hash = o.Segments[1].Hash }}, "not each built once"},
	} {
		if _, _, err := s.shared(base, plan, 1000, c.fault); !errors.Is(err, ErrSums) || !strings.Contains(err.Error(), c.says) {
			t.Errorf("when %s: %v", name, err)
		}
	}
}

// Every row is delivered, but one removes an entry that isn't there.
func TestABaseWhoseIndexLacksARecordTakesNoEditOfIt(t *testing.T) {
	s, empty := newMerger(t, 16, 64<<20)
	base := must(s.Apply(ctx, empty, planOf(s.commit(1, empty, every(1, 10, puts)))))
	cells := prolly.RangeSpan(byte(index.Cell))
	wrong := must(s.Assemble(ctx, s.Reader.Store, base, nil, []prolly.Subtree{{Anchor: cells.Lo}}, base.Log))
	plan := planOf(s.commit(2, base, every(5, 10, deletes)))
	if _, err := s.Apply(ctx, wrong, plan); !errors.Is(err, ErrSums) {
		t.Errorf("applying gives %v", err)
	}
	other := must(s.Apply(ctx, wrong, planOf(s.commit(3, base, every(1, 12, puts)[10:]))))
	if _, err := s.Merge(ctx, other, must(s.Apply(ctx, base, plan))); !errors.Is(err, ErrSums) {
		t.Errorf("merging gives %v", err)
	}
}

func TestSumsCountEditsThatAreTooManyForMemory(t *testing.T) {
	s, empty := newMerger(t, 4, 64<<20)
	var lines []string
	for i := range maxEditBytes/100_000 + 2 {
		lines = append(lines, fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"a","n":"%0100000d"}}`, i))
	}
	plan := planOf(s.series(1, 1, empty, lines...))
	if _, sums, err := s.shared(empty, plan, 1, fault{edits: twice}); err != nil || sums.Edits != uint64(len(lines)) {
		t.Errorf("%d edits that came twice count as %d: %v", len(lines), sums.Edits, err)
	}
	if _, _, err := s.shared(empty, plan, 1, fault{edits: atRow(5, lose)}); !errors.Is(err, ErrSums) {
		t.Errorf("losing one gives %v", err)
	}
}

func TestIndexesAreSentOnlyTheFieldsThatAPatchChanges(t *testing.T) {
	s, empty := newMerger(t, 5, 64<<20)
	base := must(s.Apply(ctx, empty, planOf(s.commit(1, empty, every(1, 100, puts)))))
	rows := 0
	_, _, err := s.shared(base, planOf(s.commit(2, base, every(1, 100, `{"op":"patch","id":"r%[1]d","set":{"sex":"female"}}`))), 1, fault{changes: func(_ int, value []byte) [][]byte {
		if _, fields := record.State(value).Cut(); len(fields) != 2+len("female") {
			t.Errorf("a row has the fields %q", fields)
		}
		rows++
		return [][]byte{value}
	}})
	if err != nil || rows != 300 {
		t.Errorf("%d rows were derived: %v", rows, err)
	}
}

// An amendment leans on the entry that it finds, so the sums must notice one that is absent or stale.
func TestAnAmendmentOfAWrongEntryMakesNoRoot(t *testing.T) {
	s, empty := newMerger(t, 16, 64<<20)
	older := must(s.Apply(ctx, empty, planOf(s.commit(1, empty, every(1, 10, puts)))))
	base := must(s.Apply(ctx, older, planOf(s.commit(2, older, every(1, 10, `{"op":"patch","id":"r%[1]d","set":{"sex":"male"}}`)))))
	plan := planOf(s.commit(3, base, every(1, 10, `{"op":"patch","id":"r%[1]d","set":{"sex":"female"}}`)))
	cells := prolly.RangeSpan(byte(index.Cell))
	for name, segments := range map[string][]prolly.Subtree{
		"absent": {{Anchor: cells.Lo}},
		"stale":  must(prolly.Segments(ctx, s.Reader, older.Top, prolly.Spans{cells})),
	} {
		wrong := must(s.Assemble(ctx, s.Reader.Store, base, nil, segments, base.Log))
		if _, err := s.Apply(ctx, wrong, plan); !errors.Is(err, ErrSums) {
			t.Errorf("amending entries that are %s gives %v", name, err)
		}
	}
}
