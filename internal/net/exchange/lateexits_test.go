package exchange

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/audit"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/test/knownbug"
)

// In these tests the timeout is too long to end a wait, however busy the machine is. What counts is how much of it is left.

func TestSearchesThatWaitForASilentPeerAreTakenOffTheTimeout(t *testing.T) {
	sh := newShore(t, 2, 1, 1, 1)
	asker, root := sh.stations[0], chunk.Hash{1}
	asker.library = roots{{Hash: root, Version: history.Settled(root), Collected: true}}
	asker.locateLimit = 500 * time.Millisecond
	neverAnswer(sh.stations[1], locateMethod)
	ctx, began := op.Begin(op.WithTimeout(t.Context(), time.Hour)), time.Now()
	for time.Since(began) < 2*time.Second {
		must(asker.Locate(ctx, root.String()))
	}
	if op.Timeout(ctx) == time.Hour {
		t.Errorf("after %v in which no peer answered, the command still has its whole timeout", time.Since(began))
	}
}

// halfSpent returns the context of a command that has lost half of its hour, and counts the advances of its waits.
func halfSpent(t *testing.T) (context.Context, *atomic.Int64) {
	advances := new(atomic.Int64)
	return op.Charge(op.WithAdvances(op.WithTimeout(t.Context(), time.Hour), func() { advances.Add(1) }), time.Hour/2), advances
}

func TestOnlyTheFirstWordOfARootIsProgress(t *testing.T) {
	sh := newShore(t, 2, 1, 1, 1)
	root := chunk.Hash{1}
	sh.stations[1].library = roots{{Hash: root, Version: history.Settled(root)}}
	for _, asker := range []*Exchange{sh.stations[0], sh.boatAt(sh.stations[1])} {
		ctx, _ := halfSpent(t)
		if must(asker.Locate(ctx, root.String())); op.Timeout(ctx) < 50*time.Minute {
			t.Errorf("a %s that has learned of the root has only %v", asker.Self.Role(), op.Timeout(ctx))
		}
		op.Charge(ctx, time.Hour/2)
		if must(asker.Locate(ctx, root.String())); op.Timeout(ctx) > 40*time.Minute {
			t.Errorf("a %s that has heard the same again has %v", asker.Self.Role(), op.Timeout(ctx))
		}
	}
}

// The asker is in the smaller half of a split, with one station that has collected the commit's base.
func TestThatACommitsBaseIsCollectedIsNewsOnlyOnce(t *testing.T) {
	sh := newShore(t, 3, 1, 1, 1)
	asker, base, commit := sh.stations[0], chunk.Hash{1}, chunk.Hash{2}
	asker.locateLimit = time.Second
	neverAnswer(sh.stations[2], locateMethod)
	link.HandleCall(sh.stations[1].Node, locateMethod, func(_ context.Context, _ member.Member, req locateRequest) ([]history.Named, error) {
		if req.Prefix == base.String() {
			return roots{{Hash: base, Version: history.Settled(base), Collected: true}}, nil
		}
		return roots{{Hash: commit, Version: history.Settled(base).With(history.Tip{Seq: 1, Hash: commit}), Collected: true}}, nil
	})
	ctx, advances := halfSpent(t)
	must(asker.Locate(ctx, commit.String()))
	left := op.Timeout(ctx)
	if must(asker.Locate(ctx, base.String())); advances.Load() > 0 || op.Timeout(ctx) > left-asker.locateLimit/2 {
		t.Errorf("the searches were given more time %d times, and the second left %v of %v", advances.Load(), op.Timeout(ctx), left)
	}
}

func TestHalfOfTheStationsLeaveTimeToSeekACommitsCollectedBase(t *testing.T) {
	sh := newShore(t, 2, 1, 1, 1)
	asker, commit := sh.stations[0], chunk.Hash{2}
	asker.library = roots{{Hash: commit, Version: history.Settled(chunk.Hash{1}).With(history.Tip{Seq: 1, Hash: commit}), Collected: true}}
	asker.locateLimit = time.Hour
	neverAnswer(sh.stations[1], locateMethod)
	ctx := op.Begin(op.WithTimeout(t.Context(), 20*time.Second))
	if must(asker.Locate(ctx, commit.String())); op.Timeout(ctx) < time.Second {
		t.Errorf("the search for the commit has left %v", op.Timeout(ctx))
	}
}

