package boat

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/net/exchange"
	"tidewater/internal/store/chunk"
	"tidewater/test/knownbug"
)

// cutAtConflicts is a link that fails just when conflicts are asked for.
type cutAtConflicts struct {
	atlas.Network
	cut *atomic.Bool
}

func (n cutAtConflicts) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	if n.cut.Load() && len(w.Select.Keys) > 0 && w.Select.Keys[0][0] == byte(index.Conflicts) {
		return op.ErrUnreachable
	}
	return n.Network.Fetch(ctx, w, got)
}

func TestASyncThatCannotCountItsConflictsLeavesThemToTheNext(t *testing.T) {
	ctx := op.WithTimeout(t.Context(), time.Minute)
	shore, join := newShore(ctx, t)
	cut, station := new(atomic.Bool), shore.X.Self.ID()
	b := join(func(x *exchange.Exchange) atlas.Network { return cutAtConflicts{x, cut} })
	for x, p := range []Boat{shore, b} {
		got(p.DB.Commit(ctx, strings.NewReader(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"a","x":%d}}`, x)), nil, ""))
	}
	got(shore.Sync(ctx, station, false))
	hasty := b
	hasty.NoWait = true
	got(hasty.Sync(ctx, station, false))
	cut.Store(true)
	if r, err := b.Sync(ctx, station, true); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("with no way to count them, it reports %d conflicts: %v", r.Conflicts, err)
	}
	cut.Store(false)
	if r := got(b.Sync(ctx, station, true)); r.Conflicts != 1 || !slices.Equal(r.ConflictIDs, []string{"a"}) {
		t.Errorf("the next sync counts %d conflicts, and names %q", r.Conflicts, r.ConflictIDs)
	}
}

// cutAtBorrowing is a link that fails when a full disk asks for what it only wants to read.
type cutAtBorrowing struct {
	atlas.Network
	cut *atomic.Bool
}

func (n cutAtBorrowing) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	if n.cut.Load() && fetch.MayCarryOn(ctx, chunk.ErrDiskFull) {
		return op.ErrUnreachable
	}
	return n.Network.Fetch(ctx, w, got)
}

// A brimmingDisk has less room than the reserve while it is full.
type brimmingDisk struct {
	vfs.FS
	full atomic.Bool
}

func (d *brimmingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if !d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 32 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 100 << 20}, nil
}

func TestAFullBoatThatCannotCountItsConflictsSaysSoAndMovesOn(t *testing.T) { failToCount(t) }

func TestKnownBugNoLaterSyncCountsWhatAFullBoatCouldNot(t *testing.T) {
	knownbug.Expect(t, "counts 0 conflicts", func(t *testing.T) {
		if r := got(failToCount(t)()); r.Conflicts != 1 {
			t.Errorf("the next sync counts %d conflicts", r.Conflicts)
		}
	})
}

// failToCount returns a sync with room, and a link that works.
func failToCount(t *testing.T) (next func() (Report, error)) {
	ctx := op.WithTimeout(t.Context(), time.Minute)
	disk := &brimmingDisk{FS: vfs.Default}
	shore, join := newShoreOn(ctx, t, disk)
	station := shore.X.Self.ID()
	b := join(func(x *exchange.Exchange) atlas.Network { return cutAtBorrowing{x, &disk.full} })
	for x, p := range []Boat{shore, b} {
		got(p.DB.Commit(ctx, strings.NewReader(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"a","x":%d}}`, x)), nil, ""))
	}
	got(shore.Sync(ctx, station, false))
	hasty := b
	hasty.NoWait = true
	got(hasty.Sync(ctx, station, false))
	disk.full.Store(true)
	if r, err := b.Sync(ctx, station, true); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("with no way to count them, it reports %d conflicts: %v", r.Conflicts, err)
	}
	if !b.DB.Head().IsSettled() {
		t.Error("its commit is still pending")
	}
	return func() (Report, error) {
		disk.full.Store(false)
		return b.Sync(ctx, station, true)
	}
}
