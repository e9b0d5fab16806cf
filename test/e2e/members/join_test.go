package members_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/fxamacker/cbor/v2"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestAJoinThatLostItsAnswerCanBeRepeated(t *testing.T) {
	t.Parallel()
	station := NewFleet(t, 1, 6).Stations[0]
	dir, token := filepath.Join(t.TempDir(), "boat"), Must(station.Invite(Patient, "boat"))
	ctx, cut := context.WithCancel(Patient)
	defer cut()
	station.Core().Node.Handle(exchange.JoinMethod, func(ctx context.Context, s *link.Stream) error {
		_, err := station.Core().WorkingStation().Custody().Redeem(custody.Redemption{Member: s.Peer(), Credential: s.Credential()})
		cut()
		<-ctx.Done()
		return err
	})
	if _, err := Join(ctx, dir, token, station.Addr(), Options{}); !errors.Is(err, context.Canceled) {
		t.Fatalf("the first try: %v", err)
	}
	station.Reopen(station.Options())
	boat, err := Join(Patient, dir, token, station.Addr(), Options{})
	Check(t, err)
	Check(t, boat.Close())
	other := filepath.Join(t.TempDir(), "other")
	if _, err := Join(Patient, other, token, station.Addr(), Options{}); !errors.Is(err, ErrBadInput) {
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
	_, s := Witnesses(t, 2)
	token := Must(s[0].Invite(Patient, "boat"))
	earlier := Must(member.Redeem(token))
	rival := custody.Redemption{Member: earlier.Member(), Credential: earlier.Credential()}
	// The first witness notes the rival just after it has told the other that the token is new.
	link.HandleCall(s[0].Core().Node, link.Method{Name: "redeem"}, func(context.Context, member.Member, custody.Redemption) (any, error) {
		cu := s[0].Core().WorkingStation().Custody()
		before, _, err := cu.Redeemed(rival.Member.Invite)
		if err == nil {
			_, err = cu.Redeem(rival)
		}
		return map[string]any{"First": before, "CaughtUp": true}, err
	})
	if _, err := Join(Patient, t.TempDir(), token, s[1].Addr(), Options{}); !errors.Is(err, ErrBadInput) {
		t.Errorf("the later join: %v", err)
	}
	if noted, _, _ := s[1].Core().WorkingStation().Custody().Redeemed(rival.Member.Invite); noted.Member != rival.Member {
		t.Error("the witnesses have noted two members for one token, so neither can join")
	}
}

// readAtAStationThatMissedTheJoin has a new boat, which has restarted, read at the one station of three that is up.
func readAtAStationThatMissedTheJoin(t *testing.T, ctx context.Context, before func(boat *TestPeer)) {
	f, s := Witnesses(t, 3)
	f.Load(5)
	f.AwaitAllCopies()
	Stop(s[2])
	boat := f.Join("boat")
	Stop(s[0], s[1], boat)
	Start(s[2])
	boat.OpenAtRest()
	before(boat)
	if _, err := boat.Query(ctx, Query{Root: f.Loaded}, io.Discard); err != nil {
		t.Fatalf("a member can't read with two stations down: %v", err)
	}
}

func TestAStationThatMissedAJoinLetsThatMemberRead(t *testing.T) {
	t.Parallel()
	readAtAStationThatMissedTheJoin(t, Patient, func(*TestPeer) {})
}

func TestAStationThatMissedAJoin_AtAStationThatItDoesNotList(t *testing.T) {
	t.Parallel()
	for _, older := range []bool{false, true} {
		t.Run(fmt.Sprint("by an older build: ", older), func(t *testing.T) {
			t.Parallel()
			f, s := Witnesses(t, 3)
			f.Load(5)
			f.AwaitAllCopies()
			Stop(s[2])
			newer := f.Join("station").MustServe(ServeOptions{})
			boat := &TestPeer{T: t, Dir: t.TempDir()}
			boat.Adopt(Join(Patient, boat.Dir, Must(s[0].Invite(Patient, "boat")), newer.Addr(), boat.Options()))
			if older { // which gave it no proof; it has called since
				var b chunk.Batch
				b.Delete("join-proof")
				Check(t, boat.Core().Store.Apply(&b))
				Eventually(t, "a sync brought a proof", func() bool {
					boat.MustSync()
					_, has, _ := boat.Core().Store.Meta("join-proof")
					return has
				})
			}
			Stop(s[0], s[1], newer, boat)
			Start(s[2])
			boat.OpenAtRest()
			if result, err := boat.Query(Patient, Query{Root: f.Loaded}, io.Discard); err != nil || result.Records != 5 {
				t.Errorf("the member reads %d records: %v", result.Records, err)
			}
		})
	}
}

