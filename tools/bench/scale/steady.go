//go:build linux

package scale

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/tools/internal/cli"
)

// giantEdits is how many times larger a giant's voyage is than a standard one.
const giantEdits = 5

// steadyCalls returns how many calls are due in some time.
func (s *script) steadyCalls(in time.Duration) int { return int(in * time.Duration(s.Rate) / s.Every) }

// steady makes calls at a fixed rate. Each is due at its own time, whatever has become of the others. The boats take them
// in turn, and prepare the first beforehand. One that is not ready calls as soon as it is, and is recorded as late.
func (m *machine) steady(ctx context.Context) {
	lasts := min(m.SteadyFor, (m.allowed - steadyOverhead).Truncate(m.Every))
	if lasts < m.SteadyFor {
		m.cutShort(ctx, fmt.Sprintf("was cut short to %v", lasts))
	}
	all, calls := m.allBoats(), m.steadyCalls(lasts)
	giants := all[len(all)-min(m.Giants, len(all)-1):]
	boats := first(all[:len(all)-len(giants)], min(calls, max(1, m.steadyCalls(m.Turnaround))))
	waves := []wave{
		{Name: m.Take + "/steady/giants", Count: len(giants), Edits: giantEdits * m.Edits, Crew: crew(giants)},
		{Name: m.Take + "/steady", Count: calls, Edits: m.Edits, Scattered: m.ScatteredCalls, Hot: m.Hot, Moves: m.Moves, Crew: crew(boats)},
	}
	assign := func(t *trip, i int) {
		if i < len(giants) {
			t.Kind, t.after = kindGiant, lasts*time.Duration(i+1)/time.Duration(len(giants)+2)
		} else {
			t.Unsized, t.after = i%sizedEvery > 0, m.Every*time.Duration(i-len(giants))/time.Duration(m.Rate)
		}
	}
	callers := slices.Concat(giants, boats)
	trips := m.sail(ctx, "steady", callers, waves, false, assign)
	m.step(ctx, "steady", lasts+m.Limit+grace, func(uncut context.Context, s step) error {
		c, err := m.plan(uncut, waves...)
		if err != nil {
			return err
		}
		r := rota{catalogue: c, voyages: c.voyagesOf(waves), stride: len(boats), assign: assign, start: s.start, end: s.start.Add(lasts)}
		return m.inTime(func(ctx context.Context, _ step) error {
			ctx, cancel := context.WithDeadline(ctx, r.end.Add(m.Limit)) // so that there is time to account for every call
			defer cancel()
			return m.each(callers, func(i int, _ *peer) error { return r.serve(ctx, uncut, trips[callers[i].slot], i) })
		})(uncut, s)
	})
}

// A rota is the calls of a steady load.
type rota struct {
	*catalogue
	voyages    []voyage
	stride     int // from a boat's voyage to its next
	assign     func(*trip, int)
	start, end time.Time
}

// serve has a boat make the ith call, which is prepared, and then its later ones. Calls that are
// over are accounted for under uncut, even if ctx has ended.
func (r rota) serve(ctx, uncut context.Context, t *trip, i int) (err error) {
	for t != nil { // it is nil on a machine that has started again
		t.Due = r.start.Add(t.after)
		cli.Sleep(ctx, time.Until(t.Due))
		t.do(func() error { return t.makeCall(ctx) })
		last, freed := t, time.Now()
		err = errors.Join(err, t.account(uncut))
		t.m.flush(ctx)
		if i += r.stride; t.Kind == kindGiant || i >= len(r.voyages) || ctx.Err() != nil || time.Now().After(r.end) {
			break
		}
		t = t.m.tripFor(t.Step, t.peer, r.voyages[i])
		r.assign(t, i)
		t.Freed = freed
		t.do(func() error {
			if last.Root == "" {
				return t.setOut(ctx, r.catalogue, r.voyages[i], false)
			}
			return t.prepare(ctx, r.catalogue, r.voyages[i], last.Root)
		})
	}
	return err
}
