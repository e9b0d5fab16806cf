package restore_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/db/core"
	. "tidewater/test/harness"
)

func TestImportInARestoredFolder(t *testing.T) {
	t.Parallel()
	atSea := core.Offline(Patient)
	load := func(ctx context.Context, boat *TestPeer, n string, o ImportOptions) error {
		_, err := boat.Import(ctx, strings.NewReader(DocA(`"n":`+n)), o)
		return err
	}
	// restored returns a boat that has imported 1 and 2, and has gone back to a copy from between those.
	restored := func(t *testing.T) *TestPeer {
		boat, backup := NewFleet(t, 1, 3).Join("boat"), t.TempDir()
		Check(t, load(Patient, boat, "1", ImportOptions{}))
		boat.MustSync()
		boat.Reopen(boat.Options(), func() { Check(t, os.CopyFS(backup, os.DirFS(boat.Dir))) })
		Check(t, load(Patient, boat, "2", ImportOptions{}))
		boat.MustSync()
		boat.Reopen(boat.Options(), func() { boat.Dir = backup })
		return boat
	}
	shows := func(boat *TestPeer, conflicted bool) {
		boat.MustSync()
		if r := Must(boat.Get(Patient, "a", "")); string(r.Doc) != DocA(`"n":1`) || r.Conflicted != conflicted {
			boat.T.Errorf("the record is %s, and in conflict: %v", r.Doc, r.Conflicted)
		}
	}
	t.Run("in_port", func(t *testing.T) {
		boat := restored(t)
		if err := load(Patient, boat, "1", ImportOptions{Corrects: true}); !errors.Is(err, ErrBadInput) {
			t.Fatalf("before its sync, the import gives %v", err)
		}
		boat.MustSync()
		Check(t, load(atSea, boat, "1", ImportOptions{}))
		Check(t, load(atSea, boat, "1", ImportOptions{}))
		shows(boat, false)
	})
	t.Run("at_sea", func(t *testing.T) {
		boat := restored(t)
		if err := load(atSea, boat, "1", ImportOptions{}); !errors.Is(err, ErrUnreachable) {
			t.Fatalf("before its sync, the import gives %v", err)
		}
		Check(t, load(atSea, boat, "1", ImportOptions{Corrects: true}))
		Check(t, load(atSea, boat, "1", ImportOptions{}))
		shows(boat, true)
	})
	t.Run("that_lacks_nothing", func(t *testing.T) {
		boat, moved := NewFleet(t, 1, 3).Join("boat"), t.TempDir()
		Check(t, load(Patient, boat, "1", ImportOptions{}))
		boat.Reopen(boat.Options(), func() { Check(t, os.CopyFS(moved, os.DirFS(boat.Dir))); boat.Dir = moved })
		Check(t, load(Patient, boat, "1", ImportOptions{}))
		shows(boat, false)
	})
}
