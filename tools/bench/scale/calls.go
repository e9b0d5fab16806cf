//go:build linux

package scale

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"tidewater/tools/internal/survey"
)

const ageingEdits = 10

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

// calls sends boats to sea, lets the atlas age without them, and has them call in bursts.
func (m *machine) calls(ctx context.Context) {
	large, small, rest := m.layout.cast(m.Calls, m.Small, m.SmallSite)
	trips := m.sailForBursts(ctx, "calls", large, small)
	m.age(ctx, first(rest, m.Ageing))
	defer m.watch(ctx)()
	m.step(ctx, "calls", m.burstsLast(len(large))+m.Limit, func(ctx context.Context, s step) error { return makeCalls(ctx, s, trips) })
	m.tallyAll(ctx, "calls", trips, true)
}

func (m *machine) bursts(calls int) int { return max(1, (calls+m.Burst-1)/m.Burst) }

// burstsLast returns when the last call of some bursts has begun.
func (m *machine) burstsLast(calls int) time.Duration {
	return time.Duration(m.bursts(calls)-1)*m.Every + max(m.Spread, m.Every/2)
}

// sail gets boats ready with the voyages of some waves, and returns this machine's trips by slot.
// The function assign gives the ith its step, kind and time. Lone calls need a quiet shore.
func (m *machine) sail(ctx context.Context, name string, boats []berth, waves []wave, lone bool, assign func(t *trip, i int)) []*trip {
	trips := make([]*trip, len(m.peers))
	m.chore(ctx, name+"-sail", func(ctx context.Context, s step) error {
		c, err := m.plan(ctx, waves...)
		if err != nil {
			return err
		}
		var voyages []voyage
		for _, w := range waves {
			voyages = append(voyages, c.byWave[w.Name]...)
		}
		room := make(chan struct{}, max(2, runtime.GOMAXPROCS(0))) // a large commit takes most of a gigabyte, with its text
		m.each(boats, func(i int, p *peer) error {
			if voyages[i].Edits > m.SmallEdits {
				room <- struct{}{}
				defer func() { <-room }()
			}
			t, v := m.newTrip(m.Take+"/"+name, kindSurvey, p), voyages[i]
			if trips[slices.Index(m.peers, p)] = t; v.Scattered {
				t.Kind = kindScattered
			}
			assign(t, i)
			t.do(func() error {
				if err := t.chooseQuery(c, v, lone); err != nil {
					return err
				}
				if err := t.moor(ctx, lone || t.Kind == kindSmall); err != nil {
					return err
				}
				return t.write(ctx, v, true)
			})
			return nil
		})
		if lone {
			return m.awaitQuiet(ctx, s)
		}
		return nil
	})
	return trips
}

func (m *machine) sailForBursts(ctx context.Context, name string, large, small []berth) []*trip {
	waves := []wave{
		{Name: m.Take + "/" + name, Count: len(large), Edits: m.Edits, Scattered: m.ScatteredCalls, Moves: m.Moves},
		{Name: m.Take + "/" + name + "/small", Count: len(small), Edits: m.SmallEdits, Scattered: m.ScatteredCalls},
	}
	return m.sail(ctx, name, slices.Concat(large, small), waves, false, func(t *trip, i int) { m.schedule(t, i, len(large), len(small)) })
}

// schedule gives the ith trip its time.
func (m *machine) schedule(t *trip, i, large, small int) {
	if i >= large {
		at := (i - large) * m.bursts(large) // over small, the burst and how far into it
		t.Kind, t.after = kindSmall, time.Duration(at/small)*m.Every+m.Every/2*time.Duration(at%small)/time.Duration(small)
		return
	}
	burst := i / m.Burst
	t.Prefetch = !m.older && (m.Prefetch == "always" || m.Prefetch == "alternate" && burst%2 == 1)
	t.after = time.Duration(burst)*m.Every + m.Spread*time.Duration(i%m.Burst)/time.Duration(m.Burst)
}

func (t *trip) chooseQuery(c *catalogue, v voyage, box bool) (err error) {
	t.Shape, t.Filter = survey.ShapeBox, new(survey.Filter)
	switch loaded := c.loaded(v); {
	case t.Kind == kindSmall:
		*t.Filter, err = loaded.sizing.SmallBox(uint64(v.Number), c.beforeGrowth(t.m.SmallHits))
	case box:
		*t.Filter, err = loaded.query(t.Shape, v.Number, t.m.Results)
	default:
		t.Shape, *t.Filter, err = c.query(v.Number, t.m.Results)
	}
	return err
}

// moor makes the boat's last sync before it sails. One that stays home can reach only the
// stations of its own site from then on, so that its round trip is known.
func (t *trip) moor(ctx context.Context, home bool) error {
	if home && t.link != "" && t.m.SmallSite != "" {
		abroad := slices.DeleteFunc(slices.Clone(t.m.layout.Stations), func(s place) bool { return s.Site == t.m.Site })
		if err := errors.Join(t.Stop(), t.link.bar(abroad), t.serve(ctx)); err != nil {
			return err
		}
	}
	_, err := t.insist(ctx, "sync")
	return err
}

// age has boats make small commits, each with a sync of its own.
func (m *machine) age(ctx context.Context, boats []berth) {
	if len(boats) == 0 {
		return
	}
	m.step(ctx, "ageing", m.Spread+m.ChoreLimit, func(ctx context.Context, s step) error {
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
	})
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

// herd has every boat sync to a new root and query it, all at once: first with one query, then each with its own.
func (m *machine) herd(ctx context.Context) {
	for _, name := range []string{"herd-same", "herd-different"} {
		trips := make([]*trip, len(m.peers))
		m.chore(ctx, name+"-sail", func(ctx context.Context, s step) error {
			c, err := m.plan(ctx, wave{Name: s.name, Count: 1, Edits: m.SmallEdits})
			if err != nil {
				return err
			}
			v := c.byWave[s.name][0]
			return m.each(m.allBoats(), func(i int, p *peer) (err error) {
				if i == 0 {
					t := m.newTrip(s.name, kindAgeing, p)
					t.do(func() error { return errors.Join(t.moor(ctx, false), t.write(ctx, v, false)) })
					t.do(func() error { return t.makeCall(ctx) })
				}
				t := m.newTrip(m.Take+"/"+name, kindHerd, p)
				if name == "herd-same" {
					err = t.chooseQuery(c, v, true)
				} else {
					t.Filter = new(survey.Filter)
					t.Shape, *t.Filter, err = c.query(v.Number<<16+i, m.Results)
				}
				trips[slices.Index(m.peers, p)] = t
				return err
			})
		})
		m.step(ctx, name, m.Limit, func(ctx context.Context, s step) error { return makeCalls(ctx, s, trips) })
		m.tallyAll(ctx, name, trips, false)
	}
}
