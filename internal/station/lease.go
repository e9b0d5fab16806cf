package station

import (
	"context"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
)

// A boat reads the root that its call ended with for as long as its link takes.
const (
	leaseQuiet = 3 * time.Second
	maxLease   = time.Hour
)

// lease retains a root until the member has stopped asking this station for things.
func (s *Station) lease(root history.Root, to member.Member) {
	if to.Role == member.Station {
		return
	}
	release, began := s.db.Hold(root.Hash), time.Now()
	leasing := s.spawn(func(ctx context.Context) {
		defer release()
		for op.Sleep(ctx, leaseQuiet) == nil && time.Since(began) < maxLease {
			// Its next call ends the lease too, or a busy boat would hold every root.
			if current, _ := s.leases.Load(to.ID); current != began || s.x.Node.Quiet(to.ID) >= leaseQuiet {
				return
			}
		}
	})
	if s.leases.Store(to.ID, began); !leasing {
		release()
	}
}
