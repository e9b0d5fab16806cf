package main

import (
	"testing"

	"tidewater/internal/knownbug"
)

func TestKnownBugLargeCallsWaitForCopiesThatAreDone(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "stuck call: call 16 at station 3 has not ended", func(t *testing.T) {
		if err := runSeeds(config{seed: 7009874}, 1)[0].err; err != nil {
			t.Fatal(err)
		}
	})
}
