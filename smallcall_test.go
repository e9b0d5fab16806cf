package tidewater

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/prolly"
)

var manySegments = flag.Int("segments", 23000, "the larger of the two atlases in which a small call is counted; the target is for 730000")

// A cost is what one station has done.
type cost [4]int64

var costNames = [...]string{"chunks read", "chunks written", "bytes sent", "bytes received"}

func (p *testPeer) cost() cost {
	stats := p.store.Stats()
	sent, received := p.node.Traffic()
	return cost{stats.ChunksRead, stats.ChunksWritten, sent, received}
}

var stationKinds = []string{"the boat's station", "the sequencer", "an owner", "another custodian", "a witness", "a bystander"}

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
		for i, name := range costNames {
			line := fmt.Sprintf("%s, %s: %d, and then %d", kind, name, few[kind][i], many[kind][i])
			if many[kind][i] > 2*few[kind][i] {
				t.Error(line)
			} else {
				t.Log(line)
			}
		}
	}
}

// countSmallCalls makes calls that change one record, until each kind of station has been seen a few
// times. A call is counted until all stations have seen to their shares, and have said so in their status.
// It returns each kind's lowest counts, since heartbeats and upkeep add to them the longer a call takes.
func (f *fleet) countSmallCalls(boat *testPeer) map[string]cost {
	boatsStation := f.stations[len(f.stations)-1]
	f.awaitAllCopies()
	boat.syncWith(boatsStation.addr())
	eventually(f.t, "the stations had checked the copies from the load, which they do once they are idle", func() bool {
		before := f.costs()
		time.Sleep(4 * time.Second)
		return slices.EqualFunc(before, f.costs(), func(a, b cost) bool { return b[0]-a[0] < 100 })
	})
	lowest, seen := map[string]cost{}, map[string]int{}
	for n := 0; slices.ContainsFunc(stationKinds, func(kind string) bool { return seen[kind] < 4 }); n++ {
		if n == 100 {
			f.t.Fatalf("%d calls did not show every kind of station: %v", n, seen)
		}
		boat.commit(patch(n, fmt.Sprintf(`"tag":%q`, boatsStation.station.Head().Hash.Short())))
		old, before := boatsStation.station.Head(), f.costs()
		boat.syncWith(boatsStation.addr())
		f.awaitAllCopies()
		after, kinds := f.costs(), f.kinds(boatsStation, old)
		for s, kind := range kinds {
			least := lowest[kind]
			for i := range least {
				if spent := after[s][i] - before[s][i]; seen[kind] == 0 || spent < least[i] {
					least[i] = spent
				}
			}
			lowest[kind] = least
			seen[kind]++
		}
	}
	segments, shares := len(must(prolly.Segments(patient, boatsStation.store, boatsStation.station.Head().Top, nil))), 0
	for _, s := range f.stations {
		shares += int(must(s.Status(patient)).Segments)
	}
	if f.t.Logf("counted with %d segments", segments); shares != member.Copies*segments {
		f.t.Errorf("the stations say that they have %d copies of %d segments", shares, segments)
	}
	return lowest
}

func (f *fleet) costs() (costs []cost) {
	for _, s := range f.stations {
		costs = append(costs, s.cost())
	}
	return costs
}

// kinds says what part each station had in the call that followed a root.
func (f *fleet) kinds(boatsStation *testPeer, old history.Root) (kinds []string) {
	roster, now := boatsStation.book.Roster(), boatsStation.station.Head()
	var owners, custodians []member.ID
	check(f.t, prolly.Diff(patient, boatsStation.db.Shop().Reader, history.Tree(old.Top), history.Tree(now.Top), nil, func(key, _, _ []byte) error {
		ids := roster.Custodians(must(prolly.Segments(patient, boatsStation.store, now.Top, prolly.Keys{key}))[0].Anchor)
		owners, custodians = append(owners, ids[0]), append(custodians, ids...) // all are equally near, so the first builds
		return nil
	}))
	for _, s := range f.stations {
		id := s.self.ID()
		is := []bool{s == boatsStation, id == s.station.Coordinator(), slices.Contains(owners, id), slices.Contains(custodians, id), slices.Contains(roster.Witnesses(), id), true}
		kinds = append(kinds, stationKinds[slices.Index(is, true)])
	}
	return kinds
}
