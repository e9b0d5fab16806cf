package tidewater

import (
	"io"
	"testing"

	"tidewater/test/knownbug"
)

// lacksNothingIfFresh checks a sync against an earlier fresh one, which held sighting n.
func (p *testPeer) lacksNothingIfFresh(n int) {
	if result, _ := p.Sync(patient, SyncOptions{}); result.Fresh && !p.has(idOf(n)) {
		p.t.Fatal("a root is called fresh, and lacks the commit of an earlier fresh sync")
	}
}

func TestKnownBugAFounderThatIsRestoredOnAnotherMachineTakesItselfForAlone(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "is called fresh, and lacks", func(t *testing.T) {
		s, _, restore := grownFleet(t)
		stop(s...)
		s[0].changeMachine()
		restore()
		start(s[0])
		s[0].lacksNothingIfFresh(1)
	})
}

func TestKnownBugGivingUpTheLastWitnessThatHasARootMakesAStaleOneFresh(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "is called fresh, and lacks", func(t *testing.T) {
		s := oneWitnessHasTheRoot(t, func(*testPeer) {})
		check(t, s[0].Revoke(patient, s[1].self.ID().String()))
		awaitCaughtUp(s[0], s[2])
		s[2].lacksNothingIfFresh(1)
	})
}

func TestKnownBugAStationThatMissedARevocationLetsThatBoatRead(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a revoked boat has read", func(t *testing.T) {
		f, s := witnesses(t, 3)
		f.load(5)
		f.awaitAllCopies()
		stolen := f.join("boat")
		reboot(s[2])
		check(t, s[0].Revoke(patient, stolen.self.ID().String()))
		stop(s[:2]...)
		start(s[2])
		if _, err := stolen.Query(patient, Query{Root: f.loaded}, io.Discard); err == nil {
			t.Fatal("a revoked boat has read a root")
		}
	})
}

func TestKnownBugAStationThatMissedAnOlderBuildsJoinLetsThatMemberReadNothingByItself(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a member can't read", func(t *testing.T) {
		readAtAStationThatMissedTheJoin(t, aWhile, func(boat *testPeer) { boat.node.Show(nil) })
	})
}
