// Package heartbeat keeps a station in touch with the others.
//
// Stations learn who is up, the newest roots and the roster from pings. The
// sequencer pings everyone. The others ping it, whoever would outrank it, any that only they
// can't reach, and one more at random; so idle traffic grows with the fleet, not with its square.
//
// The roots that pings name are taken in from one station at a time (hearing.go).
// Stations also keep their connections to each other ready for an epoch (warm.go).
package heartbeat

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/broadcast"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

var pingMethod = link.Method{Name: "ping", MaxBytes: 1 << 20}

const (
	// In a fleet this small, everyone pings everyone.
	smallFleet = member.SmallFleet
	// In a larger one, a station that seems to be up is pinged once in restfulTurns.
	restfulTurns = 4
	// Hundreds ping their sequencer only once in followerTurns, as its own pings bring the same news both ways.
	followerTurns = 4 * restfulTurns
)

// A Ping is both question and answer.
type Ping struct {
	Roster    chunk.Hash      `cbor:"1,keyasint"`
	Heads     []history.Root  `cbor:"2,keyasint"`
	Seals     []seal.Seal     `cbor:"15,keyasint"` // of the heads
	CaughtUp  bool            `cbor:"3,keyasint,omitempty"`
	Whole     bool            `cbor:"4,keyasint,omitempty"` // it knows of nothing that is short of copies
	Life      uint64          `cbor:"7,keyasint,omitempty"` // changes when it restarts
	Records   custody.Records `cbor:"8,keyasint,omitzero"`
	Withholds bool            `cbor:"17,keyasint,omitempty"` // it is a witness, and fears a loss
	Load      Load            `cbor:"24,keyasint,omitzero"`
	Homes     member.HomesSum `cbor:"30,keyasint,omitzero"`
	KeepsUp   bool            `cbor:"40,keyasint,omitempty"` // it lacks nothing but the last few roots
	// In the answer to a roll call:
	Unchecked bool `cbor:"31,keyasint,omitempty"` // so Whole proves nothing
	// From any sequencer:
	PassedOver []epoch.PassedOver `cbor:"16,keyasint,omitempty"`
	// From the sequencer of a large fleet, which alone hears from everyone:
	Down     []member.ID `cbor:"5,keyasint,omitempty"`
	AllWhole bool        `cbor:"6,keyasint,omitempty"`
}

// A Host is the rest of the station.
type Host interface {
	// Heads returns the roots that no other known root contains. The first is the station's head.
	Heads() []history.Root
	// Sequencer returns the sequencer that it follows.
	Sequencer() member.ID
	// Hear takes in another station's heads.
	Hear(ctx context.Context, heads []history.Root, from member.ID) error
	// CaughtUp reports whether the station may vote.
	CaughtUp() bool
	// Withholds reports whether it is a witness that fears a loss, and so calls no root fresh.
	Withholds() bool
	// PeerWithholds is called when another station says that it does.
	PeerWithholds()
	// Whole reports whether it knows of nothing that is short of copies.
	Whole() bool
	// AwaitInbox reports whether the commits that are in its inbox come to be settled or copied, before ctx ends.
	AwaitInbox(ctx context.Context) bool
	// Custody returns the part that keeps the station's records.
	Custody() *custody.Custodian
	// PassedOver lists the stations to which it gives no work, if it is the sequencer.
	PassedOver() []epoch.PassedOver
	// PeerRestarted is called, with a lock of the monitor held, when another station is found to have restarted.
	PeerRestarted()
}

// A Monitor sends and answers one station's pings. It is safe for concurrent use.
type Monitor struct {
	host      Host
	x         *exchange.Exchange
	self      member.ID
	life      uint64 // tells this start of the station from any other
	broadcast *broadcast.Relay
	tasks     *task.Group

	calls     atomic.Int64
	disk      atomic.Pointer[Load] // as last measured
	measuring sync.Mutex

	unreached  sync.Map // has the member.ID of each station whose last ping got no answer, not even an error
	apart      sync.Map // by member.ID; see IsApart
	queue      hearingQueue
	rolls      rollCalls
	busyRolls  rollCalls
	standstill standstill
	news       atomic.Pointer[fleetNews]

	mu      sync.Mutex
	pinging map[member.ID]bool
	hearing map[member.ID]bool
	last    map[member.ID]Ping
}

// New returns a monitor that has heard from nobody. A running station also calls Serve, and runs Loop and WarmLoop.
func New(x *exchange.Exchange, relay *broadcast.Relay, tasks *task.Group, host Host) *Monitor {
	return &Monitor{host: host, x: x, self: x.Self.ID(), life: rand.Uint64(), broadcast: relay, tasks: tasks}
}

// Serve answers other stations, until the node closes.
func (m *Monitor) Serve() {
	link.HandleCall(m.x.Node, pingMethod, m.servePing)
	link.HandleCall(m.x.Node, rollMethod, m.serveRoll)
	link.HandleCall(m.x.Node, busyRollMethod, m.serveBusyRoll)
	link.HandleCall(m.x.Node, warmMethod(false), m.serveWarm)
	link.HandleCall(m.x.Node, warmMethod(true), m.serveWarm)
}

