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
	size int
}

func (f groupedFleet) Size() int   { return f.size }
func (f groupedFleet) Copies() int { return 4 }

func (f groupedFleet) Order(key []byte) iter.Seq[member.ID] {
	return slices.Values([]member.ID{{key[0], 1}, {key[0], 2}, {key[0], 3}, {key[0], 4}})
}

// sharesOfIndexes returns how many of its 400 tasks each of the first group gets, if the documents
// took its first station so long, and all others two seconds.
func sharesOfIndexes(stations int, took time.Duration) (shares [4]int) {
	var out epoch.Outbox
	e := assembler.Epoch{Large: true, Commits: epoch.Commits{Plan: history.Plan{Parts: make([]history.Part, 1)}}}
	a := assembler.New(0, e, groupedFleet{new(world), stations}, &out)
	giveOut := func(stage epoch.Stage, each func(member.ID, *epoch.Order)) {
		divided := epoch.Divided{Stage: stage, Touches: make([]epoch.Bits, stations)}
		for t := range 100 * stations {
			divided.Tasks.Add(prolly.Task{Span: prolly.Span{Lo: []byte{byte(t / 400), byte(t >> 8), byte(t)}}})
			divided.Weights = append(divided.Weights, 1000)
		}
		a.Divided(0, divided)
		for _, action := range out.Take() {
			if down, ok := action.(epoch.SendDown); ok {
				each(down.To, down.Order)
			}
		}
	}
	giveOut(epoch.Documents, func(to member.ID, order *epoch.Order) {
		result := epoch.Result{Took: 2 * time.Second, Rows: epoch.Rows{Name: order.Name}}
		if to == (member.ID{0, 1}) {
			result.Took = took
		}
		for _, t := range order.Tasks {
			result.Segments = append(result.Segments, prolly.Subtree{Anchor: t.Span.Lo})
		}
		a.Report(0, to, epoch.Report{Name: order.Name, Result: &result})
	})
	giveOut(epoch.Indexes, func(to member.ID, order *epoch.Order) {
		if to[0] == 0 {
			shares[to[1]-1] = len(order.Tasks)
		}
	})
	return shares
}

func TestLaggards(t *testing.T) {
	for name, c := range map[string]struct {
		stations    int
		took        time.Duration
		least, most int
	}{
		"twice_as_slow":    {100, 4 * time.Second, 65, 80},
		"absurdly_slow":    {100, time.Hour, 50, 60},
		"quick":            {100, -time.Hour, 100, 100},
		"in_a_small_fleet": {24, 4 * time.Second, 100, 100},
	} {
		t.Run(name, func(t *testing.T) {
			shares := sharesOfIndexes(c.stations, c.took)
			if shares[0] < c.least || shares[0] > c.most || shares[0]+shares[1]+shares[2]+shares[3] != 400 {
				t.Errorf("the shares are %v, and the first should be %d to %d", shares, c.least, c.most)
			}
		})
	}
}
