package main

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// The model is a database small enough to settle thousands of times a second, in which any slip changes the root.
//
// A document is a number: the sum of a hash for each of its edits. So an edit that is left out
// or applied twice shows. It has one entry in the index, under a key that moves with every edit.
// Some documents are crowded, and their old number is read from a third range, which is built with the index.
// Two commits may be twins, as those of a forked writer are. Once a root has both, each counts for more,
// so the one that came first must be gone over again. Some keys are anchors, and start a segment.

// The ranges of keys.
const (
	documents = "d"
	index     = "i"
	shares    = "s"
)

// A shape is the size and kind of the data.
type shape struct {
	documents    int // at most 65,536
	anchorEvery  uint64
	crowdedEvery uint64 // 0 for no crowded documents
}

// A model is everything that has ever been made, by its hash. Each item says who has it.
type model struct {
	shape
	commits []*commit
	items   []*item
	byHash  map[chunk.Hash]*item
	logs    map[chunk.Hash]set
	tops    map[chunk.Hash][]prolly.Subtree // with the empty segments at the starts of ranges
	empty   history.Root
}

// An item is what a disk may hold: a run, a segment, or the top tree and log of a root.
type item struct {
	hash     chunk.Hash
	key      []byte // by which it is placed; nil for a root
	edits    uint64 // of a run
	entries  []entry
	segments []*item // of a root, once they have been asked for
	copies   int
	twice    bool // it has been on two disks at once
	missed   bool // a job has needed it while no station in reach had it

	hadBy    set           // the numbers of the stations that have ever had it
	builder  int           // and of the first
	storedAt time.Duration // when it was last put on a disk, which may have had it

	roster     *roster // by which its custodians were last worked out
	custodians []member.ID

	shares map[*roster]map[member.ID][]*item // of a root, once they have been asked for
}

type entry struct {
	key   string
	value uint64 // never 0
}

// A commit is the only one of its run.
type commit struct {
	number int
	info   history.Info
	run    *item
	past   set
	twin   *commit
	rows   []row
	// recomputes says that the root that takes it is made from nothing.
	recomputes bool
}

// A row is an edit of a document, or the new value of a key in another range, where 0 removes it.
type row struct {
	entry
	commit int    // of an edit
	weight uint64 // how many real edits it stands for
}

func newModel(s shape) *model {
	m := &model{shape: s, byHash: map[chunk.Hash]*item{}, logs: map[chunk.Hash]set{}, tops: map[chunk.Hash][]prolly.Subtree{}}
	m.empty = m.rootOf(nil)
	return m
}

func hashOf(key string, numbers ...uint64) uint64 {
	h := xxh3.HashString(key)
	for _, n := range numbers {
		h = xxh3.HashStringSeed(key, h+n)
	}
	return h | 1<<63
}

func (m *model) isAnchor(key string) bool { return len(key) > 1 && hashOf(key, 1)%m.anchorEvery == 0 }

func (m *model) isCrowded(key string) bool {
	return m.crowdedEvery > 0 && hashOf(key, 2)%m.crowdedEvery == 0
}

func documentKey(n int) string { return documents + string([]byte{byte(n >> 8), byte(n)}) }

// implied returns the entries that a document has in the other ranges.
func (m *model) implied(doc entry) []entry {
	if doc.value == 0 {
		return nil
	}
	entries := []entry{{index + string([]byte{byte(doc.value>>8) % 8}) + doc.key[1:], doc.value}}
	if m.isCrowded(doc.key) {
		entries = append(entries, entry{shares + doc.key[1:], doc.value})
	}
	return entries
}

func (m *model) item(hash chunk.Hash, key []byte) *item {
	if m.byHash[hash] == nil {
		m.byHash[hash] = &item{hash: hash, key: key}
		m.items = append(m.items, m.byHash[hash])
	}
	return m.byHash[hash]
}

