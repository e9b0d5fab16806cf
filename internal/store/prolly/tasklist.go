package prolly

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"tidewater/internal/store/chunk"
)

// A TaskList is tasks in key order. A sequencer keeps hundreds of thousands for minutes, so they lie in a few flat
// arrays, which take a third of the memory of a []Task, and which the garbage collector need not look into.
// The zero value is empty. The keys that it returns must not be modified.
type TaskList struct {
	tasks []listedTask
	old   []listedSegment
	keys  []byte
	ends  []uint32 // of each key in keys
}

// A keyNumber counts the keys of a list from one. Zero is no key.
type keyNumber uint32

type listedTask struct {
	lo, hi         keyNumber
	oldFrom, oldTo uint32 // the pieces of a segment that splits share its entry
}

type listedSegment struct {
	hash           chunk.Hash
	count          uint64
	anchor, lo, hi keyNumber
	kind           Kind
}

// ListTasks returns a list of tasks that are in key order.
func ListTasks(tasks ...Task) (l TaskList) {
	for _, t := range tasks {
		l.Add(t)
	}
	return l
}

// Add copies a task to the end of the list. Its Drops are taken to be the anchors of Old that lie inside its span.
func (l *TaskList) Add(t Task) {
	listed := listedTask{lo: l.number(t.Span.Lo), hi: l.number(t.Span.Hi), oldFrom: uint32(len(l.old))}
	for i := range t.Old {
		s := &t.Old[i]
		if n := len(l.old); i == 0 && n > 0 && l.old[n-1].hash == s.Hash && bytes.Equal(l.key(l.old[n-1].anchor), s.Anchor) {
			listed.oldFrom--
			continue
		}
		l.old = append(withRoom(l.old, 1), listedSegment{s.Hash, s.Count, l.number(s.Anchor), l.number(s.Span.Lo), l.number(s.Span.Hi), s.Kind})
	}
	listed.oldTo = uint32(len(l.old))
	l.tasks = append(withRoom(l.tasks, 1), listed)
}

// number adds a key, unless it is one of the last two, as most are.
func (l *TaskList) number(key []byte) keyNumber {
	n := keyNumber(len(l.ends))
	switch {
	case len(key) == 0:
		return 0
	case bytes.Equal(key, l.key(n)):
		return n
	case n > 1 && bytes.Equal(key, l.key(n-1)):
		return n - 1
	}
	l.keys = append(withRoom(l.keys, len(key)), key...)
	l.ends = append(withRoom(l.ends, 1), uint32(len(l.keys)))
	return n + 1
}

func (l *TaskList) key(n keyNumber) []byte {
	if n == 0 {
		return nil
	}
	start, end := uint32(0), l.ends[n-1]
	if n > 1 {
		start = l.ends[n-2]
	}
	return l.keys[start:end:end]
}

// trim gives back the room that the list has grown beyond its needs.
func (l *TaskList) trim() {
	*l = TaskList{slices.Clone(l.tasks), slices.Clone(l.old), slices.Clone(l.keys), slices.Clone(l.ends)}
}

// Len is the number of tasks.
func (l *TaskList) Len() int { return len(l.tasks) }

// Anchor returns the key at which task i starts.
func (l *TaskList) Anchor(i int) []byte { return l.key(l.tasks[i].lo) }

// Span returns the keys of task i.
func (l *TaskList) Span(i int) Span { return Span{Lo: l.Anchor(i), Hi: l.key(l.tasks[i].hi)} }

// Search returns the first task that starts at key or later, and whether it starts at key.
func (l *TaskList) Search(key []byte) (i int, found bool) {
	return sort.Find(l.Len(), func(i int) int { return bytes.Compare(key, l.Anchor(i)) })
}

// AppendOld appends the segments that task i starts from.
func (l *TaskList) AppendOld(old []Subtree, i int) []Subtree {
	for k := l.tasks[i].oldFrom; k < l.tasks[i].oldTo; k++ {
		s := &l.old[k]
		old = append(old, Subtree{Hash: s.hash, Count: s.count, Span: Span{Lo: l.key(s.lo), Hi: l.key(s.hi)}, Anchor: l.key(s.anchor), Kind: s.kind})
	}
	return old
}

// At returns task i. Its Old is appended to room, which may be nil, and what is then left of that is returned too.
func (l *TaskList) At(i int, room []Subtree) (_ Task, left []Subtree) {
	t, old := Task{Span: l.Span(i)}, l.AppendOld(room[:0], i)
	if len(old) > 0 {
		t.Old = slices.Clip(old)
	}
	for k := range old {
		if bytes.Compare(old[k].Anchor, t.Span.Lo) > 0 {
			t.Drops = append(t.Drops, old[k].Anchor)
		}
	}
	return t, old[len(old):]
}

// Pick returns the tasks with the given numbers.
func (l *TaskList) Pick(numbers []int) []Task {
	olds := 0
	for _, i := range numbers {
		olds += int(l.tasks[i].oldTo - l.tasks[i].oldFrom)
	}
	tasks, room := make([]Task, len(numbers)), make([]Subtree, 0, olds)
	for k, i := range numbers {
		tasks[k], room = l.At(i, room)
	}
	return tasks
}

// All returns every task.
func (l *TaskList) All() []Task {
	var tasks []Task
	for i, room := 0, make([]Subtree, 0, len(l.old)); i < l.Len(); i++ {
		tasks = append(withRoom(tasks, 1), Task{})
		tasks[i], room = l.At(i, room)
	}
	return tasks
}

// A SegmentRoot is what a top tree lists under an anchor. Its Hash is zero if the segment is empty.
type SegmentRoot struct {
	Hash  chunk.Hash
	Count uint64
	Kind  Kind
}

// Rebuilt is some tasks, and the segment that each has made.
type Rebuilt struct {
	TaskList
	Roots []SegmentRoot
}

// Segments yields the new segments, as BuildSegment returned them.
func (r *Rebuilt) Segments() iter.Seq[Subtree] {
	return func(yield func(Subtree) bool) {
		for i, root := range r.Roots {
			if span := r.Span(i); !yield(Subtree{Hash: root.Hash, Count: root.Count, Kind: root.Kind, Span: span, Anchor: span.Lo}) {
				return
			}
		}
	}
}
