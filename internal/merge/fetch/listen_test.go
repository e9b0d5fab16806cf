package fetch

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestABestEffortReadDoesNotListenForNeighboursAgainAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listens := func(ctx context.Context) (did bool) {
			Listen(ctx, func() { did = true; time.Sleep(time.Second) })
			return did
		}
		read := ForTrees(t.Context())
		if listens(read); !listens(read) {
			t.Error("a read of a retained root has stopped listening")
		}
		if NoteBestEffort(read, errors.New("collected")); listens(read) {
			t.Error("a last chance has listened again at once")
		}
		if !listens(AsBestEffort(t.Context(), errors.New("collected"))) {
			t.Error("another read has not listened")
		}
		cut, cancel := context.WithCancel(read)
		if cancel(); !listens(cut) || !listens(read) {
			t.Error("a search that is old, or was cut short, has counted")
		}
	})
}
