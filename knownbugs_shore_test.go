package tidewater

import (
	"io"
	"os"
	"testing"

	"tidewater/internal/knownbug"
)

// lacksNothingIfFresh checks a sync against an earlier fresh one, which held sighting n.
func (p *testPeer) lacksNothingIfFresh(n int) {
	if result, _ := p.Sync(patient, SyncOptions{}); result.Fresh && !p.has(idOf(n)) {
		p.t.Fatal("a root is called fresh, and lacks the commit of an earlier fresh sync")
	}
}

func TestKnownBugAFounderFromBeforeTheOthersJoinedTakesItselfForAlone(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"rebooted", "moved"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, "is called fresh, and lacks", func(t *testing.T) {
				s, _, restore := grownFleet(t)
				stop(s...)
				if restore(); how == "rebooted" {
					reboot(s[0])
				} else {
					old := s[0].dir
					s[0].dir += "-moved"
					check(t, os.Rename(old, s[0].dir))
				}
				start(s[0])
				s[0].lacksNothingIfFresh(1)
			})
		})
	}
}

func TestKnownBugRetiringTheLastWitnessThatHasARootMakesAStaleOneFresh(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "is called fresh, and lacks", func(t *testing.T) {
		_, s := witnesses(t, 3)
		stop(s[0], s[2])
		restore := s[0].backUp()
		start(s[0])
		awaitCaughtUp(s[0])
		s[1].settleFresh(1)
		stop(s[1])
		restore()
		start(s[0], s[2])
		check(t, s[0].Retire(patient, s[1].self.ID().String()))
		awaitCaughtUp(s[0], s[2])
		s[2].lacksNothingIfFresh(1)
	})
}

func TestKnownBugStationsThatMissedARevocationServeThatBoat(t *testing.T) {
	t.Parallel()
	t.Run("two take its commit", func(t *testing.T) {
		t.Parallel()
		knownbug.Expect(t, "a revoked boat has handed over", func(t *testing.T) {
			f, s := witnesses(t, 3)
			s[1].memoPath()
			stolen := f.join("boat")
			stop(s[1:]...)
			_ = s[0].Revoke(hasty, stolen.self.ID().String()) // which is saved there, and tells nobody
			stop(s[0])
			start(s[1:]...)
			stolen.commit(put(1))
			if result, _ := stolen.Sync(patient, SyncOptions{Peer: s[1].addr(), NoWait: true}); result.HandedOver {
				t.Fatal("a revoked boat has handed over a commit")
			}
		})
	})
	t.Run("one with an old disk lets it read", func(t *testing.T) {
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
	})
}
