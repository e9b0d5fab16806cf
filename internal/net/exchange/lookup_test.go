package exchange

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// roots is a library of names, and of no runs.
type roots []history.Named

func (roots) HeldRuns([]history.Stretch) ([]history.Info, error) { return nil, nil }

func (r roots) Known(context.Context, string) ([]history.Named, error) { return r, nil }

// besideASilentBoat returns a station, and a boat that attends another. So does a
// boat that answers nothing, as one does that has just lost its link.
func besideASilentBoat(t *testing.T) (asker, holder *Exchange) {
	sh := newShore(t, 2, 1, 1, 1)
	asker, host, holder := sh.stations[0], sh.stations[1], sh.join(member.Boat)
	host.library = roots{}
	silent := link.New(must(member.Redeem(must(sh.founder.Invite(member.Boat)))), sh.rosters, nil)
	t.Cleanup(func() { silent.Close() })
	for _, m := range []link.Method{locateMethod, seekMethod} {
		silent.Handle(m, func(ctx context.Context, _ *link.Stream) error {
			<-ctx.Done()
			return ctx.Err()
		})
	}
	holder.library = roots{{Hash: chunk.Hash{1}}}
	go silent.Attend(t.Context(), host.Self.ID())
	go holder.Node.Attend(t.Context(), host.Self.ID())
	eventually(t, "both boats attended", func() bool { return len(host.Node.Attending()) == 2 })
	return asker, holder
}

func TestASilentBoatDoesNotHideAnothersRoot(t *testing.T) {
	asker, _ := besideASilentBoat(t)
	root := chunk.Hash{1}
	found, err := asker.Locate(patient, root.String())
	if err != nil || len(found) != 1 || found[0].Hash != root || !found[0].Hearsay {
		t.Errorf("found %v, and not the boat's word for its root: %v", found, err)
	}
}

func TestASilentBoatDoesNotHideAnothersChunks(t *testing.T) {
	asker, holder := besideASilentBoat(t)
	change := prolly.Change{Key: []byte("d1"), Value: []byte(strings.Repeat("at sea", 9))}
	span := prolly.Span{Lo: []byte("d"), Hi: []byte("e")}
	only := must(prolly.BuildSegment(patient, holder.Store, holder.Store, span, nil, prolly.Changes([]prolly.Change{change})))
	j := must(asker.newJob(fetch.Want{Select: documents}, nil))
	if left := j.fromCustodians(patient, []prolly.Subtree{only}); len(left) > 0 || !asker.Store.Has(only.Hash) {
		t.Errorf("a pass over everyone left %d subtrees that a boat holds: %v", len(left), j.cause)
	}
}

// askedRoots is a library that knows nothing, and counts the questions.
type askedRoots struct {
	roots
	asked *atomic.Int64
}

func (r askedRoots) Known(context.Context, string) ([]history.Named, error) {
	r.asked.Add(1)
	return nil, nil
}

func TestAStationGoesOnLookingForARootUntilItsBoatAttends(t *testing.T) {
	sh := newShore(t, 2, 1, 1, 1)
	asker, host, holder, root := sh.stations[0], sh.stations[1], sh.join(member.Boat), chunk.Hash{1}
	var asked atomic.Int64
	host.library, holder.library = askedRoots{asked: &asked}, roots{{Hash: root}}
	go func() {
		for asked.Load() < 2 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		holder.Node.Attend(t.Context(), host.Self.ID())
	}()
	if found, err := asker.Locate(patient, root.String()); err != nil || len(found) != 1 {
		t.Errorf("found %v: %v", found, err)
	}
}

func TestAHolderThatWasBusyIsAskedAgainBeforeTheWholeFleet(t *testing.T) {
	sh := newShore(t, 7, 1, 1, 1)
	asker := sh.strangers()[0]
	for _, id := range sh.rosters.Roster().Custodians(sh.segments[0].Anchor) {
		must(asker.Node.Connect(patient, link.Target{ID: id}))
		asker.Health.Failed(id)
	}
	if err := asker.Fetch(patient, fetch.Want{From: sh.segments, Select: documents}, nil); err != nil {
		t.Fatal(err)
	}
	if n := sh.served(sh.stations, seekMethod); n > 0 {
		t.Errorf("%d stations were searched", n)
	}
}

func TestCustodiansThatStallOnceAreNeitherDownNorACauseToSearch(t *testing.T) {
	sh := newShore(t, 7, 1, 1, 1)
	asker, custodians := sh.strangers()[0], sh.rosters.Roster().Custodians(sh.segments[0].Anchor)
	for _, id := range custodians {
		var asked atomic.Bool
		sh.station(id).Node.Handle(walkMethod, func(ctx context.Context, s *link.Stream) error {
			if !asked.Swap(true) {
				<-ctx.Done()
			}
			return sh.station(id).server.serveWalk(ctx, s)
		})
	}
	if err := asker.Fetch(patient, fetch.Want{From: sh.segments, Select: documents}, nil); err != nil {
		t.Fatal(err)
	}
	if n := sh.served(sh.stations, seekMethod); n > 0 || slices.ContainsFunc(custodians, asker.Health.Down) {
		t.Errorf("%d stations were searched, or a custodian is taken to be down", n)
	}
}
