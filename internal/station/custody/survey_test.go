package custody

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/model/history"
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

// The sequencer must find what the custodian that asks it for a replay would.
func TestSurvey_asksAStationThatOnlySeemsDown(t *testing.T) {
	cu, _ := withLostHead(t)
	holder, empty := member.ID{1}, cu.db.Empty()
	top, err := prolly.EditTop(t.Context(), cu.store, cu.store, empty.Top, []prolly.Subtree{{Hash: chunk.Hash{1}, Anchor: []byte("a"), Count: 1, Kind: prolly.Leaf}})
	if err != nil {
		t.Fatal(err)
	}
	cu.x.Health.Failed(holder)
	for talking, want := range map[bool]int{true: 0, false: 1} {
		sv := cu.NewSurvey(nil)
		sv.inReach, sv.stations, sv.talking = []member.ID{holder}, []member.ID{holder}, func(member.ID) bool { return talking }
		sv.ask = func(context.Context, member.ID, holdsRequest) (holdsAnswer, error) {
			return holdsAnswer{Segments: []int{0}}, nil
		}
		if lost, err := sv.Lost(t.Context(), empty, history.Root{Top: top}); len(lost) != want || err != nil {
			t.Errorf("with its holder talking (%t), %d segments are lost: %v", talking, len(lost), err)
		}
	}
}
