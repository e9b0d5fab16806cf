package sequencer

import (
	"iter"
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

const (
	// attachTimeout is how long a new sequencer waits for the stations before it cuts an epoch without them.
	attachTimeout = 1500 * time.Millisecond
	// siteTimeout takes its place for a site of which none has come, when the last sequencer has been lost.
	siteTimeout = time.Second
	// In a large fleet, stations call the next sequencer before it leads, and say hello a round trip later. So a site
	// from which there is not even a stream gets only callTimeout.
	callTimeout = siteTimeout / 2
	// A station whose stream has broken keeps its jobs for reattachTimeout. If most
	// streams have, the trouble is more likely here, and they keep them for crowdTimeout.
	reattachTimeout = time.Second
	crowdTimeout    = 5 * time.Second
	// suspectTime is how long a station that has held up a job gets another only if no other custodian can.
	suspectTime = 2 * time.Minute
)

// A fleet is the stations that have opened streams to this one. A stream is the only sign of life
// that the sequencer goes by, though it is not enough to be given work (passedover.go, bench.go). It implements assembler.Fleet.
type fleet struct {
	self       member.ID
	roster     epoch.Roster
	rosterName epoch.Name
	succession []member.ID
	groups     [][]member.ID
	stations   map[member.ID]*station
	inOrder    []*station
	attached   int
	down       []member.ID // remembered until anything changes; nil if it must be listed again
	unreached  []member.ID
	rebalance  rebalance
	inquiry
	bench

	assembler.Builders
	assembler.Budget
	lacks   map[chunk.Hash]lack // the old segments that jobs have not found
	stalled []member.ID         // since the last tick
	// How the making of lost segments is getting on: all of it, and what may be of use to the epochs in flight.
	anyRemaking, wantedRemaking remaking
	mends                       bool // a published epoch is making lost segments again, or it or a replay has only just done so
}

type station struct {
	id        member.ID
	distance  time.Duration
	open      bool // it has a stream
	attached  bool // and has said hello on it
	up        bool // it is attached, or was until a moment ago
	joined    epoch.Time
	left      epoch.Time
	moved     epoch.Time // when any of its jobs last did
	ready     bool
	disk      string        // why it can't write
	misses    []member.ID   // the stations that don't answer it, each once
	unreached time.Duration // for how long it has been up, and yet has not answered this station, or some others
	calls     int
	suspect   epoch.Time   // until when; 0 if it is not
	failedTo  epoch.Time   // until when it is held against it that it has failed its side
	holds     []chunk.Hash // the latest roots of which it has its share
	copied    uint64       // the number of the latest of them that this term has published
	holdsBy   epoch.Name   // the roster by which it has them
	secured   uint64       // like copied, but only by the present roster
	filled    bool         // it has fetched its share since the rebalance began
	pace
	seat
}

func (f *fleet) setRoster(roster epoch.Roster) {
	f.roster, f.succession, f.groups, f.down = roster, roster.Succession(), roster.Groups(), nil
	if name := epoch.NameOfRoster(roster); name != f.rosterName {
		f.rosterName = name
		for _, st := range f.listed() {
			st.secured = 0
		}
	}
}

func (f *fleet) listed() []*station { return f.inOrder }

func (f *fleet) Order(key []byte) iter.Seq[member.ID] { return f.roster.Order(key) }

func (f *fleet) Copies() int { return f.roster.Copies() }

func (f *fleet) Size() int { return len(f.succession) }

func (f *fleet) Stalled(id member.ID) { f.stalled = append(f.stalled, id) }

func (f *fleet) Moved(id member.ID) epoch.Time {
	if st := f.stations[id]; st != nil {
		return st.moved
	}
	return 0
}

func (f *fleet) Remade(forReplay bool) epoch.Time {
	if forReplay {
		return f.anyRemaking.moved
	}
	return f.wantedRemaking.moved
}

func (f *fleet) Repairing() bool { return f.mends }

func (f *fleet) Up(id member.ID) bool { return f.stations[id] != nil && f.stations[id].up }

// Attached reports whether a station follows this sequencer.
func (f *fleet) Attached(id member.ID) bool { return f.stations[id] != nil && f.stations[id].attached }

// Spared includes the sequencer of all but a small fleet, for whose core every stage waits.
func (f *fleet) Spared(id member.ID) bool {
	return !f.stations[id].ready || id == f.self && len(f.succession) > member.SmallFleet
}

// Suspected includes a station that has retired. As the last builder of some segments it would
// otherwise get their next versions too, for as long as calls keep coming, and could never hand them all on.
func (f *fleet) Suspected(id member.ID) bool {
	return f.stations[id].suspect > 0 || !slices.Contains(f.succession, id)
}

func (f *fleet) Suspect(id member.ID, now epoch.Time) {
	if st := f.stations[id]; st != nil {
		st.suspect = now + suspectTime
	}
}

func (f *fleet) Distance(id member.ID) time.Duration { return f.stations[id].distance }

func (f *fleet) Down() []member.ID {
	if f.down == nil {
		f.down = slices.DeleteFunc(append([]member.ID{}, f.succession...), f.Up)
	}
	return f.down
}

// Opened takes a station's new stream.
func (s *Sequencer) Opened(now epoch.Time, id member.ID, distance time.Duration) {
	s.Closed(now, id, false)
	st := s.station(id)
	st.open, st.distance, st.quiet = true, distance, 0 // a silence that ends like this was no mere gap
}

// station lists one that is new.
func (f *fleet) station(id member.ID) *station {
	st := f.stations[id]
	if st == nil {
		st = &station{id: id}
		f.stations[id], f.inOrder = st, append(f.inOrder, st)
	}
	return st
}

// Closed notes that a station's stream has ended. One that had fallen silent has been waited for already.
func (s *Sequencer) Closed(now epoch.Time, id member.ID, silent bool) {
	if st := s.stations[id]; st != nil && st.attached {
		st.open, st.attached, st.left = false, false, now
		if s.attached--; silent {
			st.left -= reattachTimeout
		}
	} else if st != nil {
		st.open = false
	}
}

// attach takes a station's hello.
func (s *Sequencer) attach(st *station, hello epoch.Hello) {
	if !st.attached {
		s.attached, st.joined = s.attached+1, s.now
		s.pardon(st.id)
	}
	if !st.up {
		s.holding = holding{}
		clear(s.lacks)
	}
	st.attached, st.up, st.ready, s.down = true, true, hello.Ready, nil
	st.copied, st.secured, st.holdsBy, st.disk = 0, 0, hello.HoldsBy, hello.Disk
	st.setMisses(hello.Misses)
	s.attachToBench(st, hello)
	s.noteHolds(st, hello.Holds)
	if s.inherit(st.id, hello); !s.started {
		return
	}
	s.sendLive(st.id)
	s.attachToSides(st.id)
	s.tellAll(func(a *assembler.Assembler) { a.Attached(s.now, st.id, hello.Jobs) })
	if st.id == s.standby || st.id == s.reserve {
		s.backUp()
	}
}

// start reports whether the term's work can begin, as the stations have had time to attach.
// Those of higher rank are not waited for, as this one leads only because they don't answer.
func (s *Sequencer) start() bool {
	below, absent := s.succession[len(s.above()):], s.absent()
	timeout, calls := siteTimeout, func(id member.ID) bool { return s.stations[id] != nil && s.stations[id].open }
	if s.Size() >= member.LargeFleet && !slices.ContainsFunc(absent, calls) {
		timeout = callTimeout
	}
	awaited := func(id member.ID) bool {
		return !s.Up(id) && !slices.Contains(s.unreached, id) && (s.now-s.began < timeout || !slices.Contains(absent, id))
	}
	if s.now-s.began < attachTimeout && slices.ContainsFunc(below, awaited) {
		return false
	}
	s.started, s.tip, s.down = true, s.heads[0], nil
	s.benchAbsent(absent)
	s.resume()
	scripted := s.live(nil) // the backup may be a moment older
	s.notePublished(s.tip, slices.DeleteFunc(s.dormant, func(f *flight) bool { return slices.Contains(scripted, f.name) })...)
	s.dormant = nil
	for _, st := range s.listed() {
		if st.attached {
			s.sendLive(st.id)
		}
	}
	s.reviewSides(false)
	return true
}

// above lists the stations of higher rank.
func (s *Sequencer) above() []member.ID {
	return s.succession[:max(slices.Index(s.succession, s.self), 0)]
}

// absent lists those whose loss seems to be why this one leads, once most follow it: any of higher rank, and whole sites.
func (s *Sequencer) absent() (ids []member.ID) {
	rank, heard := len(s.above()), map[string]bool{}
	if rank == 0 || 2*s.attached <= s.Size() {
		return nil
	}
	for _, st := range s.listed() {
		site := s.roster.SiteOf(st.id)
		heard[site] = heard[site] || st.up
	}
	for i, id := range s.succession {
		if !s.Up(id) && (i < rank || !heard[s.roster.SiteOf(id)]) {
			ids = append(ids, id)
		}
	}
	return ids
}

// noteLosses tells the assemblers of the stations that have not come back.
func (s *Sequencer) noteLosses() {
	var missing []*station
	up := 0
	for _, st := range s.listed() {
		if s.now >= st.suspect {
			st.suspect = 0
		}
		if st.up && !st.attached {
			missing = append(missing, st)
		} else if st.up {
			up++
		}
	}
	timeout := reattachTimeout
	if len(missing) > up {
		timeout = crowdTimeout
	}
	missing = slices.DeleteFunc(missing, func(st *station) bool { return s.now-st.left < timeout })
	for _, st := range missing {
		st.up, s.down = false, nil
	}
	for _, st := range missing {
		s.tellAll(func(a *assembler.Assembler) { a.Lost(s.now, st.id) })
		if st.id == s.standby || st.id == s.reserve {
			s.backUp()
		}
	}
}
