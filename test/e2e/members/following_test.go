package members_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/tidwall/gjson"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/net/directory"
	"tidewater/internal/peer"
	. "tidewater/test/harness"
)

func TestStale_BehindAStationThatIsStale(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	boat := f.Join("boat")
	boat.SyncWith(s[2].Addr())
	synced := Must(boat.Status(Patient)).Synced
	Stop(s[:2]...)
	Eventually(t, "the station found itself cut off", func() bool { return Must(s[2].Status(Patient)).Stale != nil })
	Must(boat.Core().RunSync(Patient, peer.SyncOptions{}, true))
	if now := Must(boat.Status(Patient)).Synced; !now.Equal(synced) {
		t.Errorf("the boat takes its root for that of %v, and not %v", now, synced)
	}
}

func TestManualBoat_TakesOnlyASwapThatAPersonAskedFor(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(1)
	quiet, neighbour := f.Join("boat"), f.Join("boat")
	f.CutOff(true)
	neighbour.SyncWith(quiet.MustServe(manual).Addr())
	quiet.MustCommit(Put(1))
	neighbour.MustCommit(Put(2))
	head := Must(quiet.Status(Patient)).Root
	neighbour.MustServe(ServeOptions{})
	Eventually(t, "the neighbour tried to swap", func() bool { return quiet.Served("swap")+quiet.Served("swap.casual") > 2 })
	if Must(quiet.Status(Patient)).Root != head || Must(neighbour.Status(Patient)).Pending != 1 {
		t.Fatal("the boats have swapped")
	}
	if neighbour.SyncWith(quiet.Addr()); Must(quiet.Status(Patient)).Pending != 2 {
		t.Error("a sync on the other boat brings nothing")
	}
}

func TestMembers_HasTheCallsOfAStationThatIsDown(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	boat := f.Join("boat")
	called := func(at *TestPeer) time.Time {
		members := Must(at.Members(Patient))
		return members[slices.IndexFunc(members, func(m MemberInfo) bool { return m.Role == "boat" })].Called
	}
	joined := called(s[0])
	Eventually(t, "the boat called in a later second", func() bool { boat.SyncWith(s[2].Addr()); return called(s[2]).After(joined) })
	last := called(s[2])
	Eventually(t, "another witness heard of the call", func() bool {
		known := slices.Concat(Must(s[0].Core().Directory.Known()), Must(s[1].Core().Directory.Known()))
		return slices.Contains(known, directory.Call{Member: boat.Core().Self.Member(), Time: last.Unix()})
	})
	if Stop(s[2]); !called(s[0]).Equal(last) {
		t.Errorf("the last call is given as %v, and was at %v", called(s[0]), last)
	}
}

func TestMembers_NamesAStationThatIsDown(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	boat := f.Join("boat")
	if notes := UnjudgedCalls(Must(boat.Members(Patient))); notes != nil {
		t.Errorf("with all stations up, it says %+v", notes)
	}
	down, _ := s[2].Member()
	Stop(s[2])
	for _, p := range []*TestPeer{s[0], boat} {
		if notes := UnjudgedCalls(Must(p.Members(Patient))); len(notes) != 1 || !slices.Equal(notes[0].Names, []string{down}) {
			t.Errorf("it says %+v", notes)
		}
	}
}

func TestStale_OnAStationThatCannotSaveANewRoot(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 4)
	var full atomic.Bool
	s[3].Reopen(OnDisk(s[3].Options(), errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if full.Load() && strings.HasSuffix(o.Path, ".pack") && (o.Kind == errorfs.OpFileWrite || o.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))))
	f.AwaitAllCopies()
	full.Store(true)
	s[0].MustCommit(Put(1))
	root := s[0].MustSync().Root
	Eventually(t, "the full station called its head stale", func() bool {
		status := Must(s[3].Status(Patient))
		return status.Base != root && status.Stale != nil
	})
	full.Store(false)
	Eventually(t, "it followed again", func() bool {
		status := Must(s[3].Status(Patient))
		return status.Base == root && status.Stale == nil
	})
}

func TestStale_IsOfTheHeadThatWasRead(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(1000)
	boat := f.Join("boat")
	boat.SyncWith(f.Stations[0].Addr())
	f.Stations[0].Gate.Paused.Lock()
	ctx, waiting := op.Waits(Patient)
	got := make(chan Record)
	go func() { got <- Must(boat.Get(ctx, gjson.Get(Sighting(500), "occurrenceID").Str, "")) }()
	Eventually(t, "the boat waited for the record", waiting)
	boat.Core().Syncer.Periodic.Store(true) // so from now on it keeps its head new
	f.Stations[0].Gate.Paused.Unlock()
	record := <-got
	if now := Must(boat.Status(Patient)).Stale; record.Stale == nil || now != nil {
		t.Errorf("the record is marked %v, and the head now %v", record.Stale, now)
	}
}
