package directory

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A diskInReserve has only its reserve left.
type diskInReserve struct{ vfs.FS }

func (diskInReserve) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 100 << 20}, nil
}

func TestIdleRootsTakeNoneOfAStationsReserve(t *testing.T) {
	self := must(member.Create(t.TempDir(), 4))
	store := must(chunk.Open("/store", chunk.Options{FS: diskInReserve{vfs.NewMem()}, Small: true, Log: slog.New(slog.DiscardHandler)}))
	defer store.Close()
	d := New(&exchange.Exchange{Self: self, Store: store, Rosters: must(member.OpenRosterStore(t.TempDir(), self.Atlas()))})
	if _, err := d.keepIdle(patient, self.Member(), idleQuestion{Tell: []chunk.Hash{first}}); !errors.Is(err, chunk.ErrDiskFull) {
		t.Errorf("noting a root gives %v", err)
	}
	if idle, err := d.keepIdle(patient, self.Member(), idleQuestion{Ask: first}); err != nil || idle.Idle != (Idle{}) {
		t.Errorf("asking gives %+v, %v", idle, err)
	}
}

func idleNotes(from, to int) (notes []idleNote) {
	for n := from; n < to; n++ {
		notes = append(notes, idleNote{Root: chunk.Sum(fmt.Append(nil, n))})
	}
	return notes
}

func TestAWitnessThatHasNotCaughtUpDoesNotDenyAnIdleRoot(t *testing.T) {
	t.Parallel()
	s := stationsOf(t, 3)
	must(s[0].keepIdle(patient, member.Member{}, idleQuestion{Tell: []chunk.Hash{first}}))
	s[0].x.Node.Close()
	s[1].SetCaughtUp(func() bool { return false })
	for _, d := range s[1:] {
		if idle, err := d.serveIdle(patient, d.x.Self.Member(), idleQuestion{Ask: first}); !errors.Is(err, op.ErrUnreachable) {
			t.Errorf("asking gives %+v, %v", idle, err)
		}
	}
}

func TestStationsCopyEachOthersIdleRoots(t *testing.T) {
	t.Parallel()
	s := stationsOf(t, 2)
	check(t, s[0].saveIdle(idleNotes(0, idlePage+500), false))
	check(t, s[1].saveIdle(idleNotes(idlePage+490, idlePage+510), false))
	for i, d := range s {
		if s[0].IdleDigest() == s[1].IdleDigest() {
			t.Error("they agree too soon")
		}
		check(t, d.PullIdle(patient, s[1-i].x.Self.ID()))
	}
	if restarted := New(s[1].x); s[0].IdleDigest() != s[1].IdleDigest() || restarted.IdleDigest() != s[0].IdleDigest() {
		t.Error("they still differ")
	}
}

func TestAFullStationCopiesAFewIdleRootsAndThenDeniesNone(t *testing.T) {
	t.Parallel()
	s := stationsOf(t, 2)
	store := must(chunk.Open("/store", chunk.Options{FS: diskInReserve{vfs.NewMem()}, Small: true, Log: slog.New(slog.DiscardHandler)}))
	defer store.Close()
	full := New(&exchange.Exchange{Self: s[1].x.Self, Store: store, Rosters: s[1].x.Rosters, Node: s[1].x.Node})
	full.SetCaughtUp(func() bool { return true })
	full.idle.inReserve = maxIdleInReserve - 10
	for round, fits := range []bool{true, false} {
		check(t, s[0].saveIdle(idleNotes(10*round, 10*round+10), false))
		check(t, full.PullIdle(patient, s[0].x.Self.ID()))
		kept := must(full.keepIdle(patient, member.Member{}, idleQuestion{Ask: first}))
		if agrees := full.IdleDigest() == s[0].IdleDigest(); agrees != fits || kept.Complete != fits {
			t.Errorf("round %d: it agrees: %v, and answers %+v", round, agrees, kept)
		}
	}
}

