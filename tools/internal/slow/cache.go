//go:build linux

package slow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// trimInterval is short beside the time in which one core can read a tenth of a cache.
const trimInterval = 100 * time.Millisecond

// A cachedFile is a file, and how much of it is in the page cache.
type cachedFile struct {
	path         string
	size, cached int64
}

func (f cachedFile) density() float64 { return float64(f.cached) / float64(max(f.size, 1)) }

// BoundCache keeps a folder's files to about limit bytes of the page cache, as on a machine with little memory, until
// ctx ends. It returns the most that it found there.
func BoundCache(ctx context.Context, dir string, limit int64) (most int64, _ error) {
	for ticks := time.Tick(trimInterval); ; {
		found, err := TrimCache(dir, limit)
		if most = max(most, found); err != nil {
			return most, err
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return most, nil
		}
	}
}

// TrimCache drops a folder's files from the page cache until limit bytes are left, and returns how many there were.
// The kernel would keep the pages that are read again, so the files that are read least densely go first. Pages that
// are dirty or mapped stay. It needs cachestat(2), of Linux 6.5.
func TrimCache(dir string, limit int64) (found int64, _ error) {
	files, err := cachedFiles(dir)
	for _, f := range files {
		found += f.cached
	}
	slices.SortFunc(files, func(a, b cachedFile) int { return cmp.Compare(a.density(), b.density()) })
	for left := found; err == nil && left > limit; files = files[1:] {
		err = withFile(files[0].path, func(f *os.File) error { return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) })
		left -= files[0].cached
	}
	return found, err
}

func cachedFiles(dir string) (files []cachedFile, _ error) {
	err := filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err != nil || !e.Type().IsRegular() {
			return unlessGone(err)
		}
		return withFile(path, func(f *os.File) error {
			var stat unix.Cachestat_t
			if err := unix.Cachestat(uint(f.Fd()), new(unix.CachestatRange), &stat, 0); err != nil {
				return fmt.Errorf("count the cached pages of %s: %w", path, err)
			}
			info, err := f.Stat()
			if err == nil && stat.Cache > 0 {
				files = append(files, cachedFile{path, info.Size(), int64(stat.Cache) * int64(os.Getpagesize())})
			}
			return err
		})
	})
	return files, err
}

func withFile(path string, use func(*os.File) error) error {
	f, err := os.Open(path)
	if err != nil {
		return unlessGone(err)
	}
	defer f.Close()
	return use(f)
}

// unlessGone passes over a file that its peer has deleted meanwhile.
func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
