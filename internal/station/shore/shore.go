// Package shore joins the state machines with which a station settles commits.
//
// They have no clock, goroutine, disk or socket. A [Machine] takes one event
// at a time and returns the actions that follow from it. Package station carries
// those out on a real disk and network, and the simulator on imaginary ones.
//
// A port call passes through them in this order.
//
//  1. The boat's station has put its runs on two disks. The
//     call waits at that station's intake, which offers it to the sequencer.
//  2. The sequencer cuts an epoch from the offers that are waiting.
//  3. It appoints a partner to lead the side that it is not on. Each of the two has an assembler, which shares
//     the epoch's segments out among that side's custodians. At each, the owner pulls the rows, and builds.
//  4. Both assemblers make the root, and both leads sign it. The sequencer puts it to the witnesses,
//     whose own machines are in package quorum.
//  5. The answer goes back to the intake.
//  6. No boat waits for the rest. Custodians fetch the new segments from their builders, and tell
//     the sequencer. If a builder is lost first, the sequencer has its segments made again.
//
// Each of those packages shows its machine at work in the text files of its testdata folder.
package shore

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/intake"
	"tidewater/internal/station/owner"
	"tidewater/internal/station/partner"
	"tidewater/internal/station/sequencer"
	"tidewater/internal/store/chunk"
)

// A Machine is one station's part in settling. It is not safe for concurrent use.
type Machine struct {
	self      member.ID
	out       epoch.Outbox
	intake    *intake.Intake
	sequencer *sequencer.Sequencer
	partner   *partner.Partner
	owner     *owner.Owner

	session         int
	ready           bool
	disk            string      // why the station can't write
	misses          []member.ID // the stations that don't answer it
	bench           epoch.Bench
	holds           []chunk.Hash
	backup          *epoch.Backup    // for the next sequencer
	uncopied        []epoch.Uncopied // likewise
	replay          *epoch.Replay    // that the station waits for
	directAt        epoch.Time       // when it last used no relay
	followedAt      epoch.Time       // when it last had a stream to a sequencer
	roster, holdsBy epoch.Name       // its roster now, and when it found that it holds those roots
	side
	heartbeat
}

// unknownRoster is the name of none.
var unknownRoster = epoch.Name{1}

// New returns the machine of a station that has just started.
func New(self member.ID, roster epoch.Roster, heads []history.Root) *Machine {
	m := &Machine{self: self, roster: epoch.NameOfRoster(roster)}
	m.intake, m.sequencer, m.owner = intake.New(self, &m.out), sequencer.New(self, &m.out), owner.New(self, &m.out)
	m.partner = partner.New(self, &m.out)
	m.partner.SetRoster(roster)
	m.intake.SetRoster(roster)
	m.sequencer.SetRoster(0, roster)
	m.sequencer.SetHeads(0, heads)
	return m
}

// Sequencer returns the station that this one follows, or zero.
func (m *Machine) Sequencer() member.ID { return m.intake.Sequencer() }

// Leading reports whether this station's own sequencer is at work.
func (m *Machine) Leading() bool { return m.intake.Leading() }

// Deposes reports whether this station ranks another last for a while.
func (m *Machine) Deposes(id member.ID) bool { return m.intake.Deposed(id) }

// Stalled reports whether the station has left off settling because its disk hangs.
func (m *Machine) Stalled() bool { return m.intake.Stalled() }

// PassedOver lists the stations to which this one, as sequencer, gives no work.
func (m *Machine) PassedOver() []epoch.PassedOver { return m.sequencer.ListPassedOver() }

// PassesOver reports whether a station is one of those.
func (m *Machine) PassesOver(id member.ID) bool { return m.sequencer.PassedOver(id) }

// Roots returns the roots that this station, as a lead or standby, needs collections to spare.
func (m *Machine) Roots() []history.Root {
	roots := append(m.sequencer.Roots(), m.partner.Roots()...)
	if m.backup != nil && len(m.backup.Epochs) > 0 {
		roots = append(roots, m.backup.Base)
	}
	for _, u := range m.uncopied {
		roots = append(roots, u.Base)
	}
	return roots
}

// Sequencing reports whether this station leads a side, and has an epoch in flight.
func (m *Machine) Sequencing() bool { return m.sequencer.InFlight() || m.partner.InFlight() }

