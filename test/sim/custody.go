package main

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const (
	// The copier lets roots gather for copyDelay, and then gives way to the station's work until a root is copyTimeout old.
	copyDelay   = time.Second
	copyTimeout = 30 * time.Second
	// repairInterval is the time between two repair passes.
	repairInterval = 5 * time.Second
	// surveyTimeout is how long a station of a small fleet may take to say which segments it has, or to answer a ping.
	surveyTimeout = 5 * time.Second
	// lagLife is how long the sequencer's word for the lag counts.
	lagLife = 15 * time.Second
	// likelyHolders is how many stations of a key's order a job asks for an old segment.
	likelyHolders = 5
)

// custody is how a process comes by its share of each root: from the copier, or else from a repair pass.
type custody struct {
	builders   map[string][]member.ID // the last two that it has heard of for each anchor, latest first
	holds      map[history.Root]bool  // the roots of which it has found that it has its share
	said       []history.Root         // in its last HoldsChanged
	saidAfresh bool                   // since it started, and by its present roster
	queue      []history.Root         // for the copier, with those that it is at
	learnedAt  map[history.Root]time.Duration
	bases      []history.Root // that are not published, and that it copies with them
	hurried    bool           // a job has missed an old segment, so the copier gives way no longer
	passed     bool           // a repair pass has been made
	previous   history.Root   // the root before the first in the queue
	asks       []ask          // for replays; the machine has the first
	lagUntil   time.Duration  // for how long it shows the lag that the sequencer told it of
}

type ask struct {
	epoch.Replay
	then func(err string)
}

// publish notes a root that has been put to the vote.
func (w *world) publish(root history.Root) {
	if slices.ContainsFunc(w.published, func(pub publication) bool { return pub.root == root }) {
		return
	}
	w.published = append(w.published, publication{root, w.now})
}

type publication struct {
	root history.Root
	at   time.Duration
}

// segmentsOf returns a list that must not be changed.
func (w *world) segmentsOf(root history.Root) []*item {
	top := w.model.byHash[root.Hash]
	if top.segments == nil {
		for _, seg := range w.model.tops[root.Top] {
			if !seg.Hash.IsZero() {
				top.segments = append(top.segments, w.model.byHash[seg.Hash])
			}
		}
	}
	return top.segments
}

// lists reports whether a station knows of a root, which is then retained.
func (st *station) lists(root history.Root) bool { return st.has(st.w.model.byHash[root.Hash]) }

func (p *process) hear(locations []epoch.Location) {
	for _, at := range locations {
		for _, anchor := range at.Anchors {
			if ids := p.builders[string(anchor)]; len(ids) == 0 || ids[0] != at.Station {
				p.builders[string(anchor)] = append([]member.ID{at.Station}, ids[:min(len(ids), 1)]...)
			}
		}
	}
}

// among finds an item only at the builders that the process has heard of, or at the first n stations in its order.
func (p *process) among(n int) finder {
	return func(it *item) *station {
		if it.key == nil { // top nodes are everywhere
			return p.holderOf(it)
		}
		ids := slices.DeleteFunc(slices.Concat(p.builders[string(it.key)], p.roster.firstOf(it.key, n, nil)), p.isChoked)
		return p.firstHolder(it, len(ids), func(k int) *station { return p.w.station(ids[k]) })
	}
}

// shareOf lists the segments of a root that are in the process's custody.
func (p *process) shareOf(root history.Root) []*item {
	top := p.w.model.byHash[root.Hash]
	if top.shares == nil {
		top.shares = map[*roster]map[member.ID][]*item{}
	}
	if top.shares[p.roster] == nil {
		shares := map[member.ID][]*item{}
		for _, it := range p.w.segmentsOf(root) {
			for _, id := range p.roster.custodiansOf(it) {
				shares[id] = append(shares[id], it)
			}
		}
		top.shares[p.roster] = shares
	}
	return top.shares[p.roster][p.id]
}

// lacking lists what the disk lacks of its share of some roots.
func (p *process) lacking(roots ...history.Root) (items []*item) {
	for _, root := range roots {
		if p.holds[root] {
			continue
		}
		whole := true
		for _, it := range append(slices.Clip(p.shareOf(root)), p.w.lateNodesOf(root)...) {
			if !p.has(it) {
				if whole = false; !slices.Contains(items, it) {
					items = append(items, it)
				}
			}
		}
		p.holds[root] = whole
	}
	return items
}

func (p *process) lacks(root history.Root) bool { return len(p.lacking(root)) > 0 }

