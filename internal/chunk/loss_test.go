package chunk

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestALossIsReportedUntilItIsDismissed(t *testing.T) {
	for name, harm := range map[string]func(disk vfs.FS, packs []string){
		"the end of the newest pack": func(disk vfs.FS, packs []string) {
			alter(t, disk, packs[1], func(b []byte) { clear(b[10:]) })
		},
		"the end of an older pack": func(disk vfs.FS, packs []string) {
			alter(t, disk, packs[0], func(b []byte) { clear(b[10:]) })
		},
		"the newest pack": func(disk vfs.FS, packs []string) { check(t, disk.Remove(packs[1])) },
		"an older pack":   func(disk vfs.FS, packs []string) { check(t, disk.Remove(packs[0])) },
	} {
		disk := vfs.NewMem()
		s := mustOpen(t, disk, roomy)
		check(t, errors.Join(setMeta(s, "a", "1"), s.out.roll(s.out.pack), setMeta(s, "b", "2"), s.Sync(), s.release()))
		s.closed = true
		harm(disk, filesIn(t, disk, testDir, ".pack"))
		for _, want := range []int{1, 1, 0} {
			if want == 0 {
				check(t, disk.Remove(s.LossFile()))
			}
			if s = mustOpen(t, disk, roomy); len(s.Lost()) != want {
				t.Fatalf("without %s, the losses are %q, want %d", name, s.Lost(), want)
			}
			check(t, s.Close())
		}
	}
}

func TestASavedBatchOutlivesAnySector(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := mustOpen(t, disk, limits{packSize: 1 << 20, backlog: 1 << 20, replay: 1 << 20})
	for _, name := range []string{"a", "b", "c"} {
		var b Batch
		b.Set(name, make([]byte, 3000))
		check(t, s.Save(&b))
	}
	pack := s.shelf.get(1)
	check(t, s.Close())
	for at := 0; at < int(pack.size.Load()); at += sectorSize {
		harmed := snapshot(disk)
		alter(t, harmed, pack.path, func(b []byte) { clear(b[at:min(at+sectorSize, len(b))]) })
		if s := mustOpen(t, harmed, roomy); len(allMeta(t, s)) != 3 || len(s.Lost()) > 0 {
			t.Errorf("without the sector at %d, %d batches are left, and the losses are %q", at, len(allMeta(t, s)), s.Lost())
		}
	}
}