func TestJoinsThatHaveSplitTheWitnessesHaveOneWinner(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 2)
	f.Join("boat")
	f.AwaitAllCopies()
	token, dirs := Must(s[0].Invite(Patient, "boat")), []string{t.TempDir(), t.TempDir()}
	// Each says that the token is new, and is then cut off before it is told.
	for _, witness := range s {
		link.HandleCall(witness.Core().Node, link.Method{Name: "redeem"}, func(_ context.Context, _ member.Member, r custody.Redemption) (any, error) {
			if !r.Member.ID.IsZero() {
				return nil, ErrUnreachable
			}
			return map[string]any{"First": custody.Redemption{}, "CaughtUp": true}, nil
		})
		witness.Core().Node.Handle(link.Method{Name: "stock"}, func(context.Context, *link.Stream) error { return ErrUnreachable })
	}
	noted := map[member.ID]bool{}
	for i, witness := range s {
		Eventually(t, "a witness had noted its own caller", func() bool {
			if _, err := Join(WithTimeout(t.Context(), time.Second), dirs[i], token, witness.Addr(), Options{}); !errors.Is(err, ErrUnreachable) {
				t.Fatalf("a join that is cut off: %v", err)
			}
			r, known, _ := witness.Core().WorkingStation().Custody().Redeemed(Must(member.Redeem(token)).Member().Invite)
			if known {
				noted[r.Member.ID] = true
			}
			return known
		})
	}
	if len(noted) != 2 {
		t.Fatal("the witnesses are not split")
	}
	Stop(s...)
	Start(s...)
	winners := 0
	for i, witness := range s {
		if boat, err := Join(Patient, dirs[i], token, witness.Addr(), Options{}); err == nil {
			winners++
			Must(boat.Sync(Patient, SyncOptions{Peer: s[1-i].Addr()}))
			Check(t, boat.Close())
		} else if !errors.Is(err, ErrBadInput) {
			t.Fatalf("the same join again: %v", err)
		}
	}
	if winners != 1 {
		t.Errorf("the token has made %d members", winners)
	}
}

// withFailingWrites reopens a station on a disk whose packs take no writes while the result is set.
func withFailingWrites(station *TestPeer) *atomic.Bool {
	var failing atomic.Bool
	o := station.Options()
	o = OnDisk(o, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if failing.Load() && o.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(o.Path, ".pack") {
			return &fs.PathError{Op: "write", Path: o.Path, Err: syscall.EFBIG}
		}
		return nil
	})))
	station.Reopen(o)
	return &failing
}

func TestAJoinAtAStationThatCannotWriteIsOutOfReach(t *testing.T) {
	t.Parallel()
	station := NewFleet(t, 1, 5).Stations[0]
	failing := withFailingWrites(station)
	dir, token := filepath.Join(t.TempDir(), "boat"), Must(station.Invite(Patient, "boat"))
	failing.Store(true)
	_, err := Join(op.WithTimeout(Patient, 2*time.Second), dir, token, station.Addr(), Options{})
	if failing.Store(false); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("the join gives %v", err)
	}
	Check(t, Must(Join(Patient, dir, token, station.Addr(), Options{})).Close())
}

func TestAWitnessDoesNotAnswerForATokenThatItCouldNotSave(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	station := f.Stations[0]
	failing, too := withFailingWrites(f.Stations[1]), withFailingWrites(f.Stations[2])
	Check(t, Must(Join(Patient, filepath.Join(t.TempDir(), "first"), Must(station.Invite(Patient, "boat")), station.Addr(), Options{})).Close())
	dir, token := filepath.Join(t.TempDir(), "boat"), Must(station.Invite(Patient, "boat"))
	failing.Store(true)
	too.Store(true)
	_, err := Join(op.WithTimeout(Patient, 2*time.Second), dir, token, station.Addr(), Options{})
	too.Store(false)
	if failing.Store(false); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("the join gives %v", err)
	}
	Check(t, Must(Join(Patient, dir, token, station.Addr(), Options{})).Close())
}

