package exchange

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/knownbug"
	"tidewater/internal/link"
	"tidewater/internal/op"
)

// The timeout is too long to end a search, however busy the machine is. What counts is how much of it is left.
func TestKnownBugSearchesThatWaitForASilentPeerAreNotTakenOffTheTimeout(t *testing.T) {
	knownbug.Expect(t, "still has its whole timeout", func(t *testing.T) {
		sh := newShore(t, 2, 1, 1, 1)
		asker, root := sh.stations[0], chunk.Hash{1}
		asker.library = roots{{Hash: root, Version: history.Settled(root), Collected: true}}
		asker.locateLimit = 500 * time.Millisecond
		neverAnswer(sh.stations[1], locateMethod)
		ctx, began := op.Begin(op.WithTimeout(t.Context(), time.Hour)), time.Now()
		for time.Since(began) < 2*time.Second {
			must(asker.Locate(ctx, root.String()))
		}
		if op.Timeout(ctx) == time.Hour {
			t.Errorf("after %v in which no peer answered, the command still has its whole timeout", time.Since(began))
		}
	})
}

func TestKnownBugACheckThatStartsAgainCountsTheSameWorkAsProgress(t *testing.T) {
	knownbug.Expect(t, "renewed the timeout", func(t *testing.T) {
		sh := newShore(t, 1, 1, 1, 1)
		station := sh.stations[0]
		station.Node.Handle(VerifyMethod, func(_ context.Context, s *link.Stream) error {
			var req VerifyRequest
			same := op.Progress{Stage: "reading", Unit: "segments", Done: 1, Total: 2}
			return errors.Join(s.Recv(&req), s.Send(VerifyNotice{Progress: &same}), op.Unreachable("it breaks off"))
		})
		boat, renewals := sh.boatAt(station), 0
		_, err := boat.verify(t.Context(), station.Self.ID(), VerifyRequest{}, func(advanced bool) {
			if advanced {
				renewals++
			}
		})
		if renewals > 1 {
			t.Errorf("the same segment renewed the timeout %d times, before: %v", renewals, err)
		}
	})
}
