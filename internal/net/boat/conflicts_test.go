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
	"tidewater/internal/db/core"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// cutAtConflicts is a link that fails just when conflicts are asked for.
type cutAtConflicts struct {
	core.Network
	cut *atomic.Bool
}

func (n cutAtConflicts) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	if n.cut.Load() && len(w.Select.Keys) > 0 && w.Select.Keys[0][0] == byte(index.Conflicts) {
		return op.ErrUnreachable
	}
	return n.Network.Fetch(ctx, w, got)
}

// cutAtBorrowing is a link that fails when a full disk asks for what it only wants to read.
type cutAtBorrowing struct {
	core.Network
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

// syncAndCount does what a sync that a user has asked for does.
func syncAndCount(ctx context.Context, b Boat, station member.ID) ([]string, error) {
	b.Reports = true
	r := got(b.Sync(ctx, station, true))
	_, ids, err := b.Conflicts(ctx, &r, r.Root.Hash)
	if err == nil {
		b.Reported(&r)
	}
	return ids, err
}

func TestConflictsThatCannotBeCountedAreLeftToTheNextSync(t *testing.T) {
	for name, c := range map[string]struct{ full, leftBefore bool }{
		"first_call":          {},
		"handed_over_earlier": {leftBefore: true},
		"full_disk":           {full: true, leftBefore: true},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := op.WithTimeout(t.Context(), time.Minute)
			disk, cut := &brimmingDisk{FS: vfs.Default}, new(atomic.Bool)
			shore, join := newShoreOn(ctx, t, disk)
			station := shore.X.Self.ID()
			b := join(func(x *exchange.Exchange) core.Network { return cutAtBorrowing{cutAtConflicts{x, cut}, &disk.full} })
			for x, p := range []Boat{shore, b} {
				got(p.DB.Commit(ctx, strings.NewReader(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"a","x":%d}}`, x)), nil, ""))
			}
			got(shore.Sync(ctx, station, false))
			if hasty := b; c.leftBefore {
				hasty.NoWait = true
				got(hasty.Sync(ctx, station, false))
			}
			disk.full.Store(c.full)
			cut.Store(!c.full)
			if ids, err := syncAndCount(ctx, b, station); !errors.Is(err, op.ErrUnreachable) {
				t.Errorf("with no way to count them, it names %q: %v", ids, err)
			}
			if !b.DB.Head().IsSettled() {
				t.Error("its commit is still pending")
			}
			disk.full.Store(false)
			cut.Store(false)
			for _, want := range [][]string{{"a"}, nil} {
				if ids := got(syncAndCount(ctx, b, station)); !slices.Equal(ids, want) {
					t.Errorf("a later sync names %q, and not %q", ids, want)
				}
			}
		})
	}
}

func TestAnUnreadableNoteOfSuspectsIsNoCountOfZero(t *testing.T) {
	ctx := op.WithTimeout(t.Context(), time.Minute)
	shore, _ := newShore(ctx, t)
	for _, key := range []string{suspectsKey, "left-behind/a"} {
		var batch chunk.Batch
		batch.Set(key, []byte{0xff})
		if err := shore.X.Store.Apply(&batch); err != nil {
			t.Fatal(err)
		}
		for _, want := range []error{errSuspectsLost, nil} {
			if _, err := syncAndCount(ctx, shore, shore.X.Self.ID()); !errors.Is(err, want) {
				t.Errorf("with %s damaged, the count ends with %v, and not %v", key, err, want)
			}
		}
	}
}
