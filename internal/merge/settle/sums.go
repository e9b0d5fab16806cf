package settle

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Sums say what building some segments did, in a few bytes that can be added up
// in any order and grouping. The total of both stages, with each task counted
// once, lets [Merger.Check] notice rows that were lost, altered or applied to the wrong segment.
//
// They are of effects and not of messages: a row that removes a key from a leaf
// that lacks it was delivered faithfully, and is still wrong. They guard against
// faults, and not against a station that lies.
type Sums struct {
	// Edits counts those that were applied to documents. A row that comes twice counts once.
	Edits uint64 `cbor:"1,keyasint,omitempty"`
	// Implied is the entries that the documents' new states imply in the other ranges, less those that their old states did.
	Implied Digest `cbor:"2,keyasint,omitzero"`
	// Indexed is the entries that were written to those ranges, less those that were found in their place.
	Indexed Digest `cbor:"3,keyasint,omitzero"`
	// Anchors is the anchors among the keys that were inserted, less those among the keys that were removed.
	Anchors Digest `cbor:"4,keyasint,omitzero"`
	// Segments is each task's span, the segments that it started from, and the one that it made.
	Segments Digest `cbor:"5,keyasint,omitzero"`
	// Applied is the edits that Edits counts.
	Applied Digest `cbor:"6,keyasint,omitzero"`
}

// Add adds the sums of other tasks.
func (s *Sums) Add(others ...Sums) {
	for _, o := range others {
		s.Edits += o.Edits
		s.Implied.Add(o.Implied)
		s.Indexed.Add(o.Indexed)
		s.Anchors.Add(o.Anchors)
		s.Segments.Add(o.Segments)
		s.Applied.Add(o.Applied)
	}
}

// A Digest is a sum of 128-bit hashes. Each half wraps around on its own.
type Digest [2]uint64

// Add adds another sum.
func (d *Digest) Add(o Digest) { d[0], d[1] = d[0]+o[0], d[1]+o[1] }

func (d *Digest) subtract(o Digest) { d[0], d[1] = d[0]-o[0], d[1]-o[1] }

func (d Digest) append(b []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, d[0]), d[1])
}

func digestOf(b []byte) Digest {
	h := xxh3.Hash128(b)
	return Digest{h.Hi, h.Lo}
}

// entryDigest takes the digest of the value, which a record's entries in all indexes share.
func entryDigest(key []byte, value Digest) Digest {
	var buf [256]byte
	return digestOf(append(value.append(buf[:0]), key...))
}

// replace notes that the value of key went from was to is. Either is empty if the key was absent.
func (d *Digest) replace(key, was, is []byte) {
	if len(was) > 0 {
		d.subtract(entryDigest(key, digestOf(was)))
	}
	if len(is) > 0 {
		d.Add(entryDigest(key, digestOf(is)))
	}
}

// noteAnchor is replace for Anchors, where only a key's presence matters.
func (s *Sums) noteAnchor(key, was, is []byte, bits int) {
	switch {
	case (len(was) == 0) == (len(is) == 0) || !prolly.IsAnchor(key, bits):
	case len(is) > 0:
		s.Anchors.Add(digestOf(key))
	default:
		s.Anchors.subtract(digestOf(key))
	}
}

func (s *Sums) noteTask(span prolly.Span, old []prolly.Subtree) {
	var buf [256]byte
	b := wire.AppendBytes(wire.AppendBytes(append(buf[:0], 't'), span.Lo), span.Hi)
	for _, seg := range old {
		b = append(b, seg.Hash[:]...)
	}
	s.Segments.Add(digestOf(b))
}

func (s *Sums) noteBuilt(seg prolly.Subtree) {
	var buf [256]byte
	b := binary.AppendUvarint(append(append(buf[:0], 'b', byte(seg.Kind)), seg.Hash[:]...), seg.Count)
	s.Segments.Add(digestOf(append(b, seg.Anchor...)))
}

// ErrSums marks segments that must not be made into a root.
var ErrSums = errors.New("the sums do not agree")

// Check fails with ErrSums unless total shows that the built segments are what the
// plan makes of base. It takes the tasks and segments that go to [Merger.Assemble], in
// any order, and takes nothing from a task's Old on trust. It reads the top nodes
// above the tasks, and the first chunk of any run that the plan has only a part of.
func (s Merger) Check(ctx context.Context, base history.Root, plan history.Plan, tasks []prolly.Task, built []prolly.Subtree, total Sums) error {
	want, err := s.SumTasks(ctx, base, tasks)
	if err != nil {
		return err
	}
	return s.CheckAgainst(ctx, base, plan, want, slices.Values(built), total)
}

// CheckAgainst is the rest of Check, given what [Merger.SumTasks] has returned.
func (s Merger) CheckAgainst(ctx context.Context, base history.Root, plan history.Plan, want Sums, built iter.Seq[prolly.Subtree], total Sums) error {
	edits, err := s.editsIn(ctx, plan)
	if err != nil {
		return err
	}
	return compareSums(base, edits, want, built, total)
}

func (s Merger) check(ctx context.Context, base history.Root, edits uint64, tasks []prolly.Task, built []prolly.Subtree, total Sums) error {
	want, err := s.SumTasks(ctx, base, tasks)
	if err != nil {
		return err
	}
	return compareSums(base, edits, want, slices.Values(built), total)
}

