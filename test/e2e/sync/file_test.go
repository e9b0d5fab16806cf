package sync_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func handOverFile(p *TestPeer, commits int64) []byte {
	p.T.Helper()
	var file bytes.Buffer
	if r := Must(p.SyncToFile(Patient, &file)); r.Commits != commits {
		p.T.Fatalf("the file has %d commits, not %d", r.Commits, commits)
	}
	return file.Bytes()
}

func TestSyncByFile(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T, stations int) (f *Fleet, far, other *TestPeer) {
		t.Parallel()
		f = NewFleet(t, stations, 5)
		other = f.Join("boat")
		f.Load(100)
		far = f.Join("boat")
		far.MustCommit(Patch(1, `"n":1`), Remove(2))
		far.MustCommit(Puts(100, 3000)...)
		return f, far, other
	}
	refuses := func(t *testing.T, p *TestPeer, file []byte) {
		t.Helper()
		_, err := p.SyncFromFile(Patient, bytes.NewReader(file))
		if s := Must(p.Status(Patient)); !errors.Is(err, ErrBadInput) || s.Pending+s.Carried != 0 {
			t.Fatalf("a file of %d bytes gave %v, and left %+v", len(file), err, s)
		}
	}
	t.Run("to_a_station_that_has_moved_on", func(t *testing.T) {
		f, far, other := start(t, 3)
		file, station := handOverFile(far, 2), f.Stations[1]
		other.MustCommit(Put(5000))
		other.MustSync()
		var roots []string
		for range 2 {
			if r := Must(station.SyncFromFile(Patient, bytes.NewReader(file))); r.Commits != 2 || r.Edits != 2902 {
				t.Fatalf("it took in %+v", r)
			}
			roots = append(roots, station.MustSync().Root)
		}
		author := Must(station.History(Patient, IDOf(1), "")).Changes[0].Peer
		if roots = append(roots, far.MustSync().Root); len(slices.Compact(roots)) != 1 || len(station.All("")) != 3000 || author != Must(far.Status(Patient)).Peer {
			t.Fatalf("the roots are %v, with %d records, by %s", roots, len(station.All("")), author)
		}
	})
	t.Run("by_way_of_a_boat_at_sea_on_an_older_root", func(t *testing.T) {
		f, far, other := start(t, 1)
		want := far.All("")
		f.CutOff(true)
		Must(other.SyncFromFile(Patient, bytes.NewReader(handOverFile(far, 2))))
		other.Restart()
		Must(f.Stations[0].SyncFromFile(Patient, bytes.NewReader(handOverFile(other, 2))))
		f.CutOff(false)
		f.Stations[0].Shows(f.Stations[0].MustSync().Root, want)
	})
	t.Run("cut_or_damaged", func(t *testing.T) {
		_, far, other := start(t, 1)
		file := handOverFile(far, 2)
		refuses(t, other, append(slices.Clone(file), 0))
		for n := 0; n < len(file); n += 1 + n/8 {
			for _, at := range []int{n, len(file) - 1 - n} {
				flipped := slices.Clone(file)
				flipped[at] ^= 1
				refuses(t, other, flipped)
				refuses(t, other, file[:at])
			}
		}
	})
	t.Run("of_another_atlas", func(t *testing.T) {
		_, far, _ := start(t, 1)
		refuses(t, NewFleet(t, 1, 5).Stations[0], handOverFile(far, 2))
	})
	t.Run("with_commits_of_a_revoked_boat", func(t *testing.T) {
		f, far, other := start(t, 1)
		station := f.Stations[0]
		other.MustCommit(Put(5000))
		Must(other.SyncFromFile(Patient, bytes.NewReader(handOverFile(far, 2))))
		Check(t, station.Revoke(Patient, Must(far.Status(Patient)).Peer))
		Must(station.SyncFromFile(Patient, bytes.NewReader(handOverFile(other, 3))))
		if station.MustSync(); !station.Has(IDOf(5000)) || len(station.All("")) != 101 || Must(station.Status(Patient)).Pending != 0 {
			t.Fatalf("the station has %d records, and is %+v", len(station.All("")), Must(station.Status(Patient)))
		}
	})
	t.Run("to_a_reader", func(t *testing.T) {
		f, far, _ := start(t, 1)
		refuses(t, f.Join("reader"), handOverFile(far, 2))
	})
	t.Run("of_a_revoked_boat", func(t *testing.T) {
		f, far, _ := start(t, 1)
		Check(t, f.Stations[0].Revoke(Patient, Must(far.Status(Patient)).Peer))
		refuses(t, f.Stations[0], handOverFile(far, 2))
	})
}

// At sea the boat can't tell the other's old commit from a fork. It has the runs that prove its own to be settled.
func TestPending_leavesOutSettledCommitsThatComeBack(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat, other := f.Join("boat"), f.Join("boat")
	boat.MustCommit(Put(1))
	Must(other.SyncFromFile(Patient, bytes.NewReader(handOverFile(boat, 1))))
	other.MustCommit(Put(2))
	file := handOverFile(other, 2)
	for n, p := range []*TestPeer{other, boat} {
		p.MustCommit(Put(3 + n))
		p.MustCommit(Put(5 + n))
		p.MustSync()
	}
	boat.Restart()
	f.CutOff(true)
	Must(boat.SyncFromFile(Patient, bytes.NewReader(file)))
	var listed bytes.Buffer
	if Check(t, boat.Pending(Patient, Filter{}, &listed)); listed.Len() > 0 {
		t.Errorf("it lists %s", &listed)
	}
}
