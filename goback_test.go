package tidewater

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/test/knownbug"
)

// Sightings that are made between two backups.
const settledSince, importedSince = 5000, 6000

// restoredInTurn returns four stopped stations, restored from backups. The last backup has a later head than the others,
// with an import of its own, and lacks one of that head's commits and some of its segments. The boat has made that commit.
func restoredInTurn(t *testing.T) (f *fleet, s []*testPeer, boat *testPeer) {
	f, s = witnesses(t, 4)
	f.load(2000)
	f.awaitAllCopies()
	var restores []func()
	for _, p := range s[:3] {
		stop(p)
		restores = append(restores, p.backUp())
		start(p)
		f.awaitAllCopies()
	}
	last := s[3]
	for tries := 0; ; tries++ { // each boat's commits have a chance of one in four
		boat = f.join("boat")
		boat.commit(puts(settledSince, settledSince+500)...)
		tip := boat.db.Head().Tips[0]
		if !last.workingStation().Custody().InCustody(tip.Writer[:]) {
			break
		} else if check(t, boat.Close()); tries == 200 {
			t.Fatal("the last station has custody of every writer's commits")
		}
	}
	tip := boat.db.Head().Tips[0]
	boat.syncWith(s[0].addr())
	f.awaitAllCopies()
	must(last.Import(patient, sightings(importedSince, importedSince+1), ImportOptions{}))
	last.sync()
	f.awaitAllCopies()
	eventually(t, "the last station had no copy of the boat's commit", func() bool {
		last.collect()
		return len(must(history.RunIndex{Store: last.store}.Runs(history.StretchTo(0, tip)))) == 0
	})
	stop(last)
	for _, restore := range append(restores, last.backUp()) {
		restore()
	}
	reboot(s...)
	return f, s, boat
}

// goBack does that to a stopped station.
func (p *testPeer) goBack(root string, dropPending bool) (GoBackResult, error) {
	p.adopt(Open(p.dir, p.options()))
	defer stop(p)
	return p.GoBack(patient, root, dropPending)
}

func TestStationsThatWereBackedUpInTurnGoBackToAWholeRoot(t *testing.T) {
	t.Parallel()
	f, s, boat := restoredInTurn(t)
	for i, p := range s {
		if result := must(p.goBack(f.loaded[:12], false)); (result.Forgotten > 0) != (i == 3) {
			t.Errorf("station %d: %+v", i, result)
		}
	}
	start(s...)
	f.awaitAllCopies()
	if root := s[3].sync().Root; root != f.loaded || len(s[3].all("")) != 2000 {
		t.Fatalf("the head is %s, and should be %s", root, f.loaded)
	}

	// The station must not take its import for done, nor go on with that writer.
	must(s[3].Import(patient, sightings(importedSince, importedSince+1), ImportOptions{}))
	if s[3].sync(); !s[3].has(idOf(importedSince)) {
		t.Error("an import that was given up was left out when it was repeated")
	}
	boat.serve(ServeOptions{ManualSync: true}).sync()
	if root := s[1].sync().Root; len(s[1].all(root)) != 2501 || !s[1].isRight(root) {
		t.Error("the commit of a boat that came back has not settled again")
	}
	f.awaitAllCopies()
}

func TestGoingBackKeepsTheImportsThatItsRootHolds(t *testing.T) {
	t.Parallel()
	importSome := func(p *testPeer, from, to int) { must(p.Import(patient, sightings(from, to), ImportOptions{})) }
	for name, since := range map[string]func(office, boat *testPeer){
		"another's commit": func(_, boat *testPeer) { boat.settleFresh(9) },
		"an import":        func(office, _ *testPeer) { importSome(office, 9, 10) },
		"an import that wrote nothing": func(office, boat *testPeer) {
			boat.settleFresh(9)
			office.sync()
			importSome(office, 9, 10)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, s := witnesses(t, 1)
			office, boat := s[0], f.join("boat")
			importSome(office, 0, 2)
			importSome(office, 2, 4)
			office.commit(patch(0, `"count":77`), remove(1))
			office.sync()
			boat.sync()
			boat.commit(patch(2, `"count":78`))
			boat.sync()
			root := office.sync().Root
			since(office, boat)
			office.sync()
			stop(office)
			must(office.goBack(root, false))
			start(office)
			office.sync()
			if _, err := office.Import(patient, sightings(0, 4), ImportOptions{}); err != nil || office.sync().Root != root {
				t.Errorf("the same rows were not left out: %v", err)
			}
			if importSome(office, 9, 10); !office.has(idOf(9)) {
				t.Error("a row that was given up was left out")
			}
		})
	}
}