// copyIn gets as much of its share of some roots as it can find.
func (p *process) copyIn(roots []history.Root, find finder, then func()) {
	items := slices.DeleteFunc(p.lacking(roots...), func(it *item) bool { return find(it) == nil })
	if len(items) == 0 {
		p.onDisk(then)
		return
	}
	p.compute(&work{left: times(len(items), p.w.costs.copySegment), large: true, done: func() {
		p.fetchFrom(find, items, func() {}, func(missing *item) {
			if missing != nil {
				p.copyIn(roots, find, then)
			} else {
				then()
			}
		})
	}})
}

// sayHolds tells the machine of its heads, or else of those that it had when it began to copy, if it has its share of them.
func (p *process) sayHolds(earlier []history.Root) {
	for _, heads := range [][]history.Root{p.heads, earlier} {
		if slices.ContainsFunc(heads, p.lacks) {
			continue
		} else if !slices.Equal(heads, p.said) || !p.saidAfresh {
			p.checkpoints = append(p.checkpoints, savedHeads{p.w.now, heads})
			p.saidAfresh = true
			p.sayCheckpoint()
		}
		return
	}
}

// sayCheckpoint tells the machine of the last heads that the disk has saved as held, if there are any.
func (p *process) sayCheckpoint() {
	if len(p.checkpoints) == 0 {
		return
	}
	var hashes []chunk.Hash
	p.said = p.checkpoints[len(p.checkpoints)-1].heads
	for _, head := range p.said {
		hashes = append(hashes, head.Hash)
	}
	p.step(epoch.HoldsChanged{Roots: hashes, Saved: !p.saidAfresh})
}

// learned gives the copier a new head. Until the first repair pass, that is left to the pass.
func (p *process) learned(root history.Root) {
	if p.learnedAt[root] = p.w.now; !p.passed {
		p.previous = root
	} else if p.queue = append(p.queue, root); len(p.queue) == 1 {
		p.after(copyDelay, p.copyQueued)
	}
}

// working reports whether some job is getting on. One that can't find an old segment is not.
func (p *process) working() bool {
	for _, j := range p.jobs {
		if !j.built && !j.late {
			return true
		}
	}
	return false
}

// copyQueued is one round of the copier. It sees first to the segments of builders that are down, or to all if it
// has been hurried. For the rest it waits until the station has no work, or the oldest root has waited long enough.
// It begins again if it is hurried meanwhile, or a station goes down.
func (p *process) copyQueued() {
	roots, heads, hurried := slices.Clone(p.queue), p.heads, p.hurried
	up := slices.DeleteFunc(slices.Clone(p.roster.ids), p.seemsLost)
	urgent := func(it *item) bool { return hurried || slices.ContainsFunc(p.builders[string(it.key)], p.seemsLost) }
	done := func(bool) {
		p.sayHolds(heads)
		if p.queue, p.previous = p.queue[len(roots):], roots[len(roots)-1]; len(p.queue) > 0 {
			p.after(copyDelay, p.copyQueued)
		}
	}
	var giveWay func(replays bool)
	giveWay = func(replays bool) {
		switch {
		case !p.working() || p.w.now-p.learnedAt[roots[0]] >= copyTimeout:
			all := slices.Concat(p.bases, roots)
			p.bases = nil
			p.copyIn(all, p.among(p.roster.Copies()), func() {
				if replays {
					p.copyOrReplay(roots, func(*item) bool { return true }, done)
				} else {
					done(false)
				}
			})
		case p.hurried || slices.ContainsFunc(up, p.seemsLost):
			p.after(copyDelay, p.copyQueued)
		default:
			p.after(epoch.TickInterval, func() { giveWay(replays) })
		}
	}
	p.hurried = false
	p.copyOrReplay(roots, urgent, giveWay)
}

// copyOrReplay gets some of its share of the first roots in the queue. It has those replayed that it can't copy, until that fails.
func (p *process) copyOrReplay(roots []history.Root, wanted func(*item) bool, then func(ok bool)) {
	likely := p.among(p.roster.Copies())
	find := func(it *item) *station {
		if !wanted(it) {
			return nil
		}
		return likely(it)
	}
	var replayFrom func(i int)
	replayFrom = func(i int) {
		for i < len(roots) && !slices.ContainsFunc(p.lacking(roots[i]), wanted) {
			i++
		}
		if i == len(roots) {
			then(true)
			return
		}
		base := slices.Insert(slices.Clone(roots), 0, p.previous)[i]
		if !p.w.model.contains(roots[i], base) {
			base = p.newestHeldIn(roots[i])
		}
		p.askReplay(base, roots[i], func(err string) {
			if err != "" {
				then(false)
			} else {
				p.copyIn(roots[i:], find, func() { replayFrom(i + 1) })
			}
		})
	}
	p.copyIn(roots, find, func() { replayFrom(0) })
}

