package crashdisk

import (
	"errors"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCloneDuringAChange(t *testing.T) {
	disk := New()
	change := func() error {
		lock, err := disk.Lock("a")
		if err != nil {
			return err
		}
		if err := errors.Join(lock.Close(), disk.Link("a", "b")); err != nil {
			return err
		}
		f, err := disk.ReuseForWrite("b", "c", vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return f.Close()
	}
	var both sync.WaitGroup
	for _, step := range []func() error{change, func() error { _, err := disk.CrashClone(vfs.CrashCloneCfg{}).List(""); return err }} {
		both.Go(func() {
			for range 20_000 {
				if err := step(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	both.Wait()
}
