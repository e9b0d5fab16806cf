package chunk

import (
	"errors"
	"io/fs"
)

func (s *Store) copyPath(name string) string { return s.disk.PathJoin(s.dir, name+".copy") }

// KeepCopy keeps a second copy of a note that has just been saved, in a file of its own, for when its pack is lost.
// If that can't be written there is none, as an older one would pass for the last.
func (s *Store) KeepCopy(name string, value []byte) {
	rec := appendRecord(nil, kindMeta, value)
	seal(rec, 0, 0)
	if replaceFile(s.disk, s.copyPath(name), rec) != nil {
		_ = s.DropCopy(name)
	}
}

// DropCopy removes a note's copy, durably.
func (s *Store) DropCopy(name string) error {
	if err := s.disk.Remove(s.copyPath(name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncDir(s.disk, s.dir)
}

// Copy returns what KeepCopy was last given, or nil if that can't be read. After a power cut it may be older.
func (s *Store) Copy(name string) []byte {
	rec, _, _ := readWhatIsThere(s.disk, s.copyPath(name))
	if !intact(rec, 0, 0) {
		return nil
	}
	return rec[headerSize:]
}
