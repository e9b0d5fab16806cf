package atlas_test

import (
	"testing"

	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/head"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

func TestLearnTakesAllOfFewWritersAndOfManyTheWanted(t *testing.T) {
	for _, c := range []struct{ writers, unasked, withWanted int }{{64, 64, 64}, {70, 0, 1}, {280, 0, 1}} {
		sea := NewSea(t, 4)
		station, boat := sea.Add(), sea.Add()
		for range c.writers {
			Must(station.Write(ctx, head.Command{Parent: station.Head(), Writer: head.NewWriter}))
		}
		Check(t, boat.Keeper.Advance(ctx, station.Settle()))
		knowsAfterLearning := func(want int) {
			t.Helper()
			atlas.NewAuthors(boat.DB).Learn(ctx)
			n := 0
			if Check(t, boat.Store().ScanMeta("author/", func(string, []byte) error { n++; return nil })); n != want {
				t.Errorf("the boat knows %d of %d writers, want %d", n, c.writers, want)
			}
		}
		knowsAfterLearning(c.unasked)
		knowsAfterLearning(c.unasked)
		var b chunk.Batch
		oldest := Must(boat.Commits.LogTips(ctx, boat.Head()))[0]
		atlas.NewAuthors(boat.DB).Want(&b, record.Dot{Writer: oldest.Writer, Seq: oldest.Seq})
		Check(t, boat.Store().Apply(&b))
		knowsAfterLearning(c.withWanted)
	}
}
