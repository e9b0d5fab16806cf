package atlas_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/head"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// churn returns edits of every kind to n different sightings, picked from those that are live.
func churn(r *rand.Rand, live []int, n int, tag string) (edits []string) {
	for _, i := range r.Perm(len(live))[:n] {
		id, fields := Sighting(live[i])
		edits = append(edits, []string{
			Patch(id, `"`+tag+`":1`), Patch(id, `"shared":"`+tag+`"`), Remove(id), Put(id, fields),
			Patch(id, fmt.Sprintf(`"decimalLongitude":%d.75`, r.IntN(9))), Put(id+tag, fields),
		}[r.IntN(6)])
	}
	return edits
}

// The harness fails the test if any recipe goes astray.
func TestARefreshBringsOnlyTheRowsThatOthersChanged(t *testing.T) {
	for name, area := range map[string]index.Filter{
		"box": West, "ids": {IDFrom: "r02", IDTo: "r05"}, "species and years": {Species: []string{"Species 3"}, From: "1960", To: "2000"},
	} {
		t.Run(name, func(t *testing.T) {
			station, boats := Port(t, 1)
			boat, r := boats[0], rand.New(rand.NewPCG(1, 2))
			Must(boat.Keeper.Release(ctx, nil))
			boat.Online(func() { _, _, err := boat.Keeper.Keep(ctx, area); Check(t, err) })
			for round, others := range []int{0, 10, 100} {
				var live []int
				aboard := Must(boat.Ask(boat.Head(), view.Query{Filter: area}))
				for n := range 3000 {
					if _, ok := aboard[IDOf(n)]; ok {
						live = append(live, n)
					}
				}
				others = min(others, len(live))
				boat.CommitLines(churn(r, live, len(live)/2, fmt.Sprint("ours", round))...)
				if others > 0 {
					station.CommitLines(churn(r, live, others, fmt.Sprint("theirs", round))...)
				}
				boat.Sent.Store(0)
				boat.Online(func() {
					root := station.Settle(boat.Head())
					boat.CommitLines(Put("late", `"decimalLongitude":1,"decimalLatitude":1`)) // during the call
					Check(t, boat.Keeper.Advance(ctx, root))
				})
				// A leaf at the area's edge may also gain rows from beyond it.
				if sent := int(boat.Sent.Load()); sent > others+len(live)/5 {
					t.Errorf("%d rows came for %d edits by others and %d by the boat", sent, others, len(live)/2)
				}
				Agrees(t, boat, station, area)
			}
		})
	}
}

func TestAKeptRecordThatIsCrowdedCanBePatchedAtSea(t *testing.T) {
	for _, keptFirst := range []bool{true, false} {
		station, boats := Port(t, 1)
		boat, base := boats[0], station.Head()
		var inside, outside string
		for n, aboard := 0, Must(boat.Ask(boat.Head(), view.Query{Filter: West})); inside == "" || outside == ""; n++ {
			if _, ok := aboard[IDOf(n)]; ok {
				inside = IDOf(n)
			} else {
				outside = IDOf(n)
			}
		}
		for n := range 6 {
			track := `"track":"` + strings.Repeat(fmt.Sprint(n), 900_000) + `"`
			Must(station.Commit(ctx, Lines(Patch(inside, track), Patch(outside, track)), &base, ""))
		}
		boat.Online(func() {
			if !keptFirst {
				Must(boat.Keeper.Release(ctx, nil))
			}
			if Check(t, boat.Keeper.Advance(ctx, station.Settle())); !keptFirst {
				_, _, err := boat.Keeper.Keep(ctx, West)
				Check(t, err)
			}
		})
		Must(gc.Collect(ctx, boat.DB, gc.Policy{Grace: -time.Hour}))
		if boat.Views.EachConflict(ctx, boat.Head(), outside, func(string, record.Value) error { return nil }) == nil {
			t.Error("the shares of a record that is not kept are aboard")
		}
		boat.CommitLines(Patch(inside, `"note":1`))
		Agrees(t, boat, station, West)
	}
}

// crowdedPort returns a boat at sea, and two crowded records of which it keeps the first.
func crowdedPort(t *testing.T) (boat *Peer, inside, outside string) {
	station, boats := Port(t, 1)
	boat, base := boats[0], station.Head()
	for n, aboard := 0, Must(boat.Ask(boat.Head(), view.Query{Filter: West})); inside == "" || outside == ""; n++ {
		if _, ok := aboard[IDOf(n)]; ok {
			inside = IDOf(n)
		} else {
			outside = IDOf(n)
		}
	}
	for n := range 6 {
		track := `"track":"` + strings.Repeat(fmt.Sprint(n), 900_000) + `"`
		Must(station.Commit(ctx, Lines(Patch(inside, track), Patch(outside, track)), &base, ""))
	}
	boat.Online(func() { Check(t, boat.Keeper.Advance(ctx, station.Settle())) })
	return boat, inside, outside
}

func readShares(p *Peer, id string) error {
	return p.Views.EachConflict(ctx, p.Head(), id, func(string, record.Value) error { return nil })
}

func TestACollectionKeepsOnlyTheSharesOfKeptRecords(t *testing.T) {
	boat, inside, outside := crowdedPort(t)
	boat.Online(func() { Check(t, readShares(boat, outside)) })
	Must(gc.Collect(ctx, boat.DB, gc.Policy{Grace: -time.Hour}))
	Check(t, readShares(boat, inside))
	spans := prolly.Spans{index.SharesOf([]byte(outside))}
	want := fetch.Want{From: history.Tree(Must(boat.Base(ctx, boat.Head())).Top), Select: index.Selection{Spans: spans}}
	if boat.Reader().Ensure(ctx, want) == nil {
		t.Error("the shares of a record that is not kept are still aboard")
	}
}

func TestARepairFetchesTheSharesOfKeptRecords(t *testing.T) {
	boat, inside, _ := crowdedPort(t)
	var b chunk.Batch
	b.Set(atlas.KeepKey(West), history.Marshal(Must(boat.Views.Kept())[0]))
	Must(boat.Keeper.Release(ctx, nil))
	Must(gc.Collect(ctx, boat.DB, gc.Policy{Grace: -time.Hour}))
	Check(t, boat.Cfg.Store.Apply(&b)) // the area is kept again, and all of it is lost
	boat.Online(func() { Check(t, boat.Keeper.RepairKept(ctx)) })
	Check(t, readShares(boat, inside))
}

func TestABacklogCountsOnlyThePendingEditsOfARun(t *testing.T) {
	sea := NewSea(t, 4)
	station, boat := sea.Add(), sea.Add()
	boat.CommitLines(Put("a", ""), Put("b", ""))
	first := boat.Head()
	boat.CommitLines(Put("c", ""))
	for range 2 { // in the journal, and then sealed
		if b := Must(boat.Commits.Backlog(ctx, head.Holdings{Head: first})); b.Pending != 1 || b.PendingEdits != 2 {
			t.Errorf("the first commit is %+v", b)
		}
		Check(t, boat.Commits.Seal())
	}
	Check(t, boat.Keeper.Advance(ctx, station.Settle(first)))
	if b := Must(boat.Commits.Backlog(ctx, boat.Commits.Holdings())); b.Pending != 1 || b.PendingEdits != 1 {
		t.Errorf("what is left is %+v", b)
	}
}
