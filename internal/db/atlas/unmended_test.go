package atlas

import (
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/test/knownbug"
)

// It is back only until that boat's next sync.
func TestKnownBugACommitThatWasGivenUpSettlesByWayOfAnotherBoat(t *testing.T) {
	knownbug.Expect(t, "the deleted record is back", func(t *testing.T) {
		s := newSea(t, 4)
		station, boat, other := s.add(), s.add(), s.add()
		lost := boat.lastRun(boat.commit(put("mistake", "")))
		swap(boat, other)
		boat.commit(remove("mistake"))
		check(t, boat.Seal())
		boat.loseBlocks(lost)
		other.offline.Store(true)
		check(t, boat.Salvage(ctx, noneAshore))
		other.offline.Store(false)
		if station.settle(boat.Head(), other.Head()); len(station.all(station.Head())) > 0 {
			t.Error("the deleted record is back")
		}
	})
}

// A peer without volatile storage stands for a machine that is rebooted.
func TestKnownBugAFailedCommitComesBackIfTheDiskTakesNoMoreWrites(t *testing.T) {
	knownbug.Expect(t, "the commit that failed is there", func(t *testing.T) {
		var doomed, dead atomic.Bool
		s := newSea(t, 4)
		s.add()
		boat := s.unstarted(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(o errorfs.Op) error {
			if doomed.Load() && o.Kind == errorfs.OpFileSyncData && strings.HasSuffix(o.Path, ".journal") {
				dead.Store(true)
			}
			if dead.Load() && o.Kind != errorfs.OpFileClose {
				return &fs.PathError{Op: "use", Path: o.Path, Err: syscall.EIO}
			}
			return nil
		})))
		check(t, boat.start())
		doomed.Store(true)
		if _, err := boat.Commit(ctx, lines(put("a", "")), nil, ""); err == nil {
			t.Fatal("the disk did not fail")
		}
		boat.stop()
		doomed.Store(false)
		dead.Store(false)
		if boat.restart(); len(boat.all(boat.Head())) > 0 {
			t.Error("the commit that failed is there")
		}
	})
}

func TestACommitThatMayComeBackSaysSo(t *testing.T) {
	for file, fields := range map[string]string{".journal": "", ".pack": `"x":"` + strings.Repeat("x", smallCommitBytes) + `"`} {
		for _, forGood := range []bool{false, true} {
			var doomed, dead atomic.Bool
			s := newSea(t, 4)
			s.add()
			boat := s.unstarted(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(o errorfs.Op) error {
				first := o.Kind == errorfs.OpFileSyncData && strings.HasSuffix(o.Path, file) && doomed.CompareAndSwap(true, false)
				if first {
					dead.Store(forGood)
				}
				if first || dead.Load() && o.Kind != errorfs.OpFileClose {
					return &fs.PathError{Op: "use", Path: o.Path, Err: syscall.EIO}
				}
				return nil
			})))
			check(t, boat.start())
			doomed.Store(true)
			_, err := boat.Commit(ctx, lines(put("a", fields)), nil, "")
			if err == nil {
				t.Fatalf("the %s file did not fail", file)
			}
			boat.stop()
			dead.Store(false)
			boat.restart()
			if says := strings.Contains(err.Error(), "could not be taken back"); says && !forGood || !says && len(boat.all(boat.Head())) > 0 {
				t.Errorf("the commit gave %q, and the head has %d records", err, len(boat.all(boat.Head())))
			}
		}
	}
}

func TestKnownBugAMovedFolderNeverGivesUpTheRootsThatItHadTagged(t *testing.T) {
	knownbug.Expect(t, "its first claim is never withdrawn", func(t *testing.T) {
		p := newSea(t, 4).add()
		p.cfg.Place = "the old disk"
		p.restart()
		check(t, p.Tag("paper", must(p.Resolve(ctx, ""))))
		claimed, _, err := p.TagClaims()
		check(t, err)
		p.cfg.Place = "the new disk"
		p.restart()
		check(t, p.AdoptTags())
		check(t, p.Untag("paper"))
		_, withdrawn, err := p.TagClaims()
		check(t, err)
		for id := range claimed {
			if !slices.Contains(withdrawn, id) {
				t.Error("the tag is gone, but its first claim is never withdrawn")
			}
		}
	})
}
