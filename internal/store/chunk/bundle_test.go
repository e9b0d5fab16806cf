package chunk

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/store/rowpack"
	"tidewater/test/corpus"
)

// recordLeaf has the bytes of a real leaf. Each record has one of a hundred names, and a random field.
func recordLeaf(r *rand.Rand, name string) Chunk {
	data := []byte{1}
	for i := range 32 {
		value := []byte{0}
		for code, v := range []string{fmt.Sprintf("%02d%s", r.IntN(100), name), "the same in every row", fmt.Sprintf("%x", noise(r, 16))} {
			value = append(binary.AppendUvarint(append(value, byte(code)), uint64(2*len(v))), v...)
		}
		data = wire.AppendBytes(append(data, 0, 1, byte(i)), value)
	}
	return New(data)
}

func bundled(r *rand.Rand) (frames []Frame) {
	for range 20 {
		leaf := recordLeaf(r, " is a fish's name")
		frames = append(frames, Pack(leaf, Chunk{}), Pack(edited(r, leaf), leaf), Raw(New(noise(r, r.IntN(9)))))
	}
	return append(frames, Pack(testLeaf(r, 4), Chunk{}), Frame{Body: []byte{codecRows, 9}})
}

func TestABundleGivesBackItsFrames(t *testing.T) {
	var b Bundle
	var u Unbundler
	for seed := range 2 {
		want, size := bundled(seeded(uint64(seed))), 0
		for _, f := range want {
			b.Add(f)
			size += len(f.Hash) + len(f.Body)
		}
		sealed := b.Seal()
		if len(sealed) > size*2/3 {
			t.Errorf("frames of %d bytes took %d", size, len(sealed))
		}
		err := u.Each(sealed, func(f Frame) error {
			if f.Hash != want[0].Hash || f.Base != want[0].Base.Stub() || !bytes.Equal(f.Body, want[0].Body) {
				t.Fatalf("got %v, want %v", f, want[0])
			}
			want = want[1:]
			return nil
		})
		if err != nil || len(want) > 0 || b.Seal() != nil {
			t.Fatalf("%d frames are missing: %v", len(want), err)
		}
		if u.Each(sealed[:len(sealed)-1], func(Frame) error { return nil }) == nil {
			t.Fatal("a bundle that was cut short passed")
		}
	}
}

func TestBundle_ChildrensHashesAreSentOnce(t *testing.T) {
	r := seeded(1)
	old := New(noise(r, 3200))
	parent := slices.Clone(old.Data)
	var b Bundle
	for i := range 20 {
		child := New(fmt.Append(nil, i))
		copy(parent[100+150*i:], child.Hash[:])
		b.Add(Raw(child))
	}
	want, got := Pack(New(parent), Chunk{Hash: old.Hash, Data: old.Data, wholeSize: len(old.Data)}), []byte(nil)
	b.Add(want)
	sealed := b.Seal()
	check(t, new(Unbundler).Each(sealed, func(f Frame) error { got = slices.Clone(f.Body); return nil }))
	if !bytes.Equal(got, want.Body) || len(sealed) > 20*hashSize*7/4 {
		t.Errorf("the parent came back otherwise, or the bundle has %d bytes", len(sealed))
	}
}

func FuzzUnbundle(f *testing.F) {
	var b Bundle
	for _, frame := range bundled(seeded(1))[:3] {
		b.Add(frame)
	}
	var u Unbundler
	_ = u.Each(b.Seal(), func(Frame) error { return nil })
	c := u.columns
	corpus.Add(f, u.rows.Steps, u.rows.Text, u.rows.Noise, c.text, c.literals, c.places, c.lengths, c.offsets, make([]byte, 3*hashSize))
	f.Fuzz(func(t *testing.T, steps, text, noise, c0, c1, c2, c3, c4, c5 []byte) {
		columns := deltaColumns{text: c0, literals: c1, places: c2, lengths: c3, offsets: c4, bases: c5, hashes: c5}
		for _, sealed := range [][]byte{rowpack.Streams{Steps: steps, Text: text, Noise: noise}.Compress(columns.compress(nil)), text} {
			_ = new(Unbundler).Each(sealed, func(f Frame) error {
				_, _ = Unpack(f)
				return nil
			})
		}
	})
}

func FuzzBundledDelta(f *testing.F) {
	r := seeded(1)
	base := testLeaf(r, 30)
	for next, i := base, 0; i < 20; i++ {
		next = edited(r, next)
		body := Pack(next, base).Body
		corpus.Add(f, body)
		corpus.Add(f, body[:r.IntN(len(body))])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var b Bundle
		b.Add(Frame{Base: base.Hash, Body: body})
		check(t, new(Unbundler).Each(b.Seal(), func(f Frame) error {
			if !bytes.Equal(f.Body, body) {
				t.Errorf("%x came back as %x", body, f.Body)
			}
			return nil
		}))
	})
}

func TestNoFlippedBitInABundleChangesADelta(t *testing.T) {
	r := seeded(1)
	base := testLeaf(r, 8)
	delta := Pack(edited(r, base), base)
	var b Bundle
	b.Add(delta)
	sealed := b.Seal()
	for bit := range 8 * len(sealed) {
		damaged := slices.Clone(sealed)
		damaged[bit/8] ^= 1 << (bit % 8)
		_ = new(Unbundler).Each(damaged, func(f Frame) error {
			if f.Hash != delta.Hash || f.Base != base.Hash.Stub() || !bytes.Equal(f.Body, delta.Body) {
				t.Fatalf("with bit %d flipped, another frame came out", bit)
			}
			return nil
		})
	}
}