// Without a bound, one part outgrows a batch and a message, and no station that lacks it can ever catch up.
func TestAMemberCannotFillOnePartOfTheIdleRoots(t *testing.T) {
	t.Parallel()
	s := stationsOf(t, 2)
	roots := make([]chunk.Hash, maxIdleOfMember+3*MaxIdle)
	for i := range roots {
		roots[i] = chunk.Hash{0, byte(i >> 8), byte(i)}
	}
	for tell := range slices.Chunk(roots[MaxIdle:], 64) {
		must(s[0].keepIdle(patient, member.Member{}, idleQuestion{By: member.ID{1}, Tell: tell}))
	}
	restarted := New(s[0].x)
	must(restarted.keepIdle(patient, member.Member{}, idleQuestion{By: member.ID{1}, Tell: []chunk.Hash{roots[0], {1}}}))
	must(restarted.keepIdle(patient, member.Member{}, idleQuestion{By: member.ID{2}, Tell: roots[:1]}))
	if full, next := len(must(s[0].idlePart(0))), len(must(s[0].idlePart(1))); full != maxIdleOfMember+1 || next != 1 {
		t.Errorf("the parts have %d and %d notes", full, next)
	}
	// Copies have no such bound, or two stations that were told of different roots would never agree.
	must(s[1].keepIdle(patient, member.Member{}, idleQuestion{By: member.ID{1}, Tell: roots[:MaxIdle]}))
	check(t, s[1].PullIdle(patient, s[0].x.Self.ID()))
	if n := len(must(s[1].idlePart(0))); n != maxIdleOfMember+1+MaxIdle {
		t.Errorf("the other station has %d notes", n)
	}
}

func TestAPartThatIsTooLargeToCopyHoldsUpNoCatchingUp(t *testing.T) {
	t.Parallel()
	s := stationsOf(t, 2)
	for _, d := range s {
		d.idle.maxAnswer = 5
	}
	var notes []idleNote
	for i := range byte(9) {
		notes = append(notes, idleNote{By: member.ID{i}})
	}
	check(t, s[0].saveIdle(append(notes, idleNote{Root: chunk.Hash{200}}), true))
	check(t, s[1].PullIdle(patient, s[0].x.Self.ID()))
	kept := must(s[1].keepIdle(patient, member.Member{}, idleQuestion{Ask: chunk.Hash{200}}))
	if n := len(must(s[1].idlePart(0))); n != 5 || kept.Complete || !kept.Idle.Asker {
		t.Errorf("it has %d notes of that part, and answers %+v", n, kept)
	}
}

// Once it agrees with a station, nothing else has it ask that one again.
func TestAStationThatHadNoRoomForIdleRootsCountsAgain(t *testing.T) {
	t.Parallel()
	s := stationsOf(t, 2)
	s[1].idle.short.Store(s[0].x.Self.ID(), true)
	ctx, cancel := context.WithTimeout(patient, time.Minute)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	wg.Go(func() { s[1].Follow(ctx) })
	for !s[1].hasAllIdle() {
		check(t, op.Sleep(ctx, 10*time.Millisecond))
	}
}

// A stallingDisk doesn't answer the next question about its room until it is told to.
type stallingDisk struct {
	vfs.FS
	armed         atomic.Bool
	stalled, goOn chan struct{}
}

func (d *stallingDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if d.armed.CompareAndSwap(true, false) {
		close(d.stalled)
		<-d.goOn
	}
	return d.FS.GetDiskUsage(dir)
}

func TestAPingDoesNotWaitForADiskThatIsNotingIdleRoots(t *testing.T) {
	t.Parallel()
	disk := &stallingDisk{FS: vfs.NewMem(), stalled: make(chan struct{}), goOn: make(chan struct{})}
	store := must(chunk.Open("/store", chunk.Options{FS: disk, Small: true, Log: slog.New(slog.DiscardHandler)}))
	defer store.Close()
	d := New(&exchange.Exchange{Self: must(member.Create(t.TempDir(), 4)), Store: store})
	d.IdleDigest()
	disk.armed.Store(true)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer close(disk.goOn)
	wg.Go(func() { _ = d.saveIdle(idleNotes(0, 1), false) })
	<-disk.stalled
	answered := make(chan uint64, 1)
	wg.Go(func() { answered <- d.IdleDigest() })
	select {
	case <-answered:
	case <-time.After(30 * time.Second):
		t.Error("the digest waits for the disk")
	}
}

