package index

import (
	"errors"
	"testing"

	"tidewater/internal/base/op"
)

func TestWhere_stray_space(t *testing.T) {
	for where, want := range map[string]bool{"haul!= 5": false, "haul!=5 ": false, "haul= 5": true, "haul!= 6": true} {
		if got := compile(t, Filter{Where: []string{where}}).Match([]byte("a"), stateOf(t, `"haul":"5"`)); got != want {
			t.Errorf("%q matches haul 5: %v", where, got)
		}
	}
	if _, err := Compile(Filter{Where: []string{"sex!=female "}}); !errors.Is(err, op.ErrBadInput) {
		t.Errorf("a text with a space after it gave %v", err)
	}
}
