package tidewater

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/test/testnet"
)

func TestStationsSettleWhatOnePeerMerges(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 5, 6)
	var roots []string
	for i, s := range f.stations[:2] {
		roots = append(roots, must(s.Import(patient, sightings(300*i, 300*i+300), ImportOptions{})).Root)
	}
	f.stations[0].sync()
	imported := f.stations[1].sync().Root
	boats := []*testPeer{f.join("boat"), f.join("boat"), f.join("boat")}
	for i, b := range boats {
		b.sync()
		must(b.Keep(patient, west))
		b.commit(append(puts(1000+100*i, 1100+100*i), patch(1, fmt.Sprintf(`"count":%d`, i)), patch(20+i, `"decimalLongitude":19`))...)
		roots = append(roots, b.commit(remove(40+i), patch(40+(i+1)%3, `"seen":true`)))
	}
	var calls sync.WaitGroup
	for _, b := range boats {
		calls.Go(func() {
			if _, err := b.Sync(patient, SyncOptions{}); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	settled := boats[0].sync()

	alone := f.join("reader")
	if merged := must(alone.Merge(patient, roots[:2])); merged != imported {
		t.Errorf("the stations settled the imports as %s, and one peer as %s", imported, merged)
	}
	if merged := must(alone.Merge(patient, roots)); merged != settled.Root || !settled.Fresh {
		t.Errorf("the stations settled %+v, and one peer merged %s", settled, merged)
	}
	if report := must(alone.Verify(patient, settled.Root, VerifyOptions{})); !report.OK {
		t.Errorf("%+v", report)
	}
}

func TestABoatFarBehindPaysOnlyForItsOwnArea(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 8)
	f.load(1000)
	boat, others := f.join("boat"), []*testPeer{f.join("boat"), f.join("boat"), f.join("boat")}
	must(boat.Keep(patient, west))
	boat.commit(patch(1, `"count":1`))
	const behind = 3000
	for i := range behind {
		others[i%len(others)].commit(put(20*(100+i) + 17)) // in the east
	}
	for _, other := range others {
		other.sync()
	}
	result := boat.sync() // with no padding, as it hands over next to nothing
	if cost, theirs := result.SentBytes+result.ReceivedBytes, int64(behind*noiseBytes); cost > theirs/8 {
		t.Errorf("the call took %d bytes, after commits of at least %d", cost, theirs)
	}
	f.cutOff(true)
	boat.answers(Query{Filter: west}, f.stations[0], result.Root)
}

// The boat keeps nothing, so nearly all that it receives is padding.
func TestPaddingIsBoundedByTheUploadAndByALimit(t *testing.T) {
	t.Parallel()
	const firstStep, limit, rest = 12 << 10, 448 << 10, 8 << 10
	const edits = 400 // enough to be sent the first step at once
	station, l := &testPeer{t: t, dir: t.TempDir()}, testnet.Listen()
	station.adopt(Init(station.dir, 8, station.options()))
	// The roster has the long way too, or a boat that dials again would take the short one, over which nothing is padded.
	addr := delayed(t, l.Addr().String(), 4*time.Millisecond)
	check(t, station.Serve(l, ServeOptions{Advertise: addr, ManualSync: true}))
	for _, photos := range []int{0, 15} {
		boat := &testPeer{t: t, dir: t.TempDir()}
		boat.adopt(Join(patient, boat.dir, must(station.Invite(patient, "boat")), addr, boat.options()))
		lines := puts(1000*photos, 1000*photos+edits)
		for i := range photos {
			lines = append(lines, photo(i, 200<<10))
		}
		boat.commit(lines...)
		result := boat.syncWith(addr)
		if most := min(limit, 2*result.SentBytes+40*edits) + rest; result.ReceivedBytes < firstStep || result.ReceivedBytes > most {
			t.Errorf("%d bytes came for an upload of %d, want from %d to %d", result.ReceivedBytes, result.SentBytes, firstStep, most)
		}
	}
}

// photo puts a record with so many bytes that no codec can shrink.
func photo(n, size int) string {
	return fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q,"photo":"%x"}}`, idOf(n), noise(n, size))
}

// refresh syncs, and returns how many bytes came once there was a root to move to.
// Those before it may include padding, which opens the downlink for a query.
func (p *testPeer) refresh(addr string) (_ SyncResult, received int64) {
	p.t.Helper()
	var before int64
	var once sync.Once
	result, err := p.Sync(WithProgress(patient, func(progress Progress) {
		if progress.Stage == "refreshing kept areas" {
			once.Do(func() { _, before = p.node.Traffic() })
		}
	}), SyncOptions{Peer: addr})
	check(p.t, err)
	_, after := p.node.Traffic()
	return result, after - before
}

func TestARefreshDoesNotBringBackTheBoatsOwnEdits(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4, 8)
	f.load(1000)
	area, ids := Filter{BBox: "0,0,15,20"}, Filter{IDFrom: "r01", IDTo: "r04"}
	boat, other := f.join("boat"), f.join("boat")
	must(boat.Keep(patient, area))
	must(boat.Keep(patient, ids))
	other.commit(patch(1, `"count":2`), remove(2), patch(3, `"decimalLongitude":19`), patch(19, `"decimalLongitude":1`), put(5000))
	other.sync()
	const edits = 1500
	boat.commit(append(puts(1000, 1000+edits), patch(1, `"count":1`), patch(3, `"count":1`), remove(4))...)
	result, received := boat.refresh("")
	if received > edits*noiseBytes/2 || !slices.Equal(result.ConflictIDs, []string{idOf(1)}) {
		t.Errorf("%d bytes came after edits of at least %d: %+v", received, edits*noiseBytes, result)
	}
	want := must(f.stations[0].ask(patient, Query{Filter: area, Root: result.Root, Scan: true}))
	f.cutOff(true)
	if got := must(boat.ask(hasty, Query{Filter: area})); !slices.Equal(got, want) {
		t.Errorf("offline, the area has %d records, which are not the %d ashore", len(got), len(want))
	}
	must(boat.ask(hasty, Query{Filter: ids}))
}

func TestARefreshOutlivesALostCustodianAndBadRecipes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4, 6)
	f.load(600)
	f.awaitCopies()
	boat, station := f.join("boat"), f.stations[0]
	must(boat.Keep(patient, Filter{}))
	refresh := func(from, to int, fault func()) int64 {
		boat.commit(puts(from, to)...)
		fault()
		result, received := boat.refresh(station.addr())
		got := boat.received(func() { boat.answers(Query{}, station, result.Root) })
		if got > 1000 {
			t.Errorf("%d bytes came for a query of what is kept", got)
		}
		return received
	}
	const edits = 600
	if got := refresh(1000, 1000+edits, func() { check(t, f.stations[3].Close()) }); got > edits*noiseBytes {
		t.Errorf("with a custodian lost, %d bytes came after edits of at least %d", got, edits*noiseBytes)
	}
	refresh(2000, 2100, func() {
		for _, s := range f.stations[:3] {
			s.node.Handle(link.Method{Name: "recipes", Least: member.Reader}, func(_ context.Context, s *link.Stream) error {
				_, err := s.Write([]byte("\x07garbage"))
				return err
			})
		}
	})
}

func TestABrokenRefreshResumes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 8)
	f.load(100)
	boat, station := f.join("boat"), f.stations[0]
	must(boat.Keep(patient, Filter{}))
	const records = 4000
	must(station.Import(patient, sightings(100, records), ImportOptions{}))
	sprung := station.gate.arm(trap{bytes: records * noiseBytes * 3 / 4, receiver: boat, chunks: records / 32 / 3})
	result := boat.sync()
	// Resuming takes about 1.55 times the noise, and starting again 1.8.
	if !sprung() || result.ReceivedBytes > records*noiseBytes*17/10 {
		t.Errorf("cut: %v; %d bytes came for records of at least %d", sprung(), result.ReceivedBytes, records*noiseBytes)
	}
	f.cutOff(true)
	boat.answers(Query{}, station, result.Root)
}

func TestARefreshWhoseRecipesNeverGetThroughFetchesLeavesInstead(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 8)
	f.load(100)
	boat, station := f.join("boat"), f.stations[0]
	must(boat.Keep(patient, Filter{}))
	must(station.Import(patient, sightings(100, 200), ImportOptions{}))
	station.node.Handle(link.Method{Name: "recipes", Least: member.Reader}, func(ctx context.Context, s *link.Stream) error {
		_, _ = s.Write([]byte{100, 0}) // the start of a page
		_ = s.Flush()
		time.Sleep(50 * time.Millisecond) // if that doesn't get through first, the boat asks once more
		station.gate.setShut(true)
		station.gate.setShut(false)
		return nil
	})
	root := boat.sync().Root
	f.cutOff(true)
	boat.answers(Query{}, station, root)
}

func TestABrokenHandOverResumes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 8)
	boat, station := f.join("boat"), f.stations[0]
	const runs, runBytes = 10, 200 << 10 // a cut loses the HTTP/2 frame under way, of up to 256 KiB
	for i := range runs {
		boat.commit(photo(i, runBytes))
		check(t, boat.db.Seal())
	}
	const least = runs * runBytes
	sprung := station.gate.arm(trap{inward: true, bytes: least * 3 / 4, receiver: station, chunks: runs})
	var result SyncResult
	came := station.received(func() { result = boat.sync() })
	if !sprung() || came > least*3/2 || result.Edits != runs {
		t.Errorf("cut: %v; %d bytes came for edits of at least %d: %+v", sprung(), came, least, result)
	}
	if got := must(station.ask(patient, Query{Root: result.Root})); len(got) != runs {
		t.Errorf("%d records are settled", len(got))
	}
}

func TestOfflineWorkSurvivesRestarts(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	f.load(1000)
	boat, station := f.join("boat"), f.stations[0]
	must(boat.Keep(patient, west))
	f.cutOff(true)
	boat.restart()
	boat.commit(patch(1, `"count":1`), remove(2), put(2000), put(2019))
	boat.restart()
	boat.commit(patch(2000, `"count":2`), patch(3, `"decimalLongitude":17`))
	boat.restart()
	if !boat.has(idOf(4)) || !boat.has(idOf(2019)) || boat.has(idOf(2)) {
		t.Error("a record is not as the boat left it")
	}
	cove := Query{Filter: Filter{BBox: "0,0,2,20", Species: []string{"Species 1"}}}
	offline := must(boat.ask(hasty, cove))
	_, queryErr := boat.ask(hasty, Query{Filter: east})
	var getErr error
	for n := 19; n < 1000 && getErr == nil; n += 20 { // a kept leaf at the area's edge holds a few of these
		var got Record
		if got, getErr = boat.Get(hasty, idOf(n), ""); getErr == nil && !bytes.Equal(got.Doc, must(station.Get(patient, idOf(n), "")).Doc) {
			t.Errorf("offline, a get beyond what is kept gave %s", got.Doc)
		}
	}
	_, syncErr := boat.Sync(hasty, SyncOptions{})
	for what, err := range map[string]error{"query": queryErr, "get": getErr, "sync": syncErr} {
		if !errors.Is(err, ErrUnreachable) {
			t.Errorf("offline, a %s beyond what is kept: %v", what, err)
		}
	}

	must(boat.Release(hasty, nil))
	boat.restart()
	f.cutOff(false)
	result := boat.sync()
	cove.Root, cove.Scan = result.Root, true
	if ashore := must(station.ask(patient, cove)); result.Commits != 2 || !slices.Equal(offline, ashore) {
		t.Errorf("%+v: offline the boat saw %d records, which are not the %d ashore", result, len(offline), len(ashore))
	}
}

func TestABoatSyncsByItselfWhenALinkAppears(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	boat := f.join("boat")
	f.cutOff(true)
	boat.serve(ServeOptions{}).commit(put(1))
	if _, err := boat.Sync(hasty, SyncOptions{}); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("without a link: %v", err)
	}
	f.cutOff(false)
	eventually(t, "the boat's commit was settled", func() bool {
		return f.stations[0].has(idOf(1)) && must(boat.Status(patient)).Settled
	})
}

// As a split heals, a station's head can follow one coordinator while its own sync is answered by another.
func TestASyncOutlivesAMoveOfTheHeadToAnotherRoot(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 8)
	station, caller, other := f.stations[0], f.join("boat"), f.join("boat").serve(ServeOptions{ManualSync: true})
	eventually(t, "the other boat to be in touch", func() bool { return !station.x.Alone() })
	elsewhere := must(station.Merge(patient, []string{other.commit(put(1))}))
	caller.commit(put(2))

	var move sync.Once
	ctx := WithProgress(patient, func(p Progress) {
		if p.Stage == "settling" {
			move.Do(func() {
				check(t, caller.db.Advance(patient, must(history.LoadRoot(patient, station.store, must(chunk.ParseHash(elsewhere))))))
			})
		}
	})
	result, err := caller.Sync(ctx, SyncOptions{})
	check(t, err)
	if got := must(caller.ask(patient, Query{Root: result.Root})); len(got) != 2 || result.Edits != 1 {
		t.Errorf("the root holds %d records, want those of both sides: %+v", len(got), result)
	}
}

func TestAHandOverResumesAtAHolderAfterAnOutage(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 7, 8)
	boat := f.join("boat")
	roster, self := boat.rosters.Roster(), boat.self.ID()
	byID := map[member.ID]*testPeer{}
	for _, s := range f.stations {
		byID[s.self.ID()] = s
	}
	// A writer whose custodians are not the stations that this boat would try first.
	var custodians []member.ID
	for n := 0; n == 0 || slices.Contains(custodians, roster.Rank(self[:])[0]); n++ {
		commit := must(boat.Commit(patient, strings.NewReader(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"a","photo":"%x"}}`, noise(n, (100+n)<<10))),
			CommitOptions{Parent: boat.db.Empty().Hash.String()}))
		writer := must(boat.db.Resolve(patient, commit.Root)).Version.Tips[0].Writer
		custodians = roster.Custodians(writer[:])
		// The boat goes by the run with the most edits.
		must(boat.Commit(patient, strings.NewReader(strings.Join(puts(0, 2+n), "\n")), CommitOptions{Parent: commit.Root}))
	}
	first := byID[roster.Rank(self[:])[0]]
	f.cutOff(true)
	first.gate.setShut(false)
	sprung := first.gate.arm(trap{inward: true, bytes: 50 << 10, receiver: first, thenShut: true})
	go func() {
		for !sprung() {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(500 * time.Millisecond) // several tries find nobody
		// The link returns in steps, so that a try which reaches a custodian reaches the others
		// too, and they answer first. Only a boat that waits for a custodian ends up at one.
		others := slices.DeleteFunc(slices.Clone(roster.Rank(self[:])[1:]), func(id member.ID) bool { return slices.Contains(custodians, id) })
		for _, group := range [][]member.ID{others, custodians} {
			for _, id := range group {
				byID[id].gate.paused.Lock()
				byID[id].gate.setShut(false)
			}
			time.Sleep(200 * time.Millisecond)
		}
		for _, id := range others {
			byID[id].gate.paused.Unlock()
		}
		time.Sleep(1200 * time.Millisecond) // until a race that began with custodians alone has widened
		for _, id := range custodians {
			byID[id].gate.paused.Unlock()
		}
	}()
	result := boat.syncWith(first.addr())
	if !slices.ContainsFunc(custodians, func(id member.ID) bool { return id.String() == result.Peer }) {
		t.Errorf("the call was resumed at %s, and not at one of %v, to whom the upload was being relayed", result.Peer, custodians)
	}
	for id, s := range byID {
		called := slices.ContainsFunc(s.node.Usage(), func(u link.Usage) bool { return u.Method == "sync" && u.Calls+u.Running > 0 })
		if called && s != first && !slices.Contains(custodians, id) {
			t.Errorf("the boat tried %s, which had none of its upload", id)
		}
	}
}
