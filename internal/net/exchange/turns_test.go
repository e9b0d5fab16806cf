package exchange

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/member"
	"tidewater/internal/store/prolly"
)

func (t *turn) hasCome() bool {
	select {
	case <-t.come:
		return true
	default:
		return false
	}
}

// fill has n walks join, each from another asker.
func (q *turns) fill(n int) (all []*turn) {
	for i := range n {
		all = append(all, q.join(member.ID{0xff, byte(i >> 8), byte(i)}, 0))
	}
	return all
}

func (q *turns) waiters() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting)
}

func TestTurns_comeInOrder(t *testing.T) {
	var q turns
	all := q.fill(3 * walkPlaces)
	q.leave(all[walkPlaces]) // before its turn
	for all = slices.Delete(all, walkPlaces, walkPlaces+1); len(all) > 0; all = all[1:] {
		for i, walk := range all {
			if walk.hasCome() != (i < walkPlaces) {
				t.Fatalf("of %d that are left, number %d runs: %t", len(all), i, walk.hasCome())
			}
		}
		q.leave(all[0])
	}
}

func TestTurns_passAnAskerThatHasItsShare(t *testing.T) {
	var q turns
	var own []*turn
	for range walkPlaces {
		own = append(own, q.join(member.ID{1}, 0))
	}
	if next := own[ownWalkPlaces]; next.hasCome() || !q.join(member.ID{2}, 0).hasCome() {
		t.Error("one asker holds up another")
	} else if q.leave(own[0]); !next.hasCome() {
		t.Error("its next walk still waits")
	}
}

// busyHolders returns a shore whose custodians each have so many bulk walks of calls, and a station that lacks its segment.
func busyHolders(t *testing.T, walks int) (sh *shore, asker *Exchange, others map[*Exchange][]*turn) {
	sh = newShore(t, 4, 1, bulkEntries, 1)
	asker, others = sh.strangers()[0], map[*Exchange][]*turn{}
	for _, x := range sh.stations {
		if x != asker {
			others[x] = x.server.callTurns.fill(walks)
		}
	}
	return sh, asker, others
}

func TestBulkWalk_waitsAndIsWithdrawn(t *testing.T) {
	sh, asker, others := busyHolders(t, walkPlaces)
	waiting := func(want int) func() bool {
		return func() bool {
			n := 0
			for x := range others {
				n += min(x.server.callTurns.waiters(), 1)
			}
			return n == want
		}
	}
	done := make(chan error, 1)
	go func() { done <- asker.reader().Ensure(patient, fetch.Want{From: sh.segments}) }()
	eventually(t, "it waited at every holder", waiting(len(others)))
	for x, walks := range others {
		x.server.callTurns.leave(walks[0])
		break
	}
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	eventually(t, "the other requests were dropped", waiting(0))
}

func TestBulkWalk_refusedIsOnlyLate(t *testing.T) {
	sh, asker, _ := busyHolders(t, walkPlaces+mostWaitingWalks)
	if _, err := sh.packer().server.callTurns.take(context.Background(), asker.Self.ID(), 0, nil); !errors.Is(err, errSwamped) {
		t.Errorf("one walk too many got: %v", err)
	}
	if err := asker.Glancing().Ensure(patient, fetch.Want{From: sh.segments}); !errors.Is(err, ErrLate) {
		t.Errorf("its asker got: %v", err)
	}
	if err := asker.reader().Ensure(patient, fetch.Want{From: sh.segments, Upkeep: true}); err != nil {
		t.Errorf("upkeep got: %v", err)
	}
}

func TestTurns_goToTheOldestWork(t *testing.T) {
	var q turns
	running := q.fill(walkPlaces)
	late, early, small := q.join(member.ID{1}, time.Second), q.join(member.ID{2}, time.Minute), q.join(member.ID{3}, oldest)
	for i, next := range []*turn{small, early, late} {
		if next.hasCome() {
			t.Fatalf("number %d has come too soon", i)
		} else if q.leave(running[i]); !next.hasCome() {
			t.Fatalf("number %d still waits", i)
		}
	}
}

// The holders' queues move for longer than the asker would wait for one that is silent.
func TestBulkWalk_waitsForOneBusyHolder(t *testing.T) {
	sh, asker, others := busyHolders(t, walkPlaces)
	ctx, cancel := context.WithCancel(patient)
	movedUp := make(chan struct{}, 2)
	q := asker.NewQueue(ctx, time.Now(), func() {
		select {
		case movedUp <- struct{}{}:
		default:
		}
	})
	defer q.Wait()
	defer cancel()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			for x := range others {
				x.server.callTurns.moves.Add(1)
			}
		}
	}()
	done := make(chan error, 1)
	go func() { done <- q.Reader().Ensure(patient, fetch.Want{From: sh.segments}) }()
	for range 2 {
		select {
		case <-movedUp:
		case err := <-done:
			t.Fatalf("it did not wait: %v", err)
		}
	}
	asked := 0
	for x, walks := range others {
		asked += x.server.callTurns.waiters()
		if asker.Health.doubtful(x.Self.ID()) {
			t.Error("a busy holder is blamed")
		}
		x.server.callTurns.leave(walks[0])
	}
	if err := <-done; err != nil || asked != 1 {
		t.Errorf("%d holders were asked: %v", asked, err)
	}
}

func TestBulkWalk_isDeniedWithoutWaiting(t *testing.T) {
	sh, asker, _ := busyHolders(t, walkPlaces)
	unknown := sh.segments[0]
	unknown.Hash[0]++
	if err := asker.Glancing().Ensure(patient, fetch.Want{From: []prolly.Subtree{unknown}}); err == nil || errors.Is(err, ErrLate) {
		t.Errorf("it got: %v", err)
	}
}
