package tidewater

import (
	"context"
	"errors"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
)

// The station is slow only to give a sign of life, and far slower than it need be, so that no pause of the machine matters.
func TestKnownBugWithoutATimeoutASlowLinkPassesForNone(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the boat takes itself for at sea", func(t *testing.T) {
		f := newFleet(t, 1, 5)
		station, boat := f.stations[0], f.join("boat")
		station.commit(putA(`"x":1`))
		station.sync()
		boat.sync()
		link.HandleCall(station.node, link.Method{Name: "directory", Least: member.Reader}, func(ctx context.Context, _ member.Member, _ map[string]any) (map[string]any, error) {
			return map[string]any{}, op.Sleep(ctx, 30*probeTimeout)
		})
		if _, err := boat.History(t.Context(), "a", ""); errors.Is(err, ErrUnreachable) {
			t.Errorf("the boat takes itself for at sea: %v", err)
		}
	})
}