// newCommit makes a commit with about so many edits, spread over some documents.
func (m *model) newCommit(writer int, past set, docs []int, edits uint64) *commit {
	c := &commit{number: len(m.commits), past: past}
	slices.Sort(docs)
	for _, n := range slices.Compact(docs) {
		key := documentKey(n)
		c.rows = append(c.rows, row{entry{key, hashOf(key, 3, uint64(c.number))}, c.number, max(edits/uint64(len(docs)), 1)})
	}
	c.info = history.Info{First: 1, Last: 1, Edits: weightOf(c.rows)}
	binary.BigEndian.PutUint32(c.info.Hash[:], uint32(c.number)+1)
	binary.BigEndian.PutUint32(c.info.Writer[:], uint32(writer)+1)
	c.run = m.item(c.info.Hash, slices.Clone(c.info.Key()))
	c.run.edits, m.commits = c.info.Edits, append(m.commits, c)
	return c
}

// commitOf takes the hash of a run, or its start.
func (m *model) commitOf(hash []byte) *commit { return m.commits[binary.BigEndian.Uint32(hash)-1] }

func (m *model) setOf(runs []history.Info) (s set) {
	for _, r := range runs {
		s = s.with(m.commitOf(r.Hash[:]).number)
	}
	return s
}

func (m *model) runsOf(s set) (runs []history.Info) {
	for n := range s.all() {
		runs = append(runs, m.commits[n].info)
	}
	return runs
}

func (m *model) editsOf(s set) uint64 { return epoch.Offer{Runs: m.runsOf(s)}.Edits() }

func (m *model) commitsOf(root history.Root) set { return m.logs[root.Log] }

func (m *model) contains(root, other history.Root) bool {
	return m.commitsOf(root).holds(m.commitsOf(other))
}

func (m *model) newLog(s set) chunk.Hash {
	text := []byte("log")
	for _, word := range s {
		text = binary.BigEndian.AppendUint64(text, word)
	}
	h := chunk.Sum(text)
	if len(s) == 0 {
		h = chunk.Hash{}
	}
	m.logs[h] = s
	return h
}

func (m *model) newSegment(span prolly.Span, entries []entry) prolly.Subtree {
	seg := prolly.Subtree{Span: span, Anchor: span.Lo, Count: uint64(len(entries))}
	if len(entries) == 0 {
		return seg
	}
	var text []byte
	for _, e := range entries {
		text = binary.BigEndian.AppendUint64(append(text, e.key...), e.value)
	}
	seg.Hash, seg.Kind = chunk.Sum(text), prolly.Leaf
	m.item(seg.Hash, span.Lo).entries = entries
	return seg
}

func (m *model) newRoot(segments []prolly.Subtree, log chunk.Hash) history.Root {
	var text []byte
	for _, seg := range segments {
		text = append(append(append(text, seg.Span.Lo...), seg.Span.Hi...), seg.Hash[:]...)
	}
	root := history.NewRoot(0, chunk.Sum(text), log)
	m.tops[root.Top] = segments
	m.item(root.Hash, nil)
	return root
}

// rootOf is what one peer computes from a set of commits, from nothing and without stages.
func (m *model) rootOf(s set) history.Root {
	values := map[string]uint64{}
	for n := range s.all() {
		c := m.commits[n]
		for _, r := range c.rows {
			if values[r.key] += r.value; c.twin != nil && s.has(c.twin.number) {
				values[r.key] += r.renumbered()
			}
		}
	}
	entries := []entry{{key: documents}, {key: index}, {key: shares}}
	for key, value := range values {
		entries = append(append(entries, entry{key, value}), m.implied(entry{key, value})...)
	}
	slices.SortFunc(entries, compareEntries)
	var segments []prolly.Subtree
	for len(entries) > 0 {
		n, span := 1, prolly.Span{Lo: []byte(entries[0].key), Hi: []byte{entries[0].key[0] + 1}}
		for n < len(entries) && entries[n].value != 0 && !m.isAnchor(entries[n].key) {
			n++
		}
		if n < len(entries) && entries[n].value != 0 {
			span.Hi = []byte(entries[n].key)
		}
		segments = append(segments, m.newSegment(span, slices.DeleteFunc(slices.Clone(entries[:n]), func(e entry) bool { return e.value == 0 })))
		entries = entries[n:]
	}
	return m.newRoot(segments, m.newLog(s))
}

// renumbered is what an edit adds once its commit's twin is there too.
func (r row) renumbered() uint64 { return hashOf(r.key, r.value) }

