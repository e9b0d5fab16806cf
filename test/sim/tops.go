package main

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// lateNodes are the lowest top nodes of a root that went to the vote without them. They are one item, which is
// part of every station's share. All roots that contain that one need it, as if no later epoch rewrote those nodes.
type lateNodes struct {
	root history.Root
	*item
}

// lateEdits is how many new edits make a root's top nodes too many for its vote.
const lateEdits = 20_000

func (w *world) lateNodesOf(root history.Root) []*item { return w.lateNodesBeyond(w.model.empty, root) }

// lateNodesBeyond lists those that are made on the way from one root to another.
func (w *world) lateNodesBeyond(base, root history.Root) (items []*item) {
	for _, late := range w.late {
		if w.model.contains(root, late.root) && !w.model.contains(base, late.root) {
			items = append(items, late.item)
		}
	}
	return items
}

// holdBackTop leaves the nodes out of the vote on a large root, which is not published yet. They follow it unless the sequencer fails first.
func (p *process) holdBackTop(root history.Root) {
	w, m := p.w, p.w.model
	isNear := func(pub publication) bool {
		return m.editsOf(m.commitsOf(root).minus(m.commitsOf(pub.root))) < lateEdits
	}
	if w.longestTopDelay == 0 || slices.ContainsFunc(w.published, isNear) {
		return
	}
	nodes := m.item(chunk.Sum(root.Hash[:]), nil)
	w.late = append(w.late, lateNodes{root, nodes})
	p.store(nodes)
	w.record(p.station, "!", "top nodes held back")
	p.after(w.between(100*time.Millisecond, w.longestTopDelay), func() {
		for _, st := range w.stationsOf(p.roster.ids) {
			p.request(st, w.costs.segmentBytes, stallTimeout, func(q *process, reply reply) {
				q.onDisk(func() { q.store(nodes) })
				reply(0, func() {})
			}, func() {})
		}
	})
}

const lostTop = "top nodes lost"

// loseTop has the sequencer lose its disk between a large root's vote and the nodes that
// follow it, which only about one storm in a thousand brings about.
func (s *storm) loseTop() {
	s.noise, s.longestTopDelay = noise{}, time.Minute
	s.run(3 * time.Second)
	s.newCall(s.fleet[1], s.someDocuments(40), 2*lateEdits)
	s.runUntil(time.Minute, func() bool { return len(s.checker.safe.list()) > 0 })
	if restart := s.forget(s.fleet[0], 0); restart != nil {
		if len(s.faults) > 0 { // those that were named begin at the loss
			s.after(s.between(0, 10*time.Second), restart)
			s.rage()
			return
		}
		s.run(s.between(0, 10*time.Second))
		restart()
	}
	s.checkEnd()
}