func TestAFullStationThatIsRestartedDeniesNoIdleRootThatItHadNoRoomFor(t *testing.T) {
	t.Parallel()
	s := stationsOf(t, 2)
	store := must(chunk.Open("/store", chunk.Options{FS: diskInReserve{vfs.NewMem()}, Small: true, Log: slog.New(slog.DiscardHandler)}))
	defer store.Close()
	full := New(&exchange.Exchange{Self: s[1].x.Self, Store: store, Rosters: s[1].x.Rosters, Node: s[1].x.Node})
	full.idle.inReserve = maxIdleInReserve
	check(t, s[0].saveIdle([]idleNote{{Root: first}}, false))
	check(t, full.PullIdle(patient, s[0].x.Self.ID()))
	restarted := New(full.x)
	restarted.SetCaughtUp(func() bool { return true })
	if kept := must(restarted.keepIdle(patient, member.Member{}, idleQuestion{Ask: first})); kept == (keptIdle{Complete: true}) {
		t.Error("it denies that root")
	}
}

func TestStationsAgreeOnIdleRootsThatAHostileOneHasPiledUp(t *testing.T) {
	t.Parallel()
	s := stationsOf(t, 2)
	s[0].idle.maxAnswer, s[1].idle.maxAnswer = 5, 5
	for madeUp := range byte(9) {
		must(s[0].keepIdle(patient, member.Member{}, idleQuestion{By: member.ID{madeUp}, Tell: []chunk.Hash{first}}))
	}
	for range 3 {
		check(t, s[1].PullIdle(patient, s[0].x.Self.ID()))
	}
	if s[0].IdleDigest() != s[1].IdleDigest() {
		t.Error("they still differ")
	}
	if !s[1].hasAllIdle() {
		t.Error("it still doesn't count")
	}
}

func TestAStationThatCatchesUpFromAFullOneDeniesNoIdleRootThatThisLacks(t *testing.T) {
	t.Parallel()
	s := stationsOf(t, 3)
	check(t, s[0].saveIdle([]idleNote{{Root: first}}, false))
	check(t, s[1].setShort(s[0].x.Self.ID(), true))
	s[2].SetCaughtUp(func() bool { return false })
	check(t, s[2].PullIdle(patient, s[1].x.Self.ID()))
	s[2].SetCaughtUp(func() bool { return true })
	if kept := must(s[2].keepIdle(patient, member.Member{}, idleQuestion{Ask: first})); kept.Complete {
		t.Errorf("it answers %+v", kept)
	}
	check(t, s[2].PullIdle(patient, s[0].x.Self.ID()))
	if !New(s[2].x).hasAllIdle() {
		t.Error("it doesn't count, although it has asked for itself")
	}
}

func TestEveryPartOfTheIdleRootsCanBeCutOffAtOnce(t *testing.T) {
	t.Parallel()
	s := stationsOf(t, 2)
	s[0].idle.maxAnswer = 1
	var notes []idleNote
	for i := range 2 * idleParts {
		notes = append(notes, idleNote{Root: chunk.Hash{byte(i / 2), byte(i)}, By: member.ID{1}})
	}
	check(t, s[0].saveIdle(notes, true))
	for range 3 {
		check(t, s[1].PullIdle(patient, s[0].x.Self.ID()))
	}
	if s[0].IdleDigest() != s[1].IdleDigest() || !s[1].hasAllIdle() {
		t.Error("they still differ")
	}
}

func TestAFullStationTellsTheOtherWitnessesOfAnIdleRoot(t *testing.T) {
	t.Parallel()
	s := stationsOf(t, 3)
	store := must(chunk.Open("/store", chunk.Options{FS: diskInReserve{vfs.NewMem()}, Small: true, Log: slog.New(slog.DiscardHandler)}))
	defer store.Close()
	full := New(&exchange.Exchange{Self: s[0].x.Self, Store: store, Rosters: s[0].x.Rosters, Node: s[0].x.Node})
	full.SetCaughtUp(func() bool { return true })
	check(t, full.TellIdle(patient, []chunk.Hash{first}))
	for _, d := range s[1:] {
		if kept := must(d.keepIdle(patient, member.Member{}, idleQuestion{Ask: first})); !kept.Idle.Others {
			t.Error("a witness has not been told")
		}
	}
	s[1].x.Node.Close()
	if full.TellIdle(patient, []chunk.Hash{{1}}) == nil {
		t.Error("it counts itself")
	}
}