// newestHeldIn returns the newest root that another contains and of which the disk has its share.
func (p *process) newestHeldIn(root history.Root) history.Root {
	m, newest := p.w.model, p.w.model.empty
	for _, pub := range p.w.published {
		if pub.root != root && p.lists(pub.root) && m.contains(root, pub.root) && !m.contains(newest, pub.root) && !p.lacks(pub.root) {
			newest = pub.root
		}
	}
	return newest
}

// askReplay waits for its turn, as the machine remembers only one request.
func (p *process) askReplay(base, root history.Root, then func(err string)) {
	if p.asks = append(p.asks, ask{epoch.Replay{Base: base, Root: root}, then}); len(p.asks) == 1 {
		p.askNext()
	}
}

func (p *process) askNext() {
	p.w.counts["replay asked for"]++
	p.step(epoch.Missed{Replay: p.asks[0].Replay})
}

func (p *process) doForCustody(action epoch.Action) bool {
	switch a := action.(type) {
	case epoch.Replayed:
		if len(p.asks) == 0 || p.asks[0].Root.Hash != a.Root {
			p.w.violate("station %d was told of a replay that it had not asked for", p.number)
		}
		p.after(0, func() {
			then := p.asks[0].then
			if p.asks = p.asks[1:]; len(p.asks) > 0 {
				p.askNext()
			}
			then(a.Err)
		})
	case epoch.Held: // its queries take nothing from its copies
	case epoch.Lag:
		if p.lagUntil = 0; a > 0 {
			p.lagUntil = p.w.now + lagLife
		}
	default:
		return false
	}
	return true
}

// repair stands for a repair pass. It hears of the roots that other stations list, and searches all stations for its share.
// The station is ready if its last pass left nothing lacking.
func (p *process) repair() {
	if !p.witness.CaughtUp() {
		p.after(time.Second, p.repair)
		return
	}
	p.onDisk(func() {
		p.refill()
		var roots []history.Root
		for _, pub := range p.w.published {
			top := p.w.model.byHash[pub.root.Hash]
			if p.passed && p.w.now-pub.at < repairInterval || slices.Contains(p.queue, pub.root) {
				continue
			} else if p.has(top) || p.holderOf(top) != nil {
				p.store(top)
				roots = append(roots, pub.root)
			}
		}
		heads := p.heads
		p.copyIn(roots, p.holderOf, func() {
			if p.passed = true; !slices.ContainsFunc(roots, p.lacks) {
				p.setReady(true)
			}
			p.replayHead(roots, func() {
				p.replayLacking(roots, func() {
					p.setReady(!slices.ContainsFunc(roots, p.lacks))
					p.sayHolds(heads)
					p.after(repairInterval, p.repair)
				})
			})
		})
	})
}

// replayHead has a head that is among the roots replayed from the station's checkpoint, if the disk lacks part of it.
func (p *process) replayHead(roots []history.Root, then func()) {
	for _, head := range p.heads {
		for _, base := range p.said {
			if base != head && slices.Contains(roots, head) && p.lacks(head) && p.w.model.contains(head, base) {
				p.askReplay(base, head, func(string) { p.copyIn([]history.Root{head}, p.holderOf, then) })
				return
			}
		}
	}
	then()
}

func (p *process) setReady(ready bool) {
	if p.ready != ready {
		p.ready = ready
		p.step(epoch.ReadyChanged{Ready: ready})
	}
}

// refill gets the station's share of the runs at once.
func (p *process) refill() {
	for _, c := range p.w.model.commits {
		if it := c.run; it.twice && slices.Contains(p.roster.custodiansOf(it), p.id) && !p.has(it) && p.holderOf(it) != nil {
			p.store(it)
		}
	}
}

// replayLacking has the roots replayed that the disk still lacks, oldest first, until one fails.
func (p *process) replayLacking(roots []history.Root, then func()) {
	i := slices.IndexFunc(roots, p.lacks)
	if i < 0 {
		then()
		return
	}
	p.askReplay(p.newestHeldIn(roots[i]), roots[i], func(string) {
		p.copyIn(roots[i:], p.holderOf, func() {
			if p.lacks(roots[i]) {
				then()
			} else {
				p.replayLacking(roots[i+1:], then)
			}
		})
	})
}

