//go:build linux

package main

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A disk holds one peer's folder. If it is the peer's own, it is an ext4 file system on a
// loop device, which can fill up and lose power; otherwise it is just a folder.
type disk struct {
	mount string
	own   bool
}

func (d disk) folder() string { return filepath.Join(d.mount, "peer") }
func (d disk) store() string  { return filepath.Join(d.folder(), "store") }
func (d disk) image() string  { return d.mount + ".img" }

func command(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, args, err, out)
	}
	return nil
}

func (d disk) create() error {
	err := os.Mkdir(d.mount, 0o700)
	if err == nil && d.own {
		err = errors.Join(command("mkfs.ext4", "-q", "-m0", "-Jsize=16", "-Tlargefile", "-Elazy_itable_init=1", d.image(), "8G"), d.attach())
	}
	return errors.Join(err, os.Mkdir(d.folder(), 0o700))
}

// attach mounts the image. The options stop ext4 from saving what nobody asked it to.
func (d disk) attach() error {
	return command("mount", "-o", "loop,discard,noinit_itable,noauto_da_alloc,commit=600", d.image(), d.mount)
}

// detach unmounts the image. A process that was just killed may hold it a moment longer.
func (d disk) detach() (err error) {
	for range 500 {
		if err = unix.Unmount(d.mount, 0); err != unix.EBUSY {
			break
		}
		time.Sleep(20 * time.Millisecond)
	}
	return os.NewSyscallError("unmount "+d.mount, err)
}

// discard frees what it can now; the rest goes when the run ends.
func (d disk) discard() {
	if d.own && d.detach() == nil {
		os.Remove(d.image())
	}
}

// losePower drops every write that wasn't synced.
func (d disk) losePower() error {
	const shutdown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	top, err := os.Open(d.mount)
	if err != nil {
		return err
	}
	if err := errors.Join(unix.IoctlSetPointerInt(int(top.Fd()), shutdown, withoutFlush), top.Close(), d.detach()); err != nil {
		return err
	}
	return d.attach()
}

// resetVolatile gives the run's peers an empty volatile storage of their own, where they keep
// the notes that let a writer continue. They share it, as peers on one machine do.
func resetVolatile() error {
	return errors.Join(os.MkdirAll(volatile(), 0o700), unix.Mount("tmpfs", volatile(), "tmpfs", 0, "mode=700"))
}

