package check

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// To find what a segment has beyond older ones takes a walk of them all, which for a few edits costs more than the
// build. So a station lists the nodes that its jobs have written. The lists only save time: without one, it walks.

const (
	// maxListed bounds the lists, in nodes of 40 bytes, and listOverhead is what the rest of a list counts as.
	maxListed    = 1 << 19
	listOverhead = 16
	// ListLife outlasts a large epoch, and then the lag of its copies while the epochs in flight end.
	ListLife = 5 * time.Minute
	// maxVersions bounds the lists that one copy is made of. The versions between were not asked for, and may not be needed.
	maxVersions = 4
)

// A writtenList says that each node of a segment is among the nodes, or in one of the old segments.
type writtenList struct {
	segment prolly.Subtree
	old     []chunk.Hash
	nodes   []chunk.Hash // children first
	tags    []byte       // of their frames, as those are sent; see tags.go
	at      time.Time
}

// Lists is those of the segments that this station has built lately. The zero value has none.
type Lists struct {
	mu       sync.Mutex
	all      []*writtenList // oldest first
	byHash   map[chunk.Hash]*writtenList
	byAnchor map[string]*writtenList // the latest
	size     int
}

// Written lists the frames that a job stores for one segment. The zero value is empty.
type Written struct {
	nodes []chunk.Hash
	tags  []byte
}

// Add lists a frame, and returns how many there are.
func (w *Written) Add(f chunk.Frame) int {
	w.nodes, w.tags = append(w.nodes, f.Hash), binary.LittleEndian.AppendUint64(w.tags, uint64(tagOf(f)))
	return len(w.nodes)
}

// AddShortcut says that f will be sent in place of the last frame.
func (w *Written) AddShortcut(f chunk.Frame) {
	binary.LittleEndian.PutUint64(w.tags[len(w.tags)-tagSize:], uint64(tagOf(f)))
}

// Built takes the nodes that a job has stored to make a segment of some old ones. It keeps them.
func (w *Lists) Built(segment prolly.Subtree, old []prolly.Subtree, frames Written) {
	l := &writtenList{segment: segment, nodes: frames.nodes, tags: frames.tags, at: time.Now()}
	for _, o := range old {
		l.old = append(l.old, o.Hash)
	}
	if !segment.Hash.IsZero() && !slices.Contains(l.old, segment.Hash) {
		w.add(l)
	}
}

func (w *Lists) add(l *writtenList) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byHash == nil {
		w.byHash, w.byAnchor = map[chunk.Hash]*writtenList{}, map[string]*writtenList{}
	}
	w.all, w.size = append(w.all, l), w.size+len(l.nodes)+listOverhead
	w.byHash[l.segment.Hash], w.byAnchor[string(l.segment.Anchor)] = l, l
	for len(w.all) > 0 && (w.size > maxListed || l.at.Sub(w.all[0].at) > ListLife) {
		oldest := w.all[0]
		w.all[0], w.all, w.size = nil, w.all[1:], w.size-len(oldest.nodes)-listOverhead
		if w.byHash[oldest.segment.Hash] == oldest {
			delete(w.byHash, oldest.segment.Hash)
		}
		if w.byAnchor[string(oldest.segment.Anchor)] == oldest {
			delete(w.byAnchor, string(oldest.segment.Anchor))
		}
	}
}

// Latest returns the last segment that this station has built under an anchor.
func (w *Lists) Latest(anchor []byte) (_ prolly.Subtree, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if l := w.byAnchor[string(anchor)]; l != nil {
		return l.segment, true
	}
	return prolly.Subtree{}, false
}

// HasBuilt reports whether there is a list of a segment.
func (w *Lists) HasBuilt(segment chunk.Hash) bool { return w.of(segment) != nil }

// of returns nil if there is no list of a segment.
func (w *Lists) of(segment chunk.Hash) *writtenList {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.byHash[segment]
}

// Beyond returns the nodes that make a segment whole beside some others, if the lists lead back to those
// through versions that this station has kept.
func (w *Lists) Beyond(segment chunk.Hash, held, kept func(chunk.Hash) bool) (nodes []chunk.Hash, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	versions := []*writtenList{w.byHash[segment]}
	for i := 0; i < len(versions); i++ {
		// Most nodes of a version that has split since are another segment's.
		if l := versions[i]; l == nil || i == maxVersions || !versions[0].segment.Span.Covers(l.segment.Span) {
			return nil, false
		}
		for _, old := range versions[i].old {
			if held(old) {
				continue
			} else if !kept(old) {
				return nil, false
			}
			versions = append(versions, w.byHash[old])
		}
	}
	for _, l := range slices.Backward(versions) {
		nodes = append(nodes, l.nodes...)
	}
	return nodes, true
}
