//go:build linux

package scale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/tools/internal/survey"
)

const (
	ageingEdits = 10
	sizedEvery  = 7 // of the many calls of a herd or a steady load, one in so many has its U and D taken
)

func (m *machine) lone(ctx context.Context) { m.loneCalls(ctx, "lone", false) }

// loneCalls makes one call of each kind with nothing else going on, and measures the stations
// until it has its root and until they are quiet. Neither should depend on the atlas's size.
func (m *machine) loneCalls(ctx context.Context, name string, tenth bool) {
	_, boats, _ := m.layout.cast(0, len(loneKinds), m.SmallSite)
	waves := first([]wave{{Edits: m.Edits, Moves: m.Moves}, {Edits: m.Edits, Moves: m.Moves, Scattered: 100}, {Edits: m.SmallEdits}}, len(boats))
	for i := range waves {
		waves[i].Name, waves[i].Count, waves[i].Tenth = m.Take+"/"+name+"-"+loneKinds[i], 1, tenth
	}
	trips := m.sail(ctx, name, boats, waves, true, func(t *trip, i int) { t.Step, t.Kind = waves[i].Name, loneKinds[i] })
	for i := range waves {
		m.step(ctx, name+"-"+loneKinds[i], m.ChoreLimit, func(ctx context.Context, s step) error {
			synced := func() { m.board.write(ctx, newNote(syncedTopic, s.name, true)) }
			if boats[i].machine == m.Index {
				if t := trips[boats[i].slot]; t != nil { // it is nil on a machine that has started again
					t.synced = synced
					makeCalls(ctx, s, []*trip{t})
				}
				synced() // if it failed
			}
			if m.Station && m.board.read(ctx, syncedTopic, s.name, new(bool)) == nil {
				m.postUsage(ctx, s.name+untilRoot, s.before)
			}
			return m.awaitQuiet(ctx, s)
		})
	}
	m.tallyAll(ctx, name, trips, false)
}

// sail gets boats ready, each with the next voyage of some waves, and returns this machine's trips by slot.
// The function assign gives the ith its step, kind and time. Lone calls need a quiet shore.
func (m *machine) sail(ctx context.Context, name string, boats []berth, waves []wave, lone bool, assign func(t *trip, i int)) []*trip {
	trips := make([]*trip, len(m.peers))
	m.between(ctx, name+"-sail", false, max(m.allowed, m.ChoreLimit), m.inTime(func(ctx context.Context, s step) error {
		c, err := m.plan(ctx, waves...)
		if err != nil {
			return err
		}
		voyages := c.voyagesOf(waves)
		var g errgroup.Group
		g.SetLimit(3 * cap(m.cores)) // some fetch while others commit
		for i, b := range boats {
			if b.machine == m.Index {
				t := m.tripFor(m.Take+"/"+name, m.peers[b.slot], voyages[i])
				trips[b.slot] = t
				assign(t, i)
				g.Go(func() error {
					t.do(func() error { return t.setOut(ctx, c, voyages[i], lone) })
					return nil
				})
			}
		}
		if g.Wait(); lone { // each trip has recorded its own failure
			return m.awaitQuiet(ctx, s)
		}
		m.rest(ctx, s)
		return nil
	}))
	return trips
}

func (c *catalogue) voyagesOf(waves []wave) (voyages []voyage) {
	for _, w := range waves {
		voyages = append(voyages, c.byWave[w.Name]...)
	}
	return voyages
}

// rest gives a station a while to finish the copies of earlier phases.
func (m *machine) rest(ctx context.Context, s step) {
	ctx, cancel := context.WithTimeout(ctx, 2*grace)
	defer cancel()
	if m.awaitCopies(ctx, s) != nil {
		m.post(markTopic, fmt.Sprint(s.name, " ", m.Index), mark{At: time.Now(), Text: "a station had not finished its copies"})
	}
}

func (m *machine) tripFor(step string, p *peer, v voyage) *trip {
	t := m.newTrip(step, kindSurvey, p)
	if t.Voyage = v.Number; v.Scattered {
		t.Kind = kindScattered
	}
	return t
}

// setOut syncs, and then prepares a call.
func (t *trip) setOut(ctx context.Context, c *catalogue, v voyage, lone bool) error {
	root, err := t.moor(ctx, lone || t.Kind == kindSmall)
	if err != nil {
		return err
	}
	if lone {
		t.Shape = survey.ShapeBox
	}
	return t.prepare(ctx, c, v, root)
}

// prepare takes a boat that is at a root to sea, with a voyage committed and a query chosen.
func (t *trip) prepare(ctx context.Context, c *catalogue, v voyage, root string) error {
	if err := t.chooseQuery(ctx, c, v, v.Number, root); err != nil {
		return err
	}
	return t.write(ctx, v, true)
}

