package chunk

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCacheForgetsButNeverMisleads(t *testing.T) {
	for _, keys := range []int{2000, 20_000} {
		r, c, model := seeded(1), newCache(4096), map[key]entry{}
		all := make([]key, keys)
		for i := range all {
			all[i] = key(noise(r, len(key{})))
		}
		for step := range uint32(30_000) {
			k, e := all[r.IntN(keys)], entry{location: location{r.Uint32N(20), step, 1}, base: all[r.IntN(keys)], damaged: r.IntN(20) == 0}
			if model[k] = e; e.pack == 0 || e.damaged {
				delete(model, k)
			}
			c.set(k, e)
		}
		hits := 0
		for _, k := range all {
			if e, ok := c.get(k); ok && e != model[k] {
				t.Fatalf("the cache has %+v, want %+v", e, model[k])
			} else if ok {
				hits++
			}
		}
		if hits > c.capacity() || hits < min(len(model), c.capacity())*95/100 {
			t.Errorf("a cache of %d remembers %d of %d", c.capacity(), hits, len(model))
		}
	}
}

// A lookup that is overtaken by a change must not leave its outdated answer in the cache.
func TestCacheRefusesOvertakenLookups(t *testing.T) {
	s, c := mustOpen(t, vfs.NewMem(), roomy), New([]byte("cod"))
	check(t, s.Put(c, Chunk{}))
	k, saves := keyOf(c.Hash), s.index.saves.Load()
	old, err := s.index.get(k)
	check(t, err)
	check(t, s.markDamaged(row{k, old}))
	for _, where := range []string{"in memory", "in the table"} {
		if s.index.remember(k, old, saves); s.Has(c.Hash) {
			t.Errorf("a damaged chunk is held again, with the change %s", where)
		}
		if e, err := s.index.refresh(row{k, old}, saves); err != nil || !e.damaged {
			t.Errorf("with the change %s, the entry is %+v, %v", where, e, err)
		}
		_, err := s.saveIndex()
		check(t, err)
	}
}

func TestCacheGrowsWhenKeysComeInOrder(t *testing.T) {
	r, c, keys := seeded(1), newCache(1<<15), make([]key, 10_000)
	for i := range keys {
		keys[i] = key(noise(r, len(key{})))
	}
	slices.SortFunc(keys, key.compare)
	for _, k := range keys {
		c.set(k, entry{location: location{pack: 1}})
	}
	forgotten := slices.DeleteFunc(keys, func(k key) bool { _, ok := c.get(k); return ok })
	if len(forgotten) > 200 {
		t.Errorf("%d of 10,000 keys were forgotten", len(forgotten))
	}
}

func TestBusyStoreStopsAskingTheTable(t *testing.T) {
	disk, r, l := vfs.NewMem(), seeded(1), roomy
	l.cached = 1 << 14
	s, held := mustOpen(t, disk, l), make([]Chunk, 200)
	for i := range held {
		held[i] = New(noise(r, 8))
		check(t, s.Put(held[i], Chunk{}))
	}
	check(t, s.Close())
	s = mustOpen(t, disk, l)
	s.index.asked.Store(coldLookups - 1)
	s.Has(Hash{})
	check(t, s.Put(held[0], Chunk{}))
	asked := s.index.asked.Load()
	for _, c := range held {
		mustGet(t, s, c)
	}
	if more := s.index.asked.Load() - asked; more > 4 {
		t.Errorf("%d reads asked the table", more)
	}
}
