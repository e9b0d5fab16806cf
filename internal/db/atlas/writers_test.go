package atlas

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

func TestAWriterHasOneLatestCommitOnEachBranch(t *testing.T) {
	sea := newSea(t, 2)
	station, boat, twin := sea.add(), sea.add(), sea.unstarted(vfs.NewMem())
	twin.cfg.Signer = boat.cfg.Signer
	check(t, twin.start())
	lists := func(what string, p *peer, v history.Version, want ...history.Tip) {
		t.Helper()
		if got := must(p.Writers(ctx, v)); !slices.Equal(got, history.DistinctTips(want)) {
			t.Errorf("%s has the latest commits %v, want %v", what, got, want)
		}
	}
	boat.commit(put("a", ""))
	first, old := boat.state.Own.Tip, boat.settle()
	check(t, twin.Advance(ctx, old))
	twin.state.Own, twin.continuity.last = boat.state.Own, boat.continuity.last
	twin.commit(put("b", ""))
	twin.commit(put("c", ""))
	boat.commit(put("d", ""))
	short, long := boat.state.Own.Tip, twin.state.Own.Tip
	lists("a pending root", boat, boat.Head(), short)
	lists("another peer's", station, twin.Head(), long)

	newer := must(station.Merge(ctx, boat.Head()))
	lists("a tip inside its base", station, history.Settled(newer.Hash).With(first), short)
	lists("a root on two bases", station, history.Version{Bases: []chunk.Hash{old.Hash, newer.Hash}}, short)
	forked := history.Settled(must(station.Merge(ctx, boat.Head(), twin.Head())).Hash)
	lists("a fork", station, forked, short, long)
	lists("a fork and one of its tips", station, forked.With(long), short, long)
	twin.commit(put("e", ""))
	lists("a fork that goes on", twin, forked.With(twin.state.Own.Tip), short, twin.state.Own.Tip)
}
