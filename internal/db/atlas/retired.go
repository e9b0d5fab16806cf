package atlas

import (
	"context"

	"tidewater/internal/base/op"
)

// A station that has retired may be switched off at any time, so it confirms nothing more that only it would hold.
// Whatever adds a commit or a tag asks RefuseIfRetired under the lock with which it saves that. A repair, which only
// copies commits that were confirmed before, doesn't ask.

// RefuseIfRetired fails on a station that has retired.
func (db *DB) RefuseIfRetired() error {
	if db.cfg.Retired != nil && db.cfg.Retired() {
		return op.BadInput("this station has retired, and takes no more commits, tags or merges, so nothing is changed; use another peer")
	}
	return nil
}

// AwaitWrites returns once the commits and tags that have got past RefuseIfRetired are saved, or have failed.
func (db *DB) AwaitWrites(ctx context.Context) error {
	_, unlock, err := db.LockOut(ctx)
	if err != nil {
		return err
	}
	unlock()
	db.tagMu.Lock()
	defer db.tagMu.Unlock()
	return nil
}
