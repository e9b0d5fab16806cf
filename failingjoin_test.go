package tidewater

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/test/knownbug"
)

// withFailingWrites reopens a station on a disk whose packs take no writes while the result is set.
func withFailingWrites(station *testPeer) *atomic.Bool {
	var failing atomic.Bool
	o := station.options()
	o.disk = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if failing.Load() && o.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(o.Path, ".pack") {
			return &fs.PathError{Op: "write", Path: o.Path, Err: syscall.EFBIG}
		}
		return nil
	}))
	station.reopen(o)
	return &failing
}

func TestAJoinAtAStationThatCannotWriteIsOutOfReach(t *testing.T) {
	t.Parallel()
	station := newFleet(t, 1, 5).stations[0]
	failing := withFailingWrites(station)
	dir, token := filepath.Join(t.TempDir(), "boat"), must(station.Invite(patient, "boat"))
	failing.Store(true)
	_, err := Join(op.WithTimeout(patient, 2*time.Second), dir, token, station.addr(), Options{})
	if failing.Store(false); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("the join gives %v", err)
	}
	check(t, must(Join(patient, dir, token, station.addr(), Options{})).Close())
}

func TestAWitnessDoesNotAnswerForATokenThatItCouldNotSave(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	station := f.stations[0]
	failing, too := withFailingWrites(f.stations[1]), withFailingWrites(f.stations[2])
	check(t, must(Join(patient, filepath.Join(t.TempDir(), "first"), must(station.Invite(patient, "boat")), station.addr(), Options{})).Close())
	dir, token := filepath.Join(t.TempDir(), "boat"), must(station.Invite(patient, "boat"))
	failing.Store(true)
	too.Store(true)
	_, err := Join(op.WithTimeout(patient, 2*time.Second), dir, token, station.addr(), Options{})
	too.Store(false)
	if failing.Store(false); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("the join gives %v", err)
	}
	check(t, must(Join(patient, dir, token, station.addr(), Options{})).Close())
}

// A busy machine only makes the wait longer.
func TestKnownBugATagGetsASecondTimeoutToBeClaimed(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "though its timeout was spent", func(t *testing.T) {
		const timeout = 3 * time.Second
		f := newFleet(t, 1, 5)
		boat := f.join("boat").serve(ServeOptions{ManualSync: true})
		link.HandleCall(f.stations[0].node, exchange.ClaimMethod, func(ctx context.Context, _ member.Member, _ exchange.Claim) (exchange.ClaimAnswer, error) {
			return exchange.ClaimAnswer{}, op.Sleep(ctx, time.Hour)
		})
		eventually(t, "the boat was in port", boat.online)
		began := time.Now()
		must(boat.Tag(op.Charge(op.WithTimeout(patient, timeout), timeout), "paper", ""))
		if took := time.Since(began); took > timeout*3/4 {
			t.Errorf("it waited for %v, though its timeout was spent", took)
		}
	})
}

// A busy machine may take longer than a claim is given, so one try that hears will do.
func TestATagInPortWhoseTimeoutIsSpentStillHearsThatItCameTooLate(t *testing.T) {
	t.Parallel()
	const timeout = time.Minute
	f := newFleet(t, 1, 5)
	boat := f.join("boat")
	root := must(boat.db.Resolve(patient, "")).Hash
	link.HandleCall(f.stations[0].node, exchange.ClaimMethod, func(ctx context.Context, _ member.Member, _ exchange.Claim) (exchange.ClaimAnswer, error) {
		return exchange.ClaimAnswer{Late: []chunk.Hash{root}}, op.Sleep(ctx, time.Second)
	})
	eventually(t, "the tag was said to be late", func() bool {
		must(boat.x.Nearest(patient))
		_, err := boat.Tag(op.Charge(op.WithTimeout(patient, timeout), timeout), "paper", "")
		return errors.Is(err, ErrCollected)
	})
}

// A busy machine only makes the wait longer, so one quick try will do.
func TestATagAtSeaGetsNoSecondTimeoutToBeClaimed(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	f := newFleet(t, 1, 5)
	boat := f.join("boat")
	link.HandleCall(f.stations[0].node, exchange.ClaimMethod, func(ctx context.Context, _ member.Member, _ exchange.Claim) (exchange.ClaimAnswer, error) {
		return exchange.ClaimAnswer{}, op.Sleep(ctx, time.Hour)
	})
	eventually(t, "a tag whose timeout was spent ended soon", func() bool {
		f.cutOff(true)
		eventually(t, "the boat was at sea", func() bool { return !boat.online() })
		f.cutOff(false)
		began := time.Now()
		must(boat.Tag(op.Charge(op.WithTimeout(patient, timeout), timeout), "paper", ""))
		return time.Since(began) <= timeout*3/4
	})
}

func TestATagDoesNotWaitOutAClaimThatUpkeepIsMaking(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	boat := f.join("boat")
	f.cutOff(true)
	eventually(t, "the boat was at sea", func() bool { return !boat.online() })
	boat.upkeep.claiming.Lock()
	release := time.AfterFunc(time.Minute, boat.upkeep.claiming.Unlock)
	must(boat.Tag(op.WithTimeout(patient, 100*time.Millisecond), "paper", ""))
	if !release.Stop() {
		t.Fatal("it waited for the other claim to end")
	}
	boat.upkeep.claiming.Unlock()
	if _, differ, due := boat.unclaimed(); !differ || !due {
		t.Error("the tag would not be claimed later")
	}
}
