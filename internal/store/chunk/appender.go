package chunk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeSize is how much the appender gathers for one write.
const writeSize = 256 << 10

var errBroken = errors.New("the disk lost recent writes")

// A position is a boundary between records.
type position struct {
	pack    uint32
	offset  int64
	ordinal uint64 // of the pack's last metadata record before offset
}

// An appender adds records to the newest pack.
//
// A pack is durable before the next one exists, so only the newest can end in
// a torn write. A failed write leaves its records in the buffer for another try.
type appender struct {
	packs    *packSet
	packSize int64
	written  atomic.Int64
	early    atomic.Bool  // an fsync that nobody asked for is under way
	earlyAt  atomic.Int64 // written, when the last such began
	// unindexed says that an index may have been removed since the folder was last synced. A power cut
	// would bring it back, and it may have dropped chunks that later writes rely on.
	unindexed atomic.Bool
	flushes   flushTimer
	deferring atomic.Int32 // calls of Store.InMemory

	syncing sync.Mutex // held across an fsync; taken before mu
	mu      busyMutex
	tail
	file     vfs.File // opened by the first write
	buf      []byte   // the records that follow pack.size
	added    uint64   // counts records, marks aside
	durable  uint64   // how many of them an fsync has covered
	headroom int      // bytes that may be added before the free space is checked again
	receipt  *receipt
	stray    bool  // the file may hold some of buf
	broken   error // set once accepted records are known to be lost

	unerased []int64 // failed batches past the end of the newest pack; see eraseDoubts
}

// A tail is the state of the newest pack.
type tail struct {
	pack    *pack // nil in an empty store
	ordinal uint64
	synced  int64 // the offset up to which the pack is known to be durable
	// After a failed fsync, in this process or the last, the kernel may show
	// bytes that it will never write. suspect says that they must be written again.
	suspect bool
	holes   int  // known damage after synced
	torn    bool // garbage follows pack.size, or a backup shares the file, so nothing more may be added
}

// end returns where the next record goes. The caller holds mu.
func (a *appender) end() position {
	if a.pack == nil {
		return position{}
	}
	return position{a.pack.id, a.pack.size.Load() + int64(len(a.buf)), a.ordinal}
}

// lockFor takes mu, with the appender ready for add. It holds no lock if it fails.
func (a *appender) lockFor(size int, useReserve bool) error {
	a.mu.Lock()
	writes := a.deferring.Load() == 0
	for a.pack == nil || a.torn || writes && a.end().offset >= a.packSize {
		full := a.pack
		a.mu.Unlock()
		if err := a.roll(full); err != nil {
			return err
		}
		a.mu.Lock()
	}
	err := a.broken
	if err == nil && writes && len(a.buf) >= writeSize {
		err = a.flush()
	}
	if err == nil && !useReserve {
		err = a.spend(size)
	}
	if err != nil {
		a.mu.Unlock()
	}
	return err
}

func (a *appender) spend(size int) error {
	if size > a.headroom {
		if err := checkReserve(a.packs.disk, a.packs.dir, len(a.buf)+size); err != nil {
			return err
		}
		a.headroom = size + writeSize
	}
	a.headroom -= size
	return nil
}

// add buffers an unsealed record, and returns where it is. The caller holds mu.
func (a *appender) add(rec []byte) location {
	a.added++
	return a.buffer(rec)
}

// endSector fills the pack up to the next sector. The caller holds mu.
func (a *appender) endSector() {
	end := a.end().offset + headerSize
	a.add(appendRecord(nil, kindGap, make([]byte, (sectorSize-end%sectorSize)%sectorSize)))
}

func (a *appender) buffer(rec []byte) location {
	at, start := a.end(), len(a.buf)
	a.buf = append(a.buf, rec...)
	seal(a.buf[start:], a.pack.salt, at.offset)
	return location{pack: at.pack, offset: uint32(at.offset), size: uint32(len(rec))}
}

// read fills b from a pack, or from the buffer if those records are still there.
func (a *appender) read(p *pack, b []byte, offset int64) error {
	if offset >= p.size.Load() {
		a.mu.Lock()
		at := offset - p.size.Load()
		buffered := p == a.pack && at >= 0 && at+int64(len(b)) <= int64(len(a.buf))
		if buffered {
			copy(b, a.buf[at:])
		}
		a.mu.Unlock()
		if buffered {
			return nil
		}
	}
	return readFull(p, b, offset)
}

func (a *appender) flush() (err error) {
	if a.file == nil {
		if a.file, err = a.packs.disk.OpenReadWrite(a.pack.path, vfs.WriteCategoryUnspecified); err != nil {
			a.file = nil
			return writeError(a.pack.path, err)
		}
		if err := a.pack.checkName(); err == errDeleted { // or that has made a new file
			a.closeFile()
			return writeError(a.pack.path, err)
		}
	}
	if len(a.buf) == 0 {
		return nil
	}
	if info, err := a.file.Stat(); err == nil && !a.pack.mayBe(info.Size(), a.pack.size.Load()) {
		return writeError(a.pack.path, errDeleted)
	}
	a.pack.reach.Store(max(a.pack.reach.Load(), a.end().offset))
	if n, err := appendAt(a.file, a.buf, a.pack.size.Load()); err != nil {
		// What did fit must not come back after a restart. Even a full disk lets it be overwritten.
		if n > 0 {
			_, eraseErr := a.file.WriteAt(make([]byte, min(n, headerSize)), a.pack.size.Load())
			a.stray = eraseErr != nil
		}
		return writeError(a.pack.path, err)
	}
	a.stray = false
	a.pack.size.Add(int64(len(a.buf)))
	a.written.Add(int64(len(a.buf)))
	if a.buf = a.buf[:0]; cap(a.buf) > 4*writeSize {
		a.buf = nil
	}
	return nil
}

