package repair_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

// losing returns a function that deletes the files of a stopped peer that match some patterns.
func losing(p *TestPeer, patterns ...string) func() {
	return func() {
		for _, pattern := range patterns {
			for _, path := range Must(filepath.Glob(filepath.Join(p.Dir, pattern))) {
				Check(p.T, os.RemoveAll(path))
			}
		}
	}
}

// zeroing returns a function that has some files of a stopped peer read as zeros.
func zeroing(p *TestPeer, names ...string) func() {
	return func() {
		for _, name := range names {
			path := filepath.Join(p.Dir, name)
			Check(p.T, os.WriteFile(path, make([]byte, Must(os.Stat(path)).Size()), 0o600))
		}
	}
}

// boatWithWork returns a boat that has settled sighting 1, and has sealed commits which leave 1 and 2 of the sightings 0 to 3.
func boatWithWork(t *testing.T) (*Fleet, *TestPeer) {
	f := NewFleet(t, 1, 6)
	f.Load(1)
	boat := f.Join("boat")
	boat.MustCommit(Put(1))
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{}))
	Must(boat.Import(Patient, Sightings(2, 4), ImportOptions{}))
	boat.MustCommit(Remove(0), Remove(3))
	Check(t, boat.Core().DB.Commits.Seal())
	return f, boat
}

// atOnce gives f no timeout, so it would wait for ever if it needed a station.
func atOnce(p *TestPeer, f func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute) // which f doesn't see as one
	defer cancel()
	f(ctx)
	Check(p.T, ctx.Err())
}

func putsAtOnce(p *TestPeer, n int) {
	atOnce(p, func(ctx context.Context) { Must(p.Commit(ctx, strings.NewReader(Put(n)), CommitOptions{})) })
}

func hasJust(p *TestPeer, sightings ...int) {
	p.T.Helper()
	var conflicts bytes.Buffer
	Check(p.T, p.Conflicts(Patient, "", &conflicts))
	all := p.All("")
	if len(all) != len(sightings) || conflicts.Len() > 0 || slices.ContainsFunc(sightings, func(n int) bool { return !p.Has(IDOf(n)) }) {
		p.T.Fatalf("in the place of sightings %v there are %q, with the conflicts %s", sightings, all, &conflicts)
	}
}

func TestLostHead_isNoEmptyAtlas(t *testing.T) {
	for name, files := range map[string][]string{"pack": {"store/*.pack"}, "pack_and_copy": {"store/*.pack", "store/head.copy"}} {
		for _, first := range []string{"read", "repair"} {
			t.Run(name+"/"+first, func(t *testing.T) {
				t.Parallel()
				f, boat := boatWithWork(t)
				f.CutOff(true)
				boat.Reopen(boat.Options(), losing(boat, files...))
				boat.Reopen(boat.Options(), losing(boat, "store/LOST"))
				putsAtOnce(boat, 4)
				_, readErr := boat.Ask(Hasty, Query{})
				_, importErr := boat.Import(Hasty, Sightings(2, 4), ImportOptions{})
				_, repairErr := boat.Repair(Hasty)
				for _, err := range []error{readErr, importErr, repairErr, boat.Pending(Hasty, Filter{}, io.Discard)} {
					if !errors.Is(err, ErrUnreachable) {
						t.Errorf("at sea, a use of the head gave %v", err)
					}
				}
				var edits bytes.Buffer
				if Check(t, boat.PendingEdits(Hasty, Filter{}, &edits)); strings.Count(edits.String(), `{"op":`) != 5 {
					t.Errorf("the edits are %s", &edits)
				}
				if status := Must(boat.Status(Hasty)); status.Pending+status.Carried != 3 {
					t.Errorf("the status is %+v", status)
				}
				if f.CutOff(false); first == "repair" && !Must(boat.Repair(Patient)).Whole {
					t.Error("repair leaves something missing in port")
				}
				hasJust(boat, 1, 2, 4)
				boat.MustSync()
				hasJust(boat, 1, 2, 4)
			})
		}
	}
}

func TestLostHead_isNoEarlierOne(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	f.Load(1)
	boat := f.Join("boat")
	pack := Must(filepath.Glob(filepath.Join(boat.Dir, "store/*.pack")))[0]
	size := Must(os.Stat(pack)).Size()
	boat.MustCommit(Put(1))
	boat.MustSync()
	boat.Reopen(boat.Options(), func() { Check(t, os.Truncate(pack, size)) })
	hasJust(boat, 0, 1)
}

func TestLostHead_ofAnEmptiedBoatThatSyncsByHand(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	f.Load(1)
	boat := f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	boat.Reopen(boat.Options(), boat.Wipe)
	if got, err := boat.Ask(Patient, Query{}); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("a query gave %q, and %v", got, err)
	}
	boat.MustSync()
	hasJust(boat, 0)
}

func TestLostRoot_stopsNoPutOrRescueAtSea(t *testing.T) {
	for _, way := range []string{"edits", "file"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			f, boat := boatWithWork(t)
			base, office := boat.Core().DB.Head().Bases[0], f.Stations[0]
			f.CutOff(true)
			boat.Corrupt(map[chunk.Hash]bool{base: true})
			boat.Restart()
			if _, err := boat.Ask(Hasty, Query{}); err == nil {
				t.Fatal("set-up: the root can be read")
			}
			putsAtOnce(boat, 4)
			var file bytes.Buffer
			if way == "edits" {
				atOnce(boat, func(ctx context.Context) { Check(t, boat.PendingEdits(ctx, Filter{}, &file)) })
				Must(office.Commit(Patient, &file, CommitOptions{}))
			} else {
				atOnce(boat, func(ctx context.Context) { Must(boat.SyncToFile(ctx, &file)) })
				Must(office.SyncFromFile(Patient, &file))
			}
			office.MustSync()
			hasJust(office, 1, 2, 4)
		})
	}
}

