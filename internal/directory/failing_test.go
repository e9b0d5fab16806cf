package directory

import (
	"errors"
	"testing"

	"tidewater/internal/member"
	"tidewater/internal/op"
)

func TestABoatPassesOverAStationWhoseDiskFails(t *testing.T) {
	t.Parallel()
	stations := stationsOf(t, 3)
	failing := stations[2]
	check(t, failing.x.Store.Close())
	boatThere := func() *Directory {
		boat := stations[0].newBoat(t)
		must(boat.x.Node.Nearest(patient, func(id member.ID) bool { return id != failing.x.Self.ID() }))
		return boat
	}
	if err := failing.Share(patient, "own", first); err == nil || errors.Is(err, op.ErrUnreachable) {
		t.Errorf("the station's own command doesn't say that it has failed: %v", err)
	}
	if _, err := boatThere().Members(patient); err != nil {
		t.Errorf("listing the members: %v", err)
	}
	if err := boatThere().Share(patient, "cited", first); err != nil || stations[0].Tags()["cited"] != first {
		t.Errorf("sharing a tag: %v", err)
	}
}
