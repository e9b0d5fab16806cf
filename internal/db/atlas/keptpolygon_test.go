package atlas_test

import (
	"testing"

	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/keep"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A sync fetches the credits of the records that EachKeptSince gives. Earlier builds kept polygons with edges of over 180°.
func TestAnEarlierBuildsPolygonGetsCredits(t *testing.T) {
	t.Parallel()
	sea := NewSea(t, 4)
	station, boat := sea.Add(), sea.Add()
	station.CommitLines(Put("a", `"decimalLongitude":1,"decimalLatitude":1`))
	Check(t, boat.Keeper.Advance(ctx, station.Settle()))
	_, records, err := boat.Keeper.Keep(ctx, index.Filter{WKT: "POLYGON((-100 -10,0 -10,100 -10,100 10,0 10,-100 10,-100 -10))"})
	Check(t, err)
	band := Must(boat.Views.Kept())[0]
	var b chunk.Batch
	b.Delete(atlas.KeepKey(band.Filter))
	band.Filter.WKT = "POLYGON((-100 -10,100 -10,100 10,-100 10,-100 -10))"
	b.Set(atlas.KeepKey(band.Filter), history.Marshal(band))
	Check(t, boat.Cfg.Store.Save(&b))
	boat.Restart()

	station.CommitLines(Patch("a", `"n":1`))
	Check(t, boat.Keeper.Advance(ctx, station.Settle()))
	var n int64
	if Must(boat.Keeper.EachKeptSince(ctx, keep.KeptMark{}, boat.Head(), func(record.State) { n++ })); n != 1 {
		t.Errorf("credits would be fetched for %d of the %d kept records", n, records)
	}
}
