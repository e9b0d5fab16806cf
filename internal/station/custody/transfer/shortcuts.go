package transfer

import (
	"slices"
	"sync"
	"time"

	"tidewater/internal/station/custody/check"
	"tidewater/internal/store/chunk"
)

const (
	// maxShortcutBytes is about a station's part of the large epochs that may wait for their copies.
	maxShortcutBytes = 32 << 20
	// shortcutOverhead is what keeping one adds to its body.
	shortcutOverhead = 256
	// They are dropped a batch at a time, oldest first.
	shortcutBatches = 8
)

// shortcuts keeps those of the whole frames that this station's jobs have written lately (see [chunk.ShortcutSink]).
// They only save bytes: without one, the whole frame is sent. The zero value has none.
type shortcuts struct {
	mu      sync.Mutex
	batches []map[chunk.Hash]*chunk.Frame // oldest first
	bytes   int                           // of the newest
	expiry  *time.Timer
}

// KeepShortcut has f sent in place of the stored frame, to custodians that hold the version before. It copies f.
func (cp *Copier) KeepShortcut(f chunk.Frame) { cp.shortcuts.add(f) }

func (s *shortcuts) add(f chunk.Frame) {
	f.Body = slices.Clone(f.Body)
	s.mu.Lock()
	defer s.mu.Unlock()
	size := len(f.Body) + shortcutOverhead
	if size > maxShortcutBytes/shortcutBatches {
		return
	}
	if s.bytes += size; len(s.batches) == 0 || s.bytes > maxShortcutBytes/shortcutBatches {
		s.batches = slices.Delete(s.batches, 0, max(len(s.batches)+1-shortcutBatches, 0))
		s.batches, s.bytes = append(s.batches, map[chunk.Hash]*chunk.Frame{}), size
	}
	s.batches[len(s.batches)-1][f.Hash] = &f
	if s.expiry == nil {
		s.expiry = time.AfterFunc(check.ListLife, s.clear)
	}
	s.expiry.Reset(check.ListLife)
}

func (s *shortcuts) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.batches = nil
}

// find returns nil if there is none.
func (s *shortcuts) find(h chunk.Hash) *chunk.Frame {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, batch := range slices.Backward(s.batches) {
		if f := batch[h]; f != nil {
			return f
		}
	}
	return nil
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
