package chunk

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

// A directReader has many reads under way at once, past the page cache, with the kernel's io_submit(2).
// A read that fails gives nothing, and its caller reads in the ordinary way.
type directReader struct {
	context uintptr
	arena   []byte // outside Go's heap, as the kernel writes to it at any time
	taken   int64  // of the arena
	reads   []directRead

	submitted, reaped int
	broken            bool // it is not known which reads have ended

	blocks   [directDepth]controlBlock
	pointers [directDepth]*controlBlock
	events   [directDepth]completion
}

type directRead struct {
	fd            uint32
	offset        int64
	into          []byte
	skipped, size int // the part of into that is wanted
	ended, whole  bool
}

// controlBlock and completion are struct iocb and struct io_event of linux/aio_abi.h. Operation 0 is a read.
type controlBlock struct {
	ticket, _     uint64
	_             [2]uint16
	fd            uint32
	address, size uint64
	offset        int64
	_             [2]uint64
}

type completion struct {
	ticket, _ uint64
	result, _ int64
}

const (
	// directDepth is within the queue of most disks, so that no submission waits.
	directDepth = 128
	directArena = 4 << 20
	// maxDirectReaders bounds their memory. They are kept, as the kernel takes tens of milliseconds to end one.
	maxDirectReaders = 6
)

var directReaders struct {
	sync.Mutex
	idle []*directReader
	made int // or tried to make
}

// takeDirectReader returns nil if all are in use, or the system has none.
func takeDirectReader() (d *directReader) {
	all := &directReaders
	all.Lock()
	defer all.Unlock()
	if n := len(all.idle); n > 0 {
		d, all.idle = all.idle[n-1], all.idle[:n-1]
	} else if all.made < maxDirectReaders && !cpu.IsBigEndian {
		all.made++
		d = newDirectReader()
	}
	return d
}

func newDirectReader() *directReader {
	d := new(directReader)
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, directDepth, uintptr(unsafe.Pointer(&d.context)), 0); errno != 0 {
		return nil
	}
	d.arena, _ = unix.Mmap(-1, 0, directArena, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE) // else no read has room
	_ = unix.Madvise(d.arena, unix.MADV_HUGEPAGE)                                                              // fewer pages to pin
	return d
}

// release must follow reset.
func (d *directReader) release() {
	if !d.broken {
		directReaders.Lock()
		defer directReaders.Unlock()
		directReaders.idle = append(directReaders.idle, d)
	}
}

// add queues a read, and returns its ticket or -1. The file must stay open for as long as submit or await may be called.
func (d *directReader) add(c *fileCache, offset int64, size int) int {
	f := c.bypass()
	if f == nil || d.broken {
		return -1
	}
	roundUp := func(n int64) int64 { return (n + c.align - 1) / c.align * c.align }
	from, at := offset/c.align*c.align, roundUp(d.taken)
	end := at + roundUp(offset+int64(size)) - from
	if end > int64(len(d.arena)) {
		return -1
	}
	d.taken = end
	d.reads = append(d.reads, directRead{fd: uint32(f.Fd()), offset: from, into: d.arena[at:end], skipped: int(offset - from), size: size})
	return len(d.reads) - 1
}

// submit starts as many of the queued reads as there is room for.
func (d *directReader) submit() {
	n := min(len(d.reads)-d.submitted, directDepth-(d.submitted-d.reaped))
	if n == 0 || d.broken {
		return
	}
	for i := range n {
		r := &d.reads[d.submitted+i]
		d.blocks[i] = controlBlock{ticket: uint64(d.submitted + i), fd: r.fd, offset: r.offset,
			address: uint64(uintptr(unsafe.Pointer(&r.into[0]))), size: uint64(len(r.into))}
		d.pointers[i] = &d.blocks[i]
	}
	started, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, d.context, uintptr(n), uintptr(unsafe.Pointer(&d.pointers)))
	if errno != 0 || started == 0 { // the first was refused
		d.reads[d.submitted].ended, d.reaped, started = true, d.reaped+1, 1
	}
	d.submitted += int(started)
}

// await returns the bytes of a read, or nil. They are valid until reset.
func (d *directReader) await(ticket int) []byte {
	r := &d.reads[ticket]
	for !r.ended && !d.broken {
		if d.reaped < d.submitted {
			d.reap()
		}
		if d.submitted-d.reaped <= directDepth/2 {
			d.submit()
		}
	}
	if !r.whole {
		return nil
	}
	return r.into[r.skipped:][:r.size]
}

// reap waits until some of the submitted reads have ended. Each waking costs as much as ten reads.
func (d *directReader) reap() {
	least := min(d.submitted-d.reaped, directDepth/4)
	n, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, d.context, uintptr(least), directDepth, uintptr(unsafe.Pointer(&d.events)), 0, 0)
	if errno != 0 {
		d.broken = errno != unix.EINTR
		return
	}
	for _, e := range d.events[:n] {
		r := &d.reads[e.ticket]
		r.ended, r.whole = true, e.result >= int64(r.skipped+r.size)
	}
	d.reaped += int(n)
}

// reset drops all the reads, once the kernel is done with their memory.
func (d *directReader) reset() {
	for d.reaped < d.submitted && !d.broken {
		d.reap()
	}
	d.reads, d.taken, d.submitted, d.reaped = d.reads[:0], 0, 0, 0
}
