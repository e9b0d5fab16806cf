package restore_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/peer"

	. "tidewater"
	"tidewater/internal/model/history"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// Sightings that are made between two backups.
const settledSince, importedSince = 5000, 6000

// restoredInTurn returns four stopped stations, restored from backups. The last backup has a later head than the others,
// with an import of its own, and lacks one of that head's commits and some of its segments. The boat has made that commit.
func restoredInTurn(t *testing.T) (f *Fleet, s []*TestPeer, boat *TestPeer) {
	return restoredInTurnAfter(t, func(*Fleet) {})
}

// restoredInTurnAfter does something before the first backup.
func restoredInTurnAfter(t *testing.T, first func(*Fleet)) (f *Fleet, s []*TestPeer, boat *TestPeer) {
	return restoredInTurnBy(t, first, (*TestPeer).BackUp)
}

// restoredInTurnBy also says how the first backup is taken.
func restoredInTurnBy(t *testing.T, first func(*Fleet), backUp func(*TestPeer) func()) (f *Fleet, s []*TestPeer, boat *TestPeer) {
	f, s = Witnesses(t, 4)
	f.Load(2000)
	f.AwaitAllCopies()
	first(f)
	var restores []func()
	for _, p := range s[:3] {
		Stop(p)
		restores, backUp = append(restores, backUp(p)), (*TestPeer).BackUp
		Start(p)
		f.AwaitAllCopies()
	}
	last := s[3]
	for tries := 0; ; tries++ { // each boat's commits have a chance of one in four
		boat = f.Join("boat")
		boat.MustCommit(Puts(settledSince, settledSince+500)...)
		tip := boat.Core().DB.Head().Tips[0]
		if !last.Core().WorkingStation().Custody().InCustody(tip.Writer[:]) {
			break
		} else if Check(t, boat.Close()); tries == 200 {
			t.Fatal("the last station has custody of every writer's commits")
		}
	}
	tip := boat.Core().DB.Head().Tips[0]
	boat.SyncWith(s[0].Addr())
	f.AwaitAllCopies()
	Must(last.Import(Patient, Sightings(importedSince, importedSince+1), ImportOptions{}))
	last.MustSync()
	f.AwaitAllCopies()
	Eventually(t, "the last station had no copy of the boat's commit", func() bool {
		last.MustCollect()
		return len(Must(history.RunIndex{Store: last.Core().Store}.Runs(history.StretchTo(0, tip)))) == 0
	})
	Stop(last)
	for _, restore := range append(restores, last.BackUp()) {
		restore()
	}
	Reboot(s...)
	return f, s, boat
}

// goBack does that to a stopped station.
func goBack(p *TestPeer, root string, dropPending bool) (GoBackResult, error) {
	p.Adopt(Open(p.Dir, p.Options()))
	defer Stop(p)
	return p.GoBack(Patient, root, dropPending)
}

func TestStationsThatWereBackedUpInTurnGoBackToAWholeRoot(t *testing.T) {
	t.Parallel()
	f, s, boat := restoredInTurn(t)
	for i, p := range s {
		if result := Must(goBack(p, f.Loaded[:12], true)); (result.Forgotten > 0) != (i == 3) {
			t.Errorf("station %d: %+v", i, result)
		}
	}
	Start(s...)
	f.AwaitAllCopies()
	if root := s[3].MustSync().Root; root != f.Loaded || len(s[3].All("")) != 2000 {
		t.Fatalf("the head is %s, and should be %s", root, f.Loaded)
	}

	// The station must not take its import for done, nor go on with that writer.
	Must(s[3].Import(Patient, Sightings(importedSince, importedSince+1), ImportOptions{}))
	if s[3].MustSync(); !s[3].Has(IDOf(importedSince)) {
		t.Error("an import that was given up was left out when it was repeated")
	}
	boat.MustServe(ServeOptions{ManualSync: true}).MustSync()
	if root := s[1].MustSync().Root; len(s[1].All(root)) != 2501 || !s[1].IsRight(root) {
		t.Error("the commit of a boat that came back has not settled again")
	}
	f.AwaitAllCopies()
}

