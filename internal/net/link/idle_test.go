package link

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/net/member"
)

func TestOnBeat(t *testing.T) {
	// Loops begin at any time, and each turn takes a moment.
	const span, work = time.Minute, 3 * time.Millisecond
	wakes := map[time.Duration]bool{}
	for i, period := range []time.Duration{Beat, 3 * Beat, 5 * Beat, 5 * Beat, time.Second, 2 * time.Second} {
		turns := 0
		for age := time.Duration(i) * 17 * time.Millisecond; age < span; age, turns = age+work, turns+1 {
			wait := onBeat(age, period)
			if age += wait; wait > period || wait <= period-Beat {
				t.Fatalf("a wait of %v became %v", period, wait)
			}
			wakes[age] = true
		}
		if want := int(span / period); turns != want {
			t.Errorf("a loop of %v had %d turns, not %d", period, turns, want)
		}
	}
	if want := int(span / Beat); len(wakes) != want {
		t.Errorf("they woke the process %d times, not %d", len(wakes), want)
	}
	if wait := onBeat(Beat/10, Beat/2); wait != Beat/2 {
		t.Errorf("a wait that meets no beat became %v", wait)
	}
}

// Silence is counted in ticks, so the beat must neither stretch them nor let a paused process catch up.
func TestTicksOnTheBeatKeepTheirPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{born: time.Now()}
		w := &watch{conn: &conn{node: n}, timeout: shoreTimeout}
		for _, pause := range []time.Duration{33 * time.Millisecond, time.Minute} {
			time.Sleep(pause)
			for began, ticks := time.Now(), time.Duration(1); ticks <= 100; ticks++ {
				time.Sleep(w.untilTick())
				if early := ticks*tick - time.Since(began); early < 0 || early >= Beat || time.Since(n.born)%Beat != 0 {
					t.Fatalf("tick %d came %v early, at %v", ticks, early, time.Since(n.born))
				}
			}
		}
	})
}

func TestDelivery_looksOnlyAtWhatMoves(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	from := f.station()
	var others []*Node
	for range 8 {
		others = append(others, f.station())
		check(t, callEcho(t.Context(), from, at(others[len(others)-1])))
	}
	var seen Delivery
	settle := func() {
		eventually(t, "every byte was counted, and no connection was left to look at", func() bool {
			d := from.LookAtDelivery()
			seen.Sent, seen.Received = seen.Sent+d.Sent, seen.Received+d.Received
			sent, received := from.Traffic()
			return seen.Sent == sent && seen.Received == received && len(from.moving.list()) == 0
		})
	}
	settle()
	before := seen
	check(t, callEcho(t.Context(), from, at(others[3])))
	called := 0
	for _, c := range from.moving.list() { // the end of an earlier call's stream may come this late
		if l := c.line; c.peer.ID == others[3].self.ID() {
			called++
		} else if l.sent.Load() == l.looked.written && l.received.Load() == l.looked.received {
			t.Error("a connection is looked at, and no byte has moved on it")
		}
	}
	if called != 1 {
		t.Errorf("after one call, %d connections to that station are looked at", called)
	}
	eventually(t, "the call's write had returned", func() bool { // its answer may come first
		sent, _ := from.Traffic()
		return sent > before.Sent
	})
	if settle(); seen.Sent == before.Sent || seen.Received == before.Received {
		t.Error("that call was not counted")
	}
	check(t, callEcho(t.Context(), from, at(others[3])))
	from.Close()
	if n := len(from.moving.set); n != 0 {
		t.Errorf("%d connections are kept after their end", n)
	}
}

func TestServedWithin(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	from, to, variant, free := f.station(), f.station(), Method{Name: "rows.bulk"}, make(chan struct{})
	HandleCall(to, variant, func(context.Context, member.Member, int) (int, error) { <-free; return 0, nil })
	if to.ServedWithin(time.Hour, "rows", "echo", "unknown") {
		t.Error("it has served before any request")
	}
	go Call[int, int](t.Context(), from, at(to), variant, 0)
	eventually(t, "the variant counted as under way", func() bool { return to.Serving("echo", "rows") })
	if to.Serving("echo", "row") {
		t.Error("another method counts as under way")
	}
	close(free)
	eventually(t, "it ended", func() bool { return !to.Serving("rows") })
	if !to.ServedWithin(time.Hour, "rows") {
		t.Error("it has been forgotten")
	}
}

// A station asks this ten times a second while it has a root to copy.
func TestServing_allocatesNothing(t *testing.T) {
	n := newFleet(t).node(member.Station)
	if allocs := testing.AllocsPerRun(100, func() { n.Serving("echo", "mirror", "unknown") }); allocs != 0 {
		t.Errorf("it made %v allocations", allocs)
	}
}
