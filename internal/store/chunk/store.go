package chunk

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/folderlock"
)

// Options configure a Store.
type Options struct {
	FS    vfs.FS       // nil for the disk
	Small bool         // keep little in memory, as a boat must
	Log   *slog.Logger // nil for slog's default
	// Volatile, unless it is empty, is a folder in memory that outlasts a process; see noteDoubt.
	Volatile string
}

type limits struct {
	packSize  int64 // a pack is finished once it is this large
	backlog   int   // index changes in memory that call for a checkpoint
	replay    int64 // bytes that Close may leave for Open to replay
	cacheSize int64 // of the table's blocks
	pages     int64 // of lists that may stay in memory, at 4 KiB each
}

func (o Options) limits() limits {
	if o.Small {
		return limits{packSize: 16 << 20, backlog: 14_000, replay: 256 << 10, cacheSize: 2 << 20, pages: 256}
	}
	return limits{packSize: 64 << 20, backlog: 56_000, replay: 256 << 10, cacheSize: 8 << 20, pages: 12 << 10}
}

// A Store keeps chunks and named metadata in a folder. It is a Source and a
// Sink, and safe for concurrent use. The package's comment explains the design.
type Store struct {
	disk   vfs.FS
	dir    string
	log    *slog.Logger
	limits limits
	lock   *folderlock.Lock
	opened time.Time

	volatile string
	doubt    position // of the first batch that noteDoubt has noted since an fsync; guarded by out.mu

	// Locks are taken in this order: maintenance, gate, saving, the appender's, the index's.
	maintenance sync.Mutex // held by Collect and Scrub, so packs don't vanish under either
	// gate is shared by reads and writes. It is exclusive while chunks and
	// packs are dropped, while the index is rebuilt, and for Close.
	gate       sync.RWMutex
	closed     bool
	rebuilds   int
	exclusions int64             // counts the times that it has been exclusive
	pinned     map[key]bool      // during Collect, the bases that new puts rely on; written under out.mu
	before     map[string][]byte // the values that each Save under way has replaced; guarded by out.mu

	packs *packSet
	out   *appender // its mu also orders changes to the index as their records are ordered
	index *index

	coldPacks coldness
	direct    bool // see NewReadAhead

	counter *counter // nil unless Count was called
	watch   watch

	saving   sync.Mutex    // held for a checkpoint
	savedIn  atomic.Uint32 // the pack of the last checkpoint
	savedAt  int64         // and its offset
	mustSave atomic.Bool   // the index knows something that a replay would not find

	chunksRead, chunksWritten, bytesRead, damaged, metaLost, readErrors, ioErrors, revivals, displaced atomic.Int64

	outages atomic.Int64 // read errors while no other place could be read either, and lookups that failed

	misreadAt atomic.Pointer[time.Time] // when the last of those read errors was
	misread   sync.Map                  // the places of the I/O errors since the last marking began, by placeName

	audit   auditNote
	losses  losses
	ballast ballast
	wrong   sync.Map // the places of chains that revive has read in vain
}

// Stats describes a Store. All but Bytes count from Open.
type Stats struct {
	Bytes         int64 // on disk, in packs and the index
	BytesWritten  int64 // to packs, journals and the index
	BytesRead     int64 // from packs, for chunks
	ChunksRead    int64
	ChunksWritten int64
	Damaged       int64 // damaged records found
	MetaLost      int64 // batches and journal entries found to have no intact copy
}

// Open opens the store in dir, creating it if need be, and recovers from a crash.
func Open(dir string, o Options) (*Store, error) { return open(dir, o, o.limits()) }

func open(dir string, o Options, l limits) (s *Store, err error) {
	if o.FS == nil {
		o.FS = vfs.Default
		// The process may change its working directory.
		if dir, err = filepath.Abs(dir); err != nil {
			return nil, err
		}
	}
	if o.Log == nil {
		o.Log = slog.Default()
	}
	s = &Store{disk: o.FS, dir: dir, log: o.Log, limits: l, opened: time.Now(), volatile: o.Volatile, before: map[string][]byte{}}
	s.direct = !o.Small
	if err := s.disk.MkdirAll(dir, 0o700); err != nil {
		return nil, writeError(dir, err)
	}
	if s.lock, err = lockDir(s.disk, dir); err != nil {
		return nil, err
	}
	if err = s.displaceRivals(); err == nil {
		s.packs, err = openPackSet(s.disk, dir)
	}
	if err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	s.out = &appender{packs: s.packs, packSize: fitPackSize(s.disk, dir, l.packSize), receipt: loadReceipt(s.disk, dir)}
	t := &table{disk: s.disk, dir: s.disk.PathJoin(dir, "index"), cacheSize: l.cacheSize, log: s.log}
	s.index = &index{recent: newLayer(), table: t, lists: lists{table: t}}
	s.index.lists.spare.Store(l.pages)
	useUp := s.takeDoubts()
	gone, err := s.recover()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening the store in %s: %w", dir, err), s.release())
	}
	if s.out.unerased != nil {
		s.out.torn = true
	} else {
		useUp()
	}
	s.keepFound(nil)
	s.replaceNotesOf(gone)
	return s, nil
}