func TestGoingBackKeepsTheImportsThatItsRootHolds(t *testing.T) {
	t.Parallel()
	importSome := func(p *TestPeer, from, to int) { Must(p.Import(Patient, Sightings(from, to), ImportOptions{})) }
	for name, since := range map[string]func(office, boat *TestPeer){
		"another's commit": func(_, boat *TestPeer) { settleFresh(boat, 9) },
		"an import":        func(office, _ *TestPeer) { importSome(office, 9, 10) },
		"an import that wrote nothing": func(office, boat *TestPeer) {
			settleFresh(boat, 9)
			office.MustSync()
			importSome(office, 9, 10)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, s := Witnesses(t, 1)
			office, boat := s[0], f.Join("boat")
			importSome(office, 0, 2)
			importSome(office, 2, 4)
			office.MustCommit(Patch(0, `"count":77`), Remove(1))
			office.MustSync()
			boat.MustSync()
			boat.MustCommit(Patch(2, `"count":78`))
			boat.MustSync()
			root := office.MustSync().Root
			since(office, boat)
			office.MustSync()
			Stop(office)
			Must(goBack(office, root, true))
			Start(office)
			office.MustSync()
			var changes bytes.Buffer
			again := Must(office.Import(Patient, Sightings(0, 4), ImportOptions{}))
			if Check(t, office.Diff(Patient, root, office.MustSync().Root, &changes)); again.Unchanged != 4 || changes.Len() > 0 {
				t.Errorf("the same rows were not left out: %+v, with the changes %s", again.ImportCounts, &changes)
			}
			if importSome(office, 9, 10); !office.Has(IDOf(9)) {
				t.Error("a row that was given up was left out")
			}
		})
	}
}

// backFromAnImport returns an only station that has gone back to before an import of sighting 9, and a boat.
func backFromAnImport(t *testing.T, before func(office *TestPeer)) (office, boat *TestPeer) {
	f, s := Witnesses(t, 1)
	office, boat = s[0], f.Join("boat")
	before(office)
	root := office.MustSync().Root
	Must(office.Import(Patient, Sightings(9, 10), ImportOptions{}))
	office.MustSync()
	Stop(office)
	Must(goBack(office, root, true))
	Start(office)
	office.MustSync()
	return office, boat
}

