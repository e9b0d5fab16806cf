package atlas

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

var (
	west  = index.Filter{BBox: "0,0,5,20"} // of the sightings, those whose number leaves 0 to 4 of 20
	cove  = index.Filter{BBox: "0,0,2,9", Species: []string{"Species 3"}, From: "1960"}
	east  = index.Filter{BBox: "15,0,20,20"}
	moved = `"decimalLongitude":17.25`
)

func idOf(n int) string {
	id, _ := sighting(n)
	return id
}

// port returns a station with settled sightings, and boats that keep the west and are at sea.
func port(t *testing.T, boats int) (*peer, []*peer) {
	sea := newSea(t, 7)
	station := sea.add()
	docs, _ := sightings(0, 3000)
	must(station.Import(ctx, lines(docs...), ImportOptions{}))
	root := station.settle()
	for range boats {
		boat := sea.add()
		check(t, boat.Advance(ctx, root))
		if _, records, err := boat.Keep(ctx, west); err != nil || records != 750 {
			t.Fatalf("kept %d records: %v", records, err)
		}
		boat.offline.Store(true)
	}
	return station, sea.peers[1:]
}

// online runs f with the boat in range.
func (p *peer) online(f func()) {
	p.offline.Store(false)
	defer p.offline.Store(true)
	f()
}

// agrees checks a boat's offline answer against the station's scan of the same commits.
func agrees(t *testing.T, boat, station *peer, filter index.Filter) {
	t.Helper()
	got, err := boat.ask(boat.Head(), Query{Filter: filter})
	check(t, err)
	boat.online(func() {
		settled := history.Settled(must(station.Merge(ctx, boat.Head())).Hash)
		same(t, got, must(station.ask(settled, Query{Filter: filter, Range: index.Documents})))
	})
}

func swap(from, to *peer) {
	var missed []record.Writer
	for again := true; again; again = len(missed) > 0 {
		parcel := must(from.Pack(ctx, to.Holdings().Without(missed), func(c chunk.Chunk) error { return to.store.Put(c, chunk.Chunk{}) }))
		if check(to.sea.t, to.Unpack(ctx, parcel)); missed != nil {
			return
		}
		missed = must(to.Missed(ctx, parcel))
	}
}

func TestAKeptAreaWorksOffline(t *testing.T) {
	station, boats := port(t, 1)
	boat := boats[0]
	boat.commit(patch(idOf(1), `"x":1`), remove(idOf(2)), patch(idOf(3), moved), put(idOf(19), `"decimalLongitude":1,"decimalLatitude":1`))
	boat.restart()
	agrees(t, boat, station, west)
	agrees(t, boat, station, cove)
	if got, err := boat.ask(boat.Head(), Query{Filter: east}); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("outside the kept area: %d records, %v", len(got), err)
	}
	if _, err := boat.Commit(ctx, lines(patch(idOf(18), `"x":1`)), nil, ""); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("patching a record that isn't aboard: %v", err)
	}
	docs, _ := sightings(2990, 3010)
	if w := must(boat.Import(ctx, lines(docs...), ImportOptions{})); w.Edits < 10 {
		t.Errorf("an offline import wrote %+v", w)
	}
	agrees(t, boat, station, west)
}

func TestAdvanceFetchesOnlyChangesAndNeverGivesUpAReadableRoot(t *testing.T) {
	station, boats := port(t, 1)
	boat := boats[0]
	boat.commit(patch(idOf(1), `"ours":1`), patch(idOf(2), `"ours":1`), put(idOf(3), `"decimalLongitude":1,"decimalLatitude":1`))
	station.commit(patch(idOf(1), moved), patch(idOf(2), `"theirs":1`), patch(idOf(3), moved), remove(idOf(4)))
	root, before := station.settle(), boat.Head()
	if err := boat.Advance(ctx, root); !errors.Is(err, op.ErrUnreachable) || !boat.Head().Equal(before) {
		t.Fatalf("advancing offline: %v", err)
	}
	first := boat.fetched.Swap(0)
	boat.online(func() { check(t, boat.Advance(ctx, root)) })
	if again := boat.fetched.Load(); again > first/2 {
		t.Errorf("refreshing took %d chunks, and keeping %d", again, first)
	}
	boat.restart()
	agrees(t, boat, station, west)

	boat.online(func() {
		check(t, boat.Advance(ctx, station.settle(boat.Head())))
		check(t, boat.Advance(ctx, root))
	})
	if !boat.Head().Equal(station.Head()) {
		t.Errorf("the boat is at %v, and the station at %v", boat.Head(), station.Head())
	}
	agrees(t, boat, station, west)
}