// mayHaveWritten reports whether a restart may find the record that was added at a position.
func (a *appender) mayHaveWritten(at position) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.stray || a.pack.id != at.pack || a.pack.size.Load() > at.offset
}

// sync makes every record added so far durable. Callers that wait for the same fsync share the next.
func (a *appender) sync() error {
	a.mu.Lock()
	want, done := a.added, a.durable
	a.mu.Unlock()
	if done >= want {
		return nil
	}
	a.syncing.Lock()
	defer a.syncing.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.durable >= want {
		return nil
	}
	return a.fsync(func(f vfs.File) error {
		a.mu.Unlock()
		defer a.mu.Lock()
		return f.SyncData()
	})
}

// fsync writes the buffer, has syncFile make it durable and leaves a mark that
// says so. The caller holds both locks.
func (a *appender) fsync(syncFile func(vfs.File) error) error {
	if a.broken != nil {
		return a.broken
	}
	if err := a.flush(); err != nil {
		return err
	}
	if err := eraseHeaders(a.file, a.unerased); err != nil {
		return writeError(a.pack.path, err)
	}
	if a.suspect {
		if err := a.rewrite(); err != nil {
			return err
		}
	}
	added, size, ordinal := a.added, a.pack.size.Load(), a.ordinal
	flushed := a.flushes.begin(size - a.synced)
	err := syncFile(a.file)
	flushed()
	if err == nil && (a.synced == 0 || a.unindexed.Load()) {
		err = syncNames(a.packs.disk, a.packs.dir, a.pack.id == 1 && a.synced == 0)
	}
	if a.suspect = err != nil; err == nil && a.pack.checkName() == errDeleted {
		err = errDeleted // and no other, as the records are durable then, and can't be taken back
	}
	if err != nil {
		return writeError(a.pack.path, err)
	}
	a.durable, a.synced, a.holes, a.unerased = added, size, 0, nil
	a.unindexed.Store(false)
	a.receipt.confirm(position{a.pack.id, size, ordinal})
	if !a.torn {
		a.buffer(newMark(size, a.ordinal))
		_ = a.flush() // nothing waits for the mark; it stays in the buffer if this fails
	}
	return nil
}

// rewrite reads back what no fsync has covered, checks it and writes it again.
func (a *appender) rewrite() error {
	holes := 0
	sc := a.pack.scan(a.synced, a.pack.size.Load())
	for sc.next() {
		if sc.rec == nil {
			holes++
		} else if _, err := a.file.WriteAt(sc.rec, sc.offset); err != nil {
			return writeError(a.pack.path, err)
		}
	}
	if holes > a.holes {
		a.broken = fmt.Errorf("%w to %s, none of them confirmed as saved; check the disk and restart", errBroken, a.pack.path)
		return a.broken
	}
	return sc.err
}

// roll starts a new pack, unless full is no longer the newest.
func (a *appender) roll(full *pack) error {
	a.syncing.Lock()
	defer a.syncing.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.pack != full {
		return nil
	}
	if full != nil {
		if err := a.finish(); err != nil {
			return err
		}
	}
	// The salt is drawn from a generator that the operating system seeds.
	p := a.packs.describe(a.end().pack+1, rand.Uint32())
	if err := a.receipt.announce(p.id); err != nil {
		return err
	}
	file, err := a.packs.disk.Create(p.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		if err = p.open(); err != nil {
			_ = file.Close() // it is empty
		}
	}
	if err != nil {
		_ = a.packs.disk.Remove(p.path) // if it exists after all, its id must be free for the next try
		return writeError(p.path, err)
	}
	a.closeFile()
	a.packs.set(p.id, p)
	a.tail, a.file = tail{pack: p}, file
	return nil
}

// holdRoom has the disk allocate the next n bytes, in a new pack if this one would be finished before. The file's size stays.
func (a *appender) holdRoom(n int64) error {
	a.mu.Lock()
	p, short := a.pack, a.end().offset+n > a.packSize
	a.mu.Unlock()
	if short {
		if err := a.roll(p); err != nil {
			return err
		}
	}
	if err := a.lockFor(0, true); err != nil {
		return err
	}
	defer a.mu.Unlock()
	if err := a.flush(); err != nil {
		return err
	}
	return a.file.Preallocate(a.end().offset, n)
}

// finish makes the pack durable, and then the mark that says so.
func (a *appender) finish() error {
	if err := a.fsync(vfs.File.SyncData); err != nil {
		return err
	}
	if err := a.flush(); err != nil {
		return err
	}
	err := a.file.SyncData()
	a.suspect = err != nil
	return writeError(a.pack.path, err)
}

func (a *appender) closeFile() {
	if a.file != nil {
		_ = a.file.Close() // whatever matters was reported by an fsync
		a.file = nil
	}
}
