package tidewater

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestStationsThatAreWipedInTurnKeepOldRootsTagsAndCommits(t *testing.T) {
	t.Parallel()
	const n = 100
	f := newFleet(t, 3, 5)
	f.load(n)
	boat := f.join("boat")
	old, tagged := boat.rewrite(n, 1), boat.rewrite(n, 2)
	must(boat.Tag(patient, "cited", tagged))
	head := boat.rewrite(n, 3)
	want := map[string][]string{old: boat.all(old), tagged: boat.all(tagged), head: boat.all(head)}
	check(t, boat.Close())
	f.awaitAllCopies()
	for _, s := range f.stations {
		s.reopen(Options{}, s.wipe)
		f.awaitAllCopies()
	}
	last := f.stations[2]
	for _, s := range slices.Clone(f.stations[:2]) {
		if s.metric(t, "tidewater_rebuilds_total")+s.metric(t, "tidewater_replays_total") > 0 {
			t.Fatal("a root had to be rebuilt")
		}
		check(t, s.Close())
	}
	for root, records := range want {
		last.shows(root, records)
	}
	if log := must(last.Log(patient, "", 0)); len(log) != 4 {
		t.Fatalf("%d of 4 commits are left", len(log))
	}
	f.reopen(Options{Retention: brief})
	f.awaitCollected(old)
	last.shows(tagged, want[tagged])
}

func TestDamageIsMendedOnStationsAndBoats(t *testing.T) {
	t.Parallel()
	const n = 400
	f := newFleet(t, 2, 6)
	f.load(n)
	f.awaitAllCopies()
	station, boat := f.stations[1], f.join("boat")
	must(boat.Keep(patient, west))
	want, wantWest := station.all(""), must(boat.ask(patient, Query{Filter: west}))

	boat.reopen(Options{}, boat.decay(3001))
	if r := must(boat.Repair(patient)); boat.metric(t, "tidewater_store_damaged_total") == 0 || !r.Whole {
		t.Fatalf("the boat's repair: %+v", r)
	}
	// The station isn't asked to repair: it repairs what a scrub comes across.
	station.reopen(Options{}, station.decay(5003))
	damaged := func() (n int) {
		check(t, station.store.Scrub(patient, func(chunk.Hash) { n++ }))
		return n
	}
	damaged()
	if station.metric(t, "tidewater_store_damaged_total") == 0 {
		t.Fatal("nothing was damaged")
	}
	eventually(t, "the station mended itself", func() bool { return damaged() == 0 && must(station.Status(patient)).Replicated })

	f.drop(f.stations[0])
	station.gate.setShut(true)
	station.shows("", want)
	must(station.Log(patient, "", 0))
	if got, err := boat.ask(hasty, Query{Filter: west}); err != nil || !slices.Equal(got, wantWest) {
		t.Fatalf("the kept area gave %d of %d records: %v", len(got), len(wantWest), err)
	}
}

func TestAStationThatLosesNotesSaysSoAndCatchesUp(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(100)
	f.awaitAllCopies()
	station := f.stations[1]
	want := station.all("")
	station.reopen(Options{}, func() {
		check(t, os.RemoveAll(filepath.Join(station.dir, "store", "index")))
		for _, path := range must(filepath.Glob(filepath.Join(station.dir, "store", "*.pack"))) {
			data := bytes.ReplaceAll(must(os.ReadFile(path)), []byte("station/heads"), []byte("station/ruins"))
			check(t, os.WriteFile(path, data, 0o600))
		}
	})
	if waiting := must(station.Status(patient)).Waiting; !strings.Contains(strings.Join(waiting, "\n"), "lost notes") {
		t.Fatalf("status says only %q", waiting)
	}
	f.awaitAllCopies()
	eventually(t, "it voted again", func() bool { return f.stations[0].sync().Fresh })
	f.drop(f.stations[0])
	station.workingStation().Forgot() // as its upkeep does when it first looks, which may be this late
	station.shows("", want)
}

