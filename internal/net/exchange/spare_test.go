package exchange

import (
	"context"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// The clock counts a wait's limit, and not how late its timer was, so a busy machine changes nothing here.
func TestRecipesThatDoNotComeLeaveHalfOfTheTimeout(t *testing.T) {
	const timeout = 4 * time.Second
	sh := newShore(t, 1, 1, 1, 1)
	failLate(sh.stations[0], recipesMethod, time.Hour, nil)
	boat, ctx := sh.boatAt(sh.stations[0]), op.Begin(op.WithTimeout(t.Context(), timeout))
	order := recipe.Order{Select: documents, Known: history.Settled(chunk.Hash{1}), Segments: []recipe.Segment{{New: sh.segments[0]}}}
	if err := boat.Rebuild(ctx, order, nil); err != nil {
		t.Fatal(err)
	}
	if left := op.Timeout(ctx); left < timeout/2 {
		t.Errorf("%v are left for the walk", left)
	}
}

// The station's delay stands for a dial and a request over a long link.
func TestABoatOnALongLinkHasTimeToDialAStationThatHasCollectedARoot(t *testing.T) {
	sh, root := newShore(t, 1, 1, 1, 1), chunk.Hash{1}
	link.HandleCall(sh.stations[0].Node, locateMethod, func(ctx context.Context, _ member.Member, _ locateRequest) ([]history.Named, error) {
		return []history.Named{{Hash: root, Version: history.Settled(root), Collected: true}}, op.Sleep(ctx, custodianStall+200*time.Millisecond)
	})
	boat := sh.boatAt(sh.stations[0])
	boat.rtt = func(member.ID) time.Duration { return 900 * time.Millisecond }
	if !boat.AnyHasCollected(patient, root) {
		t.Error("the boat did not wait for the answer")
	}
}
