package chunk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A guard is the file system, logger and listener of one opening of Pebble.
//
// If Pebble can't update its manifest it ends the process or, denied that,
// retries for ever. So the guard hides the first such fault, and from then on
// only pretends to change the folder. On disk that looks like a crash, from
// which Pebble recovers; the table closes this opening and makes another.
type guard struct {
	vfs.FS
	log     *slog.Logger
	written *atomic.Int64
	onFault func() // called once; must not block; may be nil

	fault, corrupt atomic.Pointer[error]
	listed         sync.Map // the names that each folder last had
}

func (g *guard) fail(err error) {
	if pebble.IsCorruptionError(err) {
		g.corrupt.Store(&err)
	}
	if g.fault.CompareAndSwap(nil, &err) && g.onFault != nil {
		g.log.Warn("the index could not be updated; no data is affected", "err", err)
		g.onFault()
	}
}

func (g *guard) corrupted(info pebble.DataCorruptionInfo) {
	g.corrupt.Store(&info.Details)
	g.fail(info.Details)
}

func (g *guard) failure() error    { return loadError(&g.fault) }
func (g *guard) corruption() error { return loadError(&g.corrupt) }

func loadError(p *atomic.Pointer[error]) error {
	if err := p.Load(); err != nil {
		return *err
	}
	return nil
}

// Infof implements pebble.Logger.
func (g *guard) Infof(string, ...any) {}

// Errorf implements pebble.Logger.
func (g *guard) Errorf(format string, args ...any) {
	g.log.Debug("index: " + fmt.Sprintf(format, args...))
}

// Fatalf implements pebble.Logger, and returns.
func (g *guard) Fatalf(format string, args ...any) { g.fail(fmt.Errorf(format, args...)) }

// change runs f, unless there has been a fault, and notes a failure as one.
func (g *guard) change(f func() error) {
	if g.failure() == nil {
		if err := f(); err != nil {
			g.fail(err)
		}
	}
}

// Create implements vfs.FS. Pebble copes with failures in writing sstables, so it is told of those.
func (g *guard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f := guardedFile{File: vfs.NewMemFile(nil), guard: g, honest: strings.HasSuffix(name, ".sst")}
	created := false
	g.change(func() error {
		file, err := g.FS.Create(name, category)
		if created = err == nil; created {
			f.File = file
		}
		return err
	})
	if f.honest && !created {
		return nil, g.failure()
	}
	return f, nil
}

// Lock implements vfs.FS. The store's lock covers the index, so a disk with no room for this one can do without.
func (g *guard) Lock(name string) (io.Closer, error) {
	lock, err := g.FS.Lock(name)
	if IsNoSpace(err) {
		return io.NopCloser(nil), nil
	}
	return lock, err
}

// List implements vfs.FS. An opening lists its folder again after it may have started a compaction, which panics if the
// opening then fails. So such a failure is a fault, and is hidden by the earlier list.
func (g *guard) List(dir string) ([]string, error) {
	names, err := g.FS.List(dir)
	if err == nil {
		g.listed.Store(dir, slices.Clone(names))
	} else if earlier, ok := g.listed.Load(dir); ok {
		g.fail(err)
		return slices.Clone(earlier.([]string)), nil
	}
	return names, err
}

// OpenDir implements vfs.FS.
func (g *guard) OpenDir(name string) (vfs.File, error) {
	f, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedFile{File: f, guard: g}, nil
}

// Link implements vfs.FS. Pebble copies a file that it can't link, but not after EPERM, which is what FAT answers.
func (g *guard) Link(from, to string) error {
	err := g.FS.Link(from, to)
	if errors.Is(err, fs.ErrPermission) {
		return errors.ErrUnsupported
	}
	return err
}

// Rename implements vfs.FS.
func (g *guard) Rename(from, to string) error {
	g.change(func() error { return g.FS.Rename(from, to) })
	return nil
}

// Remove implements vfs.FS. After a fault, the manifest on disk may still need the file.
func (g *guard) Remove(name string) error {
	if g.failure() != nil {
		return nil
	}
	return g.FS.Remove(name)
}

type guardedFile struct {
	vfs.File
	guard  *guard
	honest bool
}

func (f guardedFile) change(do func() error) error {
	if f.guard.change(do); f.honest {
		return f.guard.failure()
	}
	return nil
}

func (f guardedFile) Write(b []byte) (int, error) {
	err := f.change(func() error {
		n, err := f.File.Write(b)
		f.guard.written.Add(int64(n))
		return err
	})
	if err != nil {
		return 0, err
	}
	return len(b), nil
}

func (f guardedFile) Sync() error     { return f.change(f.File.Sync) }
func (f guardedFile) SyncData() error { return f.change(f.File.SyncData) }
