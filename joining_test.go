package tidewater

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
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

func TestJoinsThatRaceWithOneTokenDoNotSplitTheWitnesses(t *testing.T) {
	t.Parallel()
	_, s := witnesses(t, 2)
	token := must(s[0].Invite(patient, "boat"))
	earlier := must(member.Redeem(token))
	rival := custody.Redemption{Member: earlier.Member(), Credential: earlier.Credential()}
	// The first witness notes the rival just after it has told the other that the token is new.
	link.HandleCall(s[0].node, link.Method{Name: "redeem"}, func(context.Context, member.Member, custody.Redemption) (any, error) {
		cu := s[0].workingStation().Custody()
		before, _, err := cu.Redeemed(rival.Member.Invite)
		if err == nil {
			_, err = cu.Redeem(rival)
		}
		return map[string]any{"First": before, "CaughtUp": true}, err
	})
	if _, err := Join(patient, t.TempDir(), token, s[1].addr(), Options{}); !errors.Is(err, ErrBadInput) {
		t.Errorf("the later join: %v", err)
	}
	if noted, _, _ := s[1].workingStation().Custody().Redeemed(rival.Member.Invite); noted.Member != rival.Member {
		t.Error("the witnesses have noted two members for one token, so neither can join")
	}
}

// readAtAStationThatMissedTheJoin has a new boat, which has restarted, read at the one station of three that is up.
func readAtAStationThatMissedTheJoin(t *testing.T, ctx context.Context, before func(boat *testPeer)) {
	f, s := witnesses(t, 3)
	f.load(5)
	f.awaitAllCopies()
	stop(s[2])
	boat := f.join("boat")
	stop(s[0], s[1], boat)
	start(s[2])
	boat.openAtRest()
	before(boat)
	if _, err := boat.Query(ctx, Query{Root: f.loaded}, io.Discard); err != nil {
		t.Fatalf("a member can't read with two stations down: %v", err)
	}
}

func TestAStationThatMissedAJoinLetsThatMemberRead(t *testing.T) {
	t.Parallel()
	readAtAStationThatMissedTheJoin(t, patient, func(*testPeer) {})
}
