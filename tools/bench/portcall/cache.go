//go:build linux

package portcall

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"tidewater/tools/internal/slow"
)

// boundCaches empties each station's page cache, which holds just what the boats have kept, and then keeps it within
// --page-cache. The function that it returns ends that, and gives the most that any station had.
func (b *bench) boundCaches(ctx context.Context) (end func() (most int64, _ error), _ error) {
	if b.PageCache == 0 {
		return func() (int64, error) { return 0, nil }, nil
	}
	unix.Sync() // dirty pages can't be dropped
	for _, p := range b.shore.Fleet {
		if _, err := slow.TrimCache(p.Dir, 0); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var bounding sync.WaitGroup
	most, errs := make([]int64, b.Stations), make([]error, b.Stations)
	for i, p := range b.shore.Fleet {
		bounding.Go(func() { most[i], errs[i] = slow.BoundCache(ctx, p.Dir, b.PageCache*1e6) })
	}
	return func() (int64, error) {
		cancel()
		bounding.Wait()
		return slices.Max(most), errors.Join(errs...)
	}, nil
}