// Step takes an event, and returns what must be done, in order. Time must not go back.
func (m *Machine) Step(now epoch.Time, event epoch.Event) []epoch.Action {
	if m.stepPartner(now, event) || m.stepSequencer(now, event) || m.stepOwner(now, event) {
		return m.out.Take()
	}
	switch e := event.(type) {
	case epoch.Tick:
		m.sequencer.Tick(now)
		m.partner.Tick(now)
		m.owner.Tick(now)
		m.checkDisk(now)
		m.giveUpReplay(now)
		m.expireBench(now)
	case epoch.DiskChecked:
		m.checking = false
		m.say(now, m.callers...)
	case epoch.RosterChanged:
		m.roster = epoch.NameOfRoster(e.Roster)
		m.intake.SetRoster(e.Roster)
		m.partner.SetRoster(e.Roster)
		m.sequencer.SetRoster(now, e.Roster)
	case epoch.ReadyChanged:
		m.ready = e.Ready
		m.tell(epoch.Up{Ready: &e.Ready})
	case epoch.DiskChanged:
		m.disk = e.Why
		m.intake.SetUnfit(m.unfit())
		m.tell(epoch.Up{Disk: &e.Why})
	case epoch.ReachChanged:
		m.intake.SetUnreached(e.Unreached)
		m.sequencer.SetUnreached(e.Unreached)
		m.misses = append([]member.ID{}, e.Unreached[:min(len(e.Unreached), epoch.MaxMisses)]...) // nil would not be sent
		m.tell(epoch.Up{Misses: new(m.misses)})
	case epoch.HoldsChanged:
		if m.holds, m.holdsBy = e.Roots, m.roster; e.Saved {
			m.holdsBy = unknownRoster
		}
		m.tell(epoch.Up{Holds: m.holds, HoldsBy: m.holdsBy})
	case epoch.Pulse:
		if m.tell(epoch.Up{Pulse: &e}); m.sequencer.Size() >= member.LargeFleet {
			m.owner.Pulsed(now) // such a fleet's sequencer spends more on packets than on what they say
		}
	case epoch.Copying:
		m.tell(epoch.Up{Copying: true})
	case epoch.Upload:
		m.tell(epoch.Up{Upload: &e})
	case epoch.Missed:
		m.replay = &e.Replay
		m.askReplay()
	case epoch.GotDown:
		m.got(now, e)
	case epoch.Arriving:
		m.intake.Busy(now, e.From)
		m.got(now, epoch.GotDown{From: e.From, Down: epoch.Down{Moved: &epoch.Lanes{Small: true}}})
	case epoch.Broke:
		m.intake.Broke(now, e.To)
	case epoch.Submit:
		m.intake.Submit(now, e.Offer)
	case epoch.Withdraw:
		m.intake.Withdraw(e)
	case epoch.Unmet:
		m.intake.Unmet(now, e)
	}
	m.follow(now)
	m.join(now)
	m.intake.Advance(now)
	return m.out.Take()
}

// tell sends the sequencer something that the next one will be told too.
func (m *Machine) tell(up epoch.Up) {
	if sequencer, _ := m.intake.Following(); !sequencer.IsZero() {
		m.out.Do(epoch.SendUp{To: sequencer, Up: up})
	}
}

// askReplay passes the station's request on, if it has a stream of its own to the sequencer.
func (m *Machine) askReplay() { m.tell(epoch.Up{Replay: m.replay}) }

// relayTimeout outlasts the moment in which a station relays to a lost sequencer, through one that has yet to notice the loss.
const relayTimeout = 2 * time.Second

// giveUpReplay ends the request of a station that goes on using a relay. That carries only offers, and other custodians will ask too.
func (m *Machine) giveUpReplay(now epoch.Time) {
	if direct, _ := m.intake.Following(); direct == m.Sequencer() {
		m.directAt = now
	} else if m.replay != nil && now-m.directAt > relayTimeout {
		m.out.Do(epoch.Replayed{Root: m.replay.Root.Hash, Err: "this station has no stream of its own to the sequencer"})
		m.replay = nil
	}
}

// stepSequencer takes the events that concern nothing else, and reports whether this was one.
func (m *Machine) stepSequencer(now epoch.Time, event epoch.Event) bool {
	switch e := event.(type) {
	case epoch.HeadsChanged:
		m.intake.SetHeads(len(e.Heads))
		m.sequencer.SetHeads(now, e.Heads)
	case epoch.Opened:
		m.closed(e.From)
		m.callers = append(m.callers, e.From)
		m.sequencer.Opened(now, e.From, e.Distance)
		m.partner.Opened(now, e.From, e.Distance)
		m.say(now, e.From)
	case epoch.Closed:
		m.closed(e.From)
		m.sequencer.Closed(now, e.From, e.Silent)
		m.partner.Closed(now, e.From, e.Silent)
	case epoch.GotUp:
		if e.Deposal != nil {
			m.intake.HeardDeposal(now, e.From, *e.Deposal)
			return false // for the election
		}
		m.partner.GotUp(now, e.From, e.Up)
		if m.sequencer.Got(now, e.From, e.Up); e.Offer != nil && !m.Leading() {
			m.relayOffer(e.From, *e.Offer)
		}
	case epoch.Planned:
		m.sequencer.Planned(now, e)
	case epoch.Divided:
		m.sequencer.Divided(now, e)
	case epoch.Stalled:
		m.sequencer.Stalled(e)
	case epoch.Assembled:
		m.sequencer.Assembled(now, e)
	case epoch.Sealed:
		m.sequencer.Sealed(now, e)
	case epoch.Voted:
		m.sequencer.Voted(now, e)
	case epoch.Compared:
		m.sequencer.Compared(now, e)
	case epoch.Gathered:
		m.sequencer.Gathered(now, e)
	default:
		return false
	}
	return true
}

