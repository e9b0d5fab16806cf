package atlas

import (
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
)

// holds is what work under way needs a collection to spare. The zero value is empty.
type holds struct {
	mu    sync.Mutex
	work  map[*time.Time]bool // when each piece began
	roots map[chunk.Hash]int
}

// Work brackets anything that puts chunks before it writes the note that names
// them. Until done is called, a collection spares all that is put from now on.
func (db *DB) Work() (done func()) {
	h, began := &db.holds, new(time.Now())
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.work == nil {
		h.work = map[*time.Time]bool{}
	}
	h.work[began] = true
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.work, began)
	}
}

// BusySince returns when the oldest Work under way began, or else the present.
func (db *DB) BusySince() time.Time {
	h := &db.holds
	h.mu.Lock()
	defer h.mu.Unlock()
	oldest := time.Now()
	for began := range h.work {
		if began.Before(oldest) {
			oldest = *began
		}
	}
	return oldest
}

// Hold keeps settled roots from expiring until release is called. Whoever holds
// a root and then finds that it isn't collected can rely on its trees.
func (db *DB) Hold(roots ...chunk.Hash) (release func()) {
	h := &db.holds
	count := func(by int) {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.roots == nil {
			h.roots = map[chunk.Hash]int{}
		}
		for _, root := range roots {
			if h.roots[root] += by; h.roots[root] == 0 {
				delete(h.roots, root)
			}
		}
	}
	count(1)
	return func() { count(-1) }
}

// holdHead returns the head, held since before it could expire.
func (db *DB) holdHead() (head history.Version, release func()) {
	for {
		head = db.Head()
		if release = db.Hold(head.Bases...); slices.Equal(db.Head().Bases, head.Bases) {
			return head, release
		}
		release()
	}
}

func (h *holds) held() []chunk.Hash {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.roots))
}
