package atlas_test

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/head"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

var (
	cove  = index.Filter{BBox: "0,0,2,9", Species: []string{"Species 3"}, From: "1960"}
	moved = `"decimalLongitude":17.25`
)

func TestAKeptAreaWorksOffline(t *testing.T) {
	station, boats := Port(t, 1)
	boat := boats[0]
	boat.CommitLines(Patch(IDOf(1), `"x":1`), Remove(IDOf(2)), Patch(IDOf(3), moved), Put(IDOf(19), `"decimalLongitude":1,"decimalLatitude":1`))
	boat.Restart()
	Agrees(t, boat, station, West)
	Agrees(t, boat, station, cove)
	if got, err := boat.Ask(boat.Head(), view.Query{Filter: East}); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("outside the kept area: %d records, %v", len(got), err)
	}
	if _, err := boat.Commit(ctx, Lines(Patch(IDOf(18), `"x":1`)), nil, ""); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("patching a record that isn't aboard: %v", err)
	}
	docs, _ := Sightings(2990, 3010)
	if w := Must(importer.New(boat.DB).Import(ctx, Lines(docs...), importer.Options{})); boat.LastRun(w.Root).Edits < 10 {
		t.Errorf("an offline import wrote %+v", w)
	}
	Agrees(t, boat, station, West)
}

func TestAdvanceFetchesOnlyChangesAndNeverGivesUpAReadableRoot(t *testing.T) {
	station, boats := Port(t, 1)
	boat := boats[0]
	boat.CommitLines(Patch(IDOf(1), `"ours":1`), Patch(IDOf(2), `"ours":1`), Put(IDOf(3), `"decimalLongitude":1,"decimalLatitude":1`))
	station.CommitLines(Patch(IDOf(1), moved), Patch(IDOf(2), `"theirs":1`), Patch(IDOf(3), moved), Remove(IDOf(4)))
	root, before := station.Settle(), boat.Head()
	if err := boat.Keeper.Advance(ctx, root); !errors.Is(err, op.ErrUnreachable) || !boat.Head().Equal(before) {
		t.Fatalf("advancing offline: %v", err)
	}
	first := boat.Fetched.Swap(0)
	boat.Online(func() { Check(t, boat.Keeper.Advance(ctx, root)) })
	if again := boat.Fetched.Load(); again > first/2 {
		t.Errorf("refreshing took %d chunks, and keeping %d", again, first)
	}
	boat.Restart()
	Agrees(t, boat, station, West)

	boat.Online(func() {
		Check(t, boat.Keeper.Advance(ctx, station.Settle(boat.Head())))
		Check(t, boat.Keeper.Advance(ctx, root))
	})
	if !boat.Head().Equal(station.Head()) {
		t.Errorf("the boat is at %v, and the station at %v", boat.Head(), station.Head())
	}
	Agrees(t, boat, station, West)
}

func TestAnEarlyLookAtARootDoesNotSpoilKeepingIt(t *testing.T) {
	station, boats := Port(t, 1)
	boat := boats[0]
	station.CommitLines(Patch(IDOf(1), `"x":1`))
	root := station.Settle()
	boat.Online(func() {
		Must(boat.Views.Get(ctx, history.Settled(root.Hash), IDOf(19)))
		Check(t, boat.Keeper.Advance(ctx, root))
	})
	boat.CommitLines(Patch(IDOf(1), `"x":2`), Patch(IDOf(1000), `"x":2`))
}

func TestPendingEditsStayReadableAfterARelease(t *testing.T) {
	station, boats := Port(t, 1)
	boat := boats[0]
	boat.CommitLines(Patch(IDOf(1), `"ours":1`), Patch(IDOf(402), `"ours":1`))
	if n := Must(boat.Keeper.Release(ctx, nil)); n != 1 {
		t.Fatalf("released %d queries", n)
	}
	boat.Restart()
	if state := Must(boat.Views.Get(ctx, boat.Head(), IDOf(1))); state.Field("ours") == nil || state.Field("note") == nil {
		t.Errorf("the record is %s", state.AppendJSON(nil, nil))
	}

	// The pin now points to where the record no longer is.
	station.CommitLines(Patch(IDOf(1), moved))
	boat.Online(func() {
		_, _, err := boat.Keeper.Keep(ctx, West)
		Check(t, errors.Join(err, boat.Keeper.Advance(ctx, station.Settle())))
	})
	Agrees(t, boat, station, West)
}