// lose stops a station, and damages the leaves of some segments of its head, in every range.
func (p *testPeer) lose() {
	root := p.workingStation().Head()
	doomed := map[chunk.Hash]bool{}
	segments := must(prolly.Segments(patient, p.store, root.Top, nil))
	everyThird := func(s prolly.Subtree) bool {
		return slices.IndexFunc(segments, func(seg prolly.Subtree) bool { return bytes.Equal(seg.Anchor, s.Anchor) })%3 == 0
	}
	check(p.t, prolly.Walk(patient, p.store, segments, nil, everyThird, func(s prolly.Subtree, n *prolly.Node) error {
		doomed[s.Hash] = n.Kind() == prolly.Leaf
		return nil
	}))
	check(p.t, p.Close())
	p.corrupt(doomed)
}

func TestASegmentWithNoCopyLeftIsRebuiltFromTheCommits(t *testing.T) {
	t.Parallel()
	for name, stations := range map[string]int{"by repair on the only station": 1, "unasked in a fleet": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, stations, 6)
			f.load(200)
			f.stations[0].rewrite(50, 1)
			f.awaitAllCopies()
			want := f.stations[0].all("")
			for _, s := range f.stations {
				s.lose()
			}
			if only := f.stations[0]; stations == 1 {
				only.gate = nil
				only.reopen(Options{})
				if r := must(only.Repair(patient)); only.metric(t, "tidewater_store_damaged_total") == 0 || !r.Whole {
					t.Fatalf("%+v", r)
				}
			} else {
				f.reopen(Options{})
				eventually(t, "it was rebuilt", func() bool { v, _ := only.Verify(hasty, "", VerifyOptions{}); return v.OK })
				f.awaitAllCopies()
				if f.total("tidewater_rebuilds_total")+f.total("tidewater_replays_total") == 0 {
					t.Fatal("nothing was lost")
				}
			}
			f.stations[0].shows("", want)
		})
	}
}

func TestAPeerWithPendingCommitsStartsAlthoughItsBaseIsDamaged(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"root", "log"} {
		f := newFleet(t, 2, 5)
		f.load(20)
		f.awaitAllCopies()
		for i, p := range []*testPeer{f.join("boat"), f.stations[1]} {
			p.sync()
			base := must(history.LoadRoot(patient, p.store, p.db.Head().Bases[0]))
			p.commit(put(100 + i))
			doomed := map[chunk.Hash]bool{base.Hash: part == "root", base.Log: part == "log"}
			p.reopen(Options{}, func() { p.corrupt(doomed) })
			p.commit(put(200 + i))
			root := p.sync().Root
			if p.metric(t, "tidewater_store_damaged_total") == 0 {
				t.Fatalf("the %s wasn't damaged", part)
			}
			if got, want := len(f.stations[0].all(root)), 22+2*i; got != want {
				t.Errorf("with the %s damaged, %d of %d records settled", part, got, want)
			}
		}
	}
}

func TestTheOnlyStationRebuildsItsTopTree(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(100)
	only := f.stations[0]
	want, top := only.all(""), only.workingStation().Head().Top
	only.reopen(Options{}, func() { only.corrupt(map[chunk.Hash]bool{top: true}) })
	eventually(t, "it was rebuilt", func() bool { return only.metric(t, "tidewater_rebuilds_total") > 0 })
	only.shows("", want)
}

func TestAStationRetiresOnlyOnceItsDataIsOnAllItsNewCustodians(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4, 4)
	f.load(100)
	f.awaitAllCopies()
	want := f.stations[0].all("")
	check(t, f.stations[1].Retire(patient, ""))
	for _, s := range f.stations[:3] {
		check(t, s.Close())
	}
	f.stations[3].shows("", want) // each of the three that were left is a custodian of everything
}

func TestTheFounderCanHandEverythingToAnHeir(t *testing.T) {
	t.Parallel()
	const n = 200
	f := newFleet(t, 1, 5)
	f.load(n)
	founder := f.stations[0]
	old := founder.sync().Root
	want := founder.all(old)
	founder.rewrite(n, 1)
	if err := founder.Retire(patient, ""); !errors.Is(err, ErrBadInput) {
		t.Fatalf("the last station retired: %v", err)
	}
	heir := f.join("station").serve(ServeOptions{ManualSync: true})
	eventually(t, "the heir was listed", func() bool { return len(must(founder.Status(patient)).Stations) == 2 })
	founder.commit(put(n))
	check(t, founder.Retire(patient, ""))
	check(t, founder.Close())

	heir.shows(old, want)
	heir.commit(put(n + 1))
	if result := heir.sync(); !result.Fresh || len(heir.all("")) != n+2 || len(must(heir.Log(patient, "", 0))) != 4 {
		t.Fatalf("the heir can't carry on alone: %+v", result)
	}
}

