package restore_test

import (
	"errors"
	"sync"
	"testing"

	. "tidewater/test/harness"
)

//test:large
func TestWitnessesThatRetireTogetherLeaveSyncsFresh(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 9)
	settleFresh(s[0], 1)
	f.AwaitAllCopies()
	var retiring sync.WaitGroup
	failures := make([]error, 6)
	for i := range failures {
		retiring.Go(func() { failures[i] = errors.Join(s[i].Retire(Patient, ""), s[i].Close()) })
	}
	retiring.Wait()
	Check(t, errors.Join(failures...))
	awaitCaughtUp(s[6:]...)
	syncsFresh(s[6], 1)
}
