package inbox

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

func runOf(writer byte) history.Info {
	return history.Info{Hash: chunk.Sum([]byte{writer}), Writer: record.Writer{writer}}
}

func TestOneHolderOffersARunUnlessItFailsTo(t *testing.T) {
	var ib Inbox
	runs, start := []history.Info{runOf(1), runOf(2)}, time.Now()
	// offered returns the writers whose runs a custodian with a turn of ten seconds offers, while another says that it has some in hand.
	offered := func(at time.Duration, inHand ...byte) (writers []byte) {
		groups := ib.overdue(start.Add(at), runs, func(history.Info) time.Duration { return 10 * time.Second })
		for _, group := range ib.leave(start.Add(at), groups, func(w record.Writer) bool { return slices.Contains(inHand, w[0]) }) {
			writers = append(writers, group[0].Writer[0])
		}
		slices.Sort(writers)
		return writers
	}
	want := func(why string, got []byte, writers ...byte) {
		t.Helper()
		if !slices.Equal(got, writers) {
			t.Errorf("%s, it offers the runs of writers %v, not %v", why, got, writers)
		}
	}
	want("at first", offered(0))
	want("before its turn", offered(9*time.Second))
	want("with one in another's hand", offered(10*time.Second, 1), 2)
	done := ib.Begin(runs[1:])
	want("with that one waiting for another turn, and the other under way", offered(19*time.Second))
	done()
	want("once both requests have ended", offered(20*time.Second), 1, 2)
	want("with both in another's hand", offered(inHandTimeout-10*time.Second, 1, 2))
	want("when they have been for too long", offered(inHandTimeout, 1, 2), 1, 2)
}

func TestARunIsInHandOnlyWhileItsRequestGetsSomewhere(t *testing.T) {
	var ib Inbox
	runs := []history.Info{runOf(1)}
	want := func(when string, inHand ...record.Writer) {
		t.Helper()
		if got, _ := ib.serveInHand(t.Context(), member.Member{}, []record.Writer{{1}, {2}}); !slices.Equal(got, inHand) {
			t.Errorf("%s, the writers in hand are %v", when, got)
		}
	}
	want("at first")
	first, second := ib.Begin(runs), ib.Begin(runs)
	want("with two requests", runs[0].Writer)
	ib.Note(runs, "a group is down")
	want("while they wait")
	ib.Note(runs, "")
	first()
	want("with one request left", runs[0].Writer)
	second()
	want("with none")
}

func TestARelayNamesTheTakerUnlessItsSenderHasTheRunInHand(t *testing.T) {
	var ib Inbox
	runs, taker := []history.Info{runOf(1)}, member.ID{7}
	if ib.noteTakers(map[chunk.Hash]member.ID{runs[0].Hash: taker}); ib.takerOf(runs) != taker {
		t.Errorf("a holder names %s", ib.takerOf(runs))
	}
	defer ib.Begin(runs)()
	if got := ib.takerOf(runs); !got.IsZero() {
		t.Errorf("a holder that has taken the run over names %s", got)
	}
}
