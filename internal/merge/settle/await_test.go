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
