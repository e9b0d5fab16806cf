package main

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/station/epoch"
)

// A flight is what the I/O layer keeps for an epoch, from Plan to End.
type flight struct {
	ended  bool
	inline [3][]row // by stage
	frames []*item  // its root, which goes with the vote

	voted   history.Root // in which it was published
	votedAt time.Duration

	// Of a replay: its root, and what its plan found to be lost.
	replays   history.Root
	lost      []*item
	plannedAt time.Duration
}

func (p *process) doForSequencer(action epoch.Action) bool {
	m, costs := p.w.model, p.w.costs
	switch a := action.(type) {
	case epoch.Plan:
		p.flights[a.Flight] = new(flight)
		if a.Replay != nil {
			p.planReplay(a)
			break
		}
		p.onRoot(a.Flight, a.Base, times(len(a.Offers), costs.planOffer), func(err string) epoch.Event {
			if a.Claimed && !p.w.checker.sealed[a.Base] {
				err = "its base has no seal"
			}
			if err != "" {
				return epoch.Planned{Flight: a.Flight, Err: err}
			}
			planned := m.plan(a)
			if a.Sequencer.IsZero() {
				p.w.notePlan(a, planned)
			}
			return planned
		})
	case epoch.Divide:
		divided, inline := m.divide(a)
		p.flight(a.Flight).inline[a.Stage] = inline
		p.onRoot(a.Flight, a.Base, times(divided.Tasks.Len(), costs.listSegment), func(err string) epoch.Event {
			divided.Err = err
			return divided
		})
	case epoch.Assemble:
		p.onRoot(a.Flight, a.From, times(a.Built.Len(), costs.listSegment), func(err string) epoch.Event { return p.assemble(a, err) })
	case epoch.End:
		p.flight(a.Flight).ended = true
		delete(p.flights, a.Flight)
	case epoch.Vote:
		var frames []*item
		for _, number := range a.Flights {
			f := p.flight(number)
			frames, f.voted, f.votedAt = append(frames, f.frames...), a.Root, p.w.now
		}
		p.w.checkRoot(a.Root)
		p.checkTip(a.Root)
		p.holdBackTop(a.Root)
		p.w.publish(a.Root)
		p.w.spring(p.station, a)
		p.vote(a, frames)
	case epoch.Compare:
		p.onDisk(func() {
			tip, head := m.commitsOf(a.Tip), m.commitsOf(a.Head)
			e := epoch.Compared{Tip: a.Tip, Head: a.Head, Ahead: m.editsOf(head.minus(tip)), Behind: m.editsOf(tip.minus(head))}
			if e.Behind == 0 && !a.Weigh {
				e.Ahead = min(e.Ahead, 1)
			}
			if recomputes := func(n int) bool { return m.commits[n].recomputes }; slices.ContainsFunc(tip.minus(head).list(), recomputes) {
				e.Behind = math.MaxUint64
			} else if slices.ContainsFunc(head.minus(tip).list(), recomputes) {
				e.Ahead = math.MaxUint64
			}
			p.mayLose = p.mayLose || e.Behind > 0 && e.Ahead/2 > e.Behind
			p.step(e)
		})
	case epoch.Gather:
		p.gather(a)
	case epoch.Keep:
		p.fetch([]*item{m.byHash[a.Root.Hash]}, func() {}, func(*item) {})
	case epoch.Overdue:
		p.w.counts[a.Text]++
	case epoch.Warn:
		p.w.counts[a.Text]++
	default:
		return false
	}
	return true
}

func (p *process) flight(number epoch.Flight) *flight {
	if p.flights[number] == nil {
		p.w.violate("station %d asked for something in flight %d, which has ended or never began", p.number, number)
	}
	return p.flights[number]
}

// onRoot does some of a flight's work, which reads a root. Some answers are dropped once the flight has ended, and some still come.
func (p *process) onRoot(number epoch.Flight, root history.Root, cost time.Duration, answer func(err string) epoch.Event) {
	f := p.flight(number)
	top := []*item{p.w.model.byHash[root.Hash]}
	if p.w.checker.right[root] { // any other is of this sequencer's making
		top = append(top, p.w.lateNodesOf(root)...)
	}
	p.fetch(top, func() {}, func(missing *item) {
		p.compute(&work{left: cost, done: func() {
			switch {
			case f.ended && p.w.chance(0.5):
			case missing != nil:
				p.step(answer("no station in reach has the base"))
			case p.flaw == fullDisk || p.w.chance(p.w.noise.failed):
				p.w.counts["action failed"]++
				p.step(answer("the disk is full"))
			default:
				p.step(answer(""))
			}
		}})
	})
}

func (p *process) assemble(a epoch.Assemble, err string) epoch.Assembled {
	m := p.w.model
	if err == "" && a.Check != nil && !p.w.noSums {
		if err = m.check(a.Check); err != "" {
			p.w.noteSums(err)
			return epoch.Assembled{Flight: a.Flight, Err: err, Wrong: true}
		}
	}
	if err != "" {
		return epoch.Assembled{Flight: a.Flight, Err: err}
	}
	tasks, built := p.misbuild(a)
	root := m.assemble(a.From, tasks, built, a.Log)
	if p.flaw == lyingLead && a.Check != nil {
		p.wrongRoot = &root
	}
	if p.store(m.byHash[root.Hash]); a.Check != nil && p.flights[a.Flight] != nil {
		p.store(p.w.lateNodesBeyond(a.Check.Base, root)...)
		p.flights[a.Flight].frames = []*item{m.byHash[root.Hash]}
	}
	return epoch.Assembled{Flight: a.Flight, Root: root}
}

func (p *process) withInlineRows(number epoch.Flight, order epoch.Order) *epoch.Order {
	rows := slices.DeleteFunc(slices.Clone(p.flight(number).inline[order.Stage]), func(r row) bool { return taskAt(order.Tasks, r.key) < 0 })
	if p.flaw == lyingSource {
		rows = altered(rows)
	}
	if len(rows) > 0 {
		order.Inline = [][]byte{encodeRows(rows)}
	}
	return &order
}

// gather makes a casual call with the commits of one root that another lacks.
func (p *process) gather(a epoch.Gather) {
	m := p.w.model
	commits := m.commitsOf(a.Root).minus(m.commitsOf(a.Base))
	ended := func() { p.step(epoch.Gathered{Root: a.Root}) }
	p.w.counts["gathered another root"]++
	p.fetch(m.itemsOf(m.runsOf(commits)), func() {}, func(missing *item) {
		if missing != nil || len(commits) == 0 {
			ended()
		} else {
			p.submit(&call{runs: commits, needs: commits, casual: true, ended: func(*epoch.Answer) { ended() }})
		}
	})
}
