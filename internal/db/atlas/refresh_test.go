package atlas

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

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
		id, fields := sighting(live[i])
		edits = append(edits, []string{
			patch(id, `"`+tag+`":1`), patch(id, `"shared":"`+tag+`"`), remove(id), put(id, fields),
			patch(id, fmt.Sprintf(`"decimalLongitude":%d.75`, r.IntN(9))), put(id+tag, fields),
		}[r.IntN(6)])
	}
	return edits
}

// The harness fails the test if any recipe goes astray.
func TestARefreshBringsOnlyTheRowsThatOthersChanged(t *testing.T) {
	for name, area := range map[string]index.Filter{
		"box": west, "ids": {IDFrom: "r02", IDTo: "r05"}, "species and years": {Species: []string{"Species 3"}, From: "1960", To: "2000"},
	} {
		t.Run(name, func(t *testing.T) {
			station, boats := port(t, 1)
			boat, r := boats[0], rand.New(rand.NewPCG(1, 2))
			must(boat.Release(ctx, nil))
			boat.online(func() { _, _, err := boat.Keep(ctx, area); check(t, err) })
			for round, others := range []int{0, 10, 100} {
				var live []int
				aboard := must(boat.ask(boat.Head(), Query{Filter: area}))
				for n := range 3000 {
					if _, ok := aboard[idOf(n)]; ok {
						live = append(live, n)
					}
				}
				others = min(others, len(live))
				boat.commit(churn(r, live, len(live)/2, fmt.Sprint("ours", round))...)
				if others > 0 {
					station.commit(churn(r, live, others, fmt.Sprint("theirs", round))...)
				}
				boat.sent.Store(0)
				boat.online(func() {
					root := station.settle(boat.Head())
					boat.commit(put("late", `"decimalLongitude":1,"decimalLatitude":1`)) // during the call
					check(t, boat.Advance(ctx, root))
				})
				// A leaf at the area's edge may also gain rows from beyond it.
				if sent := int(boat.sent.Load()); sent > others+len(live)/5 {
					t.Errorf("%d rows came for %d edits by others and %d by the boat", sent, others, len(live)/2)
				}
				agrees(t, boat, station, area)
			}
		})
	}
}

func TestAKeptRecordThatIsCrowdedCanBePatchedAtSea(t *testing.T) {
	for _, keptFirst := range []bool{true, false} {
		station, boats := port(t, 1)
		boat, base := boats[0], station.Head()
		var inside, outside string
		for n, aboard := 0, must(boat.ask(boat.Head(), Query{Filter: west})); inside == "" || outside == ""; n++ {
			if _, ok := aboard[idOf(n)]; ok {
				inside = idOf(n)
			} else {
				outside = idOf(n)
			}
		}
		for n := range 6 {
			track := `"track":"` + strings.Repeat(fmt.Sprint(n), 900_000) + `"`
			must(station.Commit(ctx, lines(patch(inside, track), patch(outside, track)), &base, ""))
		}
		boat.online(func() {
			if !keptFirst {
				must(boat.Release(ctx, nil))
			}
			if check(t, boat.Advance(ctx, station.settle())); !keptFirst {
				_, _, err := boat.Keep(ctx, west)
				check(t, err)
			}
		})
		must(boat.Collect(ctx, Policy{Grace: -time.Hour}))
		if boat.EachConflict(ctx, boat.Head(), outside, func(string, record.Value) error { return nil }) == nil {
			t.Error("the shares of a record that is not kept are aboard")
		}
		boat.commit(patch(inside, `"note":1`))
		agrees(t, boat, station, west)
	}
}

// crowdedPort returns a boat at sea, and two crowded records of which it keeps the first.
func crowdedPort(t *testing.T) (boat *peer, inside, outside string) {
	station, boats := port(t, 1)
	boat, base := boats[0], station.Head()
	for n, aboard := 0, must(boat.ask(boat.Head(), Query{Filter: west})); inside == "" || outside == ""; n++ {
		if _, ok := aboard[idOf(n)]; ok {
			inside = idOf(n)
		} else {
			outside = idOf(n)
		}
	}
	for n := range 6 {
		track := `"track":"` + strings.Repeat(fmt.Sprint(n), 900_000) + `"`
		must(station.Commit(ctx, lines(patch(inside, track), patch(outside, track)), &base, ""))
	}
	boat.online(func() { check(t, boat.Advance(ctx, station.settle())) })
	return boat, inside, outside
}

func (p *peer) readShares(id string) error {
	return p.EachConflict(ctx, p.Head(), id, func(string, record.Value) error { return nil })
}

func TestACollectionKeepsOnlyTheSharesOfKeptRecords(t *testing.T) {
	boat, inside, outside := crowdedPort(t)
	boat.online(func() { check(t, boat.readShares(outside)) })
	must(boat.Collect(ctx, Policy{Grace: -time.Hour}))
	check(t, boat.readShares(inside))
	spans := prolly.Spans{index.SharesOf([]byte(outside))}
	want := fetch.Want{From: history.Tree(must(boat.base(ctx, boat.Head())).Top), Select: index.Selection{Spans: spans}}
	if boat.reader.Ensure(ctx, want) == nil {
		t.Error("the shares of a record that is not kept are still aboard")
	}
}

func TestARepairFetchesTheSharesOfKeptRecords(t *testing.T) {
	boat, inside, _ := crowdedPort(t)
	var b chunk.Batch
	b.Set(keepKey(west), history.Marshal(must(boat.Kept())[0]))
	must(boat.Release(ctx, nil))
	must(boat.Collect(ctx, Policy{Grace: -time.Hour}))
	check(t, boat.store.Apply(&b)) // the area is kept again, and all of it is lost
	boat.online(func() { check(t, boat.RepairKept(ctx)) })
	check(t, boat.readShares(inside))
}

func TestABacklogCountsOnlyThePendingEditsOfARun(t *testing.T) {
	sea := newSea(t, 4)
	station, boat := sea.add(), sea.add()
	boat.commit(put("a", ""), put("b", ""))
	first := boat.Head()
	boat.commit(put("c", ""))
	for range 2 { // in the journal, and then sealed
		if b := must(boat.Backlog(ctx, Holdings{Head: first})); b.Pending != 1 || b.PendingEdits != 2 {
			t.Errorf("the first commit is %+v", b)
		}
		check(t, boat.Seal())
	}
	check(t, boat.Advance(ctx, station.settle(first)))
	if b := must(boat.Backlog(ctx, boat.Holdings())); b.Pending != 1 || b.PendingEdits != 1 {
		t.Errorf("what is left is %+v", b)
	}
}
