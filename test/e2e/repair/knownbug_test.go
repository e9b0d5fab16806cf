package repair_test

import (
	"testing"

	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// See journal/bugs/repair-counts-cached-damage-again.md.
func TestKnownBugRepairCountsCachedDamageAgain(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the second repair found 2 damaged chunks", func(t *testing.T) {
		boat, _, _ := boatWithTwoDamagedLeaves(t, false)
		Must(boat.Repair(Patient))
		if again := Must(boat.Repair(Patient)); again.Damaged != 0 {
			t.Errorf("the second repair found %d damaged chunks", again.Damaged)
		}
	})
}
