package ask_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	. "tidewater"
	. "tidewater/test/harness"
)

// fleetWithAStray has a classification that lacks the genus Pollachius, which one record puts among the Gadidae.
func fleetWithAStray(t *testing.T) *Fleet {
	f := NewFleet(t, 1, 4)
	f.Load(500)
	var genera []string
	for i := range 3000 {
		genera = append(genera, fmt.Sprintf("%d|3||Lot%c%c%ca", 10+i, 'a'+i%26, 'a'+i/26%26, 'a'+i/676))
	}
	Must(f.Stations[0].ImportTaxa(Patient, taxaOf(gadiformes(append(genera, "5|2||Gadus", "6|5||Gadus morhua")...)...), TaxaOptions{}))
	f.Stations[0].MustCommit(putOf("cod", bareCod), putOf("placed", `"scientificName":"Pollachius virens","family":"Gadidae"`),
		putOf("stray", `"scientificName":"Pollachius virens"`))
	f.Stations[0].MustSync()
	return f
}

// outage holds up the station for longer than a boat waits for a sign of life. What follows must hold however long it is.
func outage(t *testing.T, f *Fleet) {
	gate := f.Stations[0].Gate
	gate.Paused.Lock()
	time.AfterFunc(7*time.Second, gate.Paused.Unlock)
}

func TestChecks_outlastAnOutage(t *testing.T) {
	t.Parallel()
	f := fleetWithAStray(t)
	gadidae := ofTaxon("Gadidae")
	commands := map[string]func(*TestPeer) error{
		"query": func(p *TestPeer) error { _, err := p.Ask(Patient, Query{Filter: gadidae}); return err },
		"map":   func(p *TestPeer) error { _, err := p.Overview(Patient, OverviewQuery{Filter: gadidae}); return err },
		"keep":  func(p *TestPeer) error { _, err := p.Keep(Patient, gadidae); return err },
		"delete": func(p *TestPeer) error {
			_, err := p.Delete(Patient, Selection{Filter: gadidae})
			return err
		},
	}
	boats, ended := map[string]*TestPeer{}, make(chan struct{})
	for name := range commands {
		boats[name] = f.Join("boat")
		boats[name].MustSync()
	}
	outage(t, f)
	for name, run := range commands {
		go func() {
			defer func() { ended <- struct{}{} }()
			if err := run(boats[name]); !errors.Is(err, ErrBadInput) || !strings.Contains(err.Error(), "Pollachius") {
				t.Errorf("%s ends with %v", name, err)
			}
		}()
	}
	for range commands {
		<-ended
	}
}

func TestChecks_areMadeAtOtherRootsBesideAKeptTaxon(t *testing.T) {
	t.Parallel()
	f := fleetWithAStray(t)
	old := Must(f.Stations[0].Tag(Patient, "paper", ""))
	f.Stations[0].MustCommit(Puts(1000, 1500)...)
	Must(f.Stations[0].ImportTaxa(Patient, taxaOf(gadiformes("5|2||Gadus", "7|2||Pollachius")...), TaxaOptions{}))
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	Must(boat.Keep(Patient, ofTaxon("Gadus")))
	Must(boat.Query(Patient, Query{Filter: Filter{IDFrom: "cod", IDTo: "coe"}, Root: old}, io.Discard))
	if _, err := boat.Ask(Patient, inTaxon("Gadidae", old)); !errors.Is(err, ErrBadInput) {
		t.Errorf("the search ends with %v", err)
	}
}

func TestUnclassifiedSpecies_isToldOnABoatInPort(t *testing.T) {
	t.Parallel()
	f := fleetWithAStray(t)
	for name, want := range map[string]bool{"Gadus morhua": false, "Gadus morrhua": true} {
		boat := f.Join("boat")
		if r := Must(boat.Query(Patient, Query{Filter: ofTaxon(name), Count: true}, io.Discard)); r.Unclassified != want {
			t.Errorf("%s is unclassified: %v", name, r.Unclassified)
		}
	}
}

func TestSplits_thatCannotBeCountedAtSeaAreToldOf(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(2000)
	f.Stations[0].MustCommit(putOf("a", `"eventID":"h1","parentEventID":"s1"`), putOf("z", `"eventID":"h1","parentEventID":"s2"`))
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	Must(boat.Keep(Patient, Filter{IDTo: "b"}))
	f.CutOff(true)
	if r := Must(boat.Query(Hasty, Query{Filter: Filter{IDTo: "b"}, Splits: true}, io.Discard)); unjudgedOf(r.Unjudged) != "split_event 0 []" {
		t.Errorf("the answer says %+v", r.Unjudged)
	}
}

func TestAsk_saysSoIfItCouldNotCountAtSea(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(2000)
	boat := f.Join("boat")
	boat.MustSync()
	var puts strings.Builder
	for i := range 30 {
		fmt.Fprintf(&puts, `{"op":"put","doc":{"occurrenceID":%q}}`+"\n", IDOf(60*i))
	}
	f.CutOff(true)
	r := Must(boat.Commit(Hasty, strings.NewReader(puts.String()), CommitOptions{Ask: true}))
	if unjudgedOf(r.Unjudged) != "unchecked 0 []" {
		t.Errorf("the commit says %+v", r.Unjudged)
	}
}

func TestChecks_leaveASearchAtSeaToItsNeighbour(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(2000)
	f.Stations[0].MustCommit(putOf(IDOf(1000)+"x", `"eventID":"h1"`))
	f.Stations[0].MustSync()
	keeper, boat := f.Join("boat"), f.Join("boat")
	Must(keeper.Keep(Patient, West))
	keeper.MustServe(ServeOptions{})
	boat.MustSync()
	f.CutOff(true)
	boat.SyncWith(keeper.Addr())
	r := Must(boat.Query(Patient, Query{Filter: Filter{BBox: West.BBox, Event: "h1"}}, io.Discard))
	if r.Records != 1 || unjudgedOf(r.Unjudged) != "split_event 0 []" {
		t.Errorf("the answer is %+v", r)
	}
}
