package chunk

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A flag is an empty file, and so can be set on a disk that has no block free for a note.

func (s *Store) flagPath(name string) string { return s.disk.PathJoin(s.dir, name+".flag") }

// SetFlag sets a flag, durably.
func (s *Store) SetFlag(name string) error {
	f, err := s.disk.Create(s.flagPath(name), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(f.Close(), syncDir(s.disk, s.dir))
	}
	return writeError(s.flagPath(name), err)
}

// HasFlag is false only if a flag is known not to be set.
func (s *Store) HasFlag(name string) bool {
	_, err := s.disk.Stat(s.flagPath(name))
	return !errors.Is(err, fs.ErrNotExist)
}

// ClearFlag does what it can. A flag may be back after a power cut.
func (s *Store) ClearFlag(name string) { _ = s.disk.Remove(s.flagPath(name)) }
