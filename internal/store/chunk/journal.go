package chunk

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Journal is a small list of entries in a file of its own, so that making one
// durable does not wait for the store's bulk writes. It is safe for concurrent use.
//
// A second file, the mirror, has the same bytes, so that a lost sector costs no entry.
// An entry goes there once it is durable, and the kernel writes it in its own time.
type Journal struct {
	store            *Store
	path, mirrorPath string

	mu         sync.Mutex
	entries    [][]byte
	file       vfs.File     // nil until the file is known to hold exactly the entries
	mirror     vfs.File     // likewise
	left       [2]fileState // of those two, after this journal last wrote to them
	size       int64        // of the part of the file that counts
	failed     []byte       // an entry that the file may hold, although its Append failed
	stray      bool         // that was the last Append, and it could not be erased
	generation generation
	rooted     bool // the folders above are known to be durable
	closed     bool
}

// Journal opens the journal with this name, and returns its entries, oldest first.
// One that is lost is nil. A name must be open only once at a time.
func (s *Store) Journal(name string) (*Journal, [][]byte, error) {
	if name == "" || strings.ContainsAny(name, `/\:`) {
		return nil, nil, fmt.Errorf("%q can't name a journal", name)
	}
	j := &Journal{store: s, path: s.disk.PathJoin(s.dir, name+".journal"), mirrorPath: s.disk.PathJoin(s.dir, name+".mirror")}
	entries, g, size, err := j.read()
	if err != nil {
		return nil, nil, err
	}
	if lost := countLost(entries); lost > 0 {
		s.reportLoss(j.path, lost)
	}
	j.entries, j.generation = slices.Clone(entries), g
	// The last entry may never have been synced, and a copy may have decayed.
	// On a full disk this can wait for the next Append.
	if size > 0 {
		if err := j.replace(); err != nil && !errors.Is(err, ErrDiskFull) {
			return nil, nil, err
		}
	}
	return j, entries, nil
}

// read returns the entries that either file has, their generation, and the size of the larger.
func (j *Journal) read() (entries [][]byte, g generation, size int, err error) {
	data, whole, err := readWhatIsThere(j.store.disk, j.path)
	if err != nil {
		return nil, 0, 0, fmt.Errorf("reading %s: %w", j.path, err)
	}
	mirror, mirrorWhole, err := readWhatIsThere(j.store.disk, j.mirrorPath)
	if err != nil {
		return nil, 0, 0, fmt.Errorf("reading %s: %w", j.mirrorPath, err)
	}
	if !whole { // the disk may have been away for a moment
		if data, whole, err = readWhatIsThere(j.store.disk, j.path); err == nil && !whole && (!mirrorWhole || len(mirror) == 0) {
			err = syscall.EIO
		}
		if err != nil {
			return nil, 0, 0, fmt.Errorf("reading %s: %w", j.path, err)
		}
	}
	g, mirrorsOwn := generationOf(data, mirror), generationOf(mirror, data) // they differ if replace was cut short
	entries, damage := g.decode(data)
	for _, offset := range damage {
		j.store.reportDamage(j.path, offset)
	}
	mirrored, _ := mirrorsOwn.decode(mirror)
	for i, entry := range mirrored {
		if i == len(entries) {
			entries = append(entries, entry)
		} else if entries[i] == nil {
			entries[i] = entry
		}
	}
	// Past the last entry there may be a torn Append, but not if the mirror reaches that far too.
	if countLost(entries) == 0 && len(g.encode(entries)) < len(data) &&
		(!whole || len(mirrorsOwn.encode(entries)) < len(mirror)) {
		entries = append(entries, nil)
	}
	return entries, g, max(len(data), len(mirror)), nil
}

// Append adds an entry, which is durable on return. If it fails, the journal
// can still be used; see MayComeBack.
func (j *Journal) Append(entry []byte) error {
	if len(entry) > MaxSize {
		return fmt.Errorf("an entry of %d bytes for %s is larger than the limit of %d", len(entry), j.path, MaxSize)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.stray = false
	if err := j.ready(); err != nil {
		return err
	}
	if j.generation == 0 {
		if err := j.replace(); err != nil {
			return err
		}
	}
	b := j.generation.appendEntry(nil, j.size, uint64(len(j.entries)+1), entry)
	n, err := appendAt(j.file, b, j.size)
	if err == nil {
		err = j.file.SyncData()
	}
	if err == nil && checkName(j.store.disk, j.file, j.path) == errDeleted {
		err = errDeleted
	}
	if err != nil {
		if n > 0 { // even a full disk lets it be overwritten
			_, eraseErr := j.file.WriteAt(make([]byte, n), j.size)
			j.stray = eraseErr != nil || j.file.SyncData() != nil
		}
		j.closeFile()
		j.failed = append([]byte{}, entry...)
		return writeError(j.path, err)
	}
	_, _ = j.mirror.WriteAt(b, j.size) // the entry is durable without it
	j.store.out.written.Add(2 * int64(len(b)))
	j.size, j.entries, j.left = j.size+int64(len(b)), append(j.entries, append([]byte{}, entry...)), j.states()
	return nil
}

// Room returns ErrDiskFull unless the core of the reserve would be left after an entry of n bytes has been
// added, and all entries have been put in the store twice. Without that room they could not leave the peer.
func (j *Journal) Room(n int) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	const copies = 6 // two each in the journal, its mirror and the store
	return checkRoom(j.store.disk, j.store.dir, j.size+copies*int64(n), coreOf)
}

