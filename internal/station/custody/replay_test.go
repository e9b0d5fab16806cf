package custody

import (
	"testing"

	"tidewater/internal/history"
)

func TestTheEmptyRootIsOlderThanOneFromTheSameSecond(t *testing.T) {
	second := history.Named{Time: 100}
	empty, other := datedRoot{Named: second, empty: true}, datedRoot{Named: second}
	if before, after := byAge(empty, other), byAge(other, empty); before >= 0 || after <= 0 {
		t.Errorf("the empty root compares to another as %d, and that to it as %d", before, after)
	}
}
