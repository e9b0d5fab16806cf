package history

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/test/corpus"
)

var ctx = context.Background()

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type signer struct{ key ed25519.PrivateKey }

func (s signer) PublicKey() [32]byte { return [32]byte(s.key[32:]) }
func (s signer) Credential() []byte  { return []byte("member") }

func (s signer) Sign(msg []byte) []byte {
	return ed25519.Sign(s.key, append([]byte("tidewater message\x00"), msg...))
}

var (
	author      = signer{ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	emptyRoot   = NewRoot(16, chunk.Hash{}, chunk.Hash{})
	sampleEdits = []record.Edit{
		must(new(record.Parser).Doc([]byte(`{"occurrenceID":"a","eventDate":"2020","x":1}`))),
		{Op: record.Delete, ID: []byte("a")},
	}
)

// sampleRun has a put, a commit of nothing, and a delete by a clock that has gone back.
func sampleRun() (*Run, chunk.Chunk, []chunk.Hash) {
	r := &Run{
		Author: author.PublicKey(), First: 1, Parent: Settled(emptyRoot.Hash), Blocks: []chunk.Hash{{1}},
		Commits: []Commit{{Time: 1_700_000_000_000, Message: "first", Edits: 1}, {Time: 1_700_000_000_001}, {Time: -5, Edits: 1}},
	}
	var hashes []chunk.Hash
	for i, edits := range [][]record.Edit{sampleEdits[:1], nil, sampleEdits[1:]} {
		var d EditDigest
		for _, e := range edits {
			d.Add(e)
		}
		r.Tip = r.CommitHash(r.Writer(), i, r.Tip, d.Sum())
		hashes = append(hashes, r.Tip)
	}
	return r, r.Sign(author), hashes
}

func replay(r *Run, edits []record.Edit) ([]chunk.Hash, error) {
	p := NewReplay(r)
	for _, e := range edits {
		if _, err := p.Next(e); err != nil {
			return nil, err
		}
	}
	return p.Finish()
}

// The expected hashes were computed apart from this package, from docs/format.md.
func TestGoldenHashes(t *testing.T) {
	r, c, hashes := sampleRun()
	var store chunk.Memory
	_ = store.Put(emptyRoot.Chunk(), chunk.Chunk{})
	first := Tip{Writer: r.Writer(), Seq: 1, Hash: hashes[0]}
	both := r.Parent.With(first, Tip{Writer: record.Writer{0xff}, Seq: 300, Hash: chunk.Hash{2}})
	for name, pair := range map[string][2]string{
		"empty root":   {emptyRoot.Hash.String(), "102a70242a5134044a6cc2acb26761d74749c249913ea39b47a871206566006f"},
		"writer":       {r.Writer().String(), "00001b108f1d4b880d5b4247"},
		"first commit": {hashes[0].String(), "123525832f4435e5f4d03cb05ff4551fc067317c40424e1f2ac2bf05cba05362"},
		"last commit":  {hashes[2].String(), "9873675fb5aec861ff5fa0a8dc8efa5bd5b1e149ca6f30524016a9358025af3b"},
		"run":          {chunk.Sum(c.Data[:len(c.Data)-ed25519.SignatureSize]).String(), "4bc6bfe70ca9025d794bdef5f6798d82e5ed66f7358e53079023134f18478dd4"},
		"version":      {both.Digest().String(), "329801b1d4cbabe5af129f82052e59e7d850ad25143fe5be96205adb8962b9d0"},
		"union":        {must(Name(ctx, &store, both, []Part{{Info: NewInfo(c.Hash, r, hashes), From: 1, To: 1}})).String(), "b4b31cfb96fd7a7c521b37ad6c0026773d0a93e278a096353a447401825d4027"},
		"log":          {must(emptyRoot.AdvanceLog(ctx, &store, &store, []Tip{first})).String(), "b90f77483d1fd5d8fae4be4075bc3b3140a8b9fc6fe2082b4d75152b4f4ca556"},
	} {
		if pair[0] != pair[1] {
			t.Errorf("the %s is %s, want %s", name, pair[0], pair[1])
		}
	}
}

func TestNoByteOfARunCanBeChanged(t *testing.T) {
	_, c, _ := sampleRun()
	must(DecodeRun(c))
	for i := range c.Data {
		forged := bytes.Clone(c.Data)
		forged[i] ^= 1 << (i % 8)
		if _, err := DecodeRun(chunk.New(forged)); err == nil {
			t.Errorf("a change of byte %d went unnoticed", i)
		}
	}
}

func TestReplayTakesOnlyTheSignedEdits(t *testing.T) {
	r, _, hashes := sampleRun()
	if got := must(replay(r, sampleEdits)); !slices.Equal(got, hashes) {
		t.Errorf("replay gave %v, want %v", got, hashes)
	}
	a, b := sampleEdits[0], sampleEdits[1]
	for i, edits := range [][]record.Edit{nil, {a}, {b, a}, {a, a}, {a, b, b}} {
		if _, err := replay(r, edits); err == nil {
			t.Errorf("forgery %d was accepted", i)
		}
	}
}

// stretch describes a run whose commit n has the hash {n, fork}.
func stretch(w byte, first, last uint64, fork byte, parent Version) Info {
	info := Info{Hash: chunk.Hash{w, byte(first), byte(last), fork}, Writer: record.Writer{w}, First: first, Last: first - 1, Prev: chunk.Hash{byte(first - 1)}, Parent: parent}
	for n := first; n <= last; n++ {
		info.Append(Commit{}, chunk.Hash{byte(n), fork})
	}
	return info
}

func tip(w byte, seq uint64) Tip { return Tip{record.Writer{w}, seq, chunk.Hash{byte(seq)}} }

func TestCoverFollowsOneChainThroughOverlappingRuns(t *testing.T) {
	runs := []Info{stretch(1, 3, 9, 7, Version{}), stretch(1, 1, 4, 0, Version{}), stretch(1, 3, 6, 0, Version{}), stretch(1, 8, 9, 0, Version{})}
	parts, ok := Cover(runs, 1, tip(1, 5))
	if !ok || len(parts) != 2 || parts[0].From != 2 || parts[0].To != 2 || parts[1].Hash != runs[2].Hash || parts[1].To != 5 {
		t.Errorf("the cover is %+v", parts)
	}
	if _, ok := Cover(runs, 1, tip(1, 9)); ok {
		t.Error("a gap was bridged by another chain")
	}
	if parts := Tail(runs, 1, tip(1, 9)); len(parts) != 1 || parts[0].From != 8 {
		t.Errorf("the tail is %+v", parts)
	}
}

func TestOrderPutsParentsFirstAndHoldsBackOrphans(t *testing.T) {
	var store chunk.Memory
	later := NewRoot(16, chunk.Hash{}, must(emptyRoot.AdvanceLog(ctx, &store, &store, []Tip{tip(2, 1)})))
	_, _ = store.Put(emptyRoot.Chunk(), chunk.Chunk{}), store.Put(later.Chunk(), chunk.Chunk{})
	empty := Settled(emptyRoot.Hash)
	var parts []Part
	for _, info := range []Info{
		stretch(5, 1, 1, 0, empty.With(tip(4, 1))),
		stretch(4, 1, 1, 0, empty.With(tip(9, 1))),
		stretch(3, 1, 1, 0, Settled(later.Hash)),
		stretch(2, 1, 1, 0, empty.With(tip(1, 2))),
		stretch(1, 1, 3, 0, empty),
	} {
		parts = append(parts, info.Whole())
	}
	ready, waiting, err := Order(ctx, &store, emptyRoot, parts)
	var order []byte
	for _, p := range ready {
		order = append(order, p.Writer[0])
	}
	if err != nil || !bytes.Equal(order, []byte{1, 2, 3}) || len(waiting) != 2 {
		t.Errorf("the order is %v, with %d waiting: %v", order, len(waiting), err)
	}
}

// BenchmarkName names concurrent commits over the log of a large fleet.
func BenchmarkName(b *testing.B) {
	var store chunk.Memory
	writers := make([]Tip, 100_000)
	for i := range writers {
		h := chunk.Sum(fmt.Append(nil, i))
		writers[i] = Tip{record.Writer(h[:]), 1, h}
	}
	base := NewRoot(16, chunk.Hash{}, must(emptyRoot.AdvanceLog(ctx, &store, &store, writers)))
	_ = store.Put(base.Chunk(), chunk.Chunk{})
	for _, n := range []int{1, 2, 10, 100} {
		v, parts := Settled(base.Hash), []Part(nil)
		for _, t := range writers[:n] {
			t.Seq++
			v, parts = v.With(t), append(parts, Part{Info: Info{Writer: t.Writer, Parent: Settled(base.Hash)}, From: t.Seq, To: t.Seq})
		}
		b.Run(fmt.Sprint(n, " tips"), func(b *testing.B) {
			for b.Loop() {
				must(Name(ctx, &store, v, parts))
			}
		})
	}
}

func FuzzRun(f *testing.F) {
	_, c, _ := sampleRun()
	corpus.Add(f, c.Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := ParseRun(chunk.New(data))
		if err != nil {
			return
		}
		if again := append(r.appendUnsigned(nil), r.Signature...); !bytes.Equal(again, data) {
			t.Fatalf("%x is written back as %x", data, again)
		}
		if hashes, err := replay(r, sampleEdits); err == nil && !NewInfo(chunk.Hash{}, r, hashes).WellFormed() {
			t.Fatalf("%x is a run with a malformed description", data)
		}
	})
}