func TestAnEarlyLookAtARootDoesNotSpoilKeepingIt(t *testing.T) {
	station, boats := port(t, 1)
	boat := boats[0]
	station.commit(patch(idOf(1), `"x":1`))
	root := station.settle()
	boat.online(func() {
		must(boat.Get(ctx, history.Settled(root.Hash), idOf(19)))
		check(t, boat.Advance(ctx, root))
	})
	boat.commit(patch(idOf(1), `"x":2`), patch(idOf(1000), `"x":2`))
}

func TestPendingEditsStayReadableAfterARelease(t *testing.T) {
	station, boats := port(t, 1)
	boat := boats[0]
	boat.commit(patch(idOf(1), `"ours":1`), patch(idOf(402), `"ours":1`))
	if n := must(boat.Release(ctx, nil)); n != 1 {
		t.Fatalf("released %d queries", n)
	}
	boat.restart()
	if state := must(boat.Get(ctx, boat.Head(), idOf(1))); state.Field("ours") == nil || state.Field("note") == nil {
		t.Errorf("the record is %s", state.AppendJSON(nil, nil))
	}

	// The pin now points to where the record no longer is.
	station.commit(patch(idOf(1), moved))
	boat.online(func() {
		_, _, err := boat.Keep(ctx, west)
		check(t, errors.Join(err, boat.Advance(ctx, station.settle())))
	})
	agrees(t, boat, station, west)
}

func TestBoatsSwapCommitsAtSea(t *testing.T) {
	station, boats := port(t, 3)
	a, b, c := boats[0], boats[1], boats[2]
	a.online(func() {
		_, _, err := a.Keep(ctx, east)
		check(t, err)
	})
	a.commit(patch(idOf(1), `"x":"a"`), patch(idOf(18), `"decimalLongitude":1`)) // only a has the second
	b.commit(patch(idOf(1), `"x":"b"`))
	b.commit(remove(idOf(2)))
	swap(a, b)
	swap(b, a)
	swap(b, c)
	for _, boat := range boats {
		boat.restart()
		if got, want := must(boat.Resolve(ctx, "")).Hash, must(a.Resolve(ctx, "")).Hash; got != want {
			t.Errorf("one boat is at %s, and another at %s", got, want)
		}
		agrees(t, boat, station, west)
	}
	if backlog := must(c.Backlog(ctx, c.Holdings())); backlog != (Backlog{Pending: 3, PendingEdits: 4}) {
		t.Errorf("the backlog is %+v", backlog)
	}
}

func TestCommitsOnANewerBaseAreCarriedAshore(t *testing.T) {
	station, boats := port(t, 2)
	fresh, stale := boats[0], boats[1]
	stale.commit(patch(idOf(3), `"x":"stale"`))
	fresh.commit(patch(idOf(1), `"x":"settled"`)) // so its writer has a commit that the other never gets
	fresh.online(func() { check(t, fresh.Advance(ctx, station.settle(fresh.Head()))) })
	fresh.commit(patch(idOf(1), `"x":"fresh"`))
	swap(fresh, stale)
	swap(stale, fresh)
	stale.restart()
	if backlog := must(stale.Backlog(ctx, stale.Holdings())); backlog.Carried != 1 || backlog.Pending != 1 {
		t.Errorf("the stale boat has %+v", backlog)
	}
	if backlog := must(fresh.Backlog(ctx, fresh.Holdings())); backlog.Carried != 0 || backlog.Pending != 2 {
		t.Errorf("the fresh boat has %+v", backlog)
	}
	agrees(t, stale, station, west)
	agrees(t, fresh, station, west)
	want := must(fresh.ask(fresh.Head(), Query{Filter: west}))

	stale.online(func() {
		holdings, _, err := stale.Outgoing(ctx)
		check(t, err)
		check(t, stale.Advance(ctx, station.settle(station.Head().With(holdings.Tips()...))))
	})
	if got := must(stale.ask(stale.Head(), Query{Filter: west})); !maps.Equal(got, want) || len(stale.Holdings().Tips()) > 0 {
		t.Errorf("after the call the boat has %d records of %d, and holds %v", len(got), len(want), stale.Holdings())
	}
}

func TestAParcelIsRefusedUnlessItsAuthorMayWrite(t *testing.T) {
	_, boats := port(t, 2)
	from, to := boats[0], boats[1]
	refusal := errors.New("not a member")
	to.cfg.Authorize = func(*history.Run) error { return refusal }
	to.restart()
	from.commit(put("a", ""))
	parcel := must(from.Pack(ctx, to.Holdings(), func(c chunk.Chunk) error { return to.store.Put(c, chunk.Chunk{}) }))
	if err := to.Unpack(ctx, parcel); !errors.Is(err, refusal) {
		t.Errorf("unpacking: %v", err)
	}
	// Nor may bare tips be carried: they could never be handed over, and would block all that follows.
	_ = to.Unpack(ctx, Parcel{Tips: parcel.Tips})
	if tips := to.Holdings().Tips(); len(tips) > 0 {
		t.Errorf("the boat now holds %v", tips)
	}
}