func TestASearchIsGivenTimeForARetainerOnceMostHaveCollectedItsRoot(t *testing.T) {
	sh := newShore(t, 3, 1, 1, 1)
	root := chunk.Hash{1}
	for _, x := range sh.stations {
		x.library = roots{{Hash: root, Version: history.Settled(root), Collected: true}}
	}
	sh.stations[0].locateLimit = time.Minute
	ctx, advances := halfSpent(t)
	if must(sh.stations[0].Locate(ctx, root.String())); advances.Load() != 1 {
		t.Errorf("it was given more time %d times", advances.Load())
	}
}

func TestARetainerThatMissedOneSearchIsFoundByTheNext(t *testing.T) {
	sh := newShore(t, 1, 1, 1, 1)
	root, asked := chunk.Hash{1}, new(atomic.Int64)
	answer := []history.Named{{Hash: root, Version: history.Settled(root), Collected: true}, {Hash: root, Version: history.Settled(root), Hearsay: true}}
	link.HandleCall(sh.stations[0].Node, locateMethod, func(context.Context, member.Member, locateRequest) ([]history.Named, error) {
		return answer[:min(asked.Add(1), 2)], nil
	})
	boat := sh.boatAt(sh.stations[0])
	ctx, _ := halfSpent(t)
	must(boat.Locate(ctx, root.String()))
	if found := must(boat.Locate(ctx, root.String())); len(found) != 2 {
		t.Errorf("the second search has %v", found)
	}
}

// askerOfACollectedRoot returns a station that has collected the root, as has one other. The third is silent.
func askerOfACollectedRoot(t *testing.T, root chunk.Hash) *Exchange {
	sh := newShore(t, 3, 1, 1, 1)
	for _, x := range sh.stations {
		x.library = roots{{Hash: root, Version: history.Settled(root), Collected: true}}
	}
	neverAnswer(sh.stations[2], locateMethod)
	sh.stations[0].locateLimit = time.Minute
	return sh.stations[0]
}

func TestTheWaitForARetainerLeavesTheWholeTimeoutToFetchFromIt(t *testing.T) {
	root := chunk.Hash{1}
	ctx := op.Begin(op.WithTimeout(t.Context(), time.Hour))
	if must(askerOfACollectedRoot(t, root).Locate(ctx, root.String())); op.Timeout(ctx) != time.Hour {
		t.Errorf("the fetch has %v", op.Timeout(ctx))
	}
}

func TestASearchThatFindsARootLeavesTheWholeTimeoutToFetchIt(t *testing.T) {
	sh := newShore(t, 2, 1, 1, 1)
	asker, ofABoat, ofAStation := sh.stations[0], chunk.Hash{1}, chunk.Hash{2}
	asker.library = roots{{Hash: ofABoat, Version: history.Settled(ofABoat), Hearsay: true}, {Hash: ofAStation, Version: history.Settled(ofAStation)}}
	asker.locateLimit = time.Second
	neverAnswer(sh.stations[1], locateMethod)
	for _, root := range []chunk.Hash{ofABoat, ofAStation} {
		ctx := op.Begin(op.WithTimeout(t.Context(), time.Hour))
		if must(asker.Locate(ctx, root.String()[:4])); op.Timeout(ctx) != time.Hour {
			t.Errorf("the fetch has %v", op.Timeout(ctx))
		}
	}
}

func TestASearchThatIsRepeatedRenewsNoTimeout(t *testing.T) {
	root := chunk.Hash{1}
	asker, ctx := askerOfACollectedRoot(t, root), op.Begin(op.WithTimeout(t.Context(), time.Hour))
	for range 3 {
		must(asker.Locate(ctx, root.String()))
	}
	if op.Timeout(ctx) == time.Hour {
		t.Error("after two searches that brought nothing new, the command still has its whole timeout")
	}
}

func TestASearchThatIsCutShortDoesNotCallARetainedRootCollected(t *testing.T) {
	root := chunk.Hash{1}
	asker, ctx := askerOfACollectedRoot(t, root), op.Begin(op.WithTimeout(t.Context(), time.Hour))
	must(asker.Locate(ctx, root.String()))
	op.Reached(ctx, finding{root: root, hearsay: true}, 1) // as if that search had found it on a boat
	if found, err := asker.Locate(op.Charge(ctx, time.Hour), root.String()); !errors.Is(err, op.ErrUnreachable) || len(found) > 0 {
		t.Errorf("it found %v: %v", found, err)
	}
}

func TestASearchThatFindsTheSameBoatAgainDoesNotWaitForASilentStation(t *testing.T) {
	root := chunk.Hash{1}
	asker, ctx := askerOfACollectedRoot(t, root), op.Begin(op.WithTimeout(t.Context(), time.Hour))
	asker.library = append(asker.library.(roots), history.Named{Hash: root, Version: history.Settled(root), Hearsay: true})
	const repeats = 20
	for range 1 + repeats {
		must(asker.Locate(ctx, root.String()))
	}
	if lost := op.Read(ctx).Lost; lost >= repeats*retainerTimeout {
		t.Errorf("they lost %v", lost)
	}
}

