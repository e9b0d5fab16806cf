package migrate_test

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater"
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
		Check(t, CoreOf(boat).DB.Seal())
		Check(t, boat.Close())
		headCopy = Must(os.ReadFile(path))
	}
	if roots[0] != roots[1] {
		t.Error("the folder has taken the head that an earlier upgrade had left")
	}
}
