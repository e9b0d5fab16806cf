package partner

import (
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

const (
	// joinTimeout is how long a station may take to join after an appointment, and rejoinTimeout after its stream has broken.
	joinTimeout   = 2 * time.Second
	rejoinTimeout = time.Second
	// suspectTime is how long a station that has held up a job gets another only if no other can.
	suspectTime = 2 * time.Minute
)

// A crew is the stations as the partner sees them. It goes by the sequencer's muster, and for its own side by their
// streams too. One that the sequencer hears counts as up from the start, and gets its orders again when it joins.
// It implements assembler.Fleet.
type crew struct {
	epoch.Roster
	assembler.Builders
	assembler.Budget
	self       member.ID
	succession []member.ID
	active     map[member.ID]bool // the same
	past       []epoch.Roster     // the latest, oldest first
	heldBy     epoch.Name         // as in the last assignment
	earlier    epoch.Roster       // of that name, if it is remembered

	term     epoch.Appointment
	began    epoch.Time
	joinedAt epoch.Time // when the last station joined
	remadeAt epoch.Time // when the sequencer last said that it is making lost segments again
	hands    map[member.ID]*hand
	muster   map[member.ID]epoch.Standing
	bench    epoch.Bench
	down     []member.ID // remembered until the muster or the roster changes
	stalled  []member.ID // since the last tick
}

// A hand is a station that has, or has had, a stream to this one.
type hand struct {
	join     *epoch.Join // on its present stream
	distance time.Duration
	lostAt   epoch.Time // when it counts as down unless it has joined
	lost     bool
	moved    epoch.Time
	suspect  bool
	trustAt  epoch.Time
	drag     assembler.Drag
}

// keptRosters is how many rosters are remembered, in case the sequencer names one.
const keptRosters = 8

// SetRoster takes the roster.
func (c *crew) SetRoster(roster epoch.Roster) {
	if c.Roster != nil {
		c.past = append(c.past[max(len(c.past)+1-keptRosters, 0):], c.Roster)
	}
	c.Roster, c.succession, c.active, c.down = roster, roster.Succession(), map[member.ID]bool{}, nil
	for _, id := range c.succession {
		c.active[id] = true
	}
}

// setHeldBy takes the sequencer's word for the roster whose custodians have the segments.
func (c *crew) setHeldBy(name epoch.Name) {
	if name == c.heldBy && c.earlier != nil {
		return
	}
	c.heldBy, c.earlier = name, nil
	for i := 0; i < len(c.past) && !name.IsZero(); i++ {
		if epoch.NameOfRoster(c.past[i]) == name {
			c.earlier = c.past[i]
		}
	}
}

func (c *crew) Holders(key []byte) []member.ID {
	if c.heldBy.IsZero() {
		return nil
	}
	return assembler.Holders(key, c.earlier, c.Roster, c.Up, func(id member.ID) bool { return !c.muster[id].Filling })
}

func (c *crew) hand(id member.ID) *hand {
	if c.hands[id] == nil {
		c.hands[id] = &hand{lostAt: c.began + joinTimeout}
	}
	return c.hands[id]
}

func (c *crew) begin(now epoch.Time, a epoch.Appointment) {
	c.term, c.began, c.muster, c.down = a, now, nil, nil
	for _, h := range c.hands {
		h.lost, h.lostAt = false, now+joinTimeout
	}
}

func (c *crew) joined(id member.ID) bool {
	h := c.hands[id]
	return h != nil && h.join != nil && h.join.Appointment == c.term.Number
}

// Joined counts the stations whose streams to this one are for its orders.
func (c *crew) Joined() (n int) {
	for id := range c.hands {
		if id != c.self && c.term.Partner == c.self && c.joined(id) {
			n++
		}
	}
	return n
}

// mustered reports whether the side has had time to say which jobs it has.
func (c *crew) mustered(now epoch.Time) bool {
	awaited := c.awaited()
	return awaited == 0 || now-c.began >= joinTimeout && !c.isGathering(now, awaited)
}

// awaited counts the side's stations that seem sound, and have not joined.
func (c *crew) awaited() (n int) {
	for _, id := range c.succession {
		if !c.term.Sides.Apart(id, c.self) && !c.joined(id) && c.bench.Of(id) == 0 && c.Up(id) {
			n++
		}
	}
	return n
}

// isGathering reports whether the joins of a large side are still coming, or so many are missing that the delay is not theirs.
// Those stations have the side's finished jobs.
func (c *crew) isGathering(now epoch.Time, awaited int) bool {
	slack := member.Slack(c.Size())
	return slack > 0 && now-c.began < joinTimeout+slack && (now-c.joinedAt < joinTimeout || awaited > c.Size()/50)
}

func (c *crew) found(name epoch.Name) (found []assembler.Found) {
	for _, id := range c.succession {
		if !c.joined(id) {
			continue
		}
		for _, job := range c.hands[id].join.Jobs {
			if job.Epoch == name {
				found = append(found, assembler.Found{Owner: id, Job: job})
			}
		}
	}
	return found
}

// Opened takes a station's new stream.
func (p *Partner) Opened(now epoch.Time, id member.ID, distance time.Duration) {
	p.Closed(now, id, false)
	p.hand(id).distance = distance
}

// Closed notes that a station's stream has ended. One that had fallen silent has been waited for already.
func (p *Partner) Closed(now epoch.Time, id member.ID, silent bool) {
	if h := p.hands[id]; h != nil && h.join != nil {
		if h.join, h.lostAt = nil, now+rejoinTimeout; silent {
			h.lostAt = now
		}
	}
}

// GotUp takes a message from a station. A join may come before the appointment that it is for.
func (p *Partner) GotUp(now epoch.Time, from member.ID, m epoch.Up) {
	switch p.now = now; {
	case m.Join != nil:
		if p.hand(from).join = m.Join; p.joined(from) {
			p.hands[from].lost, p.joinedAt = false, now
			p.tellAll(func(_ *flight, a *assembler.Assembler) { a.Attached(now, from, m.Join.Jobs) })
		}
	case p.sequencer.IsZero():
		return
	case m.Report != nil:
		if m.Report.Moved {
			p.hand(from).moved = now
		}
		p.tellAll(func(f *flight, a *assembler.Assembler) {
			if a.Name == m.Report.Epoch {
				f.moved = f.moved || m.Report.Moved && m.Report.Failure == nil
				a.Report(now, from, *m.Report)
			}
		})
	case m.Conveying:
		p.tellAll(func(f *flight, a *assembler.Assembler) { f.moved = !f.Large && a.Conveying(now, from) || f.moved })
	}
	p.advance()
}

func (p *Partner) setMuster(muster epoch.Muster) {
	before := p.muster
	p.muster, p.down = map[member.ID]epoch.Standing{}, nil
	for _, st := range muster {
		p.muster[st.Station] = st
	}
	for _, st := range muster {
		if st.Down && !before[st.Station].Down {
			p.tellAll(func(_ *flight, a *assembler.Assembler) { a.Lost(p.now, st.Station) })
		}
	}
}

func (p *Partner) setBench(bench epoch.Bench) {
	before := p.bench
	p.bench = bench
	for _, b := range bench {
		if before.Of(b.Station) != b.Why {
			p.tellAll(func(_ *flight, a *assembler.Assembler) { a.Benched(p.now, b.Station, b.Why) })
		}
	}
	for _, b := range before {
		if bench.Of(b.Station) == 0 && p.Up(b.Station) && p.joined(b.Station) {
			p.tellAll(func(_ *flight, a *assembler.Assembler) { a.Returned(p.now, b.Station) })
		}
	}
}

// noteLosses tells the assemblers of the side's stations that have not joined in time.
func (p *Partner) noteLosses() {
	gathering := p.isGathering(p.now, p.awaited())
	for _, id := range p.succession {
		if p.term.Sides.Apart(id, p.self) {
			continue
		}
		h := p.hand(id)
		if h.suspect = p.now < h.trustAt; !h.lost && !p.joined(id) && p.now >= h.lostAt && (!gathering || h.lostAt != p.began+joinTimeout) {
			h.lost = true
			p.tellAll(func(_ *flight, a *assembler.Assembler) { a.Lost(p.now, id) })
		}
	}
}

func (c *crew) Size() int { return len(c.succession) }

func (c *crew) Up(id member.ID) bool {
	h := c.hands[id]
	return !c.muster[id].Down && (h == nil || !h.lost) && c.active[id]
}

// Down goes by the muster alone, as a station that can't reach this one may still serve its segments.
func (c *crew) Down() []member.ID {
	if c.down == nil {
		c.down = slices.DeleteFunc(append([]member.ID{}, c.succession...), func(id member.ID) bool { return !c.muster[id].Down })
	}
	return c.down
}

func (c *crew) PassedOver(id member.ID) bool        { return c.muster[id].PassedOver }
func (c *crew) Benched(id member.ID) epoch.Slowness { return c.bench.Of(id) }
func (c *crew) Suspected(id member.ID) bool         { return c.muster[id].Suspected || c.hand(id).suspect }
func (c *crew) Distance(id member.ID) time.Duration { return c.hand(id).distance }
func (c *crew) Moved(id member.ID) epoch.Time       { return c.hand(id).moved }
func (c *crew) Stalled(id member.ID)                { c.stalled = append(c.stalled, id) }
func (c *crew) Spared(id member.ID) bool            { return c.muster[id].Spared }

func (c *crew) Speed(id member.ID) float64 {
	return c.hand(id).drag.Slow(float64(epoch.SpeedSteps-int(c.muster[id].Slower)) / epoch.SpeedSteps)
}

func (c *crew) Took(id member.ID, times float64) { c.hand(id).drag.Took(times) }

func (c *crew) Suspect(id member.ID, now epoch.Time) {
	h := c.hand(id)
	h.suspect, h.trustAt = true, now+suspectTime
}

func (c *crew) Remade(bool) epoch.Time { return c.remadeAt }

// The rest is the sequencer's business.

func (c *crew) LackedSince(now epoch.Time, _ []chunk.Hash) epoch.Time { return now }
func (c *crew) Repairing() bool                                       { return false }
