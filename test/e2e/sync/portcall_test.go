package sync_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
	"tidewater/test/testnet"
)

func TestStationsSettleWhatOnePeerMerges(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 5, 6)
	var roots []string
	for i, s := range f.Stations[:2] {
		roots = append(roots, Must(s.Import(Patient, Sightings(300*i, 300*i+300), ImportOptions{})).Root)
	}
	f.Stations[0].MustSync()
	imported := f.Stations[1].MustSync().Root
	boats := []*TestPeer{f.Join("boat"), f.Join("boat"), f.Join("boat")}
	for i, b := range boats {
		b.MustSync()
		Must(b.Keep(Patient, West))
		b.MustCommit(append(Puts(1000+100*i, 1100+100*i), Patch(1, fmt.Sprintf(`"count":%d`, i)), Patch(20+i, `"decimalLongitude":19`))...)
		roots = append(roots, b.MustCommit(Remove(40+i), Patch(40+(i+1)%3, `"seen":true`)))
	}
	var calls sync.WaitGroup
	for _, b := range boats {
		calls.Go(func() {
			if _, err := b.Sync(Patient, SyncOptions{}); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	settled := boats[0].MustSync()

	alone := f.Join("reader")
	if merged := Must(alone.Merge(Patient, roots[:2])); merged != imported {
		t.Errorf("the stations settled the imports as %s, and one peer as %s", imported, merged)
	}
	if merged := Must(alone.Merge(Patient, roots)); merged != settled.Root || !settled.Fresh {
		t.Errorf("the stations settled %+v, and one peer merged %s", settled, merged)
	}
	if report := Must(alone.Verify(Patient, settled.Root, VerifyOptions{})); !report.OK {
		t.Errorf("%+v", report)
	}
}

func TestABoatFarBehindPaysOnlyForItsOwnArea(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(1000)
	boat, others := f.Join("boat"), []*TestPeer{f.Join("boat"), f.Join("boat"), f.Join("boat")}
	Must(boat.Keep(Patient, West))
	boat.MustCommit(Patch(1, `"count":1`))
	const behind = 3000
	for i := range behind {
		others[i%len(others)].MustCommit(Put(20*(100+i) + 17)) // in the east
	}
	for _, other := range others {
		other.MustSync()
	}
	result := boat.MustSync() // with no padding, as it hands over next to nothing
	if cost, theirs := result.SentBytes+result.ReceivedBytes, int64(behind*NoiseBytes); cost > theirs/8 {
		t.Errorf("the call took %d bytes, after commits of at least %d", cost, theirs)
	}
	f.CutOff(true)
	boat.Answers(Query{Filter: West}, f.Stations[0], result.Root)
}

// The boat keeps nothing, so nearly all that it receives is padding.
func TestPaddingIsBoundedByTheUploadAndByALimit(t *testing.T) {
	t.Parallel()
	const firstStep, limit, rest = 12 << 10, 448 << 10, 8 << 10
	const edits = 400 // enough to be sent the first step at once
	station, l := &TestPeer{T: t, Dir: t.TempDir()}, testnet.Listen()
	station.Adopt(Init(station.Dir, 8, station.Options()))
	// The roster has the long way too, or a boat that dials again would take the short one, over which nothing is padded.
	addr := delayed(t, l.Addr().String(), 4*time.Millisecond)
	Check(t, station.Serve(l, ServeOptions{Advertise: addr, ManualSync: true}))
	for _, photos := range []int{0, 15} {
		boat := &TestPeer{T: t, Dir: t.TempDir()}
		boat.Adopt(Join(Patient, boat.Dir, Must(station.Invite(Patient, "boat")), addr, boat.Options()))
		lines := Puts(1000*photos, 1000*photos+edits)
		for i := range photos {
			lines = append(lines, Photo(i, 200<<10))
		}
		Check(t, boat.Serve(testnet.Listen(), ServeOptions{ManualSync: true})) // or no query could follow on its connection
		boat.MustCommit(lines...)
		result := boat.SyncWith(addr)
		if most := min(limit, 2*result.SentBytes+40*edits) + rest; result.ReceivedBytes < firstStep || result.ReceivedBytes > most {
			t.Errorf("%d bytes came for an upload of %d, want from %d to %d", result.ReceivedBytes, result.SentBytes, firstStep, most)
		}
		Must(boat.Keep(Patient, Filter{Species: []string{"none"}}))
		boat.MustCommit(Puts(50000, 50000+edits)...)
		if result := boat.SyncWith(addr); result.ReceivedBytes >= firstStep {
			t.Errorf("%d bytes came to a boat that keeps its data", result.ReceivedBytes)
		}
	}
}

// refresh syncs, and returns how many bytes came once there was a root to move to.
// Those before it may include padding, which opens the downlink for a query.
func refresh(p *TestPeer, addr string) (_ SyncResult, received int64) {
	p.T.Helper()
	var before int64
	var once sync.Once
	result, err := p.Sync(WithProgress(Patient, func(progress Progress) {
		if progress.Stage == "refreshing kept areas" {
			once.Do(func() { _, before = p.Core().Node.Traffic() })
		}
	}), SyncOptions{Peer: addr})
	Check(p.T, err)
	_, after := p.Core().Node.Traffic()
	return result, after - before
}

func TestARefreshDoesNotBringBackTheBoatsOwnEdits(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 4, 8)
	f.Load(1000)
	area, ids := Filter{BBox: "0,0,15,20"}, Filter{IDFrom: "r01", IDTo: "r04"}
	boat, other := f.Join("boat"), f.Join("boat")
	Must(boat.Keep(Patient, area))
	Must(boat.Keep(Patient, ids))
	other.MustCommit(Patch(1, `"count":2`), Remove(2), Patch(3, `"decimalLongitude":19`), Patch(19, `"decimalLongitude":1`), Put(5000))
	other.MustSync()
	const edits = 1500
	boat.MustCommit(append(Puts(1000, 1000+edits), Patch(1, `"count":1`), Patch(3, `"count":1`), Remove(4))...)
	result, received := refresh(boat, "")
	if received > edits*NoiseBytes/2 || !slices.Equal(result.ConflictIDs, []string{IDOf(1)}) {
		t.Errorf("%d bytes came after edits of at least %d: %+v", received, edits*NoiseBytes, result)
	}
	want := Must(f.Stations[0].Ask(Patient, Query{Filter: area, Root: result.Root, Scan: true}))
	f.CutOff(true)
	if got := Must(boat.Ask(Hasty, Query{Filter: area})); !slices.Equal(got, want) {
		t.Errorf("offline, the area has %d records, which are not the %d ashore", len(got), len(want))
	}
	Must(boat.Ask(Hasty, Query{Filter: ids}))
}

func TestARefreshOutlivesALostCustodianAndBadRecipes(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 4, 6)
	f.Load(600)
	f.AwaitCopies()
	boat, station := f.Join("boat"), f.Stations[0]
	Must(boat.Keep(Patient, Filter{}))
	refresh := func(from, to int, fault func()) int64 {
		boat.MustCommit(Puts(from, to)...)
		fault()
		result, received := refresh(boat, station.Addr())
		got := boat.Received(func() { boat.Answers(Query{}, station, result.Root) })
		if got > 1000 {
			t.Errorf("%d bytes came for a query of what is kept", got)
		}
		return received
	}
	const edits = 600
	if got := refresh(1000, 1000+edits, func() { Check(t, f.Stations[3].Close()) }); got > edits*NoiseBytes {
		t.Errorf("with a custodian lost, %d bytes came after edits of at least %d", got, edits*NoiseBytes)
	}
	refresh(2000, 2100, func() {
		for _, s := range f.Stations[:3] {
			s.Core().Node.Handle(link.Method{Name: "recipes", Least: member.Reader}, func(_ context.Context, s *link.Stream) error {
				_, err := s.Write([]byte("\x07garbage"))
				return err
			})
		}
	})
}

