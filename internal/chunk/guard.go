package chunk

import (
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A guard is the file system, logger and listener of one opening of Pebble.
// Pebble ends the process when it can't trust its files. Ours can be rebuilt,
// so the guard notes the fault instead, and the table gives that opening up.
type guard struct {
	vfs.FS
	log     *slog.Logger
	written *atomic.Int64
	onFault func() // called once; must not block; may be nil

	fault, corrupt atomic.Pointer[error]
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

// Create implements vfs.FS.
func (g *guard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.watch(g.FS.Create(name, category))
}

// OpenDir implements vfs.FS.
func (g *guard) OpenDir(name string) (vfs.File, error) { return g.watch(g.FS.OpenDir(name)) }

func (g *guard) watch(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return guardedFile{f, g}, nil
}

type guardedFile struct {
	vfs.File
	guard *guard
}

func (f guardedFile) Write(b []byte) (int, error) {
	n, err := f.File.Write(b)
	f.guard.written.Add(int64(n))
	if err != nil {
		f.guard.fail(err) // before Pebble flattens it into a message
	}
	return n, err
}

// Sync hides a failure from Pebble, which would panic. What it goes on to write is checksummed.
func (f guardedFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		f.guard.fail(err)
	}
	return nil
}
