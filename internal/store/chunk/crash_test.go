package chunk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/test/crashdisk"
)

var crashLimits = limits{packSize: 12 << 10, backlog: 1 << 20, replay: 1 << 20, cacheSize: 1 << 20, pages: 1}

// A history is a series of commits, with restarts and a Collect among them.
// Commit n puts garbage, a base and a delta on that base, and then moves the head to n.
type history struct {
	garbage, bases, deltas []Chunk

	mu sync.Mutex
	progress
}

// progress is the last commit and journal entry that were confirmed.
type progress struct{ synced, journaled int }

const commits = 6

func newHistory() *history {
	h, r := &history{}, seeded(1)
	for range commits + 1 {
		base := New(noise(r, 300))
		h.garbage, h.bases, h.deltas = append(h.garbage, New(noise(r, 4500))), append(h.bases, base), append(h.deltas, edited(r, base))
	}
	return h
}

func (h *history) confirmed() progress {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.progress
}

func (h *history) confirm(field *int, n int, err error) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err == nil {
		*field = n
	}
	return err
}

// metaAt is the metadata after commit n.
func metaAt(n int) map[string]string {
	meta := map[string]string{}
	for i := 1; i <= n; i++ {
		meta["head"], meta[fmt.Sprint("kept/", i)], meta[fmt.Sprint("pending/", i)] = fmt.Sprint(i), "yes", ""
		delete(meta, fmt.Sprint("pending/", i-1))
	}
	return meta
}

func (h *history) commit(s *Store, n int) error {
	if err := errors.Join(s.Put(h.garbage[n], Chunk{}), s.Put(h.bases[n], Chunk{}), s.Put(h.deltas[n], h.bases[n])); err != nil {
		return err
	}
	var b Batch
	b.Set("head", []byte(fmt.Sprint(n)))
	b.Set(fmt.Sprint("kept/", n), []byte("yes"))
	b.Set(fmt.Sprint("pending/", n), nil)
	b.Delete(fmt.Sprint("pending/", n-1))
	return s.Apply(&b)
}

// play runs the history, handing each step to try. It returns the store, still open.
func (h *history) play(disk vfs.FS, try func(step func() error)) *Store {
	var s *Store
	var j *Journal
	start := func() {
		try(func() (err error) { s, err = tryOpen(disk, crashLimits); return err })
		try(func() (err error) { j, _, err = s.Journal("notes"); return err })
	}
	start()
	for n := 1; n <= commits; n++ {
		try(func() error { return h.commit(s, n) })
		if n == 3 {
			// If this Close fails, what it left unsynced is put again.
			j.Close()
			err := h.confirm(&h.synced, n, s.Close())
			if start(); err != nil {
				try(func() error { return h.commit(s, n) })
			}
		}
		if n != 1 {
			try(func() error { return h.confirm(&h.synced, n, s.Sync()) })
		}
		if n%2 == 0 {
			try(func() error { return h.confirm(&h.journaled, n/2, j.Append([]byte{byte(n / 2)})) })
		}
		if n == 5 {
			try(func() error { _, err := s.Collect(context.Background(), 0, keepOnly(h.deltas...)); return err })
		}
	}
	return s
}

// verify checks a disk after a crash, and returns its head.
func (h *history) verify(t *testing.T, disk vfs.FS, want progress) int {
	t.Helper()
	s, err := tryOpen(disk, crashLimits)
	check(t, err)
	defer func() { check(t, s.Close()) }()
	meta := allMeta(t, s)
	head, _ := strconv.Atoi(meta["head"])
	if head < want.synced || !maps.Equal(meta, metaAt(head)) {
		t.Fatalf("commit %d was synced, but the metadata is %v", want.synced, meta)
	}
	for n := 1; n <= head; n++ {
		mustGet(t, s, h.deltas[n])
	}
	j, entries, err := s.Journal("notes")
	check(t, err)
	check(t, j.Close())
	for i := range want.journaled {
		if i >= len(entries) || entries[i][0] != byte(i+1) {
			t.Fatalf("%d entries were appended, but the journal has %v", want.journaled, entries)
		}
	}
	if st := s.Stats(); st.Damaged+st.MetaLost > 0 {
		t.Fatalf("a crash was taken for damage: %+v", st)
	}
	// The store must also take new work.
	check(t, s.Put(h.deltas[0], Chunk{}))
	return head
}

