package tidewater

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// syncHolding makes two runs of commits and syncs, but holds the second back until meanwhile has returned.
func (p *testPeer) syncHolding(o SyncOptions, meanwhile func()) SyncResult {
	p.t.Helper()
	p.commit(photo(90000, 200<<10)) // too large to wait in a buffer
	check(p.t, p.db.Seal())
	p.commit(put(20*prefetchRecords + 17))
	var once sync.Once
	result, err := p.Sync(WithProgress(patient, func(progress Progress) {
		if progress.Stage == "handing over" && progress.Done > 0 {
			once.Do(meanwhile)
		}
	}), o)
	check(p.t, err)
	return result
}

// awaitDownload returns a function that waits until so many bytes have reached p, counting from now.
func (p *testPeer) awaitDownload(bytes int64) func() {
	_, before := p.node.Traffic()
	return func() {
		eventually(p.t, "the query's data came during the upload", func() bool { _, now := p.node.Traffic(); return now-before >= bytes })
	}
}

// answersOffline checks that p answers a filter at a root with no station in reach, as a station's scan does.
func (f *fleet) answersOffline(p *testPeer, filter Filter, root string) {
	f.t.Helper()
	want := must(f.stations[0].ask(patient, Query{Filter: filter, Root: root, Scan: true}))
	f.cutOff(true)
	defer f.cutOff(false)
	got, err := p.ask(hasty, Query{Filter: filter, Root: root})
	if check(f.t, err); len(want) == 0 || !slices.Equal(got, want) {
		f.t.Fatalf("offline, %+v gave %d records, which are not the %d ashore", filter, len(got), len(want))
	}
}

const (
	prefetchRecords = 8000
	eastBytes       = prefetchRecords / 4 * noiseBytes // at least
)

func TestASyncFetchesTheNextQueryDuringItsUploadAndThenOnlyTheChanges(t *testing.T) {
	t.Parallel()
	for name, filter := range map[string]Filter{"one index": east, "a choice of indexes": {BBox: east.BBox, From: "1900"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 4, 8)
			boat := f.join("boat") // so its own root has none of the data
			f.load(prefetchRecords)
			f.awaitCopies()
			other, cold := f.join("boat"), f.join("boat")
			coldBytes := cold.received(func() { must(cold.ask(patient, Query{Filter: filter})) })
			edits := []string{patch(15, `"decimalLongitude":1`), patch(1, `"decimalLongitude":16`), remove(17)}
			for n := 20; n < prefetchRecords; n += 13 { // a few in nearly every leaf
				edits = append(edits, patch(n, `"count":2`))
			}
			other.commit(edits...)
			downloaded := boat.awaitDownload(eastBytes)
			result := boat.syncHolding(SyncOptions{Filter: &filter}, func() { downloaded(); other.sync() })
			if !result.Settled || !result.Fresh || !result.HandedOver || result.PrefetchError != "" || result.ReceivedBytes > coldBytes*3/2 {
				t.Errorf("%+v, where a cold query takes %d bytes", result, coldBytes)
			}
			f.answersOffline(boat, filter, result.Root)
			if boat.has(idOf(17)) {
				t.Error("the root lacks what the other boat changed during the upload")
			}
			if kept := must(boat.Status(patient)).Kept; len(kept) > 0 {
				t.Errorf("the boat keeps %+v", kept)
			}
		})
	}
}

func TestASyncDoesNotFetchWhatIsKeptAgain(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 8)
	f.load(prefetchRecords)
	boat, other := f.join("boat"), f.join("boat")
	must(boat.Keep(patient, east))
	var edits []string
	for n := 15; n < prefetchRecords; n += 20 * 3 {
		edits = append(edits, patch(n, `"count":2`))
	}
	other.commit(edits...)
	other.sync()
	narrower := Filter{BBox: east.BBox, From: "1960", To: "1972"} // a cold query would read the index of times
	result := must(boat.Sync(patient, SyncOptions{Filter: &narrower}))
	if result.ReceivedBytes > eastBytes/2 {
		t.Errorf("%d bytes came for a few changes to an area of at least %d", result.ReceivedBytes, eastBytes)
	}
	f.answersOffline(boat, narrower, result.Root)
}

func TestAPrefetchOutlivesACutLink(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 8)
	f.load(prefetchRecords)
	boat := f.join("boat")
	sprung := f.stations[0].gate.arm(trap{bytes: eastBytes / 2, receiver: boat})
	result := boat.syncHolding(SyncOptions{Filter: &east}, func() { eventually(t, "the link was cut", sprung) })
	if !result.Settled || result.PrefetchError != "" {
		t.Errorf("%+v", result)
	}
	f.answersOffline(boat, east, result.Root)
}

func TestAFailedPrefetchDoesNotFailTheSync(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 8)
	f.load(1000)
	boat, station := f.join("boat"), f.stations[0]
	for _, name := range []string{"deliver", "parcel", "walk"} {
		station.node.Handle(link.Method{Name: name, Least: member.Reader}, func(_ context.Context, s *link.Stream) error {
			_, err := s.Write([]byte("\x07garbage"))
			return err
		})
	}
	boat.commit(put(2017))
	result := must(boat.Sync(patient, SyncOptions{Filter: &east}))
	if !result.Settled || !result.Fresh || result.PrefetchError == "" || !station.has(idOf(2017)) {
		t.Errorf("%+v", result)
	}
	if got, err := boat.ask(hasty, Query{Filter: east}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("a query of what never came gave %d records and %v", len(got), err)
	}
}

func TestASyncThatDoesNotWaitLeavesItsCommitsToSettle(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 8)
	f.load(1000)
	f.awaitCopies()
	boat := f.join("boat")
	pending := boat.commit(puts(1000, 1400)...)
	if _, err := boat.Sync(patient, SyncOptions{Filter: &Filter{BBox: "north"}}); !errors.Is(err, ErrBadInput) {
		t.Fatalf("with a bad filter: %v", err)
	}
	result := must(boat.Sync(patient, SyncOptions{Peer: f.stations[2].addr(), NoWait: true, Filter: &east}))
	if !result.HandedOver || result.Settled || result.Fresh || result.Root != pending || result.Edits != 400 || must(boat.Status(patient)).Pending != 1 {
		t.Errorf("%+v, on the head %s", result, pending)
	}
	// Neither the boat nor the station that took the commits is needed any more.
	check(t, f.stations[2].Close())
	check(t, boat.Close())
	eventually(t, "the commits were settled", func() bool { return f.stations[0].has(idOf(1399)) })

	boat.adopt(Open(boat.dir, boat.options()))
	want := must(f.stations[0].ask(patient, Query{Filter: east}))
	f.cutOff(true)
	if got := must(boat.ask(hasty, Query{Filter: east})); !slices.Equal(got, want) {
		t.Errorf("at sea, the boat sees %d records, which are not the %d ashore", len(got), len(want))
	}
	f.cutOff(false)
	if result := boat.sync(); !result.Settled || must(boat.Status(patient)).Pending != 0 {
		t.Errorf("the next sync: %+v", result)
	}
}

func TestASyncThatDoesNotWaitStillHearsOfARefusal(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 8)
	revoked, carrier := f.join("boat").serve(ServeOptions{ManualSync: true}), f.join("boat")
	revoked.commit(put(1))
	carrier.syncWith(revoked.addr())
	check(t, f.stations[0].Revoke(patient, revoked.self.ID().String()))
	if result := must(carrier.Sync(patient, SyncOptions{NoWait: true})); !result.Settled || carrier.has(idOf(1)) {
		t.Errorf("commits that were refused count as handed over: %+v", result)
	}
}
