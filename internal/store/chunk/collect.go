package chunk

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
)

// CollectStats says what a Collect did.
type CollectStats struct {
	Kept, Dropped  int64 // chunks
	PacksRewritten int
	BytesFreed     int64
}

// Collect drops the chunks that mark does not keep. It spares those put since
// grace before the call, even if they were held already, and the bases of all
// that stay. Then it rewrites the packs of which a third or more is unused.
//
// mark may use the store, and may call keep from several goroutines; keep
// reports whether it has had that hash before. If mark fails, nothing is dropped.
// Reads and writes go on meanwhile, and a crash at any point loses nothing kept.
func (s *Store) Collect(ctx context.Context, grace time.Duration, mark func(keep func(Hash) (already bool)) error) (CollectStats, error) {
	return s.Sweep(ctx, Sweep{Since: time.Now().Add(-grace), Mark: func(keep, _ func(Hash) bool) error { return mark(keep) }})
}

// A Sweep describes a collection that also bounds a cache.
type Sweep struct {
	Since time.Time // chunks put since then stay
	// Unexpired, if not nil, has chunks that count as having been passed to keep before Mark begins.
	Unexpired *Expiries
	// Spent has chunks that nothing will ask for again. For them, SpentSince takes the place of Since.
	Spent      []Hash
	SpentSince time.Time
	// Mark passes keep the chunks that must stay, and cache those that may.
	// Each of the two reports whether it has had that hash before.
	Mark func(keep, cache func(Hash) (already bool)) error
	// CacheBytes bounds the chunks that only cache had. The last to be put stay.
	CacheBytes int64
	// Tight has a pack rewritten once a seventh of it is unused, and not a third. That writes up to three times as much.
	Tight bool
	// Wary spares what Mark may have missed for a bad sector; see spareUnseen.
	Wary bool
	// MayBeUnseen, if not nil, takes the place of Wary where room must be made: only the chunks that it accepts are spared.
	MayBeUnseen func(Chunk) bool
	// Dropped, if not nil, is called once nothing more will be dropped, before packs are rewritten.
	Dropped func()
	// Pause, if not nil, is called often, and holds up no read or write if it waits. Mark then uses one goroutine.
	Pause func()
}

// Sweep is the general form of Collect.
func (s *Store) Sweep(ctx context.Context, sweep Sweep) (CollectStats, error) {
	c := &collection{store: s, unexpired: cmp.Or(sweep.Unexpired, new(Expiries)), spent: map[key]bool{}, used: map[uint32]int64{}, overlong: map[uint32]bool{}}
	c.cutoff, c.spentCutoff = s.micros(sweep.Since), s.micros(sweep.SpentSince)
	for _, h := range sweep.Spent {
		c.spent[keyOf(h)] = true
	}
	if c.marks.exact, c.pause = map[Hash]bool{}, sweep.Pause; c.pause == nil {
		c.pause = func() {}
	}
	s.maintenance.Lock()
	defer s.maintenance.Unlock()
	defer s.UseBallast()()
	s.gate.RLock()
	c.rebuilds = s.rebuilds
	s.gate.RUnlock()
	s.setPinned(map[key]bool{})
	defer s.setPinned(nil)
	misread := false
	for _, step := range []func(context.Context) error{
		func(context.Context) error { return s.CheckFiles() },
		func(context.Context) error { return s.findHidden() },
		c.list,
		func(context.Context) error {
			s.misread.Clear()
			before := s.ReadErrors()
			defer func() { misread = s.ReadErrors() != before }()
			return s.Steadily(func() error { return sweep.Mark(c.paced(c.marks.keep), c.paced(c.marks.cache)) })
		},
		func(ctx context.Context) error {
			if sweep.MayBeUnseen != nil {
				return c.spareByContent(ctx, misread, sweep.MayBeUnseen)
			} else if !sweep.Wary {
				return nil
			}
			return c.spareUnseen(ctx, misread)
		},
		func(ctx context.Context) error { return c.fillCache(ctx, sweep.CacheBytes) },
		c.markBases,
		c.drop,
		func(context.Context) error {
			if sweep.Dropped != nil {
				sweep.Dropped()
			}
			return nil
		},
		c.countMarked,
		func(ctx context.Context) error { return c.compact(ctx, sweep.Tight) },
	} {
		if err := step(ctx); err != nil {
			return c.stats, err
		}
	}
	return c.stats, nil
}