func FuzzRoot(f *testing.F) {
	corpus.Add(f, emptyRoot.Chunk().Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := DecodeRoot(chunk.New(data)); err == nil && !r.Valid() {
			t.Fatalf("%x is written back as %x", data, r.Chunk().Data)
		}
	})
}

func FuzzLogEntry(f *testing.F) {
	corpus.Add(f, make([]byte, 12), tip(1, 300).logValue())
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if got, err := decodeTip(key, value); err == nil && value != nil && !bytes.Equal(got.logValue(), value) {
			t.Fatalf("%x is written back as %x", value, got.logValue())
		}
	})
}

func FuzzInfo(f *testing.F) {
	corpus.Add(f, Marshal(stretch(1, 3, 6, 0, Settled(emptyRoot.Hash))), uint64(5))
	f.Fuzz(func(t *testing.T, data []byte, seq uint64) {
		var info Info
		if Unmarshal(data, &info) != nil || !info.WellFormed() {
			return
		}
		info.MayHold([]byte{1})
		for _, p := range Tail([]Info{info}, 0, Tip{info.Writer, seq, chunk.Hash{byte(seq)}}) {
			if p.From < info.First || p.From > p.To || p.To > info.Last {
				t.Fatalf("%d to %d is not a part of %+v", p.From, p.To, info)
			}
		}
	})
}