// forgetVotes removes the note by which a witness knows its disk to be current, as a reboot does.
func forgetVotes(peer string) error {
	paths, err := filepath.Glob(filepath.Join(volatile(), "witness-"+peer+"*"))
	for _, path := range paths {
		if peer != "" {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}

func volatile() string { return fmt.Sprint("/dev/shm/tidewater-", os.Getuid()) }

// flush makes the checker's own changes durable, lest a later loss of power undo half of them.
func (d disk) flush() error {
	top, err := os.Open(d.mount)
	if err != nil {
		return err
	}
	defer top.Close()
	if !d.own {
		return nil
	}
	return unix.Syncfs(int(top.Fd()))
}

// fill takes all free space but about spare bytes.
func (d disk) fill(spare int64) (free func() error, err error) {
	ballast, err := os.Create(filepath.Join(d.mount, "ballast"))
	if err != nil {
		return nil, err
	}
	defer ballast.Close()
	var size int64
	for step := int64(1 << 30); step >= 4096; step /= 4 {
		for unix.Fallocate(int(ballast.Fd()), 0, size, step) == nil {
			size += step
		}
	}
	free = func() error { return errors.Join(os.Remove(ballast.Name()), d.flush()) }
	return free, ballast.Truncate(max(0, size-spare))
}

// restore replaces the folder with a copy of another.
func (d disk) restore(from string) error {
	return errors.Join(os.RemoveAll(d.folder()), command("cp", "-a", from, d.folder()), d.flush())
}

// flipAt flips one bit of a byte, which a store mends in place, or at odd offsets two, which it must fetch again.
func flipAt(data []byte, at, bit int) {
	data[at] ^= bits.RotateLeft8(byte(1+at%2*2), bit)
}

func (d disk) storeFiles() (paths []string, err error) {
	err = filepath.WalkDir(d.store(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

// names reports whether a file of the store has a root's hash. A serving peer may remove files meanwhile.
func (d disk) names(root string) bool {
	hash, _ := hex.DecodeString(root)
	paths, _ := d.storeFiles()
	return len(hash) > 0 && slices.ContainsFunc(paths, func(path string) bool {
		data, _ := os.ReadFile(path)
		return bytes.Contains(data, hash)
	})
}

// flipBits damages one byte in each of some files of the store, and says where.
func (d disk) flipBits(rng *rand.Rand, count int) (places []string, err error) {
	paths, err := d.storeFiles()
	for ; err == nil && count > 0 && len(paths) > 0; count-- {
		path := paths[rng.IntN(len(paths))]
		var data []byte
		if data, err = os.ReadFile(path); len(data) > 0 {
			at := rng.IntN(len(data))
			flipAt(data, at, rng.IntN(8))
			places = append(places, fmt.Sprintf("%s@%d/%d", path[len(d.store()):], at, len(data)))
			err = os.WriteFile(path, data, 0)
		}
	}
	return places, errors.Join(err, d.flush())
}

// A harm is how much of a file is lost.
type harm string

const (
	oneBit    harm = "a bit"
	oneByte   harm = "a byte"
	oneSector harm = "a sector"
	wholeFile harm = "all"
)

// lose harms one file of the store, near its end, where the newest commits are. Half the time that is a pack.
func (d disk) lose(h harm, rng *rand.Rand) (place string, err error) {
	const sector = 4096
	paths, err := d.storeFiles()
	onlyPacks := rng.IntN(2) == 0
	paths = slices.DeleteFunc(paths, func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || info.Size() == 0 || onlyPacks && filepath.Ext(path) != ".pack"
	})
	if err != nil || len(paths) == 0 {
		return "", errors.Join(err, fmt.Errorf("%s has no file to damage", d.store()))
	}
	path := paths[rng.IntN(len(paths))]
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	used := max(1, len(bytes.TrimRight(data, "\x00")))
	at := used - 1 - rng.IntN(min(used, sector))
	place = fmt.Sprintf("%s@%d/%d", path[len(d.store()):], at, len(data))
	switch start := at / sector * sector; h {
	case oneBit:
		data[at] ^= 1 << rng.IntN(8)
	case oneByte:
		data[at] ^= 0xff
	case oneSector:
		clear(data[start:min(start+sector, len(data))])
	case wholeFile:
		return place, errors.Join(os.Remove(path), d.flush())
	}
	return place, errors.Join(os.WriteFile(path, data, 0), d.flush())
}

// destroyRun zeroes, in the packs, the last bytes of the one run that has a spare, and perhaps removes that too.
func (d disk) destroyRun(spares []string, spareToo bool) error {
	if len(spares) != 1 {
		return fmt.Errorf("%s has %d spares, and should have one", d.store(), len(spares))
	}
	spare, err := os.ReadFile(spares[0])
	packs, globErr := filepath.Glob(filepath.Join(d.store(), "*.pack"))
	if err = errors.Join(err, globErr); err != nil {
		return err
	}
	end := spare[max(len(spare)-24, 0):]
	for _, path := range packs {
		data, err := os.ReadFile(path)
		if at := bytes.Index(data, end); at >= 0 {
			clear(data[at:][:len(end)])
			if err = os.WriteFile(path, data, 0); err == nil && spareToo {
				err = os.Remove(spares[0])
			}
			return errors.Join(err, d.flush())
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("no pack of %s has the run of its spare", d.store())
}

// flipNewest flips bits in the last 256 KiB of the pack that was written last, where the newest segments are.
func (d disk) flipNewest(rng *rand.Rand, count int) error {
	paths, err := filepath.Glob(filepath.Join(d.store(), "*.pack"))
	var newest fs.FileInfo
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Size() > 0 && (newest == nil || info.ModTime().After(newest.ModTime())) {
			newest = info
		}
	}
	if newest == nil {
		return errors.Join(err, fmt.Errorf("%s has no pack to damage", d.store()))
	}
	path := filepath.Join(d.store(), newest.Name())
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for range count {
		flipAt(data, len(data)-1-rng.IntN(min(len(data), 256<<10)), rng.IntN(8))
	}
	return os.WriteFile(path, data, 0)
}
