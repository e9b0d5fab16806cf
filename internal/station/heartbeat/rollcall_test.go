package heartbeat

import (
	"testing"
	"time"
)

func TestRollCall_IsSharedByAllWhoAskBeforeItBegins(t *testing.T) {
	const stations = 250
	r, started := rollCalls{began: time.Now()}, 0
	start := func(*rollCall) { started++ }
	first, _ := r.join(stations, start)
	for range 200 {
		if call, _ := r.join(stations, start); call != first {
			t.Fatal("an asker got a roll call of its own")
		}
	}
	if gap := first.begins.Sub(r.began); started != 1 || gap < stations*rollGap {
		t.Errorf("%d roll calls were started, the first %v after the last", started, gap)
	}
}
