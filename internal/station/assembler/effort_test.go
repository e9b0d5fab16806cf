package assembler

import (
	"testing"

	"tidewater/internal/merge/settle"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestEffort_CountsRewrittenLeaves(t *testing.T) {
	var e epoch.Divided
	for i, task := range []struct{ sampled, entries int }{{1, 0}, {1, 16_000}, {0, 16_000}, {0, 10}, {50, 16_000}} {
		key := []byte{byte(i + 1)}
		old := prolly.Subtree{Hash: chunk.Sum(key), Anchor: key, Count: uint64(task.entries)}
		e.Tasks.Add(prolly.Task{Span: prolly.Span{Lo: key}, Old: []prolly.Subtree{old}})
		e.Weights = append(e.Weights, epoch.TaskRows+task.sampled*settle.SampleEvery)
	}
	st := stage{sharing: sharingFor(epoch.Documents, 1)}
	st.divide(e)
	for task, want := range [][2]int{{0, 0}, {3000, 4000}, {2000, 3500}, {0, 0}, {3900, 4000}} {
		if leaves := st.efforts[task] - st.weights[task]; leaves < want[0] || leaves > want[1] {
			t.Errorf("the leaves of task %d count as %d rows, not %v", task, leaves, want)
		}
	}
}
