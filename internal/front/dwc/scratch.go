package dwc

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// defaultMemory is how much an import remembers before it spills to disk.
const defaultMemory = 64 << 20

// A scratch maps keys to values. The first few million keys are in a hashLog, and any others in a temporary Pebble store.
//
// Its first failure sticks and makes every key read as empty, so callers check
// err once a row and not at every step.
type scratch struct {
	first *hashLog
	dir   string
	disk  *pebble.DB
	err   error

	// Pebble retries a failed flush for ever, and would have writes wait for that. So the scratch does the waiting.
	unflushed int             // bytes since the last flush began
	flushed   <-chan struct{} // closed when that has ended
	failed    chan error      // the first failure in the background

	// recent has the values that were last read from the disk or set there. Rows that follow each other mostly ask
	// for the same keys.
	recent      map[string]string
	recentBytes int
}

func newScratch(budget int) *scratch {
	return &scratch{first: newHashLog(budget)}
}

func (s *scratch) get(key string) string {
	value, known := s.first.get(key)
	if s.fail(s.first.err); s.err != nil {
		return ""
	} else if known || s.disk == nil {
		return value
	}
	if value, known = s.recent[key]; !known {
		value = s.read(key)
		s.remember(key, value)
	}
	return value
}

func (s *scratch) remember(key, value string) {
	const maxRecent = 256 << 10
	if s.recentBytes += len(key) + len(value) + entryOverhead; s.recent == nil || s.recentBytes > maxRecent {
		s.recent, s.recentBytes = map[string]string{}, 0
	}
	s.recent[key] = value
}

func (s *scratch) read(key string) string {
	value, closer, err := s.disk.Get([]byte(key))
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			s.fail(err)
		}
		return ""
	}
	defer closer.Close()
	return string(value)
}

func (s *scratch) append(key, value string) {
	if s.overflows(key, value, true) {
		delete(s.recent, key)
		s.fail(s.disk.Merge([]byte(key), []byte(value), pebble.NoSync)) // Pebble's default merge concatenates
		s.pace(len(key) + len(value))
	}
}

func (s *scratch) set(key, value string) {
	if s.overflows(key, value, false) {
		s.remember(key, strings.Clone(value)) // which may be a part of a large text
		s.fail(s.disk.Set([]byte(key), []byte(value), pebble.NoSync))
		s.pace(len(key) + len(value))
	}
}

const memTableSize = 8 << 20

// pace counts what was written to Pebble, and keeps that at most one flush ahead of the disk.
func (s *scratch) pace(size int) {
	if s.unflushed += size + entryOverhead/2; s.unflushed < memTableSize {
		return
	}
	var err error
	if s.flushed != nil {
		select {
		case <-s.flushed:
		case err = <-s.failed:
		}
	}
	if s.unflushed = 0; err == nil {
		s.flushed, err = s.disk.AsyncFlush()
	}
	s.fail(err)
}

const entryOverhead = 96 // of Go's map, with its slack

// overflows puts a value in the hashLog, or else reports whether Pebble is ready for it.
func (s *scratch) overflows(key, value string, appends bool) bool {
	if s.err != nil || s.first.put(key, value, appends) {
		s.fail(s.first.err)
		return false
	}
	if s.disk == nil {
		s.fail(s.openDisk())
	}
	return s.err == nil
}

func (s *scratch) openDisk() (err error) {
	if s.dir, err = os.MkdirTemp("", "tidewater-import-"); err != nil {
		return err
	}
	s.failed = make(chan error, 1)
	o := &pebble.Options{
		DisableWAL: true, MemTableSize: memTableSize, CacheSize: 48 << 20, Logger: quietLogger{pebble.DefaultLogger},
		MemTableStopWritesThreshold: math.MaxInt16, L0StopWritesThreshold: math.MaxInt16, // see pace
		EventListener: &pebble.EventListener{BackgroundError: func(err error) {
			select {
			case s.failed <- err:
			default:
			}
		}},
	}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // most lookups are of ids not seen before
	s.disk, err = pebble.Open(s.dir, o)
	return err
}

func (s *scratch) fail(err error) {
	if err != nil && s.err == nil {
		s.err = fmt.Errorf("using scratch space in %s (set TMPDIR to use another folder): %w", os.TempDir(), err)
	}
}

// close frees the disk. Nothing in it matters any more, so neither do errors.
func (s *scratch) close() {
	if s.disk != nil {
		_ = s.disk.Close()
	}
	if s.dir != "" {
		_ = os.RemoveAll(s.dir)
	}
}

// A keyspace is the part of a scratch whose keys have a prefix.
type keyspace struct {
	*scratch
	prefix string
}

func (k keyspace) get(key string) string    { return k.scratch.get(k.prefix + key) }
func (k keyspace) set(key, value string)    { k.scratch.set(k.prefix+key, value) }
func (k keyspace) append(key, value string) { k.scratch.append(k.prefix+key, value) }

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}
