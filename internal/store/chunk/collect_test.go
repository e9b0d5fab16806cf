package chunk

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCollectKeepsWhatItMust(t *testing.T) {
	r, s := seeded(1), mustOpen(t, vfs.NewMem(), tiny)
	put := func(like Chunk) Chunk {
		c := New(noise(r, 1000))
		if like.Data != nil {
			c = edited(r, like)
		}
		check(t, s.Put(c, like))
		return c
	}
	base := put(Chunk{})
	kept := put(put(base)) // a chain of three, as like did not come from the store
	garbage, putAgain, lateBase := put(put(Chunk{})), put(put(Chunk{})), put(Chunk{})
	for range 20 {
		put(Chunk{})
	}
	packBytes := func() (n int) {
		for _, path := range filesIn(t, s.disk, testDir, ".pack") {
			n += len(readAll(t, s.disk, path))
		}
		return n
	}
	check(t, s.Sync())
	before := packBytes()

	if st, err := s.Collect(t.Context(), time.Hour, keepOnly()); err != nil || st.Dropped > 0 {
		t.Fatalf("within the grace: %+v, %v", st, err)
	}
	failed := errors.New("the tree could not be walked")
	if st, err := s.Collect(t.Context(), 0, func(func(Hash) bool) error { return failed }); err != failed || st.Dropped > 0 {
		t.Fatalf("after a failed mark: %+v, %v", st, err)
	}
	var late Chunk
	st, err := s.Collect(t.Context(), 0, func(keep func(Hash) bool) error {
		for _, h := range []Hash{kept.Hash, {1}} {
			if keep(h) || !keep(h) {
				t.Errorf("keep is wrong about having had %s", h.Short())
			}
		}
		late = put(lateBase)
		return s.Put(putAgain, Chunk{})
	})
	check(t, err)
	for _, c := range []Chunk{kept, putAgain, late} {
		mustGet(t, s, c)
	}
	if st.Dropped != 22 || s.Has(garbage.Hash) || packBytes() > before/3 {
		t.Errorf("%+v, and %d of %d bytes are left", st, packBytes(), before)
	}
}

func TestRenewedGraceSurvivesACrash(t *testing.T) {
	disk, renewed, stale := newFaultFS(func(_, _ string) error { return nil }), New([]byte("renewed")), New([]byte("stale"))
	s := mustOpen(t, disk, roomy)
	check(t, errors.Join(s.Put(renewed, Chunk{}), s.Put(stale, Chunk{})))
	for _, c := range []Chunk{renewed, stale} {
		e, _ := s.index.get(keyOf(c.Hash))
		e.putAt -= 2 * time.Hour.Microseconds()
		s.index.set(keyOf(c.Hash), e)
	}
	check(t, s.Close())
	s = mustOpen(t, disk, roomy)
	check(t, errors.Join(s.Put(renewed, Chunk{}), s.Sync()))
	s = mustOpen(t, disk.crash(0, 0), roomy)
	_, err := s.Collect(t.Context(), time.Hour, keepOnly())
	if err != nil || !s.Has(renewed.Hash) || s.Has(stale.Hash) {
		t.Errorf("renewed is held: %v; stale is held: %v; %v", s.Has(renewed.Hash), s.Has(stale.Hash), err)
	}
}

func TestMarksTellSharedPrefixesApart(t *testing.T) {
	a, b := Hash{1, 10: 1}, Hash{1, 10: 2}
	m := marks{exact: map[Hash]bool{}}
	m.add(keyOf(a), false, false)
	m.add(keyOf(b), false, false)
	if m.keep(a) || m.keep(b) || !m.keep(b) || !m.needs(keyOf(a)) {
		t.Error("two chunks with one prefix were confused")
	}
}

// Writers rewrite their own chunk, often back to an earlier one, while Collect keeps only the latest.
func TestCollectBesideReadsAndWrites(t *testing.T) {
	disk := vfs.NewMem()
	s := mustOpen(t, disk, limits{packSize: 16 << 10, backlog: 400, cacheSize: 1 << 20, pages: 1})
	var publishing sync.RWMutex // makes a Put and its head one step, as a grace would
	var heads [4]Chunk
	var collections atomic.Int64
	var writers sync.WaitGroup
	for w := range heads {
		r := seeded(uint64(w))
		heads[w] = New(noise(r, 600))
		check(t, s.Put(heads[w], Chunk{}))
		writers.Go(func() {
			past := []Chunk{heads[w]}
			for !t.Failed() && (len(past) < 150 || collections.Load() < 5) {
				publishing.RLock()
				old, err := GetOne(t.Context(), s, heads[w].Hash)
				next := past[r.IntN(len(past))]
				if err == nil && r.IntN(3) > 0 {
					next = edited(r, old)
				}
				err = errors.Join(err, s.Put(next, old), setMeta(s, fmt.Sprint(w), next.Hash.String()))
				heads[w], past = next, append(past, next)
				publishing.RUnlock()
				if err = errors.Join(err, s.Sync()); err != nil {
					t.Error(err)
				}
			}
		})
	}
	var done atomic.Bool
	go func() { writers.Wait(); done.Store(true) }()
	for !done.Load() {
		if _, err := s.Collect(t.Context(), 0, func(keep func(Hash) bool) error {
			publishing.Lock()
			defer publishing.Unlock()
			return keepOnly(heads[:]...)(keep)
		}); err != nil {
			t.Error(err)
		}
		collections.Add(1)
	}
	check(t, s.Close())
	dropIndex(t, disk)
	s = mustOpen(t, disk, roomy)
	for w, c := range heads {
		if mustGet(t, s, c); allMeta(t, s)[fmt.Sprint(w)] != c.Hash.String() {
			t.Errorf("writer %d's head was lost", w)
		}
	}
}

