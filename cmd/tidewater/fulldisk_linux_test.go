package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// smallDisk mounts a tmpfs that only this goroutine and its child processes see.
func smallDisk(t *testing.T) string {
	dir := t.TempDir()
	runtime.LockOSThread() // for good: the thread and its mounts end with the test
	err := syscall.Unshare(syscall.CLONE_NEWNS)
	if err == nil {
		err = syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, "")
	}
	if err == nil {
		err = syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=128m")
	}
	if err != nil {
		t.Skipf("mounting a small disk needs root: %v", err)
	}
	t.Cleanup(func() { syscall.Unmount(dir, syscall.MNT_DETACH) })
	return dir
}

// fill writes a file that leaves only so many bytes of its disk free.
func fill(t *testing.T, path string, leave int64) {
	var disk syscall.Statfs_t
	f, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	err = syscall.Statfs(path, &disk)
	if err = errors.Join(err, syscall.Fallocate(int(f.Fd()), 0, 0, int64(disk.Bavail)*int64(disk.Bsize)-leave)); err != nil {
		t.Fatal(err)
	}
}

func TestFullDiskLosesNothing(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"opened", "served"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			disk := smallDisk(t)
			f := newFolder(t, filepath.Join(disk, "peer"))
			var s *server
			if mode == "served" {
				s = f.serve()
			}
			root := f.must(puts(records("before", 10, 10)), "commit", "-")
			want := f.must("", "query")

			ballast := filepath.Join(disk, "ballast")
			fill(t, ballast, 100<<10)
			large := records("large", 30, 10_000)
			for verb, input := range map[string]string{"import": large, "commit": puts(large)} {
				stdout, stderr, status := f.run(input, verb, "-")
				if status != exitFailed || stdout != "" || !strings.Contains(stderr, "full") && !strings.Contains(stderr, "no space") {
					t.Errorf("%s on a full disk: exit status %d: %s%s", verb, status, stdout, stderr)
				}
			}

			if err := os.Remove(ballast); err != nil {
				t.Fatal(err)
			}
			if f.must("", "query") != want || f.must("", "query", "--root", root) != want {
				t.Error("the refused writes changed the records")
			}
			f.must(puts(large), "commit", "-")
			if s != nil {
				s.kill()
			}
			if got := f.must("", "query", "--count"); got != "40" {
				t.Errorf("%s records once there was room again", got)
			}
			f.must("", "verify")
		})
	}
}

func TestAPrefetchLeavesRoomForItsSync(t *testing.T) {
	t.Parallel()
	disk := smallDisk(t)
	station := newFolder(t, filepath.Join(t.TempDir(), "station"))
	s := station.serve()
	boat := folder{t, filepath.Join(disk, "boat")}
	boat.must("", "join", station.must("", "invite", "--role", "boat"), "--peer", s.ready[1])
	station.must(records("a", 1500, 10_000), "import", "-")
	station.must("", "sync")
	boat.must(puts(records("b", 20_000, 20)), "commit", "-")

	const reserve = 8 << 20 // below which the store takes no chunks
	fill(t, filepath.Join(disk, "ballast"), reserve+2<<20)
	stdout, stderr, status := boat.run("", "sync", "--id-to", "b", "--json")
	if status != exitFailed || !strings.Contains(stderr, "commits are settled") || !strings.Contains(stderr, "filters' data") {
		t.Errorf("exit status %d: %s%s", status, stdout, stderr)
	}
	if status := boat.must("", "status", "--json"); !gjson.Get(status, "settled").Bool() {
		t.Errorf("the status is %s", status)
	}
}

func TestAQueryThatMustFetchNeedsNoDisk(t *testing.T) {
	t.Parallel()
	disk := smallDisk(t)
	station := newFolder(t, filepath.Join(t.TempDir(), "station"))
	s := station.serve()
	station.must(records("a", 1500, 20), "import", "-")
	boat := folder{t, filepath.Join(disk, "boat")}
	boat.must("", "join", station.must("", "invite", "--role", "boat"), "--peer", s.ready[1])
	boat.must("", "sync")
	settled := station.must("", "query")
	pending := station.must(puts(records("b", 3, 20)), "commit", "-")

	for i, leave := range []int64{100 << 10, 0} {
		fill(t, filepath.Join(disk, fmt.Sprint("ballast", i)), leave)
		if boat.must("", "query") != settled || boat.must("", "query", "--root", pending) != station.must("", "query", "--root", pending) {
			t.Errorf("with %d bytes free, the answers differ from the station's", leave)
		}
		if _, stderr, status := boat.run("", "keep", "--id-from", "a"); status != exitFailed || !strings.Contains(stderr, "full") {
			t.Errorf("keep on a full disk: exit status %d: %s", status, stderr)
		}
	}
}

