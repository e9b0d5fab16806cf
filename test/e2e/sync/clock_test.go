package sync_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	. "tidewater/test/harness"
)

// The station's delays stand for a long link.
func TestASlowDialLeavesAnUploadTimeForItsFirstStep(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat := f.Join("boat")
	boat.MustCommit(Put(1))
	const timeout = 8 * time.Second
	f.Stations[0].Core().Node.Handle(exchange.SyncMethod, func(ctx context.Context, s *link.Stream) error {
		return errors.Join(s.Recv(new(exchange.Hello)), op.Sleep(ctx, timeout/2), s.Send(exchange.Notice{Held: new(exchange.Held)}),
			op.Sleep(ctx, timeout*5/8), op.BadInput("the boat has stayed"))
	})
	if _, err := boat.Sync(WithTimeout(Patient, timeout), SyncOptions{}); err == nil || !strings.Contains(err.Error(), "has stayed") {
		t.Errorf("the call ended with: %v", err)
	}
}