func (s *Store) setPinned(pinned map[key]bool) {
	s.gate.Lock()
	defer s.gate.Unlock()
	s.pinned = pinned
}

// A collection is one run of Collect.
type collection struct {
	store       *Store
	cutoff      int64        // chunks put before this may be dropped
	spent       map[key]bool // and these, if they were put before spentCutoff
	spentCutoff int64
	unexpired   *Expiries
	start       position // the lists have every chunk before this
	rebuilds    int      // of the index, before this began
	marks       marks
	used        map[uint32]int64 // bytes of the chunks that stay, by pack
	marked      []location       // of those that stay and are marked as damaged, which used leaves out at first
	overlong    map[uint32]bool  // the packs that were written on a larger disk
	lastSpared  uint32           // the packs up to this are spared whole, and not rewritten
	stats       CollectStats
	pause       func()
}

// isYoung reports whether a chunk stays because of when it was put.
func (c *collection) isYoung(k key, putAt int64) bool {
	return putAt >= c.cutoff && (putAt >= c.spentCutoff || !c.spent[k])
}

func (c *collection) paced(mark func(Hash) bool) func(Hash) bool {
	return func(h Hash) bool {
		c.pause()
		return mark(h)
	}
}

// saveIndex makes a checkpoint, and returns a position that it covers.
func (s *Store) saveIndex() (at position, err error) {
	err = s.shared(func() error {
		s.saving.Lock()
		defer s.saving.Unlock()
		s.out.mu.Lock()
		at = s.out.end()
		s.out.mu.Unlock()
		return s.checkpoint()
	})
	return at, err
}

// eachPage calls f with the lists' rows in key order, outside the gate.
func (c *collection) eachPage(ctx context.Context, f func([]row) error) (err error) {
	for rows := []row(nil); err == nil; err = f(rows) {
		c.pause()
		if rows, err = c.store.pageAfter(ctx, rows); err != nil || len(rows) == 0 {
			break
		}
	}
	return err
}

func (s *Store) pageAfter(ctx context.Context, last []row) (rows []row, err error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	err = s.shared(func() (err error) {
		rows, err = s.index.lists.page(last)
		return err
	})
	return rows, err
}

func (c *collection) list(ctx context.Context) (err error) {
	if c.start, err = c.store.saveIndex(); err != nil {
		return err
	}
	return c.eachPage(ctx, func(rows []row) error {
		for _, r := range rows {
			c.marks.add(r.key, c.isYoung(r.key, r.putAt), c.unexpired.of(r.key) > 0)
		}
		return nil
	})
}

// fillCache spares the newest of the cached chunks, up to room bytes.
func (c *collection) fillCache(ctx context.Context, room int64) error {
	type candidate struct {
		putAt int64
		size  uint32
		mark  uint32
	}
	if !slices.Contains(c.marks.cached, true) {
		return nil
	}
	var cached []candidate
	err := c.eachPage(ctx, func(rows []row) error {
		for _, r := range rows {
			if i, ok := c.marks.onlyCached(r.key); ok {
				cached = append(cached, candidate{r.putAt, r.size, uint32(i)})
			}
		}
		return nil
	})
	slices.SortFunc(cached, func(a, b candidate) int { return cmp.Compare(b.putAt, a.putAt) })
	for _, next := range cached {
		if room -= int64(next.size); room < 0 {
			break
		}
		c.marks.needed[next.mark] = true
	}
	return err
}

func (c *collection) markBases(ctx context.Context) error {
	c.marks.bases = make([]uint32, len(c.marks.prefixes))
	return c.eachPage(ctx, func(rows []row) error {
		for _, r := range rows {
			if r.isDelta() {
				c.marks.link(r.key, r.base)
			}
		}
		return nil
	})
}

