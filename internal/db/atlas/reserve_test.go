package atlas_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/gc"
	"tidewater/internal/store/chunk"
)

// A meteredDisk has 16 MiB, and so a reserve of one. It takes no write once its files have used up its room.
type meteredDisk struct {
	vfs.FS
	mem  *vfs.MemFS
	room atomic.Int64
}

func newMeteredDisk() *meteredDisk {
	d := &meteredDisk{mem: vfs.NewMem()}
	d.room.Store(16 << 20)
	d.FS = errorfs.Wrap(d.mem, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if (o.Kind == errorfs.OpFileWrite || o.Kind == errorfs.OpFileWriteAt) && d.used("/") >= d.room.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	return d
}

func (d *meteredDisk) used(path string) (total int64) {
	info, err := d.mem.Stat(path)
	if err != nil {
		return 0
	} else if !info.IsDir() {
		return info.Size()
	}
	names, _ := d.mem.List(path)
	for _, name := range names {
		total += d.used(d.mem.PathJoin(path, name))
	}
	return total
}

func (d *meteredDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 16 << 20, AvailBytes: uint64(max(d.room.Load()-d.used("/"), 0))}, nil
}

func TestABoatsOwnCommitsLeaveItRoomToHandThemOver(t *testing.T) {
	for _, size := range []int{4 << 10, 50 << 10} {
		disk, noise := newMeteredDisk(), rand.NewChaCha8([32]byte{})
		station, boat := BoatWithAPatch(t, disk)
		disk.room.Store(disk.used("/") + 1500<<10)
		var saved []string
		for refusals := 0; refusals < 3; {
			id, x := fmt.Sprint("haul", len(saved)), make([]byte, size)
			Must(noise.Read(x))
			if _, err := boat.Commit(ctx, Lines(Put(id, `"x":"`+hex.EncodeToString(x)+`"`)), nil, ""); errors.Is(err, chunk.ErrDiskFull) {
				refusals++
			} else {
				Check(t, err)
				saved = append(saved, id)
			}
		}
		if len(saved)*size < 150<<10 {
			t.Errorf("only %d commits of %d bytes were taken", len(saved), size)
		}
		boat.Restart()
		Must(boat.Keeper.Release(ctx, nil))
		Must(gc.Collect(ctx, boat.DB, gc.Policy{}))
		h, _, err := boat.Commits.Outgoing(ctx)
		Check(t, err)
		station.Settle(h.Head)
		ashore := station.All(station.Head())
		for _, id := range saved {
			if ashore[id] == "" {
				t.Fatalf("%s is not ashore", id)
			}
		}
	}
}

// An allottingDisk, once it is full, takes only writes to room that a file has already.
type allottingDisk struct {
	vfs.FS
	full atomic.Bool
	held sync.Map // by path, up to where
}

type allottedFile struct {
	vfs.File
	disk *allottingDisk
	path string
}

func (d *allottingDisk) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(path, c)
	return allottedFile{f, d, path}, err
}

func (d *allottingDisk) OpenReadWrite(path string, c vfs.DiskWriteCategory, o ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(path, c, o...)
	return allottedFile{f, d, path}, err
}

func (f allottedFile) Preallocate(offset, n int64) error {
	f.disk.held.Store(f.path, offset+n)
	return nil
}

func (f allottedFile) WriteAt(b []byte, offset int64) (int, error) {
	held, _ := f.disk.held.LoadOrStore(f.path, int64(0))
	if f.disk.full.Load() && offset+int64(len(b)) > max(held.(int64), Must(f.Stat()).Size()) {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(b, offset)
}

func TestABoatHandsOverFromRoomThatItHasSetAside(t *testing.T) {
	disk := &allottingDisk{FS: vfs.NewMem()}
	station, boat := BoatWithAPatch(t, disk)
	boat.CommitLines(Put("a", ""))
	disk.full.Store(true)
	boat.Restart()
	h, _, err := boat.Commits.Outgoing(ctx)
	Check(t, err)
	if station.Settle(h.Head); station.All(station.Head())["a"] == "" {
		t.Error("the commit is not ashore")
	}
}

// This disk can set no room aside.
func TestOutgoing_withNoByteFree(t *testing.T) {
	for _, commits := range []int{1, 10} {
		disk := newMeteredDisk()
		station, boat := BoatWithAPatch(t, disk)
		for n := range commits {
			x := make([]byte, 50<<10)
			Must(rand.NewChaCha8([32]byte{byte(n)}).Read(x))
			boat.CommitLines(Put(fmt.Sprint("haul", n), `"x":"`+hex.EncodeToString(x)+`"`))
		}
		before := len(station.All(station.Head()))
		disk.room.Store(0) // as if another program had taken the rest
		h, _, err := boat.Commits.Outgoing(ctx)
		Check(t, err)
		if station.Settle(h.Head); len(station.All(station.Head())) != before+commits {
			t.Errorf("not all of %d commits are ashore", commits)
		}
		disk.room.Store(16 << 20)
		boat.CommitLines(Remove("haul0"))
		boat.Restart()
		if boat.Call(station); len(station.All(station.Head())) != before+commits-1 || !boat.Head().IsSettled() {
			t.Errorf("after %d commits, the next has not settled", commits)
		}
	}
}

func TestUnsent_isNotSaidOfWhatLeftAFullDisk(t *testing.T) {
	disk := newMeteredDisk()
	_, boat := BoatWithAPatch(t, disk)
	_, parts, err := boat.Commits.Outgoing(ctx)
	run := parts[len(parts)-1].Info
	if Check(t, err); !boat.Commits.IsUnsent(run.Writer, run.First) {
		t.Fatal("the run counts as sent already")
	}
	disk.room.Store(0)
	Check(t, boat.Commits.EachRunChunk(ctx, run, func(chunk.Chunk) error { return nil }))
	for _, room := range []int64{0, 16 << 20, 16 << 20} {
		_ = boat.Store().Close() // which loses the notes that wait
		disk.room.Store(room)
		if boat.Restart(); boat.Commits.IsUnsent(run.Writer, run.First) {
			t.Errorf("after a restart with %d bytes of room, the run counts as unsent", room)
		}
	}
	if boat.Store().HasFlag("sent") {
		t.Error("later runs will never count as unsent")
	}
}

func TestTagsLeaveABoatRoomToHandItsCommitsOver(t *testing.T) {
	disk := newMeteredDisk()
	station, boat := BoatWithAPatch(t, disk)
	boat.CommitLines(Put("a", ""))
	head := Must(boat.Roots.Resolve(ctx, ""))
	disk.room.Store(disk.used("/") + 700<<10) // less than the reserve
	tags := 0
	for ; ; tags++ {
		if err := boat.Roots.Tag(fmt.Sprint("leg", tags), head); errors.Is(err, chunk.ErrDiskFull) {
			break
		} else {
			Check(t, err)
		}
	}
	if tags < 20 {
		t.Errorf("only %d tags were taken", tags)
	}
	Check(t, boat.Roots.Untag("leg0"))
	Must(gc.Collect(ctx, boat.DB, gc.Policy{}))
	h, _, err := boat.Commits.Outgoing(ctx)
	Check(t, err)
	if station.Settle(h.Head); station.All(station.Head())["a"] == "" {
		t.Error("the commit is not ashore")
	}
}
