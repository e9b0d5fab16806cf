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
)

func TestClaim_onAFullDisk(t *testing.T) {
	for folder, isOf0 := range map[string]bool{"folder-0": true, "folder-1": false} {
		archive, dir := Must(zip.OpenReader("../../base/version/testdata/"+folder+".zip")), t.TempDir()
		defer archive.Close()
		Check(t, os.CopyFS(dir, Must(fs.Sub(archive, "boat"))))
		full := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
			if o.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(o.Path, ".pack") {
				return syscall.ENOSPC
			}
			return nil
		}))
		for i, disk := range []vfs.FS{full, full, nil, nil} {
			boat, err := tidewater.Open(dir, OnDisk(tidewater.Options{}, disk))
			Check(t, err)
			if _, noted, err := CoreOf(boat).Store.Meta("ledger/folder-0"); noted != isOf0 || err != nil {
				t.Errorf("at opening %d, %s counts as one of version 0: %v, with the error %v", i, folder, noted, err)
			}
			boat.Close()
		}
	}
}
