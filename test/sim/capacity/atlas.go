package main

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// An atlas is only the sizes of its segments, which never change. A quarter of them are
// of documents, and a quarter are of each index: species, cell and time.
type atlas struct {
	ends [ranges][]float64 // of each segment, as the entries of its range up to there
}

const ranges = 4

func newAtlas(segments int, dice *rand.Rand) *atlas {
	a := new(atlas)
	for r := range a.ends {
		var entries float64
		for range segments / ranges {
			entries += dice.ExpFloat64() * segmentEntries
			a.ends[r] = append(a.ends[r], entries)
		}
	}
	return a
}

// at returns the segment that lies at some fraction of a range.
func (a *atlas) at(r int, fraction float64) int {
	ends := a.ends[r]
	i, _ := slices.BinarySearch(ends, fraction*ends[len(ends)-1])
	return r*len(ends) + i
}

func (a *atlas) entries(segment int) float64 {
	ends, i := a.ends[segment/len(a.ends[0])], segment%len(a.ends[0])
	if i == 0 {
		return ends[0]
	}
	return ends[i] - ends[i-1]
}

// A profile says where the rows of a call of usualEdits fall.
type profile struct {
	added  float64         // the share of the edits that are new records
	spots  [ranges]float64 // how many places in each range have rows
	reach  [ranges]float64 // the part of the range in which those lie
	leaves [ranges]float64 // how many old leaves are hit, counting a leaf each time
}

const usualEdits = 200_000

// The spots give the segments that real calls changed at 20 million records, and the leaves are from journal/index-layout.md.
var (
	survey    = &profile{0.7, [ranges]float64{34, 4000, 150, 100}, [ranges]float64{1, 1, 1, 1}, [ranges]float64{3700, 20_000, 3600, 4800}}
	scattered = &profile{0.5, [ranges]float64{1e5, 1e5, 1e5, 1e5}, [ranges]float64{1, 0.85, 0.85, 0.85}, [ranges]float64{2e5, 130_000, 110_000, 110_000}}
	imported  = &profile{1, [ranges]float64{12, 4000, 150, 100}, [ranges]float64{1, 1, 1, 1}, [ranges]float64{0, 20_000, 3600, 4800}}
)

// hotShares is how much of every call is of one species, and in one bay, if there are such.
var hotShares = [ranges]float64{0, 0.3, 0.5, 0}

// A hit is a call's rows in one segment.
type hit struct {
	segment      int
	rows, leaves float32
}

// hits returns where a call's rows fall in one stage.
func (a *atlas) hits(c *call, stage epoch.Stage, hot bool) (hits []hit) {
	dice, edits, found := rand.New(rand.NewPCG(c.seed, uint64(stage))), float64(c.edits), map[int]hit{}
	add := func(segment int, rows, leaves float64) {
		found[segment] = hit{segment, found[segment].rows + float32(rows), found[segment].leaves + float32(leaves)}
	}
	for r := range ranges {
		if (r == 0) != (stage == epoch.Documents) {
			continue
		}
		// Smaller calls have fewer rows in each spot. The exponent fits calls of 10, 1,000 and 200,000 edits.
		rows, scale, reach := edits, math.Pow(edits/usualEdits, 0.39), c.reach(r)
		if hot && hotShares[r] > 0 {
			add(a.at(r, 0.5), edits*hotShares[r], edits*hotShares[r]/nodeEntries)
			rows -= edits * hotShares[r]
		}
		spots := math.Ceil(min(c.profile.spots[r]*scale, rows, 12*reach*float64(len(a.ends[r]))))
		leaves := min(max(c.profile.leaves[r]*scale, spots), rows)
		weights, sum := make([]float64, int(spots)), 0.0
		for i := range weights {
			weights[i] = math.Exp(dice.NormFloat64())
			sum += weights[i]
		}
		for _, weight := range weights {
			add(a.at(r, reach*dice.Float64()), rows*weight/sum, leaves/spots)
		}
	}
	for _, segment := range slices.Sorted(maps.Keys(found)) {
		hits = append(hits, found[segment])
	}
	return hits
}

// A change is all of an epoch's rows in one segment.
type change struct {
	segment int
	parts   []part
	old     *task   // that last built the segment; nil if none has
	pieces  []*task // into which the segment is cut; there is one unless it splits
}

