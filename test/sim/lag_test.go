package main

import "testing"

// In this seed the only station that was ready was the last to copy its share.
func TestLargeCallsDoNotWaitForCopiesThatAreDone(t *testing.T) {
	t.Parallel()
	if err := runSeeds(config{seed: 7009874}, 1)[0].err; err != nil {
		t.Fatal(err)
	}
}
