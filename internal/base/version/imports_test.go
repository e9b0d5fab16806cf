package version_test

import (
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// importsArchive has an only station and a boat as the last build of folder 5, commit 5e6d719c, left them. It can't be
// written by a later one, which has no import log and sets nothing aside.
const importsArchive = "folder-5-imports.zip"

var folder5 = flag.String("folder5", "", "that build's `binary`, to write the archive again")

// What that build said of those folders.
type recordedImports struct {
	StationImport, BoatImport string // their roots
	AtSea                     string // the boat's answer
	Settled, Conflicts        string // the station's answers, had the boat synced
}

// tables are the files that were imported. Those of the survey have no ids.
var tables = map[string]string{
	"station.csv":     table("s", 0, 5, 1),
	"hauls.csv":       table("h", 0, 20, 1),
	"hauls-fixed.csv": table("h", 0, 19, 1) + rows("h", 19, 22, 2),
	"undone.csv":      table("u", 0, 5, 1),
	"redone.csv":      table("r", 0, 5, 1),
	"at-sea.csv":      table("p", 0, 5, 1),
	"survey-v1.0.csv": strings.ReplaceAll(table("v", 0, 5, 1), "occurrenceID", "fieldNotes"),
}

func table(prefix string, from, to, count int) string {
	return "occurrenceID,scientificName,decimalLongitude,decimalLatitude,eventDate,individualCount\n" + rows(prefix, from, to, count)
}

func rows(prefix string, from, to, count int) (text string) {
	for n := from; n < to; n++ {
		text += fmt.Sprintf("%s%d,Gadus morhua,2.5,%d.25,2020-06-01,%d\n", prefix, n, n, count)
	}
	return text
}

// atSea spares a command the wait for a station that is stopped.
const atSea = "--timeout=1s"

// An imported is what import --json prints.
type imported struct {
	Root                    string
	New, Changed, Unchanged int
}

func (p *peer) load(name string, flags ...string) (result imported) {
	p.t.Helper()
	path := filepath.Join(p.t.TempDir(), name)
	check(p.t, os.WriteFile(path, []byte(tables[name]), 0o600))
	check(p.t, json.Unmarshal([]byte(p.must(append([]string{"import", "--json", path}, flags...)...)), &result))
	return result
}

func pairIn(t *testing.T, binary, dir string) (station, boat *peer) {
	f := fleetIn(t, binary, dir)
	return f.stations[0], f.boat
}

// writeImportFolders has a build of folder 5 leave behind imports and reverts, settled and pending, and edits that its
// repair has set aside.
func writeImportFolders(t *testing.T, binary string) {
	dir := t.TempDir()
	station, boat := pairIn(t, binary, dir)
	station.must("init", "--segment-bits", "7")
	r := recordedImports{StationImport: station.load("station.csv").Root}
	station.serve()
	boat.must("join", station.must("invite", "--role", "boat"), "--peer", station.addr)
	r.BoatImport = boat.load("hauls.csv", "--licence", "CC-BY 4.0").Root
	boat.load("survey-v1.0.csv")
	boat.must("revert", boat.load("undone.csv").Root)
	boat.must("revert", boat.must("revert", boat.load("redone.csv").Root))
	boat.must("sync")
	station.feed(`{"op":"patch","id":"h19","set":{"individualCount":"7"}}`, "commit", "-")
	station.must("sync")
	boat.must("sync")
	boat.must("keep", west)
	station.stop()

	boat.load("hauls-fixed.csv", "--licence", "CC-BY 4.0", atSea)
	boat.load("at-sea.csv", atSea)
	boat.loseCommit(`{"op":"put","doc":{"occurrenceID":"lost","x":1}}`+"\n"+`{"op":"put","doc":{"occurrenceID":"h3","x":1}}`,
		`{"op":"patch","id":"lost","set":{"y":2}}`+"\n"+`{"op":"patch","id":"h3","set":{"y":2}}`+"\n"+`{"op":"patch","id":"h4","set":{"y":2}}`)
	boat.feed(`{"op":"patch","id":"h5","set":{"sex":"female"}}`, "commit", "-")
	r.AtSea = boat.answer(west)

	rehearsal := t.TempDir()
	check(t, os.CopyFS(rehearsal, os.DirFS(dir)))
	station, boat = pairIn(t, binary, rehearsal)
	station.serve()
	boat.must("sync", "--peer", station.addr)
	r.Settled, r.Conflicts = station.answer(), station.conflicted()
	archiveFolders(t, dir, r, filepath.Join("testdata", importsArchive))
}

// loseCommit makes two commits, damages the first, and repairs the folder.
func (p *peer) loseCommit(lost, later string) {
	var noise strings.Builder // gives the commit a run of its own, which takes up most of what is added to the pack
	for noise.Len() < 140<<10 {
		noise.WriteString(rand.Text())
	}
	pack := slices.Max(must(filepath.Glob(filepath.Join(p.dir, "store", "*.pack"))))
	before := len(must(os.ReadFile(pack)))
	p.feed(lost+"\n"+`{"op":"put","doc":{"occurrenceID":"noise","x":"`+noise.String()+`"}}`, "commit", "-")
	p.feed(later, "commit", "-")
	p.must("gc") // which saves the store's index
	data := must(os.ReadFile(pack))
	clear(data[before+(10<<10):][:60<<10])
	check(p.t, os.WriteFile(pack, data, 0o600))
	stdout, stderr, _ := p.run("", "repair", atSea)
	p.t.Log(stdout, stderr)
}

// conflicted returns the ids of the records that have a conflict.
func (p *peer) conflicted() string {
	var ids []string
	for line := range strings.Lines(p.must("conflicts")) {
		var c struct{ ID string }
		check(p.t, json.Unmarshal([]byte(line), &c))
		ids = append(ids, c.ID)
	}
	return strings.Join(slices.Compact(ids), " ")
}

// A migrated folder carries on with what it had pending, and remembers what it had imported and undone.
func TestGoldenImports(t *testing.T) {
	t.Parallel()
	if *folder5 != "" {
		writeImportFolders(t, *folder5)
	}
	binary := thisBuild(t)
	for name, test := range map[string]func(*testing.T, recordedImports, *peer, *peer){
		"pending_commits": carriesOn, "rows_at_sea": remembersRows, "reverts": revertsOldImports,
		"put_during_the_voyage": contestsRemovedField,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var r recordedImports
			station, boat := pairIn(t, binary, unpack(t, importsArchive, &r))
			test(t, r, station, boat)
		})
	}
}