func TestABrokenRefreshResumes(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(100)
	boat, station := f.Join("boat"), f.Stations[0]
	Must(boat.Keep(Patient, Filter{}))
	const records = 4000
	Must(station.Import(Patient, Sightings(100, records), ImportOptions{}))
	sprung := station.Gate.Arm(Trap{Bytes: records * NoiseBytes * 3 / 4, Receiver: boat, Chunks: records / 32 / 3})
	result := boat.MustSync()
	// Resuming takes about 1.55 times the noise, and starting again 1.8.
	if !sprung() || result.ReceivedBytes > records*NoiseBytes*17/10 {
		t.Errorf("cut: %v; %d bytes came for records of at least %d", sprung(), result.ReceivedBytes, records*NoiseBytes)
	}
	f.CutOff(true)
	boat.Answers(Query{}, station, result.Root)
}

func TestARefreshWhoseRecipesNeverGetThroughFetchesLeavesInstead(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(100)
	boat, station := f.Join("boat"), f.Stations[0]
	Must(boat.Keep(Patient, Filter{}))
	Must(station.Import(Patient, Sightings(100, 200), ImportOptions{}))
	station.Core().Node.Handle(link.Method{Name: "recipes", Least: member.Reader}, func(ctx context.Context, s *link.Stream) error {
		_, _ = s.Write([]byte{100, 0}) // the start of a page
		_ = s.Flush()
		time.Sleep(50 * time.Millisecond) // if that doesn't get through first, the boat asks once more
		station.Gate.SetShut(true)
		station.Gate.SetShut(false)
		return nil
	})
	root := boat.MustSync().Root
	f.CutOff(true)
	boat.Answers(Query{}, station, root)
}