// A delta that is put during a Collect saves its whole chain, however lately that was checked.
func TestDeltaDuringCollectSavesItsChain(t *testing.T) {
	r, s := seeded(1), mustOpen(t, vfs.NewMem(), roomy)
	c := testLeaf(r, 16)
	check(t, s.Put(c, Chunk{}))
	extend := func() error {
		base := c
		c = edited(r, base)
		return s.PutFrame(Pack(c, base))
	}
	check(t, errors.Join(extend(), extend()))
	_, err := s.Collect(t.Context(), 0, func(func(Hash) bool) error { return extend() })
	check(t, err)
	mustGet(t, s, c)
	_, err = s.Collect(t.Context(), 0, keepOnly())
	if check(t, err); !errors.As(extend(), new(*MissingError)) {
		t.Error("a delta was accepted on a chain that has been collected")
	}
}

func TestSweepKeepsTheNewestOfTheCacheThatFit(t *testing.T) {
	s, err := Open(t.TempDir(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	const size = 1000
	var chunks []Chunk
	for i := range 10 {
		c := New(bytes.Repeat([]byte{byte(i)}, size))
		if err := s.PutFrame(Raw(c)); err != nil {
			t.Fatal(err)
		}
		chunks = append(chunks, c)
		time.Sleep(time.Millisecond) // so that their times differ
	}
	if held, err := s.Renew(chunks[1].Hash); !held || err != nil {
		t.Fatal(held, err)
	}
	time.Sleep(time.Millisecond)
	_, err = s.Sweep(t.Context(), Sweep{Since: time.Now(), CacheBytes: 3.5 * size, Mark: func(keep, cache func(Hash) bool) error {
		keep(chunks[0].Hash)
		for _, c := range chunks[:9] {
			cache(c.Hash)
		}
		return nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	for i, c := range chunks {
		if _, err := GetOne(t.Context(), s, c.Hash); (err == nil) != (i == 0 || i == 1 || i == 7 || i == 8) {
			t.Errorf("chunk %d: %v", i, err)
		}
	}
}

func TestOnlyATightSweepRewritesAPackOfWhichAFifthIsUnused(t *testing.T) {
	for _, tight := range []bool{false, true} {
		s, err := Open(t.TempDir(), Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		var hashes []Hash
		for i := range 10 {
			c := New(bytes.Repeat([]byte{byte(i)}, 10_000))
			if err := s.PutFrame(Raw(c)); err != nil {
				t.Fatal(err)
			}
			hashes = append(hashes, c.Hash)
		}
		var unexpired Expiries
		for i, h := range hashes {
			unexpired.Set(h, int64(1+i))
		}
		unexpired.Forget(3)
		keepNothing := func(_, _ func(Hash) bool) error { return nil }
		stats, err := s.Sweep(t.Context(), Sweep{Since: time.Now().Add(time.Hour), Unexpired: &unexpired, Mark: keepNothing, Tight: tight})
		if err != nil || stats.Kept != 8 || s.Has(hashes[1]) || !s.Has(hashes[2]) || (stats.PacksRewritten > 0) != tight {
			t.Errorf("tight is %v: %+v, %v", tight, stats, err)
		}
	}
}

// A copied segment is mostly deltas, and their bases may be in no segment that the station has to keep.
func TestBasesThatAreOnlyCachedStayForDeltasThatAreUnexpiredOrStillComing(t *testing.T) {
	r, source, s := seeded(1), mustOpen(t, vfs.NewMem(), tiny), mustOpen(t, vfs.NewMem(), tiny)
	var bases, deltas []Chunk
	for range 3 {
		base := New(noise(r, 1000))
		delta := edited(r, base)
		check(t, errors.Join(s.Put(base, Chunk{}), source.Put(base, Chunk{}), source.Put(delta, base)))
		bases, deltas = append(bases, base), append(deltas, delta)
	}
	copyDelta := func(i int) error {
		frames, err := source.Stored(deltas[i].Hash)
		if check(t, err); len(frames) != 2 {
			t.Fatal("it is no delta")
		}
		return s.PutFrame(frames[1])
	}
	check(t, copyDelta(0))
	var times Expiries
	times.Set(deltas[0].Hash, 1)
	_, err := s.Sweep(t.Context(), Sweep{Since: time.Now().Add(time.Hour), Unexpired: &times, Mark: func(_, cache func(Hash) bool) error {
		for _, base := range bases {
			cache(base.Hash)
		}
		return copyDelta(1)
	}})
	check(t, err)
	mustGet(t, s, deltas[0])
	mustGet(t, s, deltas[1])
	if _, missing := errors.AsType[*MissingError](copyDelta(2)); !missing {
		t.Error("a delta was taken although its base has been dropped")
	}
}
