// Package partial keeps the start of something long that has arrived only in part, so that its transfer can go on from
// the last byte after the end of a process, or with another peer. Within one connection, link's tethers do that.
//
// Nothing here is trusted. The receiver shows the sender a Prefix, the sender skips only bytes that match it, and the
// whole is checked by its hash like anything else. So nothing is flushed, and a file that is lost, torn or can't be
// written costs only its bytes on the link.
package partial

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/internal/store/chunk"
)

// A Prefix describes the start of some bytes. The zero value is of none.
type Prefix struct {
	_      struct{} `cbor:",toarray"`
	Length int
	Sum    [16]byte
}

// PrefixOf describes all of start.
func PrefixOf(start []byte) Prefix {
	sum := chunk.Sum(start)
	return Prefix{Length: len(start), Sum: [16]byte(sum[:])}
}

// Begins reports whether whole starts with those bytes.
func (p Prefix) Begins(whole []byte) bool {
	return p.Length > 0 && p.Length <= len(whole) && PrefixOf(whole[:p.Length]) == p
}

// A Key names a start by whose transfer it is, and by the chunk that was awaited. An owner has no hyphen.
type Key struct {
	Owner string
	Chunk chunk.Hash
}

func (k Key) file() string { return k.Owner + "-" + k.Chunk.String() }

func parseKey(file string) (k Key, ok bool) {
	owner, hash, _ := strings.Cut(file, "-")
	h, err := chunk.ParseHash(hash)
	k = Key{owner, h}
	return k, err == nil && k.file() == file
}

// Beyond these bounds, the starts that have not grown for longest are dropped.
const (
	MaxBytes   = 16 << 20 // of one, which is the largest block of edits
	eachOwner  = 4
	mostStarts = 4096
	allBytes   = 256 << 20
	longest    = 30 * 24 * time.Hour // a voyage
)

// A Store has a file for each start. It is safe for concurrent use, and a nil one keeps nothing.
type Store struct {
	dir string

	mu     sync.Mutex
	starts map[Key]start
}

type start struct {
	size int
	grew time.Time
}

// Open lists a folder, which need not exist, and drops what has been abandoned.
func Open(dir string) *Store {
	s := &Store{dir: dir, starts: map[Key]start{}}
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if key, ok := parseKey(e.Name()); ok {
			if info, err := e.Info(); err == nil {
				s.starts[key] = start{int(info.Size()), info.ModTime()}
			}
		}
	}
	s.Collect()
	return s
}

// Collect drops what is beyond the bounds.
func (s *Store) Collect() {
	s.locked(s.collect)
}

func (s *Store) locked(f func()) {
	if s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		f()
	}
}

func (s *Store) newestFirst() []Key {
	return slices.SortedFunc(maps.Keys(s.starts), func(a, b Key) int { return s.starts[b].grew.Compare(s.starts[a].grew) })
}

func (s *Store) collect() {
	count, bytes, owned := 0, 0, map[string]int{}
	for _, key := range s.newestFirst() {
		it := s.starts[key]
		if it.size > MaxBytes || owned[key.Owner] == eachOwner || count == mostStarts || bytes+it.size > allBytes || time.Since(it.grew) > longest {
			s.drop(key)
		} else {
			count, bytes, owned[key.Owner] = count+1, bytes+it.size, owned[key.Owner]+1
		}
	}
}

func (s *Store) drop(key Key) {
	if _, ok := s.starts[key]; ok {
		delete(s.starts, key)
		_ = os.Remove(filepath.Join(s.dir, key.file()))
	}
}

// Drop forgets a start, if there is one.
func (s *Store) Drop(key Key) { s.locked(func() { s.drop(key) }) }

// Of lists the chunks of an owner's starts.
func (s *Store) Of(owner string) (chunks []chunk.Hash) {
	s.locked(func() {
		for key := range s.starts {
			if key.Owner == owner {
				chunks = append(chunks, key.Chunk)
			}
		}
	})
	return chunks
}

// Load returns a start, or nil.
func (s *Store) Load(key Key) (data []byte) {
	s.locked(func() {
		if _, ok := s.starts[key]; ok {
			data, _ = os.ReadFile(filepath.Join(s.dir, key.file()))
		}
	})
	return data
}

// Save makes more the end of a start, from some byte on. It reports false if the store lacks the bytes before, or has no room.
func (s *Store) Save(key Key, from int, more []byte) (saved bool) {
	s.locked(func() {
		if from < 0 || from > s.starts[key].size || from+len(more) > MaxBytes {
			return
		}
		s.starts[key] = start{from + len(more), time.Now()}
		if saved = s.write(key, from, more) == nil; !saved {
			s.drop(key)
		}
		s.collect()
	})
	return saved
}

func (s *Store) write(key Key, from int, more []byte) error {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(filepath.Join(s.dir, key.file()), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Truncate(int64(from)); err != nil {
		return err
	}
	_, err = f.WriteAt(more, int64(from))
	return err
}
