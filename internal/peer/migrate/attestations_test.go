package migrate_test

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

func TestRun_KeepsTheRootsThatABoatHadAStationsWordOn(t *testing.T) {
	archive, dir := Must(zip.OpenReader("../../base/version/testdata/folder-7.zip")), t.TempDir()
	defer archive.Close()
	Check(t, os.CopyFS(dir, Must(fs.Sub(archive, "boat"))))
	attested := func(store *chunk.Store) (roots []chunk.Hash) {
		Check(t, store.ScanMeta("voucher/", func(key string, _ []byte) error {
			roots = append(roots, Must(chunk.ParseHash(strings.TrimPrefix(key, "voucher/"))))
			return nil
		}))
		return roots
	}
	store := Must(chunk.Open(filepath.Join(dir, "store"), chunk.Options{Small: true}))
	roots := attested(store)
	Check(t, store.Close())
	boat := Must(tidewater.Open(dir, tidewater.Options{}))
	defer boat.Close()
	if left := attested(CoreOf(boat).Store); len(roots) == 0 || len(left) > 0 {
		t.Errorf("of %d attestations, %d are left", len(roots), len(left))
	}
	for _, root := range roots {
		if x := CoreOf(boat).Exchange; !x.Seals.Holds(root) || x.HasCurrentSeal(root) {
			t.Errorf("root %s is no longer believed, or passes for sealed", root.Short())
		}
	}
}
