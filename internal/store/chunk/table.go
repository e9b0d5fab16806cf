package chunk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// errIndex marks a failure that rebuilding the index will cure.
var errIndex = errors.New("the index is damaged")

// A table is a Pebble database, with the metadata and the checkpoint.
//
// It does not exist until the first ingest, and is opened read-only until the
// next, so a short command makes Pebble write nothing. After any failure in
// writing it goes back to read-only, which stops Pebble from retrying.
type table struct {
	disk      vfs.FS
	dir       string
	cacheSize int64
	log       *slog.Logger
	written   atomic.Int64
	measured  atomic.Pointer[measured]
	resting   sync.WaitGroup
	// memo is replaced after each change of db. A read that began before then adds its value only to the old one.
	memo atomic.Pointer[readMemo]

	mu      sync.RWMutex // shared to use db, exclusive to replace it
	db      *pebble.DB   // nil if there is none
	options *pebble.Options
	guard   *guard
	lost    error // why db is nil though it should not be
}

// open opens the table for reading, if it exists. A failure is reported by the first read.
func (t *table) open() {
	if _, err := t.disk.Stat(t.dir); !errors.Is(err, fs.ErrNotExist) {
		t.lost = t.reopen(true)
	}
}

// reopen replaces db. The caller holds mu.
func (t *table) reopen(readOnly bool) (err error) {
	t.closeDB()
	defer func() {
		if p := recover(); p != nil { // Pebble trusts parts of its files
			err = fmt.Errorf("opening %s: %v", t.dir, p)
		}
	}()
	g := &guard{FS: t.disk, log: t.log, written: &t.written}
	if !readOnly {
		g.onFault = func() { t.resting.Go(func() { t.rest(g) }) }
	}
	t.guard, t.options = g, t.pebbleOptions(g, readOnly)
	db, err := pebble.Open(t.dir, t.options)
	if err == nil {
		t.db = db
		t.memo.Store(new(readMemo))
	}
	return err
}

func (t *table) pebbleOptions(g *guard, readOnly bool) *pebble.Options {
	o := &pebble.Options{
		FS: g, Logger: g, ReadOnly: readOnly, DisableWAL: true,
		EventListener:         &pebble.EventListener{BackgroundError: g.fail, DataCorruption: g.corrupted},
		FormatMajorVersion:    pebble.FormatTableFormatV6,
		CacheSize:             t.cacheSize,
		MemTableSize:          256 << 10, // never written to
		MaxOpenFiles:          256,
		DisableTableStats:     true,
		L0StopWritesThreshold: 64,
	}
	for i := range o.Levels {
		o.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		o.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	o.Experimental.FileCacheShards = 4 // each is a goroutine
	o.EnsureDefaults()
	return o
}

// rest makes the table read-only, if g still guards it.
func (t *table) rest(g *guard) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.guard != g {
		return
	}
	t.closeDB()
	if t.lost = g.corruption(); t.lost == nil {
		t.lost = t.reopen(true)
	}
}

func (t *table) closeDB() {
	if t.db != nil {
		if err := t.db.Close(); err != nil {
			t.log.Debug("closing the index", "err", err)
		}
	}
	t.db, t.guard = nil, nil
}

func (t *table) close() {
	t.mu.Lock()
	t.closeDB()
	t.mu.Unlock()
	t.resting.Wait()
}

func (t *table) destroy() error {
	t.close()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lost = t.disk.RemoveAll(t.dir)
	return t.lost
}

// view calls f with the database, if there is one.
func (t *table) view(f func(*pebble.DB) error) error {
	t.mu.RLock()
	defer t.mu.RUnlock()
	err := t.lost
	if t.db != nil {
		err = f(t.db)
	}
	if err != nil && !errors.Is(err, errIndex) {
		err = fmt.Errorf("%w: %w", errIndex, err)
	}
	return err
}

// get calls found with k's value, if it has one. found must not change that.
func (t *table) get(k []byte, found func(value []byte) error) error {
	return t.view(func(db *pebble.DB) (err error) {
		memo := t.memo.Load()
		value, known := memo.get(k)
		if !known {
			if value, err = valueOf(db, k); err != nil {
				return err
			}
			memo.add(k, value)
		}
		if value == nil {
			return nil
		}
		return found(value)
	})
}