func carriesOn(t *testing.T, r recordedImports, station, boat *peer) {
	if got := boat.answer(west); got != r.AtSea {
		t.Errorf("at sea, the kept area had %s, and has %s", r.AtSea, got)
	}
	station.serve()
	boat.must("sync", "--peer", station.addr)
	if got, conflicts := station.answer(), station.conflicted(); got != r.Settled || conflicts != r.Conflicts {
		t.Errorf("the shore has %s, with conflicts in %q; the earlier build left %s, and %q", got, conflicts, r.Settled, r.Conflicts)
	}
	station.must("verify", "--commits")
}

func remembersRows(t *testing.T, r recordedImports, station, boat *peer) {
	again := func(when string, flags ...string) {
		for name, rows := range map[string]int{"hauls-fixed.csv": 22, "redone.csv": 5, "at-sea.csv": 5, "survey-v1.0.csv": 5} {
			if got := boat.load(name, flags...); got.Unchanged != rows {
				t.Errorf("%s, %s again gives %+v", when, name, got)
			}
		}
	}
	if again("at sea", atSea); boat.answer(west) != r.AtSea {
		t.Error("the same files again have changed records")
	}
	if got := boat.load("undone.csv", atSea); got.Unchanged > 0 {
		t.Errorf("an import that was undone gives %+v", got)
	}
	station.serve()
	boat.must("sync", "--peer", station.addr)
	boat.must("gc")
	again("after a sync and a collection")
	if got := boat.load("hauls.csv"); got.Changed != 1 || got.Unchanged != 19 {
		t.Errorf("the first version of a file gives %+v", got)
	}
	if got := boat.conflicted(); got != r.Conflicts {
		t.Errorf("the conflicts are in %s, and were in %s", got, r.Conflicts)
	}
}

func revertsOldImports(t *testing.T, r recordedImports, station, boat *peer) {
	station.serve()
	boat.must("sync", "--peer", station.addr)
	for p, c := range map[*peer]struct{ root, file, id string }{
		station: {r.StationImport, "station.csv", "s1"}, boat: {r.BoatImport, "hauls.csv", "h1"},
	} {
		p.must("revert", "--anyway", c.root)
		if _, _, status := p.run("", "get", c.id); status == 0 {
			t.Errorf("record %s is still there after its import was undone", c.id)
		}
		p.load(c.file)
		p.must("get", c.id)
	}
}

// The boat has corrected h19 at sea. Its first sync has the field that a put has removed meanwhile settle as a conflict.
func contestsRemovedField(t *testing.T, _ recordedImports, station, boat *peer) {
	station.serve()
	var doc map[string]any
	check(t, json.Unmarshal([]byte(station.must("get", "h19")), &doc))
	delete(doc, "eventDate")
	station.feed(string(must(json.Marshal(map[string]any{"op": "put", "doc": doc}))), "commit", "-")
	station.must("sync")
	if report := boat.must("sync", "--json", "--peer", station.addr); !strings.Contains(report, `"h19"`) {
		t.Errorf("the sync reports %s", report)
	}
	if conflicts := station.must("conflicts"); strings.Count(conflicts, `"id":"h19","field":"eventDate"`) != 1 {
		t.Errorf("the conflicts are %s", conflicts)
	}
	if again := boat.must("sync", "--json"); !strings.Contains(again, `"commits":0`) {
		t.Errorf("the next sync reports %s", again)
	}
}
