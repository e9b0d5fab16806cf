// Package sequencer is the state machine that decides which commits go into which epoch.
//
// One station leads at a time, but that only saves work. A root depends on its set
// of commits alone, so two sequencers just make two roots, and one of them later
// takes in the other's. Nothing here is on disk. Whether an answer is fresh rests on
// the witnesses, and whether it holds a call's commits is checked where the call waits.
//
// # Lanes
//
// Offers wait in two queues, so that a small call does not wait for a large one, unless
// its writer has forked or so many small calls have passed that a rebase would be long.
// Each lane is a chain of epochs in flight. The next is cut as soon as the last has
// its documents, and takes all that is waiting, up to a limit. One epoch's
// documents are thus built while the indexes of the one before are, and epochs grow with the backlog.
// The large lane takes each station's calls in turn.
// A large epoch also waits until half the jobs of the last one's indexes are built, and cores fall idle.
// It may wait a little for uploads that are about to end, too (arrivals.go).
//
// The small lane moves the tip, the root that is put to the vote. The large lane
// starts from the tip as it was. When a large epoch is done, the small lane gets a
// rebase: an epoch that applies to its root the small offers of the meantime. Each
// large epoch also carries those that were settled before it was cut, so a rebase stays short.
// A rebase never waits in the lane for its large epoch's lost segments: it is cut again once they are made.
//
// # Sides
//
// The sequencer's assemblers give work only to its own side. A partner makes each epoch again with the other (sides.go,
// drawing.go), and an epoch is done once both have signed the same root (seals.go). If they differ, it is made again
// without those that may be at fault (disputes.go). So the tip is always sealed.
//
// # Votes
//
// A call is due once the tip has its commits, or at once if it has none. A vote answers
// only the calls that were due when it began, which is what makes its root fresh for them.
// Until then a call is told of the conflicts in each epoch that reaches the tip (conflicts.go).
//
// # What can't be settled
//
// The sequencer keeps nothing that it can't work on. An offer whose past is
// missing goes back to its station, which offers it again later. If an epoch fails,
// as when a whole group of custodians is down, the offers that can't have needed that group go on together.
// Small ones that do (lost.go), and large ones that probably do, are held (held.go).
// The rest are cut again in halves, until those at fault are alone and go back too. The epochs that built on it are cut again.
// Work is thrown away only then, and when another sequencer's root is adopted.
//
// A large epoch waits for lost segments before it fails, and so does each of its halves. The calls in that
// lane keep their places, but are told that it is stuck. Their callers' timeouts run whenever it does not move (progress.go).
//
// A station that is up but can't do its part is passed over: see passedover.go. One that is slow is benched: see bench.go.
//
// # After the vote
//
// A root is published while its new segments are on their builders' disks only. Their custodians then
// fetch them, and say so. Until they have, an epoch stays in flight, so that the share of a builder that is
// lost can be built again from the rows that the other stations still hold. The newest root that is wholly
// on two disks is the checkpoint, and no large epoch is cut while most stations lag far behind. A segment
// that is lost when no sequencer remembers its epoch is replayed from the commits, at a custodian's request.
//
// # Other sequencers
//
// A head that the tip lacks is adopted if it is far ahead, or if it holds the tip and no large
// epoch is in flight. Otherwise its commits are gathered into an ordinary call. A standby holds
// a backup of the large lane, and hands it to the next sequencer, which makes the same epochs.
// It also hands on the epochs that are published and not yet copied.
//
// # Cost
//
// Each call is touched a fixed number of times, on average, however long the queues are. It is once more
// for each large epoch that passes it, and each epoch with conflicts that ends while it waits for a vote.
// Only the loss or return of a station looks through the epochs that wait for their copies.
// The rest of the work is for each epoch, and goes with the segments that it changes.
package sequencer

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// A Sequencer is on every station, and does next to nothing unless it leads.
type Sequencer struct {
	out *epoch.Outbox
	now epoch.Time
	fleet

	heads     []history.Root
	pastHeads []chunk.Hash // the latest, oldest first
	lastSides epoch.Sides
	flights   epoch.Flight // how many there have been
	*term                  // nil unless it leads
}

