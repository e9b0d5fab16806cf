package members_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	. "tidewater"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	. "tidewater/test/harness"
)

func TestRevoke_HoldsAtAStationThatHasJustComeBack(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	f.Load(5)
	f.AwaitAllCopies()
	stolen := f.Join("boat")
	Stop(s[2])
	Check(t, s[0].Revoke(Patient, stolen.Core().Self.ID().String()))
	for _, other := range s[:2] { // the boat is quicker than the stations are to compare rosters
		other.Core().Node.Handle(link.Method{Name: "roster.news"}, func(context.Context, *link.Stream) error { return ErrUnreachable })
	}
	s[2].OpenAtRest()
	s[2].Core().Node.Handle(link.Method{Name: "roster.news"}, func(context.Context, *link.Stream) error { return ErrUnreachable })
	read := link.Method{Name: "read", Least: member.Reader}
	link.HandleCall(s[2].Core().Node, read, func(context.Context, member.Member, bool) (bool, error) { return true, nil })
	s[2].MustServe(ServeOptions{})
	if served, _ := link.Call[bool, bool](Patient, stolen.Core().Node, link.Target{Addr: s[2].Addr()}, read, true); served {
		t.Error("the revoked boat is served, though stations that know are in reach")
	}
}

func TestRevoke_RefusesTheLastStation(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	last, office := f.Stations[0], f.Join("boat")
	Check(t, os.WriteFile(filepath.Join(office.Dir, "atlas.key"), Must(os.ReadFile(filepath.Join(last.Dir, "atlas.key"))), 0o600))
	self := last.Core().Self.Member()
	for _, id := range []string{self.ID.String(), self.ID.Hex(), self.Invite.Hex()} {
		if err := office.Revoke(Patient, id); !errors.Is(err, ErrBadInput) {
			t.Fatalf("revoking the last station: %v", err)
		}
	}
	office.MustSync()
	f.Join("station").MustServe(ServeOptions{}).MustSync() // of which the office has yet to hear
	Check(t, office.Revoke(Patient, self.ID.String()))
}

func TestRevoke_OfAnIDThatNobodyHas(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	id := f.Join("boat").Core().Self.ID()
	id[0]++
	before := s[0].Core().Rosters.Roster().Digest()
	if err := s[0].Revoke(Patient, id.String()); !errors.Is(err, ErrBadInput) || s[0].Core().Rosters.Roster().Digest() != before {
		t.Fatalf("with all stations up: %v", err)
	}
	Stop(s[1], s[2])
	if err := s[0].Revoke(Hasty, id.String()); !errors.Is(err, ErrUnreachable) || !s[0].Core().Rosters.Roster().Revoked(member.Member{ID: id}) {
		t.Fatalf("with most witnesses down: %v", err)
	}
}
