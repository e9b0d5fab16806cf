package version_test

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/base/version"
)

var writer = flag.String("writer", "", "with -update, the `binary` that writes the golden folders, if not this build")

// What the build that wrote some golden folders said of them.
type recorded struct {
	Boat, Station tidewater.Status
	Kept, Tagged  string // the boat's answers in its kept area, and at its tag
}

// writeFolders has a build leave behind all that an upgrade must keep: settled
// roots with deltas, an index, tags, a kept area, and pending commits in runs and in the journal.
func writeFolders(t *testing.T, binary, archive string) {
	dir := t.TempDir()
	f := fleetIn(t, binary, dir)
	f.setUp()
	station, boat := f.stations[0], f.boat
	station.feed(puts(0, 300), "commit", "-")
	station.must("sync")
	boat.must("sync")
	boat.feed(puts(300, 310)+`{"op":"patch","id":"r00001","set":{"individualCount":1000}}`, "commit", "-")
	boat.must("sync")
	boat.must("keep", west)
	boat.must("tag", "survey")
	r := recorded{Tagged: station.answer("--root", boat.status().Tags["survey"])}
	f.awaitCopies()
	for _, s := range f.stations {
		s.must("gc") // which saves the store's index
	}
	for _, s := range f.stations {
		s.stop()
	}
	boat.feed(puts(1000, 3000), "commit", "-")
	boat.run("", "sync", "--timeout", "200ms") // which fails, but seals the journal into a run
	boat.must("gc")
	boat.feed(`{"op":"delete","id":"r00002"}`, "commit", "-")
	boat.feed(`{"op":"patch","id":"r00003","set":{"sex":"female"}}`, "commit", "-")
	station.feed(puts(400, 401), "commit", "-")
	r.Boat, r.Station, r.Kept = boat.status(), station.status(), boat.answer(west)
	archiveFolders(t, dir, r, archive)
}

// archiveFolders saves the folders in dir, with what was said of them.
func archiveFolders(t *testing.T, dir string, r any, archive string) {
	check(t, os.WriteFile(filepath.Join(dir, "recorded.json"), must(json.Marshal(r)), 0o600))
	for _, ballast := range must(filepath.Glob(filepath.Join(dir, "*", "store", "ballast"))) { // as a backup may
		check(t, os.Remove(ballast))
	}
	file := must(os.Create(archive))
	w := zip.NewWriter(file)
	check(t, errors.Join(w.AddFS(os.DirFS(dir)), w.Close(), file.Close()))
}

// unpack returns a copy of the folders in an archive, and reads what was said of them.
func unpack(t *testing.T, name string, r any) (dir string) {
	archive, err := zip.OpenReader(filepath.Join("testdata", name))
	check(t, err)
	defer archive.Close()
	dir = t.TempDir()
	check(t, os.CopyFS(dir, archive))
	check(t, json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "recorded.json"))), r))
	return dir
}

// Every build must open the folders of every earlier version, and carry on with them.
func TestGoldenFolders(t *testing.T) {
	t.Parallel()
	binary := thisBuild(t)
	if *writer != "" {
		writeFolders(t, *writer, "testdata/folder-of-"+filepath.Base(*writer)+".zip")
	} else if updating(t, "folder", version.Folder) {
		writeFolders(t, binary, fmt.Sprintf("testdata/folder-%d.zip", version.Folder))
	}
	archives := []string{"folder-0-before-tag-ids.zip"} // by 42b709d; f704318 opens it and leaves its tags as they are
	for v := range version.Folder + 1 {
		archives = append(archives, fmt.Sprintf("folder-%d.zip", v))
	}
	for _, name := range archives {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var r recorded
			dir := unpack(t, name, &r)
			carryOn(t, fleetIn(t, binary, dir), r)
		})
	}
}

func carryOn(t *testing.T, f fleet, r recorded) {
	station, boat := f.stations[0], f.boat
	for p, want := range map[*peer]tidewater.Status{boat: r.Boat, station: r.Station} {
		got := p.status()
		if got.Root != want.Root || got.Pending != want.Pending || got.PendingEdits != want.PendingEdits || want.Pending == 0 ||
			!maps.Equal(got.Tags, want.Tags) || !reflect.DeepEqual(got.Kept, want.Kept) {
			t.Fatalf("the status was\n%+v\nand is\n%+v", want, got)
		}
		// Builds up to f704318 stop at an identity file that has anything in front.
		if mark := fmt.Sprintf("tidewater folder %d\n", version.Folder); !strings.HasPrefix(string(must(os.ReadFile(filepath.Join(p.dir, "identity")))), mark) {
			t.Errorf("%s is not marked with this version", p.dir)
		}
	}
	if got := boat.answer(west); got != r.Kept {
		t.Errorf("at sea, the kept area had %s, and has %s", r.Kept, got)
	}

	for _, s := range f.stations {
		s.serve("--retention", "1s")
	}
	for _, s := range f.stations[1:] {
		eventually(t, "the stations learnt each other's new ports", func() bool {
			s.run("", "sync", "--peer", station.addr, "--timeout", "2s")
			return strings.Contains(station.must("status"), s.addr)
		})
	}
	f.awaitCopies()
	station.must("repair", "--accept-loss") // to unpack all stations is to restore them, and nothing is collected before this
	// collectPast settles two more roots, and has the stations collect the first, and so all earlier ones that they may.
	collectPast := func(n int) {
		var roots []string
		for i := range 2 {
			station.feed(puts(n+i, n+i+1), "commit", "-")
			station.must("sync")
			roots = append(roots, station.status().Base)
		}
		for _, s := range f.stations {
			eventually(t, "an untagged root was collected", func() bool {
				for _, s := range f.stations {
					s.run("", "gc")
				}
				_, stderr, _ := s.run("", "query", "--count", "--root", roots[0])
				return strings.Contains(stderr, "collected")
			})
		}
	}
	collectPast(500)
	if got := station.answer("--root", r.Boat.Tags["survey"]); got != r.Tagged {
		t.Errorf("while the boat is away, its tagged root has %s, not %s", got, r.Tagged)
	}

	boat.must("sync", "--peer", station.addr)
	boat.must("tag", "later")
	collectPast(502)
	if got := boat.answer("--root", "survey"); got != r.Tagged {
		t.Errorf("the old tag has %s, not %s", got, r.Tagged)
	}
	const records = 310 + 2000 - 1 + 1 + 2
	if got := station.must("query", "--count", "--root", boat.status().Tags["later"]); got != fmt.Sprint(records) {
		t.Errorf("the new tag has %s records, not %d", got, records)
	}
	if got := station.must("query", "--count", "--where", "sex=female"); got != "1" {
		t.Errorf("%s records have the boat's last patch", got)
	}
	station.must("verify", "--commits")
}

