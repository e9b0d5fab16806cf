//go:build linux

package scale

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"tidewater/tools/internal/cli"
)

// faults makes bursts of calls, with probes among them, while the operator injects faults.
func (m *machine) faults(ctx context.Context) {
	large, _, rest := m.layout.cast(m.FaultCalls, 0, "")
	trips := m.sailForBursts(ctx, "faults", large, nil)
	m.announce(ctx, "take %s is ready for the cue", m.Take)
	m.awaitCue(ctx)
	cued := time.Now()
	defer m.watch(ctx)()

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
	m.meet(ctx, "healed", arrival{Until: time.Now().Add(m.ChoreLimit / 2), Silence: time.Since(cued) + silence})
	m.chore(ctx, "faults-deliver", func(ctx context.Context, s step) error {
		return errors.Join(m.awaitCopies(ctx, s), eachProbe(func(p *probe) error { return p.deliver(ctx) }))
	})
	m.chore(ctx, "faults-probes", func(ctx context.Context, _ step) error {
		return eachProbe(func(p *probe) error {
			text, err := p.finish(ctx)
			m.post(historyTopic, m.Take+" "+p.Name(), string(text))
			return errors.Join(err, m.readAllMarkers(ctx, p.peer, p.settled))
		})
	})
	m.tallyAll(ctx, "faults", trips, false)
}

// silent makes two bursts, and pauses a station at the peak of each: the youngest, and then the sequencer.
func (m *machine) silent(ctx context.Context) {
	for _, name := range []string{"silent-station", "silent-sequencer"} {
		large, _, _ := m.layout.cast(m.Burst, 0, "")
		trips := m.sailForBursts(ctx, name, large, nil)
		m.step(ctx, name, m.Spread+m.Limit, func(ctx context.Context, s step) error {
			if !m.Station {
				return makeCalls(ctx, s, trips)
			}
			p, stations := m.peers[0], m.layout.Stations
			chosen := m.place == stations[len(stations)-1]
			if name == "silent-sequencer" {
				status, err := p.Do(ctx, "status") // before the burst, so that a successor doesn't take itself to be chosen
				if chosen = status.Coordinator == status.Peer; err != nil {
					return err
				}
			}
			if !chosen || !s.wait(ctx, m.SilentAfter) || !p.Running() {
				return nil
			}
			m.post(markTopic, s.name+" "+p.Name(), mark{time.Now(), fmt.Sprintf("%s was paused for %v", p.Name(), m.SilentFor)})
			err := syscall.Kill(p.PID, syscall.SIGSTOP)
			cli.Sleep(ctx, m.SilentFor)
			return errors.Join(err, syscall.Kill(p.PID, syscall.SIGCONT))
		})
		m.tallyAll(ctx, name, trips, true)
	}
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
	fs := cli.Flags("cue")
	addr := fs.String("board", "localhost:7300", "`HOST:PORT` of the board")
	take := fs.String("take", "1", "as given to run")
	text := fs.String("mark", "", "give no cue, but record that `this` has just happened, such as \"cut SITE\" or \"heal\"")
	fs.Parse(args)
	ctx, cancel := context.WithTimeout(ctx, heartbeat)
	defer cancel()
	if *text != "" {
		return newClient(*addr).write(ctx, newNote(markTopic, time.Now().String(), mark{time.Now(), *text}))
	}
	return newClient(*addr).write(ctx, newNote(cueTopic, *take, time.Now()))
}
