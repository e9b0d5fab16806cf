package sync_test

import (
	"os"
	"testing"

	"tidewater/internal/db/head"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestKnownBugTheDiskOfPendingWritersGrowsWithTheirSquare(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the second 60 writers", func(t *testing.T) {
		boat := NewFleet(t, 1, 5).Join("boat")
		var took [2]int64
		for half := range took {
			took[half] -= boat.Core().Store.Stats().Bytes
			for i := range 60 {
				boat.MustCommit(Put(60*half + i))
				for _, tip := range boat.Core().DB.Head().Tips {
					os.Remove(head.NotePath(tip)) // as after a reboot
				}
			}
			took[half] += Must(boat.Status(Patient)).DiskBytes
		}
		if took[1] > took[0]*3/2 {
			t.Errorf("the second 60 writers take %d bytes, and the first %d", took[1], took[0])
		}
	})
}
