package dwc

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// defaultMemory is how much an import remembers before it spills to disk.
const defaultMemory = 64 << 20

// A scratch maps keys to values. It lives in memory until
// it passes its budget, and from then on in a temporary Pebble store.
//
// Its first failure sticks and makes every key read as empty, so callers check
// err once a row and not at every step.
type scratch struct {
	budget int
	memory map[string][]byte
	dir    string
	disk   *pebble.DB
	err    error

	// recent has the values that were last read from the disk or set there. Rows that follow each other mostly ask
	// for the same keys.
	recent      map[string]string
	recentBytes int
}

func newScratch(budget int) *scratch {
	return &scratch{budget: budget, memory: map[string][]byte{}}
}

func (s *scratch) get(key string) string {
	if s.disk == nil {
		return string(s.memory[key])
	}
	value, known := s.recent[key]
	if !known {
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
	if s.disk != nil {
		delete(s.recent, key)
		s.fail(s.disk.Merge([]byte(key), []byte(value), pebble.NoSync)) // Pebble's default merge concatenates
		return
	}
	s.memory[key] = append(s.memory[key], value...)
	s.spend(len(key) + len(value))
}

func (s *scratch) set(key, value string) {
	if s.disk != nil {
		s.remember(key, strings.Clone(value)) // which may be a part of a large text
		s.fail(s.disk.Set([]byte(key), []byte(value), pebble.NoSync))
		return
	}
	_, held := s.memory[key]
	if s.memory[key] = []byte(value); !held {
		s.spend(len(key) + len(value))
	}
}

const entryOverhead = 96 // of Go's map, with its slack

func (s *scratch) spend(size int) {
	if s.budget -= size + entryOverhead; s.budget < 0 && s.err == nil {
		s.fail(s.spill())
	}
}

func (s *scratch) spill() (err error) {
	if s.dir, err = os.MkdirTemp("", "tidewater-import-"); err != nil {
		return err
	}
	o := &pebble.Options{DisableWAL: true, MemTableSize: 16 << 20, CacheSize: 96 << 20, Logger: quietLogger{pebble.DefaultLogger}}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // most lookups are of ids not seen before
	if s.disk, err = pebble.Open(s.dir, o); err != nil {
		return err
	}
	for key, value := range s.memory {
		if err := s.disk.Set([]byte(key), value, pebble.NoSync); err != nil {
			return err
		}
	}
	s.memory = nil
	return nil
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
