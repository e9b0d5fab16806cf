package migrate_test

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/peer/migrate"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

func TestClaim_dropsTheCopyOfAnotherHead(t *testing.T) {
	archive := Must(zip.OpenReader("../../base/version/testdata/folder-7.zip"))
	defer archive.Close()
	var headCopy []byte
	var roots []string
	for range 2 {
		dir := t.TempDir()
		path := filepath.Join(dir, "store", "head.copy")
		if Check(t, os.CopyFS(dir, Must(fs.Sub(archive, "boat")))); headCopy != nil {
			Check(t, os.WriteFile(path, headCopy, 0o600))
		}
		boat := Must(tidewater.Open(dir, tidewater.Options{}))
		roots = append(roots, CoreOf(boat).DB.Head().Digest().String())
		Must(boat.Commit(Patient, strings.NewReader(Put(1)), tidewater.CommitOptions{}))
		Check(t, CoreOf(boat).DB.Commits.Seal())
		Check(t, boat.Close())
		headCopy = Must(os.ReadFile(path))
	}
	if roots[0] != roots[1] {
		t.Error("the folder has taken the head that an earlier upgrade had left")
	}
}

func TestRun_dropsFindingsThatAreNowShort(t *testing.T) {
	f := NewFleet(t, 1, 4)
	f.Load(2000)
	boat := f.Join("boat")
	for _, where := range []string{"measurementType=length", "locality=\u00cele", "sex=female"} {
		Must(boat.Ask(Patient, tidewater.Query{Filter: tidewater.Filter{Where: []string{where}}}))
	}
	var b chunk.Batch
	b.Delete("migrated")
	Check(t, boat.Core().Store.Apply(&b))
	Check(t, migrate.Run(Patient, boat.Core().DB))
	var left []string
	boat.Core().DB.Views.DropFindings(&b, func(f index.Filter) bool { left = append(left, f.Where...); return false })
	if len(left) != 1 || left[0] != "sex=female" {
		t.Errorf("the findings of %q are left", left)
	}
}

func TestRun_dropsOnlyTheFindingsOfSpeciesFromFolder11(t *testing.T) {
	f := NewFleet(t, 1, 4)
	f.Load(2000)
	boat := f.Join("boat")
	Must(boat.Ask(Patient, tidewater.Query{Filter: tidewater.Filter{Where: []string{"measurementType=length"}}}))
	var species []string
	for _, line := range Must(f.Stations[0].Ask(Patient, tidewater.Query{})) {
		species = append(species, gjson.Get(line, "scientificName").Str)
	}
	slices.Sort(species)
	Must(boat.Ask(Patient, tidewater.Query{Filter: tidewater.Filter{Species: slices.Compact(species)[1:], Where: []string{"sex=female"}}}))
	found := func() (where []string) {
		boat.Core().DB.Views.DropFindings(new(chunk.Batch), func(f index.Filter) bool { where = append(where, f.Where...); return false })
		slices.Sort(where)
		return where
	}
	before := found()
	var b chunk.Batch
	b.Set("migrated", history.Marshal(11))
	Check(t, boat.Core().Store.Apply(&b))
	Check(t, migrate.Run(Patient, boat.Core().DB))
	if after := found(); len(before) != 2 || !slices.Equal(after, []string{"measurementType=length"}) {
		t.Errorf("of the findings of %q, those of %q are left", before, after)
	}
}
