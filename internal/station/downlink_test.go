package station

import (
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
)

func TestHeadsToPrefetch(t *testing.T) {
	for name, c := range map[string]struct {
		hello         exchange.Hello
		stations      int
		atOnce, later bool
	}{
		"no_filters":   {exchange.Hello{Edits: 200_000}, 250, false, false},
		"small_fleet":  {exchange.Hello{Edits: 200_000, Prefetch: true}, 26, true, false},
		"small_upload": {exchange.Hello{Edits: 1000, Prefetch: true}, 250, true, false},
		"both_large":   {exchange.Hello{Edits: 200_000, Prefetch: true}, 250, false, true},
	} {
		if atOnce, later := headsToPrefetch(c.hello, c.stations, &history.Root{}); (atOnce != nil) != c.atOnce || (later != nil) != c.later {
			t.Errorf("%s: the head is named at once: %v; at the hand-over: %v", name, atOnce != nil, later != nil)
		}
	}
}
