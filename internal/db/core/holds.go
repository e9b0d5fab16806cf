package core

import (
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// holds is what work under way needs a collection to spare. The zero value is empty.
type holds struct {
	mu    sync.Mutex
	work  map[*time.Time]bool // when each piece began, and whether it is a repair
	roots map[chunk.Hash]int
}

// Work brackets anything that puts chunks before it writes the note that names
// them. Until done is called, a collection spares all that is put from now on.
func (db *Core) Work() (done func()) { return db.holds.begin(false) }

// RepairWork is Work that only fetches what a named root or its commits already
// have. It builds on no head and leaves nothing on another peer, so only this
// store's chunks need sparing, and BuildingSince leaves it out.
func (db *Core) RepairWork() (done func()) { return db.holds.begin(true) }

func (h *holds) begin(repair bool) (done func()) {
	began := new(time.Now())
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.work == nil {
		h.work = map[*time.Time]bool{}
	}
	h.work[began] = repair
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.work, began)
	}
}

// BusySince returns when the oldest Work under way began, or else the present.
func (db *Core) BusySince() time.Time { return db.holds.oldest(true) }

// BuildingSince is BusySince without RepairWork.
func (db *Core) BuildingSince() time.Time { return db.holds.oldest(false) }

func (h *holds) oldest(withRepairs bool) time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	oldest := time.Now()
	for began, repair := range h.work {
		if began.Before(oldest) && (withRepairs || !repair) {
			oldest = *began
		}
	}
	return oldest
}

// Hold keeps settled roots from expiring until release is called. Whoever holds
// a root and then finds that it isn't collected can rely on its trees.
func (db *Core) Hold(roots ...chunk.Hash) (release func()) {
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

// HoldHead returns the head, held since before it could expire.
func (db *Core) HoldHead() (head history.Version, release func()) {
	for {
		head = db.Head()
		if release = db.Hold(head.Bases...); slices.Equal(db.Head().Bases, head.Bases) {
			return head, release
		}
		release()
	}
}

// HeldRoots returns the roots that Hold keeps.
func (db *Core) HeldRoots() []chunk.Hash {
	h := &db.holds
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.roots))
}