func TestAnyPeerCanReadARootThatAnotherReturned(t *testing.T) {
	station, boats := port(t, 2)
	a, b := boats[0], boats[1]
	first := a.commit(put("a", `"n":1`))
	a.commit(put("a", `"n":2`))
	a.offline.Store(false)
	b.offline.Store(false)
	merged := must(a.Merge(ctx, a.Head()))
	for root, want := range map[chunk.Hash]string{first: "1", merged.Hash: "2"} {
		if got := must(b.Get(ctx, b.at(root), "a")).Field("n"); string(got) != want {
			t.Errorf("at %s, n is %s", root.Short(), got)
		}
	}
	// A commit on a root that only a boat has merged must not need that boat's trees.
	parent := must(b.Parent(ctx, must(b.Resolve(ctx, merged.Hash.String()))))
	must(b.Commit(ctx, lines(patch("a", `"n":3`)), &parent, ""))
	a.offline.Store(true)
	station.settle(b.Head())
	if state := must(station.Get(ctx, station.Head(), "a")); string(state.Field("n")) != "3" || state.HasConflict() {
		t.Errorf("the record is %v", state.Values())
	}
}

func TestAQueryGoesOnAfterAKey(t *testing.T) {
	_, boats := port(t, 1)
	boat := boats[0]
	boat.commit(patch(idOf(1), `"x":1`), remove(idOf(2)), put("new", `"decimalLongitude":3,"decimalLatitude":9`))
	got, q := map[string]string{}, Query{Filter: west}
	for before := -1; before < len(got); {
		before = len(got)
		must(boat.Query(ctx, boat.Head(), q, func(key []byte, state record.State) error {
			got[string(index.ID(key))], q.After = string(state.AppendJSON(nil, index.ID(key))), []byte(string(key))
			if len(got) == before+100 {
				return Stop
			}
			return nil
		}))
	}
	same(t, got, must(boat.ask(boat.Head(), Query{Filter: west})))
}

func TestCommitsThatNeitherBoatCanReadAreStillCarried(t *testing.T) {
	_, boats := port(t, 2)
	from, to := boats[0], boats[1]
	// This put is concurrent with the whole base, and nothing aboard says whether that has the id.
	from.putUnchecked("unheard of", history.Settled(from.Empty().Hash))
	if got, err := from.ask(from.Head(), Query{Filter: west}); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("without the record's prior state: %d records, %v", len(got), err)
	}
	if swap(from, to); len(to.Holdings().Carried) != 1 {
		t.Errorf("the other boat holds %v", to.Holdings())
	}
	must(to.ask(to.Head(), Query{Filter: west}))
}

func TestAQueryOverMorePendingEditsThanFitInMemory(t *testing.T) {
	s := newSea(t, 6)
	s.memory = 16 << 10
	p := s.add()
	var puts, patches []string
	for n := range 900 {
		if puts = append(puts, put(fmt.Sprint("r", n), `"scientificName":"old"`)); n%3 > 0 {
			patches = append(patches, patch(fmt.Sprint("r", n), `"scientificName":"new"`))
		}
	}
	p.commit(puts...)
	p.settle()
	p.commit(patches...)
	if left := must(p.ask(p.Head(), Query{Filter: index.Filter{Species: []string{"old"}}})); len(left) != 300 || len(p.all(p.Head())) != 900 {
		t.Errorf("%d of 900 records have their old name, want 300", len(left))
	}
}

func TestLeavingOutAWriterKeepsWhatOwnCommitsBuildOn(t *testing.T) {
	station, boats := port(t, 2)
	boat, other := boats[0], boats[1]
	other.commit(patch(idOf(1), `"x":"early"`))
	writer := other.Head().Tips[0].Writer
	swap(other, boat)
	boat.commit(patch(idOf(3), `"x":"own"`)) // on the other's commit
	other.online(func() { check(t, other.Advance(ctx, station.settle(other.Head()))) })
	other.commit(patch(idOf(1), `"x":"late"`))
	swap(other, boat) // carried, as its base is newer

	must(boat.Disown(ctx, writer)) // a station refuses its later commit
	agrees(t, boat, station, west)
	boat.online(func() { check(t, boat.Advance(ctx, station.settle(boat.Head()))) })
}
