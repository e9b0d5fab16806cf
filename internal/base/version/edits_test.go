package version_test

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// editsArchive has an only station and a boat as the last build of folder 7, commit d98252e2, left them. Their commits
// are not exact, and would give another root if they were.
const editsArchive = "folder-7-edits.zip"

var folder7 = flag.String("folder7", "", "that build's `binary`, to write the archive of its edits again")

// What that build said of those folders.
type recordedEdits struct {
	Put             string // the root of a pending one
	AtSea           string // the boat's answer
	Root, Conflicts string // the station's, had the boat synced
}

const bareHaul = `{"occurrenceID":"h1","decimalLongitude":2.5,"decimalLatitude":1.25}`

func writeEditFolders(t *testing.T, binary string) {
	dir := t.TempDir()
	station, boat := pairIn(t, binary, dir)
	station.must("init", "--segment-bits", "4")
	station.feed(puts(0, 600), "commit", "-")
	station.serve()
	boat.must("join", station.must("invite", "--role", "boat"), "--peer", station.addr)
	boat.load("hauls.csv")
	boat.must("sync")
	base := boat.status().Root
	station.must("delete", "h2")
	station.must("patch", "h2", "sex=male", "--root", base)
	station.must("sync")
	boat.must("sync")
	boat.must("keep", "--species", "Gadus morhua")
	station.must("patch", "h1", "individualCount=7")
	station.must("patch", "h3", "decimalLatitude=9")
	station.must("sync")
	station.stop()

	r := recordedEdits{Put: boat.must("put", bareHaul)}
	boat.must("patch", "h2", "individualCount=2")
	boat.feed(`{"op":"patch","id":"h3","set":{"decimalLongitude":1}}`, "commit", "-")
	boat.must("revert", boat.must("patch", "h4", "sex=female"), atSea)
	boat.must("revert", boat.load("undone.csv", atSea).Root)
	boat.load("at-sea.csv", atSea)
	boat.must("delete", "p0")
	r.AtSea = boat.answer("--species", "Gadus morhua")

	rehearsal := t.TempDir()
	check(t, os.CopyFS(rehearsal, os.DirFS(dir)))
	station, boat = pairIn(t, binary, rehearsal)
	station.serve()
	boat.must("sync", "--peer", station.addr)
	r.Root, r.Conflicts = boat.status().Root, station.conflicted()
	archiveFolders(t, dir, r, filepath.Join("testdata", editsArchive))
}

func TestEditsOfFolder7(t *testing.T) {
	t.Parallel()
	if *folder7 != "" {
		writeEditFolders(t, *folder7)
	}
	var r recordedEdits
	t.Run("settle_to_the_same_root", func(t *testing.T) {
		station, boat := pairIn(t, thisBuild(t), unpack(t, editsArchive, &r))
		if got := boat.answer("--species", "Gadus morhua"); got != r.AtSea {
			t.Errorf("at sea, the kept area had %s, and has %s", r.AtSea, got)
		}
		station.serve()
		boat.must("sync", "--peer", station.addr)
		if root, conflicts := boat.status().Root, station.conflicted(); root != r.Root || conflicts != r.Conflicts {
			t.Errorf("the root is %s with the conflicts %q, want %s with %q", root, conflicts, r.Root, r.Conflicts)
		}
	})
	t.Run("are_rescued_with_the_same_conflicts", func(t *testing.T) {
		station, boat := pairIn(t, thisBuild(t), unpack(t, editsArchive, &r))
		station.feed(boat.must("pending", "--edits"), "commit", "-")
		if got := station.conflicted(); got != r.Conflicts {
			t.Errorf("the conflicts are %q, want %q", got, r.Conflicts)
		}
	})
	t.Run("can_be_corrected_and_undone", func(t *testing.T) {
		station, boat := pairIn(t, thisBuild(t), unpack(t, editsArchive, &r))
		boat.must("patch", "p1", "sex=female")
		boat.must("delete", "p2")
		boat.must("revert", r.Put)
		station.serve()
		boat.must("sync", "--peer", station.addr)
		station.must("verify", "--commits")
		rows := station.must("query", "--id-from=p", "--id-to=q")
		if strings.Count(rows, "occurrenceID") != 3 || strings.Count(rows, "female") != 1 || !strings.Contains(station.must("get", "h1"), "Gadus") {
			t.Errorf("the rows are %s, and h1 is %s", rows, station.must("get", "h1"))
		}
	})
}
