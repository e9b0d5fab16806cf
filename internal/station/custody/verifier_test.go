package custody

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/audit"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// auditors are stations that find nothing wrong, a second after they are asked.
type auditors struct {
	lost member.ID // gives one answer, and no more

	mu         sync.Mutex
	open, most int // segments in requests
	readers    map[chunk.Hash][]member.ID
	answers    map[member.ID]int
}

func (a *auditors) ask(_ context.Context, id member.ID, req auditRequest, answered func(audited) error) error {
	a.mu.Lock()
	a.open += len(req.Order.Segments)
	a.most = max(a.most, a.open)
	a.mu.Unlock()
	time.Sleep(time.Second)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open -= len(req.Order.Segments)
	for i, seg := range slices.Backward(req.Order.Segments) {
		if a.answers[id]++; id == a.lost && a.answers[id] > 1 {
			return op.Unreachable("it is lost")
		}
		a.readers[seg.Hash] = append(a.readers[seg.Hash], id)
		if err := answered(audited{Finding: audit.Finding{Segment: i}}); err != nil {
			return err
		}
	}
	return nil
}

// firstPass has n segments read, and checks that each yields one finding.
func (a *auditors) firstPass(t *testing.T, roster *member.Roster, n int) *verifier {
	a.readers, a.answers = map[chunk.Hash][]member.ID{}, map[member.ID]int{}
	c := &verifier{roster: func() *member.Roster { return roster }, down: func() []member.ID { return nil }, ask: a.ask}
	segments, findings := make([]prolly.Subtree, n), make([]int, n)
	for i := range segments {
		anchor := fmt.Append(nil, i)
		segments[i] = prolly.Subtree{Hash: chunk.Sum(anchor), Anchor: anchor, Count: uint64(1 + i%7)}
	}
	err := c.read(op.WithTimeout(t.Context(), time.Minute), audit.Order{Segments: segments}, func(f audit.Finding) { findings[f.Segment]++ })
	if err != nil || slices.Min(findings) != 1 || slices.Max(findings) != 1 {
		t.Fatalf("segments have %d to %d findings: %v", slices.Min(findings), slices.Max(findings), err)
	}
	return c
}

func TestVerifier_AsksForEachCopyOnceAndForFewAtATime(t *testing.T) {
	for _, stations := range []int{3, 60} {
		roster, _ := rosterOf(t, stations)
		synctest.Test(t, func(t *testing.T) {
			var a auditors
			c := a.firstPass(t, roster, 2*maxAsked)
			if err := c.readOtherCopies(op.WithTimeout(t.Context(), time.Minute)); err != nil || a.most > maxAsked {
				t.Errorf("%d stations were asked for %d segments at once: %v", stations, a.most, err)
			}
			for _, seg := range c.segments {
				got, want := a.readers[seg.Hash], roster.Custodians(seg.Anchor)
				if len(got) != len(want) || len(peers.Without(want, got...)) > 0 {
					t.Fatalf("segment %s was read by %v, and not by %v", seg.Anchor, got, want)
				}
			}
		})
	}
}

func TestVerifier_AccountsForEveryPageOfALostStation(t *testing.T) {
	roster, lost := rosterOf(t, 3)
	synctest.Test(t, func(t *testing.T) {
		a := auditors{lost: lost.ID()}
		err := a.firstPass(t, roster, 2*maxAsked).readOtherCopies(op.WithTimeout(t.Context(), 5*time.Second))
		left := fmt.Sprintf(": %d left", 2*maxAsked-1)
		if !errors.Is(err, op.ErrUnreachable) || !strings.Contains(err.Error(), left) || !strings.Contains(err.Error(), a.lost.String()) {
			t.Errorf("want an error with %q that names the station, got: %v", left, err)
		}
	})
}

func TestVerifier_GivesASilentStationOneTimeoutInAll(t *testing.T) {
	roster, _ := rosterOf(t, 3)
	synctest.Test(t, func(t *testing.T) {
		const timeout, untilFoundSilent = 5 * time.Second, 4 * time.Second
		silent := roster.Stations()[0].ID
		c := &verifier{roster: func() *member.Roster { return roster }, down: func() []member.ID { return nil }}
		c.ask = func(ctx context.Context, id member.ID, req auditRequest, answered func(audited) error) (err error) {
			if id == silent {
				return errors.Join(op.Sleep(ctx, untilFoundSilent), op.ErrUnreachable)
			}
			for i := 0; i < len(req.Order.Segments) && err == nil; i++ {
				err = answered(audited{Finding: audit.Finding{Segment: i}})
			}
			return err
		}
		var order audit.Order
		for i := range 9 {
			order.Segments = append(order.Segments, prolly.Subtree{Anchor: fmt.Append(nil, i), Count: 1})
		}
		ctx, began := op.WithTimeout(t.Context(), timeout), time.Now()
		if err := c.read(ctx, order, func(audit.Finding) {}); err != nil {
			t.Fatal(err)
		}
		if err := c.readOtherCopies(ctx); !errors.Is(err, op.ErrUnreachable) || time.Since(began) > timeout+time.Second {
			t.Errorf("after %v of simulated time, it ends with %v", time.Since(began), err)
		}
	})
}
