package chunk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The store must behave as two maps through any mix of operations, restarts and rebuilds.
func TestStoreMatchesModel(t *testing.T) {
	for seed := range uint64(3) {
		r, disk := seeded(seed), vfs.NewMem()
		s := mustOpen(t, disk, tiny)
		live, meta := []Chunk{testLeaf(r, 8)}, map[string]string{}
		check(t, s.Put(live[0], Chunk{}))
		for step := range 600 {
			name, old := fmt.Sprint("key", r.IntN(12)), live[r.IntN(len(live))]
			switch n := r.IntN(100); {
			case n < 20:
				live = append(live, testLeaf(r, 1+r.IntN(8)))
				check(t, s.Put(live[len(live)-1], Chunk{}))
			case n < 55:
				live = append(live, edited(r, old))
				check(t, s.Put(live[len(live)-1], mustGet(t, s, old)))
			case n < 65:
				check(t, s.Put(old, Chunk{}))
			case n < 82:
				meta[name] = fmt.Sprint(step)
				check(t, setMeta(s, name, meta[name]))
			case n < 92:
				var b Batch
				b.Delete(name)
				delete(meta, name)
				check(t, s.Apply(&b))
			case n < 95:
				live = append(slices.DeleteFunc(live, func(Chunk) bool { return r.IntN(2) == 0 }), old)
				_, err := s.Collect(t.Context(), 0, keepOnly(live...))
				check(t, err)
			default:
				check(t, s.Close())
				if n < 97 {
					dropIndex(t, disk)
				}
				s = mustOpen(t, disk, tiny)
			}
			if got := allMeta(t, s); !maps.Equal(got, meta) {
				t.Fatalf("seed %d, step %d: metadata is %v, want %v", seed, step, got, meta)
			}
		}
		for _, c := range live {
			mustGet(t, s, c)
		}
		if st := s.Stats(); st.Damaged+st.MetaLost > 0 || s.rebuilds > 0 {
			t.Errorf("seed %d: a healthy store reports %+v and %d rebuilds", seed, st, s.rebuilds)
		}
	}
}

func TestSecondOpenIsRefused(t *testing.T) {
	dir := t.TempDir()
	s, err := Open(dir, Options{})
	check(t, err)
	if _, err := Open(dir, Options{}); !errors.Is(err, ErrLocked) {
		t.Errorf("second Open: %v, want ErrLocked", err)
	}
	check(t, s.Close())
	if _, err := s.Get(context.Background(), []Hash{{1}}); !errors.Is(err, ErrClosed) {
		t.Errorf("Get after Close: %v, want ErrClosed", err)
	}
	s, err = Open(dir, Options{})
	check(t, err)
	check(t, s.Close())
}

func TestRewritesStayFewDeltasFromAWholeChunk(t *testing.T) {
	r := seeded(1)
	replaceRow := func(c Chunk) Chunk {
		rows := bytes.SplitAfter(c.Data, []byte("\n"))
		rows[r.IntN(len(rows)-1)] = testRow(r)
		return New(bytes.Join(rows, nil))
	}
	for name, edit := range map[string]func(Chunk) Chunk{"a field": func(c Chunk) Chunk { return edited(r, c) }, "a row": replaceRow} {
		const rewrites = 100
		s, c, longest, wholes, written := mustOpen(t, vfs.NewMem(), roomy), testLeaf(r, 48), 0, 0, 0
		check(t, s.Put(c, Chunk{}))
		for range rewrites {
			like := mustGet(t, s, c)
			c = edit(like)
			check(t, s.Put(c, like))
			frames, err := s.Stored(c.Hash)
			if check(t, err); len(frames) == 1 {
				wholes++
			}
			longest, written = max(longest, len(frames)), written+len(frames[len(frames)-1].Body)
		}
		f, _, err := s.Frame(c.Hash)
		check(t, err)
		_, err = Unpack(f)
		check(t, err)
		if longest != maxDeltas+1 || wholes == 0 || written/rewrites > len(f.Body)/4 {
			t.Errorf("editing %s: chains of up to %d frames, %d wholes, and %d bytes a rewrite of %d", name, longest, wholes, written/rewrites, len(f.Body))
		}
	}
}