func (m *Monitor) roster() *member.Roster { return m.x.Rosters.Roster() }

// claim sets id in one of the monitor's sets, and returns how to clear it: nil if it was set already.
func (m *Monitor) claim(set *map[member.ID]bool, id member.ID) (release func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if (*set)[id] {
		return nil
	}
	if *set == nil {
		*set = map[member.ID]bool{}
	}
	(*set)[id] = true
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(*set, id)
	}
}

// Unreached lists the stations that did not answer their last ping at all.
func (m *Monitor) Unreached() (ids []member.ID) {
	for key := range m.unreached.Range {
		if e, listed := m.roster().Station(key.(member.ID)); listed && !e.Retired {
			ids = append(ids, e.ID)
		}
	}
	slices.SortFunc(ids, member.ID.Compare)
	return ids
}

// LastFrom returns the last ping that came from a station.
func (m *Monitor) LastFrom(id member.ID) Ping {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.last[id]
}

// InLargeFleet reports whether there are too many stations for all to ping each other.
func (m *Monitor) InLargeFleet() bool { return len(m.roster().Stations()) > smallFleet }

// Loop pings until ctx ends.
func (m *Monitor) Loop(ctx context.Context) {
	for turn := rand.N(followerTurns); ; turn++ {
		m.standstill.turn(time.Now())
		m.tasks.Spawn(m.measureDisk)
		sequencer, large := m.host.Sequencer(), m.InLargeFleet()
		rosterChanged := m.x.Rosters.Changed()
		if large {
			rosterChanged = nil // when hundreds join, the sequencer would ping them all ten times a second
		}
		for _, id := range m.targets(sequencer) {
			turns := restfulTurns
			if id == sequencer && m.x.Slack() > 0 {
				turns = followerTurns
			}
			if id == m.self || large && (turn+int(id[0]))%turns != 0 && !m.x.Health.Down(id) {
				continue
			}
			if release := m.claim(&m.pinging, id); release != nil {
				m.tasks.Spawn(func(ctx context.Context) {
					defer release()
					m.beat(ctx, id)
				})
			}
		}
		if op.Sleep(ctx, m.x.Node.OnBeat(peers.HeartbeatInterval/10)) != nil || !task.Await(ctx, m.x.Node.OnBeat(peers.HeartbeatInterval), rosterChanged, nil) {
			return
		}
	}
}

// beat pings a station, and takes in its answer.
func (m *Monitor) beat(ctx context.Context, id member.ID) {
	asked := time.Now()
	answer, err := m.ping(ctx, id)
	if err != nil {
		return
	}
	if m.heed(id, answer); m.HasStoodStill() {
		m.tasks.Spawn(func(ctx context.Context) { // so that the next ping doesn't wait for it
			if m.Hear(ctx, answer.Heads, id) == nil {
				m.standstill.heard(asked)
			}
		})
	}
}

// targets returns the stations that this one may ping in a turn. It may be among them itself.
func (m *Monitor) targets(sequencer member.ID) []member.ID {
	line := peers.Succession(m.x)
	if sequencer == m.self || !m.InLargeFleet() {
		return line
	}
	// The sequencer passes over those that this station can't reach, so that news must not go stale.
	down := m.LastFrom(sequencer).Down
	unreached := slices.DeleteFunc(m.Unreached(), func(id member.ID) bool { return slices.Contains(down, id) })
	return slices.Concat(line[:slices.Index(line, sequencer)+1], []member.ID{line[rand.N(len(line))]}, unreached)
}

// OwnPing returns what this station says of itself.
func (m *Monitor) OwnPing() Ping {
	records, homes := m.host.Custody().Records(), m.x.Rosters.Homes().Sum() // before Whole, as a change in them may give it more to fetch
	p := Ping{Records: records, Roster: m.roster().Digest(), Heads: m.host.Heads(), CaughtUp: m.host.CaughtUp(), Whole: m.host.Whole(), Life: m.life}
	p.Withholds, p.Load, p.Homes = m.host.Withholds(), m.LoadOf(m.self), homes
	for _, head := range p.Heads {
		p.Seals = append(p.Seals, m.x.Seals.Of(head.Hash))
	}
	p.PassedOver, p.KeepsUp = m.host.PassedOver(), p.Whole || m.host.Custody().KeepsUp()
	if m.InLargeFleet() && m.host.Sequencer() == m.self {
		news := m.fleetNews(p)
		p.Down, p.AllWhole = news.down, p.CaughtUp && news.allWhole
	}
	return p
}

// ping asks after one station, and shares the roster with it if theirs differ.
func (m *Monitor) ping(ctx context.Context, id member.ID) (Ping, error) {
	m.noteIfApart(id)
	defer m.noteIfApart(id)
	answer, err := peers.Probe[Ping, Ping](ctx, m.x, id, pingMethod, m.OwnPing())
	_, refused := errors.AsType[*link.RemoteError](err)
	if err != nil && !refused {
		m.unreached.Store(id, true)
	} else {
		m.unreached.Delete(id)
	}
	if refused && errors.Is(err, op.ErrUnreachable) { // it may have missed this station's join
		_ = m.MatchRoster(ctx, id, chunk.Hash{})
	}
	if err != nil {
		return answer, err
	}
	err = m.MatchRoster(ctx, id, answer.Roster)
	m.TakeSeals(answer)
	return answer, err
}

