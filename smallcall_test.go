package tidewater

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/prolly"
)

var manySegments = flag.Int("segments", 23000, "the larger of the two atlases in which a small call is counted; the target is for 730000")

// A cost is what one station has done.
type cost [5]int64

const chunksRead, heartbeats = 0, 4

var (
	costNames = [...]string{"chunks read", "chunks written", "bytes sent", "bytes received"}
	// A call that takes longer, as on a busy machine, has more heartbeats. Each is allowed about what it costs.
	heartbeatCost = cost{0, 0, 400, 400}
)

func (p *testPeer) cost() cost {
	stats := p.store.Stats()
	sent, received := p.node.Traffic()
	return cost{stats.ChunksRead, stats.ChunksWritten, sent, received, p.served("ping")}
}

// A station is of the first kind that fits it. The feeder is the witness that passes new roots on to those that are none.
var stationKinds = []string{"the boat's station", "the sequencer", "the feeder", "an owner", "another custodian", "a witness", "a bystander"}

// The trees are wholly real. Their segments have four entries on average, so there are about as many as records.
func TestASmallCallCostsEachStationAtMostTwiceAsMuchWithFifteenTimesTheSegments(t *testing.T) {
	t.Parallel()
	f, fewSegments := newFleet(t, 9, 2), *manySegments*48/730
	boat := f.join("boat")
	f.load(fewSegments)
	few := f.countSmallCalls(boat)
	must(f.stations[0].Import(patient, sightings(fewSegments, *manySegments), ImportOptions{}))
	f.stations[0].sync()
	many := f.countSmallCalls(boat)
	for _, kind := range stationKinds {
		extra := max(many[kind][heartbeats]-few[kind][heartbeats], 0)
		t.Logf("%s, heartbeats: %d, and then %d", kind, few[kind][heartbeats], many[kind][heartbeats])
		for i, name := range costNames {
			line := fmt.Sprintf("%s, %s: %d, and then %d", kind, name, few[kind][i], many[kind][i])
			if many[kind][i] > 2*few[kind][i]+extra*heartbeatCost[i] {
				t.Error(line)
			} else {
				t.Log(line)
			}
		}
	}
}

// countSmallCalls makes calls that change one record, until each kind of station has been seen a few
// times. A call is counted until all stations have seen to their shares, and have said so in their status.
// It returns each kind's mean counts. One call may read nearly twice the chunks of the next.
func (f *fleet) countSmallCalls(boat *testPeer) map[string]cost {
	boatsStation := f.stations[len(f.stations)-1]
	f.awaitAllCopies()
	boat.syncWith(boatsStation.addr())
	eventually(f.t, "the stations had checked the copies from the load, which they do once they are idle", func() bool {
		before := f.costs()
		time.Sleep(4 * time.Second)
		return slices.EqualFunc(before, f.costs(), func(a, b cost) bool { return b[chunksRead]-a[chunksRead] < 100 })
	})
	sums, samples, calls := map[string]cost{}, map[string]int64{}, map[string]int{}
	rare := func(kind string) bool { return calls[kind] < 6 }
	for record := 0; slices.ContainsFunc(stationKinds, rare); {
		if record == 100 {
			f.t.Fatalf("the calls did not show every kind of station: %v", calls)
		}
		old := boatsStation.station.Head()
		boat.commit(patch(record, fmt.Sprintf(`"tag":%q`, old.Hash.Short())))
		before := f.costs()
		boat.syncWith(boatsStation.addr())
		f.awaitAllCopies()
		after, kinds := f.costs(), f.kinds(boatsStation, old)
		for s, kind := range kinds {
			sum := sums[kind]
			for i := range sum {
				sum[i] += after[s][i] - before[s][i]
			}
			if sums[kind], samples[kind] = sum, samples[kind]+1; slices.Index(kinds, kind) == s {
				calls[kind]++
			}
		}
		if !slices.ContainsFunc(kinds, rare) {
			record++ // another has other custodians
		}
	}
	means := map[string]cost{}
	for kind, sum := range sums {
		for i := range sum {
			sum[i] /= samples[kind]
		}
		means[kind] = sum
	}
	segments, shares := len(must(prolly.Segments(patient, boatsStation.store, boatsStation.station.Head().Top, nil))), 0
	for _, s := range f.stations {
		shares += int(must(s.Status(patient)).Segments)
	}
	if f.t.Logf("counted with %d segments", segments); shares != member.Copies*segments {
		f.t.Errorf("the stations say that they have %d copies of %d segments", shares, segments)
	}
	return means
}

func (f *fleet) costs() (costs []cost) {
	for _, s := range f.stations {
		costs = append(costs, s.cost())
	}
	return costs
}

// kinds says what part each station had in the call that followed a root.
func (f *fleet) kinds(boatsStation *testPeer, old history.Root) (kinds []string) {
	roster, now := boatsStation.rosters.Roster(), boatsStation.station.Head()
	var owners, custodians []member.ID
	check(f.t, prolly.Diff(patient, boatsStation.db.Merger().Reader, history.Tree(old.Top), history.Tree(now.Top), nil, func(key, _, _ []byte) error {
		ids := roster.Custodians(must(prolly.Segments(patient, boatsStation.store, now.Top, prolly.Keys{key}))[0].Anchor)
		owners, custodians = append(owners, ids[0]), append(custodians, ids...) // all are equally near, so the first builds
		return nil
	}))
	for _, s := range f.stations {
		id := s.self.ID()
		is := []bool{s == boatsStation, id == s.station.Sequencer(), s.usage("feed").Running > 0,
			slices.Contains(owners, id), slices.Contains(custodians, id), slices.Contains(roster.Witnesses(), id), true}
		kinds = append(kinds, stationKinds[slices.Index(is, true)])
	}
	return kinds
}
