package recovery_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/test/knownbug"
)

func TestKnownBugACommitWithNoRoomForItsSpareDoesNotSurviveDamage(t *testing.T) {
	knownbug.Expect(t, "the record is gone", func(t *testing.T) {
		_, boat, _ := newVoyage(t)
		boat.Stop()
		boat.Disk = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(o errorfs.Op) error {
			if o.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(o.Path, "spare.tmp") {
				return syscall.ENOSPC
			}
			return nil
		}))
		boat.Restart()
		boat.DamageBlocks(sealed(boat, Put("a", noise(9000))))
		if repair(boat); boat.All(boat.Head())["a"] == "" {
			t.Errorf("the record is gone: %s", losses(boat))
		}
	})
}
