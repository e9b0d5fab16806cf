package atomicfile

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/test/crashdisk"
)

func TestFinish(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	disk := crashdisk.New()
	save := func(text string, failure error) error {
		draft, err := disk.Create("/a.partial", vfs.WriteCategoryUnspecified)
		check(err)
		_, err = draft.Write([]byte(text))
		check(err)
		return Finish(disk, draft, "/a.partial", "/a", failure)
	}
	check(save("old", nil))
	check(save("new", nil))
	if err := save("half", io.ErrShortWrite); !errors.Is(err, io.ErrShortWrite) {
		t.Errorf("a failed write gave %v", err)
	}
	for when, disk := range map[string]vfs.FS{"at once": disk, "after a power cut": disk.CrashClone(vfs.CrashCloneCfg{})} {
		f, err := disk.Open("/a")
		check(err)
		text, _ := io.ReadAll(f)
		if names, _ := disk.List("/"); string(text) != "new" || !slices.Equal(names, []string{"a"}) {
			t.Errorf("%s, the file has %q, and its folder %q", when, text, names)
		}
	}
}
