package atlas_test

import (
	"testing"

	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

func TestLearnTakesNewestAndWanted(t *testing.T) {
	for _, writers := range []int{70, 280} {
		sea := NewSea(t, 4)
		station, boat := sea.Add(), sea.Add()
		for range writers {
			Must(station.Write(ctx, atlas.Command{Parent: station.Head(), Writer: atlas.NewWriter}))
		}
		Check(t, boat.Advance(ctx, station.Settle()))
		knowsAfterLearning := func(want int) {
			t.Helper()
			atlas.NewAuthors(boat.DB).Learn(ctx)
			n := 0
			if Check(t, boat.Store().ScanMeta("author/", func(string, []byte) error { n++; return nil })); n != want {
				t.Errorf("the boat knows %d of %d writers, want %d", n, writers, want)
			}
		}
		knowsAfterLearning(64)
		knowsAfterLearning(64)
		var b chunk.Batch
		oldest := Must(boat.LogTips(ctx, boat.Head()))[0]
		atlas.NewAuthors(boat.DB).Want(&b, record.Dot{Writer: oldest.Writer, Seq: oldest.Seq})
		Check(t, boat.Store().Apply(&b))
		knowsAfterLearning(65)
	}
}