// MatchRoster shares the roster with a station whose own has another digest.
func (m *Monitor) MatchRoster(ctx context.Context, id member.ID, digest chunk.Hash) error {
	if digest == m.roster().Digest() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peers.PingTimeout)
	defer cancel()
	return m.x.ShareRosterNews(ctx, link.Target{ID: id})
}

func (m *Monitor) servePing(_ context.Context, from member.Member, p Ping) (Ping, error) {
	m.TakeSeals(p)
	m.heed(from.ID, p)
	return m.OwnPing(), nil
}

// broadcastDelay is how long after a ping has named a root its frames may begin to come. The sequencer has the root
// before the witnesses do, and a large fleet's may take them all the time that a vote has.
func (m *Monitor) broadcastDelay() time.Duration {
	if m.InLargeFleet() {
		return quorum.VoteTimeout
	}
	return epoch.SpreadTime
}

// expectsFrames reports whether a root that a station has named should come unasked: by the broadcast or, to a witness, with the vote.
func (m *Monitor) expectsFrames(from member.ID) bool {
	return m.broadcast.Following() || from == m.host.Sequencer() && slices.Contains(m.roster().Witnesses(), m.self)
}

// TakeSeals takes in those of a ping's heads.
func (m *Monitor) TakeSeals(p Ping) {
	for i, s := range p.Seals[:min(len(p.Seals), len(p.Heads))] {
		if s.Terms.Root == p.Heads[i].Hash {
			m.x.Seals.Take(s)
		}
	}
}

// heed takes in what a ping says. New roots are fetched in the background.
func (m *Monitor) heed(from member.ID, p Ping) {
	if p.Withholds {
		m.host.PeerWithholds()
	}
	m.mu.Lock()
	if m.last == nil {
		m.last = map[member.ID]Ping{}
	}
	before := m.last[from].Down
	if life := m.last[from].Life; life != 0 && life != p.Life {
		m.host.PeerRestarted()
	}
	m.last[from] = p
	m.mu.Unlock()
	m.host.Custody().Compare(from, p.Records)
	m.host.Custody().Homes().Heard(from, p.Homes)
	if from == m.host.Sequencer() {
		for _, id := range before {
			if !slices.Contains(p.Down, id) {
				m.x.Health.Answered(id)
			}
		}
		for _, id := range p.Down {
			m.x.Health.Failed(id)
		}
	}
	m.hearInTurn(from, p)
}

// hearInTurn takes in a ping's heads in the background, unless an earlier ping of that station is still being heard.
func (m *Monitor) hearInTurn(from member.ID, p Ping) {
	if slices.Equal(p.Heads, m.host.Heads()) {
		m.apart.Delete(from)
		return
	}
	m.queue.pinged(from)
	if release := m.claim(&m.hearing, from); release != nil {
		m.tasks.Spawn(func(ctx context.Context) {
			defer release()
			defer m.apart.Delete(from)
			if m.expectsFrames(from) && len(p.Heads) > 0 {
				m.broadcast.AwaitFrames(ctx, p.Heads[0], m.broadcastDelay())
			}
			if err := m.queue.do(ctx, from, p.Heads, m.host.Hear); err != nil {
				m.x.Log.Warn("can't take in a new root", "from", from, "error", err)
			}
		})
	}
}

// Hear takes in the heads that a station has named elsewhere than in a ping, in turn with those of pings.
func (m *Monitor) Hear(ctx context.Context, heads []history.Root, from member.ID) error {
	if slices.Equal(heads, m.host.Heads()) {
		return nil
	}
	return cmp.Or(m.queue.do(ctx, from, heads, m.host.Hear), context.Cause(ctx))
}

// WhyIncomplete says if a station is down, has not caught up, or lacks part of its share of this one's head, or has other records.
// It goes by the last ping, so only CallRoll can tell that none of those is so.
func (m *Monitor) WhyIncomplete(id member.ID) string {
	if m.x.Health.Down(id) {
		return "is down"
	}
	return m.whyIncomplete(id, m.LastFrom(id))
}

func (m *Monitor) whyIncomplete(id member.ID, last Ping) string {
	if !last.Whole || last.Roster != m.roster().Digest() || len(last.Heads) == 0 || last.Heads[0] != m.host.Heads()[0] {
		return "is still fetching its share, or has commits that are not settled yet"
	}
	return m.whyOtherRecords(id, last)
}

// whyOtherRecords is the part of whyIncomplete that new roots don't change.
func (m *Monitor) whyOtherRecords(id member.ID, last Ping) string {
	switch {
	case last.Homes != m.x.Rosters.Homes().Sum():
		return "has other homes for some segments, which are being exchanged"
	case !last.CaughtUp:
		return "has not caught up, so it can't vote; its status says why"
	case !m.host.Custody().Agrees(id, last.Records):
		return "has other tags, names or used tokens, which are being exchanged"
	}
	return ""
}
