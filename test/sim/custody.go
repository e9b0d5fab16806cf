package main

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const (
	// inventoryInterval is the time between two inventories. A real station also takes one when it sees that it has missed a root.
	inventoryInterval = 5 * time.Second
	// surveyTimeout is how long a station of a small fleet may take to say which segments it has, or to answer a ping.
	surveyTimeout = 5 * time.Second
	// lagLife is how long the sequencer's word for the lag counts.
	lagLife = 15 * time.Second
	// likelyHolders is how many stations of a key's order a job asks for an old segment.
	likelyHolders = 5
)

// custody is the I/O layer of a process's share.Machine.
type custody struct {
	share      *share.Machine
	cancels    map[int]func()         // of its tasks
	builders   map[string][]member.ID // the last two that it has heard of for each anchor, latest first
	holds      map[history.Root]bool  // the roots of which the disk is known to have its share
	said       []history.Root         // in its last HoldsChanged
	saidAfresh bool                   // since it started, and by its present roster
	asks       []ask                  // for replays; the machine has the first
	lagUntil   time.Duration          // for how long it shows the lag that the sequencer told it of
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

func (p *process) startCustody() {
	p.custody = custody{cancels: map[int]func(){}, builders: map[string][]member.ID{}, holds: map[history.Root]bool{},
		share: share.New(share.Config{AuditIn: share.Daily, InventoryInterval: inventoryInterval})}
	p.share.HeadsChanged(0, p.heads)
}

// stepCustody carries out what the share's machine says.
func (p *process) stepCustody() {
	n := len(p.roster.ids)
	s := share.Situation{Slack: member.Slack(n), Large: n > member.SmallFleet}
	if p.share.Copying() {
		s.Lost = slices.DeleteFunc(slices.Clone(p.roster.ids), func(id member.ID) bool { return !p.seemsLost(id) })
	}
	for _, action := range p.share.Next(p.clock(), s) {
		switch a := action.(type) {
		case share.Task:
			p.startTask(a)
		case share.Cancel:
			if cancel := p.cancels[a.ID]; cancel != nil {
				cancel()
			}
		case share.Holds:
			p.sayHolds(a.Heads)
		}
	}
	if ready := p.witness.CaughtUp() && p.share.Ready(); p.ready != ready {
		p.ready = ready
		p.step(epoch.ReadyChanged{Ready: ready})
	}
}

func (w *world) rootOf(h chunk.Hash) history.Root {
	if i := slices.IndexFunc(w.published, func(pub publication) bool { return pub.root.Hash == h }); i >= 0 {
		return w.published[i].root
	}
	return w.model.empty
}

func (p *process) sayHolds(hashes []chunk.Hash) {
	var heads []history.Root
	for _, h := range hashes {
		if heads = append(heads, p.w.rootOf(h)); p.lacks(p.w.rootOf(h)) {
			p.w.violate("false checkpoint: station %d lacks its share of root %s", p.number, h.Short())
		}
	}
	if !slices.Equal(heads, p.said) || !p.saidAfresh {
		p.checkpoints, p.saidAfresh = append(p.checkpoints, savedHeads{p.w.now, heads}), true
		p.sayCheckpoint()
	}
}

// A custodyTask is one of the share's machine that is under way.
type custodyTask struct {
	*process
	share.Task
	result share.Result
	ended  bool
}

func (t *custodyTask) end() {
	if !t.ended {
		t.ended = true
		t.after(0, func() {
			delete(t.cancels, t.ID)
			t.result.Shares = t.Shares
			t.share.Ended(t.clock(), t.ID, t.result)
			t.stepCustody()
		})
	}
}

func (p *process) startTask(task share.Task) {
	t := &custodyTask{process: p, Task: task}
	p.w.counts["custody: "+t.Step.String()]++
	p.cancels[t.ID], t.Shares = t.end, slices.Clone(t.Shares)
	switch t.Step {
	case share.Diff, share.List:
		p.onDisk(t.list)
	case share.Copy:
		t.copy()
	case share.Rescue:
		t.leaveOut(func(it *item) bool { return !slices.ContainsFunc(p.builders[string(it.key)], p.seemsLost) })
		t.get(p.among(p.roster.Copies()))
	case share.Fetch:
		t.get(p.among(likelyHolders))
	case share.Search:
		t.get(p.holderOf)
	case share.Survey:
		p.survey(nil, t.countLost)
	case share.Replay, share.Remake:
		t.replay(t.Shares[0])
	case share.Rebuild: // within the promises, a replay can always do it
		t.result.Err = share.ErrTooSoon
		t.end()
	default:
		p.onDisk(t.chore)
	}
}

func (t *custodyTask) list() {
	for i, sh := range t.Shares {
		if !sh.Unpublished {
			sh.Root = t.w.rootOf(sh.Root.Hash)
		}
		sh.Age.Time = int64(slices.IndexFunc(t.w.published, func(pub publication) bool { return pub.root == sh.Root }))
		sh.Segments, sh.Err = nil, nil
		for _, it := range t.lacking(sh.Root) {
			sh.Segments = append(sh.Segments, prolly.Subtree{Hash: it.hash, Anchor: it.key})
		}
		t.Shares[i] = sh
	}
	t.end()
}

// copy gives way for as long as the station has work, and may.
func (t *custodyTask) copy() {
	if t.working() && t.clock() < t.GiveWay && !t.ended {
		t.after(epoch.TickInterval, t.copy)
	} else {
		t.get(t.among(t.roster.Copies()))
	}
}

// leaveOut takes some segments from the shares, and returns the rest.
func (t *custodyTask) leaveOut(done func(*item) bool) (left []*item) {
	for i := range t.Shares {
		sh := &t.Shares[i]
		sh.Segments, sh.Err = slices.DeleteFunc(slices.Clone(sh.Segments), func(seg prolly.Subtree) bool { return done(t.w.model.byHash[seg.Hash]) }), nil
		for _, seg := range sh.Segments {
			if sh.Err = op.ErrUnreachable; !slices.Contains(left, t.w.model.byHash[seg.Hash]) {
				left = append(left, t.w.model.byHash[seg.Hash])
			}
		}
	}
	return left
}

// get fetches as much of the shares as it can find.
func (t *custodyTask) get(find finder) {
	if t.ended {
		return
	}
	items := slices.DeleteFunc(t.leaveOut(t.has), func(it *item) bool { return find(it) == nil })
	if len(items) == 0 {
		t.onDisk(t.end)
		return
	}
	moved := func() { t.share.Moved(t.clock(), t.ID) }
	t.compute(&work{left: times(len(items), t.w.costs.copySegment), large: true, moved: moved, done: func() {
		t.fetchFrom(find, items, moved, func(*item) { t.get(find) })
	}})
}

func (t *custodyTask) countLost(heard []*station) {
	for i := range t.Shares {
		t.Shares[i].Lost = 0
		for _, seg := range t.Shares[i].Segments {
			if !anyHas(heard, t.w.model.byHash[seg.Hash]) {
				t.Shares[i].Lost++
			}
		}
	}
	t.end()
}

func (t *custodyTask) replay(sh share.Share) {
	base := sh.Base
	if t.Step == share.Remake || base.Hash.IsZero() || !t.w.model.contains(sh.Root, base) {
		base = t.newestHeldIn(sh.Root)
	}
	t.askReplay(base, sh.Root, func(err string) {
		if err != "" {
			t.result.Err = errors.New(err)
		}
		t.end()
	})
}

// chore hears of the roots that other stations list, and gets the station's runs.
func (t *custodyTask) chore() {
	t.refill()
	for _, pub := range t.w.published {
		top, due := t.w.model.byHash[pub.root.Hash], t.Urgency == share.AtOnce || t.w.now-pub.at >= inventoryInterval
		if t.Step == share.Retained && t.has(top) {
			t.result.Roots = append(t.result.Roots, pub.root.Hash)
		} else if t.Step == share.Inventory && due && !t.holds[pub.root] && t.holderOf(top) != nil {
			t.store(top)
			t.share.Named(pub.root.Hash)
		}
	}
	t.end()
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

// working reports whether some job is getting on. One that can't find an old segment is not.
func (p *process) working() bool {
	for _, j := range p.jobs {
		if !j.built && !j.late {
			return true
		}
	}
	return false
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
	case epoch.Lag:
		if p.lagUntil = 0; a > 0 {
			p.lagUntil = p.w.now + lagLife
		}
	default:
		return false
	}
	return true
}

// refill gets the station's share of the runs at once.
func (p *process) refill() {
	for _, c := range p.w.model.commits {
		if it := c.run; it.twice && slices.Contains(p.roster.custodiansOf(it), p.id) && !p.has(it) && p.holderOf(it) != nil {
			p.store(it)
		}
	}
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