func compareSums(base history.Root, edits uint64, want Sums, built iter.Seq[prolly.Subtree], total Sums) error {
	for seg := range built {
		want.noteBuilt(seg)
	}
	switch {
	case total.Segments != want.Segments:
		return fmt.Errorf("%w: the new segments were not each built once, from those of root %s", ErrSums, base.Hash.Short())
	case total.Edits != edits:
		return fmt.Errorf("%w: the documents took %d edits, where the commits have %d", ErrSums, total.Edits, edits)
	case total.Indexed != total.Implied:
		return fmt.Errorf("%w: the indexes did not change as the documents imply; if that recurs, run `tidewater verify --root %s`", ErrSums, base.Hash.Short())
	case total.Anchors != want.Anchors:
		return fmt.Errorf("%w: the new segments do not start at the anchors among their keys", ErrSums)
	}
	return nil
}

// SumTasks is the part of Check that needn't wait for the segments. It returns the sums that follow from the tasks' spans alone, and fails
// unless the tasks replace whole segments of base, each key in one task.
func (s Merger) SumTasks(ctx context.Context, base history.Root, tasks []prolly.Task) (Sums, error) {
	tasks = slices.Clone(tasks)
	slices.SortStableFunc(tasks, func(a, b prolly.Task) int { return bytes.Compare(a.Span.Lo, b.Span.Lo) }) // quick for a few sorted lists
	return s.sumInOrder(ctx, base, slices.Values(tasks))
}

// SumLists is SumTasks for the lists of the two stages.
func (s Merger) SumLists(ctx context.Context, base history.Root, a, b prolly.TaskList) (Sums, error) {
	return s.sumInOrder(ctx, base, func(yield func(prolly.Task) bool) {
		var t prolly.Task
		for i, k, more := 0, 0, true; more && i+k < a.Len()+b.Len(); more = yield(t) {
			if k == b.Len() || i < a.Len() && bytes.Compare(a.Anchor(i), b.Anchor(k)) < 0 {
				t, _ = a.At(i, t.Old)
				i++
			} else {
				t, _ = b.At(k, t.Old)
				k++
			}
		}
	})
}

// tasksAtOnce is about how many tasks are summed together.
const tasksAtOnce = 1024

// sumInOrder sums a batch of tasks at a time. A batch must replace whole segments, so it ends only before a task that starts with one.
func (s Merger) sumInOrder(ctx context.Context, base history.Root, tasks iter.Seq[prolly.Task]) (want Sums, _ error) {
	var batch []prolly.Task
	for t := range tasks {
		if n := len(batch); n > 0 && batch[n-1].Span.Overlaps(prolly.Span{Lo: t.Span.Lo}) {
			return want, fmt.Errorf("%w: two segments hold key %q", ErrSums, t.Span.Lo)
		} else if n >= tasksAtOnce && len(t.Old) > 0 && bytes.Equal(t.Old[0].Anchor, t.Span.Lo) {
			sums, err := s.sumBatch(ctx, base, batch)
			if err != nil {
				return want, err
			}
			want.Add(sums)
			batch = batch[:0]
		}
		batch = append(batch, prolly.Task{Span: t.Span, Drops: t.Drops})
	}
	sums, err := s.sumBatch(ctx, base, batch)
	want.Add(sums)
	return want, err
}

func (s Merger) sumBatch(ctx context.Context, base history.Root, tasks []prolly.Task) (want Sums, err error) {
	spans := make(prolly.Spans, 0, len(tasks))
	for _, t := range tasks {
		spans = spans.Append(t.Span)
	}
	segments, err := prolly.Segments(ctx, s.tops(), base.Top, &prolly.Sweep{Spans: spans})
	if err != nil {
		return want, err
	}
	rest := segments
	for _, span := range spans {
		for _, old := range overlapping(&rest, span) {
			if !span.Covers(old.Span) {
				return want, fmt.Errorf("%w: only a part of segment %s was built again", ErrSums, old.Hash.Short())
			}
		}
	}
	for _, t := range tasks {
		old := overlapping(&segments, t.Span)
		want.noteTask(t.Span, old)
		if len(t.Span.Lo) > 1 { // else it is the start of a range, which is no key
			want.Anchors.Add(digestOf(t.Span.Lo))
		}
		var drops [][]byte
		for _, seg := range old {
			if len(seg.Anchor) > 1 && t.Span.Contains(seg.Anchor) {
				want.Anchors.subtract(digestOf(seg.Anchor))
			}
			if bytes.Compare(seg.Anchor, t.Span.Lo) > 0 {
				drops = append(drops, seg.Anchor)
			}
		}
		if !slices.EqualFunc(drops, t.Drops, bytes.Equal) {
			return want, fmt.Errorf("%w: the segment at key %q does not replace just those that it covers", ErrSums, t.Span.Lo)
		}
	}
	return want, nil
}

// overlapping returns those of the sorted segments that reach into span, and drops those that end before it.
func overlapping(segments *[]prolly.Subtree, span prolly.Span) []prolly.Subtree {
	rest, end := *segments, 0
	for len(rest) > 0 && !rest[0].Span.Overlaps(prolly.Span{Lo: span.Lo}) {
		rest = rest[1:]
	}
	for end < len(rest) && rest[end].Span.Overlaps(span) {
		end++
	}
	*segments = rest
	return rest[:end]
}

// editsIn counts the edits of a plan, with those that its repair goes over. A commit in two parts of one run counts once.
func (s Merger) editsIn(ctx context.Context, plan history.Plan) (n uint64, err error) {
	for _, parts := range PartsByRun(plan.All()) {
		if p := parts[0]; p.From == p.First && p.To == p.Last {
			n += p.Edits
			continue
		}
		c, err := chunk.GetOne(ctx, s.Reader.Source(parts[0].Key()), parts[0].Hash)
		if err != nil {
			return 0, err
		}
		run, err := history.ParseRun(c)
		if err != nil {
			return 0, err
		}
		for i, commit := range run.Commits {
			if hasCommit(parts, run.First+uint64(i)) {
				n += commit.Edits
			}
		}
	}
	return n, nil
}
