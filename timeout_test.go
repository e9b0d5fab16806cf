package tidewater

import (
	"context"
	"errors"
	"strings"
	"testing"
)

func TestACallBehindOneThatWaitsForPeersEndsByItsOwnTimeout(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(100)
	boat := f.join("boat")
	f.cutOff(true)
	commit := func(ctx context.Context, edit string) error {
		_, err := boat.Commit(ctx, strings.NewReader(edit), CommitOptions{})
		return err
	}
	ctx, cancel := context.WithCancel(patient)
	ahead := make(chan error, 3)
	defer func() { cancel(); <-ahead; <-ahead; <-ahead }()
	go func() { ahead <- commit(ctx, patch(1, `"count":1`)) }() // of a record that is not aboard
	go func() { _, err := boat.Keep(ctx, west); ahead <- err }()
	eventually(t, "a collection gave up behind the keep", func() bool {
		check(t, commit(hasty, put(1000))) // which waits for neither
		_, err := boat.Collect(hasty)
		return errors.Is(err, ErrUnreachable) || len(ahead) > 0
	})
	boat.commit(put(1001)) // by now the patch is waiting, and the last check fails if this outlasts it
	go func() { _, err := boat.Sync(ctx, SyncOptions{}); ahead <- err }()
	eventually(t, "a sync queued behind it", func() bool { return boat.syncer.progress.Load() != nil || len(ahead) > 0 })

	_, syncErr := boat.Sync(hasty, SyncOptions{})
	_, collectErr := boat.Collect(hasty)
	if !errors.Is(syncErr, ErrUnreachable) || !errors.Is(collectErr, ErrUnreachable) || len(ahead) > 0 {
		t.Errorf("%d calls ahead of them had to end before sync said %v, and gc %v", len(ahead), syncErr, collectErr)
	}
}
