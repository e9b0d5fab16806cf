package custody

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestSurvey_withASilentStation(t *testing.T) {
	holder, silent := member.ID{1}, member.ID{2}
	segments := []prolly.Subtree{{Hash: chunk.Hash{1}, Anchor: []byte("a")}, {Hash: chunk.Hash{2}, Anchor: []byte("b")}}
	for name, c := range map[string]struct {
		held []int
		wait time.Duration
	}{
		"doesn't wait if another has all": {[]int{0, 1}, 0},
		"waits only once if one is lost":  {[]int{0}, surveyTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			cu, _ := withLostHead(t)
			synctest.Test(t, func(t *testing.T) {
				sv, began := cu.NewSurvey(nil), time.Now()
				sv.stations = []member.ID{holder, silent}
				sv.ask = func(ctx context.Context, id member.ID, req holdsRequest) (a holdsAnswer, _ error) {
					if id == silent {
						<-ctx.Done()
					}
					a.Segments = c.held[:min(len(c.held), len(req.Segments))]
					if req.Segments[0] != segments[0].Hash {
						a.Segments = nil
					}
					return a, ctx.Err()
				}
				for range 3 {
					if lost := sv.askUp(t.Context(), segments); len(lost) != len(segments)-len(c.held) {
						t.Errorf("%d segments count as lost", len(lost))
					}
				}
				if took := time.Since(began); took != c.wait {
					t.Errorf("three questions took %v", took)
				}
			})
		})
	}
}
