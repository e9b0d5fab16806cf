package member

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// foundersFolders returns the folder of a founder that has company, and a copy. isAlone opens either with the
// roster of now, or of before the other station joined.
func foundersFolders(t *testing.T) (original, copied string, isAlone func(dir string, restored bool) bool) {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	original, copied = t.TempDir(), t.TempDir()
	founder := must(Create(original, 4))
	rosters := map[bool]*Roster{true: must(NewRoster(founder.Atlas()).WithStation(founder, "", "", time.Unix(1, 0)))}
	rosters[false] = must(rosters[true].WithStation(must(Redeem(must(founder.Invite(Station)))), "", "", time.Unix(2, 0)))
	isAlone = func(dir string, restored bool) bool {
		_ = os.Remove(filepath.Join(dir, rosterFile))
		b := must(OpenRosterStore(dir, founder.Atlas()))
		must(b.Merge(rosters[restored]))
		home := Home{Path: dir, Made: 1}
		if dir == copied {
			home.Made, home.Copied = 2, true
		}
		if err := b.KeepSpare(founder.ID(), home); err != nil {
			t.Fatal(err)
		}
		return b.IsOnly(founder.ID())
	}
	isAlone(original, false)
	if err := founder.Save(copied); err != nil {
		t.Fatal(err)
	}
	return original, copied, isAlone
}

func TestLookingAtABackupDoesNotCostTheOriginalItsSpareRoster(t *testing.T) {
	original, backup, isAlone := foundersFolders(t)
	if isAlone(backup, false); isAlone(original, true) {
		t.Error("the founder, restored to before the other joined, takes itself for alone")
	}
}

func TestLookingAtABackupWhileTheFolderIsLostLeavesItItsSpareRoster(t *testing.T) {
	original, backup, isAlone := foundersFolders(t)
	if err := os.Remove(filepath.Join(original, identityFile)); err != nil {
		t.Fatal(err)
	}
	if isAlone(backup, true); isAlone(original, true) {
		t.Error("the founder, restored to before the other joined, takes itself for alone")
	}
}

func TestAFounderThatIsRestoredBesideItsOldFolderDoesNotTakeItselfForAlone(t *testing.T) {
	if _, beside, isAlone := foundersFolders(t); isAlone(beside, true) {
		t.Error("it takes itself for alone")
	}
}

func TestACopyThatHasCompanyLeavesALoneFounderAlone(t *testing.T) {
	original, experiment, isAlone := foundersFolders(t)
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	if isAlone(experiment, false); !isAlone(original, true) {
		t.Error("the original waits for the copy's stations")
	}
}

func TestACopyOfAFounderThatHasRetiredDoesNotTakeItselfForAlone(t *testing.T) {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	original := t.TempDir()
	founder := must(Create(original, 4))
	alone := must(NewRoster(founder.Atlas()).WithStation(founder, "", "", time.Unix(1, 0)))
	replaced := must(alone.WithStation(must(Redeem(must(founder.Invite(Station)))), "", "", time.Unix(2, 0)))
	b := openWithSpare(t, founder, alone, Home{Path: original, Made: 1})
	must(b.Merge(replaced))
	must(b.Merge(must(replaced.WithRetired(founder, founder.ID()))))
	if openWithSpare(t, founder, alone, Home{Path: t.TempDir(), Made: 2, Copied: true}).IsOnly(founder.ID()) {
		t.Error("it takes itself for alone, though another station has taken over")
	}
}

func openWithSpare(t *testing.T, founder *Identity, roster *Roster, home Home) *RosterStore {
	b := must(OpenRosterStore(home.Path, founder.Atlas()))
	must(b.Merge(roster))
	if err := b.KeepSpare(founder.ID(), home); err != nil {
		t.Fatal(err)
	}
	return b
}

// Only its first opening finds that a store has been copied. Its time of birth may be unknown, or before that of the folder with the spare.
func TestACopyOfAFounderIsStillKnownForOneWhenItIsOpenedAgain(t *testing.T) {
	for made := range int64(2) {
		t.Setenv("CACHE_DIRECTORY", t.TempDir())
		original, beside := t.TempDir(), t.TempDir()
		founder := must(Create(original, 4))
		alone := must(NewRoster(founder.Atlas()).WithStation(founder, "", "", time.Unix(1, 0)))
		company := must(alone.WithStation(must(Redeem(must(founder.Invite(Station)))), "", "", time.Unix(2, 0)))
		openWithSpare(t, founder, company, Home{Path: original, Made: 2 * made})
		for i, when := range []string{"at first", "the second time", "once the original is gone"} {
			if i == 2 {
				_ = os.RemoveAll(original)
			}
			if openWithSpare(t, founder, alone, Home{Path: beside, Made: made, Copied: i == 0}).IsOnly(founder.ID()) {
				t.Errorf("born at %d, it takes itself for alone %s", made, when)
			}
		}
	}
}

// growing returns five stations, and the rosters of the first one, two and so on. The first has the atlas key.
func growing(t *testing.T) (stations []*Identity, rosters []*Roster) {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	founder := must(Create(t.TempDir(), 4))
	r := NewRoster(founder.Atlas())
	for i, s := 0, founder; i < 5; i, s = i+1, must(Redeem(must(founder.Invite(Station)))) {
		r = must(r.WithStation(s, "", "", time.Unix(int64(i+1), 0)))
		stations, rosters = append(stations, s), append(rosters, r)
	}
	return stations, rosters
}

