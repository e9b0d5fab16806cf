package chunk

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A spare is a second copy of some chunks that no other peer has yet. It is a file of its own, and needs neither
// a pack nor the index to be read, so that no one lost sector or file takes both copies.
const spareSuffix = ".spare"

func (s *Store) sparePath(name string) string { return s.disk.PathJoin(s.dir, name+spareSuffix) }

// Spares lists the names of the spares.
func (s *Store) Spares() (names []string, err error) {
	files, err := s.disk.List(s.dir)
	for _, file := range files {
		if name, ok := strings.CutSuffix(file, spareSuffix); ok {
			names = append(names, name)
		}
	}
	return names, err
}

// PutSpare writes the chunks that each supplies as a spare, in place of any with that name. It is whole and durable
// on return, or else unchanged. It leaves the core of the disk's reserve. Only one call may be under way.
func (s *Store) PutSpare(name string, each func(put func(Chunk) error) error) error {
	temp := s.disk.PathJoin(s.dir, "spare.tmp")
	f, err := s.disk.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return writeError(temp, err)
	}
	var size int64
	var rec []byte
	err = each(func(c Chunk) error {
		rec = appendRecord(rec[:0], kindWhole, c.Hash[:], []byte{codecRaw}, c.Data)
		seal(rec, 0, size)
		if err := checkRoom(s.disk, s.dir, int64(len(rec)), roomFor(size+int64(len(rec)))); err != nil {
			return err
		}
		_, err := f.WriteAt(rec, size)
		size += int64(len(rec))
		return writeError(temp, err)
	})
	if err == nil {
		err = f.Sync()
	}
	if err = cmp.Or(err, f.Close()); err == nil {
		err = s.disk.Rename(temp, s.sparePath(name))
	}
	if err != nil {
		_ = s.disk.Remove(temp) // to give its space back; the next call replaces it anyway
		return err
	}
	s.out.written.Add(size)
	return syncDir(s.disk, s.dir)
}

// roomFor says what a spare of some size must leave free. One of sealed small commits may use the reserve, as they do.
func roomFor(size int64) func(vfs.DiskUsage) uint64 {
	if size <= 1<<20 {
		return coreOf
	}
	return reserveOf
}

// ReadSpare passes f the intact chunks of a spare, in order, and reports whether it has met no damage.
// Each chunk is valid during the call.
func (s *Store) ReadSpare(name string, f func(Chunk) error) (intact bool, err error) {
	file, err := s.disk.Open(s.sparePath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	intact = info.Size() > 0
	sc := newScanner(zeroingReader{file}, 0, 0, info.Size())
	for sc.next() {
		if sc.rec == nil {
			if intact = false; !sc.decayed() || !sc.takeRepaired() {
				continue
			}
		}
		const start = len(Hash{}) + 1
		if p := sc.payload(); len(p) < start || Sum(p[start:]) != Hash(p) {
			intact = false
		} else if err := f(Chunk{Hash: Hash(p), Data: p[start:]}); err != nil {
			return false, err
		}
	}
	return intact && sc.err == nil, sc.err
}

// DropSpares removes some spares, durably.
func (s *Store) DropSpares(names []string) error {
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		if err := s.disk.Remove(s.sparePath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return syncDir(s.disk, s.dir)
}

// A zeroingReader has zeros for the sectors of a file that can't be read.
type zeroingReader struct{ file io.ReaderAt }

func (r zeroingReader) ReadAt(b []byte, offset int64) (int, error) {
	if _, err := readOrZero(r.file, b, offset); err != nil {
		return 0, err
	}
	return len(b), nil
}
