package atlas

import (
	"context"
)

// A station that has retired may be switched off at any time, so it confirms nothing more that only it would hold.
// Whatever adds a commit or a tag asks RefuseIfRetired under the lock with which it saves that. A repair, which only
// copies commits that were confirmed before, doesn't ask.

// AwaitWrites returns once the commits and tags that have got past RefuseIfRetired are saved, or have failed.
func (db *DB) AwaitWrites(ctx context.Context) error {
	_, unlock, err := db.LockOut(ctx)
	if err != nil {
		return err
	}
	unlock()
	db.Roots.AwaitTags()
	return nil
}