func folderOf(t *testing.T, station *Identity) string {
	dir := t.TempDir()
	if err := station.Save(dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestASuccessorThatIsRestoredBesideItsOldFolderDoesNotTakeItselfForAlone(t *testing.T) {
	s, rosters := growing(t)
	alone := must(rosters[1].WithRetired(s[0], s[0].ID()))
	original := openWithSpare(t, s[1], alone, Home{Path: folderOf(t, s[1]), Made: 1})
	isAlone := func() bool {
		return openWithSpare(t, s[1], alone, Home{Path: t.TempDir(), Made: 2, Copied: true}).IsOnly(s[1].ID())
	}
	if !original.IsOnly(s[1].ID()) || !isAlone() {
		t.Error("it waits, though it is the last one left")
	}
	if must(original.Merge(rosters[2])); isAlone() {
		t.Error("it takes itself for alone, though another has joined")
	}
	if must(original.Merge(must(rosters[2].WithRetired(s[0], s[2].ID())))); !original.IsOnly(s[1].ID()) || !isAlone() {
		t.Error("it waits for a station that has retired")
	}
}

func TestAStationThatIsRestoredToASmallerFleetGetsTheOthersBack(t *testing.T) {
	for _, where := range []string{"in place", "in place, after a look at a copy", "elsewhere"} {
		s, rosters := growing(t)
		for i, station := range s[:2] {
			dir := folderOf(t, station)
			must(openWithSpare(t, station, rosters[1], Home{Path: dir, Made: 1}).Merge(rosters[4]))
			if where == "in place, after a look at a copy" {
				openWithSpare(t, station, rosters[4], Home{Path: folderOf(t, station), Made: 2, Copied: true})
			}
			if _ = os.Remove(filepath.Join(dir, rosterFile)); where == "elsewhere" {
				_, dir = os.RemoveAll(dir), t.TempDir()
			}
			b := openWithSpare(t, station, rosters[1], Home{Path: dir, Made: 3, Copied: true})
			if n := len(b.Roster().Stations()); n != 5 || b.Lacks(b.Roster()) {
				t.Errorf("restored %s, station %d lists %d of 5, and waits for a roster: %v", where, i, n, b.Lacks(b.Roster()))
			}
		}
	}
}

func TestAStationOfASmallerFleetThatIsRestoredBesideItsOldFolderWaitsForTheOthers(t *testing.T) {
	s, rosters := growing(t)
	openWithSpare(t, s[1], rosters[4], Home{Path: folderOf(t, s[1]), Made: 1})
	var b *RosterStore
	for i, beside := 0, t.TempDir(); i < 2; i++ {
		b = openWithSpare(t, s[1], rosters[1], Home{Path: beside, Copied: i == 0})
		if r := b.Roster(); !b.Lacks(r) || r.Digest() != rosters[1].Digest() {
			t.Fatalf("at opening %d it lists %d stations, and waits: %v", i, len(r.Stations()), b.Lacks(r))
		}
	}
	if must(b.Merge(rosters[3])); !b.Lacks(b.Roster()) {
		t.Error("it goes on with four of five")
	}
	if must(b.Merge(rosters[4])); b.Lacks(b.Roster()) {
		t.Error("it still waits once it has heard of all")
	}
}

func TestAnExperimentWithACopyOfAFleetLeavesTheOriginalAsItWas(t *testing.T) {
	s, rosters := growing(t)
	grown := must(rosters[2].WithStation(s[0], "elsewhere:1", "", time.Unix(9, 0)))
	for _, gone := range []bool{false, true} {
		original, experiment := Home{Path: folderOf(t, s[1]), Made: 1}, Home{Path: folderOf(t, s[1]), Made: 2, Copied: true}
		openWithSpare(t, s[1], rosters[1], original)
		if openWithSpare(t, s[1], grown, experiment); gone {
			_ = os.RemoveAll(experiment.Path)
		}
		if b := openWithSpare(t, s[1], rosters[1], original); b.Lacks(b.Roster()) || b.Roster().Digest() != rosters[1].Digest() {
			t.Errorf("the original goes by the copy's roster; the copy is gone: %v", gone)
		}
	}
	experiment := Home{Path: t.TempDir(), Made: 2, Copied: true}
	openWithSpare(t, s[1], grown, experiment)
	later := openWithSpare(t, s[1], rosters[1], Home{Path: t.TempDir(), Made: 3, Copied: true})
	if e, _ := later.Roster().Station(s[0].ID()); e.Addr != "" {
		t.Errorf("a later copy looks for a station at %s, where the experiment had it", e.Addr)
	}
}

func TestAFullBackupKeepsTheStationsThatHaveLeftSince(t *testing.T) {
	s, rosters := growing(t)
	later := must(must(rosters[3].WithRetired(s[0], s[1].ID())).WithRevoked(s[0], s[2].ID()))
	dir := folderOf(t, s[0])
	must(openWithSpare(t, s[0], rosters[2], Home{Path: dir, Made: 1}).Merge(later))
	_ = os.Remove(filepath.Join(dir, rosterFile))
	if r := openWithSpare(t, s[0], rosters[2], Home{Path: dir, Made: 3, Copied: true}).Roster(); r.Digest() != rosters[3].Digest() {
		t.Errorf("it lists %d stations, and not the backup's three and the one that has joined", len(r.Stations()))
	}
}
