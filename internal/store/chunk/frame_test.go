package chunk

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/test/corpus"
)

func TestPackChoosesTheCodec(t *testing.T) {
	r := seeded(1)
	leaf := testLeaf(r, 32)
	for name, c := range map[string]struct {
		chunk, like Chunk
		codec       byte
	}{
		"empty":             {New(nil), leaf, codecRaw},
		"noise":             {New(noise(r, 500)), Chunk{}, codecRaw},
		"rows":              {leaf, Chunk{}, codecZstd},
		"records":           {recordLeaf(r, ""), Chunk{}, codecColumns},
		"wordy records":     {recordLeaf(r, strings.Repeat(" and so on", 9)), Chunk{}, codecZstd},
		"very many records": {New(append([]byte{1}, bytes.Repeat(recordLeaf(r, "").Data[1:], 8)...)), Chunk{}, codecRows},
		"like itself":       {leaf, leaf, codecZstd},
		"like another leaf": {testLeaf(r, 32), leaf, codecZstd},
		"edited":            {edited(r, leaf), leaf, codecDelta},
	} {
		f := Pack(c.chunk, c.like)
		got, err := Unpack(f)
		if f.Body[0] != c.codec || (err == nil) == (c.codec == codecDelta) || err == nil && !bytes.Equal(got.Data, c.chunk.Data) {
			t.Errorf("%s: codec %d, want %d; Unpack: %v", name, f.Body[0], c.codec, err)
		}
	}
}

func TestDeltaCostsLittleMoreThanItsEdits(t *testing.T) {
	r := seeded(1)
	for range 200 {
		base := testLeaf(r, 64).Data
		rows, limit := bytes.SplitAfter(base, []byte("\n")), 16
		for range 1 + r.IntN(6) {
			switch i, row := r.IntN(len(rows)-1), testRow(r); r.IntN(3) {
			case 0:
				rows, limit = slices.Insert(rows, i, row), limit+len(row)
			case 1:
				rows, limit = slices.Delete(rows, i, i+1), limit+24
			default:
				rows[i], limit = edited(r, Chunk{Data: rows[i]}).Data, limit+32
			}
		}
		target := bytes.Join(rows, nil)
		delta, ok := appendDelta(nil, base, target, limit)
		if got, err := applyDelta(nil, base, delta); !ok || err != nil || !bytes.Equal(got, target) {
			t.Fatalf("a delta of %d bytes, with a limit of %d: %v", len(delta), limit, err)
		}
	}
}

func TestUnpackRefuses(t *testing.T) {
	leaf := testLeaf(seeded(1), 8)
	body := Pack(leaf, Chunk{}).Body
	_, n := binary.Uvarint(body[1:])
	claim := func(size uint64) []byte { return append(binary.AppendUvarint([]byte{codecZstd}, size), body[1+n:]...) }
	for name, body := range map[string][]byte{
		"nothing": nil, "other data": Raw(New([]byte("other"))).Body, "half": body[:len(body)/2],
		"more than it claims": claim(10), "a huge claim": claim(MaxSize + 1),
	} {
		if _, err := Unpack(Frame{Hash: leaf.Hash, Body: body}); err == nil {
			t.Errorf("Unpack accepted %s", name)
		}
	}
}

func FuzzDelta(f *testing.F) {
	r := seeded(1)
	leaf := testLeaf(r, 4)
	next := edited(r, leaf)
	for i, seed := range [][2][]byte{
		{leaf.Data, next.Data}, {leaf.Data, Pack(next, leaf).Body}, {make([]byte, 40), make([]byte, 200)}, {{}, {}},
	} {
		if _, ok := appendDelta(nil, seed[0], seed[1], math.MaxInt32/2); !ok {
			f.Errorf("the search gives up on seed %d", i)
		}
		corpus.Add(f, seed[0], seed[1])
	}
	f.Fuzz(func(t *testing.T, base, target []byte) {
		applyDelta(nil, base, target)
		delta, ok := appendDelta(nil, base, target, math.MaxInt32/2)
		if s := new(search); !ok && !s.run(base, target, math.MaxInt32/2, nil) && s.budget < 0 {
			return // it repeats itself so much that the search gives up, and it is stored whole
		}
		if got, err := applyDelta(nil, base, delta); err != nil || !bytes.Equal(got, target) {
			t.Fatalf("the delta gives %q, %v", got, err)
		}
	})
}

func FuzzUnpack(f *testing.F) {
	corpus.Add(f, Pack(testLeaf(seeded(1), 4), Chunk{}).Body)
	corpus.Add(f, []byte{codecRaw, 1})
	f.Fuzz(func(t *testing.T, body []byte) {
		data, err := decodeWhole(nil, body)
		if _, unpackErr := Unpack(Frame{Hash: Sum(data), Body: body}); (err == nil) != (unpackErr == nil) {
			t.Fatalf("decoding gives %v, but Unpack %v", err, unpackErr)
		}
		if c, err := Unpack(Pack(New(body), Chunk{})); err != nil || !bytes.Equal(c.Data, body) {
			t.Fatalf("a round trip gives %q, %v", c.Data, err)
		}
	})
}

// Whatever a pack holds, under good checksums or bad, the store reads it without panic, and serves nothing wrong.
func FuzzPack(f *testing.F) {
	var b Batch
	b.Set("name", []byte("value"))
	c := New([]byte("data"))
	corpus.Add(f, byte(kindWhole), slices.Concat(c.Hash[:], Raw(c).Body), []byte("junk"))
	corpus.Add(f, byte(kindDelta), slices.Concat(c.Hash[:], c.Hash[:], []byte{codecDelta, 0}), []byte{})
	corpus.Add(f, byte(kindMeta), append([]byte{1}, b.body...), make([]byte, 30))
	corpus.Add(f, byte(kindSynced), []byte{100, 3}, []byte{})
	f.Fuzz(func(t *testing.T, k byte, payload, junk []byte) {
		disk, rec := vfs.NewMem(), appendRecord(nil, kind(k), payload)
		seal(rec, 0, 0)
		check(t, disk.MkdirAll(testDir, 0o700))
		check(t, replaceFile(disk, testDir+"/00000001-00000000.pack", append(rec, junk...)))
		s, err := tryOpen(disk, crashLimits)
		if err != nil {
			return
		}
		defer s.Close()
		var h Hash
		copy(h[:], payload)
		if got, err := GetOne(t.Context(), s, h); err == nil && Sum(got.Data) != h {
			t.Fatal("a wrong chunk was served")
		}
	})
}
