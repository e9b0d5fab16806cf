package main

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// A call waits at one station for a root.
type call struct {
	runs   set // that it brings
	needs  set // that its root must hold
	casual bool
	ended  func(*epoch.Answer) // with nil if it got no root

	at       *process
	number   uint64
	rows     epoch.Name
	floor    set  // what had been fresh when it began
	partial  bool // some plan took only a part of it
	told     epoch.Tell
	advanced time.Duration // when it was last told so
	queued   bool          // it has been told a place

	began, took time.Duration
	over        bool
	answer      *epoch.Answer
}

// submit sorts a call's runs, which are on the disk, and gives it to the intake.
func (p *process) submit(c *call) {
	m := p.w.model
	offer := epoch.Offer{Runs: m.runsOf(c.runs), Casual: c.casual}
	p.compute(&work{left: times(offer.Edits(), p.w.costs.sortEdit), large: offer.Edits() > p.w.costs.inlineEdits, dropped: &c.over, done: func() {
		p.calls++
		c.at, c.number, c.floor, offer.Call, p.waiting[p.calls] = p, p.calls, p.w.checker.fresh, p.calls, c
		if rows, _ := m.sort(offer.Runs); weightOf(rows) > p.w.costs.inlineEdits {
			offer.Held, c.rows = true, epoch.NameOfRuns(offer.Runs)
			p.hold(c.rows, rows)
		} else if len(offer.Runs) > 0 {
			offer.Chunks = [][]byte{encodeRows(rows)} // of which only the size is read
		}
		p.step(epoch.Submit{Offer: offer})
	}})
}

// end ends a call, unless it has ended.
func (c *call) end(answer *epoch.Answer) {
	if c.over {
		return
	}
	c.over, c.answer = true, answer
	if p := c.at; c.number > 0 {
		p.do(func() {
			delete(p.waiting, c.number)
			p.releaseRows(c.rows)
			p.step(epoch.Withdraw{Call: c.number})
		})
	}
	c.ended(answer)
}

func (p *process) doForIntake(action epoch.Action) bool {
	switch a := action.(type) {
	case epoch.Tell:
		c := p.call(a.Call)
		if c.told, c.queued = a, c.queued || a.Place > 0; c.casual && a.Waiting != "" {
			p.after(0, func() { c.end(nil) })
		}
	case epoch.Advanced:
		p.call(a.Call).advanced = p.w.now
	case epoch.Finish:
		c := p.call(a.Call)
		p.w.checkAnswer(c, a)
		p.after(0, func() { p.learn([]history.Root{a.Answer.Root}, func() { p.finish(c, a.Answer) }) })
	default:
		return false
	}
	return true
}

func (p *process) call(number uint64) *call {
	if p.waiting[number] == nil {
		p.w.violate("station %d spoke of call %d, which has ended or never began", p.number, number)
	}
	return p.waiting[number]
}

func (p *process) finish(c *call, answer *epoch.Answer) {
	if commits := p.w.model.commitsOf(answer.Root); commits.holds(c.needs) {
		c.end(answer)
	} else if !c.over {
		p.w.counts["answer lacked something"]++
		p.step(epoch.Unmet{Call: c.number, Why: "it needs commits that the root lacks", RunsHeld: commits.holds(c.runs)})
	}
}

// A boat makes commits, and one call at a time.
type boat struct {
	w       *world
	number  int
	settled set // the commits of its last root
	known   set // those, and all that it has made or got in swaps
	call    *call
}

func (w *world) addBoat() *boat {
	w.boats = append(w.boats, &boat{w: w, number: len(w.boats)})
	return w.boats[len(w.boats)-1]
}

func (b *boat) commit(docs []int, edits uint64) *commit {
	c := b.w.model.newCommit(b.number, b.known, docs, edits)
	b.known = b.known.with(c.number)
	return c
}

// someDocuments picks n at random.
func (w *world) someDocuments(n int) (docs []int) {
	for range n {
		docs = append(docs, w.dice.IntN(w.shape.documents))
	}
	return docs
}

// callAt hands runs over at a running station, and waits there for a root with all that the boat knows.
func (b *boat) callAt(p *process, runs set) *call {
	w := b.w
	c := &call{runs: runs, needs: b.known, at: p, began: w.now}
	c.ended = func(answer *epoch.Answer) {
		if b.call, c.took = nil, w.now-c.began; answer != nil {
			w.counts["call answered"]++
			w.read(answer.Root, p.station)
			b.settled = w.model.commitsOf(answer.Root)
			b.known = b.known.union(b.settled)
		}
	}
	b.call, w.calls = c, append(w.calls, c)
	items := w.model.itemsOf(w.model.runsOf(runs))
	p.upload(c, func() {
		p.store(items...)
		p.copyOut(items, slices.DeleteFunc(p.roster.Succession(), func(id member.ID) bool { return !p.seemsDown(id) }), func(ok bool) {
			if ok {
				p.submit(c)
			} else {
				c.end(nil)
			}
		})
	})
	return c
}

func (b *boat) pending() set { return b.known.minus(b.settled) }

// newCall has a boat that is up to date make one commit, and hand it in.
func (w *world) newCall(at *station, docs []int, edits uint64) *call {
	b := w.addBoat()
	b.settled = w.model.commitsOf(at.heads[0])
	b.known = b.settled
	b.commit(docs, edits)
	return b.callAt(at.process, b.pending())
}
