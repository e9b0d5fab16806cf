package assembler_test

import (
	"iter"
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/prolly"
)

// A groupedFleet has groups of four. A key's first byte is its group.
type groupedFleet struct {
	*world
	size  int
	times map[member.ID][]float64
}

func (f groupedFleet) Size() int   { return f.size }
func (f groupedFleet) Copies() int { return 4 }

func (f groupedFleet) Took(id member.ID, times float64) { f.times[id] = append(f.times[id], times) }

func (f groupedFleet) Order(key []byte) iter.Seq[member.ID] {
	return slices.Values([]member.ID{{key[0], 1}, {key[0], 2}, {key[0], 3}, {key[0], 4}})
}

// timesOfFirst returns what the fleet is told of its first station, if each stage takes that so long, and all others 1.8 s.
func timesOfFirst(stations int, large bool, took time.Duration) []float64 {
	var out epoch.Outbox
	fleet, first := groupedFleet{new(world), stations, map[member.ID][]float64{}}, member.ID{0, 1}
	e := assembler.Epoch{Large: large, Commits: epoch.Commits{Plan: history.Plan{Parts: make([]history.Part, 1)}}}
	a := assembler.New(0, e, fleet, &out)
	for _, stage := range []epoch.Stage{epoch.Documents, epoch.Indexes} {
		divided := epoch.Divided{Stage: stage, Touches: make([]epoch.Bits, stations)}
		for t := range stations {
			divided.Tasks.Add(prolly.Task{Span: prolly.Span{Lo: []byte{byte(t / 4), byte(t)}}})
			divided.Weights = append(divided.Weights, 1000)
		}
		a.Divided(0, divided)
		for _, action := range out.Take() {
			down, ok := action.(epoch.SendDown)
			if !ok {
				continue
			}
			result := epoch.Result{Took: 1800 * time.Millisecond, Rows: epoch.Rows{Name: down.Order.Name}}
			if down.To == first {
				result.Took = took
			}
			for _, t := range down.Order.Tasks {
				result.Segments = append(result.Segments, prolly.Subtree{Anchor: t.Span.Lo})
			}
			a.Report(0, down.To, epoch.Report{Name: down.Order.Name, Result: &result})
		}
		a.Assembled(0, epoch.Assembled{})
	}
	return fleet.times[first]
}

func TestTimes_areCompared(t *testing.T) {
	for name, c := range map[string]struct {
		stations int
		large    bool
		took     time.Duration
		want     []float64
	}{
		"once_a_stage":          {100, true, 3800 * time.Millisecond, []float64{2, 2}},
		"even_if_absurd":        {100, true, -time.Hour, []float64{0.1, 0.1}},
		"not_in_a_small_fleet":  {24, true, time.Minute, nil},
		"not_for_a_small_epoch": {100, false, time.Minute, nil},
	} {
		t.Run(name, func(t *testing.T) {
			if got := timesOfFirst(c.stations, c.large, c.took); !slices.Equal(got, c.want) {
				t.Errorf("the fleet was told %v, not %v", got, c.want)
			}
		})
	}
}
