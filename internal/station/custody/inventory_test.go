package custody

import (
	"testing"
	"time"
)

func TestInventory_ThatIsDueWaitsForNoCollection(t *testing.T) {
	var s inventoryState
	s.needed.Store(new(time.Now().Add(-2 * time.Hour)))
	s.last.Store(new(time.Now())) // a collection's
	if s.isTooSoon(soon, time.Hour) || !s.isTooSoon(sometime, time.Hour) {
		t.Error("a collection's inventory must put off a routine one, and not one that is due")
	}
	if s.needed.Store(new(time.Now())); !s.isTooSoon(soon, time.Hour) {
		t.Error("one that is due doesn't wait for the last such")
	}
}
