package custody

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// vainReplays is a shore whose replays all fail, each after waiting for a chunk.
type vainReplays struct{ Host }

func (vainReplays) Replay(ctx context.Context, _, _ history.Root) error {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	<-ctx.Done()
	return ctx.Err()
}

func TestReplaysThatFailUseUpTheTimeoutOfARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cu, a := &Custodian{host: vainReplays{}, log: slog.New(slog.DiscardHandler)}, &attempts{urgent: true, timeout: 30 * time.Second}
		began := time.Now()
		for range 300 {
			if cu.replayInTime(t.Context(), history.Root{}, history.Root{}, a) == nil {
				t.Fatal("a replay succeeded")
			}
		}
		if took := time.Since(began); took != a.timeout {
			t.Errorf("they took %v of a timeout of %v", took, a.timeout)
		}
	})
}

// deadlineOfReplay is a shore whose replays succeed, and note when they would have been given up.
type deadlineOfReplay struct {
	Host
	at *time.Time
}

func (h deadlineOfReplay) Replay(ctx context.Context, _, _ history.Root) error {
	*h.at, _ = ctx.Deadline()
	return nil
}

func TestTheReplayOfARepairHasOnlyWhatIsLeftOfItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host, a := deadlineOfReplay{at: new(time.Time)}, &attempts{urgent: true, timeout: time.Minute, vain: 20 * time.Second, tried: map[chunk.Hash]bool{}}
		err := (&Custodian{host: host}).remake(t.Context(), history.Root{}, history.Root{}, gap{}, a)
		if left := time.Until(*host.at); err != nil || left != 40*time.Second {
			t.Errorf("the replay had %v: %v", left, err)
		}
	})
}