// addRoot gives the store of a stopped station a retained root of one segment. Without whole, it has only the root's own chunk.
func addRoot(t *testing.T, f folder, like chunk.Hash, whole bool) {
	store, err := chunk.Open(filepath.Join(f.dir, "store"), chunk.Options{})
	if err != nil {
		t.Fatal(err)
	}
	var sink chunk.Sink = new(chunk.Memory)
	if whole {
		sink = store
	}
	leaf := prolly.EncodeLeaf([][]byte{[]byte("x1")}, [][]byte{{0}})
	head, loadErr := history.LoadRoot(t.Context(), store, like)
	top, editErr := prolly.EditTop(t.Context(), store, sink, head.Top, []prolly.Subtree{{Anchor: []byte("x"), Hash: leaf.Hash, Count: 1, Kind: prolly.Leaf}})
	root := history.NewRoot(head.Bits, top, head.Log)
	var b chunk.Batch
	history.Names{Store: store}.Set(&b, history.Named{Hash: root.Hash, Version: history.Settled(root.Hash), Time: time.Now().Add(time.Hour).Unix()})
	if err := errors.Join(loadErr, editErr, sink.Put(leaf, chunk.Chunk{}), store.Put(root.Chunk(), chunk.Chunk{}), store.Apply(&b), store.Close()); err != nil {
		t.Fatal(err)
	}
}

// move moves a stopped peer to another disk.
func move(t *testing.T, from, to folder) {
	if err := errors.Join(os.CopyFS(to.dir, os.DirFS(from.dir)), os.RemoveAll(from.dir)); err != nil {
		t.Fatal(err)
	}
}

func TestAFullStationCollectsThoughItLacksTheTopTreeOfARetainedRoot(t *testing.T) {
	t.Parallel()
	disk := smallDisk(t)
	// The second station writes its packs on the small disk, as their size depends on the disk's.
	first, second := newFolder(t, filepath.Join(t.TempDir(), "first")), folder{t, filepath.Join(disk, "second")}
	s1 := first.serve()
	second.must("", "join", first.must("", "invite", "--role", "station"), "--peer", s1.ready[1])
	s2 := second.serve()
	var root string
	for size := range 4 {
		first.must(puts(records("a", 300, 2000+size)), "commit", "-")
		root = first.field("root", "sync")
	}
	second.must("", "sync")
	second.must("", "repair")
	want := first.must("", "query")
	head, err := chunk.ParseHash(root)
	if err = errors.Join(err, s1.stop(), s2.stop()); err != nil {
		t.Fatal(err)
	}
	addRoot(t, first, head, true)
	outside := folder{t, filepath.Join(t.TempDir(), "second")} // a store's own goroutines don't see the small disk
	move(t, second, outside)
	addRoot(t, outside, head, false)
	move(t, outside, second)
	first.serve("--listen", s1.ready[1])

	fill(t, filepath.Join(disk, "ballast"), 7<<20) // less than the reserve
	time.Sleep(2 * time.Second)                    // until the old roots can expire: their times are in whole seconds
	if report := second.must("", "gc", "--retention", "1ms", "--json"); strings.Contains(report, `"freed_bytes":0`) {
		t.Errorf("nothing was freed: %s", report)
	}
	if second.must("", "query") != want {
		t.Error("the collection changed the records")
	}
}

