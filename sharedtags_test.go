package tidewater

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

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// silence has a station take in nothing more, as if it were paused, until the test ends.
func (p *testPeer) silence() {
	gate := p.gate
	gate.paused.Lock()
	p.t.Cleanup(gate.paused.Unlock)
}

// stationOf syncs a boat, and returns the station that it called.
func (f *fleet) stationOf(boat *testPeer) *testPeer {
	called := boat.sync().Peer
	return f.stations[slices.IndexFunc(f.stations, func(s *testPeer) bool { return s.self.ID().String() == called })]
}

func TestOneSilentStationIsPassedOver(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]func(*testPeer) (int, error){
		"log":     func(p *testPeer) (int, error) { log, err := p.Log(patient, "", 10); return len(log) - 1, err },
		"members": func(p *testPeer) (int, error) { members, err := p.Members(patient); return len(members) - 4, err },
		"conflicts": func(p *testPeer) (int, error) {
			var out bytes.Buffer
			err := p.Conflicts(patient, "", &out)
			return strings.Count(out.String(), "\n"), err
		},
		"a shared tag": func(p *testPeer) (int, error) {
			lines, err := p.ask(patient, Query{Root: "paper"})
			return len(lines), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 3, 5)
			writer := f.join("boat")
			writer.commit(`{"op":"put","doc":{"occurrenceID":"a","count":1}}`)
			f.stations[0].commit(`{"op":"put","doc":{"occurrenceID":"a","count":2}}`)
			f.stations[0].sync()
			root := writer.sync().Root
			f.awaitCopies()
			reader := f.join("reader")
			called := f.stationOf(reader)
			must(writer.ShareTag(patient, "paper", root))
			called.silence()
			if n, err := read(reader); n != 1 || err != nil {
				t.Errorf("it found %d, and not 1: %v", n, err)
			}
		})
	}
}

func TestANameIsBadInputOnlyIfTheWitnessesDenyIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.load(20)
	boat, away := f.join("boat"), f.stations[2]
	for _, p := range []*testPeer{boat, away} {
		if _, err := p.ask(patient, Query{Root: "paper"}); !errors.Is(err, ErrBadInput) {
			t.Errorf("a tag that nobody has shared: %v", err)
		}
	}
	var late *testPeer
	away.reopen(Options{}, func() {
		must(f.stations[0].ShareTag(patient, "paper", f.loaded))
		late = f.join("boat")
		check(t, errors.Join(late.Close(), f.stations[0].Close(), f.stations[1].Close()))
	})
	for _, p := range []*testPeer{boat, away} {
		if _, err := p.ask(hasty, Query{Root: "paper"}); !errors.Is(err, ErrUnreachable) || errors.Is(err, ErrBadInput) {
			t.Errorf("a tag that is out of reach: %v", err)
		}
		if err := p.Revoke(hasty, "Skua"); !errors.Is(err, ErrUnreachable) {
			t.Errorf("a member's name that may be out of reach: %v", err)
		}
	}
}

func TestAStationThatIsCutOffSaysThatItsMembersMayNotBeAll(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	away := f.stations[2]
	away.reopen(Options{}, func() {
		check(t, errors.Join(f.join("boat").Close(), f.stations[0].Close(), f.stations[1].Close()))
	})
	if members, err := away.Members(hasty); !errors.Is(err, ErrPartial) || len(members) != 3 {
		t.Errorf("it lists %d of 4 members: %v", len(members), err)
	}
}

func TestANameForTwoRootsIsAmbiguous(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	station := f.stations[0]
	boat := f.join("boat")
	draft := must(boat.Tag(patient, "paper", f.loaded))
	must(station.Tag(patient, "paper", draft))
	author := f.join("boat")
	cited := must(author.ShareTag(patient, "paper", author.rewrite(20, 1)))
	boat.sync()
	_, err := boat.ask(patient, Query{Root: "paper"})
	if !errors.Is(err, ErrBadInput) || !strings.Contains(err.Error(), draft) || !strings.Contains(err.Error(), cited) {
		t.Errorf("an own tag and a shared one: %v", err)
	}
	check(t, boat.Untag(patient, "paper"))
	boat.shows("paper", author.all(cited))
	check(t, station.UnshareTag(patient, "paper"))
	if own := must(station.Status(patient)).Tags["paper"]; own != draft {
		t.Errorf("deleting the shared tag left the station's own at %q", own)
	}
}