// checkThatBreaksOff has a station give the notices of each try, and then pause and break off, but for the last.
// It returns the timeout that each try was given, and the time that each notice earned.
func checkThatBreaksOff(t *testing.T, pause time.Duration, tries ...[]op.Progress) (given, earned []time.Duration) {
	sh := newShore(t, 1, 1, 1, 1)
	station, asked := sh.stations[0], make(chan time.Duration, len(tries))
	station.Node.Handle(link.Method{Name: VerifyMethod.Name, Least: member.Reader}, func(ctx context.Context, s *link.Stream) error {
		var req VerifyRequest
		err := s.Recv(&req)
		asked <- req.Timeout
		for _, p := range tries[len(asked)-1] {
			err = errors.Join(err, s.Send(VerifyNotice{Progress: &p}))
		}
		if len(asked) == len(tries) {
			return errors.Join(err, s.Send(VerifyNotice{Report: &audit.Report{}}))
		}
		return errors.Join(err, op.Sleep(ctx, pause), op.Unreachable("it breaks off"))
	})
	must(sh.boatAt(station).verify(t.Context(), station.Self.ID(), VerifyRequest{Timeout: time.Hour}, func(more time.Duration) { earned = append(earned, more) }))
	for range tries {
		given = append(given, <-asked)
	}
	return given, earned
}

func read(done int64) op.Progress {
	return op.Progress{Stage: "reading", Unit: "segments", Done: done, Total: 2}
}

func TestACheckThatStartsAgainDoesNotCountTheSameWorkAsProgress(t *testing.T) {
	same := []op.Progress{read(1)}
	given, earned := checkThatBreaksOff(t, 50*time.Millisecond, same, same, same)
	if earned[0] != time.Hour || slices.Contains(earned[1:], time.Hour) {
		t.Errorf("the same segment earned %v", earned)
	}
	if given[0] != time.Hour || given[1] >= given[0] || given[2] >= given[1] {
		t.Errorf("the tries were given %v", given)
	}
}

func TestACheckThatStartsAgainGoesOnWhileItMoves(t *testing.T) {
	began := time.Now()
	given, earned := checkThatBreaksOff(t, 50*time.Millisecond, []op.Progress{read(1)}, []op.Progress{read(1), read(1), read(2), read(1)})
	// The last notice is of another pass of that stage.
	if want := []time.Duration{time.Hour, earned[1], 0, time.Hour, time.Hour}; !slices.Equal(earned, want) {
		t.Errorf("the notices earned %v, and not %v", earned, want)
	}
	if least := time.Hour - time.Since(began); earned[1] < least || earned[1] > given[1] {
		t.Errorf("the segment that was read again left %v, and not from %v to %v", earned[1], least, given[1])
	}
}

func TestWorkThatACheckRepeatsRenewsNoTimeout(t *testing.T) {
	same := []op.Progress{read(1)}
	if given, earned := checkThatBreaksOff(t, 0, same, same); earned[1] >= given[1] {
		t.Errorf("a segment that had been read before gave the try all of its %v again", given[1])
	}
}

func TestKnownBugWorkThatACheckRepeatsDoesNotSpendItsTimeout(t *testing.T) {
	knownbug.Expect(t, "of repeated work", func(t *testing.T) {
		const segments, step = 40, 50 * time.Millisecond
		sh, tries := newShore(t, 1, 1, 1, 1), new(atomic.Int32)
		station := sh.stations[0]
		station.Node.Handle(link.Method{Name: VerifyMethod.Name, Least: member.Reader}, func(ctx context.Context, s *link.Stream) error {
			for done, try := int64(1), tries.Add(1); done <= segments && try < verifyAttempts && runFor(ctx, step); done++ {
				_ = s.Send(VerifyNotice{Progress: &op.Progress{Stage: "reading", Done: done}})
			}
			return op.Unreachable("it breaks off")
		})
		ctx := op.Begin(op.WithTimeout(t.Context(), time.Hour))
		_, _ = sh.boatAt(station).verify(ctx, station.Self.ID(), VerifyRequest{}, func(time.Duration) {})
		if waited, lost := op.PatienceOf(ctx).Waited, op.Read(ctx).Lost; lost < segments*step {
			t.Errorf("after %v, with %v of repeated work, the clock shows %v", waited, segments*step, lost)
		}
	})
}
