package chunk

import (
	"strings"
	"sync"
)

// maxChanged bounds the names that a watch remembers. Beyond it, reading them all again costs little more.
const maxChanged = 1 << 14

// A watch notes which names under a prefix have changed.
type watch struct {
	mu      sync.Mutex
	prefix  string
	calls   uint64
	changed map[string]bool // nil if it is not known which
}

// ChangedMeta returns the keys under a prefix that were set or deleted since the last call, so that its caller can keep
// a summary of them. If known is false any may have been, as at the first call. A store serves one such caller, whom
// since tells apart: that is the token of its last call, or 0.
func (s *Store) ChangedMeta(prefix string, since uint64) (keys map[string]bool, known bool, token uint64) {
	w := &s.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	keys, known = w.changed, w.changed != nil && w.prefix == prefix && w.calls == since
	w.prefix, w.changed, w.calls = prefix, map[string]bool{}, w.calls+1
	return keys, known, w.calls
}

// noting calls apply, which makes the changes visible. Whoever has seen one of them then finds it noted.
func (w *watch) noting(changes []change, apply func([]change)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	apply(changes)
	for _, c := range changes {
		if w.changed != nil && strings.HasPrefix(c.name, w.prefix) {
			w.changed[c.name] = true
		}
	}
	if len(w.changed) > maxChanged {
		w.changed = nil
	}
}

func (w *watch) loseTrack() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.changed = nil
}