// A term is one spell of leading.
type term struct {
	began   epoch.Time
	started bool // the stations have had time to attach
	tip     history.Root
	calls   map[callID]*call

	small, large lane
	meantime

	tickets, served uint64 // of large offers
	dealt           uint64 // tickets, when the stations' calls were last put in turn
	moved           bool   // some epoch has got somewhere since the stations were last told
	told            epoch.Time

	siding
	arrivals
	progress
	stuck
	holding
	voting
	strays
	handover
	checkpoint
	replays    []*replay
	remadeRoot chunk.Hash // the last that was made whole again at great cost
}

// New returns a sequencer that does not lead.
func New(self member.ID, out *epoch.Outbox) *Sequencer {
	return &Sequencer{out: out, fleet: fleet{self: self, stations: map[member.ID]*station{}, lacks: map[chunk.Hash]lack{}}}
}

// Lead begins or ends a term.
func (s *Sequencer) Lead(now epoch.Time, leading bool) {
	if s.now = now; leading == (s.term != nil) {
		return
	}
	if leading {
		s.rebalance = rebalance{}
		s.term = &term{began: now, tip: s.heads[0], calls: map[callID]*call{}, large: lane{large: true}}
		s.numbers, s.names = map[chunk.Hash]uint64{}, map[epoch.Name][]*flight{}
		s.found, s.Sides = map[epoch.Name][]assembler.Found{}, s.lastSides
	} else {
		for _, f := range s.allFlights() {
			if f.number > 0 {
				s.out.Do(epoch.End{Flight: f.number}) // its jobs stay, for the next sequencer
			}
		}
		s.term, s.Builders = nil, assembler.Builders{}
	}
	s.attached, s.inquiry, s.bench = 0, inquiry{}, bench{}
	for _, st := range s.listed() {
		st.attached, st.up, st.calls, st.copied, st.benched = false, false, 0, 0, 0
	}
}

// Roots returns the roots that the sequencer is building on or has yet to publish. Collections must spare them.
func (s *Sequencer) Roots() (roots []history.Root) {
	if s.term == nil {
		return nil
	}
	roots = append(roots, s.tip)
	for _, f := range s.allFlights() {
		if f.parent == nil {
			roots = append(roots, f.base)
		}
		if root := f.root(); root != nil {
			roots = append(roots, *root)
		}
	}
	return roots
}

// InFlight reports whether the sequencer is working on an epoch.
// One that only waits for its copies does not count, as they give way to such work.
func (s *Sequencer) InFlight() bool { return s.term != nil && len(s.atWork()) > 0 }

// SetRoster takes the roster.
func (s *Sequencer) SetRoster(now epoch.Time, roster epoch.Roster) {
	s.beginRebalance()
	if s.setRoster(roster); s.term != nil {
		s.holding = holding{}
		for _, st := range s.listed() {
			s.noteHolds(st, st.holds) // it may have had the roster first
		}
		if s.alone { // or until the next tick, epochs would be cut for one side, whose seal no longer counts
			s.now = now
			s.reviewSides(false)
		}
	}
	s.advance(now)
}

// SetHeads takes the station's heads.
func (s *Sequencer) SetHeads(now epoch.Time, heads []history.Root) {
	s.heads = heads
	s.notePastHeads()
	s.advance(now)
}

// Got takes a message from a station.
func (s *Sequencer) Got(now epoch.Time, from member.ID, m epoch.Up) {
	st := s.stations[from]
	if s.now = now; s.term == nil || st == nil || !st.open {
		return
	}
	switch st.noteHeard(); {
	case m.Pulse != nil:
		st.notePulse(now, *m.Pulse)
		return
	case m.Hello != nil:
		s.attach(st, *m.Hello)
	case m.Ready != nil:
		st.ready = *m.Ready
	case m.Disk != nil:
		st.disk = *m.Disk
	case m.Misses != nil:
		st.setMisses(*m.Misses)
	case m.Offer != nil:
		s.take(m.Offer.SentBy(from))
	case m.Report != nil:
		s.report(st, *m.Report)
	case m.Outcome != nil:
		s.takeOutcome(from, *m.Outcome)
	case m.Holds != nil:
		lagged, copied := s.lags(st), st.copied
		st.holdsBy = m.HoldsBy
		if s.noteHolds(st, m.Holds); lagged && st.copied > copied {
			s.caughtUpAt = now
		}
	case m.Copying:
		if s.lags(st) {
			s.caughtUpAt = now
		}
	case m.Conveying:
		s.noteConveying(from)
	case m.Upload != nil:
		s.noteUpload(from, *m.Upload)
	case m.Replay != nil:
		s.askReplay(from, *m.Replay)
	}
	s.advance(now)
}

