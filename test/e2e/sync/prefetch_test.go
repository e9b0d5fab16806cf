package sync_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	. "tidewater/test/harness"
)

// syncHolding makes two runs of commits and syncs, but holds the second back until meanwhile has returned.
func syncHolding(p *TestPeer, o SyncOptions, meanwhile func()) SyncResult {
	p.T.Helper()
	p.MustCommit(Photo(90000, 200<<10)) // too large to wait in a buffer
	Check(p.T, p.Core().DB.Commits.Seal())
	p.MustCommit(Put(20*prefetchRecords + 17))
	var once sync.Once
	result, err := p.Sync(WithProgress(Patient, func(progress Progress) {
		if progress.Stage == "handing over" && progress.Done > 0 {
			once.Do(meanwhile)
		}
	}), o)
	Check(p.T, err)
	return result
}

// awaitDownload returns a function that waits until so many bytes have reached p, counting from now.
func awaitDownload(p *TestPeer, bytes int64) func() {
	_, before := p.Core().Node.Traffic()
	return func() {
		Eventually(p.T, "the query's data came during the upload", func() bool { _, now := p.Core().Node.Traffic(); return now-before >= bytes })
	}
}

// answersOffline checks that p answers a filter at a root with no station in reach, as a station's scan does.
func answersOffline(f *Fleet, p *TestPeer, filter Filter, root string) {
	f.T.Helper()
	want := Must(f.Stations[0].Ask(Patient, Query{Filter: filter, Root: root, Scan: true}))
	f.CutOff(true)
	defer f.CutOff(false)
	got, err := p.Ask(Hasty, Query{Filter: filter, Root: root})
	if Check(f.T, err); len(want) == 0 || !slices.Equal(got, want) {
		f.T.Fatalf("offline, %+v gave %d records, which are not the %d ashore", filter, len(got), len(want))
	}
}

const (
	prefetchRecords = 8000
	eastBytes       = prefetchRecords / 4 * NoiseBytes // at least
)

func TestASyncFetchesTheNextQueryDuringItsUploadAndThenOnlyTheChanges(t *testing.T) {
	t.Parallel()
	for name, filter := range map[string]Filter{"one index": East, "a choice of indexes": {BBox: East.BBox, From: "1900"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 4, 8)
			boat := f.Join("boat") // so its own root has none of the data
			f.Load(prefetchRecords)
			f.AwaitCopies()
			other, cold := f.Join("boat"), f.Join("boat")
			coldBytes := cold.Received(func() { Must(cold.Ask(Patient, Query{Filter: filter})) })
			edits := []string{Patch(15, `"decimalLongitude":1`), Patch(1, `"decimalLongitude":16`), Remove(17)}
			for n := 20; n < prefetchRecords; n += 13 { // a few in nearly every leaf
				edits = append(edits, Patch(n, `"count":2`))
			}
			other.MustCommit(edits...)
			downloaded := awaitDownload(boat, eastBytes)
			result := syncHolding(boat, SyncOptions{Filter: &filter}, func() { downloaded(); other.MustSync() })
			if !result.Settled || !result.Fresh || !result.HandedOver || result.ReceivedBytes > coldBytes*3/2 {
				t.Errorf("%+v, where a cold query takes %d bytes", result, coldBytes)
			}
			answersOffline(f, boat, filter, result.Root)
			if boat.Has(IDOf(17)) {
				t.Error("the root lacks what the other boat changed during the upload")
			}
			if kept := Must(boat.Status(Patient)).Kept; len(kept) > 0 {
				t.Errorf("the boat keeps %+v", kept)
			}
		})
	}
}

func TestASyncDoesNotFetchWhatIsKeptAgain(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(prefetchRecords)
	boat, other := f.Join("boat"), f.Join("boat")
	Must(boat.Keep(Patient, East))
	var edits []string
	for n := 15; n < prefetchRecords; n += 20 * 3 {
		edits = append(edits, Patch(n, `"count":2`))
	}
	other.MustCommit(edits...)
	other.MustSync()
	narrower := Filter{BBox: East.BBox, From: "1960", To: "1972"} // a cold query would read the index of times
	result := Must(boat.Sync(Patient, SyncOptions{Filter: &narrower}))
	if result.ReceivedBytes > eastBytes/2 {
		t.Errorf("%d bytes came for a few changes to an area of at least %d", result.ReceivedBytes, eastBytes)
	}
	answersOffline(f, boat, narrower, result.Root)
}

func TestASyncFetchesACachedAreaBesideAKeptOne(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(2000)
	boat := f.Join("boat")
	Must(boat.Keep(Patient, West))
	Must(boat.Ask(Patient, Query{Filter: East}))
	f.Stations[0].MustCommit(Patch(15, `"count":2`))
	f.Stations[0].MustSync()
	answersOffline(f, boat, East, Must(boat.Sync(Patient, SyncOptions{Filter: &East})).Root)
}

func TestFetchedRecordsAreReadByIDAtSea(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(prefetchRecords)
	boat := f.Join("boat")
	Must(boat.Sync(Patient, SyncOptions{Filter: &East}))
	want := Must(f.Stations[0].Get(Patient, IDOf(15), ""))
	f.CutOff(true)
	if got := Must(boat.Get(Hasty, IDOf(15), "")); !slices.Equal(got.Doc, want.Doc) {
		t.Errorf("got %s, want %s", got.Doc, want.Doc)
	}
}