// HoldRoom has the disk set room aside past the end of the newest pack, if it can, so that the
// entries can be put in the store even after another program has taken all that is free.
func (j *Journal) HoldRoom() {
	const slack = 64 << 10 // for the notes that go with them
	out := j.store.out
	j.mu.Lock()
	n := min(j.size+slack, out.packSize/8) // what is left of it when the pack is finished is wasted
	j.mu.Unlock()
	_ = j.store.shared(func() error { return out.holdRoom(n) })
}

// MayComeBack reports whether the entry of the last Append, which failed, may be there after a restart.
func (j *Journal) MayComeBack() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.failed != nil && j.stray
}

// ready opens the files for appending, leaving behind whatever a failed write or another program put there.
func (j *Journal) ready() error {
	if j.closed {
		return ErrClosed
	} else if j.file != nil && j.isAsLeft() {
		return nil
	}
	return j.replace()
}

// CheckFiles writes the journal again if another program has deleted or changed its files.
func (j *Journal) CheckFiles() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.file == nil {
		return nil
	}
	return j.ready()
}

// A fileState changes when a file is written to.
type fileState struct{ size, modified int64 }

func (j *Journal) states() (states [2]fileState) {
	for i, f := range []vfs.File{j.file, j.mirror} {
		if info, err := f.Stat(); err == nil {
			states[i] = fileState{info.Size(), info.ModTime().UnixNano()}
		}
	}
	return states
}

// isAsLeft reports whether both open files have their names, and have been written to by nobody else.
func (j *Journal) isAsLeft() bool {
	disk := j.store.disk
	return checkName(disk, j.file, j.path) == nil && checkName(disk, j.mirror, j.mirrorPath) == nil && j.states() == j.left
}

// displaceIfForeign gives a file another name if it has an entry that this journal has never had. data is its content.
func (j *Journal) displaceIfForeign(path string, data []byte) error {
	entries, _ := generationOf(data, nil).decode(data)
	for i, entry := range entries {
		isOwn := i < len(j.entries) && bytes.Equal(entry, j.entries[i]) || i == len(j.entries) && bytes.Equal(entry, j.failed)
		if entry != nil && !isOwn {
			return j.store.displace(path)
		}
	}
	return nil
}

// Reset removes all entries, durably.
func (j *Journal) Reset() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.closed {
		return ErrClosed
	}
	return j.write(0, nil) // an empty file takes no room
}

// replace swaps the file, atomically, for one that holds exactly the entries, and can take more.
func (j *Journal) replace() error {
	if j.generation == 0 || j.failed != nil {
		return j.write(newGeneration(), j.entries)
	}
	return j.write(j.generation, j.entries)
}

// mayWriteOver comes before b takes a file's place. It reports whether the file has just those bytes.
func (j *Journal) mayWriteOver(path string, b []byte) (same bool, err error) {
	old, whole, err := readWhatIsThere(j.store.disk, path)
	if err != nil || bytes.Equal(old, b) {
		return err == nil && whole, writeError(path, err)
	}
	return false, j.displaceIfForeign(path, old)
}

func (j *Journal) write(g generation, entries [][]byte) error {
	if err := j.store.lock.Check(); err != nil { // the names may be those of another peer's journal by now
		return err
	}
	disk, b := j.store.disk, g.encode(entries)
	j.closeFile()
	// The mirror goes first, as it must never hold an entry from before a Reset that the journal has seen.
	if same, err := j.mayWriteOver(j.mirrorPath, b); err != nil {
		return err
	} else if !same || IsLinked(j.mirrorPath) {
		if err := replaceFile(disk, j.mirrorPath, b); err != nil {
			return err
		}
		if err := syncDir(disk, j.store.dir); err != nil {
			return writeError(j.mirrorPath, err)
		}
	}
	if _, err := j.mayWriteOver(j.path, b); err != nil {
		return err
	}
	if err := replaceFile(disk, j.path, b); err != nil {
		return err
	}
	j.store.out.written.Add(int64(len(b)))
	j.size, j.entries, j.generation = int64(len(b)), entries, g
	mirror, err := disk.OpenReadWrite(j.mirrorPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return writeError(j.mirrorPath, err)
	}
	j.mirror = mirror
	if err := syncNames(disk, j.store.dir, !j.rooted); err != nil {
		return writeError(j.path, err)
	}
	j.rooted, j.failed = true, nil
	file, err := disk.OpenReadWrite(j.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		j.file = file
		j.left = j.states()
	}
	return writeError(j.path, err)
}

func (j *Journal) closeFile() {
	for _, f := range []vfs.File{j.file, j.mirror} {
		if f != nil {
			_ = f.Close() // whatever matters was reported by an fsync
		}
	}
	j.file, j.mirror = nil, nil
}

// Close releases the file.
func (j *Journal) Close() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.failed != nil || j.file != nil {
		_ = j.ready() // if it can be helped, a failed entry must not come back, nor a deleted file stay away
	}
	j.closed = true
	j.closeFile()
	return nil
}
