package main

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/prolly"
)

// A liar makes wrong work that its side's sums can't show. Only the other side keeps that from a root.
const (
	lyingSource  flaw = "lying source"  // it alters the sorted edits that it serves, or that it sends with orders
	lyingBuilder flaw = "lying builder" // it alters the edits that it applies
	lyingLead    flaw = "lying lead"    // it alters a segment of its roots, and tries to spoil the other side too
)

var lies = []flaw{lyingSource, lyingBuilder, lyingLead}

func (w *world) liar() *station {
	if i := slices.IndexFunc(w.fleet, func(st *station) bool { return slices.Contains(lies, st.flaw) }); i >= 0 {
		return w.fleet[i]
	}
	return nil
}

// lie checks that calls get right roots while one station lies, and counts whom the sequencer names.
func (s *storm) lie(f flaw, liar *station) {
	ids := s.roster().Succession()
	for _, id := range ids {
		s.station(id).process.refill()
	}
	if partner := s.partner(); s.chance(0.4) && partner != nil {
		liar = partner
	}
	s.counts[string(f)]++
	s.record(liar, "!", string(f))
	liar.flaw = f
	s.demandProgress("a "+string(f), ids)
	for _, id := range ids {
		for _, p := range s.station(id).process.machine.PassedOver() {
			if p.Why == epoch.Outvoted.String() && p.Station == liar.id {
				s.counts["liar named"]++
			} else if p.Why == epoch.Outvoted.String() {
				s.counts["another named in place of the liar"]++
			}
		}
	}
	s.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(s.fleet, (*station).isSequencing) })
	liar.flaw = ""
	// An operator repairs it, and restarts all, so that nobody is left out.
	s.takeDown(false, s.stationsOf(ids)...)()
	s.run(2 * silenceTimeout)
	s.checkEnd()
}

func (st *station) isSequencing() bool { return st.process != nil && st.process.machine.Sequencing() }

func (w *world) partner() *station {
	if id := w.station(w.roster().ids[0]).process.machine.Partner(); !id.IsZero() {
		return w.station(id)
	}
	return nil
}

// altered returns other edits of the same documents.
func altered(rows []row) []row {
	rows = slices.Clone(rows)
	for i := range rows {
		if rows[i].key[:1] == documents {
			rows[i].value++
		}
	}
	return rows
}

// sign stands for a lead's signature. No lead may come to a wrong root unless the liar is on its side, whoever else it has misled.
func (p *process) sign(root history.Root, sides epoch.Sides, other member.ID) {
	w := p.w
	if !sides.Apart(p.id, other) {
		w.violate("one side: station %d signed with station %d, which is on its side", p.number, numberOf(other))
	}
	liar, right := w.liar(), root == w.model.rootOf(w.model.commitsOf(root))
	if !right && liar != nil && sides.Apart(p.id, liar.id) {
		w.violate("spoiled side: station %d signed the wrong root %s, although the liar is on the other side", p.number, root.Hash.Short())
	} else if !right {
		w.counts["wrong root half signed"]++
		if liar == nil && w.checker.sums == "" {
			w.checker.sums = "the sides made different roots"
		}
	}
}

func (p *process) doForSeals(action epoch.Action) bool {
	switch a := action.(type) {
	case epoch.Sign:
		p.sign(a.Root, a.Sides, a.Sequencer)
		half := epoch.Half{Terms: seal.Terms{Root: a.Root.Hash, Leads: [2]member.ID{a.Sequencer, p.id}, Sides: a.Sides.Hash()}}
		p.after(0, func() { p.step(epoch.Signed{Flight: a.Flight, Half: half}) })
	case epoch.Countersign:
		e := epoch.Sealed{Flight: a.Flight}
		if t := a.Half.Terms; t.Leads != [2]member.ID{p.id, a.Partner} || t.Sides != a.Sides.Hash() || t.Root != a.Root.Hash {
			e.Err = "it has signed other terms"
		} else {
			p.sign(a.Root, a.Sides, a.Partner)
			p.w.checker.sealed[a.Root] = true
		}
		p.after(0, func() { p.step(e) })
	default:
		return false
	}
	return true
}

// misbuild is how a lying lead makes a root: with another value in one segment.
func (p *process) misbuild(a epoch.Assemble) (tasks []prolly.Task, built []prolly.Subtree) {
	tasks, built = a.Built.All(), slices.Collect(a.Built.Segments())
	if p.flaw != lyingLead || a.Check == nil || len(built) == 0 {
		return tasks, built
	}
	if it := p.w.model.byHash[built[0].Hash]; it != nil && len(it.entries) > 0 {
		entries := slices.Clone(it.entries)
		entries[0].value++
		built[0] = p.w.model.newSegment(built[0].Span, entries)
		p.store(p.w.model.byHash[built[0].Hash])
	}
	return tasks, built
}

// meddle has a lying lead try to spoil the other side. It gives that side's stations false jobs under the true names, on
// the true sides and on others. As sequencer, it also tells the partner to build on a wrong root.
func (p *process) meddle(a *epoch.SendDown) {
	if p.flaw != lyingLead {
		return
	}
	if a.Assignment != nil && a.Assignment.After == 0 && p.wrongRoot != nil && p.w.chance(0.3) &&
		p.w.model.commitsOf(*p.wrongRoot).holds(p.w.model.commitsOf(a.Assignment.Base)) {
		a.Assignment = new(*a.Assignment)
		a.Assignment.Base = *p.wrongRoot
	}
	if a.Order == nil || a.Order.Stage != epoch.Documents || len(a.Order.Inputs) > 0 {
		return
	}
	for _, id := range p.roster.ids {
		for _, sides := range []epoch.Sides{a.Order.Sides, {Number: a.Order.Sides.Number}} {
			if e, order := p.down[id], *a.Order; e != nil && a.Order.Sides.Apart(id, p.id) {
				order.Sides, order.Inline = sides, [][]byte{encodeRows(altered(decodeRows(order.Inline...)))}
				e.send(0, func() { e.far.p.step(epoch.GotDown{From: p.id, Down: epoch.Down{Order: &order}}) })
			}
		}
	}
}
