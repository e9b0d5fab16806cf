package undo_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestUndoingWhatWroteNothingUndoesNothing(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat := desk{f.Join("boat").Peer, t}
	refused := func(what, root string) {
		if r, err := boat.Revert(Patient, RevertOptions{Root: root}); !errors.Is(err, ErrBadInput) {
			t.Errorf("undoing %s made %d edits: %v", what, r.Edits, err)
		}
	}
	boat.bring("", DocA(`"x":1`))
	Must(boat.Sync(Patient, SyncOptions{}))
	desk{f.Stations[0].Peer, t}.bring("", `{"occurrenceID":"b","x":1}`)
	refused("a sync", Must(boat.Sync(Patient, SyncOptions{})).Root)
	refused("an import at a settled root", boat.bring("", DocA(`"x":1`)))
	edit := boat.on("", SetA(`"x":7`))
	refused("an import after an edit", boat.bring("", DocA(`"x":1`)))
	holdsValues(t, boat.Peer, "a.x=7 b.x=1")
	Must(boat.Revert(Patient, RevertOptions{Root: edit, Anyway: true}))
	holdsValues(t, boat.Peer, "a.x=1 b.x=1")
}

func TestNoPeerUndoesTheCommitBeforeAnImportThatWroteNothing(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	station, boat, other := f.Stations[0], f.Join("boat"), f.Join("boat")
	refused := func(p *TestPeer, root string) {
		t.Helper()
		if r, err := p.Revert(Patient, RevertOptions{Root: root}); !errors.Is(err, ErrBadInput) {
			t.Errorf("undoing an import that wrote nothing made %d edits: %v", r.Edits, err)
		}
	}
	idle := importsAgain(t, boat, "a")
	boat.MustSync()
	var forget chunk.Batch // as a restore would
	forget.Delete("returned/" + idle)
	Check(t, boat.Core().Store.Apply(&forget))
	for _, p := range []*TestPeer{other, station, boat} {
		p.MustSync()
		refused(p, idle)
	}

	// The head of a boat that imports again may be a station's import. That station can still undo it.
	imported := desk{station.Peer, t}.bring("", `{"occurrenceID":"b","x":1}`)
	boat.MustSync()
	if again := (desk{boat.Peer, t}).bring("", `{"occurrenceID":"a","x":1}`); again != imported {
		t.Fatal("the import has another root")
	}
	boat.MustSync()
	Check(t, other.Core().DB.Advance(Patient, Must(history.LoadRoot(Patient, station.Core().Store, Must(chunk.ParseHash(imported))))))
	refused(other, imported)
	desk{station.Peer, t}.undo(imported)
	Must(station.Revert(Patient, RevertOptions{Root: idle, Anyway: true}))
	holdsValues(t, station.Peer, "a.x=1")
}

func TestEveryStationKnowsTheRootOfAnothersImportThatWroteNothing(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 4)
	for _, s := range f.Stations {
		s.MustSync()
	}
	desk{f.Stations[1].Peer, t}.bring("", DocA(`"x":1`))
	f.Stations[1].MustSync()
	idle := Must(chunk.ParseHash(desk{f.Stations[1].Peer, t}.bring("", DocA(`"x":1`))))
	for _, s := range f.Stations {
		Eventually(t, "the station was told who had returned the root", func() bool {
			f.Stations[1].Core().TellIdleRoots(Patient) // if a busy machine has made it give up
			got := s.Core().Directory.AskIdle(Patient, idle)
			return got.Asker == (s == f.Stations[1]) && got.Others != got.Asker
		})
	}
}

func TestASwapTellsOfAnImportThatWroteNothing(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	station, boat, other := f.Stations[0], f.Join("boat"), f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	idle := importsAgain(t, boat, "a")
	boat.SyncWith(other.Addr())
	for _, p := range []*TestPeer{other, station} {
		if r, err := p.Revert(Patient, RevertOptions{Root: idle}); !errors.Is(err, ErrBadInput) {
			t.Errorf("undoing an import that wrote nothing made %d edits: %v", r.Edits, err)
		}
		Eventually(t, "the other boat told the station", func() bool { // a busy machine may make a sync leave that to the next
			other.MustSync()
			return len(other.Core().DB.UntoldRoots()) == 0
		})
	}

	// The boat that carries such a root ashore can still undo it, if it is that of its own commit.
	boat.MustSync()
	own := other.MustCommit(SetA(`"x":8`))
	boat.SyncWith(other.Addr())
	if again := (desk{boat.Peer, t}).bring("", DocA(`"x":1`)); again != own {
		t.Fatal("the import has another root")
	}
	boat.SyncWith(other.Addr())
	other.MustSync()
	Must(other.Revert(Patient, RevertOptions{Root: own}))
	holdsValues(t, other.Peer, "a.x=7")
}

func TestASyncThatGetsNowhereTellsOfAnImportThatWroteNothing(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	station, boat := f.Stations[0], f.Join("boat")
	idle := Must(chunk.ParseHash(importsAgain(t, boat, "a")))
	station.Core().Node.Handle(exchange.SyncMethod, func(ctx context.Context, _ *link.Stream) error {
		<-ctx.Done()
		return ctx.Err()
	})
	ctx, cancel := context.WithCancel(Patient)
	var syncing sync.WaitGroup
	defer syncing.Wait()
	defer cancel()
	syncing.Go(func() {
		for ctx.Err() == nil { // a busy machine may make it give up
			try, stop := context.WithTimeout(ctx, 10*time.Second)
			if _, err := boat.Sync(try, SyncOptions{}); err == nil {
				t.Error("the sync succeeded")
				cancel()
			}
			stop()
		}
	})
	Eventually(t, "the station was told", func() bool { return station.Core().Directory.AskIdle(Patient, idle).Others })
}

