package tidewater

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/exchange"
	"tidewater/internal/link"
	"tidewater/internal/station/custody"
)

func TestAJoinThatLostItsAnswerCanBeRepeated(t *testing.T) {
	t.Parallel()
	station := newFleet(t, 1, 6).stations[0]
	dir, token := filepath.Join(t.TempDir(), "boat"), must(station.Invite(patient, "boat"))
	ctx, cut := context.WithCancel(patient)
	defer cut()
	station.node.Handle(exchange.JoinMethod, func(ctx context.Context, s *link.Stream) error {
		_, err := station.workingStation().Custody().Redeem(custody.Redemption{Member: s.Peer(), Credential: s.Credential()})
		cut()
		<-ctx.Done()
		return err
	})
	if _, err := Join(ctx, dir, token, station.addr(), Options{}); !errors.Is(err, context.Canceled) {
		t.Fatalf("the first try: %v", err)
	}
	station.reopen(station.options())
	boat, err := Join(patient, dir, token, station.addr(), Options{})
	check(t, err)
	check(t, boat.Close())
	other := filepath.Join(t.TempDir(), "other")
	if _, err := Join(patient, other, token, station.addr(), Options{}); !errors.Is(err, ErrBadInput) {
		t.Errorf("the token in another folder: %v", err)
	}
	for _, left := range []string{other, filepath.Join(dir, "identity.joining")} {
		if _, err := os.Stat(left); err == nil {
			t.Errorf("%s is left", left)
		}
	}
}
