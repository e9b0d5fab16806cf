//go:build linux

package scale

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

// elders is how many stations join before the rest. The oldest are the witnesses, and so
// those are the same from run to run.
const elders = 5

// joinEvery paces the boats. A join costs the machine of every witness 7 to 19 ms of one core, and is given up if they take seconds.
const joinEvery = 25 * time.Millisecond

// up founds the atlas, and has the stations and then the boats join.
func (m *machine) up(ctx context.Context) {
	stations := m.layout.Stations
	rank := slices.Index(stations, m.place)
	m.chore(ctx, "found", func(ctx context.Context, _ step) error {
		switch {
		case rank == 0:
			return m.found(ctx)
		case rank > 0 && rank < elders:
			return m.join(ctx, m.peers[0], stations[:1], 0)
		}
		return nil
	})
	m.between(ctx, "stations", false, m.Limit, func(ctx context.Context, _ step) error {
		if rank < 0 {
			return nil
		}
		err := m.join(ctx, m.peers[0], first(stations, elders), rank)
		if err == nil {
			m.post(servingTopic, strconv.Itoa(m.Index), m.Index)
		}
		return err
	})
	m.chore(ctx, "roster", m.awaitRoster)
	m.between(ctx, "boats", false, m.Limit, func(ctx context.Context, s step) error {
		return m.each(m.allBoats(), func(i int, p *peer) error {
			s.wait(ctx, time.Duration(i)*joinEvery)
			return m.join(ctx, p, stations, i)
		})
	})
}

// awaitRoster waits until a station knows of all that have joined.
func (m *machine) awaitRoster(ctx context.Context, _ step) error {
	if !m.Station || !m.did(m.peers[0].Name()+".joined") {
		return nil
	}
	var serving []int
	if err := m.board.list(ctx, servingTopic, &serving); err != nil {
		return err
	}
	return m.peers[0].await(ctx, func(status fleet.Report) string {
		m.witness = slices.ContainsFunc(status.Peers, func(e fleet.RosterEntry) bool { return e.Peer == status.Peer && e.Witness })
		if m.leads = status.Coordinator == status.Peer; len(status.Peers) < len(serving) {
			return fmt.Sprintf("knows %d of %d stations", len(status.Peers), len(serving))
		}
		return ""
	})
}

