package tags_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

// silence has a station take in nothing more, as if it were paused, until the test ends.
func silence(p *TestPeer) {
	gate := p.Gate
	gate.Paused.Lock()
	p.T.Cleanup(gate.Paused.Unlock)
}

// stationOf syncs a boat, and returns the station that it called.
func stationOf(f *Fleet, boat *TestPeer) *TestPeer {
	called := boat.MustSync().Peer
	return f.Stations[slices.IndexFunc(f.Stations, func(s *TestPeer) bool { return s.Core().Self.ID().String() == called })]
}

func TestOneSilentStationIsPassedOver(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]func(*TestPeer) (int, error){
		"log":     func(p *TestPeer) (int, error) { log, err := p.Log(Patient, "", 10); return len(log) - 1, err },
		"members": func(p *TestPeer) (int, error) { members, err := p.Members(Patient); return len(members) - 4, err },
		"conflicts": func(p *TestPeer) (int, error) {
			var out bytes.Buffer
			err := p.Conflicts(Patient, "", &out)
			return strings.Count(out.String(), "\n"), err
		},
		"a shared tag": func(p *TestPeer) (int, error) {
			lines, err := p.Ask(Patient, Query{Root: "paper"})
			return len(lines), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 3, 5)
			writer := f.Join("boat")
			writer.MustCommit(`{"op":"put","doc":{"occurrenceID":"a","count":1}}`)
			f.Stations[0].MustCommit(`{"op":"put","doc":{"occurrenceID":"a","count":2}}`)
			f.Stations[0].MustSync()
			root := writer.MustSync().Root
			f.AwaitCopies()
			reader := f.Join("reader")
			called := stationOf(f, reader)
			Must(writer.ShareTag(Patient, "paper", root))
			silence(called)
			if n, err := read(reader); n != 1 || err != nil {
				t.Errorf("it found %d, and not 1: %v", n, err)
			}
		})
	}
}

func TestANameIsBadInputOnlyIfTheWitnessesDenyIt(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	boat, away := f.Join("boat"), f.Stations[2]
	for _, p := range []*TestPeer{boat, away} {
		if _, err := p.Ask(Patient, Query{Root: "paper"}); !errors.Is(err, ErrBadInput) {
			t.Errorf("a tag that nobody has shared: %v", err)
		}
	}
	var late *TestPeer
	away.Reopen(Options{}, func() {
		Must(f.Stations[0].ShareTag(Patient, "paper", f.Loaded))
		late = f.Join("boat")
		Check(t, errors.Join(late.Close(), f.Stations[0].Close(), f.Stations[1].Close()))
	})
	for _, p := range []*TestPeer{boat, away} {
		if _, err := p.Ask(Hasty, Query{Root: "paper"}); !errors.Is(err, ErrUnreachable) || errors.Is(err, ErrBadInput) {
			t.Errorf("a tag that is out of reach: %v", err)
		}
		if err := p.Revoke(Hasty, "Skua"); !errors.Is(err, ErrUnreachable) {
			t.Errorf("a member's name that may be out of reach: %v", err)
		}
	}
}

func TestAStationThatIsCutOffSaysThatItsMembersMayNotBeAll(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	away := f.Stations[2]
	away.Reopen(Options{}, func() {
		Check(t, errors.Join(f.Join("boat").Close(), f.Stations[0].Close(), f.Stations[1].Close()))
	})
	if members, err := away.Members(Hasty); !errors.Is(err, ErrPartial) || len(members) != 3 {
		t.Errorf("it lists %d of 4 members: %v", len(members), err)
	}
}

func TestANameForTwoRootsIsAmbiguous(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	station := f.Stations[0]
	boat := f.Join("boat")
	draft := Must(boat.Tag(Patient, "paper", f.Loaded))
	Must(station.Tag(Patient, "paper", draft))
	author := f.Join("boat")
	cited := Must(author.ShareTag(Patient, "paper", author.Rewrite(20, 1)))
	boat.MustSync()
	_, err := boat.Ask(Patient, Query{Root: "paper"})
	if !errors.Is(err, ErrBadInput) || !strings.Contains(err.Error(), draft) || !strings.Contains(err.Error(), cited) {
		t.Errorf("an own tag and a shared one: %v", err)
	}
	Check(t, boat.Untag(Patient, "paper"))
	boat.Shows("paper", author.All(cited))
	Check(t, station.UnshareTag(Patient, "paper"))
	if own := Must(station.Status(Patient)).Tags["paper"]; own != draft {
		t.Errorf("deleting the shared tag left the station's own at %q", own)
	}
}