func TestPowerCutAtEveryStep(t *testing.T) {
	type crash struct {
		name string
		disk *crashdisk.Disk
		progress
	}
	var mu sync.Mutex
	var crashes []crash
	var disk *faultFS
	h := newHistory()
	disk = newFaultFS(func(op, path string) error {
		mu.Lock()
		defer mu.Unlock()
		for _, percent := range []int{0, 50, 100} {
			name := fmt.Sprintf("%d %s %s keeping %d%%", len(crashes)/3, op, disk.PathBase(path), percent)
			confirmed := h.confirmed()
			crashes = append(crashes, crash{name, disk.crash(percent, uint64(len(crashes))), confirmed})
		}
		return nil
	})
	s := h.play(disk, func(step func() error) { check(t, step()) })
	if s.Has(h.garbage[1].Hash) || s.packs.get(1) != nil {
		t.Fatal("the history never removes a pack")
	}
	check(t, s.Close())
	for _, c := range crashes {
		t.Run(c.name, func(t *testing.T) {
			head := h.verify(t, c.disk, c.progress)
			dropIndex(t, c.disk)
			if again := h.verify(t, c.disk, c.progress); again != head {
				t.Fatalf("the head was %d after the crash, but is %d after a rebuild", head, again)
			}
		})
	}
}

// Each change to the disk fails once. The step that met the failure is tried
// again, and whatever is then confirmed must survive a power cut.
func TestFailureAtEveryStep(t *testing.T) {
	for n, reached := int64(1), true; reached; n++ {
		var ops atomic.Int64
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			disk := newFaultFS(func(op, _ string) error {
				if ops.Add(1) != n {
					return nil
				} else if op == "sync" || op == "remove" {
					return syscall.EIO
				}
				return syscall.ENOSPC
			})
			h := newHistory()
			s := h.play(disk, func(step func() error) {
				if err := step(); err != nil {
					if !errors.Is(err, ErrDiskFull) && !errors.Is(err, syscall.EIO) {
						t.Errorf("the failure came back as %q", err)
					}
					check(t, step())
				}
			})
			defer s.Close()
			h.verify(t, disk.crash(0, 0), progress{commits, commits / 2})
		})
		reached = ops.Load() >= n
	}
}

// If the kernel drops what it could not write, the store can't make it durable, and must go on saying so.
func TestLostWritesAreNeverConfirmed(t *testing.T) {
	var failing atomic.Bool
	disk := newFaultFS(func(op, _ string) error {
		if op == "sync" && failing.Load() {
			return syscall.EIO
		}
		return nil
	})
	s := mustOpen(t, disk, roomy)
	check(t, setMeta(s, "head", "1"))
	check(t, s.Sync())
	check(t, s.Put(New(noise(seeded(1), 2000)), Chunk{}))
	check(t, setMeta(s, "head", "2"))
	failing.Store(true)
	if s.Sync() == nil {
		t.Fatal("Sync hid a failure")
	}
	failing.Store(false)
	alter(t, disk.Disk, s.packs.get(1).path, func(data []byte) { clear(data[512:1024]) })
	if s.Sync() == nil || setMeta(s, "head", "3") == nil || s.Sync() == nil || s.Close() == nil {
		t.Fatal("the store carried on after losing a write")
	}
	if got := allMeta(t, mustOpen(t, disk, roomy))["head"]; got != "1" {
		t.Errorf("the head is %s after a restart, want 1", got)
	}
}

