package transfer

import (
	"encoding/binary"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/station/custody/check"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

const (
	// shortcutBatch is how many bytes of shortcuts are gathered in memory, before they go to a scratch file.
	shortcutBatch = 4 << 20
	// maxShortcutBatches is several times a station's part of the large epochs that may wait for their copies. Copies come
	// oldest first, so a bound that they reached would cost nearly all shortcuts, and not just the excess.
	maxShortcutBatches = 64
	// A shortcut is kept as a checksum of the rest, its hash, its base and its body.
	sumSize, hashSize = 8, len(chunk.Hash{})
	shortcutHead      = sumSize + 2*hashSize
)

// shortcuts keeps those of the whole frames that this station's jobs have written lately (see [chunk.ShortcutSink]).
// Without one the whole frame is sent, which is about five times the bytes, and its builders' word for it doesn't count.
type shortcuts struct {
	space *extsort.Space

	mu      sync.RWMutex
	batches []*batch // oldest first
	expiry  *time.Timer
}

// A batch has its shortcuts in memory while it is the newest, and then in a file.
type batch struct {
	places map[uint64]place // by the start of the hash
	data   []byte
	file   *os.File
	last   time.Time // when one was added
}

type place struct{ offset, size uint32 }

func startOf(h chunk.Hash) uint64 { return binary.LittleEndian.Uint64(h[:]) }

// KeepShortcut has f sent in place of the stored frame, to custodians that hold the version before. It copies f.
func (cp *Copier) KeepShortcut(f chunk.Frame) { cp.shortcuts.add(f) }

// DropShortcuts removes their files. Call it when no job is left.
func (cp *Copier) DropShortcuts() { cp.shortcuts.clear() }

func (s *shortcuts) add(f chunk.Frame) {
	size := shortcutHead + len(f.Body)
	if size > shortcutBatch {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.batches); n == 0 || len(s.batches[n-1].data)+size > shortcutBatch {
		s.beginBatch()
	}
	b := s.batches[len(s.batches)-1]
	at := len(b.data)
	b.data = append(append(append(append(b.data, make([]byte, sumSize)...), f.Hash[:]...), f.Base[:]...), f.Body...)
	binary.LittleEndian.PutUint64(b.data[at:], xxh3.Hash(b.data[at+sumSize:]))
	b.places[startOf(f.Hash)], b.last = place{uint32(at), uint32(size)}, time.Now()
	if s.expiry == nil {
		s.expiry = time.AfterFunc(check.ListLife, s.clear)
	}
	s.expiry.Reset(check.ListLife)
}

// beginBatch moves the newest to a file, or drops it if that fails. It drops those that are too old, or too many.
func (s *shortcuts) beginBatch() {
	next := &batch{places: map[uint64]place{}}
	if n := len(s.batches); n > 0 {
		full, err := s.batches[n-1], error(nil)
		if full.file, err = s.space.CreateFile(); err == nil {
			_, err = full.file.Write(full.data)
		}
		if next.data, full.data = full.data[:0], nil; err != nil {
			full.remove()
			s.batches = s.batches[:n-1]
		}
	}
	for len(s.batches) >= maxShortcutBatches || len(s.batches) > 0 && time.Since(s.batches[0].last) > check.ListLife {
		s.batches[0].remove()
		s.batches = slices.Delete(s.batches, 0, 1)
	}
	s.batches = append(s.batches, next)
}

func (b *batch) remove() {
	if b.file != nil {
		_ = b.file.Close()
		_ = os.Remove(b.file.Name()) // or the next start does
	}
}

func (s *shortcuts) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.batches {
		b.remove()
	}
	if s.batches = nil; s.expiry != nil {
		s.expiry.Stop()
	}
}

// find returns nil if there is none, or it can't be read.
func (s *shortcuts) find(h chunk.Hash) *chunk.Frame {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, b := range slices.Backward(s.batches) {
		if p, ok := b.places[startOf(h)]; ok {
			return b.read(h, p)
		}
	}
	return nil
}

func (b *batch) read(h chunk.Hash, p place) *chunk.Frame {
	data := make([]byte, p.size)
	if b.file == nil {
		copy(data, b.data[p.offset:])
	} else if _, err := b.file.ReadAt(data, int64(p.offset)); err != nil {
		return nil
	}
	if binary.LittleEndian.Uint64(data) != xxh3.Hash(data[sumSize:]) || chunk.Hash(data[sumSize:]) != h {
		return nil
	}
	return new(chunk.Shortcut(h, chunk.Hash(data[sumSize+hashSize:]), data[shortcutHead:]))
}

// usable returns the shortcuts of some nodes. A receiver that lacks a base after all will ask for it, so this station must still hold that.
func (s *shortcuts) usable(nodes []chunk.Hash, held func(chunk.Hash) bool) map[chunk.Hash]*chunk.Frame {
	found := map[chunk.Hash]*chunk.Frame{}
	for _, h := range nodes {
		if f := s.find(h); f != nil && held(f.Base) {
			found[h] = f
		}
	}
	return found
}