func TestBoatsSwapCommitsAtSea(t *testing.T) {
	station, boats := Port(t, 3)
	a, b, c := boats[0], boats[1], boats[2]
	a.Online(func() {
		_, _, err := a.Keeper.Keep(ctx, East)
		Check(t, err)
	})
	a.CommitLines(Patch(IDOf(1), `"x":"a"`), Patch(IDOf(18), `"decimalLongitude":1`)) // only a has the second
	b.CommitLines(Patch(IDOf(1), `"x":"b"`))
	b.CommitLines(Remove(IDOf(2)))
	Swap(a, b)
	Swap(b, a)
	Swap(b, c)
	for _, boat := range boats {
		boat.Restart()
		if got, want := Must(boat.Roots.Resolve(ctx, "")).Hash, Must(a.Roots.Resolve(ctx, "")).Hash; got != want {
			t.Errorf("one boat is at %s, and another at %s", got, want)
		}
		Agrees(t, boat, station, West)
	}
	if backlog := Must(c.Commits.Backlog(ctx, c.Commits.Holdings())); backlog != (head.Backlog{Pending: 3, PendingEdits: 4}) {
		t.Errorf("the backlog is %+v", backlog)
	}
}

func TestCommitsOnANewerBaseAreCarriedAshore(t *testing.T) {
	station, boats := Port(t, 2)
	fresh, stale := boats[0], boats[1]
	stale.CommitLines(Patch(IDOf(3), `"x":"stale"`))
	fresh.CommitLines(Patch(IDOf(1), `"x":"settled"`)) // so its writer has a commit that the other never gets
	fresh.Online(func() { Check(t, fresh.Keeper.Advance(ctx, station.Settle(fresh.Head()))) })
	fresh.CommitLines(Patch(IDOf(1), `"x":"fresh"`))
	Swap(fresh, stale)
	Swap(stale, fresh)
	stale.Restart()
	if backlog := Must(stale.Commits.Backlog(ctx, stale.Commits.Holdings())); backlog.Carried != 1 || backlog.Pending != 1 {
		t.Errorf("the stale boat has %+v", backlog)
	}
	if backlog := Must(fresh.Commits.Backlog(ctx, fresh.Commits.Holdings())); backlog.Carried != 0 || backlog.Pending != 2 {
		t.Errorf("the fresh boat has %+v", backlog)
	}
	Agrees(t, stale, station, West)
	Agrees(t, fresh, station, West)
	want := Must(fresh.Ask(fresh.Head(), view.Query{Filter: West}))

	stale.Online(func() {
		holdings, _, err := stale.Commits.Outgoing(ctx)
		Check(t, err)
		Check(t, stale.Keeper.Advance(ctx, station.Settle(station.Head().With(holdings.Tips()...))))
	})
	if got := Must(stale.Ask(stale.Head(), view.Query{Filter: West})); !maps.Equal(got, want) || len(stale.Commits.Holdings().Tips()) > 0 {
		t.Errorf("after the call the boat has %d records of %d, and holds %v", len(got), len(want), stale.Commits.Holdings())
	}
}

func TestAParcelIsRefusedUnlessItsAuthorMayWrite(t *testing.T) {
	_, boats := Port(t, 2)
	from, to := boats[0], boats[1]
	refusal := errors.New("not a member")
	to.Cfg.Authorize = func(*history.Run) error { return refusal }
	to.Restart()
	from.CommitLines(Put("a", ""))
	parcel := Must(from.Pack(ctx, to.Commits.Holdings(), func(c chunk.Chunk) error { return to.Cfg.Store.Put(c, chunk.Chunk{}) }))
	if err := to.Unpack(ctx, parcel); !errors.Is(err, refusal) {
		t.Errorf("unpacking: %v", err)
	}
	// Nor may bare tips be carried: they could never be handed over, and would block all that follows.
	_ = to.Unpack(ctx, head.Parcel{Tips: parcel.Tips})
	if tips := to.Commits.Holdings().Tips(); len(tips) > 0 {
		t.Errorf("the boat now holds %v", tips)
	}
}

