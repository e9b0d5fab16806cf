//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"slices"
	"time"
)

// faults makes bursts of calls, with probes among them, while the operator injects faults.
func (m *machine) faults(ctx context.Context) {
	large, _, rest := m.layout.cast(m.FaultCalls, 0, "")
	trips := m.sail(ctx, "faults", large, nil, false)
	m.announce(ctx, "take %s is ready for the cue", m.Take)
	m.awaitCue(ctx)

	probes := make([]*probe, len(m.peers))
	eachProbe := func(f func(*probe) error) error {
		return m.each(first(rest, m.Probes), func(i int, p *peer) (err error) {
			slot := slices.Index(m.peers, p)
			if probes[slot] == nil {
				if probes[slot], err = m.newProbe(i, p); err != nil {
					return err
				}
			}
			return f(probes[slot])
		})
	}
	m.step(ctx, "faults", max(m.FaultsFor, m.burstsLast(len(large)))+m.Limit, func(ctx context.Context, s step) error {
		called := make(chan error)
		go func() { called <- makeCalls(ctx, s, trips) }()
		err := eachProbe(func(p *probe) error { return p.drive(ctx, s.start.Add(m.FaultsFor)) })
		s.wait(ctx, m.FaultsFor)
		return errors.Join(err, <-called)
	})
	// Machines that were cut off or lost power have been silent, and must be waited for all the same.
	m.meet(ctx, "healed", time.Now().Add(m.Limit/2), true)
	m.step(ctx, "faults-deliver", m.Limit, func(ctx context.Context, s step) error {
		return errors.Join(m.awaitCopies(ctx, s), eachProbe(func(p *probe) error { return p.deliver(ctx) }))
	})
	m.step(ctx, "faults-probes", m.Limit, func(ctx context.Context, _ step) error {
		return eachProbe(func(p *probe) error {
			text, err := p.finish(ctx)
			m.post(historyTopic, m.Take+" "+p.Name(), string(text))
			return errors.Join(err, m.readAllMarkers(ctx, p.peer, p.settled))
		})
	})
	m.tallyAll(ctx, "faults", trips)
}

// awaitCue lets the operator start the calls and the faults together.
func (m *machine) awaitCue(ctx context.Context) {
	waiting, cancel := context.WithTimeout(ctx, m.CueWait)
	defer cancel()
	if m.board.read(waiting, cueTopic, m.Take, new(time.Time)) != nil {
		m.board.write(ctx, newNote(cueTopic, m.Take, time.Time{})) // so that all go on
	}
}

func cueCommand(ctx context.Context, args []string) error {
	fs := flag.NewFlagSet("cue", flag.ExitOnError)
	addr := fs.String("board", "localhost:7300", "`HOST:PORT` of the board")
	take := fs.String("take", "1", "as given to run")
	fs.Parse(args)
	ctx, cancel := context.WithTimeout(ctx, heartbeat)
	defer cancel()
	return newClient(*addr).write(ctx, newNote(cueTopic, *take, time.Now()))
}
