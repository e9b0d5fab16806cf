package migrate_test

import (
	"archive/zip"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// checkOpensOnAFullDisk opens an earlier build's boat on a disk that takes no more for its packs.
func checkOpensOnAFullDisk(t *testing.T, folder string) {
	archive, dir := Must(zip.OpenReader("../../base/version/testdata/"+folder+".zip")), t.TempDir()
	defer archive.Close()
	Check(t, os.CopyFS(dir, Must(fs.Sub(archive, "boat"))))
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if o.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(o.Path, ".pack") {
			return syscall.ENOSPC
		}
		return nil
	}))
	boat, err := tidewater.Open(dir, OnDisk(tidewater.Options{}, disk))
	Check(t, err)
	boat.Close()
}

func TestClaim_onAFullDisk(t *testing.T) { checkOpensOnAFullDisk(t, "folder-1") }

// See journal/bugs/folder-0-does-not-open-on-a-full-disk.md.
func TestKnownBugAFolderOfVersion0DoesNotOpenOnAFullDisk(t *testing.T) {
	knownbug.Expect(t, "from version 0: the disk is full", func(t *testing.T) { checkOpensOnAFullDisk(t, "folder-0") })
}