func TestLostIdentity_strandsNoCommit(t *testing.T) {
	for name, harm := range map[string]func(*TestPeer, ...string) func(){"damaged": zeroing, "deleted": losing} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, boat := boatWithWork(t)
			boat.MustCommit(Put(4))
			Stop(boat)
			harm(boat, "identity", "roster", "roster.copy")()
			if _, err := Open(boat.Dir, Options{}); !errors.Is(err, ErrDamagedFolder) || !strings.Contains(err.Error(), "pending --edits") {
				t.Fatalf("opening gave %v", err)
			}
			var file bytes.Buffer
			Check(t, SalvageEdits(Patient, boat.Dir, Options{}, &file))
			other := f.Join("boat")
			Must(other.Commit(Patient, &file, CommitOptions{}))
			other.MustSync()
			hasJust(other, 1, 2, 4)
		})
	}
}

func TestLostIdentity_leavesTheRestOfADamagedJournal(t *testing.T) {
	for lost := range 2 {
		f := NewFleet(t, 1, 4)
		boat := f.Join("boat")
		for n := range 4 {
			boat.MustCommit(Put(n))
		}
		Stop(boat)
		losing(boat, "identity")()
		for _, name := range []string{"commits.journal", "commits.mirror"} {
			path := filepath.Join(boat.Dir, "store", name)
			Check(t, os.WriteFile(path, bytes.ReplaceAll(Must(os.ReadFile(path)), []byte(IDOf(lost)), []byte("damaged!")), 0o600))
		}
		var file, again bytes.Buffer
		Check(t, errors.Join(SalvageEdits(Patient, boat.Dir, Options{}, &again), SalvageEdits(Patient, boat.Dir, Options{}, &file)))
		other := f.Join("boat")
		Must(other.Commit(Patient, &file, CommitOptions{}))
		other.MustSync()
		hasJust(other, 1-lost, 2, 3)
	}
}

func TestLostIdentity_strandsNoCarriedCommit(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	carrier, author := f.Join("boat"), f.Join("boat")
	author.MustCommit(Put(1))
	author.MustSync()
	author.MustCommit(Put(2)) // on a root that the carrier lacks
	carrier.MustCommit(Put(3))
	f.CutOff(true)
	var stick, file bytes.Buffer
	Must(author.SyncToFile(Patient, &stick))
	Must(carrier.SyncFromFile(Patient, &stick))
	if len(carrier.Core().DB.Commits.Holdings().Carried) == 0 {
		t.Fatal("nothing is carried")
	}
	Stop(carrier, author)
	f.CutOff(false)
	losing(carrier, "identity")()
	Check(t, SalvageEdits(Patient, carrier.Dir, Options{}, &file))
	if !strings.Contains(file.String(), IDOf(2)) || !strings.Contains(file.String(), IDOf(3)) {
		t.Errorf("the file is %s", &file)
	}
}

func TestPendingEdits_ofAStationThatCannotCatchUp(t *testing.T) {
	t.Parallel()
	_, s := Witnesses(t, 3)
	s[2].MustCommit(Put(1))
	Stop(s...)
	Reboot(s...)
	s[2].OpenAtRest()
	var file bytes.Buffer
	if Check(t, s[2].PendingEdits(Hasty, Filter{}, &file)); !strings.Contains(file.String(), IDOf(1)) {
		t.Errorf("the edits are %s", &file)
	}
}

func TestDamagedRoster_letsNoRevokedMemberIn(t *testing.T) {
	for _, files := range [][]string{{"roster"}, {"roster", "roster.copy"}} {
		t.Run(strings.Join(files, "_and_"), func(t *testing.T) {
			t.Parallel()
			f, boat := boatWithWork(t)
			office, stolen := f.Stations[0], f.Join("boat")
			stolen.MustCommit(Put(9))
			var file bytes.Buffer
			Must(stolen.SyncToFile(Patient, &file))
			Check(t, office.Revoke(Patient, stolen.Core().Self.ID().String()))
			boat.MustSync()
			f.CutOff(true)
			boat.MustServe(ServeOptions{ManualSync: true}).Reopen(boat.Options(), zeroing(boat, files...))
			boat.MustCommit(Put(4))
			_, swapErr := stolen.Sync(Hasty, SyncOptions{Peer: boat.Addr()})
			if _, err := boat.SyncFromFile(Hasty, &file); err == nil || swapErr == nil {
				t.Errorf("a revoked boat's file gave %v, and its swap %v", err, swapErr)
			}
			f.CutOff(false)
			boat.MustSync()
			hasJust(boat, 1, 2, 4)

			Stop(office)
			Reboot(office)
			zeroing(office, files...)()
			reopened, err := Open(office.Dir, Options{})
			if len(files) == 1 {
				if office.Adopt(reopened, err); !office.Core().Rosters.Roster().Revoked(stolen.Core().Self.Member()) {
					t.Error("the only station has forgotten a revocation")
				}
			} else if !errors.Is(err, ErrDamagedFolder) {
				t.Errorf("the only station, with no roster, opens with %v", err)
			}
		})
	}
}
