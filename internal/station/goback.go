package station

import (
	"context"

	"tidewater/internal/model/history"
	"tidewater/internal/station/custody"
	"tidewater/internal/store/chunk"
)

// GoBack makes a station that is only open forget the roots that root doesn't hold, and returns how many. It must then be closed.
//
// Backups that were taken at different times can have a head whose commits are in none of them. No station can tell that from
// one whose commits are on a boat at sea, so only the operator gives it up. The folder is then like an older backup, and is trusted
// no more than one: it catches up at its next start, and takes the later roots back from any station that still has them.
func (s *Station) GoBack(ctx context.Context, root history.Root, dropPending bool) (forgotten int64, err error) {
	var b chunk.Batch
	for _, head := range s.heads.list() {
		if held, err := root.Contains(ctx, s.store, head); err != nil {
			return 0, err
		} else if !held {
			b.Set(headsKey, history.Marshal([]history.Root{root}))
			b.Set(placeKey, history.Marshal(place{}))
			b.Delete(behindKey)
			custody.ForgetCheckpoint(&b)
			break
		}
	}
	s.marker.Erase()
	return s.db.GoBack(ctx, &b, root, dropPending)
}
