// Package stamp notices a backup that was copied over a store, into the same directory.
//
// The stamp is an empty file. A peer makes it anew when it has done something that it must not forget, and notes in the
// store which file it is. After a restore that note is old, and the file is a copy or a later one. A power cut, a move,
// or a change of owner leaves the two in agreement.
package stamp

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/atomicfile"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// File is the stamp's name in the store's folder.
const File = "stamp"

// leastRoom keeps a note that could not be saved from waiting in front of those that a full disk needs.
const leastRoom = 256 << 10

// stampKey holds a stampNote.
const stampKey = "stamp"

// A stampNote is saved before the new file takes the old one's name, so either may have it after a crash.
type stampNote struct{ New, Old fileID }

// A fileID tells a file from its copies. It is zero if there is no such file.
type fileID struct {
	Inode          uint64
	Born, Modified int64
}

func (s *Stamp) identify(path string) (fileID, error) {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fileID{}, nil
	} else if err != nil {
		return fileID{}, err
	}
	id := fileID{Born: BirthTime(path), Modified: info.ModTime().UnixNano()}
	if s.numbered {
		id.Inode = Inode(info)
	}
	return id, nil
}

// A Stamp is safe for concurrent use.
type Stamp struct {
	// Foreign says that the file was not the one that the store had noted, as it opened. A new store has neither.
	Foreign bool
	// Missing says that there was no file.
	Missing bool

	store    *chunk.Store
	path     string
	numbered bool // see KeepsInodes
	mu       sync.Mutex
}

// Open looks at the stamp of the store in dir.
func Open(dir string, store *chunk.Store) (*Stamp, error) {
	s := &Stamp{store: store, path: filepath.Join(dir, File), numbered: KeepsInodes(dir)}
	noted, found, noteErr := history.ReadMeta[stampNote](store, stampKey)
	file, err := s.identify(s.path)
	// A backup of folder 7 has neither the file nor the note, so only the directory can tell of those.
	s.Foreign = noteErr != nil || file != noted.New && file != noted.Old || !found && isMarked(dir)
	s.Missing = file == fileID{}
	return s, err
}

// Renew sets the store apart from every backup so far. Wherever it fails, it leaves a file and a note that agree.
func (s *Stamp) Renew() error {
	if s.store.Free() < leastRoom {
		return chunk.ErrDiskFull
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	path := s.path + ".new"
	_ = os.Remove(path) // one that is left over may be in a backup too
	draft, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	old, oldErr := s.identify(s.path)
	next, err := s.identify(path)
	if err = cmp.Or(err, oldErr); err == nil {
		var b chunk.Batch
		b.Set(stampKey, history.Marshal(stampNote{next, old}))
		err = s.store.Save(&b)
	}
	if err = atomicfile.Finish(vfs.Default, draft, path, s.path, err); err == nil {
		markDirectory(filepath.Dir(s.path))
	}
	return err
}

// Doubt has a store that has never had a stamp count as restored.
func Doubt(store *chunk.Store) error {
	if _, found, err := store.Meta(stampKey); found || err != nil {
		return err
	}
	var b chunk.Batch
	noFile := fileID{Modified: -1}
	b.Set(stampKey, history.Marshal(stampNote{noFile, noFile}))
	return store.Apply(&b)
}
