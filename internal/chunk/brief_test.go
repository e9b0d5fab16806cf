package chunk

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

func TestAHolderIsSentOnlyTheLatestEdits(t *testing.T) {
	r, builder, holder := seeded(1), mustOpen(t, vfs.NewMem(), roomy), mustOpen(t, vfs.NewMem(), roomy)
	c := testLeaf(r, 100)
	check(t, builder.Put(c, Chunk{}))
	check(t, holder.Put(c, Chunk{}))
	wholeSize, joined, flattened := len(Pack(c, Chunk{}).Body), 0, 0
	for range 60 {
		like, at := mustGet(t, builder, c), r.IntN(len(c.Data)-50)
		c = New(slices.Concat(c.Data[:at], noise(r, 100), c.Data[at+50:]))
		stored := Pack(c, like)
		check(t, builder.PutFrame(stored))
		sent := Brief(stored, c, like)
		if len(sent.Body) > 100+2*leastGain {
			t.Fatalf("an edit of 100 bytes was sent as %d", len(sent.Body))
		}
		check(t, holder.PutBrief(sent))
		got := mustGet(t, holder, c)
		if got.deltas > maxDeltas || got.deltaSize > 2*wholeSize {
			t.Fatalf("the holder has %d deltas of %d bytes on a chunk of %d", got.deltas, got.deltaSize, wholeSize)
		} else if got.deltas == 0 {
			flattened++
		} else if got.deltas == 1 && got.base.Hash != sent.Base {
			joined++
		}
	}
	if joined == 0 || flattened == 0 {
		t.Errorf("the holder joined deltas %d times, and wrote the chunk whole %d times", joined, flattened)
	}
}

func TestASmallFrameIsSentAsItIsStored(t *testing.T) {
	like, c := New(noise(seeded(1), 3000)), New(noise(seeded(2), 40))
	if stored := Pack(c, like); !bytes.Equal(Brief(stored, c, like).Body, stored.Body) {
		t.Error("another frame was sent")
	}
}

func TestJoinedDeltasGiveTheSameChunk(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := seeded(rapid.Uint64().Draw(t, "seed"))
		base := noise(r, 2000)
		data, j := base, newJoiner()
		for range rapid.IntRange(1, 6).Draw(t, "deltas") {
			var next []byte
			for range rapid.IntRange(1, 6).Draw(t, "runs") {
				from := rapid.IntRange(0, len(data)-1).Draw(t, "from")
				next = slices.Concat(next, noise(r, r.IntN(3)*20), data[from:rapid.IntRange(from+1, min(len(data), from+1000)).Draw(t, "to")])
			}
			delta, _ := appendDelta(nil, data, next, MaxSize)
			if !j.apply(delta) {
				t.Fatal("a delta was refused")
			}
			data = next
		}
		if got, err := applyDelta(nil, base, j.delta()); err != nil || !bytes.Equal(got, data) {
			t.Fatalf("the joined delta gives another chunk: %v", err)
		}
	})
}

func FuzzJoiner(f *testing.F) {
	r := seeded(1)
	base := testLeaf(r, 8)
	next := edited(r, base)
	first, _ := appendDelta(nil, base.Data, next.Data, MaxSize)
	second, _ := appendDelta(nil, next.Data, edited(r, next).Data, MaxSize)
	f.Add(second)
	f.Fuzz(func(t *testing.T, delta []byte) {
		if j := newJoiner(); j.apply(first) && j.apply(delta) {
			want, err := applyDelta(nil, next.Data, delta)
			if got, _ := applyDelta(nil, base.Data, j.delta()); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("the joined delta differs from the two in turn: %v", err)
			}
		}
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
			if f.Hash != delta.Hash || f.Base != base.Hash || !bytes.Equal(f.Body, delta.Body) {
				t.Fatalf("with bit %d flipped, another frame came out", bit)
			}
			return nil
		})
	}
}
