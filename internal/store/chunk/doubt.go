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
	"slices"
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
	if s.doubt.pack != at.pack || s.doubt.offset < s.out.synced {
		s.doubt = at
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

// renewDoubt notes the first batch in doubt again, as a full disk may since have taken more of the buffer, though not all.
func (s *Store) renewDoubt() {
	s.out.mu.Lock()
	at := s.doubt
	s.out.mu.Unlock()
	if at.pack != 0 {
		s.noteDoubt(at)
	}
}

// takeDoubts erases the batches that noteDoubt has noted. An opening that succeeds, and does not only hide them,
// must then call useUp: a batch that it shows must stay, as someone may go by it. Until then, a crash leaves the note.
func (s *Store) takeDoubts() (useUp func()) {
	p := s.packs.get(s.packs.newest.Load())
	if s.volatile == "" || p == nil {
		return func() {}
	}
	path := s.doubtPath(p, p.size.Load())
	notes, err := os.ReadFile(path)
	if err != nil {
		return func() {}
	}
	s.eraseDoubts(p, notes)
	return func() { _ = os.Remove(path) }
}

// eraseDoubts makes a torn write of each noted batch that nothing confirms. If the disk doesn't
// take that either, the pack ends there for this opening, and the appender erases it before any fsync.
func (s *Store) eraseDoubts(p *pack, notes []byte) {
	if len(s.out.receipt.ordinals) == 0 { // a receipt that is lost may have confirmed them
		return
	}
	var doubts []int64
	for line := range strings.Lines(string(notes)) {
		var at position
		if _, err := fmt.Sscan(line, &at.offset, &at.ordinal); err != nil || at.offset < 0 || s.out.receipt.ordinals[p.id] > at.ordinal {
			continue
		}
		if sv := p.survey(at.offset); sv.next() && sv.rec != nil && sv.kind() == kindMeta && !sv.confirmed() && sv.err == nil && !sv.unread {
			doubts = append(doubts, at.offset)
		}
	}
	if len(doubts) == 0 {
		return
	}
	f, err := s.disk.OpenReadWrite(p.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		defer f.Close()
		err = eraseHeaders(f, doubts)
	}
	if err != nil || f.SyncData() != nil {
		s.out.unerased = doubts
		p.size.Store(slices.Min(doubts))
	}
}

func eraseHeaders(f vfs.File, offsets []int64) error {
	for _, offset := range offsets {
		if _, err := f.WriteAt(make([]byte, headerSize), offset); err != nil {
			return err
		}
	}
	return nil
}
