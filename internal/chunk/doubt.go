package chunk

// If a Save's fsync fails and the disk then takes no more writes, the kernel still shows the batch to the next
// process. So its place is noted off the disk, and the next opening erases it, as a power cut might have.
//
// The note is named by the pack and its size. It is made only while records wait in the buffer, so any later
// fsync that works has changed that size. Another user can't see the note, but leaves a mark and a receipt.

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func (s *Store) doubtPath(p *pack, size int64) string {
	return filepath.Join(s.volatile, fmt.Sprintf(packName+"-%d.failed", p.id, p.salt, size))
}

// noteDoubt does what it can to note a batch that could not be taken back. It makes no note if
// another caller's fsync has covered the batch: what that confirmed would be erased with it.
func (s *Store) noteDoubt(at position) {
	s.out.syncing.Lock()
	defer s.out.syncing.Unlock()
	s.out.mu.Lock()
	defer s.out.mu.Unlock()
	if s.volatile == "" || s.out.pack.id != at.pack || s.out.synced > at.offset || len(s.out.buf) == 0 || os.MkdirAll(s.volatile, 0o700) != nil {
		return
	}
	size := s.out.pack.size.Load()
	if info, err := s.disk.Stat(s.out.pack.path); err == nil && info.Size() < s.out.end().offset {
		size = info.Size() // with what a full disk has taken of the buffer
	}
	if f, err := os.OpenFile(s.doubtPath(s.out.pack, size), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		_, _ = fmt.Fprintln(f, at.offset, at.ordinal)
		_ = f.Close()
	}
}

// eraseDoubts makes a torn write of the batches that noteDoubt has noted. It tries only once:
// a batch that this opening shows must stay, as someone may go by it.
func (s *Store) eraseDoubts() {
	p := s.shelf.get(s.shelf.newest.Load())
	if s.volatile == "" || p == nil {
		return
	}
	path := s.doubtPath(p, p.size.Load())
	notes, err := os.ReadFile(path)
	if err != nil || os.Remove(path) != nil || len(s.out.receipt.ordinals) == 0 { // a receipt that is lost may have confirmed them
		return
	}
	f, err := s.disk.OpenReadWrite(p.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	defer f.Close()
	for line := range strings.Lines(string(notes)) {
		var at position
		if _, err := fmt.Sscan(line, &at.offset, &at.ordinal); err != nil || at.offset < 0 || s.out.receipt.ordinals[p.id] > at.ordinal {
			continue
		}
		if sv := p.survey(at.offset); sv.next() && sv.rec != nil && sv.kind() == kindMeta && !sv.confirmed() && sv.err == nil && !sv.unread {
			_, _ = f.WriteAt(make([]byte, headerSize), at.offset)
		}
	}
	_ = f.SyncData()
}
