package main

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/station/epoch"
)

// These are the copier's own.
const (
	copyDelay     = time.Second // before a round, and again before the repair pass that ends it
	giveWayStep   = 200 * time.Millisecond
	sourcesAtOnce = 16
)

// A tree is a root's segments, as those that differ from the root that it was made from.
type tree struct {
	from    *tree
	changed map[int]*task // the first piece of each
}

// version returns the task that last built a segment, or nil if none has.
func (t *tree) version(segment int) *task {
	for ; t != nil; t = t.from {
		if v := t.changed[segment]; v != nil {
			return v
		}
	}
	return nil
}

// holds reports whether a station has a segment as some task built it, or else as it was at first.
func (st *station) holds(segment int, version *task) bool {
	if version == nil {
		return st.keeps(keyOf(segment, 0, 0))
	}
	return slices.Contains(version.holders, st)
}

func (st *station) keeps(key []byte) bool {
	custodians := st.w.custodians(key)
	return slices.Contains(custodians[:], st)
}

// deltaBytes is what a station needs of a new segment if it has the old one.
func (t *task) deltaBytes(c *costs) float64 { return t.added*c.EntryBytes + t.leaves*c.DeltaBytes }

// A publication is a root, and the new segments that each station must copy for it.
type publication struct {
	vote   int
	root   history.Root
	at     time.Duration
	shares [][]*task // by station
}

// A copier fetches a station's shares of the roots that it has learnt, as that of package custody does.
type copier struct {
	next     int             // of the world's publications, the first that it has not copied
	learntAt []time.Duration // of each from that one on
	copying  bool
}

func (w *world) publish(a epoch.Vote) {
	p := publication{vote: int(a.Number), root: a.Root, at: w.now, shares: make([][]*task, len(w.fleet))}
	for _, number := range a.Flights {
		for _, t := range slices.Concat(w.flights[number].both.tasks[:]...) {
			for _, st := range w.custodians(t.key) {
				p.shares[st.number] = append(p.shares[st.number], t)
			}
		}
	}
	w.published = append(w.published, p)
}

// wakeCopier queues the roots that the station has learnt, and starts a round unless one is under way.
func (st *station) wakeCopier() {
	for n := st.next + len(st.learntAt); n < len(st.w.published) && st.w.published[n].vote <= st.learnt; n++ {
		st.learntAt = append(st.learntAt, st.now)
	}
	if !st.copying && len(st.learntAt) > 0 {
		st.copying = true
		st.after(copyDelay, st.copyRound)
	}
}

func (st *station) copyRound() {
	w, roots, deadline := st.w, st.w.published[st.next:][:len(st.learntAt)], st.learntAt[0]+st.w.design.giveWay
	st.afterWork(st, deadline, func() {
		var sources []*station
		wanted := map[*station][]*task{}
		for _, p := range roots {
			for _, t := range p.shares[st.number] {
				if from := t.holders[0]; !slices.Contains(t.holders, st) {
					if wanted[from] == nil {
						sources = append(sources, from)
					}
					wanted[from] = append(wanted[from], t)
				}
			}
			p.shares[st.number] = nil
		}
		left := sourcesAtOnce
		var ask func()
		ask = func() {
			if len(sources) > 0 {
				from := sources[0]
				sources = sources[1:]
				st.streamTo(from, copying).send(2*segmentBytes*float64(len(wanted[from])), st.costs.Pull, func() { st.copyFrom(from, wanted[from], deadline, ask) })
			} else if left--; left == 0 {
				w.longestLag = max(w.longestLag, w.now-roots[0].at)
				st.next, st.learntAt, st.copying = st.next+len(roots), st.learntAt[len(roots):], false
				st.after(copyDelay, func() { st.sayHolds(roots[len(roots)-1].root) })
				st.wakeCopier()
			}
		}
		for range sourcesAtOnce {
			ask()
		}
	})
}

// afterWork waits until neither this station nor another has a job in hand, or until a deadline.
func (st *station) afterWork(other *station, deadline time.Duration, then func()) {
	if st.working+other.working > 0 && st.now < deadline {
		st.after(giveWayStep, func() { st.afterWork(other, deadline, then) })
	} else {
		then()
	}
}

// copyFrom gets what has changed in some segments, and all of those that have come from under another group's anchor.
func (st *station) copyFrom(from *station, tasks []*task, deadline time.Duration, done func()) {
	st.afterWork(from, deadline, func() {
		var bytes, work float64
		n := 0
		for ; n < len(tasks) && bytes < 4*pieceBytes; n++ {
			if t := tasks[n]; !slices.Contains(t.holders, st) {
				if bytes += t.deltaBytes(st.costs); !st.keeps(t.key[:oldKeyBytes]) {
					bytes, work = bytes+t.kept*st.costs.EntryBytes, work+t.kept*st.costs.MoveEntry
				}
			}
		}
		st.w.copiedBytes += bytes
		from.streamTo(st, copying).send(bytes, work, func() {
			for _, t := range tasks[:n] {
				t.holders = append(t.holders, st)
			}
			if n == len(tasks) {
				done()
			} else {
				st.copyFrom(from, tasks[n:], deadline, done)
			}
		})
	})
}

// awaitCopies runs until every station has its share of every root.
func (w *world) awaitCopies() {
	for slices.ContainsFunc(w.fleet, func(st *station) bool { return st.next < len(w.published) }) {
		w.run(time.Second)
	}
}
