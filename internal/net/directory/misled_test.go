package directory

import (
	"testing"

	"tidewater/test/knownbug"
)

// The two honest witnesses have not met since the hostile one told each its own root.
func TestKnownBugAHostileStationAndOneThatItMisleadsGiveATagASecondRoot(t *testing.T) {
	knownbug.Expect(t, "two boats have different roots", func(t *testing.T) {
		stations := stationsOf(t, 3)
		hostile, taken := stations[2].x.Self, map[string]bool{}
		for i, root := range []string{first.String(), second.String()} {
			d, tag := stations[i], signed(hostile, Entry{Key: tagPrefix + "cited", Value: root, Version: 1})
			d.plant(t, tag, signed(hostile, Entry{Key: endorsementKey(hostile.ID(), tag), Version: 1}))
			d.endorse()
			boat := stations[0].newBoat(t)
			check(t, boat.Pull(patient, d.x.Self.ID()))
			taken[boat.Tags()["cited"].String()] = true
			check(t, d.x.Node.Close())
		}
		if taken[first.String()] && taken[second.String()] {
			t.Error("two boats have different roots for one tag")
		}
	})
}