// survey finds the stations that say what they hold, apart from hidden ones.
// Like custody.Survey, it waits some time for a silent one, if that has a stream to it or can't yet have missed a ping.
func (p *process) survey(hidden []member.ID, then func(heard []*station)) {
	var heard []*station
	silent := slices.DeleteFunc(slices.Clone(p.w.fleet), func(st *station) bool { return slices.Contains(hidden, st.id) })
	timeout := surveyTimeout + member.Slack(len(p.roster.ids))
	end := p.w.now + timeout
	var listen func()
	listen = func() {
		silent = slices.DeleteFunc(silent, func(st *station) bool {
			if p.inReach(st) && !st.hung {
				heard = append(heard, st)
			}
			stalls := st.process != nil && st.process.paused && p.w.now-st.process.pausedAt < timeout
			return p.inReach(st) || !p.attached[st.id] && !stalls
		})
		if len(silent) > 0 && p.w.now < end {
			p.after(epoch.TickInterval, listen)
		} else {
			then(heard)
		}
	}
	p.after(p.w.costs.mostRoundTrip, listen)
}

func (p *process) planReplay(a epoch.Plan) {
	f := p.flights[a.Flight]
	f.replays = *a.Replay
	p.survey(a.Hidden, func(heard []*station) {
		if f.ended {
			return
		}
		p.onRoot(a.Flight, a.Base, p.w.costs.planOffer, func(err string) epoch.Event {
			if err != "" {
				return epoch.Planned{Flight: a.Flight, Err: err}
			}
			f.lost = slices.DeleteFunc(p.w.lateNodesBeyond(a.Base, *a.Replay), func(it *item) bool { return anyHas(heard, it) })
			planned, lost := p.findLost(a, heard, len(f.lost) > 0)
			for _, seg := range lost {
				f.lost = append(f.lost, p.w.model.byHash[seg.Hash])
			}
			f.plannedAt = p.w.now
			return planned
		})
	})
}

func anyHas(stations []*station, it *item) bool {
	return slices.ContainsFunc(stations, func(st *station) bool { return st.has(it) })
}

// lostBeyond lists the segments of a root that another lacks and none of some stations has.
func (p *process) lostBeyond(base, root history.Root, heard []*station) []prolly.Subtree {
	m := p.w.model
	old := map[chunk.Hash]bool{{}: true}
	for _, seg := range m.tops[base.Top] {
		old[seg.Hash] = true
	}
	return slices.DeleteFunc(slices.Clone(m.tops[root.Top]), func(seg prolly.Subtree) bool {
		return old[seg.Hash] || anyHas(heard, m.byHash[seg.Hash])
	})
}

// wholeBefore returns base if it has lost no segments since the checkpoints, or else the newest of those that hasn't.
func (p *process) wholeBefore(base history.Root, checkpoints []chunk.Hash, heard []*station) history.Root {
	var roots []history.Root
	for _, pub := range p.w.published {
		if pub.root != base && slices.Contains(checkpoints, pub.root.Hash) && p.lists(pub.root) && p.w.model.contains(base, pub.root) {
			roots = append(roots, pub.root)
		}
	}
	roots = append(roots, base)
	for _, root := range slices.Backward(roots[1:]) {
		if len(p.lostBeyond(roots[0], root, heard)) == 0 {
			return root
		}
	}
	return roots[0]
}

// findLost plans the lost segments of a root: from the empty root if it has been recomputed since the base, and else from one that is whole.
// If top nodes are lost, it plans all of the root. It also returns the lost segments, which the replay must make in either case.
func (p *process) findLost(a epoch.Plan, heard []*station, topLost bool) (epoch.Planned, []prolly.Subtree) {
	m, lost := p.w.model, p.lostBeyond(a.Base, *a.Replay, heard)
	if len(lost) == 0 && !topLost {
		return epoch.Planned{Flight: a.Flight}, nil
	}
	a.Holding = a.Replay
	planned := m.plan(a)
	if whole := p.wholeBefore(a.Base, a.Checkpoints, heard); planned.From == nil && whole != a.Base {
		a.Base, lost = whole, p.lostBeyond(whole, *a.Replay, heard)
		planned = m.plan(a)
		planned.From = cmp.Or(planned.From, &whole)
		p.w.counts["replay planned from an older root"]++
	}
	if planned.TopLost = topLost; topLost {
		p.w.counts["replay planned for top nodes"]++
	} else {
		planned.Lost = lost
	}
	p.w.counts["replay planned"]++
	if slices.ContainsFunc(lost, func(seg prolly.Subtree) bool { return p.bench.Of(idOf(m.byHash[seg.Hash].builder)) != 0 }) {
		p.w.counts[benchedReplayed]++
	}
	return planned, lost
}
