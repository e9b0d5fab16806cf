//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

// elders is how many stations join before the rest. The oldest are the witnesses, and so
// those are the same from run to run.
const elders = 5

// up founds the atlas, and has the stations and then the boats join.
func (m *machine) up(ctx context.Context) {
	stations := m.layout.Stations
	rank := slices.Index(stations, m.place)
	m.step(ctx, "found", m.Limit, func(ctx context.Context, _ step) error {
		switch {
		case rank == 0:
			return m.found(ctx)
		case rank > 0 && rank < elders:
			return m.join(ctx, m.peers[0], stations[0])
		}
		return nil
	})
	m.step(ctx, "stations", m.Limit, func(ctx context.Context, _ step) error {
		if rank < 0 {
			return nil
		}
		err := m.join(ctx, m.peers[0], stations[rank%elders])
		if err == nil {
			m.post(servingTopic, strconv.Itoa(m.Index), m.Index)
		}
		return err
	})
	m.step(ctx, "roster", m.Limit, m.awaitRoster)
	m.step(ctx, "boats", m.Limit, func(ctx context.Context, _ step) error {
		return m.each(m.allBoats(), func(i int, p *peer) error { return m.join(ctx, p, stations[i%len(stations)]) })
	})
}

// awaitRoster waits until a station knows of all that have joined.
func (m *machine) awaitRoster(ctx context.Context, _ step) error {
	if !m.Station {
		return nil
	}
	var serving []int
	if err := m.board.list(ctx, servingTopic, &serving); err != nil {
		return err
	}
	return m.peers[0].await(ctx, func(status fleet.Report) string {
		if len(status.Peers) < len(serving) {
			return fmt.Sprintf("knows %d of %d stations", len(status.Peers), len(serving))
		}
		return ""
	})
}

// found creates the atlas, and leaves a token for each other peer on the board.
func (m *machine) found(ctx context.Context) error {
	p := m.peers[0]
	if !m.did(p.Name() + ".joined") {
		args := []string{"init"}
		if m.SegmentBits > 0 {
			args = append(args, "--segment-bits", strconv.Itoa(m.SegmentBits))
		}
		if _, err := p.Do(ctx, args...); err != nil {
			return err
		}
		m.note(p.Name() + ".joined")
		if err := p.serve(ctx); err != nil {
			return err
		}
	}
	names := map[string][]string{}
	for _, s := range m.layout.Stations[1:] {
		names[fleet.Station] = append(names[fleet.Station], peerName(fleet.Station, berth{machine: s.Index}))
	}
	for _, b := range m.allBoats() {
		names[fleet.Boat] = append(names[fleet.Boat], peerName(fleet.Boat, b))
	}
	for role, names := range names {
		invite, err := p.Do(ctx, "invite", "--role", role, "--count", strconv.Itoa(len(names)))
		if err != nil {
			return err
		}
		for i, token := range invite.Tokens {
			m.post(secretTopic, names[i], token)
		}
	}
	return nil
}

func peerName(role string, b berth) string {
	if role == fleet.Station {
		return fmt.Sprintf("s%d", b.machine)
	}
	return fmt.Sprintf("b%d-%d", b.machine, b.slot)
}

// join makes p a member, unless it is one, through a station or, failing that, the founder.
func (m *machine) join(ctx context.Context, p *peer, at place) error {
	if m.did(p.Name() + ".joined") {
		return nil
	}
	var token string
	if err := m.board.read(ctx, secretTopic, p.Name(), &token); err != nil {
		return err
	}
	err := retry(ctx, nil, func() error {
		_, err := p.Do(ctx, "join", token, "--peer", at.addr())
		at = m.layout.Stations[0]
		return err
	})
	if err != nil {
		return err
	}
	m.note(p.Name() + ".joined")
	return p.serve(ctx)
}

// load has every boat import a slice of the records and sync. Run again, it only delivers what is missing.
func (m *machine) load(ctx context.Context) {
	boats := m.allBoats()
	m.step(ctx, "load", m.LoadOver+m.LoadLimit, func(ctx context.Context, s step) error {
		c, err := m.plan(ctx, wave{Name: kindLoad, Count: len(boats)})
		if err != nil {
			return err
		}
		return m.each(boats, func(i int, p *peer) error {
			t := m.newTrip(s.name, kindLoad, p)
			s.wait(ctx, m.LoadOver*time.Duration(i)/time.Duration(len(boats)))
			if m.did(p.Name()+".loaded") || t.do(func() error { return t.load(ctx, c.byWave[kindLoad][i]) }) {
				m.note(p.Name() + ".loaded")
				t.do(func() error { return t.makeCall(ctx) })
			}
			return nil
		})
	})
	m.step(ctx, "copies", m.Limit, m.awaitCopies)
}

func (t *trip) load(ctx context.Context, v voyage) error {
	in, out := io.Pipe()
	defer in.Close()
	go func() {
		// A write fails only if the import has, which then says why.
		t.m.worlds.eachPart(v, func(w *survey.World, lo, hi int64) { w.WriteRecords(out, lo, hi) })
		fmt.Fprintln(out, v.marker())
		out.Close()
	}()
	began := time.Now()
	r, err := t.Feed(ctx, in, "import", "-")
	t.Voyage, t.call.Commit, t.CommitSeconds = v.Number, r.Root, time.Since(began).Seconds()
	if want := v.Hi - v.Lo + 1; err == nil && r.Records != want {
		return fmt.Errorf("import reports %d records, but was given %d", r.Records, want)
	}
	return err
}

// awaitCopies waits until a station holds its share, and has nothing to settle.
func (m *machine) awaitCopies(ctx context.Context, _ step) error {
	if !m.Station {
		return nil
	}
	return m.peers[0].await(ctx, func(status fleet.Report) string {
		if !status.Replicated || status.Unsettled > 0 {
			return fmt.Sprintf("has replicated=%v and %d runs unsettled", status.Replicated, status.Unsettled)
		}
		return ""
	})
}

func (m *machine) idle(ctx context.Context) {
	m.step(ctx, "idle", m.Idle+grace, func(ctx context.Context, s step) error {
		s.wait(ctx, m.Idle)
		return nil
	})
}

func (m *machine) down(context.Context) {
	m.each(m.everyPeer(), func(_ int, p *peer) error { return p.Stop() }) // it kills a peer that ignores it
}
