package ask_test

import (
	"context"
	"errors"
	"io"
	"testing"

	. "tidewater"
	"tidewater/internal/front/dwc"
	. "tidewater/test/harness"
)

func TestRules_sayThatTheyAreStale(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat := f.Join("boat")
	boat.MustSync()
	if Must(boat.Rules(Patient)).Stale == nil || Must(f.Stations[0].Rules(Patient)).Stale != nil {
		t.Error("the boat's rules should be stale, and the station's not")
	}
}

func TestRules_waitForAStationToCatchUp(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 4)
	Must(f.Stations[0].SetRules(Patient, "required: [eventDate]\n"))
	f.Stations[0].MustSync()
	f.AwaitAllCopies()
	Stop(f.Stations...)
	emptied := f.Stations[2]
	emptied.Wipe()
	Start(emptied)
	if set, err := emptied.Rules(Hasty); !errors.Is(err, ErrUnreachable) {
		t.Errorf("it gives %+v, and ends with %v", set, err)
	}
}

// wakesOnQuery syncs when it is first searched, as an idle boat does.
type wakesOnQuery struct {
	DB
	boat *TestPeer
}

func (w wakesOnQuery) Query(ctx context.Context, q Query, out io.Writer) (QueryResult, error) {
	w.boat.MustSync()
	return w.DB.Query(ctx, q, out)
}

func TestFlaws_goByRulesThatAreAsNewAsTheRecords(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat := f.Join("boat")
	Must(f.Stations[0].SetRules(Patient, "required: [eventDate]\n"))
	f.Stations[0].MustCommit(putOf("undated", bareCod))
	f.Stations[0].MustSync()
	var found string
	Must(dwc.EachFlaw(Patient, wakesOnQuery{boat.Peer, boat}, Filter{}, "", func(f dwc.Flaw) error { found += f.ID + " " + f.Field; return nil }))
	if found != "undated eventDate" {
		t.Errorf("the flaws are %q", found)
	}
}

type cancelsOnWrite context.CancelFunc

func (cancel cancelsOnWrite) Write(p []byte) (int, error) { cancel(); return len(p), nil }

func TestPending_failsOnceItIsCancelled(t *testing.T) {
	t.Parallel()
	boat := NewFleet(t, 1, 4).Join("boat")
	boat.MustCommit(Puts(0, 3000)...)
	ctx, cancel := context.WithCancel(Patient)
	defer cancel()
	if err := boat.Pending(ctx, Filter{}, cancelsOnWrite(cancel)); !errors.Is(err, context.Canceled) {
		t.Errorf("it ends with %v", err)
	}
}

func TestMeasure_hasThePendingRecords(t *testing.T) {
	t.Parallel()
	boat := NewFleet(t, 1, 4).Join("boat")
	boat.MustCommit(putOf("a", bareCod), putOf("b", bareCod), seen("c", "Molva molva", 1))
	if size := Must(boat.Measure(Patient, Filter{Species: []string{"Gadus morhua"}})); size.Records != 2 {
		t.Errorf("the search reads up to %d records, want 2", size.Records)
	}
}

func TestMeasure_saysThatTheHeadWasCollected(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(2000)
	boat := f.Join("boat")
	old := boat.MustSync().Root
	f.Stations[0].Rewrite(2000, 1)
	f.Stations[0].MustSync()
	f.Reopen(Options{Retention: Brief})
	f.AwaitCollected(old)
	if _, err := boat.Measure(AWhile, Filter{Species: []string{"Gadus morhua"}}); !errors.Is(err, ErrCollected) {
		t.Errorf("it ends with %v", err)
	}
}

func TestPendingClassification_downloadsNoAtlas(t *testing.T) {
	t.Parallel()
	const records = 12_000
	f := NewFleet(t, 1, 6)
	f.Load(records)
	f.Stations[0].MustCommit(seen("ling", "Molva molva", 1))
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.ImportTaxa(Patient, taxaOf(gadiformes("5|3||Molva")...), TaxaOptions{}))
	count := Query{Filter: ofTaxon("Lotidae"), Count: true}
	if _, err := boat.Query(Patient, count, io.Discard); !errors.Is(err, ErrBadInput) {
		t.Errorf("the count ends with %v", err)
	}
	if size := Must(boat.Measure(Patient, count.Filter)); size.Records <= records || size.Aboard {
		t.Errorf("its size is %+v", size)
	}
	boat.MustSync()
	if n := Must(boat.Query(Patient, count, io.Discard)).Records; n != 1 {
		t.Errorf("after a sync it counts %d", n)
	}
}
