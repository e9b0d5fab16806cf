//go:build linux

package scale

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// A burst is a phase of large calls that begin within seconds, with small ones among them.
type burst struct {
	baseline bool // the atlas ages first, and the stations' cost is measured until they are quiet
	filters  bool // the large calls give sync the filters of their queries
	cued     bool // the operator injects a fault
	probed   bool
	// strike returns the fault that a machine does to its own station, if any, and the end of its mark.
	strike func(*machine) (fault func(pid int) (heal func()), mark string)
}

func (b burst) play(m *machine, ctx context.Context) {
	name := m.phase.name
	m.clearBacklog(ctx)
	large, small, rest := m.layout.cast(m.Burst, m.Small, m.SmallSite)
	waves := []wave{
		{Name: m.Take + "/" + name, Count: len(large), Edits: m.Edits, Scattered: m.ScatteredCalls, Moves: m.Moves, Crew: crew(large)},
		{Name: m.Take + "/" + name + "/small", Count: len(small), Edits: m.SmallEdits, Scattered: m.ScatteredCalls, Crew: crew(small)},
	}
	trips := m.sail(ctx, name, slices.Concat(large, small), waves, false, func(t *trip, i int) {
		if i < len(large) {
			t.Prefetch, t.after = b.filters && !m.older, m.Spread*time.Duration(i)/time.Duration(len(large))
		} else {
			t.Kind, t.after = kindSmall, m.Every/2*time.Duration(i-len(large))/time.Duration(len(small))
		}
	})
	if b.baseline {
		m.age(ctx, first(rest, m.Ageing))
	}
	if b.cued {
		m.awaitCue(ctx)
	}
	probes := &probeCrew{m: m, began: time.Now(), bySlot: make([]*probe, len(m.peers))}
	if b.probed {
		probes.boats = first(rest, m.Probes)
	}
	m.step(ctx, name, max(m.Spread, m.FaultsFor)+m.Limit, func(ctx context.Context, s step) error {
		var g errgroup.Group
		g.Go(func() error {
			return probes.each(func(p *probe) error { return p.drive(ctx, s.start.Add(m.FaultsFor)) })
		})
		err := m.inBudget(func(ctx context.Context, s step) error { return b.call(ctx, m, s, trips) })(ctx, s)
		if b.cued {
			s.wait(ctx, m.FaultsFor) // so that the fault doesn't reach into the next phase
		}
		return errors.Join(err, g.Wait())
	})
	if b.probed {
		probes.finish(ctx)
	}
	m.tallyAll(ctx, name, trips, b.baseline)
}

// call makes this machine's calls, or strikes its station until every machine has made its own.
func (b burst) call(ctx context.Context, m *machine, s step, trips []*trip) error {
	err := makeCalls(ctx, s, trips)
	if b.strike == nil {
		return err
	}
	until := s.start.Add(m.FaultsFor)
	if fault, text := b.strike(m); fault != nil && s.wait(ctx, m.FaultAfter) && m.peers[0].Running() {
		m.mark(m.peers[0], m.peers[0].Name()+text)
		defer fault(m.peers[0].PID)()
	}
	m.meet(ctx, m.phase.name+"/called", arrival{Until: until}) // if ctx ends first, so does the fault
	return err
}
