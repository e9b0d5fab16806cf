package station

import (
	"fmt"
	"testing"

	"tidewater/internal/member"
	"tidewater/internal/prolly"
)

func TestACutPullResumesAtItsLastKey(t *testing.T) {
	spans := prolly.Spans{{Lo: []byte("b"), Hi: []byte("d")}, {Lo: []byte("f")}}
	for reached, want := range map[string]string{"\x00": "[{b d} {f }]", "c": "[{c d} {f }]", "d": "[{f }]", "g": "[{g }]"} {
		in := inflow{reached: map[member.ID][]byte{{}: []byte(reached)}}
		if got := fmt.Sprintf("%s", in.rest(member.ID{}, spans)); got != want {
			t.Errorf("after %q: %s, not %s", reached, got, want)
		}
	}
}