func TestATokensNoteThatIsOnlyInMemoryIsToldToNoStation(t *testing.T) {
	t.Parallel()
	for name, note := range map[string]func(*custody.Custodian, custody.Redemption) error{
		"new":       func(cu *custody.Custodian, r custody.Redemption) error { _, err := cu.Redeem(r); return err },
		"corrected": (*custody.Custodian).CorrectRedemption,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			station := NewFleet(t, 1, 5).Stations[0]
			failing := withFailingWrites(station)
			cu, boat := station.Core().WorkingStation().Custody(), Must(member.Redeem(Must(station.Invite(Patient, "boat"))))
			r, before := custody.Redemption{Member: boat.Member(), Credential: boat.Credential()}, cu.Records().Tokens
			answered := func() bool {
				type answer struct {
					First    custody.Redemption
					CaughtUp bool
				}
				a, _ := link.Call[custody.Redemption, answer](Patient, station.Core().Node, link.Target{ID: station.Core().Self.ID()},
					link.Method{Name: "redeem"}, custody.Redemption{Member: member.Member{Invite: r.Member.Invite}})
				return a.First.Member == r.Member
			}
			listed := func() bool {
				type request struct {
					Records bool
					Within  time.Duration
				}
				stream := Must(station.Core().Node.Open(Patient, link.Target{ID: station.Core().Self.ID()}, link.Method{Name: "stock"}))
				defer stream.Close()
				var report cbor.RawMessage
				Check(t, stream.Send(request{Records: true}))
				Check(t, stream.Recv(&report))
				return bytes.Contains(report, r.Credential)
			}
			failing.Store(true)
			err := note(cu, r)
			named, inventory, summed := answered(), listed(), cu.Records().Tokens != before
			if failing.Store(false); err == nil || named || inventory || summed {
				t.Errorf("after the error %v, it names the member: %t, lists it: %t, and counts it as a copy: %t", err, named, inventory, summed)
			}
			if !answered() || !listed() || cu.Records().Tokens == before {
				t.Error("the note is held back although the disk works")
			}
		})
	}
}

func TestNobodyJoinsInACutOffHarbour(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	token := Must(s[0].Invite(Patient, "boat"))
	s[0].MarkerPath()
	Stop(s[:2]...)
	if boat, err := Join(AWhile, t.TempDir(), token, s[2].Addr(), Options{}); err == nil {
		t.Fatalf("a boat has joined where the others won't find it listed: %v", boat.Close())
	} else if !errors.Is(err, ErrUnreachable) {
		t.Fatal(err)
	}
	Start(s[1])
	Check(t, Must(Join(Patient, t.TempDir(), token, s[2].Addr(), Options{})).Close())
	Stop(s[2])
	Start(s[0])
	if members := Must(f.Stations[0].Members(Patient)); len(members) != 4 {
		t.Errorf("a station lists %d of 4 members, as if they were all", len(members))
	}
}

func TestATokenAdmitsOneMemberAtAnyStationAndIsBarredWithIt(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	token := Must(f.Stations[0].Invite(Patient, "boat"))
	boat := Must(Join(Patient, t.TempDir(), token, f.Stations[1].Addr(), Options{}))
	Check(t, boat.Close())
	if _, err := Join(Patient, t.TempDir(), token, f.Stations[2].Addr(), Options{}); !errors.Is(err, ErrBadInput) {
		t.Fatalf("a second use of a token: %v", err)
	}
	// Whoever has the token can make another key from it without joining.
	twin := Must(member.Redeem(token)).Member()
	Check(t, f.Stations[0].Revoke(Patient, CoreOf(boat).Self.ID().String()))
	for _, s := range f.Stations {
		Eventually(t, "the token was barred", func() bool { return s.Core().Rosters.Roster().Revoked(twin) })
	}
}

func TestKnownBugAStationThatMissedAnOlderBuildsJoinLetsThatMemberReadNothingByItself(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a member can't read", func(t *testing.T) {
		readAtAStationThatMissedTheJoin(t, AWhile, func(boat *TestPeer) { boat.Core().Node.Show(nil) })
	})
}