func TestGoingBackKeepsWhichFileARowCameFrom(t *testing.T) {
	t.Parallel()
	importRow := func(p *TestPeer, version, name string) error {
		row := MadePrefix + `"occurrenceID":"c:1","scientificName":"` + name + `"}`
		_, err := p.Import(Patient, strings.NewReader(row), ImportOptions{NamedAfter: FileName{Version: version}})
		return err
	}
	office, _ := backFromAnImport(t, func(office *TestPeer) {
		for _, name := range []string{"Gadus", "Gadus morua", "Gadus morhua"} {
			Must(0, importRow(office, "V01", name))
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
	office, boat := backFromAnImport(t, func(office *TestPeer) { settleFresh(office, 1) })
	boat.MustSync()
	Must(boat.Import(Patient, strings.NewReader(`{"sex":"male",`+Sighting(9)[1:]), ImportOptions{}))
	boat.MustSync()
	office.MustSync()
	if _, err := office.Import(Patient, Sightings(9, 10), ImportOptions{}); err == nil || !strings.Contains(err.Error(), "another member has written") {
		t.Errorf("the import was not refused: %v", err)
	}
}

func TestAnImportThatWasGivenUpIsTakenOverAnEarlierPut(t *testing.T) {
	t.Parallel()
	office, _ := backFromAnImport(t, func(office *TestPeer) {
		office.MustCommit(`{"op":"put","doc":{"occurrenceID":"` + IDOf(9) + `","sex":"male"}}`)
	})
	if _, err := office.Import(Patient, Sightings(9, 10), ImportOptions{}); err != nil {
		t.Error(err)
	}
}

func TestAReaderIsToldOfARootThatTheStationsWentBackFrom(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 2)
	f.Load(10)
	reader := f.Join("reader")
	settleFresh(s[0], settledSince)
	f.AwaitAllCopies()
	reader.MustSync()
	Stop(s...)
	for _, p := range s {
		Must(goBack(p, f.Loaded, true))
	}
	Start(s...)
	f.AwaitAllCopies()
	isToldWithoutATimeout(reader)
}

func TestASyncWithoutATimeoutIsToldThatItsRootIsLost(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	reader := f.Join("reader")
	restoreAll := backUpAll(f)
	settleFresh(s[0], 1)
	reader.MustSync()
	restoreAll()
	isToldWithoutATimeout(reader)
}

func TestAnAutomaticSyncFindsThatALostRootIsBack(t *testing.T) {
	t.Parallel()
	f, _ := Witnesses(t, 1)
	reader := f.Join("reader")
	settleFresh(f.Stations[0], 1)
	reader.MustSync()
	Check(t, reader.Core().DB.Commits.NoteLostBase([]history.Stretch{{From: 1, To: 1}}))
	if !Must(reader.Status(Patient)).BaseLost {
		t.Fatal("set-up: the root is not noted as lost")
	}
	if Must(reader.Core().RunSync(Patient, peer.SyncOptions{}, true)); Must(reader.Status(Patient)).BaseLost {
		t.Error("the root still counts as lost")
	}
}

func isToldWithoutATimeout(p *TestPeer) {
	p.T.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second) // which the call doesn't see as one
	defer cancel()
	if _, err := p.Sync(ctx, SyncOptions{}); err == nil || !strings.Contains(err.Error(), "join in a new folder") || !Must(p.Status(Patient)).BaseLost {
		p.T.Fatalf("the sync ended with: %v", err)
	}
}

func TestAStationThatGoesBackAloneGetsTheLaterRootsAgain(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	f.Load(10)
	f.AwaitAllCopies()
	settleFresh(s[0], settledSince)
	f.AwaitAllCopies()
	Stop(s[0])
	Must(goBack(s[0], f.Loaded, true))
	Start(s[0])
	if !s[0].Has(IDOf(settledSince)) {
		t.Error("a station answers from the root that it alone went back to")
	}
	f.AwaitAllCopies()
}

func TestGoingBackRefusesWhatItCannotDoSafely(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 1)
	f.Load(10)
	p, boat := s[0], f.Join("boat")
	settleFresh(p, settledSince)
	pending := p.MustCommit(Put(importedSince))
	refusals := []error{second(p.GoBack(Patient, f.Loaded, true)), second(boat.GoBack(Patient, f.Loaded, true))}
	Stop(p)
	refusals = append(refusals, second(goBack(p, f.Loaded, false)), second(goBack(p, pending, true)), second(goBack(p, "0123456789ab", true)), second(goBack(p, "", true)))
	if i := slices.IndexFunc(refusals, func(err error) bool { return !errors.Is(err, ErrBadInput) }); i >= 0 {
		t.Fatalf("attempt %d: %v", i, refusals[i])
	}
	if Start(p); len(p.All("")) != 12 {
		t.Fatal("a refusal has changed the head")
	}
	Stop(p)
	Must(goBack(p, f.Loaded, true))
	if Start(p); p.MustSync().Root != f.Loaded {
		t.Error("the station has not gone back")
	}
}

func second[T any](_ T, err error) error { return err }

func TestKnownBugBackupsThatWereTakenInTurnHaveAHeadThatCannotBeRead(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the restored head can't be read", func(t *testing.T) {
		_, s, _ := restoredInTurn(t)
		Start(s...)
		awaitCaughtUp(s...)
		if _, err := s[3].Query(AWhile, Query{}, io.Discard); err != nil {
			t.Fatalf("the restored head can't be read: %v", err)
		}
	})
}