// stepOwner does the same for the owner.
func (m *Machine) stepOwner(now epoch.Time, event epoch.Event) bool {
	switch e := event.(type) {
	case epoch.Fetched:
		m.owner.Fetched(now, e)
	case epoch.Pulled:
		m.owner.Pulled(now, e)
	case epoch.Built:
		m.owner.Built(now, e)
	case epoch.Moved:
		m.owner.Moved(now, e)
	default:
		return false
	}
	return true
}

func (m *Machine) got(now epoch.Time, e epoch.GotDown) {
	if m.intake.Alive(now, e.From); e.Heartbeat != nil {
		m.intake.Heard(now, e.From, *e.Heartbeat)
		return
	} else if m.gotFromPartner(now, e) {
		return
	} else if leader, _ := m.intake.Leader(); e.From != leader {
		return
	} else if m.relayReply(e.Down); !e.For.IsZero() {
		return
	}
	switch m.intake.Got(now, e.Down); {
	case e.From != m.Sequencer(): // a relay gives no orders
	case e.Order != nil:
		m.intake.Busy(now, e.From) // many short ones fill a slow link as one long one does
		m.owner.Order(now, e.From, e.Order)
	case e.Live != nil:
		m.owner.KeepOnly(*e.Live)
		m.backup = nil // this sequencer has had it
		m.uncopied = slices.DeleteFunc(m.uncopied, func(u epoch.Uncopied) bool { return !slices.Contains(*e.Live, u.Name) })
	case e.Release != nil:
		m.owner.Release(e.From, *e.Release)
		m.forget(*e.Release)
	case e.Cancel != nil:
		m.owner.Cancel(e.From, *e.Cancel)
	case e.Uncopied != nil:
		m.remember(*e.Uncopied)
	case e.Appointment != nil:
		m.appoint(now, e.From, *e.Appointment)
		m.sequencer.NoteSides(e.Appointment.Sides)
	case e.Assignment != nil:
		m.intake.Busy(now, e.From)
		m.partner.GotDown(now, e.Down)
	case e.Muster != nil, e.Dismiss != nil, e.Explain != nil, e.Remaking:
		m.partner.GotDown(now, e.Down)
	case e.Bench != nil && !m.intake.Deposed(e.From):
		m.setBench(now, *e.Bench)
	case e.Held != nil:
		m.out.Do(*e.Held)
	case e.Lag != nil:
		m.out.Do(*e.Lag)
	case e.Replayed != nil && m.replay != nil && m.replay.Root.Hash == e.Replayed.Root:
		m.replay = nil
		m.out.Do(*e.Replayed)
	case e.Backup != nil:
		if m.backup = e.Backup; len(e.Backup.Epochs) > 0 {
			m.out.Do(epoch.Keep{Root: e.Backup.Base, From: e.From})
		}
	}
}

func (m *Machine) remember(u epoch.Uncopied) {
	m.forget(u.Name)
	if m.uncopied = append(m.uncopied, u); len(m.uncopied) > epoch.MaxUncopied {
		i := max(slices.IndexFunc(m.uncopied, func(u epoch.Uncopied) bool { return u.Minor }), 0)
		m.uncopied = slices.Delete(m.uncopied, i, i+1)
	}
}

func (m *Machine) forget(name epoch.Name) {
	m.uncopied = slices.DeleteFunc(m.uncopied, func(u epoch.Uncopied) bool { return u.Name == name })
}

// follow holds the election, and says hello if there is a new stream to a sequencer.
func (m *Machine) follow(now epoch.Time) {
	led := m.Leading()
	m.intake.SetCallers(len(m.callers) - m.partner.Joined())
	m.intake.Elect(now, m.sequencer)
	m.sequencer.Lead(now, m.Leading())
	_, session := m.intake.Leader()
	if m.announce(now, led != m.Leading() || !led && session != m.session); session == m.session {
		return
	}
	m.session = session
	m.intake.Restart(now)
	m.appoint(now, member.ID{}, epoch.Appointment{})
	sequencer, _ := m.intake.Following()
	if m.owner.Follow(sequencer); m.bench.Of(m.self) == epoch.ThinLink {
		m.backup = nil // its pulses would wait behind that, and the standby has it too
	}
	m.tell(epoch.Up{Hello: &epoch.Hello{Ready: m.ready, Disk: m.disk, Jobs: m.owner.Jobs(), Backup: m.backup, Uncopied: slices.Clone(m.uncopied),
		Holds: m.holds, HoldsBy: m.holdsBy, Misses: m.misses, Bench: m.bench}})
	if m.replay != nil {
		m.askReplay()
	}
}