func (c *collection) drop(ctx context.Context) error {
	s := c.store
	saves := s.index.saves.Load() // as of before each page is read
	return c.eachPage(ctx, func(rows []row) error {
		defer func() { saves = s.index.saves.Load() }()
		var doomed []row
		for _, r := range rows {
			if !c.marks.needs(r.key) || !s.packs.has(r.location) {
				doomed = append(doomed, r)
			} else {
				c.count(r.entry)
			}
		}
		if len(doomed) == 0 {
			return nil
		}
		err := s.exclusive(func() error {
			for ; len(doomed) > 0; doomed = doomed[1:] {
				if err := c.dropUnlessRenewed(doomed[0], saves); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		return s.shared(s.checkpointIfDue)
	})
}

// dropUnlessRenewed runs alone, so a Put either came first and saves the chunk,
// or comes later and finds it gone.
func (c *collection) dropUnlessRenewed(r row, saves uint64) error {
	s, k := c.store, r.key
	e, err := s.index.refresh(r, saves)
	if err != nil {
		return err
	}
	if s.packs.has(e.location) && (c.isYoung(k, e.putAt) || s.pinned[k] || c.marks.needs(k)) {
		c.marks.need(k)
		c.count(e)
		return nil
	}
	s.index.set(k, entry{})
	s.mustSave.Store(true)
	c.stats.Dropped++
	return nil
}

func (c *collection) count(e entry) {
	if c.stats.Kept++; e.damaged {
		c.marked = append(c.marked, e.location)
	} else {
		c.use(e.location)
	}
}

func (c *collection) use(at location) {
	c.used[at.pack] += int64(at.size)
	if fit := c.store.out.packSize; fit < c.store.limits.packSize && int64(at.offset) > 2*fit {
		c.overlong[at.pack] = true
	}
}

// countMarked adds the marked chunks that a rewrite would move: those whose records are intact.
func (c *collection) countMarked(ctx context.Context) error {
	s, buf := c.store, borrow()
	defer buf.release()
	for _, at := range c.marked {
		if c.pause(); ctx.Err() != nil {
			return context.Cause(ctx)
		}
		p, rec := s.packs.get(at.pack), buf.sized(int(at.size))
		if p != nil && s.out.read(p, rec, int64(at.offset)) == nil && intact(rec, p.salt, int64(at.offset)) {
			c.use(at)
		}
	}
	return nil
}

// dropped reports whether this collection has dropped the frame at a location.
// If its chunk has been put again since, that is at another. The caller holds the gate.
func (c *collection) dropped(k key, at location) bool {
	if c.store.rebuilds != c.rebuilds {
		return false // a rebuild of the index brings dropped chunks back
	}
	return (at.pack < c.start.pack || int64(at.offset) < c.start.offset) && !c.marks.needs(k)
}

// compact rewrites the sparse packs, emptiest first: that needs the least room.
// While there is room it also splits the overlong ones, which a full disk could not rewrite.
func (c *collection) compact(ctx context.Context, tight bool) error {
	s, parts := c.store, int64(3)
	if tight {
		parts = 7
	}
	isDense := func(p *pack) bool {
		size := p.size.Load()
		if p.id == c.start.pack {
			size = c.start.offset
		}
		return p.id > c.start.pack || parts*c.used[p.id] >= (parts-1)*size
	}
	sparse := slices.DeleteFunc(s.packs.all(), isDense)
	overlong := slices.DeleteFunc(s.packs.all(), func(p *pack) bool { return !isDense(p) || !c.overlong[p.id] })
	isSpared := func(p *pack) bool { return p.id <= c.lastSpared }
	sparse, overlong = slices.DeleteFunc(sparse, isSpared), slices.DeleteFunc(overlong, isSpared)
	slices.SortStableFunc(sparse, func(a, b *pack) int { return cmp.Compare(c.used[a.id], c.used[b.id]) })
	for i, p := range slices.Concat(sparse, overlong) {
		// A rewrite that ran out of room would free nothing, and leave none for the next collection to begin.
		// The added quarter is for the index and the pack's metadata.
		need := func(moved int64) int64 { left := c.used[p.id] - moved; return left + left/4 }
		if fits := func(moved int64) bool { return need(moved) <= s.Free() }; !fits(0) && i >= len(sparse) {
			continue
		} else if !fits(0) {
			moved, err := c.shorten(ctx, p, fits)
			if err != nil {
				return err
			} else if !fits(moved) {
				return fmt.Errorf("%w: rewriting %s needs %d KiB, and %d KiB are left; free some space and try again",
					ErrDiskFull, p.path, need(moved)>>10, s.Free()>>10)
			}
		}
		moved, err := s.rewritePack(ctx, p, c.dropped, c.pause)
		if err != nil {
			return err
		} else if s.packs.get(p.id) == nil {
			c.stats.PacksRewritten++
			c.stats.BytesFreed += p.size.Load() - moved
		}
	}
	return nil
}
