package scratch

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// DefaultMemory is how much an import remembers before it spills to disk.
const DefaultMemory = 64 << 20

// A Map maps keys to values. The first few million keys are in a hashLog, and any others in a temporary Pebble store.
//
// Its first failure sticks and makes every key read as empty, so callers check
// Err once a row and not at every step.
type Map struct {
	first *hashLog
	Dir   string
	Disk  *pebble.DB
	Err   error

	// Pebble retries a failed flush for ever, and would have writes wait for that. So the scratch does the waiting.
	unflushed int             // bytes since the last flush began
	flushed   <-chan struct{} // closed when that has ended
	failed    chan error      // the first failure in the background

	// recent has the values that were last read from the disk or set there. Rows that follow each other mostly ask
	// for the same keys.
	recent      map[string]string
	recentBytes int
}

func NewMap(budget int) *Map {
	return &Map{first: newHashLog(budget)}
}

func (s *Map) Get(key string) string {
	value, known := s.first.get(key)
	if s.fail(s.first.err); s.Err != nil {
		return ""
	} else if known || s.Disk == nil {
		return value
	}
	if value, known = s.recent[key]; !known {
		value = s.read(key)
		s.remember(key, value)
	}
	return value
}

func (s *Map) remember(key, value string) {
	const maxRecent = 256 << 10
	if s.recentBytes += len(key) + len(value) + EntryOverhead; s.recent == nil || s.recentBytes > maxRecent {
		s.recent, s.recentBytes = map[string]string{}, 0
	}
	s.recent[key] = value
}

func (s *Map) read(key string) string {
	value, closer, err := s.Disk.Get([]byte(key))
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			s.fail(err)
		}
		return ""
	}
	defer closer.Close()
	return string(value)
}

func (s *Map) append(key, value string) {
	if s.overflows(key, value, true) {
		delete(s.recent, key)
		s.fail(s.Disk.Merge([]byte(key), []byte(value), pebble.NoSync)) // Pebble's default merge concatenates
		s.pace(len(key) + len(value))
	}
}

func (s *Map) Set(key, value string) {
	if s.overflows(key, value, false) {
		s.remember(key, strings.Clone(value)) // which may be a part of a large text
		s.fail(s.Disk.Set([]byte(key), []byte(value), pebble.NoSync))
		s.pace(len(key) + len(value))
	}
}

const memTableSize = 8 << 20

// pace counts what was written to Pebble, and keeps that at most one flush ahead of the disk.
func (s *Map) pace(size int) {
	if s.unflushed += size + EntryOverhead/2; s.unflushed < memTableSize {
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
		s.flushed, err = s.Disk.AsyncFlush()
	}
	s.fail(err)
}

const EntryOverhead = 96 // of Go's map, with its slack

// overflows puts a value in the hashLog, or else reports whether Pebble is ready for it.
func (s *Map) overflows(key, value string, appends bool) bool {
	if s.Err != nil || s.first.put(key, value, appends) {
		s.fail(s.first.err)
		return false
	}
	if s.Disk == nil {
		s.fail(s.openDisk())
	}
	return s.Err == nil
}

func (s *Map) openDisk() (err error) {
	if s.Dir, err = os.MkdirTemp("", "tidewater-import-"); err != nil {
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
	s.Disk, err = pebble.Open(s.Dir, o)
	return err
}

func (s *Map) fail(err error) {
	if err != nil && s.Err == nil {
		s.Err = fmt.Errorf("using scratch space in %s (set TMPDIR to use another folder): %w", os.TempDir(), err)
	}
}

// Close frees the disk. Nothing in it matters any more, so neither do errors.
func (s *Map) Close() {
	if s.Disk != nil {
		_ = s.Disk.Close()
	}
	if s.Dir != "" {
		_ = os.RemoveAll(s.Dir)
	}
}

// A Keyspace is the part of a scratch whose keys have a prefix.
type Keyspace struct {
	*Map
	Prefix string
}

func (k Keyspace) Get(key string) string { return k.Map.Get(k.Prefix + key) }

func (k Keyspace) Set(key, value string) { k.Map.Set(k.Prefix+key, value) }

func (k Keyspace) Append(key, value string) { k.Map.append(k.Prefix+key, value) }

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}