func TestAnyPeerCanReadARootThatAnotherReturned(t *testing.T) {
	station, boats := Port(t, 2)
	a, b := boats[0], boats[1]
	first := a.CommitLines(Put("a", `"n":1`))
	a.CommitLines(Put("a", `"n":2`))
	a.Offline.Store(false)
	b.Offline.Store(false)
	merged := Must(a.Roots.Merge(ctx, a.Head()))
	for root, want := range map[chunk.Hash]string{first: "1", merged.Hash: "2"} {
		if got := Must(b.Views.Get(ctx, b.At(root), "a")).Field("n"); string(got) != want {
			t.Errorf("at %s, n is %s", root.Short(), got)
		}
	}
	// A commit on a root that only a boat has merged must not need that boat's trees.
	parent := Must(b.Roots.Parent(ctx, Must(b.Roots.Resolve(ctx, merged.Hash.String()))))
	Must(b.Commit(ctx, Lines(Patch("a", `"n":3`)), &parent, ""))
	a.Offline.Store(true)
	station.Settle(b.Head())
	if state := Must(station.Views.Get(ctx, station.Head(), "a")); string(state.Field("n")) != "3" || state.HasConflict() {
		t.Errorf("the record is %v", state.Values())
	}
}

func TestAQueryGoesOnAfterAKey(t *testing.T) {
	_, boats := Port(t, 1)
	boat := boats[0]
	boat.CommitLines(Patch(IDOf(1), `"x":1`), Remove(IDOf(2)), Put("new", `"decimalLongitude":3,"decimalLatitude":9`))
	got, q := map[string]string{}, view.Query{Filter: West}
	for before := -1; before < len(got); {
		before = len(got)
		Must(boat.Views.Query(ctx, boat.Head(), q, func(key []byte, state record.State) error {
			got[string(index.ID(key))], q.After = string(state.AppendJSON(nil, index.ID(key))), []byte(string(key))
			if len(got) == before+100 {
				return view.Stop
			}
			return nil
		}))
	}
	Same(t, got, Must(boat.Ask(boat.Head(), view.Query{Filter: West})))
}

func TestCommitsThatNeitherBoatCanReadAreStillCarried(t *testing.T) {
	_, boats := Port(t, 2)
	from, to := boats[0], boats[1]
	// This put is concurrent with the whole base, and nothing aboard says whether that has the id.
	putUnchecked(from, "unheard of", history.Settled(from.Empty().Hash))
	if got, err := from.Ask(from.Head(), view.Query{Filter: West}); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("without the record's prior state: %d records, %v", len(got), err)
	}
	if Swap(from, to); len(to.Commits.Holdings().Carried) != 1 {
		t.Errorf("the other boat holds %v", to.Commits.Holdings())
	}
	Must(to.Ask(to.Head(), view.Query{Filter: West}))
}

func TestAQueryOverMorePendingEditsThanFitInMemory(t *testing.T) {
	s := NewSea(t, 6)
	s.Memory = 16 << 10
	p := s.Add()
	var puts, patches []string
	for n := range 900 {
		if puts = append(puts, Put(fmt.Sprint("r", n), `"scientificName":"old"`)); n%3 > 0 {
			patches = append(patches, Patch(fmt.Sprint("r", n), `"scientificName":"new"`))
		}
	}
	p.CommitLines(puts...)
	p.Settle()
	p.CommitLines(patches...)
	if left := Must(p.Ask(p.Head(), view.Query{Filter: index.Filter{Species: []string{"old"}}})); len(left) != 300 || len(p.All(p.Head())) != 900 {
		t.Errorf("%d of 900 records have their old name, want 300", len(left))
	}
}

func TestLeavingOutAWriterKeepsWhatOwnCommitsBuildOn(t *testing.T) {
	station, boats := Port(t, 2)
	boat, other := boats[0], boats[1]
	other.CommitLines(Patch(IDOf(1), `"x":"early"`))
	writer := other.Head().Tips[0].Writer
	Swap(other, boat)
	boat.CommitLines(Patch(IDOf(3), `"x":"own"`)) // on the other's commit
	other.Online(func() { Check(t, other.Keeper.Advance(ctx, station.Settle(other.Head()))) })
	other.CommitLines(Patch(IDOf(1), `"x":"late"`))
	Swap(other, boat) // carried, as its base is newer

	Must(boat.Commits.SetAside(ctx, writer)) // a station refuses its later commit
	Agrees(t, boat, station, West)
	boat.Online(func() { Check(t, boat.Keeper.Advance(ctx, station.Settle(boat.Head()))) })
}
