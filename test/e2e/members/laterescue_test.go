package members_test

import (
	"bytes"
	"testing"
	"time"

	. "tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestKnownBugARescueOfTwoAuthorsWaitsOutItsTimeout(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it waits out its timeout", func(t *testing.T) {
		f := NewFleet(t, 3, 4)
		skua, tern := f.Join("boat"), f.Join("boat")
		tern.MustCommit(Put(1))
		skua.MustCommit(Put(2))
		byFile(skua, tern)
		var file bytes.Buffer
		Check(t, tern.PendingEdits(Patient, Filter{}, &file))
		for _, s := range f.Stations[1:] {
			Check(t, s.Close())
		}
		const timeout = 8 * time.Second
		began := time.Now()
		_, err := f.Stations[0].Commit(WithTimeout(Patient, timeout), &file, CommitOptions{})
		if time.Since(began) >= timeout-time.Second {
			t.Fatal("it waits out its timeout")
		}
		Check(t, err)
	})
}
