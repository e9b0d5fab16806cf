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
		b := must(OpenBook(dir, founder.Atlas()))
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

func openWithSpare(t *testing.T, founder *Identity, roster *Roster, home Home) *Book {
	b := must(OpenBook(home.Path, founder.Atlas()))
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
