package repair_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	. "tidewater/test/harness"
)

// loseJournalStart destroys the first sector of both files of a stopped peer's journal.
func loseJournalStart(p *TestPeer) {
	for _, name := range []string{"commits.journal", "commits.mirror"} {
		f := Must(os.OpenFile(filepath.Join(p.Dir, "store", name), os.O_WRONLY, 0))
		Must(f.Write(make([]byte, 4096)))
		Check(p.T, f.Close())
	}
}

func commitEach(p *TestPeer, edits ...string) {
	for _, e := range edits {
		p.MustCommit(e)
	}
}

func TestDamagedJournal_OfABackup(t *testing.T) {
	for _, role := range []string{"boat", "station"} {
		for _, stations := range []int{1, 3} {
			t.Run(fmt.Sprint(role, stations), func(t *testing.T) {
				t.Parallel()
				f := NewFleet(t, stations, 6)
				p := f.Stations[stations-1]
				if role == "boat" {
					p = f.Join(role)
				}
				Start(p)
				commitEach(p, append(Puts(0, 40), Remove(0))...)
				Stop(p)
				restore := p.BackUp()
				Start(p)
				p.MustCommit(Remove(39))
				p.MustSync()
				restore()
				loseJournalStart(p)
				Start(p)
				p.MustCommit(Remove(38))
				if result := p.MustSync(); !result.Settled || result.Conflicts > 0 || len(result.Lost) == 0 {
					t.Errorf("the sync gives %+v", result)
				}
				isAshore := role == "boat" || stations > 1 // an only station has nothing but its backup
				for n, want := range map[int]bool{0: false, 1: isAshore, 37: true, 38: false, 39: !isAshore} {
					if p.Has(IDOf(n)) != want {
						t.Errorf("record %d is there: %v", n, !want)
					}
				}
			})
		}
	}
}

func TestDamagedJournal_LostCommitSettlesAfterTheCopies(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 6)
	boat, backup := f.Join("boat"), &TestPeer{T: t, Dir: t.TempDir()}
	boat.MustCommit(Put(0), Put(1))
	boat.Reopen(boat.Options(), func() { Check(t, os.CopyFS(backup.Dir, os.DirFS(boat.Dir))) })
	commitEach(boat, append(Puts(2, 40), Remove(0))...)
	boat.Reopen(boat.Options(), func() { loseJournalStart(boat) })
	boat.MustSync()
	boat.MustCollect()
	backup.OpenAtRest()
	backup.MustSync()
	root := boat.MustSync().Root
	if got := backup.MustSync().Root; got != root || backup.Has(IDOf(0)) || !backup.Has(IDOf(1)) {
		t.Errorf("the roots are %s and %s, and the deleted record is back: %v", root, got, backup.Has(IDOf(0)))
	}
}
