package chunk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/wire"
)

// A Journal is a small list of entries in a file of its own, so that making one
// durable does not wait for the store's bulk writes. It is safe for concurrent use.
type Journal struct {
	store *Store
	path  string

	mu     sync.Mutex
	file   vfs.File // nil until the file is known to hold exactly the entries
	size   int64    // of the part of the file that counts
	count  uint64
	rooted bool // the folders above are known to be durable
	closed bool
}

// Journal opens the journal with this name, and returns its intact entries,
// oldest first. A name must be open only once at a time.
func (s *Store) Journal(name string) (*Journal, [][]byte, error) {
	if name == "" || strings.ContainsAny(name, `/\:`) {
		return nil, nil, fmt.Errorf("%q can't name a journal", name)
	}
	j := &Journal{store: s, path: s.disk.PathJoin(s.dir, name+".journal")}
	data, err := j.read()
	if err != nil {
		return nil, nil, fmt.Errorf("reading %s: %w", j.path, err)
	}
	entries, damage, lost := decodeJournal(data)
	for _, offset := range damage {
		s.reportDamage(j.path, offset)
	}
	if lost > 0 {
		s.reportLoss(j.path, lost)
	}
	j.size, j.count = int64(len(data)), uint64(len(entries))
	// The last entry may never have been synced, and a copy may have decayed.
	// On a full disk this can wait for the next Append.
	if len(data) > 0 {
		if err := j.replace(entries); err != nil && !errors.Is(err, ErrDiskFull) {
			return nil, nil, err
		}
	}
	return j, entries, nil
}

func (j *Journal) read() ([]byte, error) {
	f, err := j.store.disk.Open(j.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

// decodeJournal returns the entries, the offsets of damaged records and the
// number of entries without an intact copy. Holes in the last entry may be a
// torn Append, so they count only if they look like decay.
func decodeJournal(data []byte) (entries [][]byte, damage []int64, lost uint64) {
	var last uint64
	var holes []int64
	decayed := 0
	for sc := newScanner(bytes.NewReader(data), 0, 0, int64(len(data))); sc.next(); {
		if sc.rec == nil || sc.kind() != kindJournal {
			if sc.decayed() {
				damage, decayed = append(damage, sc.offset), decayed+1
			} else {
				holes = append(holes, sc.offset)
			}
			continue
		}
		decayed = 0
		r := wire.NewReader(sc.payload())
		if ordinal := r.Uvarint(); ordinal > last {
			damage, holes = append(damage, holes...), nil
			entries = append(entries, append([]byte{}, r.Rest()...))
			lost, last = lost+ordinal-last-1, ordinal
		}
	}
	return entries, damage, lost + uint64(decayed/2)
}

// appendEntry appends both copies of an entry to dst, which will be written at offset.
func appendEntry(dst []byte, offset int64, ordinal uint64, entry []byte) []byte {
	for range 2 {
		start := len(dst)
		dst = appendRecord(dst, kindJournal, binary.AppendUvarint(nil, ordinal), entry)
		seal(dst[start:], 0, offset+int64(start))
	}
	return dst
}

// Append adds an entry, which is durable on return. If it fails, the entry may
// or may not be there after a restart, and the journal can still be used.
func (j *Journal) Append(entry []byte) error {
	if len(entry) > MaxSize {
		return fmt.Errorf("an entry of %d bytes for %s is larger than the limit of %d", len(entry), j.path, MaxSize)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if err := j.ready(); err != nil {
		return err
	}
	b := appendEntry(nil, j.size, j.count+1, entry)
	_, err := j.file.WriteAt(b, j.size)
	if err == nil {
		err = j.file.SyncData()
	}
	if err != nil {
		j.closeFile()
		return writeError(j.path, err)
	}
	j.store.out.written.Add(int64(len(b)))
	j.size, j.count = j.size+int64(len(b)), j.count+1
	return nil
}

// ready opens the file for appending, leaving behind whatever a failed write put there.
func (j *Journal) ready() error {
	if j.closed {
		return ErrClosed
	} else if j.file != nil {
		return nil
	}
	data, err := j.read()
	if err != nil {
		return fmt.Errorf("reading %s: %w", j.path, err)
	}
	entries, _, _ := decodeJournal(data[:min(j.size, int64(len(data)))])
	if n := uint64(len(entries)); n < j.count {
		j.store.reportLoss(j.path, j.count-n)
	}
	return j.replace(entries)
}

// Reset removes all entries, durably.
func (j *Journal) Reset() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.closed {
		return ErrClosed
	}
	return j.replace(nil)
}

// replace swaps the file, atomically, for one that holds exactly these entries.
func (j *Journal) replace(entries [][]byte) error {
	var b []byte
	for i, entry := range entries {
		b = appendEntry(b, 0, uint64(i+1), entry)
	}
	disk, temp := j.store.disk, j.path+".tmp"
	j.closeFile()
	err := writeSynced(disk, temp, b)
	if err == nil {
		err = disk.Rename(temp, j.path)
	}
	if err != nil {
		_ = disk.Remove(temp) // to give its space back; the next try replaces it anyway
		return writeError(j.path, err)
	}
	j.store.out.written.Add(int64(len(b)))
	j.size, j.count = int64(len(b)), uint64(len(entries))
	if err := syncNames(disk, j.store.dir, !j.rooted); err != nil {
		return writeError(j.path, err)
	}
	j.rooted = true
	file, err := disk.OpenReadWrite(j.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		j.file = file
	}
	return writeError(j.path, err)
}

func writeSynced(disk vfs.FS, path string, b []byte) error {
	f, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(b, 0); err == nil {
		err = f.Sync()
	}
	return cmp.Or(err, f.Close())
}

func (j *Journal) closeFile() {
	if j.file != nil {
		_ = j.file.Close() // whatever matters was reported by an fsync
		j.file = nil
	}
}

// Close releases the file.
func (j *Journal) Close() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.closed = true
	j.closeFile()
	return nil
}
