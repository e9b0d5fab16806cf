package members_test

import (
	"io"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/net/member"
	. "tidewater/test/harness"
)

// In a herd, most boats are turned away to a station that has never met them.
func TestReadingAtAnotherStationAsksNoWitness(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	boat, witness, other := f.Join("boat"), f.Stations[1], f.Stations[2]
	boat.SyncWith(f.Stations[0].Addr())
	f.Load(500)
	f.AwaitAllCopies()
	time.Sleep(30 * time.Second) // a station that has just started asks about everyone

	Must(boat.Core().Node.Nearest(Patient, func(id member.ID) bool { return id != other.Core().Self.ID() }))
	before := witness.Served("redeem")
	Must(boat.Query(Patient, Query{Root: f.Loaded}, io.Discard))
	if asked := witness.Served("redeem") - before; asked != 0 || other.Served("locate") == 0 {
		t.Errorf("a witness was asked %d times, for a query with %d locate", asked, other.Served("locate"))
	}
}
