package station

import (
	"testing"
	"time"

	"tidewater/internal/chunk"
)

func TestALookLeavesOlderRootsToARepairThatQueuesBehindIt(t *testing.T) {
	var s Station // without a store, so that it can't see to any root
	s.custody.owe(chunk.Hash{1}, time.Time{})
	s.custody.repairs.Add(1)
	if err := (&look{Station: &s}).takeOlder(t.Context()); err != nil || !s.custody.unfinished() {
		t.Errorf("the root must stay owed: %v", err)
	}
}