func TestLaterFetchesHideNoFetchedRecord(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(prefetchRecords)
	boat := f.Join("boat")
	Must(boat.Sync(Patient, SyncOptions{Filter: &East}))
	for i := range 8 {
		Must(boat.Sync(Patient, SyncOptions{Filter: &Filter{Species: []string{IDOf(i)}}}))
	}
	f.CutOff(true)
	if _, err := boat.Get(Hasty, IDOf(15), ""); err != nil {
		t.Errorf("a fetched record is not read by id: %v", err)
	}
}

func TestAPrefetchOutlivesACutLink(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(prefetchRecords)
	boat := f.Join("boat")
	sprung := f.Stations[0].Gate.Arm(Trap{Bytes: eastBytes / 2, Receiver: boat})
	result := syncHolding(boat, SyncOptions{Filter: &East}, func() { Eventually(t, "the link was cut", sprung) })
	if !result.Settled {
		t.Errorf("%+v", result)
	}
	answersOffline(f, boat, East, result.Root)
}

func TestASyncWhoseFiltersDataDoesNotComeFailsAndStillSettles(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(1000)
	boat, station := f.Join("boat"), f.Stations[0]
	for _, name := range []string{"deliver", "parcel", "walk"} {
		station.Core().Node.Handle(link.Method{Name: name, Least: member.Reader}, func(_ context.Context, s *link.Stream) error {
			_, err := s.Write([]byte("\x07garbage"))
			return err
		})
	}
	boat.MustCommit(Put(2017))
	_, err := boat.Sync(WithTimeout(Patient, 10*time.Second), SyncOptions{Filter: &East})
	if !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), "filters' data") {
		t.Errorf("the sync ended with: %v", err)
	}
	if status := Must(boat.Status(Patient)); !status.Settled || !station.Has(IDOf(2017)) {
		t.Errorf("%+v", status)
	}
	if got, err := boat.Ask(Hasty, Query{Filter: East}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("a query of what never came gave %d records and %v", len(got), err)
	}
}

func TestASyncThatDoesNotWaitLeavesItsCommitsToSettle(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 8)
	f.Load(1000)
	f.AwaitCopies()
	boat := f.Join("boat")
	pending := boat.MustCommit(Puts(1000, 1400)...)
	if _, err := boat.Sync(Patient, SyncOptions{Filter: &Filter{BBox: "north"}}); !errors.Is(err, ErrBadInput) {
		t.Fatalf("with a bad filter: %v", err)
	}
	result := Must(boat.Sync(Patient, SyncOptions{Peer: f.Stations[2].Addr(), NoWait: true, Filter: &East}))
	if !result.HandedOver || result.Settled || result.Fresh || result.Root != pending || result.Edits != 400 || Must(boat.Status(Patient)).Pending != 1 {
		t.Errorf("%+v, on the head %s", result, pending)
	}
	// Neither the boat nor the station that took the commits is needed any more.
	Check(t, f.Stations[2].Close())
	Check(t, boat.Close())
	Eventually(t, "the commits were settled", func() bool { return f.Stations[0].Has(IDOf(1399)) })

	boat.Adopt(Open(boat.Dir, boat.Options()))
	want := Must(f.Stations[0].Ask(Patient, Query{Filter: East}))
	f.CutOff(true)
	if got := Must(boat.Ask(Hasty, Query{Filter: East})); !slices.Equal(got, want) {
		t.Errorf("at sea, the boat sees %d records, which are not the %d ashore", len(got), len(want))
	}
	f.CutOff(false)
	if result := boat.MustSync(); !result.Settled || Must(boat.Status(Patient)).Pending != 0 {
		t.Errorf("the next sync: %+v", result)
	}
}

func TestASyncThatDoesNotWaitStillHearsOfARefusal(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	revoked, carrier := f.Join("boat").MustServe(ServeOptions{ManualSync: true}), f.Join("boat")
	revoked.MustCommit(Put(1))
	carrier.SyncWith(revoked.Addr())
	Check(t, f.Stations[0].Revoke(Patient, revoked.Core().Self.ID().String()))
	if result := Must(carrier.Sync(Patient, SyncOptions{NoWait: true})); !result.Settled || carrier.Has(IDOf(1)) {
		t.Errorf("commits that were refused count as handed over: %+v", result)
	}
}

func TestASyncSaysThatItsQuerysDataWillNotStayInTheCache(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 10)
	f.Load(prefetchRecords)
	for cache, fits := range map[int64]bool{eastBytes / 2: false, 20 * eastBytes: true} {
		boat := f.Join("boat")
		boat.Reopen(Options{CacheBytes: cache})
		result, err := boat.Sync(Patient, SyncOptions{Filter: &East})
		if boat.MustCollect(); fits && err != nil || !fits && !errors.Is(err, ErrUnreachable) {
			t.Errorf("with a cache of %d bytes, the sync ends with: %v", cache, err)
		} else if fits {
			answersOffline(f, boat, East, result.Root)
		}
	}
}