// valueOf returns a copy of k's value, or nil if it has none.
func valueOf(db *pebble.DB, k []byte) ([]byte, error) {
	value, closer, err := db.Get(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value = append([]byte{}, value...)
	return value, closer.Close()
}

// scan calls f with the keys from from on, while it returns true.
func (t *table) scan(from []byte, f func(k, value []byte) (bool, error)) error {
	return t.view(func(db *pebble.DB) error {
		it, err := db.NewIter(nil)
		if err != nil {
			return err
		}
		for more := it.SeekGE(from); more; more = more && err == nil && it.Next() {
			var value []byte
			if value, err = it.ValueAndErr(); err == nil {
				more, err = f(it.Key(), value)
			}
		}
		return errors.Join(err, it.Close())
	})
}

// ingest adds what fill puts, atomically. Keys ascend; a nil value deletes.
// Handing Pebble a finished file keeps its failures on the caller's goroutine,
// and bypasses the commit path, where it would stall or abort.
func (t *table) ingest(fill func(put func(k, value []byte))) error {
	err := t.ingestOnce(fill)
	if errors.Is(err, ErrDiskFull) {
		// Any fault ends an opening, and this one may be a compaction's, from before there was room
		// again. The next opening makes no write that began before this call.
		err = t.ingestOnce(fill)
	}
	return err
}

func (t *table) ingestOnce(fill func(put func(k, value []byte))) error {
	g, err := t.makeWritable()
	if err != nil {
		return err
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.guard == g {
		path := t.disk.PathJoin(t.dir, "incoming.sst")
		if err = t.writeFile(path, fill); err == nil {
			err = t.db.Ingest(context.Background(), []string{path})
			t.memo.Store(new(readMemo))
		}
		if err != nil {
			g.fail(err)
		}
		if g.failure() != nil {
			_ = t.disk.Remove(path) // to give its space back; the next try replaces it anyway
		}
	}
	if err := g.corruption(); err != nil {
		return fmt.Errorf("%w: %w", errIndex, err)
	}
	return writeError(t.dir, g.failure())
}

func (t *table) makeWritable() (*guard, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lost != nil {
		return nil, fmt.Errorf("%w: %w", errIndex, t.lost)
	}
	existed := t.db != nil
	if existed && !t.options.ReadOnly && t.guard.corruption() != nil {
		return nil, fmt.Errorf("%w: %w", errIndex, t.guard.corruption())
	} else if existed && !t.options.ReadOnly && t.guard.failure() == nil {
		return t.guard, nil
	}
	err := t.reopen(false)
	if err = cmp.Or(t.guard.failure(), err); err == nil {
		return t.guard, nil
	}
	if t.closeDB(); existed {
		t.lost = t.reopen(true)
	} else {
		_ = t.disk.RemoveAll(t.dir) // if this fails too, Open finds it damaged
	}
	return nil, writeError(t.dir, err)
}

func (t *table) writeFile(path string, fill func(put func(k, value []byte))) error {
	f, err := t.guard.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), t.options.MakeWriterOptions(0, t.db.TableFormat()))
	fill(func(k, value []byte) {
		switch {
		case err != nil:
		case value == nil:
			err = w.Delete(k)
		default:
			err = w.Set(k, value)
		}
	})
	return errors.Join(err, w.Close())
}

// A measured is a table's size, and how many bytes had been written to it by then.
type measured struct {
	size, written int64
	at            time.Time
}

// size returns the bytes that the table takes on disk. A peer asks several times a second, so it looks at the files of
// an idle table only now and then.
func (t *table) size() int64 {
	m, written := t.measured.Load(), t.written.Load()
	if m == nil || m.written != written || time.Since(m.at) > 10*time.Second {
		m = &measured{t.sizeOfFiles(), written, time.Now()}
		t.measured.Store(m)
	}
	return m.size
}

func (t *table) sizeOfFiles() (total int64) {
	names, _ := t.disk.List(t.dir) // it may not exist, and files come and go
	for _, name := range names {
		if info, err := t.disk.Stat(t.disk.PathJoin(t.dir, name)); err == nil {
			total += info.Size()
		}
	}
	return total
}
