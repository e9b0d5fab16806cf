package history

import (
	"fmt"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

func TestWholeInstalments(t *testing.T) {
	var runs []Info
	last := map[byte]Info{}
	for _, c := range []struct{ writer, time byte }{{1, 1}, {1, 2}, {2, 2}, {1, 2}, {1, 2}, {1, 3}} {
		run := Info{Writer: record.Writer{c.writer}, Time: int64(c.time), Parent: Settled(chunk.Hash{1})}
		if before, ok := last[c.writer]; ok {
			run.Last, run.Prev, run.Parent = before.Last, before.Tip, before.Parent.With(before.LastTip())
		}
		run.First, run.Last, run.Tip = run.Last+1, run.Last+1, chunk.Hash{byte(len(runs) + 1)}
		runs, last[c.writer] = append(runs, run), run
	}
	for limit, want := range map[int]string{1: "[[1] [2 4 5] [3] [6]]", 900: "[[1] [2 4 5] [3 6]]", 9000: "[[1 2 4 5 3 6]]"} {
		var got [][]byte
		for i, instalment := range WholeInstalments(runs, limit) {
			got = append(got, nil)
			for _, run := range instalment {
				got[i] = append(got[i], run.Tip[0])
			}
		}
		if fmt.Sprint(got) != want {
			t.Errorf("within %d bytes the runs go as %v, want %s", limit, got, want)
		}
	}
}