func compareEntries(a, b entry) int { return cmp.Compare(a.key, b.key) }

// lookUp returns a key's value in a root, or 0.
func (m *model) lookUp(root history.Root, key string) uint64 {
	segments := m.tops[root.Top]
	if seg := segments[segmentAt(segments, key)]; !seg.Hash.IsZero() {
		entries := m.byHash[seg.Hash].entries
		if i, ok := slices.BinarySearchFunc(entries, entry{key: key}, compareEntries); ok {
			return entries[i].value
		}
	}
	return 0
}

// spanAt returns the place in a sorted list of the span that holds a key, or -1.
func spanAt[T any](list []T, key string, span func(*T) *prolly.Span) int {
	i := sort.Search(len(list), func(i int) bool { return string(span(&list[i]).Lo) >= key })
	if i < len(list) && string(span(&list[i]).Lo) == key {
		return i
	} else if i > 0 && span(&list[i-1]).Contains([]byte(key)) {
		return i - 1
	}
	return -1
}

func taskAt(tasks []prolly.Task, key string) int {
	return spanAt(tasks, key, func(t *prolly.Task) *prolly.Span { return &t.Span })
}

func segmentAt(segments []prolly.Subtree, key string) int {
	return spanAt(segments, key, func(s *prolly.Subtree) *prolly.Span { return &s.Span })
}

// sort returns the edits of some runs in order, and the anchors among them.
func (m *model) sort(runs []history.Info) (rows []row, anchors []settle.Anchor) {
	for _, run := range runs {
		for _, r := range m.commitOf(run.Hash[:]).rows {
			if rows = append(rows, r); m.isAnchor(r.key) {
				anchors = append(anchors, settle.Anchor{Key: []byte(r.key), Run: settle.RunTag(run.Hash[:]), Seq: 1})
			}
		}
	}
	return distinct(rows), anchors
}

// distinct sorts rows, and drops those that have come twice.
func distinct(rows []row) []row {
	slices.SortStableFunc(rows, func(a, b row) int { return cmp.Or(cmp.Compare(a.key, b.key), a.commit-b.commit) })
	return slices.Compact(rows)
}

func weightOf(rows []row) (weight uint64) {
	for _, r := range rows {
		weight += r.weight
	}
	return weight
}

func encodeRows(rows []row) (block []byte) {
	for _, r := range rows {
		block = append(append(block, byte(len(r.key))), r.key...)
		for _, n := range []uint64{r.value, uint64(r.commit), r.weight} {
			block = binary.BigEndian.AppendUint64(block, n)
		}
	}
	return block
}

func decodeRows(blocks ...[]byte) (rows []row) {
	for _, block := range blocks {
		for len(block) > 0 {
			key, rest := block[1:1+block[0]], block[1+block[0]:]
			number := func(i int) uint64 { return binary.BigEndian.Uint64(rest[8*i:]) }
			rows, block = append(rows, row{entry{string(key), number(0)}, int(number(1)), number(2)}), rest[24:]
		}
	}
	return rows
}

// A set is of commits, by their numbers. It is never changed, and does not end in a zero.
type set []uint64

func (s set) has(n int) bool { return epoch.Bits(s).Has(n) }

func (s set) with(n int) set {
	one := epoch.NewBits(n + 1)
	one.Set(n)
	return s.union(set(one))
}

func (s set) union(o set) set {
	if len(o) > len(s) {
		s, o = o, s
	}
	s = slices.Clone(s)
	for i, word := range o {
		s[i] |= word
	}
	return s
}

func (s set) minus(o set) set {
	s = slices.Clone(s)
	for i := range min(len(s), len(o)) {
		s[i] &^= o[i]
	}
	for len(s) > 0 && s[len(s)-1] == 0 {
		s = s[:len(s)-1]
	}
	return s
}

func (s set) holds(o set) bool {
	for i, word := range o {
		if i >= len(s) || word&^s[i] != 0 {
			return false
		}
	}
	return true
}

func (s set) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(64*i + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

func (s set) list() []int { return slices.Collect(s.all()) }

func sortedEntries(values map[string]uint64) (entries []entry) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if values[key] != 0 {
			entries = append(entries, entry{key, values[key]})
		}
	}
	return entries
}
