package main

import (
	"slices"
	"strings"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// These are the checks on copies and replays.

// longestCopy is the time after which a sequencer may let go of an epoch that is not copied.
const longestCopy = 3 * time.Minute

// watch checks one step of a machine, before its actions are carried out.
func (p *process) watch(event epoch.Event, actions []epoch.Action) {
	switch e := event.(type) {
	case epoch.GotUp:
		p.attached[e.From] = p.attached[e.From] || e.Hello != nil
	case epoch.Opened:
		delete(p.attached, e.From)
	case epoch.Closed:
		delete(p.attached, e.From)
	}
	if leading := p.machine.Leading(); leading != p.leads { // a term begins or ends
		p.leads = leading
		clear(p.attached)
		return
	}
	var ended []*flight
	var replayed []epoch.Replayed
	failed := 0
	for _, action := range actions {
		switch a := action.(type) {
		case epoch.SendDown:
			if a.Replayed != nil && a.Replayed.Err == "" {
				replayed = append(replayed, *a.Replayed)
			}
		case epoch.Build:
			if c, by := &p.w.checker, (builtBy{a.Order.Name, p.number}); c.built != nil {
				c.builtTwice, c.built[by] = c.builtTwice || c.built[by], true
			}
		case epoch.Warn:
			if strings.Contains(a.Why, "did not give segment") || strings.Contains(a.Why, "where another built") {
				p.w.checker.remade = a.Why
			}
			if strings.HasPrefix(a.Text, "a published epoch") {
				failed++
			}
		case epoch.End:
			if f := p.flights[a.Flight]; f != nil {
				ended = append(ended, f)
			}
		}
	}
	for _, f := range ended {
		if it := p.uncopiedOf(f); it != nil && failed == 0 {
			p.w.violate("early checkpoint: station %d let go of root %s, whose segment %s has not been copied", p.number, f.voted.Hash.Short(), it.hash.Short())
		} else if it != nil {
			failed--
		}
		if slices.ContainsFunc(replayed, func(r epoch.Replayed) bool { return r.Root == f.replays.Hash }) {
			p.checkReplayed(f)
		}
	}
}

// uncopiedOf returns a segment that keeps a published epoch from being let go of: fewer than two stations have had it or
// their share of a later root, and one that hasn't is a custodian in touch with the sequencer. It returns nil if
// the epoch is too old. It goes by the sequencer's roster, as a newer one may be beyond a split.
func (p *process) uncopiedOf(f *flight) *item {
	w := p.w
	isVoted := func(pub publication) bool { return pub.root == f.voted }
	if w.now-f.votedAt > longestCopy || !slices.ContainsFunc(w.published, isVoted) {
		return nil
	}
	w.counts["checkpoint checked"]++
	for _, it := range w.segmentsOf(f.voted) {
		copies, wanting := len(it.hadBy.list()), false
		for _, id := range p.roster.custodiansOf(it) {
			switch {
			case copies >= 2 || it.hadBy.has(numberOf(id)):
			case p.hasPassed(id, f.voted):
				copies++
			case p.attached[id]:
				wanting = true
			}
		}
		if copies < 2 && wanting {
			return it
		}
	}
	return nil
}

// hasPassed reports whether a station has had its share of a root that the sequencer may have taken for its tip after another.
func (p *process) hasPassed(id member.ID, root history.Root) bool {
	m := p.w.model
	lacked := func(it *item) bool {
		return !it.hadBy.has(numberOf(id)) && slices.Contains(p.roster.custodiansOf(it), id)
	}
	return slices.ContainsFunc(p.w.published, func(pub publication) bool {
		later := m.contains(pub.root, root) || p.mayLose && !m.contains(root, pub.root)
		return later && !slices.ContainsFunc(p.w.segmentsOf(pub.root), lacked)
	})
}

// checkReplayed demands that a replay which is said to have ended well has put each lost segment, or the lost top nodes, on a disk.
func (p *process) checkReplayed(f *flight) {
	for _, it := range f.lost {
		if it.storedAt < f.plannedAt {
			p.w.violate("false replay: station %d said that root %s was replayed, but %s was not made", p.number, f.replays.Hash.Short(), it.hash.Short())
		}
	}
	if len(f.lost) > 0 {
		p.w.counts["replay checked"]++
	}
}

// A reader wants every segment of a root that a call has returned. It never asks for a replay.
type reader struct {
	root   history.Root
	at     *station
	began  time.Duration
	wanted []*item
	took   time.Duration
}

// read starts a reader, unless the root has one. If its station is lost, it waits for that.
func (w *world) read(root history.Root, at *station) {
	if slices.ContainsFunc(w.readers, func(r *reader) bool { return r.root == root }) {
		return
	}
	r := &reader{root: root, at: at, began: w.now, wanted: slices.Concat(w.segmentsOf(root), w.lateNodesOf(root))}
	w.readers = append(w.readers, r)
	var try func()
	try = func() {
		if r.at.retired {
			r.at = w.station(w.roster().ids[0])
		}
		if p := r.at.process; p.running() {
			r.wanted = slices.DeleteFunc(r.wanted, func(it *item) bool { return p.holderOf(it) != nil })
		}
		if r.took = w.now - r.began; len(r.wanted) > 0 {
			w.after(500*time.Millisecond, try)
		}
	}
	w.after(w.between(0, time.Second), try)
}

// uncopiedRoot says what keeps the roots from being at rest, if anything does.
func (w *world) uncopiedRoot() string {
	for _, r := range w.readers {
		if len(r.wanted) > 0 {
			return "unreadable root: " + r.at.name() + " can't get segment " + r.wanted[0].hash.Short() + " of " + r.root.Hash.Short()
		}
	}
	var why []string // all of them, as one station's stuck replay leaves copies missing, and a lag at others
	for _, id := range w.roster().ids {
		p := w.station(id).process
		for _, pub := range w.published {
			if w.model.byHash[pub.root.Hash].copies > 0 && (!p.lists(pub.root) || p.lacks(pub.root)) {
				why = append(why, "missing copy: "+p.name()+" lacks its share of root "+pub.root.Hash.Short())
				break
			}
		}
		if len(p.asks) > 0 {
			why = append(why, "stuck replay: "+p.name()+" waits for that of root "+p.asks[0].Root.Hash.Short())
		} else if w.now < p.lagUntil {
			why = append(why, "false lag: "+p.name()+" is still told of one")
		}
	}
	return strings.Join(why, "; also: ")
}
