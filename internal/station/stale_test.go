package station

import (
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

func TestStale_WhileAnotherHeadIsUnmerged(t *testing.T) {
	only := onlyStation(t)
	s := &Station{x: only.x, heartbeat: only.heartbeat} // with no loop that would merge them
	for i, want := range []bool{false, true} {
		s.heads.roots = append(s.heads.roots, history.NewRoot(4, chunk.Hash{}, chunk.Hash{byte(i)}))
		if s.IsStale() != want {
			t.Errorf("with %d heads, stale is %v", i+1, !want)
		}
	}
}
