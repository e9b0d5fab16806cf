package members_test

import (
	"testing"
	"time"

	. "tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestKnownBugRetireFailsBesideItsOwnWrites(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "runs of commits", func(t *testing.T) {
		f := NewFleet(t, 4, 5)
		leaving := f.Stations[3]
		f.Load(20)
		f.AwaitAllCopies()
		ended := make(chan error, 1)
		go func() { ended <- leaving.Retire(WithTimeout(Patient, 10*time.Second), "") }()
		for n := 20; len(ended) == 0 && n < 220; n++ {
			leaving.MustCommit(Put(n))
			time.Sleep(50 * time.Millisecond)
		}
		Check(t, <-ended)
	})
}