func TestALostStationIsRetiredByTheHolderOfTheKey(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4, 5)
	f.load(200)
	f.awaitAllCopies()
	founder, lost := f.stations[0], f.stations[3]
	want, id := founder.all(""), lost.self.ID().String()
	f.drop(lost)
	eventually(t, "status named the station that is down", func() bool {
		st := must(founder.Status(patient))
		return !st.AllCopies && strings.Contains(strings.Join(st.Waiting, "\n"), id+" is down")
	})
	if err := f.stations[1].Retire(patient, id); err == nil {
		t.Fatal("a station retired another without the atlas key")
	}
	check(t, founder.Retire(patient, id))
	f.awaitAllCopies()
	f.drop(f.stations[0])
	f.drop(f.stations[0])
	f.stations[0].shows("", want)
}

func TestATokenAdmitsOneMemberAtAnyStationAndIsBarredWithIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	token := must(f.stations[0].Invite(patient, "boat"))
	boat := must(Join(patient, t.TempDir(), token, f.stations[1].addr(), Options{}))
	check(t, boat.Close())
	if _, err := Join(patient, t.TempDir(), token, f.stations[2].addr(), Options{}); !errors.Is(err, ErrBadInput) {
		t.Fatalf("a second use of a token: %v", err)
	}
	// Whoever has the token can make another key from it without joining.
	twin := must(member.Redeem(token)).Member()
	check(t, f.stations[0].Revoke(patient, boat.self.ID().String()))
	for _, s := range f.stations {
		eventually(t, "the token was barred", func() bool { return s.rosters.Roster().Revoked(twin) })
	}
}

func TestSyncingWithARevokedBoatFailsWithoutBlamingTheInput(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	revoked := f.join("boat").serve(ServeOptions{ManualSync: true})
	check(t, f.stations[0].Revoke(patient, revoked.self.ID().String()))
	_, err := f.join("boat").Sync(patient, SyncOptions{Peer: revoked.addr()})
	if !errors.Is(err, member.ErrRevoked) || errors.Is(err, ErrBadInput) || errors.Is(err, ErrUnreachable) {
		t.Fatal(err)
	}
}

func TestMetricsCountCallsAndRounds(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	station, boat := f.stations[0], f.join("boat")
	boat.commit(puts(0, 30)...)
	if pending := boat.metric(t, "tidewater_pending_commits"); pending != 1 {
		t.Fatalf("%v commits are pending", pending)
	}
	boat.sync()
	if edits := station.metric(t, "tidewater_round_edits_total"); edits != 30 {
		t.Fatalf("%v edits were settled", edits)
	}
	for _, name := range []string{"requests_total", "round_stage_seconds", "received_bytes_total", "disk_bytes", "custody_segments"} {
		if station.metric(t, "tidewater_"+name) == 0 {
			t.Errorf("%s is zero", name)
		}
	}
}

func TestARefillDoesNotSearchForTheLogsOfCollectedRoots(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(20)
	keeper, wiped := f.stations[0], f.stations[1]
	head := keeper.workingStation().Head()
	var b chunk.Batch
	for i := range 40 {
		root := history.NewRoot(head.Bits, head.Top, chunk.Hash{byte(i), 1})
		check(t, keeper.store.Put(root.Chunk(), chunk.Chunk{}))
		history.Names{Store: keeper.store}.Set(&b, history.Named{Hash: root.Hash, Version: history.Settled(root.Hash), Collected: true})
	}
	f.awaitAllCopies()
	check(t, keeper.store.Apply(&b))
	searches := keeper.served("seek")
	wiped.reopen(Options{}, wiped.wipe)
	f.awaitAllCopies()
	if n := keeper.served("seek") - searches; n > 0 {
		t.Errorf("the refill waited for %d searches", n)
	}
}