// Close makes everything durable and releases the folder. It does not close journals.
func (s *Store) Close() error {
	s.gate.Lock()
	if s.closed {
		s.gate.Unlock()
		return nil
	}
	s.closed = true
	s.gate.Unlock()
	s.maintenance.Lock() // Collect and Scrub stop at their next step
	defer s.maintenance.Unlock()
	_, _ = s.writeBackPacks() // the receipt tells the next opening of any that stay lost
	err := s.out.sync()
	for tries := 1; err != nil && tries < 3; tries++ { // it is the best-effort read for the undoing of a Save
		err = s.out.sync()
	}
	if err != nil {
		s.renewDoubt()
	} else if s.out.written.Load() > 0 { // as by a read, which never syncs
		s.keepBallast()
	}
	end := s.out.end()
	if err == nil && (s.mustSave.Load() || end.pack > max(s.savedIn.Load(), 1) || end.offset-s.savedAt > s.limits.replay) {
		if err := s.checkpoint(); err != nil {
			s.log.Warn("the index was not saved, so the next start will take longer", "err", err)
		}
	}
	return errors.Join(err, s.release())
}

func (s *Store) release() error {
	s.index.lists.replace(nil, ErrClosed)
	s.index.table.close()
	s.out.closeFile()
	s.out.receipt.close()
	for _, p := range s.packs.all() {
		p.close()
	}
	return s.lock.Close()
}

// Sync makes everything that was put or applied before the call durable.
// If it fails, it may be called again.
func (s *Store) Sync() error {
	return s.shared(func() error {
		err := s.sync()
		if err == nil {
			s.keepBallast()
		}
		return err
	})
}

// Stats returns the store's size and counters.
func (s *Store) Stats() Stats {
	st := Stats{
		Bytes:        s.index.table.size(),
		BytesWritten: s.out.written.Load() + s.index.table.written.Load(),
		BytesRead:    s.bytesRead.Load(), ChunksRead: s.chunksRead.Load(), ChunksWritten: s.chunksWritten.Load(),
		Damaged: s.damaged.Load(), MetaLost: s.metaLost.Load(),
	}
	for _, p := range s.packs.all() {
		st.Bytes += p.size.Load()
	}
	return st
}

// misreadMemory is how long a read that failed counts against the disk. No probe could show that such errors have passed.
const misreadMemory = 30 * time.Second

// Misreads reports whether the disk has lately failed the read of a chunk, however often that was tried.
func (s *Store) Misreads() bool {
	at := s.misreadAt.Load()
	return at != nil && time.Since(*at) < misreadMemory
}

// ReadErrors counts the reads of chunks that the disk has failed with an I/O error, which may pass.
func (s *Store) ReadErrors() int64 { return s.ioErrors.Load() }

// Revivals counts the chunks that could be read after all. What was worked out without them may be incomplete.
func (s *Store) Revivals() int64 { return s.revivals.Load() }

// Losses counts the damage found so far, to which any read may add. Unlike Stats, it looks at no file.
func (s *Store) Losses() int64 { return s.damaged.Load() + s.metaLost.Load() }

// now is in Unix microseconds, and never goes back while the store is open.
func (s *Store) now() int64 { return s.micros(time.Now()) }

func (s *Store) micros(t time.Time) int64 {
	return s.opened.UnixMicro() + t.Sub(s.opened).Microseconds()
}

// shared runs f beside other reads and writes. If f finds the index damaged,
// it is run again after a rebuild, and likewise if it finds a pack deleted.
func (s *Store) shared(f func() error) error { return s.run(s.gate.RLocker(), f) }

// exclusive is like shared, but runs f alone.
func (s *Store) exclusive(f func() error) error {
	return s.run(&s.gate, func() error {
		s.exclusions++
		return f()
	})
}

func (s *Store) run(gate sync.Locker, f func() error) error {
	for retried := false; ; retried = true {
		gate.Lock()
		err, rebuilds := ErrClosed, s.rebuilds
		if !s.closed {
			err = f()
		}
		gate.Unlock()
		switch {
		case err == nil || retried:
			return err
		case errors.Is(err, errDeleted):
			err = s.restoreFiles()
		case errors.Is(err, errIndex):
			err = s.rebuildAfter(rebuilds, err)
		default:
			return err
		}
		if err != nil {
			return err
		}
	}
}
