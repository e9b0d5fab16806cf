package settle

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// Rows arrive only when they are awaited, three segments' worth at a time.
func TestSegmentsWaitForTheirRows(t *testing.T) {
	const tasks, perTask = 100, 5
	key := func(task, i int) []byte { return []byte{'c', byte(task), byte(i)} }
	rows, lost := extsort.NewSpace(t.TempDir(), 1<<20).NewSet(), errors.New("the source is lost")
	defer rows.Close()
	var nodes chunk.Memory
	var mu sync.Mutex
	arrived, failAt := 0, tasks+3
	job := Job{Rows: []*extsort.Set{rows}, Build: func(ctx context.Context, t prolly.Task, e prolly.Edits) (prolly.Subtree, error) {
		return prolly.BuildSegment(ctx, &nodes, &nodes, t.Span, nil, e)
	}}
	for task := range tasks {
		job.Tasks = append(job.Tasks, prolly.Task{Span: prolly.Span{Lo: key(task, 0), Hi: key(task+1, 0)}})
	}
	job.Await = func(_ context.Context, span prolly.Span) (_ prolly.Span, err error) {
		mu.Lock()
		defer mu.Unlock()
		for ; err == nil && bytes.Compare(key(arrived, 0), span.Hi) < 0; arrived += 3 {
			if arrived >= failAt {
				return prolly.Span{}, lost
			}
			w := rows.NewWriter()
			for i := range 3 * perTask {
				err = errors.Join(err, w.Add(key(arrived+i/perTask, i%perTask), []byte{1}))
			}
			err = errors.Join(err, w.Close())
		}
		return prolly.Span{Hi: key(arrived, 0)}, err
	}
	segments, err := Merger{}.Indexes(t.Context(), job)
	if i := slices.IndexFunc(segments.Segments, func(s prolly.Subtree) bool { return s.Count != perTask }); err != nil || i >= 0 {
		t.Fatalf("segment %d lacks rows: %v", i, err)
	}
	arrived, failAt = 0, tasks/2
	if _, err := (Merger{}).Indexes(t.Context(), job); !errors.Is(err, lost) {
		t.Errorf("losing a source gives %v", err)
	}
}

// Each key has two rows, of which the second comes only with the next key's first.
func TestASegmentIsBuiltWhileItsRowsArrive(t *testing.T) {
	const keys = 200
	key, lost := func(i int) []byte { return []byte{'c', byte(i)} }, errors.New("the source is lost")
	for name, failAt := range map[string]int{"to_the_end": -1, "until_they_fail": keys / 2} {
		t.Run(name, func(t *testing.T) {
			set := extsort.NewSpace(t.TempDir(), 1<<20).NewSet()
			defer set.Close()
			arrived, taken := 0, 0
			await := func(context.Context, prolly.Span) (prolly.Span, error) {
				if arrived == failAt {
					return prolly.Span{}, lost
				} else if taken != arrived {
					t.Errorf("more rows are awaited when %d of %d are applied", taken, arrived)
				}
				w := set.NewWriter()
				arrived++
				return prolly.Span{Hi: key(arrived)}, errors.Join(w.Add(key(arrived-1), []byte{1}), w.Add(key(arrived), []byte{2}), w.Close())
			}
			job := Job{Tasks: []prolly.Task{{Span: prolly.Span{Lo: key(0), Hi: key(keys)}}}, Rows: []*extsort.Set{set}, Await: await}
			rows := job.newRows(t.Context(), nil, func() (int, bool) { return 0, true })
			defer rows.close()
			if _, ok := rows.nextTask(); !ok {
				t.Fatal(rows.failure())
			}
			for _, ok := rows.groups.Peek(); ok; _, ok = rows.groups.Peek() {
				if k, group := rows.groups.Take(); !bytes.Equal(k, key(taken)) || len(group) != 1+min(taken, 1) {
					t.Fatalf("group %d has key %q and %d rows", taken, k, len(group))
				}
				taken++
			}
			if err := rows.failure(); failAt < 0 && (err != nil || taken != keys) || failAt >= 0 && !errors.Is(err, lost) {
				t.Errorf("the rows end after %d keys with %v", taken, err)
			}
		})
	}
}
