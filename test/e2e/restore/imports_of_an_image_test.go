package restore_test

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	. "tidewater"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	. "tidewater/test/harness"
)

func TestImport_InAFolderThatWasRestoredInPlace(t *testing.T) {
	t.Parallel()
	importInAnImage(t, false)
}

func TestImport_InAnImageAfterARebootIsNamedByTheNextSync(t *testing.T) {
	t.Parallel()
	importInAnImage(t, true)
}

func TestImport_AtSeaInTheOnlyCopyIsNotNamedByTheNextSync(t *testing.T) {
	t.Parallel()
	boat := NewFleet(t, 1, 3).Join("boat")
	for _, fields := range []string{`"n":1`, `"n":1`, `"n":2`} {
		root := Must(boat.Import(core.Offline(Patient), strings.NewReader(DocA(fields)), ImportOptions{})).Root
		if boat.Reopen(boat.Options(), func() {}); fields == `"n":2` {
			Must(boat.Revert(Patient, RevertOptions{Root: root}))
		}
	}
	if again := boat.MustSync().ImportAgain; again != nil {
		t.Errorf("the sync names %s", again)
	}
}

func importInAnImage(t *testing.T, reboots bool) {
	boat := NewFleet(t, 1, 3).Join("boat")
	var last history.Tip
	settle := func(fields string) {
		root := Must(boat.Import(Patient, strings.NewReader(DocA(fields)), ImportOptions{})).Root
		last, _ = Must(boat.Core().DB.Roots.Resolve(Patient, root)).Tip()
		boat.MustSync()
	}
	var rollBack func()
	settle(`"n":1`)
	boat.Reopen(boat.Options(), func() { rollBack = boat.Image() })
	settle(`"n":2`)
	if reboots {
		Check(t, os.Remove(head.NotePath(last)))
	}
	boat.Reopen(boat.Options(), rollBack)

	w, err := boat.Import(core.Offline(Patient), strings.NewReader(DocA(`"n":1`)), ImportOptions{})
	if errors.Is(err, ErrUnreachable) { // as in a folder that knows that it is a copy
		return
	}
	Check(t, err)
	if reboots { // or else the folder can tell, and must be right at once
		if again := boat.MustSync().ImportAgain; !slices.Equal(again, []string{w.Root}) {
			t.Fatalf("the sync names %s, want %s", again, w.Root)
		}
		var conflicts strings.Builder
		Check(t, boat.Conflicts(Patient, "", &conflicts))
		if values := gjson.Get(conflicts.String(), "values.#.value").Raw; values != "[1,2]" {
			t.Errorf("the row that was left out should stand beside the other copy's, and the conflicts are %q", &conflicts)
		}
	}
	if again := boat.MustSync().ImportAgain; again != nil {
		t.Errorf("the next sync names %s too", again)
	}
	if got := string(Must(boat.Get(Patient, "a", "")).Doc); got != DocA(`"n":1`) {
		t.Errorf("the last import has n 1, and the record is %s", got)
	}
}

func TestImport_InAFolderThatABackupWasCopiedOver(t *testing.T) {
	t.Parallel()
	boat, backup := NewFleet(t, 1, 3).Join("boat"), t.TempDir()
	bring := func(ctx context.Context, fields string) (ImportResult, error) {
		return boat.Import(ctx, strings.NewReader(DocA(fields)), ImportOptions{})
	}
	Must(bring(Patient, `"n":1`))
	boat.MustSync()
	boat.Reopen(boat.Options(), func() { Check(t, os.CopyFS(backup, os.DirFS(boat.Dir))) })
	last, _ := Must(boat.Core().DB.Roots.Resolve(Patient, Must(bring(Patient, `"n":2`)).Root)).Tip()
	boat.MustSync()
	boat.Reopen(boat.Options(), func() {
		Check(t, filepath.WalkDir(boat.Dir, func(path string, entry fs.DirEntry, err error) error { // the directories stay
			if err != nil || entry.IsDir() {
				return err
			}
			return os.Remove(path)
		}))
		Check(t, os.CopyFS(boat.Dir, os.DirFS(backup)))
		Check(t, os.Remove(head.NotePath(last))) // as a reboot does
	})
	for range 2 { // only the first opening sees the backup's stamp
		if w, err := bring(core.Offline(Patient), `"n":1`); !errors.Is(err, ErrUnreachable) {
			t.Fatalf("at sea the import gives %+v, %v", w, err)
		}
		boat.Reopen(boat.Options(), func() {})
	}
	boat.MustSync()
	boat.Reopen(boat.Options(), func() {})
	if w, err := bring(core.Offline(Patient), `"n":2`); err != nil || w.Unchanged != 1 {
		t.Errorf("after a sync, the last file gives %+v, %v", w, err)
	}
}
