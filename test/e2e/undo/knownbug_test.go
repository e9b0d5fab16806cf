package undo_test

import (
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

//test:norace
func TestKnownBugARecordOfOver48MiBCannotBeExported(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `record "a" larger`, func(t *testing.T) {
		_, err := withPhotos(t, 51).Ask(Patient, Query{})
		Check(t, err)
	})
}