// laterBuild compiles this source with the named versions raised by one.
func laterBuild(t *testing.T, versions ...string) string {
	source := string(must(os.ReadFile("version.go")))
	source = regexp.MustCompile(`(?m)^\t(`+strings.Join(versions, "|")+`) = `).ReplaceAllString(source, "${0}1 + ")
	raised, overlay := filepath.Join(t.TempDir(), "version.go"), filepath.Join(t.TempDir(), "overlay.json")
	check(t, os.WriteFile(raised, []byte(source), 0o600))
	check(t, os.WriteFile(overlay, must(json.Marshal(map[string]any{"Replace": map[string]string{must(filepath.Abs("version.go")): raised}})), 0o600))
	return must(buildCommand(t.TempDir(), "-overlay", overlay))
}

// This follows docs/upgrading.md, and makes on the way the mistakes that it warns of.
func TestUpgradingAFleet(t *testing.T) {
	t.Parallel()
	this, later := thisBuild(t), laterBuild(t, "Folder", "Protocol", "Shore", "Socket")
	f := fleetIn(t, this, t.TempDir())
	f.setUp()
	boat, written := f.boat, 0
	write := func() { boat.feed(puts(written, written+100), "commit", "-"); written += 100 }
	refused := func(p *peer, words string, args ...string) {
		t.Helper()
		if _, stderr, status := p.run(puts(9000, 9001), args...); status != 1 || !strings.Contains(stderr, words) {
			t.Errorf("%v: exit status %d: %s", args, status, stderr)
		}
	}

	// With the same shore version, stations restart one at a time.
	for _, s := range f.stations {
		s.restart(this)
		write()
		boat.must("sync")
		f.awaitCopies()
	}

	// One station of a later shore version is down as far as the others are concerned, and both sides say why.
	ahead := f.stations[2]
	ahead.restart(later)
	for s, words := range map[*peer]string{f.stations[0]: "upgrade this one", ahead: "upgrade that one"} {
		eventually(t, "status said which station to upgrade", func() bool { return strings.Contains(s.must("status"), words) })
	}
	write()
	boat.must("sync", "--peer", f.stations[0].addr)
	write()
	boat.run("", "sync", "--peer", ahead.addr, "--timeout", "2s") // whether this ends well or not, it must lose nothing

	// This build can use neither the later one's socket nor its folder.
	behind := &peer{t: t, binary: this, dir: ahead.dir}
	refused(behind, "another version of tidewater", "commit", "-")
	ahead.stop()
	before := ahead.files()
	for _, args := range [][]string{{"status"}, {"query"}, {"commit", "-"}, {"gc"}, {"serve", "--listen", "127.0.0.1:0"}} {
		refused(behind, "use the newer tidewater", args...)
	}
	if !maps.Equal(ahead.files(), before) {
		t.Error("a refused folder was changed")
	}

	// With a new shore version, all stop, and all start again. The boat is not upgraded.
	for _, s := range f.stations {
		s.stop()
	}
	write()
	for _, s := range f.stations {
		s.restart(later)
	}
	f.awaitCopies()
	boat.must("sync")
	boat.must("keep", west)
	for _, s := range f.stations[0].status().Stations {
		if s.Version == nil || s.Version.Shore != version.Shore+1 {
			t.Errorf("a station is shown with version %v", s.Version)
		}
	}
	if want := fmt.Sprintf("protocol %d,", version.Protocol+1); !strings.Contains(boat.must("status"), want) {
		t.Errorf("the boat's status shows no station with %s", want)
	}
	boat.must("sync", "--peer", f.stations[0].addr)
	if got := f.stations[0].status().Boats[boat.status().Peer]; got.Protocol != version.Protocol {
		t.Errorf("the station shows the boat with version %v", got)
	}

	// The boat is upgraded at sea, with commits pending.
	write()
	kept := boat.answer(west)
	if boat.binary = later; boat.answer(west) != kept {
		t.Error("the kept area has changed")
	}
	boat.must("sync")
	if got := boat.must("query", "--count", "--scan"); got != fmt.Sprint(written) {
		t.Errorf("%s of %d records are there", got, written)
	}
	boat.must("verify", "--commits")
}