func TestTheNameOfADeletedTagNeverMeansAnotherRoot(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	boat := f.Join("boat")
	Must(boat.ShareTag(Patient, "paper", f.Loaded))
	Check(t, boat.UnshareTag(Patient, "paper"))
	if _, err := boat.Ask(Patient, Query{Root: "paper"}); !errors.Is(err, ErrBadInput) {
		t.Errorf("reading a deleted tag: %v", err)
	}
	if _, err := boat.ShareTag(Patient, "paper", boat.Rewrite(20, 1)); !errors.Is(err, ErrBadInput) {
		t.Errorf("sharing its name for another root: %v", err)
	}
	Must(boat.ShareTag(Patient, "paper", f.Loaded))
}

func TestAWitnessWithAnEmptyDiskDoesNotCallATagFree(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	keeper, wiped, away := f.Stations[0], f.Stations[1], f.Stations[2]
	later := Must(chunk.ParseHash(keeper.Rewrite(20, 1)))
	away.Reopen(Options{}, func() {
		Must(keeper.ShareTag(Patient, "paper", f.Loaded))
		wiped.Reopen(Options{}, func() { Check(t, keeper.Close()); wiped.Wipe() })
	})
	if err := away.Core().Directory.Share(WithTimeout(t.Context(), 2*time.Second), "paper", later); !errors.Is(err, ErrUnreachable) {
		t.Errorf("sharing the name again: %v", err)
	}
	keeper.Reopen(Options{})
	if err := away.Core().Directory.Share(Patient, "paper", later); !errors.Is(err, ErrBadInput) {
		t.Errorf("sharing it with all stations back: %v", err)
	}
}

func TestAStationThatIsNotServingCountsItselfOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	f.AwaitCopies()
	idle := f.Stations[1]
	idle.Restart()
	_, err := idle.ShareTag(Patient, "paper", f.Loaded)
	Check(t, errors.Join(err, idle.UnshareTag(Patient, "paper")))
}

func TestACollectedRootTakesNoSharedName(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	boat, writer := f.Join("boat"), f.Join("boat")
	old := boat.MustSync().Root
	writer.MustSync()
	writer.Rewrite(20, 1)
	f.Reopen(Options{Retention: Brief})
	f.AwaitCollected(old)
	if _, err := boat.ShareTag(Patient, "paper", old); !errors.Is(err, ErrCollected) {
		t.Errorf("sharing it gave %v", err)
	}
	if _, err := writer.ShareTag(Patient, "paper", writer.MustSync().Root); err != nil {
		t.Errorf("the name is not free: %v", err)
	}
}

func TestATagIsNotSharedUntilTheStationsKeepItsRoot(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	boat := f.Join("boat")
	boat.MustSync()
	f.Stations[0].Core().Node.Handle(exchange.ClaimMethod, func(context.Context, *link.Stream) error { return op.Unreachable("most witnesses are down") })
	if _, err := boat.ShareTag(WithTimeout(Patient, 2*time.Second), "paper", ""); !errors.Is(err, ErrUnreachable) {
		t.Errorf("sharing gave %v", err)
	}
}

func TestATagIsSharedByAnotherStationIfTheNearestCannotClaimItsRoot(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	boat := f.Join("boat")
	boat.MustSync()
	var cutOff atomic.Pointer[TestPeer] // the first that is asked
	for _, s := range f.Stations {
		link.HandleCall(s.Core().Node, exchange.ClaimMethod, func(context.Context, member.Member, exchange.Claim) (exchange.ClaimAnswer, error) {
			if cutOff.CompareAndSwap(nil, s); cutOff.Load() == s {
				return exchange.ClaimAnswer{}, op.Unreachable("most witnesses are down")
			}
			return exchange.ClaimAnswer{}, nil
		})
	}
	Must(boat.ShareTag(Patient, "paper", ""))
}

func TestAClaimLingersForASilentStationOnlyAsLongAsItIsAskedTo(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	f.AwaitCopies()
	boat := f.Join("boat")
	root := Must(chunk.ParseHash(boat.MustSync().Root))
	f.Stations[2].Core().Node.Handle(link.Method{Name: "claims"}, func(ctx context.Context, _ *link.Stream) error { return op.Sleep(ctx, time.Hour) })
	// The station's own limit is above the one here. A busy machine can only fail a try, and not pass one.
	tries := 0
	Eventually(t, "a claim was answered in time", func() bool {
		ctx, cancel := context.WithTimeout(Patient, exchange.ClaimTimeout*3/8)
		defer cancel()
		tries++
		claim := exchange.Claim{Tags: map[string][]chunk.Hash{strconv.Itoa(tries): {root}}, Linger: time.Millisecond}
		_, err := boat.Core().Exchange.ClaimAt(ctx, f.Stations[0].Core().Self.ID(), claim)
		return err == nil
	})
}
