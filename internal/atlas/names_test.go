package atlas

import (
	"testing"

	"tidewater/internal/history"
)

func TestAUnionKeepsItsNameWhenTheBaseMoves(t *testing.T) {
	sea := newSea(t, 5)
	station, boat := sea.add(), sea.add()
	empty := boat.Head()
	station.commit(put("a", ""))
	must(boat.Commit(ctx, lines(put("b", "")), new(station.Head()), ""))
	must(boat.Commit(ctx, lines(put("c", "")), &empty, ""))
	before := must(boat.Resolve(ctx, ""))
	check(t, boat.Tag("before", before))

	root := station.settle()
	check(t, boat.Advance(ctx, root))
	after := must(boat.Resolve(ctx, ""))
	if after.Hash != before.Hash || !history.Settled(root.Hash).With(after.Version.Tips...).Equal(after.Version) {
		t.Fatalf("the head was %+v, and is %+v", before, after)
	}

	boat.commit(put("d", ""))
	if got := boat.at(before.Hash); !got.Equal(after.Version) {
		t.Errorf("the name stands for %v, want it on the later base: %v", got, after.Version)
	}
	if got := must(boat.Resolve(ctx, "before")).Version; !got.Equal(before.Version) {
		t.Errorf("the tag stands for %v, want what it keeps: %v", got, before.Version)
	}
}