func TestABrokenHandOverResumes(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	boat, station := f.Join("boat"), f.Stations[0]
	const runs, runBytes = 10, 200 << 10 // a cut loses the HTTP/2 frame under way, of up to 256 KiB
	for i := range runs {
		boat.MustCommit(Photo(i, runBytes))
		Check(t, boat.Core().DB.Commits.Seal())
	}
	const least = runs * runBytes
	sprung := station.Gate.Arm(Trap{Inward: true, Bytes: least * 3 / 4, Receiver: station, Chunks: runs})
	var result SyncResult
	came := station.Received(func() { result = boat.MustSync() })
	if !sprung() || came > least*3/2 || result.Edits != runs {
		t.Errorf("cut: %v; %d bytes came for edits of at least %d: %+v", sprung(), came, least, result)
	}
	if got := Must(station.Ask(Patient, Query{Root: result.Root})); len(got) != runs {
		t.Errorf("%d records are settled", len(got))
	}
}

func TestOfflineWorkSurvivesRestarts(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	f.Load(1000)
	boat, station := f.Join("boat"), f.Stations[0]
	Must(boat.Keep(Patient, West))
	f.CutOff(true)
	boat.Restart()
	boat.MustCommit(Patch(1, `"count":1`), Remove(2), Put(2000), Put(2019))
	boat.Restart()
	boat.MustCommit(Patch(2000, `"count":2`), Patch(3, `"decimalLongitude":17`))
	boat.Restart()
	if !boat.Has(IDOf(4)) || !boat.Has(IDOf(2019)) || boat.Has(IDOf(2)) {
		t.Error("a record is not as the boat left it")
	}
	cove := Query{Filter: Filter{BBox: "0,0,2,20", Species: []string{"Species 1"}}}
	offline := Must(boat.Ask(Hasty, cove))
	_, queryErr := boat.Ask(Hasty, Query{Filter: East})
	var getErr error
	for n := 19; n < 1000 && getErr == nil; n += 20 { // a kept leaf at the area's edge holds a few of these
		var got Record
		if got, getErr = boat.Get(Hasty, IDOf(n), ""); getErr == nil && !bytes.Equal(got.Doc, Must(station.Get(Patient, IDOf(n), "")).Doc) {
			t.Errorf("offline, a get beyond what is kept gave %s", got.Doc)
		}
	}
	_, syncErr := boat.Sync(Hasty, SyncOptions{})
	for what, err := range map[string]error{"query": queryErr, "get": getErr, "sync": syncErr} {
		if !errors.Is(err, ErrUnreachable) {
			t.Errorf("offline, a %s beyond what is kept: %v", what, err)
		}
	}

	Must(boat.Release(Hasty, &Must(boat.Status(Hasty)).Kept[0]))
	boat.Restart()
	f.CutOff(false)
	result := boat.MustSync()
	cove.Root, cove.Scan = result.Root, true
	if ashore := Must(station.Ask(Patient, cove)); result.Commits != 2 || !slices.Equal(offline, ashore) {
		t.Errorf("%+v: offline the boat saw %d records, which are not the %d ashore", result, len(offline), len(ashore))
	}
}

func TestABoatSyncsByItselfWhenALinkAppears(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	boat := f.Join("boat")
	f.CutOff(true)
	boat.MustServe(ServeOptions{}).MustCommit(Put(1))
	if _, err := boat.Sync(Hasty, SyncOptions{}); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("without a link: %v", err)
	}
	f.CutOff(false)
	Eventually(t, "the boat's commit was settled", func() bool {
		return f.Stations[0].Has(IDOf(1)) && Must(boat.Status(Patient)).Settled
	})
}

