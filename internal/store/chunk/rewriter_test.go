package chunk

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// rewrite reads old through a Rewriter, and stores what change makes of it.
func rewrite(t *testing.T, s *Store, old Hash, late bool, change func(Chunk) Chunk) (Chunk, error) {
	t.Helper()
	w, room := NewRewriter(s), NewRoom()
	defer w.Close()
	defer room.Release()
	like, err := w.Read(t.Context(), s, old, room, late)
	if err != nil {
		return Chunk{}, err
	}
	c := change(like)
	hash, err := w.Put(Draft{Data: c.Data, Like: like})
	if err = errors.Join(err, w.Flush()); err == nil && *hash != c.Hash {
		t.Fatalf("a chunk of %d bytes got a wrong hash", len(c.Data))
	}
	return c, err
}

func TestRewriter(t *testing.T) {
	r := seeded(1)
	edit := func(c Chunk) Chunk { return edited(r, c) }
	isDamage := func(err error) bool {
		missing, ok := errors.AsType[*MissingError](err)
		return ok && missing.Damaged
	}
	wrongCopy := func(c Chunk) Frame {
		f := Raw(c)
		f.Body[10]++
		f.Body[len(f.Body)-10]++
		return f
	}

	t.Run("every_size_and_chain", func(t *testing.T) {
		s := mustOpen(t, vfs.NewMem(), tiny)
		for _, size := range []int{1, 5, 1024, 3072, 3073, 70_000, 2 * maxQueuedBytes, 5000} {
			c := New(noise(r, size))
			check(t, s.Put(c, Chunk{}))
			for range 12 {
				next, err := rewrite(t, s, c.Hash, true, func(like Chunk) Chunk {
					if !bytes.Equal(like.Data, c.Data) {
						t.Fatalf("a chunk of %d bytes came back changed", len(c.Data))
					}
					at := r.IntN(len(c.Data) + 1)
					return New(slices.Concat(c.Data[:at], noise(r, 100), c.Data[at:]))
				})
				check(t, err)
				c = mustGet(t, s, next)
			}
		}
	})

	t.Run("hashes_what_it_has_not_made", func(t *testing.T) {
		for _, late := range []bool{false, true} {
			s, c := mustOpen(t, vfs.NewMem(), roomy), testLeaf(r, 40)
			check(t, s.PutFrame(wrongCopy(c)))
			if _, err := rewrite(t, s, c.Hash, late, edit); !isDamage(err) {
				t.Errorf("late %v: building on a wrong copy gives %v, want damage", late, err)
			}
			if s.Has(c.Hash) || s.Stats().ChunksWritten != 1 {
				t.Errorf("late %v: the wrong copy counts as held, or what was made of it is stored", late)
			}
		}
	})

	t.Run("stores_nothing_after_a_failed_check", func(t *testing.T) {
		s, c := mustOpen(t, vfs.NewMem(), roomy), testLeaf(seeded(3), 40)
		check(t, s.PutFrame(wrongCopy(c)))
		fillsTheQueue := func(like Chunk) Chunk { return New(slices.Concat(like.Data, make([]byte, maxQueuedBytes))) }
		if _, err := rewrite(t, s, c.Hash, true, fillsTheQueue); !isDamage(err) || s.Stats().ChunksWritten != 1 {
			t.Errorf("%d chunks are stored, and the error is %v", s.Stats().ChunksWritten, err)
		}
	})

	t.Run("its_own_delta_on_a_wrong_base", func(t *testing.T) {
		s, base := mustOpen(t, vfs.NewMem(), roomy), testLeaf(r, 40)
		check(t, s.Put(base, Chunk{}))
		made, err := rewrite(t, s, base.Hash, true, edit)
		check(t, err)
		check(t, s.append(wrongCopy(base), nil)) // as a repair from a bad source would
		if _, err := rewrite(t, s, made.Hash, true, edit); !isDamage(err) {
			t.Errorf("got %v, want damage", err)
		}
	})

	t.Run("bit_flips_in_the_queue", func(t *testing.T) {
		s, c := mustOpen(t, vfs.NewMem(), roomy), testLeaf(seeded(2), 40)
		w := NewRewriter(s)
		defer w.Close()
		_, err := w.Put(Draft{Data: c.Data})
		if check(t, err); len(w.queue) == 0 {
			t.Skip("this processor hashes each chunk at once")
		}
		w.queue[0].Data[10] ^= 1
		if err := w.Flush(); err == nil || s.Stats().ChunksWritten > 0 {
			t.Errorf("a frame was stored under the hash of other data: %v", err)
		}
	})

	t.Run("knows_its_own_after_a_restart", func(t *testing.T) {
		disk, base := vfs.NewMem(), testLeaf(r, 40)
		s := mustOpen(t, disk, roomy)
		check(t, s.Put(base, Chunk{}))
		made, err := rewrite(t, s, base.Hash, true, edit)
		check(t, errors.Join(err, s.Close()))
		if e, err := mustOpen(t, disk, roomy).index.get(keyOf(made.Hash)); err != nil || e.fingerprint != fingerprintOf(made.Data) {
			t.Errorf("the index has %+v, %v", e, err)
		}
	})

	t.Run("base_collected_meanwhile", func(t *testing.T) {
		s, base := mustOpen(t, vfs.NewMem(), roomy), testLeaf(r, 40)
		check(t, s.Put(base, Chunk{}))
		made, err := rewrite(t, s, base.Hash, false, func(like Chunk) Chunk {
			_, err := s.Collect(t.Context(), 0, keepOnly())
			if check(t, err); s.Has(base.Hash) {
				t.Fatal("the base was not collected")
			}
			return edit(like)
		})
		check(t, err)
		mustGet(t, s, made)
	})
}