func TestAnothersCommitIsNotUndoneWithoutTheWitnesses(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 4)
	station, boat := f.Stations[0], f.Join("boat")
	idle := importsAgain(t, boat, "a")
	Must(boat.Sync(Patient, SyncOptions{}))
	theirs := boat.MustCommit(SetA(`"x":8`))
	boat.MustSync()
	station.MustSync()
	own := station.MustCommit(`{"op":"put","doc":{"occurrenceID":"b"}}`)
	station.MustSync()
	f.AwaitCopies()
	var missed chunk.Batch // as if this station had been away
	missed.Delete("idle/" + idle + "/" + boat.Core().Self.ID().Hex())
	Check(t, station.Core().Store.Apply(&missed))
	for _, s := range f.Stations[1:] {
		link.HandleCall(s.Core().Node, link.Method{Name: "directory.idle.keep"}, func(context.Context, member.Member, map[string]any) (bool, error) {
			return false, op.ErrUnreachable
		})
	}
	Must(station.Revert(Patient, RevertOptions{Root: own}))
	Must(station.Revert(Patient, RevertOptions{Root: theirs, Anyway: true}))
	if r, err := station.Revert(Hasty, RevertOptions{Root: idle}); !errors.Is(err, ErrUnreachable) && !errors.Is(err, ErrBadInput) { // it may have been told late
		t.Errorf("undoing an import that wrote nothing made %d edits: %v", r.Edits, err)
	}
}

func TestKnownBugAnotherPeerUndoesTheCommitBeforeAnImportAtSeaThatWroteNothing(t *testing.T) {
	knownbug.Expect(t, "made 1 edits", func(t *testing.T) {
		f := NewFleet(t, 1, 4)
		boat, other := f.Join("boat"), f.Join("boat").MustServe(ServeOptions{ManualSync: true})
		importsAgain(t, boat, "a")
		boat.MustCommit(SetA(`"x":8`))
		boat.SyncWith(other.Addr())
		idle := desk{boat.Peer, t}.bring("", DocA(`"x":1`))
		if r, _ := other.Revert(Patient, RevertOptions{Root: idle}); r.Edits > 0 {
			t.Errorf("undoing an import that wrote nothing made %d edits", r.Edits)
		}
	})
}

// At rest, nothing but catching up can bring it.
func TestAnEmptyDiskGetsBackTheRootOfAnImportThatWroteNothing(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 4)
	s, root := f.Stations, chunk.Sum(nil)
	Eventually(t, "the witnesses were told", func() bool { return s[0].Core().Directory.TellIdle(Patient, []chunk.Hash{root}) == nil })
	f.AwaitAllCopies()
	Stop(s[1])
	s[1].Wipe()
	s[1].OpenAtRest()
	Check(t, s[1].Core().AwaitHead(Patient))
	Stop(s[0])
	if !s[1].Core().Directory.AskIdle(Hasty, root).Others {
		t.Error("it has caught up without that root")
	}
}

func TestAStationThatRetiresHandsOnTheRootsOfImportsThatWroteNothing(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	old, boat := f.Stations[0], f.Join("boat")
	idle := importsAgain(t, boat, "a")
	Eventually(t, "the boat told the station", func() bool { boat.MustSync(); return len(boat.Core().DB.UntoldRoots()) == 0 })
	Stop(boat)
	next := f.Join("station").MustServe(ServeOptions{})
	Check(t, old.Retire(Patient, old.Core().Self.ID().String()))
	Stop(old)
	next.MustSync()
	if r, err := next.Revert(Patient, RevertOptions{Root: idle}); !errors.Is(err, ErrBadInput) {
		t.Errorf("undoing an import that wrote nothing made %d edits: %v", r.Edits, err)
	}
}

// The disk goes back block by block, and nothing else has changed since.
func TestADiskThatLacksOnlyTheRootOfAnImportThatWroteNothingIsKnownToBeOld(t *testing.T) {
	t.Parallel()
	_, s := Witnesses(t, 2)
	root, store, image := chunk.Sum(nil), filepath.Join(s[1].Dir, "store"), t.TempDir()
	Stop(s[1])
	Check(t, os.CopyFS(image, os.DirFS(store)))
	s[1].OpenAtRest()
	_ = s[0].Core().Directory.TellIdle(Hasty, []chunk.Hash{root}) // it notes the root, although the other witness is down
	Check(t, s[1].Core().Directory.PullIdle(Patient, s[0].Core().Self.ID()))
	Stop(s[1])
	for _, file := range Must(os.ReadDir(store)) {
		if old, err := os.ReadFile(filepath.Join(image, file.Name())); err == nil {
			Check(t, os.WriteFile(filepath.Join(store, file.Name()), old, 0o600))
		} else if !file.IsDir() {
			Check(t, os.Remove(filepath.Join(store, file.Name())))
		}
	}
	s[1].OpenAtRest()
	Check(t, s[1].Core().AwaitHead(Patient))
	Stop(s[0])
	if !s[1].Core().Directory.AskIdle(Hasty, root).Others {
		t.Error("it passes for current without that root")
	}
}