// backFromAnImport returns an only station that has gone back to before an import of sighting 9, and a boat.
func backFromAnImport(t *testing.T, before func(office *testPeer)) (office, boat *testPeer) {
	f, s := witnesses(t, 1)
	office, boat = s[0], f.join("boat")
	before(office)
	root := office.sync().Root
	must(office.Import(patient, sightings(9, 10), ImportOptions{}))
	office.sync()
	stop(office)
	must(office.goBack(root, false))
	start(office)
	office.sync()
	return office, boat
}

func TestGoingBackKeepsWhichFileARowCameFrom(t *testing.T) {
	t.Parallel()
	importRow := func(p *testPeer, version, name string) error {
		row := MadePrefix + `"occurrenceID":"c:1","scientificName":"` + name + `"}`
		_, err := p.Import(patient, strings.NewReader(row), ImportOptions{NamedAfter: FileName{Version: version}})
		return err
	}
	office, _ := backFromAnImport(t, func(office *testPeer) {
		for _, name := range []string{"Gadus", "Gadus morua", "Gadus morhua"} {
			must(0, importRow(office, "V01", name))
		}
	})
	if err := importRow(office, "", "Solea solea"); !errors.Is(err, ErrBadInput) {
		t.Errorf("another table was not refused: %v", err)
	}
	if err := importRow(office, "V01", "Gadus ogac"); err != nil {
		t.Errorf("the file's own correction: %v", err)
	}
}

func TestAnImportThatWasGivenUpIsRefusedOverAnothersRecord(t *testing.T) {
	t.Parallel()
	office, boat := backFromAnImport(t, func(office *testPeer) { office.settleFresh(1) })
	boat.sync()
	must(boat.Import(patient, strings.NewReader(`{"sex":"male",`+sighting(9)[1:]), ImportOptions{}))
	boat.sync()
	office.sync()
	if _, err := office.Import(patient, sightings(9, 10), ImportOptions{}); err == nil || !strings.Contains(err.Error(), "another member has written") {
		t.Errorf("the import was not refused: %v", err)
	}
}

func TestKnownBugAnImportThatWasGivenUpIsRefusedOverAnEarlierPut(t *testing.T) {
	knownbug.Expect(t, "has been replaced", func(t *testing.T) {
		office, _ := backFromAnImport(t, func(office *testPeer) {
			office.commit(`{"op":"put","doc":{"occurrenceID":"` + idOf(9) + `","sex":"male"}}`)
		})
		if _, err := office.Import(patient, sightings(9, 10), ImportOptions{}); err != nil {
			t.Error(err)
		}
	})
}

func TestAReaderIsToldOfARootThatTheStationsWentBackFrom(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 2)
	f.load(10)
	reader := f.join("reader")
	s[0].settleFresh(settledSince)
	f.awaitAllCopies()
	reader.sync()
	stop(s...)
	for _, p := range s {
		must(p.goBack(f.loaded, false))
	}
	start(s...)
	f.awaitAllCopies()
	reader.isToldWithoutATimeout()
}

func TestASyncWithoutATimeoutIsToldThatItsRootIsLost(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 3)
	reader := f.join("reader")
	restoreAll := f.backUpAll()
	s[0].settleFresh(1)
	reader.sync()
	restoreAll()
	reader.isToldWithoutATimeout()
}

func TestAnAutomaticSyncFindsThatALostRootIsBack(t *testing.T) {
	t.Parallel()
	f, _ := witnesses(t, 1)
	reader := f.join("reader")
	f.stations[0].settleFresh(1)
	reader.sync()
	check(t, reader.db.NoteLostBase([]history.Stretch{{From: 1, To: 1}}))
	if !must(reader.Status(patient)).BaseLost {
		t.Fatal("set-up: the root is not noted as lost")
	}
	if must(reader.Peer.sync(patient, SyncOptions{}, true)); must(reader.Status(patient)).BaseLost {
		t.Error("the root still counts as lost")
	}
}

func (p *testPeer) isToldWithoutATimeout() {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second) // which the call doesn't see as one
	defer cancel()
	if _, err := p.Sync(ctx, SyncOptions{}); err == nil || !strings.Contains(err.Error(), "join in a new folder") || !must(p.Status(patient)).BaseLost {
		p.t.Fatalf("the sync ended with: %v", err)
	}
}

func TestAStationThatGoesBackAloneGetsTheLaterRootsAgain(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 3)
	f.load(10)
	f.awaitAllCopies()
	s[0].settleFresh(settledSince)
	f.awaitAllCopies()
	stop(s[0])
	must(s[0].goBack(f.loaded, false))
	start(s[0])
	if !s[0].has(idOf(settledSince)) {
		t.Error("a station answers from the root that it alone went back to")
	}
	f.awaitAllCopies()
}

