package link

import "testing"

func TestAStartUpIsRepeatedUntilItFindsNoMore(t *testing.T) {
	var s startupCheck
	for i, step := range []struct {
		now     cruise
		restart bool
	}{
		{cruise{rate: 400, sent: 1000, resent: 5}, true},     // ended by stray losses
		{cruise{rate: 2000, sent: 5000, resent: 25}, true},   // and again
		{cruise{rate: 6000, sent: 9000, resent: 900}, false}, // overflowed the queue
		{cruise{rate: 6100, sent: 20000, resent: 950}, false},
		{cruise{rate: 7600, sent: 30000, resent: 990}, true}, // the link has got faster
		{cruise{rate: 7700, sent: 40000, resent: 999}, false},
	} {
		if s.doubts(step.now) != step.restart {
			t.Errorf("step %d", i)
		}
	}
}