func TestGoingBackPastARevertTakesNoFileForTheOneThatARowCameFrom(t *testing.T) {
	t.Parallel()
	_, s := Witnesses(t, 1)
	office := s[0]
	importRow := func(version, name string, corrects bool) (ImportResult, error) {
		row := MadePrefix + `"occurrenceID":"c:1","scientificName":"` + name + `"}`
		return office.Import(Patient, strings.NewReader(row), ImportOptions{NamedAfter: FileName{Version: version}, Corrects: corrects})
	}
	first := Must(importRow("V01", "Gadus morhua", false)).Root
	root := office.MustSync().Root
	Must(office.Revert(Patient, RevertOptions{Root: first, Anyway: true}))
	Must(importRow("V02", "Solea solea", false))
	office.MustSync()
	Stop(office)
	Must(goBack(office, root, true))
	Start(office)
	office.MustSync()
	if _, err := importRow("V02", "Solea solea", false); !errors.Is(err, ErrBadInput) {
		t.Errorf("another table was not refused: %v", err)
	}
	Must(importRow("V01", "Gadus morhua", false))
	Must(importRow("V01", "Gadus ogac", true))
}

// backPast returns an only station that has imported V01 of a table, done more, and gone back to before that.
func backPast(t *testing.T, more func(office *TestPeer, importRow func(id, version string, o ImportOptions) (ImportResult, error))) func(id, version string) error {
	_, s := Witnesses(t, 1)
	office := s[0]
	importRow := func(id, version string, o ImportOptions) (ImportResult, error) {
		o.NamedAfter.Version = version
		return office.Import(Patient, strings.NewReader(MadePrefix+`"occurrenceID":"`+id+`","voyage":"`+version+`"}`), o)
	}
	Must(importRow("c:1", "V01", ImportOptions{}))
	root := office.MustSync().Root
	more(office, importRow)
	office.MustSync()
	Stop(office)
	Must(goBack(office, root, true))
	Start(office)
	office.MustSync()
	return func(id, version string) error { _, err := importRow(id, version, ImportOptions{}); return err }
}

func TestGoingBackPastAReplaceRefusesThatTableAgain(t *testing.T) {
	t.Parallel()
	again := backPast(t, func(_ *TestPeer, importRow func(string, string, ImportOptions) (ImportResult, error)) {
		Must(importRow("c:1", "V02", ImportOptions{Replace: true}))
	})
	if err := again("c:1", "V02"); !errors.Is(err, ErrBadInput) {
		t.Errorf("another table was not refused: %v", err)
	}
}

func TestGoingBackPastARevertTakesAFileOfWhichNothingIsLeft(t *testing.T) {
	t.Parallel()
	again := backPast(t, func(office *TestPeer, importRow func(string, string, ImportOptions) (ImportResult, error)) {
		Must(importRow("d:1", "V01", ImportOptions{}))
		Must(office.Revert(Patient, RevertOptions{Root: Must(importRow("e:1", "V01", ImportOptions{})).Root, Anyway: true}))
	})
	if err := again("d:1", "V01"); err != nil {
		t.Error(err)
	}
}

func TestPendingCommitsThatAStationGaveUpByGoingBackAreRescuedWithoutARoot(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 1)
	f.Load(10)
	office, boat := s[0], f.Join("boat")
	settleFresh(office, settledSince)
	office.MustCommit(Patch(0, `"count":77`), Remove(1))
	var file, conflicts bytes.Buffer
	Check(t, office.PendingEdits(Patient, Filter{}, &file))
	Stop(office)
	Must(goBack(office, f.Loaded, true))
	Start(office)
	boat.MustCommit(Patch(0, `"count":78`))
	boat.MustSync()
	office.MustSync()
	Must(office.Commit(Patient, &file, CommitOptions{}))
	Check(t, office.Conflicts(Patient, office.MustSync().Root, &conflicts))
	if got := conflicts.String(); office.Has(IDOf(1)) || strings.Count(got, "\n") != 1 || !strings.Contains(got, ":77") || !strings.Contains(got, ":78") {
		t.Errorf("the record is deleted: %v, and the conflicts are %s", !office.Has(IDOf(1)), got)
	}
}
