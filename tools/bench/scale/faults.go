//go:build linux

package scale

import (
	"context"
	"errors"
	"time"

	"tidewater/tools/internal/slow"
)

func (m *machine) slowYoungest() (func(pid int) (heal func()), string) {
	if stations := m.layout.Stations; m.place != stations[len(stations)-1] {
		return nil, ""
	}
	return slow.CPU, wasSlowed
}

// pauseSequencer goes by who led before the burst, so that a successor doesn't take itself to be chosen.
func (m *machine) pauseSequencer() (func(pid int) (heal func()), string) {
	if !m.leads {
		return nil, ""
	}
	return slow.Pause, wasPaused
}

// A probeCrew is the probes of one phase.
type probeCrew struct {
	m      *machine
	began  time.Time
	boats  []berth
	bySlot []*probe // those of this machine
}

func (c *probeCrew) each(f func(*probe) error) error {
	return c.m.each(c.boats, func(i int, p *peer) (err error) {
		slot := c.boats[i].slot
		if c.bySlot[slot] == nil {
			if c.bySlot[slot], err = c.m.newProbe(i, p); err != nil {
				return err
			}
		}
		return f(c.bySlot[slot])
	})
}

// finish waits for the faults to heal, and records the probes' histories.
func (c *probeCrew) finish(ctx context.Context) {
	m, name := c.m, c.m.phase.name
	// Machines that were cut off or lost power have been silent, and must be waited for all the same.
	m.meet(ctx, name+"/healed", arrival{Until: time.Now().Add(m.ChoreLimit / 3), Silence: time.Since(c.began) + silence})
	m.chore(ctx, name+"-deliver", func(ctx context.Context, s step) error {
		return errors.Join(m.awaitSettled(ctx), c.each(func(p *probe) error { return p.deliver(ctx) }))
	})
	m.chore(ctx, name+"-probes", func(ctx context.Context, _ step) error {
		return c.each(func(p *probe) error {
			text, err := p.finish(ctx)
			m.post(historyTopic, m.Take+"/"+name+" "+p.Name(), string(text))
			return errors.Join(err, m.readAllMarkers(ctx, p.peer, p.settled))
		})
	})
}
