package station

import (
	"context"

	"tidewater/internal/db/recovery"
	"tidewater/internal/model/history"
	"tidewater/internal/station/custody"
	"tidewater/internal/store/chunk"
)

// GoBack makes a station that is only open forget the roots that root doesn't hold. It must then be closed.
//
// Backups that were taken at different times can have a head whose commits are in none of them. No station can tell that from
// one whose commits are on a boat at sea, so only the operator gives it up. The folder is then like an older backup, and is trusted
// no more than one: it catches up at its next start, and takes the later roots back from any station that still has them.
func (s *Station) GoBack(ctx context.Context, root history.Root, dropPending bool) (w recovery.WentBack, err error) {
	ahead := false
	for _, head := range s.heads.list() {
		held, err := root.Contains(ctx, s.store, head)
		if ahead = ahead || !held; err != nil {
			return w, err
		}
	}
	s.marker.Erase()
	return recovery.GoBack(ctx, s.db, root, dropPending, func(b *chunk.Batch) {
		if ahead {
			b.Set(headsKey, history.Marshal([]history.Root{root}))
			b.Set(placeKey, history.Marshal(place{}))
			b.Delete(behindKey)
			custody.ForgetCheckpoint(b)
		}
	})
}
