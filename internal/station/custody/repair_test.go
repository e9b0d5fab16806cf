package custody

import (
	"testing"

	"tidewater/internal/chunk"
)

func TestAPassLeavesOlderRootsToARepairThatQueuesBehindIt(t *testing.T) {
	var cu Custodian // without a store, so that it can't see to any root
	cu.state.enqueue(chunk.Hash{1})
	cu.state.repairs.Add(1)
	if err := (&pass{Custodian: &cu}).repairOlder(t.Context()); err != nil || !cu.state.unfinished() {
		t.Errorf("the root must stay queued: %v", err)
	}
}
