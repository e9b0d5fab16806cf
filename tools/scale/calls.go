//go:build linux

package main

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/tools/internal/survey"
)

const ageingEdits = 10

// lone is one large call with nothing else going on. Its cost should not depend on the atlas's size.
func (m *machine) lone(ctx context.Context) {
	_, boat, _ := m.layout.cast(0, 1, m.SmallSite)
	trips := m.sail(ctx, "lone", boat, nil, true)
	m.step(ctx, "lone", m.Limit, func(ctx context.Context, s step) error { return makeCalls(ctx, s, trips) })
	m.tallyAll(ctx, "lone", trips)
}

// calls sends boats to sea, lets the atlas age without them, and has them call in bursts.
func (m *machine) calls(ctx context.Context) {
	large, small, rest := m.layout.cast(m.Calls, m.Small, m.SmallSite)
	trips := m.sail(ctx, "calls", large, small, false)
	m.age(ctx, first(rest, m.Ageing))
	m.step(ctx, "calls", m.burstsLast(len(large))+m.Limit, func(ctx context.Context, s step) error { return makeCalls(ctx, s, trips) })
	m.tallyAll(ctx, "calls", trips)
}

func (m *machine) bursts(calls int) int { return max(1, (calls+m.Burst-1)/m.Burst) }

// burstsLast returns when the last call of some bursts has begun.
func (m *machine) burstsLast(calls int) time.Duration {
	return time.Duration(m.bursts(calls)-1)*m.Every + max(m.Spread, m.Every/2)
}

// sail gets boats ready for the step of this name, and returns this machine's trips by slot.
func (m *machine) sail(ctx context.Context, name string, large, small []berth, lone bool) []*trip {
	trips := make([]*trip, len(m.peers))
	callStep, scattered := m.Take+"/"+name, m.ScatteredCalls
	if lone {
		scattered = 0
	}
	waves := []wave{{callStep, len(large), m.Edits, scattered}, {callStep + "/small", len(small), m.SmallEdits, scattered}}
	m.step(ctx, name+"-sail", m.Limit, func(ctx context.Context, _ step) error {
		c, err := m.plan(ctx, waves...)
		if err != nil {
			return err
		}
		voyages := slices.Concat(c.byWave[waves[0].Name], c.byWave[waves[1].Name])
		return m.each(slices.Concat(large, small), func(i int, p *peer) error {
			t, v := m.newTrip(callStep, kindSurvey, p), voyages[i]
			trips[slices.Index(m.peers, p)] = t
			m.schedule(t, v, i, len(large), len(small))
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
	})
	return trips
}

// schedule gives the ith trip its kind and its time.
func (m *machine) schedule(t *trip, v voyage, i, large, small int) {
	if i >= large {
		at := (i - large) * m.bursts(large) // over small, the burst and how far into it
		t.Kind, t.after = kindSmall, time.Duration(at/small)*m.Every+m.Every/2*time.Duration(at%small)/time.Duration(small)
		return
	}
	if v.Scattered {
		t.Kind = kindScattered
	}
	t.after = time.Duration(i/m.Burst)*m.Every + m.Spread*time.Duration(i%m.Burst)/time.Duration(m.Burst)
}

func (t *trip) chooseQuery(c *catalogue, v voyage, box bool) (err error) {
	t.Shape, t.Filter = survey.ShapeBox, new(survey.Filter)
	switch {
	case box:
		*t.Filter, err = c.scattered.Query(t.Shape, uint64(v.Number), t.m.Results)
	case t.Kind == kindSmall:
		*t.Filter, err = c.scattered.SmallBox(uint64(v.Number), c.beforeGrowth(t.m.SmallHits))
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
	m.step(ctx, "ageing", m.Spread+m.Limit, func(ctx context.Context, s step) error {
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
		m.step(ctx, name+"-sail", m.Limit, func(ctx context.Context, s step) error {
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
		m.tallyAll(ctx, name, trips)
	}
}
