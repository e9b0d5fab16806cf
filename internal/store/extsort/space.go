// Package extsort sorts key/value rows that may not fit in memory.
//
// Writers fill buffers, sort them and add them to a Set as sheets. A sheet
// stays in memory while the Space's budget allows, and otherwise goes to a
// scratch file. Readers merge a set's sheets. Duplicate keys are allowed, in no
// particular order. Nothing here is durable.
//
// Nobody ever waits for memory: a writer that finds none spills what it has.
// So sets can't deadlock on the budget, and the price is that each open writer
// and reader may hold a few blocks beyond it.
package extsort

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
)

const (
	// pageSize is the unit in which large buffers grow and are recycled.
	pageSize = 128 << 10
	// maxBuffer caps a writer's buffer: larger ones sort slower, out of cache.
	maxBuffer = 32 << 20
	// tinyBuffer is the size below which a file costs more than it frees.
	tinyBuffer = 16 << 10
	// filePrefix and a random number name a scratch file.
	filePrefix = "sheet-"
)

// A Space is a memory budget and a scratch folder that sets share.
type Space struct {
	// Generous keeps full buffers in memory while the budget allows. That saves CPU where sets are short-lived,
	// as a station's are. It must be set before the space is used.
	Generous bool

	dir    string
	memory int64
	lent   atomic.Int64 // beyond that, or less than nothing

	mu    sync.Mutex
	large []*Set // whose memory can be taken back, oldest first

	buffered atomic.Int64 // bytes in open writers' buffers
	writers  atomic.Int64 // open writers that have outgrown one page
	resident atomic.Int64 // bytes in sheets that are kept in memory

	pages   sync.Pool // *[pageSize]byte
	cursors sync.Pool // *fileCursor
	builds  sync.Pool // *fileBuilder
}

// NewSpace returns a Space that keeps about memory bytes of rows in memory and
// the rest in dir. It removes the scratch files that an earlier Space left there, and no others.
func NewSpace(dir string, memory int64) *Space {
	// Leftovers that can't be removed waste disk but are never read.
	files, _ := os.ReadDir(dir)
	for _, f := range files {
		if number, ok := strings.CutPrefix(f.Name(), filePrefix); ok && number != "" && strings.Trim(number, "0123456789") == "" {
			_ = os.Remove(filepath.Join(dir, f.Name()))
		}
	}
	_ = os.Remove(dir) // if it is empty
	return &Space{dir: dir, memory: memory}
}

// mustSpill reports whether a writer that holds size bytes has had its share.
// Writers split what resident sheets leave, which is half the budget, or at least a full buffer.
// Idle writers may hold more than today's share, so the rest then make do with less.
func (sp *Space) mustSpill(size int64) bool {
	if size < pageSize {
		return false
	}
	free := sp.budget() - sp.resident.Load()
	share := min(free/max(sp.writers.Load(), 1), maxBuffer)
	return size >= share || size >= share/4 && sp.buffered.Load() > free
}

// canSpare reports whether a full buffer can stay in memory and leave another to each writer that can be running.
func (sp *Space) canSpare(size int64) bool {
	running := min(max(sp.writers.Load(), 1), int64(runtime.GOMAXPROCS(0)))
	return sp.Generous && sp.budget()-sp.resident.Load()-size >= running*maxBuffer
}

// admit reserves room for a resident sheet, if it may have it.
func (sp *Space) admit(size int64) bool {
	if sp.resident.Add(size) <= min(sp.memory, sp.budget())/2 || sp.canSpare(0) || size <= tinyBuffer {
		return true
	}
	sp.resident.Add(-size)
	return false
}

// CreateFile makes a scratch file for another use. The caller removes it, or else the next Space does.
func (sp *Space) CreateFile() (*os.File, error) { return sp.createFile() }

func (sp *Space) createFile() (*os.File, error) {
	if err := os.MkdirAll(sp.dir, 0o700); err != nil {
		return nil, fmt.Errorf("making the scratch folder: %w", err)
	}
	f, err := os.CreateTemp(sp.dir, filePrefix)
	if err != nil {
		return nil, fmt.Errorf("making a scratch file: %w", err)
	}
	return f, nil
}

// take returns a recycled T, or a new one.
func take[T any](pool *sync.Pool) *T {
	if v, ok := pool.Get().(*T); ok {
		return v
	}
	return new(T)
}
