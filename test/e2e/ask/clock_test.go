package ask_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/index"
	"tidewater/internal/net/inquiry"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

func TestWaitingForSilentCustodiansStaysOnTheClock(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"station", "boat"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 5, 4)
			f.Load(1000)
			f.AwaitCopies()
			asker, silent := f.Stations[0], f.Stations[1:]
			if role == "boat" {
				asker, silent = f.Join(role), f.Stations[2:] // it needs the word of two
				asker.SyncWith(f.Stations[0].Addr())
			}
			db := asker.Core().DB
			q := sift.Question{Top: Must(db.Base(Patient, db.Head())).Top, Select: index.Selection{Range: index.Documents}}
			for _, s := range silent {
				s.Gate.Paused.Lock()
				defer s.Gate.Paused.Unlock()
			}
			ctx := op.Begin(op.WithTimeout(Patient, time.Minute))
			o := Must(db.Config().Shore.Ask(ctx, db.Reader(), q))
			if lost := op.Read(ctx).Lost; len(o.Unanswered) == 0 || len(o.Answers) == 0 || lost == 0 {
				t.Errorf("with %d of %d segments unanswered, the clock shows %v", len(o.Unanswered), o.Segments, lost)
			}
		})
	}
}

// The command has waited for a whole timeout in earlier stages, and has just got somewhere.
func TestSilentCustodiansHaveOneTimeoutForAllStages(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"station", "boat"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			const timeout = 10 * time.Second
			f := NewFleet(t, 4, 4)
			f.Load(1000)
			f.AwaitCopies()
			asker := f.Stations[0]
			if role == "boat" {
				asker = f.Join(role)
				asker.SyncWith(f.Stations[0].Addr())
			}
			first, lacked := f.Stations[0].Core(), prolly.Subtree{Hash: chunk.Hash{1}, Anchor: []byte("d")}
			for slices.Contains(first.Rosters.Roster().Custodians(lacked.Anchor), first.Self.ID()) {
				lacked.Anchor = append(lacked.Anchor, 'a')
			}
			for _, s := range f.Stations[1:] {
				s.Gate.Paused.Lock()
				defer s.Gate.Paused.Unlock()
			}
			ctx := op.WithTimeout(op.OnBehalf(t.Context(), op.Patience{Timeout: timeout, Waited: timeout}), 2*timeout)
			time.Sleep(timeout) // of silence
			err := asker.Core().Exchange.Fetch(ctx, fetch.Want{From: []prolly.Subtree{lacked}, Depth: fetch.Single}, nil)
			if !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), "silent for the whole timeout") || op.Read(ctx).Lost < timeout {
				t.Errorf("with %v lost, it ended with: %v", op.Read(ctx).Lost, err)
			}
		})
	}
}

// relayRenews has a boat that reaches no custodian ask for a count. Its relay stands still after the first number of
// steps, and reports the second when the boat comes back to it. relayRenews says whether that sets the boat's clock back.
func relayRenews(t *testing.T, first, second int64) bool {
	const lost = 10 * time.Minute
	f := NewFleet(t, 1, 8)
	f.Load(500)
	station, boat := f.Stations[0].Core(), callsOnly(f, f.Stations[0])
	ctx, cancel := context.WithTimeout(t.Context(), lost/2)
	defer cancel()
	command := op.Begin(WithTimeout(ctx, 2*lost))
	charge := sync.OnceFunc(func() { op.Charge(command, lost) })
	var refused, renewed atomic.Bool
	station.Node.Handle(inquiry.SiftMethod, func(context.Context, *link.Stream) error {
		refused.Store(true)
		return ErrUnreachable
	})
	station.Node.Handle(inquiry.RelayMethod, func(ctx context.Context, s *link.Stream) error {
		done, isBack := first, refused.Load()
		if isBack {
			done = second
			charge()
		}
		err := s.Recv(new(inquiry.Request))
		for err == nil {
			err = errors.Join(s.Send(inquiry.Reply{Done: done}), op.Sleep(ctx, 50*time.Millisecond))
			if err == nil && isBack && op.Read(command).Lost < lost {
				renewed.Store(true)
				cancel()
			}
		}
		return err
	})
	_, err := boat.Query(command, Query{Count: true}, io.Discard)
	t.Logf("the count ended with the error %v", err)
	return renewed.Load()
}

func TestARelaysMadeUpStepsRenewNoTimeout(t *testing.T) {
	t.Parallel()
	if relayRenews(t, 0, 1) {
		t.Error("a step that no statement bears out has set the clock back")
	}
}

func TestARelaysRepeatedStepsRenewNoTimeout(t *testing.T) {
	t.Parallel()
	if relayRenews(t, 1, 1) {
		t.Error("a step that was reported before has set the clock back")
	}
}
