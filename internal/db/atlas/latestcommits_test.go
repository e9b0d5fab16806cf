package atlas_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/blame"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

func TestAWriterHasOneLatestCommitOnEachBranch(t *testing.T) {
	sea := NewSea(t, 2)
	station, boat, twin := sea.Add(), sea.Add(), sea.Unstarted(vfs.NewMem())
	twin.Cfg.Signer = boat.Cfg.Signer
	Check(t, twin.Start())
	lists := func(what string, p *Peer, v history.Version, want ...history.Tip) {
		t.Helper()
		if got := Must(blame.Writers(ctx, p.DB, v)); !slices.Equal(got, history.DistinctTips(want)) {
			t.Errorf("%s has the latest commits %v, want %v", what, got, want)
		}
	}
	boat.CommitLines(Put("a", ""))
	first, old := boat.OwnWriter().Tip, boat.Settle()
	Check(t, twin.Keeper.Advance(ctx, old))
	twin.GoOnAs(boat.OwnWriter())
	twin.CommitLines(Put("b", ""))
	twin.CommitLines(Put("c", ""))
	boat.CommitLines(Put("d", ""))
	short, long := boat.OwnWriter().Tip, twin.OwnWriter().Tip
	lists("a pending root", boat, boat.Head(), short)
	lists("another peer's", station, twin.Head(), long)

	newer := Must(station.Roots.Merge(ctx, boat.Head()))
	lists("a tip inside its base", station, history.Settled(newer.Hash).With(first), short)
	lists("a root on two bases", station, history.Version{Bases: []chunk.Hash{old.Hash, newer.Hash}}, short)
	forked := history.Settled(Must(station.Roots.Merge(ctx, boat.Head(), twin.Head())).Hash)
	lists("a fork", station, forked, short, long)
	lists("a fork and one of its tips", station, forked.With(long), short, long)
	twin.CommitLines(Put("e", ""))
	lists("a fork that goes on", twin, forked.With(twin.OwnWriter().Tip), short, twin.OwnWriter().Tip)
}
