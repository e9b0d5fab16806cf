package directory

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/chunk"
	"tidewater/internal/exchange"
	"tidewater/internal/member"
	"tidewater/internal/op"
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
	d := New(&exchange.Exchange{Self: self, Store: store, Book: must(member.OpenBook(t.TempDir(), self.Atlas()))})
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
	full := New(&exchange.Exchange{Self: s[1].x.Self, Store: store, Book: s[1].x.Book, Node: s[1].x.Node})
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
