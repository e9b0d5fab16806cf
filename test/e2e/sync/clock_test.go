package sync_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	. "tidewater/test/harness"
)

func TestACallsFirstListOfWhatIsHeldIsProgress(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat := f.Join("boat")
	boat.MustCommit(Put(1))
	var attempts, advances atomic.Int32
	f.Stations[0].Core().Node.Handle(exchange.SyncMethod, func(_ context.Context, s *link.Stream) error {
		if attempts.Add(1) == 3 {
			return ErrBadInput
		}
		return errors.Join(s.Recv(new(exchange.Hello)), s.Send(exchange.Notice{Held: new(exchange.Held)}), ErrUnreachable)
	})
	_, err := boat.Core().Boat.Sync(op.WithAdvances(Patient, func() { advances.Add(1) }), member.ID{}, false)
	if err == nil || advances.Load() != 1 {
		t.Errorf("two lists renewed the timeout %d times, and the call ended with: %v", advances.Load(), err)
	}
}