func TestGoingBackRefusesWhatItCannotDoSafely(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 1)
	f.load(10)
	p, boat := s[0], f.join("boat")
	p.settleFresh(settledSince)
	pending := p.commit(put(importedSince))
	refusals := []error{second(p.GoBack(patient, f.loaded, true)), second(boat.GoBack(patient, f.loaded, true))}
	stop(p)
	refusals = append(refusals, second(p.goBack(f.loaded, false)), second(p.goBack(pending, true)), second(p.goBack("0123456789ab", true)), second(p.goBack("", true)))
	if i := slices.IndexFunc(refusals, func(err error) bool { return !errors.Is(err, ErrBadInput) }); i >= 0 {
		t.Fatalf("attempt %d: %v", i, refusals[i])
	}
	if start(p); len(p.all("")) != 12 {
		t.Fatal("a refusal has changed the head")
	}
	stop(p)
	must(p.goBack(f.loaded, true))
	if start(p); p.sync().Root != f.loaded {
		t.Error("the station has not gone back")
	}
}

func second[T any](_ T, err error) error { return err }

func TestKnownBugBackupsThatWereTakenInTurnHaveAHeadThatCannotBeRead(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the restored head can't be read", func(t *testing.T) {
		_, s, _ := restoredInTurn(t)
		start(s...)
		awaitCaughtUp(s...)
		if _, err := s[3].Query(aWhile, Query{}, io.Discard); err != nil {
			t.Fatalf("the restored head can't be read: %v", err)
		}
	})
}

func TestGoingBackPastARevertTakesNoFileForTheOneThatARowCameFrom(t *testing.T) {
	t.Parallel()
	_, s := witnesses(t, 1)
	office := s[0]
	importRow := func(version, name string, corrects bool) (ImportResult, error) {
		row := MadePrefix + `"occurrenceID":"c:1","scientificName":"` + name + `"}`
		return office.Import(patient, strings.NewReader(row), ImportOptions{NamedAfter: FileName{Version: version}, Corrects: corrects})
	}
	first := must(importRow("V01", "Gadus morhua", false)).Root
	root := office.sync().Root
	must(office.Revert(patient, RevertOptions{Root: first, Anyway: true}))
	must(importRow("V02", "Solea solea", false))
	office.sync()
	stop(office)
	must(office.goBack(root, false))
	start(office)
	office.sync()
	if _, err := importRow("V02", "Solea solea", false); !errors.Is(err, ErrBadInput) {
		t.Errorf("another table was not refused: %v", err)
	}
	must(importRow("V01", "Gadus morhua", false))
	must(importRow("V01", "Gadus ogac", true))
}

// backPast returns an only station that has imported V01 of a table, done more, and gone back to before that.
func backPast(t *testing.T, more func(office *testPeer, importRow func(id, version string, o ImportOptions) (ImportResult, error))) func(id, version string) error {
	_, s := witnesses(t, 1)
	office := s[0]
	importRow := func(id, version string, o ImportOptions) (ImportResult, error) {
		o.NamedAfter.Version = version
		return office.Import(patient, strings.NewReader(MadePrefix+`"occurrenceID":"`+id+`","voyage":"`+version+`"}`), o)
	}
	must(importRow("c:1", "V01", ImportOptions{}))
	root := office.sync().Root
	more(office, importRow)
	office.sync()
	stop(office)
	must(office.goBack(root, false))
	start(office)
	office.sync()
	return func(id, version string) error { _, err := importRow(id, version, ImportOptions{}); return err }
}

func TestKnownBugGoingBackPastAReplaceLetsThatTableReplaceAgain(t *testing.T) {
	knownbug.Expect(t, "was not refused", func(t *testing.T) {
		again := backPast(t, func(_ *testPeer, importRow func(string, string, ImportOptions) (ImportResult, error)) {
			must(importRow("c:1", "V02", ImportOptions{Replace: true}))
		})
		if err := again("c:1", "V02"); !errors.Is(err, ErrBadInput) {
			t.Errorf("another table was not refused: %v", err)
		}
	})
}

func TestKnownBugGoingBackPastARevertRefusesAFileOfWhichNothingIsLeft(t *testing.T) {
	knownbug.Expect(t, "may be from another file", func(t *testing.T) {
		again := backPast(t, func(office *testPeer, importRow func(string, string, ImportOptions) (ImportResult, error)) {
			must(importRow("d:1", "V01", ImportOptions{}))
			must(office.Revert(patient, RevertOptions{Root: must(importRow("e:1", "V01", ImportOptions{})).Root, Anyway: true}))
		})
		if err := again("d:1", "V01"); err != nil {
			t.Error(err)
		}
	})
}