// found creates the atlas, and leaves a token for each other peer on the board.
func (m *machine) found(ctx context.Context) error {
	p := m.peers[0]
	if !m.did(p.Name() + ".joined") {
		if err := p.Init(ctx, m.SegmentBits); err != nil {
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
		tokens, err := p.Invite(ctx, role, len(names))
		if err != nil {
			return err
		}
		for i, token := range tokens {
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

// join makes p a member, unless it is one, through the nth of some stations or, failing that, the next.
func (m *machine) join(ctx context.Context, p *peer, through []place, n int) error {
	if m.did(p.Name() + ".joined") {
		return nil
	}
	var token string
	if err := m.board.read(ctx, secretTopic, p.Name(), &token); err != nil {
		return err
	}
	err := retry(ctx, nil, func() error {
		_, err := p.Do(ctx, "join", token, "--peer", through[n%len(through)].addr())
		n++
		return err
	})
	if err != nil {
		return err
	}
	m.note(p.Name() + ".joined")
	return p.serve(ctx)
}

// tenth loads a tenth of the records, and makes the lone calls at that size.
func (m *machine) tenth(ctx context.Context) {
	m.loadSlices(ctx, "tenth-load", true)
	m.loneCalls(ctx, "tenth-lone", true)
}

// load has every boat import a slice of the records and sync. Run again, it only delivers what is missing.
func (m *machine) load(ctx context.Context) {
	m.loadSlices(ctx, "load", false)
	m.clearBacklog(ctx)
	m.between(ctx, "copies", false, m.Limit, m.inBudget(m.withMost(m.ChoreLimit/3, m.awaitCopies)))
}

// loadSlices loads the first tenth, which a tenth of the boats have, or all the records.
func (m *machine) loadSlices(ctx context.Context, name string, tenth bool) {
	boats := m.allBoats()
	early, over := (len(boats)+9)/10, m.LoadOver
	waves := []wave{{Name: "tenth", Count: early, Tenth: true}, {Name: kindLoad, Count: len(boats) - early}}
	if tenth {
		boats, over = boats[:early], over/10
	}
	var voyages []voyage
	plan := func(ctx context.Context) error {
		c, err := m.plan(ctx, waves...)
		if err == nil {
			voyages = slices.Concat(c.byWave[waves[0].Name], c.byWave[waves[1].Name])
		}
		return err
	}
	deliver := func(ctx context.Context, s step, p *peer, v voyage) {
		t, done := m.newTrip(s.name, kindLoad, p), fmt.Sprint("slice-", v.Number)
		if t.Edits = int(v.Hi - v.Lo); m.did(done + ".settled") {
			return
		}
		if m.did(done) || t.do(func() error { return m.heavy(func() error { return t.load(ctx, v) }) }) {
			if m.note(done); t.do(func() error { return t.makeCall(ctx) }) {
				m.note(done + ".settled")
				m.flush(ctx)
				return
			}
		}
		m.leaveOut(v)
	}
	m.step(ctx, name, m.allowed+m.Limit, m.withMost(m.Limit, func(ctx context.Context, s step) error {
		if err := plan(ctx); err != nil {
			return err
		}
		m.admit(ctx, s, boats, over, func(i int, inTime bool) {
			if inTime {
				deliver(ctx, s, m.peers[boats[i].slot], voyages[i])
			} else if !m.did(fmt.Sprint("slice-", voyages[i].Number, ".settled")) {
				m.leaveOut(voyages[i])
				m.cutShort(ctx, "fell behind, and some slices were left out")
			}
		})
		return nil
	}))

	// Every scattered call corrects records of every slice with random ids, and would fail
	// if one were missing. So other boats load what the machines that died have not.
	ended, _ := m.meet(ctx, name+"/end", arrival{}) // it has closed
	dead := func(b berth) bool { return slices.Contains(ended.Absent, b.machine) }
	living := slices.DeleteFunc(m.allBoats(), dead)
	if len(living) == 0 || !slices.ContainsFunc(boats, dead) {
		return
	}
	m.chore(ctx, name+"-orphans", func(ctx context.Context, s step) error {
		if err := plan(ctx); err != nil {
			return err
		}
		var orphans []voyage
		for i, b := range boats {
			if dead(b) {
				orphans = append(orphans, voyages[i])
			}
		}
		return m.each(first(living, len(orphans)), func(i int, p *peer) error {
			var root rootRow
			r, err := p.insist(ctx, "sync")
			if err == nil {
				root, err = m.readMarkers(ctx, p, r.Root)
			}
			for ; i < len(orphans); i += len(living) {
				if err != nil {
					m.leaveOut(orphans[i])
				} else if !root.has(orphans[i].Number) {
					deliver(ctx, s, p, orphans[i])
				}
			}
			return err
		})
	})
}

// admit has some of this machine's boats load at a time. A slice that has been imported will settle even if its sync is
// stopped. So a load is cut short here, by not beginning those that would end after the deadline if they took as long as the last.
func (m *machine) admit(ctx context.Context, s step, boats []berth, over time.Duration, load func(i int, inTime bool)) {
	var g errgroup.Group
	var took atomic.Int64
	width, begun := (m.Boats*m.Loading+99)/100, 0
	g.SetLimit(width)
	// The order is random, so that the slices left out are of both kinds of id.
	for _, i := range rand.New(rand.NewPCG(m.Seed, 0)).Perm(len(boats)) {
		if boats[i].machine != m.Index {
			continue
		}
		s.wait(ctx, over*time.Duration(min(begun, width)*len(boats)+i)/time.Duration((width+1)*len(boats)))
		begun++
		g.Go(func() error {
			began := time.Now()
			inTime := ctx.Err() == nil && began.Add(time.Duration(took.Load())).Before(m.deadline)
			if load(i, inTime); inTime {
				took.Store(int64(time.Since(began)))
			}
			return nil
		})
	}
	g.Wait() // each trip has recorded its own failure
}

// leaveOut tells later voyages to correct no record of a slice.
func (m *machine) leaveOut(v voyage) {
	name := fmt.Sprint("unloaded/", v.Number)
	m.post(waveTopic, name, wave{Name: name, Unloaded: []int{v.Number}})
}

func (t *trip) load(ctx context.Context, v voyage) error {
	t.Voyage = v.Number
	r, err := t.feed(ctx, func(out io.Writer) {
		t.m.worlds.eachPart(v, func(w *survey.World, lo, hi int64) { w.WriteRecords(out, lo, hi) })
		fmt.Fprintln(out, v.marker())
	}, "import")
	if want := v.Hi - v.Lo + 1; err == nil && r.Records != want {
		return fmt.Errorf("import reports %d records, but was given %d", r.Records, want)
	}
	return err
}

// awaitCopies waits until a station holds its share, has made its copies, and has nothing to settle.
func (m *machine) awaitCopies(ctx context.Context, _ step) error {
	if !m.Station {
		return nil
	}
	return m.peers[0].await(ctx, func(status fleet.Report) string {
		if m.leads = status.Coordinator == status.Peer; !status.Replicated || status.Unsettled > 0 || status.CheckpointLag > 0 {
			return fmt.Sprintf("has replicated=%v, %d runs unsettled and a checkpoint %.0f s old", status.Replicated, status.Unsettled, status.CheckpointLag)
		}
		return ""
	})
}

// awaitSettled waits until a station has nothing to settle.
func (m *machine) awaitSettled(ctx context.Context) error {
	if !m.Station {
		return nil
	}
	return m.peers[0].await(ctx, func(status fleet.Report) string {
		return map[bool]string{true: "has runs to settle"}[status.Unsettled > 0]
	})
}

// awaitQuiet waits until all copies are made, and then until a station has checked those that it
// was sent. No status tells the latter, so it goes by the station's CPU. All machines must call it.
func (m *machine) awaitQuiet(ctx context.Context, s step) error {
	const quietShare = 0.25 // of a core; an idle sequencer of 250 stations uses 0.15
	err := m.awaitCopies(ctx, s)
	until, _ := ctx.Deadline()
	if _, failed := m.meet(ctx, strings.TrimPrefix(s.name, m.Take+"/")+"/copied", arrival{Until: until}); !m.Station || err != nil || failed != nil {
		return err // a barrier's failure is the failure of those that it waited for
	}
	for p := m.peers[0]; ; {
		before := p.Usage()
		if !cli.Sleep(ctx, m.Lead) {
			return fmt.Errorf("%s is still busy: %w", p.Name(), context.Cause(ctx))
		}
		if p.Usage().Since(before).CPU <= quietShare*m.Lead.Seconds() {
			return nil
		}
	}
}

func (m *machine) idle(ctx context.Context) {
	m.chore(ctx, "quiet", m.awaitQuiet)
	m.step(ctx, "idle", m.Idle+grace, func(ctx context.Context, s step) error {
		s.wait(ctx, m.Idle)
		return nil
	})
}

func (m *machine) down(context.Context) {
	m.each(m.everyPeer(), func(_ int, p *peer) error { return p.Stop() }) // it kills a peer that ignores it
}
