package restore_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestImport_InAFolderThatWasRestoredInPlace(t *testing.T) {
	t.Parallel()
	importInAnImage(t, false)
}

func TestKnownBugAFolderRestoredInPlaceSkipsARowAtSea(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `the last import has n 1, and the record is .*"n":2`, func(t *testing.T) { importInAnImage(t, true) })
}

func importInAnImage(t *testing.T, reboots bool) {
	boat := NewFleet(t, 1, 3).Join("boat")
	var last history.Tip
	settle := func(fields string) {
		root := Must(boat.Import(Patient, strings.NewReader(DocA(fields)), ImportOptions{})).Root
		last, _ = Must(boat.Core().DB.Resolve(Patient, root)).Tip()
		boat.MustSync()
	}
	var rollBack func()
	settle(`"n":1`)
	boat.Reopen(boat.Options(), func() { rollBack = boat.Image() })
	settle(`"n":2`)
	if reboots {
		Check(t, os.Remove(atlas.NotePath(last)))
	}
	boat.Reopen(boat.Options(), rollBack)

	_, err := boat.Import(atlas.Offline(Patient), strings.NewReader(DocA(`"n":1`)), ImportOptions{})
	if errors.Is(err, ErrUnreachable) { // as in a folder that knows that it is a copy
		return
	}
	Check(t, err)
	boat.MustSync()
	if got := string(Must(boat.Get(Patient, "a", "")).Doc); got != DocA(`"n":1`) {
		t.Errorf("the last import has n 1, and the record is %s", got)
	}
}