func TestTheNameOfADeletedTagNeverMeansAnotherRoot(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	boat := f.join("boat")
	must(boat.ShareTag(patient, "paper", f.loaded))
	check(t, boat.UnshareTag(patient, "paper"))
	if _, err := boat.ask(patient, Query{Root: "paper"}); !errors.Is(err, ErrBadInput) {
		t.Errorf("reading a deleted tag: %v", err)
	}
	if _, err := boat.ShareTag(patient, "paper", boat.rewrite(20, 1)); !errors.Is(err, ErrBadInput) {
		t.Errorf("sharing its name for another root: %v", err)
	}
	must(boat.ShareTag(patient, "paper", f.loaded))
}

func TestAWitnessWithAnEmptyDiskDoesNotCallATagFree(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.load(20)
	keeper, wiped, away := f.stations[0], f.stations[1], f.stations[2]
	later := must(chunk.ParseHash(keeper.rewrite(20, 1)))
	away.reopen(Options{}, func() {
		must(keeper.ShareTag(patient, "paper", f.loaded))
		wiped.reopen(Options{}, func() { check(t, keeper.Close()); wiped.wipe() })
	})
	if err := away.directory.Share(WithTimeout(t.Context(), 2*time.Second), "paper", later); !errors.Is(err, ErrUnreachable) {
		t.Errorf("sharing the name again: %v", err)
	}
	keeper.reopen(Options{})
	if err := away.directory.Share(patient, "paper", later); !errors.Is(err, ErrBadInput) {
		t.Errorf("sharing it with all stations back: %v", err)
	}
}

func TestAStationThatIsNotServingCountsItselfOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(20)
	f.awaitCopies()
	idle := f.stations[1]
	idle.restart()
	_, err := idle.ShareTag(patient, "paper", f.loaded)
	check(t, errors.Join(err, idle.UnshareTag(patient, "paper")))
}

func TestACollectedRootTakesNoSharedName(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(20)
	boat, writer := f.join("boat"), f.join("boat")
	old := boat.sync().Root
	writer.sync()
	writer.rewrite(20, 1)
	f.reopen(Options{Retention: brief})
	f.awaitCollected(old)
	if _, err := boat.ShareTag(patient, "paper", old); !errors.Is(err, ErrCollected) {
		t.Errorf("sharing it gave %v", err)
	}
	if _, err := writer.ShareTag(patient, "paper", writer.sync().Root); err != nil {
		t.Errorf("the name is not free: %v", err)
	}
}

func TestATagIsNotSharedUntilTheStationsKeepItsRoot(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	boat := f.join("boat")
	boat.sync()
	f.stations[0].node.Handle(exchange.ClaimMethod, func(context.Context, *link.Stream) error { return op.Unreachable("most witnesses are down") })
	if _, err := boat.ShareTag(WithTimeout(patient, 2*time.Second), "paper", ""); !errors.Is(err, ErrUnreachable) {
		t.Errorf("sharing gave %v", err)
	}
}

func TestATagIsSharedByAnotherStationIfTheNearestCannotClaimItsRoot(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.load(20)
	boat := f.join("boat")
	boat.sync()
	var cutOff atomic.Pointer[testPeer] // the first that is asked
	for _, s := range f.stations {
		link.HandleCall(s.node, exchange.ClaimMethod, func(context.Context, member.Member, exchange.Claim) (exchange.ClaimAnswer, error) {
			if cutOff.CompareAndSwap(nil, s); cutOff.Load() == s {
				return exchange.ClaimAnswer{}, op.Unreachable("most witnesses are down")
			}
			return exchange.ClaimAnswer{}, nil
		})
	}
	must(boat.ShareTag(patient, "paper", ""))
}

func TestAClaimLingersForASilentStationOnlyAsLongAsItIsAskedTo(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.load(20)
	f.awaitCopies()
	boat := f.join("boat")
	root := must(chunk.ParseHash(boat.sync().Root))
	f.stations[2].node.Handle(link.Method{Name: "claims"}, func(ctx context.Context, _ *link.Stream) error { return op.Sleep(ctx, time.Hour) })
	// The station's own limit is above the one here. A busy machine can only fail a try, and not pass one.
	tries := 0
	eventually(t, "a claim was answered in time", func() bool {
		ctx, cancel := context.WithTimeout(patient, exchange.ClaimTimeout*3/8)
		defer cancel()
		tries++
		claim := exchange.Claim{Tags: map[string][]chunk.Hash{strconv.Itoa(tries): {root}}, Linger: time.Millisecond}
		_, err := boat.x.ClaimAt(ctx, f.stations[0].self.ID(), claim)
		return err == nil
	})
}
