package atlas

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewater/internal/index"
	"tidewater/internal/record"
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
