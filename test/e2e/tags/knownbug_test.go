package tags_test

import (
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestKnownBugACommandCannotBeRevertedOnceTheRootBeforeItIsCollected(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the revert gives .*collected", func(t *testing.T) {
		f := NewFleet(t, 1, 5)
		f.Load(20)
		station := f.Stations[0]
		root := station.MustCommit(Patch(1, `"n":5`))
		station.MustSync()
		f.Reopen(Options{Retention: Brief})
		f.AwaitCollected(f.Loaded)
		if _, err := station.Revert(Patient, RevertOptions{Root: root}); err != nil {
			t.Errorf("the revert gives %v", err)
		}
	})
}

func TestKnownBugOneStationCanDeleteAnothersSharedTag(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the tag gives", func(t *testing.T) {
		f := NewFleet(t, 3, 5)
		f.Load(20)
		Must(f.Join("boat").ShareTag(Patient, "paper", f.Loaded))
		f.AwaitAllCopies()
		_ = f.Stations[2].UnshareTag(Patient, "paper") // a refusal is what is wanted
		if _, err := f.Stations[2].Ask(Patient, Query{Root: "paper"}); err != nil {
			t.Errorf("the tag gives %v", err)
		}
	})
}
