package atlas_test

import (
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/keep"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

func TestEachKeptSince(t *testing.T) {
	for _, records := range []int{400, 4000} {
		sea := NewSea(t, 4)
		station, boat := sea.Add(), sea.Add()
		station.CommitSightings(0, records)
		Check(t, boat.Keeper.Advance(ctx, station.Settle()))
		_, west, err := boat.Keeper.Keep(ctx, West)
		Check(t, err)
		var mark keep.KeptMark
		reads := func(when string, want int64) {
			t.Helper()
			var n int64
			if mark = Must(boat.Keeper.EachKeptSince(ctx, mark, boat.Head(), func(record.State) { n++ })); n != want {
				t.Errorf("of %d records, %s: read %d, want %d", records, when, n, want)
			}
		}
		reads("at first", west)
		reads("with no change", 0)
		station.CommitLines(Patch(IDOf(1), `"x":1`), Patch(IDOf(18), `"x":1`), Remove(IDOf(2)))
		Check(t, boat.Keeper.Advance(ctx, station.Settle()))
		reads("after one patch in the area", 1)
		mark.Top = chunk.Sum([]byte("collected"))
		reads("without the old nodes", west-1)
		_, east, err := boat.Keeper.Keep(ctx, East)
		Check(t, err)
		reads("with another area", west-1+east)
	}
}