// The trees of an old root vanish when the others collect it, which a station that is refilling can't know.
func TestARefillSearchesOnlyOnceForARootWhoseSegmentsAreGone(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(20)
	f.awaitAllCopies()
	keeper, wiped := f.stations[0], f.stations[1]
	gone := make([]prolly.Subtree, 200)
	for i := range gone {
		gone[i] = prolly.Subtree{Anchor: []byte{'x', byte(i)}, Hash: chunk.Hash{byte(i), 1}, Count: 1, Kind: prolly.Leaf}
	}
	forge := forger{fleet: f, root: keeper.workingStation().Head()}
	forge.name(must(prolly.EditTop(patient, keeper.store, forge, forge.root.Top, gone)), forge.root.Log)
	searches := keeper.served("seek")
	wiped.reopen(Options{}, wiped.wipe)
	eventually(t, "the first look ended", func() bool {
		return strings.Contains(strings.Join(must(wiped.Status(patient)).Waiting, "\n"), "lacks part of its share")
	})
	// A search is at most 9 passes, and the next look may have begun its own.
	if n := keeper.served("seek") - searches; n > 18 {
		t.Errorf("the look made %d passes over the fleet", n)
	}
}

// Fetched a node at a time, with a rest after each, the top trees of some hundred roots took minutes.
func TestACollectionFetchesTheTopTreesThatItLacksALevelAtATime(t *testing.T) {
	t.Parallel()
	const roots = 3
	f := newFleet(t, 2, 5)
	f.load(20)
	f.awaitAllCopies()
	keeper, behind := f.stations[0], f.stations[1]
	segments := make([]prolly.Subtree, 20000)
	behind.gate = nil // so that nothing but the collection fetches
	behind.reopen(Options{})
	var tops []chunk.Hash
	for r := range roots {
		for i := range segments {
			segments[i] = prolly.Subtree{Anchor: []byte{'x', byte(i >> 8), byte(i)}, Hash: chunk.Hash{byte(r), byte(i), byte(i >> 8), 1}, Count: 1, Kind: prolly.Leaf}
		}
		tops = append(tops, keeper.nameRootWith(segments))
	}
	served := func() int64 { return keeper.served("walk") + keeper.served("walk.bulk") }
	before := served()
	must(behind.Collect(patient))
	walks := served() - before
	var levels int64
	for _, top := range tops {
		levels += int64(must(prolly.Decode(must(chunk.GetOne(patient, behind.store, top)))).Children(history.Tree(top)[0])[0].Level) + 1
	}
	if walks > 2*levels { // a request that stalls is made again
		t.Errorf("%d requests fetched top trees of %d levels in all", walks, levels)
	}
}

// nameRootWith has one station retain a root that is its head but for some segments, and returns its top.
func (p *testPeer) nameRootWith(segments []prolly.Subtree) chunk.Hash {
	head := p.workingStation().Head()
	root := history.NewRoot(head.Bits, must(prolly.EditTop(patient, p.store, p.store, head.Top, segments)), head.Log)
	check(p.t, p.store.Put(root.Chunk(), chunk.Chunk{}))
	var b chunk.Batch
	history.Names{Store: p.store}.AddRoot(&b, root.Hash)
	check(p.t, p.store.Apply(&b))
	return root.Top
}

func TestARepairThatCannotMendTheHeadSaysSoWithoutSearchingForOlderRoots(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	keeper, asked, boat := f.stations[0], f.stations[1], f.join("boat")
	boat.commit(puts(0, 100)...)
	runs := []history.Info{boat.lastRun()}
	boat.sync()
	stop(boat)
	f.awaitAllCopies()
	for _, s := range f.stations {
		check(t, s.db.Unshelve(runs))
	}
	for _, s := range f.stations {
		s.lose()
	}
	asked.gate = nil // so that nothing but the repair fetches
	asked.reopen(Options{})
	keeper.reopen(Options{})
	for i := range 200 {
		keeper.nameRootWith([]prolly.Subtree{{Anchor: []byte("x"), Hash: chunk.Hash{1, byte(i)}, Count: 1, Kind: prolly.Leaf}})
	}
	searches := keeper.served("seek")
	if r, err := asked.Repair(hasty); r.Whole || !errors.Is(err, ErrUnreachable) {
		t.Fatalf("%+v: %v", r, err)
	}
	if n := keeper.served("seek") - searches; n > 12 {
		t.Errorf("the repair made %d passes over the fleet", n)
	}
}

