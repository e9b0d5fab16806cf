package prolly

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/store/chunk"
)

// A segment of the usual size: 2^16 entries of 350 bytes.
func benchSegment(b *testing.B) (entries []Change, src *chunk.Memory, segment Subtree) {
	entries, src = rows(1<<16, 350), new(chunk.Memory)
	segment, err := BuildSegment(b.Context(), src, src, RangeSpan('d'), nil, Changes(entries))
	must(b, err)
	b.ReportAllocs()
	return entries, src, segment
}

func perItem(b *testing.B, items int, unit string) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*items), "ns/"+unit)
}

func BenchmarkBuildFresh(b *testing.B) {
	entries, src, segment := benchSegment(b)
	for b.Loop() {
		_, err := BuildSegment(b.Context(), src, discard{}, segment.Span, nil, Changes(entries))
		must(b, err)
	}
	perItem(b, len(entries), "entry")
}

// BenchmarkRewriteLeaves changes one entry in every leaf. "floor" only copies
// and hashes those leaves, which no rewrite can avoid.
func BenchmarkRewriteLeaves(b *testing.B) {
	_, src, segment := benchSegment(b)
	var leaves []chunk.Chunk
	var changes []Change
	must(b, Walk(b.Context(), src, []Subtree{segment}, nil, nil, func(_ Subtree, n *Node) error {
		if n.Kind() == Leaf {
			leaves, changes = append(leaves, n.Chunk()), append(changes, Change{n.Key(n.Len() / 2), make([]byte, 360)})
		}
		return nil
	}))
	b.Run("update", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			_, err := BuildSegment(b.Context(), src, discard{}, segment.Span, []Subtree{segment}, Changes(changes))
			must(b, err)
		}
		perItem(b, len(leaves), "leaf")
		b.ReportMetric(float64(len(leaves)), "leaves")
	})
	b.Run("floor", func(b *testing.B) {
		for b.Loop() {
			for _, c := range leaves {
				chunk.New(slices.Clone(c.Data))
			}
		}
		perItem(b, len(leaves), "leaf")
	})
}

func BenchmarkScan(b *testing.B) {
	entries, src, segment := benchSegment(b)
	for b.Loop() {
		must(b, Scan(b.Context(), src, []Subtree{segment}, nil, func(_, _ []byte) error { return nil }))
	}
	perItem(b, len(entries), "entry")
}

// A rule is a way to place boundaries, modelled on sizes and random draws alone.
type rule struct {
	name    string
	shape   float64                // of the Weibull distribution
	weigh   func(size int) float64 // an entry of 350 bytes weighs 1
	ownOdds func(size int) float64 // chance added by the entry's own size
	byteCap int
}

type modelEntry struct {
	draw float64
	size int
}

// leaf returns the length and bytes of the leaf that starts entries.
func (r rule) leaf(entries []modelEntry) (n, size int) {
	scale, weight := 32/math.Gamma(1+1/r.shape), 0.0
	for _, e := range entries {
		before := weight
		n, size, weight = n+1, size+e.size, weight+r.weigh(e.size)
		hazard := math.Pow(weight/scale, r.shape) - math.Pow(before/scale, r.shape)
		if size >= r.byteCap || e.draw < hazard+r.ownOdds(e.size) {
			break
		}
	}
	return n, size
}

// rewritten counts the new leaves when middle replaces old[i:j], which is in
// old's first leaf: those up to the first boundary that both share after it.
func (r rule) rewritten(old []modelEntry, i, j int, middle ...modelEntry) (leaves, bytes int) {
	edited, after := slices.Concat(old[:i], middle, old[j:]), len(old)-j
	for len(old) != len(edited) || len(old) > after {
		if len(old) > len(edited) {
			n, _ := r.leaf(old)
			old = old[n:]
			continue
		}
		n, size := r.leaf(edited)
		edited, leaves, bytes = edited[n:], leaves+1, bytes+size
	}
	return leaves, bytes
}

// BenchmarkShapes compares boundary rules by what one edit rewrites.
func BenchmarkShapes(b *testing.B) {
	weight := func(size int) float64 { return float64(1 + size/weightUnit) }
	one := func(int) float64 { return 1 }
	none := func(int) float64 { return 0 }
	perUnit := func(size int) float64 { return float64(size/weightUnit) / 32 }
	for _, typical := range []int{350, 1000, 4000, 6000, 16000} {
		for _, r := range []rule{
			{"weight-1", 1, weight, none, math.MaxInt},
			{"weight-2", 2, weight, none, math.MaxInt},
			{"weight-3", 3, weight, none, math.MaxInt},
			{"weight-4", 4, weight, none, math.MaxInt},
			{"bytes-2", 2, func(size int) float64 { return float64(size) / 350 }, none, math.MaxInt},
			{"entries-2-cap64K", 2, one, none, 64 << 10},
			{"own-size", 2, one, perUnit, maxWeight << 10},
			{"chosen", 2, one, func(size int) float64 { return perUnit(size) + float64(size/largeEntry) }, maxWeight << 10},
		} {
			b.Run(fmt.Sprintf("%dB/%s", typical, r.name), func(b *testing.B) { benchRule(b, r, typical) })
		}
	}
}

func benchRule(b *testing.B, r rule, typical int) {
	const trials, reach = 20000, 1500
	rng := rand.New(rand.NewPCG(3, 4))
	size := func() int { return typical * (80 + rng.IntN(41)) / 100 }
	entries := make([]modelEntry, 1<<20)
	for i := range entries {
		entries[i] = modelEntry{rng.Float64(), size()}
	}
	var starts, sizes []int
	for i := 0; i < len(entries); {
		n, size := r.leaf(entries[i:])
		starts, sizes, i = append(starts, i), append(sizes, size), i+n
	}
	counts, bytes := map[string][]int{}, 0
	for range trials {
		at := rng.IntN(len(entries) - reach)
		leaf, _ := slices.BinarySearch(starts, at+1)
		old, i := entries[starts[leaf-1]:at+reach], at-starts[leaf-1]
		edit := func(name string, end int, middle ...modelEntry) {
			leaves, size := r.rewritten(old, i, end, middle...)
			counts[name], bytes = append(counts[name], leaves), bytes+size
		}
		edit("insert", i, modelEntry{rng.Float64(), size()})
		edit("delete", i+1)
		edit("update", i+1, modelEntry{old[i].draw, size()})
	}
	for name, leaves := range counts {
		mean, p99 := meanAndP99(leaves)
		b.ReportMetric(mean, name+"-mean")
		b.ReportMetric(float64(p99), name+"-p99")
	}
	mean, p99 := meanAndP99(sizes)
	b.ReportMetric(mean/1000, "leaf-kB-mean")
	b.ReportMetric(float64(p99)/1000, "leaf-kB-p99")
	b.ReportMetric(float64(bytes)/(3*trials)/1000, "kB/edit")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkSparseEdits changes one entry in 4,096, as scattered edits do in a large atlas. Most of the nodes rewritten are then inner ones.
func BenchmarkSparseEdits(b *testing.B) {
	entries, src, segment := benchSegment(b)
	var changes []Change
	for i := 2000; i < len(entries); i += 4096 {
		changes = append(changes, Change{entries[i].Key, make([]byte, 360)})
	}
	for b.Loop() {
		_, err := BuildSegment(b.Context(), src, discard{}, segment.Span, []Subtree{segment}, Changes(changes))
		must(b, err)
	}
	perItem(b, len(changes), "edit")
}