// A part is an amount that comes from one of an epoch's calls.
type part struct {
	call   int32
	amount float32
}

// A task is a new segment.
type task struct {
	*change
	key     []byte
	share   float64 // of the change
	rows    float64
	added   float64 // entries
	leaves  float64 // old ones that it rewrites
	kept    float64 // entries that it takes over from the old segment
	builds  int
	hash    chunk.Hash
	holders []*station // its builder first
}

// keyOf returns the anchor of a segment, or of a piece that splits from it.
func keyOf(segment, piece int, salt uint64) []byte {
	key := binary.BigEndian.AppendUint32(nil, uint32(segment))
	if piece > 0 {
		key = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(key, uint32(piece)), uint32(salt))
	}
	return key
}

const oldKeyBytes = 4

// staysBit is set in the last byte of a piece's anchor if that has the home of the segment that it splits.
const staysBit = 1

// place follows package homes. In an old atlas, three splits in ten find their home full.
func (t *task) place(isLast bool) {
	salt := &t.key[len(t.key)-1]
	if *salt &^= staysBit; (isLast || t.rows <= 4*t.kept) && *salt < 256*7/10 {
		*salt |= staysBit
	}
}

// divide lists the tasks of a stage, in key order.
func (w *world) divide(base *tree, calls []*call, stage epoch.Stage) (tasks []*task) {
	type sum struct {
		change
		rows, added, leaves float64
	}
	sums := map[int]*sum{}
	for i, c := range calls {
		for _, h := range w.atlas.hits(c, stage, w.hot) {
			s := sums[h.segment]
			if s == nil {
				s = &sum{change: change{segment: h.segment, old: base.version(h.segment)}}
				sums[h.segment] = s
			}
			s.parts = append(s.parts, part{int32(i), h.rows})
			s.rows, s.added, s.leaves = s.rows+float64(h.rows), s.added+float64(h.rows)*c.profile.added, s.leaves+float64(h.leaves)
		}
	}
	for _, segment := range slices.Sorted(maps.Keys(sums)) {
		s, entries := sums[segment], w.atlas.entries(segment)
		leaves := math.Ceil(entries / nodeEntries)
		leaves *= 1 - math.Exp(-s.leaves/leaves)
		// One new key in segmentEntries is an anchor.
		for left := 1.0; left > 0; {
			share := min(left, w.dice.ExpFloat64()*segmentEntries/s.added)
			t := &task{change: &s.change, key: keyOf(segment, len(s.pieces), w.dice.Uint64()), share: share, rows: s.rows * share, added: s.added * share, leaves: leaves * share}
			if t.hash, t.kept = w.newHash(), entries*share; len(s.pieces) > 0 {
				t.kept *= w.costs.MovedShare
				if w.design.splitsStay {
					t.place(share == left)
				}
			}
			s.pieces, tasks, left = append(s.pieces, t), append(tasks, t), left-share
		}
	}
	return tasks
}

// oldSegment describes what a change starts from.
func (w *world) oldSegment(c *change) prolly.Subtree {
	old := prolly.Subtree{Anchor: keyOf(c.segment, 0, 0), Count: uint64(w.atlas.entries(c.segment)) + 1}
	if copy(old.Hash[len(old.Hash)-oldKeyBytes-1:], append(old.Anchor, 1)); c.old != nil {
		old.Hash = c.old.hash
	}
	return old
}

func findTask(tasks []*task, t prolly.Task) *task {
	i, _ := slices.BinarySearchFunc(tasks, t.Span.Lo, func(t *task, key []byte) int { return bytes.Compare(t.key, key) })
	return tasks[i]
}

// topChange returns how many nodes of the top tree lie above some sorted segments, and the bytes of their deltas.
func (a *atlas) topChange(segments []int) (nodes int, bytes float64) {
	for width := ranges * len(a.ends[0]); width > 1; width /= nodeEntries {
		bytes += topBytes * float64(len(segments))
		for i := range segments {
			segments[i] /= nodeEntries
		}
		segments = slices.Compact(segments)
		nodes += len(segments)
	}
	return nodes, bytes + topBytes*float64(nodes)
}
