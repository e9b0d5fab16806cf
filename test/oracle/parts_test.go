package oracle_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

// largeRows is enough rows with a large value to need two commits. The model has no commands in parts, so those are
// judged by counting.
const largeRows = 76

// A largeImport is a boat that has imported those rows, and not yet synced.
type largeImport struct {
	*testing.T
	boat, station *TestPeer
	root          string
}

func (l largeImport) load(unchanged int64) string {
	l.Helper()
	var file strings.Builder
	for n := range largeRows {
		fmt.Fprintf(&file, `{"occurrenceID":"%d","z":"%s%d"}`+"\n", n, padding, n)
	}
	result := Must(l.boat.Import(Patient, strings.NewReader(file.String()), ImportOptions{}))
	if result.Unchanged != unchanged || l.count(l.boat) != largeRows {
		l.Fatalf("the file gives %+v, and leaves %d records; %d were there", result.ImportCounts, l.count(l.boat), unchanged)
	}
	return result.Root
}

func (l largeImport) count(p *TestPeer) int64 {
	return Must(p.Query(Patient, Query{Count: true}, nil)).Records
}

func (l largeImport) undo(p *TestPeer, root string, remain int64) string {
	l.Helper()
	result := Must(p.Revert(Patient, RevertOptions{Root: root}))
	if result.LeftAloneCount != 0 || l.count(p) != remain {
		l.Fatalf("the revert gives %+v, and leaves %d records, not %d", result, l.count(p), remain)
	}
	return result.Root
}

// losePart damages one of the two commits, and returns how many rows the repair leaves.
func (l largeImport) losePart(n int) int64 {
	_, parts, err := l.boat.Core().DB.Commits.Outgoing(Patient)
	if Check(l, err); len(parts) != 2 {
		l.Fatalf("the import has %d parts", len(parts))
	}
	l.boat.Reopen(l.boat.Options(), spoiler(l.boat, Must(l.boat.Core().DB.LoadRun(Patient, parts[n].Info)).Blocks[0], false))
	Must(l.boat.Repair(WithTimeout(Patient, repairTimeout)))
	if left := l.count(l.boat); left != int64(parts[1-n].Edits) {
		l.Fatalf("%d records are left of a part of %d", left, parts[1-n].Edits)
	}
	return int64(parts[1-n].Edits)
}

func TestImportInParts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(largeImport){
		"first_part_lost": func(l largeImport) {
			left := l.losePart(0)
			l.undo(l.boat, l.load(left), left)
		},
		"last_part_lost": func(l largeImport) {
			left := l.losePart(1)
			l.undo(l.boat, l.load(left), left)
		},
		"undone_and_redone": func(l largeImport) {
			l.undo(l.boat, l.undo(l.boat, l.root, 0), largeRows)
			l.load(largeRows)
		},
		"rescued_and_undone": func(l largeImport) {
			var file bytes.Buffer
			Check(l, l.boat.PendingEdits(Patient, Filter{}, &file))
			l.undo(l.station, Must(l.station.Commit(Patient, &file, CommitOptions{})).Root, 0)
		},
	} {
		t.Run(name, func(t *testing.T) { // one at a time, as each takes much memory
			f := NewFleet(t, 1, 3)
			l := largeImport{T: t, boat: f.Join("boat"), station: f.Stations[0]}
			l.root = l.load(0)
			test(l)
		})
	}
}