// chooseQuery gives the trip the nth query, of its shape if it has one, and of the right size at about that root.
func (t *trip) chooseQuery(ctx context.Context, c *catalogue, v voyage, n int, root string) error {
	held, err := t.m.learn(ctx, t.peer, root)
	if err != nil {
		return err
	}
	loaded := c.loaded(v)
	if t.Filter = new(survey.Filter); t.Kind == kindSmall {
		t.Shape = survey.ShapeBox
		*t.Filter, err = loaded.sizing.SmallBox(uint64(n), c.baseResults(t.Shape, t.m.SmallHits, loaded, held))
		return err
	}
	if v.Hot {
		n = n / 10 % 2 // one bay, or one species
	}
	t.Shape = cmp.Or(t.Shape, shapeOf(n))
	*t.Filter, err = c.query(loaded, t.Shape, n, c.baseResults(t.Shape, t.m.Results, loaded, held))
	return err
}

// moor makes the boat's last sync before it sails. One that stays home can reach only the
// stations of its own site from then on, so that its round trip is known.
func (t *trip) moor(ctx context.Context, home bool) (root string, _ error) {
	if home && t.link != "" && t.m.SmallSite != "" {
		abroad := slices.DeleteFunc(slices.Clone(t.m.layout.Stations), func(s place) bool { return s.Site == t.m.Site })
		if err := errors.Join(t.Stop(), t.link.bar(abroad), t.serve(ctx)); err != nil {
			return "", err
		}
	}
	r, err := t.insist(ctx, "sync")
	return r.Root, err
}

// age has boats make small commits, each with a sync of its own.
func (m *machine) age(ctx context.Context, boats []berth) {
	if len(boats) == 0 {
		return
	}
	m.between(ctx, "ageing", false, m.Limit, m.inTime(m.withMost(m.ChoreLimit/3, func(ctx context.Context, s step) error {
		c, err := m.plan(ctx, wave{Name: s.name, Count: m.Ageing, Edits: ageingEdits})
		if err != nil {
			return err
		}
		return m.each(boats, func(i int, p *peer) error {
			s.wait(ctx, m.Spread*time.Duration(i)/time.Duration(len(boats)))
			if _, err := p.insist(ctx, "sync"); err != nil { // its head may lack the records that it corrects
				return err
			}
			for voyages := c.byWave[s.name]; i < len(voyages); i += len(boats) {
				t := m.newTrip(s.name, kindAgeing, p)
				t.do(func() error { return t.write(ctx, voyages[i], false) })
				t.do(func() error { return t.makeCall(ctx) })
			}
			return nil
		})
	})))
	m.between(ctx, "ageing-backlog", false, m.ChoreLimit, m.inBudget(m.withMost(m.ChoreLimit/3, func(ctx context.Context, s step) error {
		return errors.Join(m.awaitSettled(ctx), m.deliver(ctx, boats))
	})))
}

func makeCalls(ctx context.Context, s step, trips []*trip) error {
	var wg sync.WaitGroup
	for _, t := range trips {
		if t != nil {
			wg.Go(func() {
				s.wait(ctx, t.after)
				t.do(func() error { return t.makeCall(ctx) })
			})
		}
	}
	wg.Wait()
	return nil // each trip has recorded its own failure
}

// herd has the boats sync to a new root and query it, all at once: with one query, or in herd-many each with its own.
func (m *machine) herd(ctx context.Context) {
	name, boats, trips := m.phase.name, m.allBoats(), make([]*trip, len(m.peers))
	boats = first(boats, cmp.Or(m.Herd, len(boats)))
	m.clearBacklog(ctx)
	m.between(ctx, name+"-sail", false, m.Limit, m.inBudget(func(ctx context.Context, s step) error {
		c, err := m.plan(ctx, wave{Name: s.name, Count: 1, Edits: m.SmallEdits})
		if err != nil || m.Station {
			m.rest(ctx, s)
			return err
		}
		v := c.byWave[s.name][0]
		if boats[0].machine == m.Index {
			m.makeNews(ctx, s, m.peers[boats[0].slot], c, v)
		}
		var news call
		if err := m.board.read(ctx, syncedTopic, s.name, &news); err != nil {
			return err
		}
		return m.each(boats, func(i int, p *peer) error {
			t := m.newTrip(m.Take+"/"+name, kindHerd, p)
			trips[boats[i].slot], t.Unsized = t, i%sizedEvery > 0
			if name == "herd" {
				t.Shape, t.Filter = news.Shape, news.Filter
				return nil
			}
			return t.chooseQuery(ctx, c, v, v.Number<<16+i, "")
		})
	}))
	m.step(ctx, name, m.Limit, m.inBudget(m.withMost(m.ChoreLimit, func(ctx context.Context, s step) error { return makeCalls(ctx, s, trips) })))
	m.tallyAll(ctx, name, trips, false)
}

// makeNews makes the root that is new to the herd, and leaves the herd's query on the board.
func (m *machine) makeNews(ctx context.Context, s step, p *peer, c *catalogue, v voyage) {
	t, asker := m.newTrip(s.name, kindAgeing, p), m.newTrip(s.name, kindHerd, p)
	asker.Shape = survey.ShapeBox
	t.do(func() error {
		root, err := t.moor(ctx, false)
		return errors.Join(err, asker.chooseQuery(ctx, c, v, v.Number, root), t.write(ctx, v, false))
	})
	if t.do(func() error { return t.makeCall(ctx) }) {
		m.post(syncedTopic, s.name, asker.call)
		m.flush(ctx)
	}
}
