package chunk

import (
	"math"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A fileCache is the kernel's cache of one file, and the way past it. It does nothing if any call fails.
type fileCache struct {
	path  string // empty unless the file is on the real disk
	limit int64  // of the offsets that are asked about

	mapping sync.Once
	file    *os.File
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
	var err error
	if c.file, err = os.Open(c.path); err == nil {
		c.pages, _ = unix.Mmap(int(c.file.Fd()), 0, int(c.limit), unix.PROT_READ, unix.MAP_SHARED)
	}
}

// lacks reports whether a read of a few pages is known to need the disk.
func (c *fileCache) lacks(offset int64, size int) bool {
	c.mapping.Do(c.open)
	var held [32]byte
	from := offset &^ (pageSize - 1)
	pages := min((offset+int64(size)-from+pageSize-1)/pageSize, int64(len(held)))
	if from+pages*pageSize > int64(len(c.pages))+pageSize-1 || from >= int64(len(c.pages)) {
		return false
	}
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&c.pages[from])), uintptr(pages*pageSize), uintptr(unsafe.Pointer(&held)))
	for _, page := range held[:pages] {
		if page&1 == 0 {
			return errno == 0
		}
	}
	return false
}

// announce has the kernel start to read what lacks has found lacking.
func (c *fileCache) announce(offset int64, size int) {
	_ = unix.Fadvise(int(c.file.Fd()), offset, int64(size), unix.FADV_WILLNEED)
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
	_, _ = c.file.Close(), c.direct.Close() // only read from, and may be nil
	*c = fileCache{path: c.path, limit: c.limit}
}