func TestReserveRefusesChunksOnly(t *testing.T) {
	disk, r := vfs.NewMem(), seeded(1)
	s, old, big := mustOpen(t, disk, roomy), New(noise(r, 4000)), New(noise(r, 2*writeSize))
	check(t, s.Put(old, Chunk{}))
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 20})
	if err := s.Put(big, Chunk{}); !errors.Is(err, ErrDiskFull) || s.Has(big.Hash) {
		t.Fatalf("Put into the reserve: %v", err)
	}
	check(t, setMeta(s, "tag", "gone"))
	if st, err := s.Collect(t.Context(), 0, keepOnly()); err != nil || st.BytesFreed < 4000 {
		t.Fatalf("Collect in the reserve: %+v, %v", st, err)
	}
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29})
	check(t, s.Put(big, Chunk{}))
}

// A smallFS is a disk of a fixed size, which the store has to itself.
type smallFS struct {
	*faultFS
	size atomic.Int64
}

func newSmallFS(size int64) *smallFS {
	d := new(smallFS)
	d.size.Store(size)
	d.faultFS = newFaultFS(func(op, _ string) error {
		if op == "write" && d.used() > d.size.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	return d
}

func (d *smallFS) used() (total int64) {
	for _, dir := range []string{testDir, testDir + "/index"} {
		names, _ := d.List(dir)
		for _, name := range names {
			if info, err := d.Stat(d.PathJoin(dir, name)); err == nil {
				total += info.Size()
			}
		}
	}
	return total
}

func (d *smallFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	size := d.size.Load()
	return vfs.DiskUsage{TotalBytes: uint64(size), AvailBytes: uint64(max(size-d.used(), 0))}, nil
}

// putUpTo puts so many chunks of 64 KiB, or as many as the disk takes, and returns every second one.
func putUpTo(t *testing.T, s *Store, most int) (half []Chunk) {
	r := seeded(1)
	for n := range most {
		c := New(noise(r, 64<<10))
		err := s.Put(c, Chunk{})
		if errors.Is(err, ErrDiskFull) {
			break
		}
		if check(t, err); n%2 == 0 {
			half = append(half, c)
		}
	}
	return half
}

func TestTheReserveOfASmallDiskIsEnoughToCollect(t *testing.T) {
	const size = 16 << 20
	s := mustOpen(t, newSmallFS(size), roomy)
	kept := putUpTo(t, s, 1000)
	if s.Room() == nil {
		t.Fatal("the disk is not full")
	}
	if st, err := s.Collect(t.Context(), 0, keepOnly(kept...)); err != nil || st.BytesFreed < size/3 {
		t.Fatalf("Collect on a full disk: %+v, %v", st, err)
	}
	for _, c := range kept {
		mustGet(t, s, c)
	}
}

// A rewrite that fails half way leaves no room even for the checkpoint with which the next collection begins.
func TestCollectLeavesAPackThatItHasNoRoomToRewrite(t *testing.T) {
	disk := newSmallFS(1 << 30)
	s := mustOpen(t, disk, roomy)
	kept := putUpTo(t, s, 64)
	check(t, s.Sync())
	disk.size.Store(disk.used() + 1<<20)
	if _, err := s.Collect(t.Context(), 0, keepOnly(kept...)); !errors.Is(err, ErrDiskFull) {
		t.Fatalf("with 1 MiB free and 2 MiB to move, Collect returned %v", err)
	}
	if _, err := s.Collect(t.Context(), 0, keepOnly(kept[0])); err != nil {
		t.Fatalf("once there was less to keep: %v", err)
	}
	mustGet(t, s, kept[0])
}

// The disk refuses a write of a compaction, which finds out only when there is room again and a checkpoint has begun.
func TestACheckpointDoesNotReportTheFullDiskThatACompactionMet(t *testing.T) {
	var s *Store
	var compacting, roomAgain atomic.Bool
	checkpointing := make(chan struct{})
	disk := newFaultFS(func(op, path string) error {
		if op != "create" || !strings.HasSuffix(path, ".sst") {
			return nil
		}
		if ofCheckpoint := strings.HasSuffix(path, "incoming.sst"); !ofCheckpoint && !compacting.Swap(true) {
			<-checkpointing
			return syscall.ENOSPC
		} else if ofCheckpoint && roomAgain.Swap(false) {
			for close(checkpointing); s.index.table.guard.failure() == nil; {
				runtime.Gosched()
			}
		}
		return nil
	})
	s = mustOpen(t, disk, roomy)
	save := func(head string) {
		check(t, setMeta(s, "head", head))
		_, err := s.saveIndex()
		check(t, err)
	}
	for !compacting.Load() {
		save("old")
	}
	roomAgain.Store(true)
	save("new")
	if after := mustOpen(t, disk.crash(0, 0), roomy); allMeta(t, after)["head"] != "new" {
		t.Error("the last checkpoint lost its metadata")
	}
}

// The disk fills, again and again, under the index's checkpoints and compactions too.
func TestFullDiskComesAndGoes(t *testing.T) {
	var room atomic.Int64
	disk := newFaultFS(func(op, _ string) error {
		if (op == "write" || op == "create") && room.Add(-1) < 0 {
			return syscall.ENOSPC
		}
		return nil
	})
	r, s := seeded(1), mustOpen(t, disk, limits{packSize: 1 << 20, backlog: 4, cacheSize: 1 << 20, pages: 1})
	var stored []Chunk
	for range 40 {
		room.Store(r.Int64N(40))
		var err error
		for err == nil {
			c := New(noise(r, 20))
			if err = s.Put(c, Chunk{}); err == nil {
				stored = append(stored, c)
			}
		}
		if !errors.Is(err, ErrDiskFull) || !strings.Contains(err.Error(), "free some space") {
			t.Fatalf("a full disk came back as %q", err)
		}
		if len(stored) > 0 {
			mustGet(t, s, stored[r.IntN(len(stored))])
		}
	}
	room.Store(1 << 40)
	check(t, s.Put(New(nil), Chunk{}))
	check(t, s.Sync())
	after := disk.crash(0, 0)
	s = mustOpen(t, after, roomy)
	for _, c := range stored {
		mustGet(t, s, c)
	}
}

func TestADiskWhoseReserveIsUsedUpCollects(t *testing.T) {
	disk := cuttingFS{newSmallFS(1 << 30)}
	s := mustOpen(t, disk, roomy)
	kept := putUpTo(t, s, 64)
	check(t, s.Sync())
	disk.size.Store(disk.used() - 1) // as if another program had taken the rest
	if st, err := s.Collect(t.Context(), 0, keepOnly(kept...)); err != nil || st.BytesFreed < 1<<20 {
		t.Errorf("nothing is freed, although half the store is garbage: %+v, %v", st, err)
	}
	disk.size.Store(1 << 30)
}

func TestAPackFromALargerDiskIsSplitWhileThereIsRoom(t *testing.T) {
	disk := newSmallFS(1 << 30)
	s := mustOpen(t, disk, roomy)
	var all []Chunk
	for n := range 64 {
		all = append(all, New(noise(seeded(uint64(n)+2), 64<<10)))
	}
	all = append(all, New(noise(seeded(99), 2<<20))) // which no pack of the small disk has room for
	for _, c := range all {
		check(t, s.Put(c, Chunk{}))
	}
	check(t, s.Close())
	disk.size.Store(16 << 20)
	s = mustOpen(t, disk, roomy)
	for again := range 2 {
		st, err := s.Collect(t.Context(), 0, keepOnly(all...))
		if check(t, err); again > 0 && st.PacksRewritten > 0 {
			t.Errorf("the second collection rewrote %d packs", st.PacksRewritten)
		}
	}
	kept := []Chunk{all[len(all)-1]}
	for n := 0; n < 64; n += 4 {
		kept = append(kept, all[n])
	}
	disk.size.Store(disk.used() + 1<<20) // it is full but for its reserve
	if st, _ := s.Collect(t.Context(), 0, keepOnly(kept...)); st.BytesFreed < 2<<20 {
		t.Errorf("the full disk has freed %d bytes", st.BytesFreed)
	}
	for _, c := range kept {
		mustGet(t, s, c)
	}
}