// A station whose clock was set back retains hundreds of roots that the others have let go. When its share
// grew, it searched for the segments of one after the other, for 5 s each, before it asked whether they were retained.
func TestARootThatTheOthersHaveCollectedIsGivenUpWithoutASearch(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 4)
	f.load(10)
	f.awaitAllCopies()
	keeper, others := f.stations[0], f.stations[1:]
	searches := func() int64 { return others[0].usage("seek").Calls + others[1].usage("seek").Calls }
	before := searches()
	root := keeper.retainWhatOthersHaveCollected(others)
	eventually(t, "the root was given up", func() bool { return keeper.hasGivenUp(root.String()) })
	if n := searches() - before; n > 0 {
		t.Errorf("its segment was searched for %d times", n)
	}
}

// retainWhatOthersHaveCollected gives a station a root whose only segment is nowhere, and has it check its share.
func (p *testPeer) retainWhatOthersHaveCollected(others []*testPeer) chunk.Hash {
	head, lost := p.workingStation().Head(), prolly.Subtree{Anchor: []byte("x"), Hash: chunk.Hash{1}, Count: 1, Kind: prolly.Leaf}
	root := history.NewRoot(head.Bits, must(prolly.EditTop(patient, p.store, p.store, chunk.Hash{}, []prolly.Subtree{lost})), head.Log)
	for _, other := range others {
		other.noteAsGivenUp(root.Hash.String())
	}
	p.retainSegment(lost, time.Now().Add(time.Hour))
	p.workingStation().Custody().Damaged()
	return root.Hash
}

// noteAsGivenUp marks a root as collected, and drops none of its chunks.
func (p *testPeer) noteAsGivenUp(root string) {
	var b chunk.Batch
	h := must(chunk.ParseHash(root))
	history.Names{Store: p.store}.Set(&b, history.Named{Hash: h, Version: history.Settled(h), Collected: true})
	check(p.t, p.store.Apply(&b))
}

// hasGivenUp reports whether this peer has marked a root as collected, whatever the others have.
func (p *testPeer) hasGivenUp(root string) bool {
	named, _, err := history.Names{Store: p.store}.Get(must(chunk.ParseHash(root)))
	return must(named, err).Collected
}

func TestInAFleetOfTwoAFastClockTakesNoRootFromTheOtherStation(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 4)
	f.load(10)
	keeper, fast := f.stations[0], f.stations[1]
	keeper.rewrite(10, 1)
	keeper.rewrite(10, 2)
	f.awaitAllCopies()
	fast.noteAsGivenUp(f.loaded)
	gapped := keeper.retainWhatOthersHaveCollected(f.stations[1:])
	eventually(t, "a repair had dealt with the root that has a gap", func() bool {
		_, err := keeper.Repair(hasty)
		return err == nil || strings.Contains(err.Error(), "rebuild root "+gapped.Short())
	})
	if keeper.hasGivenUp(f.loaded) || keeper.hasGivenUp(gapped.String()) {
		t.Error("a root was given up on one station's word")
	}
}

func TestOneWitnessCannotSayThatARootIsCollected(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 5, 4)
	f.awaitAllCopies()
	root := chunk.Hash{1}
	for n, s := range f.stations[1:4] {
		var b chunk.Batch
		history.Names{Store: s.store}.Set(&b, history.Named{Hash: root, Version: history.Settled(root), Collected: true})
		check(t, s.store.Apply(&b))
		if n < 2 && f.stations[0].x.MostHaveCollected(patient, root) {
			t.Errorf("%d of the four other witnesses were enough", n+1)
		}
	}
	eventually(t, "three were enough", func() bool { return f.stations[0].x.MostHaveCollected(patient, root) })
}