func TestAStationThatCannotCatchUpForWantOfRoomBlamesNoOther(t *testing.T) {
	t.Parallel()
	disk := smallDisk(t)
	founder := newFolder(t, t.TempDir())
	addr := founder.serve().ready[1]
	full := folder{t, filepath.Join(disk, "peer")}
	full.must("", "join", founder.must("", "invite", "--role", "station"), "--peer", addr)
	founder.must(puts(records("later", 10, 10)), "commit", "-")
	founder.must("", "sync")
	fill(t, filepath.Join(disk, "ballast"), 2<<20)
	full.serve()
	for deadline := time.Now().Add(2 * time.Minute); ; {
		_, stderr, status := full.run("", "query", "--timeout", "1s")
		if status == exitUnreachable && strings.Contains(stderr, "the disk is full") {
			return
		} else if status == 0 || time.Now().After(deadline) {
			t.Fatalf("exit status %d: %s", status, stderr)
		}
	}
}

func TestWithNoByteFree_ABoatListsHandsOverAndFreesItself(t *testing.T) {
	t.Parallel()
	disk, station := smallDisk(t), newFolder(t, t.TempDir())
	station.must(records("a", 3000, 1000), "import", "-")
	boat := folder{t, filepath.Join(disk, "boat")}
	boat.must("", "join", station.must("", "invite", "--role", "boat", "--name", "Tern"), "--peer", station.serve().ready[1])
	boat.must("", "keep", "--id-from", "a")
	boat.must(puts(records("b", 1, 10)), "commit", "-")
	station.must("", "name", "Tern", "Skua")
	station.must("", "revoke", station.must("", "invite", "--role", "boat")) // so that the roster changes too
	onFullDisk := func(command string) string {
		filler, _ := os.OpenFile(filepath.Join(disk, "filler"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		defer filler.Close()
		io.Copy(filler, rand.NewChaCha8([32]byte{}))
		return boat.must("", command, "--json", "--timeout", "30s")
	}
	if members := onFullDisk("members"); !strings.Contains(members, "Skua") {
		t.Errorf("the members are %s", members)
	}
	onFullDisk("release") // a kept area would need new data
	onFullDisk("sync")
	station.must("", "get", "b/000000")
	if freed := gjson.Get(onFullDisk("gc"), "freed_bytes").Int(); freed < 2<<20 {
		t.Errorf("gc has freed %v bytes", freed)
	}
	os.Truncate(filepath.Join(disk, "filler"), 0) // to fetch what was released; a removed file stays while a forked child has it open
	boat.must("", "verify")
}

func TestWithNoByteFree_AStationTakesAChangedRoster(t *testing.T) {
	t.Parallel()
	disk := smallDisk(t)
	first, full := newFolder(t, t.TempDir()), folder{t, filepath.Join(disk, "station")}
	addr := first.serve().ready[1]
	var last *server
	for _, f := range []folder{full, {t, t.TempDir()}} {
		f.must("", "join", first.must("", "invite", "--role", "station"), "--peer", addr)
		last = f.serve()
		f.must("", "members", "--timeout", "1m")
	}
	token := first.must("", "invite", "--role", "boat")
	last.kill()
	first.must("", "members", "--timeout", "1m")
	filler, _ := os.Create(filepath.Join(disk, "filler"))
	defer filler.Close()
	io.Copy(filler, rand.NewChaCha8([32]byte{}))
	first.must("", "revoke", token, "--timeout", "1m")
	if _, stderr, status := first.run("", "members", "--timeout", "1m"); status != exitDone {
		t.Errorf("members exits %d: %s", status, stderr)
	}
}

func TestBallast_ThatABackupSharesIsMadeAnew(t *testing.T) {
	t.Parallel()
	f := newFolder(t, t.TempDir())
	f.must(records("a", 3000, 1000), "import", "-")
	ballast := filepath.Join(f.dir, "store", "ballast")
	if err := os.Link(ballast, filepath.Join(t.TempDir(), "backup")); err != nil {
		t.Fatal(err)
	}
	f.must(records("b", 1, 10), "import", "-")
	var stat syscall.Stat_t
	if err := syscall.Stat(ballast, &stat); err != nil || stat.Nlink != 1 || stat.Size == 0 {
		t.Errorf("the ballast has %d names and %d bytes: %v", stat.Nlink, stat.Size, err)
	}
}

func TestSpool_GoesOnElsewhereOnceItsDiskIsFull(t *testing.T) {
	t.Parallel()
	disk, want := smallDisk(t), records("a", 1000, 1000)
	fill(t, filepath.Join(disk, "filler"), 300<<10)
	s := &spool{dir: disk, memory: 100 << 10}
	defer s.Close()
	_, writeErr := io.WriteString(s, want)
	r, err := s.Reader()
	if err = errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	if got, err := io.ReadAll(r); string(got) != want {
		t.Errorf("it holds %d bytes, which are not the %d that were written: %v", len(got), len(want), err)
	}
}

func TestADiskWithNoInodeFreeIsNoBadInput(t *testing.T) {
	t.Parallel()
	disk, f := smallDisk(t), newFolder(t, t.TempDir())
	if err := syscall.Mount("", disk, "", syscall.MS_REMOUNT, "nr_inodes=1"); err != nil {
		t.Fatal(err)
	}
	out := filepath.Join(disk, "out.csv")
	for _, args := range [][]string{{"export", out}, {"sync", "--to-file", out}} {
		if _, stderr, status := f.run("", args...); status != exitFailed || !strings.Contains(stderr, "no space") {
			t.Errorf("%s: exit status %d: %s", args[0], status, stderr)
		}
	}
}

func TestWithNoByteFree_ASmallStoreCollects(t *testing.T) {
	t.Parallel()
	disk := smallDisk(t)
	station, boat := newFolder(t, t.TempDir()), folder{t, filepath.Join(disk, "boat")}
	addr := station.serve().ready[1]
	boat.must("", "join", station.must("", "invite", "--role", "boat"), "--peer", addr)
	boat.serve("--sync", "manual")
	boat.must(records("a", 100, 100), "import", "-")
	boat.must("", "sync", "--timeout", "1m")
	filler, _ := os.Create(filepath.Join(disk, "filler"))
	defer filler.Close()
	io.Copy(filler, rand.NewChaCha8([32]byte{}))
	if _, stderr, status := boat.run("", "gc"); status != exitDone {
		t.Errorf("it exits %d: %s", status, stderr)
	}
}

// fillUp takes every byte of a disk.
func fillUp(disk string) {
	filler, _ := os.OpenFile(filepath.Join(disk, "filler"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	defer filler.Close()
	io.Copy(filler, rand.NewChaCha8([32]byte{}))
}

func TestWithNoByteFree_AStationStartsThoughItsRosterMustChange(t *testing.T) {
	t.Parallel()
	for _, ballast := range []string{"with_ballast", "without"} {
		t.Run(ballast, func(t *testing.T) {
			t.Parallel()
			disk := smallDisk(t)
			station := newFolder(t, filepath.Join(disk, "station"))
			station.must(records("a", 10, 10), "import", "-")
			if ballast == "without" {
				os.Remove(filepath.Join(station.dir, "store", "ballast"))
			}
			fillUp(disk)
			station.serve("--site", "north")
			if got := station.must("", "query", "--count"); got != "10" {
				t.Errorf("it has %s records", got)
			}
		})
	}
}

func TestWithNoByteFree_AStationCollectsWhileRecordsWait(t *testing.T) {
	t.Parallel()
	for _, stations := range []int{1, 3} {
		t.Run(fmt.Sprint(stations), func(t *testing.T) {
			t.Parallel()
			disk := smallDisk(t)
			full, boat := newFolder(t, filepath.Join(disk, "station")), folder{t, t.TempDir()}
			addr := full.serve().ready[1]
			for range stations - 1 {
				other := folder{t, t.TempDir()}
				other.must("", "join", full.must("", "invite", "--role", "station"), "--peer", addr)
				other.serve()
				other.must("", "members", "--timeout", "1m")
			}
			boat.must("", "join", full.must("", "invite", "--role", "boat"), "--peer", addr)
			boat.must(records("a", 300, 1000), "import", "-")
			boat.must("", "sync", "--timeout", "1m")
			full.must("", "gc", "--timeout", "1m")
			for round := range 2 { // the first collection must leave a ballast for the second
				fillUp(disk)
				boat.must(puts(records(fmt.Sprint("b", round), 50, 1000)), "commit", "-")
				boat.run("", "sync", "--timeout", "1s") // which an only station refuses
				full.must("", "gc", "--timeout", "1m")
			}
		})
	}
}