// Damage within a chain costs the versions from there on, and putting that one version repairs them all.
func TestDamageWithinAChain(t *testing.T) {
	for bad := range maxDeltas + 1 {
		r, disk := seeded(1), vfs.NewMem()
		s, versions := mustOpen(t, disk, roomy), []Chunk{testLeaf(r, 16)}
		check(t, s.Put(versions[0], Chunk{}))
		for i := range maxDeltas {
			versions = append(versions, edited(r, versions[i]))
			check(t, s.PutFrame(Pack(versions[i+1], versions[i])))
		}
		check(t, s.Sync())
		e, _ := s.index.get(keyOf(versions[bad].Hash))
		alter(t, disk, s.packs.get(1).path, func(data []byte) { data[e.offset+e.size-1] ^= 3 })
		if _, err := GetOne(t.Context(), s, versions[maxDeltas].Hash); !errors.As(err, new(*MissingError)) {
			t.Fatalf("with version %d damaged, the last gives %v", bad, err)
		}
		for i, c := range versions {
			if s.Has(c.Hash) != (i < bad) {
				t.Errorf("with version %d damaged, Has is %v of version %d", bad, s.Has(c.Hash), i)
			}
		}
		last := versions[maxDeltas]
		if err := s.PutFrame(Pack(edited(r, last), last)); !errors.As(err, new(*MissingError)) {
			t.Errorf("with version %d damaged, a delta on the last gives %v", bad, err)
		}
		check(t, s.Put(versions[bad], Chunk{}))
		mustGet(t, s, versions[maxDeltas])
	}
}

func TestShippedDeltas(t *testing.T) {
	r, s := seeded(1), mustOpen(t, vfs.NewMem(), roomy)
	base := testLeaf(r, 16)
	c := edited(r, base)
	if missing, ok := errors.AsType[*MissingError](s.PutFrame(Pack(c, base))); !ok || missing.Hashes[0] != base.Hash {
		t.Fatalf("a delta without its base: %v", missing)
	}
	check(t, s.Put(c, base)) // whole, as the base is not here
	for range 2 * maxReadChain {
		base, c = c, edited(r, c)
		check(t, s.PutFrame(Pack(c, base)))
		mustGet(t, s, c)
	}

	wrong := Pack(edited(r, c), c)
	wrong.Hash = Hash{1}
	if s.PutFrame(wrong) == nil {
		if _, err := GetOne(t.Context(), s, wrong.Hash); err == nil || s.Has(wrong.Hash) {
			t.Error("a frame with the wrong hash was served")
		}
	}
	mustGet(t, s, c)
}

func TestDeltasNeverFormALoop(t *testing.T) {
	r, disk := seeded(1), vfs.NewMem()
	s, a := mustOpen(t, disk, roomy), testLeaf(r, 16)
	b := edited(r, a)
	check(t, errors.Join(s.Put(a, Chunk{}), s.Put(b, a), s.Sync()))
	like := mustGet(t, s, b)
	alter(t, disk, s.packs.get(1).path, func(data []byte) { data[100] ^= 3 })
	if _, err := GetOne(t.Context(), s, a.Hash); err == nil || s.Has(b.Hash) {
		t.Fatal("the damage went unnoticed")
	}
	if err := s.PutFrame(Pack(a, b)); !errors.As(err, new(*MissingError)) {
		t.Fatalf("a base sent as a delta of its own delta: %v", err)
	}
	check(t, s.Put(a, like))
	mustGet(t, s, b)
}

func TestScanMeta(t *testing.T) {
	s := mustOpen(t, vfs.NewMem(), tiny)
	for _, name := range []string{"b/3", "a", "b/1", "c", "b", "b/\xff", "b/2", "b0"} {
		check(t, setMeta(s, name, ""))
	}
	var got []string
	check(t, s.ScanMeta("b/", func(name string, _ []byte) error {
		var b Batch
		b.Delete(name)
		got = append(got, name)
		return s.Apply(&b)
	}))
	if want := []string{"b/1", "b/2", "b/3", "b/\xff"}; !slices.Equal(got, want) {
		t.Errorf("scanned %q, want %q", got, want)
	}
	for name, want := range map[string]bool{"a": true, "b0": true, "b/1": false, "never": false} {
		if _, ok, err := s.Meta(name); ok != want || err != nil {
			t.Errorf("Meta(%q) = %v, %v", name, ok, err)
		}
	}
}

func TestShortCommandsLeaveFewFiles(t *testing.T) {
	r, disk := seeded(1), vfs.NewMem()
	for i := range 150 {
		s, err := tryOpen(disk, limits{packSize: 1 << 20, backlog: 1000, replay: 500, cacheSize: 1 << 20, pages: 1})
		check(t, err)
		check(t, errors.Join(s.Put(New(noise(r, 100)), Chunk{}), setMeta(s, "head", fmt.Sprint(i)), s.Close()))
	}
	if files := append(filesIn(t, disk, testDir, ""), filesIn(t, disk, testDir+"/index", "")...); len(files) > 20 {
		t.Errorf("the folder has %q", files)
	}
}
