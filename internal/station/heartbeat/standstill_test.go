package heartbeat

import (
	"testing"
	"time"
)

func TestStandstill_lastsUntilANewPingIsAnswered(t *testing.T) {
	var s standstill
	at := func(second int) time.Time { return time.Unix(int64(1000+second), 0) }
	check := func(when string, second int, want bool) {
		t.Helper()
		if got := s.isBehind(at(second)); got != want {
			t.Errorf("%s, it is behind: %v", when, got)
		}
	}
	check("before its loop runs", 0, false)
	s.turn(at(0))
	s.turn(at(1))
	check("while it runs", 2, false)
	check("as it wakes", 70, true)
	s.turn(at(70))
	s.heard(at(1))
	check("after an old answer", 71, true)
	s.heard(at(70))
	check("after a new one", 71, false)
}
