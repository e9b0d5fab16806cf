package station_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/peer"

	. "tidewater"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

var manySegments = flag.Int("segments", 23000, "the larger of the two atlases in which a small call is counted; the target is for 730000")

const chunksRead, heartbeats = 0, 4

var (
	costNames = [...]string{"chunks read", "chunks written", "bytes sent", "bytes received"}
	// A call that takes longer, as on a busy machine, has more heartbeats. Each is allowed about what it costs.
	heartbeatCost = Cost{0, 0, 400, 400}
)

// A station is of the first kind that fits it. The feeder is the witness that passes new roots on to those that are none.
var stationKinds = []string{"the boat's station", "the sequencer", "the feeder", "the partner", "an owner", "another custodian", "a witness", "a bystander"}

// The trees are wholly real. Their segments have four entries on average, so there are about as many as records.
//
//test:norace
func TestASmallCallCostsEachStationAtMostTwiceAsMuchWithFifteenTimesTheSegments(t *testing.T) {
	t.Parallel()
	f, fewSegments := NewFleet(t, 9, 2), *manySegments*48/730
	boat := f.Join("boat")
	f.Load(fewSegments)
	few := countSmallCalls(f, boat)
	Must(f.Stations[0].Import(Patient, Sightings(fewSegments, *manySegments), ImportOptions{}))
	f.Stations[0].MustSync()
	many := countSmallCalls(f, boat)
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
func countSmallCalls(f *Fleet, boat *TestPeer) map[string]Cost {
	boatsStation := f.Stations[len(f.Stations)-1]
	f.AwaitAllCopies()
	boat.SyncWith(boatsStation.Addr())
	Eventually(f.T, "the stations had checked the copies from the load, which they do once they are idle", func() bool {
		before := costs(f)
		time.Sleep(4 * time.Second)
		return slices.EqualFunc(before, costs(f), func(a, b Cost) bool { return b[chunksRead]-a[chunksRead] < 100 })
	})
	sums, samples, calls := map[string]Cost{}, map[string]int64{}, map[string]int{}
	// The partner is the same in every call, and may be of an earlier kind.
	rare := func(kind string) bool { return calls[kind] < 6 && (kind != "the partner" || calls[kind] > 0) }
	for record := 0; slices.ContainsFunc(stationKinds, rare); {
		if record == 100 {
			f.T.Fatalf("the calls did not show every kind of station: %v", calls)
		}
		old := boatsStation.Core().WorkingStation().Head()
		boat.MustCommit(Patch(record, fmt.Sprintf(`"tag":%q`, old.Hash.Short())))
		before := costs(f)
		boat.SyncWith(boatsStation.Addr())
		f.AwaitAllCopies()
		after, kinds := costs(f), kinds(f, boatsStation, old)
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
	means := map[string]Cost{}
	for kind, sum := range sums {
		for i := range sum {
			sum[i] /= samples[kind]
		}
		means[kind] = sum
	}
	segments, shares := len(Must(prolly.Segments(Patient, boatsStation.Core().Store, boatsStation.Core().WorkingStation().Head().Top, nil))), 0
	for _, s := range f.Stations {
		shares += int(Must(s.Status(Patient)).Segments)
	}
	if f.T.Logf("counted with %d segments", segments); shares != member.MinCopies*segments {
		f.T.Errorf("the stations say that they have %d copies of %d segments", shares, segments)
	}
	return means
}

func costs(f *Fleet) (costs []Cost) {
	for _, s := range f.Stations {
		costs = append(costs, s.Cost())
	}
	return costs
}

// kinds says what part each station had in the call that followed a root.
func kinds(f *Fleet, boatsStation *TestPeer, old history.Root) (kinds []string) {
	roster, now := boatsStation.Core().Rosters.Roster(), boatsStation.Core().WorkingStation().Head()
	sides, partner := boatsStation.Core().WorkingStation().Sides()
	var owners, custodians []member.ID
	Check(f.T, prolly.Diff(Patient, boatsStation.Core().DB.Merger().Reader, history.Tree(old.Top), history.Tree(now.Top), nil, func(key, _, _ []byte) error {
		ranked := roster.Rank(Must(prolly.Segments(Patient, boatsStation.Core().Store, now.Top, prolly.Keys{key}))[0].Anchor)
		across := slices.IndexFunc(ranked, func(id member.ID) bool { return sides.Apart(id, ranked[0]) })
		owners = append(owners, ranked[0], ranked[across]) // all are equally near, so the first of each side builds
		custodians = append(custodians, ranked[:roster.Copies()]...)
		return nil
	}))
	for _, s := range f.Stations {
		id := s.Core().Self.ID()
		is := []bool{s == boatsStation, id == s.Core().WorkingStation().Sequencer(), s.Usage("feed").Running > 0, id == partner,
			slices.Contains(owners, id), slices.Contains(custodians, id), slices.Contains(roster.Witnesses(), id), true}
		kinds = append(kinds, stationKinds[slices.Index(is, true)])
	}
	return kinds
}

func TestMetricsCountCallsAndRounds(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	station, boat := f.Stations[0], f.Join("boat")
	boat.MustCommit(Puts(0, 30)...)
	if pending := boat.Metric(t, "tidewater_pending_commits"); pending != 1 {
		t.Fatalf("%v commits are pending", pending)
	}
	boat.MustSync()
	if edits := station.Metric(t, "tidewater_round_edits_total"); edits != 30 {
		t.Fatalf("%v edits were settled", edits)
	}
	for _, name := range []string{"requests_total", "round_stage_seconds", "received_bytes_total", "disk_bytes", "custody_segments"} {
		if station.Metric(t, "tidewater_"+name) == 0 {
			t.Errorf("%s is zero", name)
		}
	}
}

func TestASmallRoundCostsABystanderLittle(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 2)
	f.Load(4000)
	station, boat, idler := f.Stations[0], f.Join("boat"), f.Join("boat")
	f.AwaitAllCopies()
	old := station.Core().WorkingStation().Head()
	var nodes int64
	Check(t, prolly.Walk(Patient, station.Core().Store, history.Tree(old.Top), nil, func(s prolly.Subtree) bool { return s.Anchor == nil },
		func(prolly.Subtree, *prolly.Node) error { nodes++; return nil }))
	reader := idler.Core().DB.Merger().Reader
	Check(t, reader.RefreshBeside(Patient, nil, history.Tree(old.Top), fetch.Top))

	boat.MustCommit(Put(5000))
	root := boat.MustSync().Root
	top, before := station.Core().WorkingStation().Head().Top, idler.Core().Store.Stats().ChunksRead
	Check(t, reader.RefreshBeside(Patient, history.Tree(old.Top), history.Tree(top), fetch.Top))
	if read := idler.Core().Store.Stats().ChunksRead - before; read > nodes/2 {
		t.Errorf("taking in a top tree read %d of its %d nodes", read, nodes)
	}
	Must(prolly.Segments(Patient, idler.Core().Store, top, nil))

	votes := station.Served("vote")
	if r := Must(idler.Core().RunSync(Patient, peer.SyncOptions{}, true)); r.Root != root || r.Fresh || station.Served("vote") != votes {
		t.Errorf("an automatic sync with nothing to hand over caused a vote, or missed root %s: %+v", root, r)
	}
	if r := idler.MustSync(); !r.Fresh || station.Served("vote") == votes {
		t.Errorf("a sync that was asked for is not fresh, or its vote was not counted: %+v", r)
	}

	// Scattered edits change nearly every node of the top tree. Those that list segments need only be held.
	boat.MustCommit(Puts(6000, 6300)...)
	boat.MustSync()
	scattered, before := station.Core().WorkingStation().Head().Top, idler.Core().Store.Stats().ChunksRead
	Check(t, reader.RefreshBeside(Patient, history.Tree(top), history.Tree(scattered), fetch.Top))
	if read := idler.Core().Store.Stats().ChunksRead - before; read > nodes/2 {
		t.Errorf("taking in a top tree that has changed all over read %d nodes, and it has about %d", read, nodes)
	}
	Must(prolly.Segments(Patient, idler.Core().Store, scattered, nil))
}