// report passes on what a station says of a job. A published epoch hears of it even if it has nothing to do. A stand-in whose
// first owner has come back may be needed after all, and would then be waited for, and blamed, although it has finished.
func (s *Sequencer) report(from *station, r epoch.Report) {
	if r.Moved {
		s.moved, from.moved = true, s.now
	}
	s.noteLacked(s.now, r.Lacked)
	if r.Failure != nil && r.Failure.Kind == epoch.Wrong && len(s.leftOut) == 0 {
		s.leaveOut([]member.ID{from.id}, 1)
	}
	for _, f := range s.atWork() {
		if f.assembler == nil || f.assembler.Name != r.Epoch {
			continue
		}
		if r.Moved && r.Failure == nil && !s.standsStill(f) {
			s.noteMoved(f)
		}
		f.hasLacked = f.hasLacked || r.Lacks != ""
		f.assembler.Report(s.now, from.id, r)
	}
	for _, f := range s.names[r.Epoch] {
		if f.assembler != nil && !slices.Contains(s.repairing, f) {
			f.assembler.Report(s.now, from.id, r)
		}
	}
	s.noteRepairing(s.names[r.Epoch])
}

// Divided passes on the answer to an assembler's action.
func (s *Sequencer) Divided(now epoch.Time, e epoch.Divided) {
	if f := s.flight(e.Flight); f != nil {
		f.assembler.Divided(now, e)
		s.advance(now)
	}
}

// Assembled does the same.
func (s *Sequencer) Assembled(now epoch.Time, e epoch.Assembled) {
	if f := s.flight(e.Flight); f != nil {
		f.assembler.Assembled(now, e)
		s.advance(now)
	}
}

// progressInterval is how often the stations with calls hear that the sequencer is getting somewhere.
const progressInterval = 10 * time.Second

// Tick notes that time has passed.
func (s *Sequencer) Tick(now epoch.Time) {
	if s.now = now; s.term == nil {
		return
	}
	s.noteLosses()
	// The next small epoch may need the lost segments of one that is not published yet.
	remakes := func(f *flight) bool { return f.assembler != nil && f.assembler.Remaking() }
	if s.reviveLost(); len(s.repairing) > 0 || slices.ContainsFunc(s.small.flights, remakes) {
		s.repairedBy = now + repairedTimeout
	}
	s.mends = now < s.repairedBy
	s.reviewBench()
	s.noteUnreached()
	s.relent()
	s.noteProgress()
	s.noteStuck()
	for a := range assemblersOf(s.atWork()) {
		a.Tick(now)
	}
	for _, id := range s.stalled {
		s.tellAll(func(a *assembler.Assembler) { a.Stalled(now, id) })
	}
	s.stalled = nil
	s.forgetLacks(now)
	if s.started {
		s.reviewSides(false)
	}
	s.stepAside()
	s.checkRepairing()
	s.noteRebalanced()
	s.moveCheckpoint()
	if s.moved && now-s.told >= progressInterval {
		s.tellProgress()
	}
	s.advance(now)
}

func (s *Sequencer) tellProgress() {
	s.moved, s.told = false, s.now
	for _, st := range s.listed() {
		if st.calls > 0 {
			s.send(st.id, epoch.Down{Queue: &epoch.Queue{Served: s.served, Stuck: s.stuck.why}})
		}
	}
}

// advance takes whatever steps have become possible.
func (s *Sequencer) advance(now epoch.Time) {
	if s.now = now; s.term == nil || !s.started && !s.start() {
		return
	}
	s.overtake()
	for s.land(&s.large) || s.land(&s.small) {
	}
	s.examineHeads()
	s.changeSides()
	s.rebase()
	s.cut(&s.small)
	s.cut(&s.large)
	s.vote()
	s.replay()
}

func (s *Sequencer) send(to member.ID, m epoch.Down) {
	if st := s.stations[to]; st != nil && st.open {
		s.out.Do(epoch.SendDown{To: to, Down: m})
	}
}