// As a split heals, a station's head can follow one coordinator while its own sync is answered by another.
func TestASyncOutlivesAMoveOfTheHeadToAnotherRoot(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	station, caller, other := f.Stations[0], f.Join("boat"), f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	Eventually(t, "the other boat to be in touch", func() bool { return !station.Core().Exchange.Alone() })
	elsewhere := Must(station.Merge(Patient, []string{other.MustCommit(Put(1))}))
	caller.MustCommit(Put(2))

	var move sync.Once
	ctx := WithProgress(Patient, func(p Progress) {
		if p.Stage == "settling" {
			move.Do(func() {
				Check(t, caller.Core().DB.Keeper.Advance(Patient, Must(history.LoadRoot(Patient, station.Core().Store, Must(chunk.ParseHash(elsewhere))))))
			})
		}
	})
	result, err := caller.Sync(ctx, SyncOptions{})
	Check(t, err)
	if got := Must(caller.Ask(Patient, Query{Root: result.Root})); len(got) != 2 || result.Edits != 1 {
		t.Errorf("the root holds %d records, want those of both sides: %+v", len(got), result)
	}
}

func TestAHandOverResumesAtAHolderAfterAnOutage(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 7, 8)
	boat := f.Join("boat")
	roster, self := boat.Core().Rosters.Roster(), boat.Core().Self.ID()
	byID := map[member.ID]*TestPeer{}
	for _, s := range f.Stations {
		byID[s.Core().Self.ID()] = s
	}
	// A writer whose custodians are not the stations that this boat would try first.
	var custodians []member.ID
	for n := 0; n == 0 || slices.Contains(custodians, roster.Rank(self[:])[0]); n++ {
		commit := Must(boat.Commit(Patient, strings.NewReader(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"a","photo":"%x"}}`, Noise(n, (100+n)<<10))),
			CommitOptions{Parent: boat.Core().DB.Empty().Hash.String()}))
		writer := Must(boat.Core().DB.Roots.Resolve(Patient, commit.Root)).Version.Tips[0].Writer
		custodians = roster.Custodians(writer[:])
		// The boat goes by the run with the most edits.
		Must(boat.Commit(Patient, strings.NewReader(strings.Join(Puts(0, 2+n), "\n")), CommitOptions{Parent: commit.Root}))
	}
	first := byID[roster.Rank(self[:])[0]]
	f.CutOff(true)
	first.Gate.SetShut(false)
	sprung := first.Gate.Arm(Trap{Inward: true, Bytes: 50 << 10, Receiver: first, ThenShut: true})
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
				byID[id].Gate.Paused.Lock()
				byID[id].Gate.SetShut(false)
			}
			time.Sleep(200 * time.Millisecond)
		}
		for _, id := range others {
			byID[id].Gate.Paused.Unlock()
		}
		time.Sleep(1200 * time.Millisecond) // until a race that began with custodians alone has widened
		for _, id := range custodians {
			byID[id].Gate.Paused.Unlock()
		}
	}()
	result := boat.SyncWith(first.Addr())
	if !slices.ContainsFunc(custodians, func(id member.ID) bool { return id.String() == result.Peer }) {
		t.Errorf("the call was resumed at %s, and not at one of %v, to whom the upload was being relayed", result.Peer, custodians)
	}
	for id, s := range byID {
		called := slices.ContainsFunc(s.Core().Node.Usage(), func(u link.Usage) bool { return u.Method == "sync" && u.Calls+u.Running > 0 })
		if called && s != first && !slices.Contains(custodians, id) {
			t.Errorf("the boat tried %s, which had none of its upload", id)
		}
	}
}

func TestCallsWithNothingToHandInShareVotesAndStayFresh(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 6)
	writer, station := f.Join("boat"), f.Stations[2]
	var boats []*TestPeer
	for range 8 {
		boats = append(boats, f.Join("reader"))
		boats[len(boats)-1].SyncWith(station.Addr())
	}
	// Every vote goes to every witness.
	votes := func() (n int64) {
		for _, s := range f.Stations {
			for _, u := range s.Core().Node.Usage() {
				if u.Method == "vote" {
					n = max(n, u.Calls)
				}
			}
		}
		return n
	}
	// Each boat calls again at once, so that most calls begin while another's vote is under way.
	const rounds = 4
	before := votes()
	var wg sync.WaitGroup
	for i, boat := range boats {
		wg.Go(func() {
			for n := i * rounds; n < (i+1)*rounds; n++ {
				if i == 0 {
					writer.MustCommit(Put(n))
					writer.SyncWith(f.Stations[1].Addr())
				}
				if result, err := boat.Sync(Patient, SyncOptions{Peer: station.Addr()}); err != nil || !result.Fresh || i == 0 && !boat.Has(IDOf(n)) {
					t.Errorf("call %d: fresh: %v; error: %v", n, result.Fresh, err)
				}
			}
		})
	}
	wg.Wait()
	if n := votes() - before - rounds; n <= 0 || n >= int64(len(boats)*rounds) {
		t.Errorf("%d calls took %d votes", len(boats)*rounds, n)
	}
}

// voyage makes commits that each edit what the one before wrote, in runs of their own. It swaps with another boat after each.
func voyage(days int, boat, other *TestPeer) {
	boat.MustCommit(Put(0))
	for day := range days {
		boat.MustCommit(Put(day+1), Patch(0, fmt.Sprintf(`"day":%d`, day)))
		boat.SyncWith(other.Addr())
		other.MustCommit(Patch(day+1, `"seen":true`))
		boat.SyncWith(other.Addr())
	}
}

func TestCommitsGoAshoreInAsManyCallsAsItTakes(t *testing.T) {
	t.Parallel()
	for _, noWait := range []bool{false, true} {
		f := NewFleet(t, 2, 5)
		boat, other := f.Join("boat"), f.Join("boat").MustServe(ServeOptions{ManualSync: true})
		boat.Core().Boat.InstalmentBytes = 1 // each run is a call, or a message of a swap
		voyage(3, boat, other)
		want := Must(boat.Ask(Patient, Query{}))

		result := Must(boat.Sync(Patient, SyncOptions{NoWait: noWait}))
		if !result.HandedOver || result.Settled == noWait || result.Commits != 7 || result.Conflicts != 0 {
			t.Fatalf("with no-wait %v the sync gave %+v", noWait, result)
		}
		Check(t, boat.Close())
		Eventually(t, "all the commits settled", func() bool {
			got, _ := f.Stations[1].Ask(Patient, Query{})
			return fmt.Sprint(got) == fmt.Sprint(want)
		})
	}
}

func TestARevokedMembersCommitsSettleIfThoseOfALaterCallBuildOnThem(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat, other := f.Join("boat"), f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	boat.Core().Boat.InstalmentBytes = 1
	voyage(2, boat, other) // nothing builds on the other's last commit
	Check(t, f.Stations[0].Revoke(Patient, other.Core().Self.ID().Hex()))

	root := boat.MustSync().Root
	if status := Must(boat.Status(Patient)); status.Root != root || status.Pending != 0 {
		t.Fatalf("the boat's head is not root %s: %+v", root, status)
	}
	boat.Answers(Query{}, f.Stations[0], root)
	seen := Must(boat.Ask(Patient, Query{Filter: Filter{Where: []string{"seen=true"}}}))
	if len(seen) != 1 || !boat.Has(IDOf(2)) {
		t.Fatalf("the revoked boat's edits that settled are %q", seen)
	}
}

func TestAStationShowsWhatItHasJustSettledForABoat(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	slow := f.Stations[0].Options()
	slow = OnDisk(slow, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if o.Kind == errorfs.OpFileSync || o.Kind == errorfs.OpFileSyncData {
			time.Sleep(30 * time.Millisecond)
		}
		return nil
	})))
	f.Stations[0].Reopen(slow)
	boat, missed := f.Join("boat"), 0
	for i := range 10 {
		id := fmt.Sprint("haul-", i)
		boat.MustCommit(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q}}`, id))
		boat.MustSync()
		if !f.Stations[0].Has(id) {
			missed++
		}
	}
	if missed > 0 {
		t.Errorf("the station lacked %d records that it had settled", missed)
	}
}

func TestAStationShowsWhatItHasJustSettledHoweverSlowItsDisk(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	var delay atomic.Int64
	slow := f.Stations[0].Options()
	slow = OnDisk(slow, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if o.Kind == errorfs.OpFileSync || o.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Duration(delay.Load()))
		}
		return nil
	})))
	f.Stations[0].Reopen(slow)
	boat := f.Join("boat")
	boat.MustCommit(`{"op":"put","doc":{"occurrenceID":"haul"}}`)
	delay.Store(int64(1200 * time.Millisecond))
	defer delay.Store(0)
	if boat.MustSync(); !f.Stations[0].Has("haul") {
		t.Error("the station lacked a record that it had settled")
	}
}

func TestAWriterWithSettledAndPendingCommitsIsListedOnce(t *testing.T) {
	t.Parallel()
	boat := NewFleet(t, 1, 4).Join("boat")
	boat.MustCommit(Put(1))
	boat.MustSync()
	latest := boat.MustCommit(Put(2))
	if tips := Must(boat.Writers(Patient, latest)); len(tips) != 1 || tips[0].Root != latest {
		t.Errorf("the one writer, which has not forked, has %d latest commits: %v", len(tips), tips)
	}
}
