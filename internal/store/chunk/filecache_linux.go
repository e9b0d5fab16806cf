package chunk

import (
	"math"
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A fileCache is the kernel's cache of one file, and the way past it. It does nothing if any call fails.
type fileCache struct {
	path  string // empty unless the file is on the real disk
	limit int64  // of the offsets that are asked about

	mapping sync.Once
	pages   []byte // never touched, so they take no memory

	bypassing sync.Once
	direct    *os.File
	align     int64 // of a direct read's offset and size
}

var pageSize = int64(os.Getpagesize())

func (c *fileCache) open() {
	if c.path == "" || c.limit > math.MaxInt/(1<<16) { // a 32-bit process has too few addresses
		return
	}
	if f, err := os.Open(c.path); err == nil {
		c.pages, _ = unix.Mmap(int(f.Fd()), 0, int(c.limit), unix.PROT_READ, unix.MAP_SHARED)
		_ = f.Close() // only read from
	}
}

// around returns the pages that a read lies in, as far as they are known.
func (c *fileCache) around(offset int64, size int) []byte {
	c.mapping.Do(c.open)
	end := min(offset+int64(size), int64(len(c.pages)))
	return c.pages[min(offset&^(pageSize-1), end):end]
}

// lacks reports whether a read is known to need the disk, going by its first pages.
func (c *fileCache) lacks(offset int64, size int) bool {
	var held [32]byte
	pages := c.around(offset, min(size, (len(held)-1)*int(pageSize)))
	if len(pages) == 0 {
		return false
	}
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&pages[0])), uintptr(len(pages)), uintptr(unsafe.Pointer(&held)))
	return errno == 0 && slices.ContainsFunc(held[:(len(pages)-1)/int(pageSize)+1], func(page byte) bool { return page&1 == 0 })
}

// announce has the kernel start a read.
func (c *fileCache) announce(offset int64, size int) {
	_ = unix.Madvise(c.around(offset, size), unix.MADV_WILLNEED)
}

// bypass returns the file for direct reads, or nil.
func (c *fileCache) bypass() *os.File {
	c.bypassing.Do(func() {
		c.direct, _ = os.OpenFile(c.path, os.O_RDONLY|unix.O_DIRECT, 0)
		var stat unix.Statx_t
		if c.align = sectorSize; unix.Statx(unix.AT_FDCWD, c.path, 0, unix.STATX_DIOALIGN, &stat) == nil && stat.Dio_offset_align > 0 {
			c.align = int64(max(stat.Dio_offset_align, stat.Dio_mem_align))
		}
	})
	return c.direct
}

// close must not run beside another call. The cache may be used again.
func (c *fileCache) close() {
	if c.pages != nil {
		_ = unix.Munmap(c.pages)
	}
	_ = c.direct.Close() // only read from, and may be nil
	*c = fileCache{path: c.path, limit: c.limit}
}
