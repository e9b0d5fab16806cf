package chunk

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A shippingSink remembers the frame to send for the last chunk that it stored.
type shippingSink struct {
	*Store
	toSend Frame
}

func (k *shippingSink) PutFrame(f Frame) error {
	k.PutShortcut(f)
	return k.Store.PutFrame(f)
}

func (k *shippingSink) PutShortcut(f Frame) { k.toSend, k.toSend.Body = f, slices.Clone(f.Body) }

// edit adds some bytes to a chunk, as a job would.
func (k *shippingSink) edit(t *testing.T, c Chunk, added []byte) Chunk {
	w, next := NewRewriter(k), New(slices.Concat(c.Data[:1000], added, c.Data[1000:]))
	defer w.Close()
	_, err := w.Put(Draft{Data: next.Data, Like: mustGet(t, k.Store, c)})
	check(t, errors.Join(err, w.Flush()))
	return next
}

func TestShortcut(t *testing.T) {
	ship := func(f Frame, to *Store) (size int, err error) {
		var b Bundle
		b.Add(f)
		sealed := b.Seal()
		return len(sealed), new(Unbundler).Each(sealed, to.PutFrame)
	}
	r := seeded(1)
	source, copy := &shippingSink{Store: mustOpen(t, vfs.NewMem(), roomy)}, mustOpen(t, vfs.NewMem(), roomy)
	empty, c, shortcuts := mustOpen(t, vfs.NewMem(), roomy), New(noise(r, 4000)), 0
	check(t, errors.Join(source.Put(c, Chunk{}), copy.Put(c, Chunk{})))
	for version := range 40 {
		if c = source.edit(t, c, noise(r, 400)); source.toSend.shortcut {
			shortcuts++
			if _, err := ship(source.toSend, empty); !lacksBase(err) {
				t.Fatalf("a store without the base said %v", err)
			}
			wrong := source.toSend
			wrong.Body = slices.Clone(wrong.Body)
			wrong.Body[100]++
			if _, err := ship(wrong, copy); err == nil || copy.Has(c.Hash) {
				t.Fatalf("a wrong shortcut was stored: %v", err)
			}
		}
		if size, err := ship(source.toSend, copy); err != nil || size > 1000 && (source.toSend.Base.IsZero() || source.toSend.shortcut) {
			t.Fatalf("version %d took %d bytes: %v", version, size, err)
		}
		mustGet(t, copy, c)
		here, _ := source.Stored(c.Hash)
		there, _ := copy.Stored(c.Hash)
		if !slices.EqualFunc(here, there, func(a, b Frame) bool { return bytes.Equal(a.Body, b.Body) }) {
			t.Fatalf("version %d has %d frames at its source, and %d others in the copy", version, len(here), len(there))
		}
	}
	if shortcuts == 0 {
		t.Error("no version had a shortcut")
	}
}
