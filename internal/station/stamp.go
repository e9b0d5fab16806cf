package station

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/atomicfile"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// StampFile is an empty file in a station's store, by which it notices a backup that was copied into the same directory.
// The station makes it anew as its notes change, and notes which file it is. After a restore that note is old, and
// the file is a copy or a later one. A power cut, a move, or a change of owner leaves the two in agreement.
const StampFile = "stamp"

// stampKey is not among the acknowledged notes, or each renewal would call for the next.
const stampKey = "stamp"

// A stampNote is saved before the new file takes the old one's name, so either may have it after a crash.
type stampNote struct{ New, Old fileID }

// A fileID tells a file from its copies. It is zero if there is no such file.
type fileID struct {
	Inode          uint64
	Born, Modified int64
}

func identify(path string) (fileID, error) {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fileID{}, nil
	} else if err != nil {
		return fileID{}, err
	}
	return fileID{inode(info), birthTime(path), info.ModTime().UnixNano()}, nil
}

type stamp struct {
	path string

	mu      sync.Mutex
	changes uint64 // of the store's notes, when it was last made or found
}

// isForeign reports whether the file is not the one that the store has noted. A folder of version 7 has neither.
func (s *stamp) isForeign(store *chunk.Store) (bool, error) {
	noted, _, noteErr := history.ReadMeta[stampNote](store, stampKey)
	file, err := identify(s.path)
	return noteErr != nil || file != noted.New && file != noted.Old, err
}

// renew leaves a file and a note that agree, wherever it fails. The caller holds mu.
func (s *stamp) renew(store *chunk.Store) error {
	path := s.path + ".new"
	_ = os.Remove(path) // one that is left over may be in a backup too
	draft, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	old, oldErr := identify(s.path)
	next, err := identify(path)
	if err = cmp.Or(err, oldErr); err == nil {
		var b chunk.Batch
		b.Set(stampKey, history.Marshal(stampNote{next, old}))
		err = store.Save(&b)
	}
	return atomicfile.Finish(vfs.Default, draft, path, s.path, err)
}

// Stamp sets the folder apart from every backup that has been taken so far.
func (m *RestartMarker) Stamp(store *chunk.Store) {
	m.stamp.mu.Lock()
	defer m.stamp.mu.Unlock()
	changes := m.changes()
	if m.stamp.path != "" && store.CheckFiles() == nil && m.stamp.renew(store) == nil { // or the next call tries again
		m.stamp.changes = changes
	}
}

// StampChanges is Stamp, if the store's notes have changed since the last.
func (m *RestartMarker) StampChanges(store *chunk.Store) {
	m.stamp.mu.Lock()
	due := m.changes() > m.stamp.changes
	m.stamp.mu.Unlock()
	if due {
		m.Stamp(store)
	}
}
