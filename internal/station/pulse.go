package station

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/station/task"
)

// Stations learn who is up, the newest roots and the roster from pings. The
// sequencer pings everyone. The others ping it, whoever would outrank it, and
// one more at random; so idle traffic grows with the fleet, not with its square.
var pingMethod = link.Method{Name: "ping", MaxBytes: 1 << 20}

const (
	pulseInterval = time.Second
	// In a fleet this small, everyone pings everyone.
	smallFleet = member.SmallFleet
	// In a larger one, a station that seems to be up is pinged at every restfulPulse'th turn.
	restfulPulse = 4
)

// A ping is both question and answer.
type ping struct {
	Roster    chunk.Hash         `cbor:"1,keyasint"`
	Heads     []history.Root     `cbor:"2,keyasint"`
	Pedigrees []history.Pedigree `cbor:"15,keyasint"` // of the heads
	CaughtUp  bool               `cbor:"3,keyasint,omitempty"`
	Whole     bool               `cbor:"4,keyasint,omitempty"` // it knows of nothing that is short of copies
	Life      uint64             `cbor:"7,keyasint,omitempty"` // changes when it restarts
	// From the sequencer of a large fleet, which alone hears from everyone:
	Down     []member.ID `cbor:"5,keyasint,omitempty"`
	AllWhole bool        `cbor:"6,keyasint,omitempty"`
}

type pulse struct {
	mu      sync.Mutex
	pinging map[member.ID]bool
	hearing map[member.ID]bool
	last    map[member.ID]ping
}

// claim sets id in one of the pulse's sets, and returns how to clear it: nil if it was set already.
func (p *pulse) claim(set *map[member.ID]bool, id member.ID) (release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if (*set)[id] {
		return nil
	}
	if *set == nil {
		*set = map[member.ID]bool{}
	}
	(*set)[id] = true
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(*set, id)
	}
}

func (p *pulse) lastFrom(id member.ID) ping {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last[id]
}

func (s *Station) inLargeFleet() bool { return len(s.roster().Stations()) > smallFleet }

// down lists the stations that seem to be down.
func (s *Station) down() []member.ID {
	return slices.DeleteFunc(s.others(), func(id member.ID) bool { return !s.x.Health.Down(id) })
}

// succession lists the stations in the order in which they take over as sequencer. A retired one comes last in its own list.
func (s *Station) succession() []member.ID { return append(s.roster().Succession(), s.self) }

// Sequencer returns the sequencer that this station follows or, while there is none, the likeliest one.
func (s *Station) Sequencer() member.ID {
	if id := s.driver.sequencer.Load(); id != nil && !id.IsZero() {
		return *id
	}
	ids := s.succession()
	return ids[slices.IndexFunc(ids, func(id member.ID) bool { return id == s.self || !s.x.Health.Down(id) })]
}

func (s *Station) pulseLoop(ctx context.Context) {
	for turn := rand.N(restfulPulse); ; turn++ {
		sequencer, targets := s.Sequencer(), s.others()
		large := s.inLargeFleet()
		if sequencer != s.self && large {
			ids := s.succession()
			targets = append(ids[:slices.Index(ids, sequencer)+1], targets[rand.N(len(targets))])
		}
		rosterChanged := s.x.Book.Changed()
		if large {
			rosterChanged = nil // when hundreds join, the sequencer would ping them all ten times a second
		}
		for _, id := range targets {
			if large && (turn+int(id[0]))%restfulPulse != 0 && !s.x.Health.Down(id) {
				continue
			}
			if release := s.pulse.claim(&s.pulse.pinging, id); release != nil {
				s.spawn(func(ctx context.Context) {
					defer release()
					if answer, err := s.ping(ctx, id); err == nil {
						s.heed(id, answer)
					}
				})
			}
		}
		if op.Sleep(ctx, pulseInterval/10) != nil || !task.Await(ctx, pulseInterval, rosterChanged, nil) {
			return
		}
	}
}

func (s *Station) ownPing() ping {
	p := ping{Roster: s.roster().Digest(), Heads: s.heads.list(), CaughtUp: s.caughtUp(), Whole: s.custody.Whole() && s.restIsCopied(), Life: s.life}
	for _, head := range p.Heads {
		p.Pedigrees = append(p.Pedigrees, s.kin.Pedigrees.Of(head.Hash))
	}
	if s.inLargeFleet() && s.Sequencer() == s.self {
		p.Down = s.down()
		p.AllWhole = p.CaughtUp && !slices.ContainsFunc(s.others(), func(id member.ID) bool { return s.whyIncomplete(id) != "" })
	}
	return p
}

// ping asks after one station, and shares the roster with it if theirs differ.
func (s *Station) ping(ctx context.Context, id member.ID) (ping, error) {
	answer, err := probe[ping, ping](ctx, s, id, pingMethod, s.ownPing())
	if err != nil {
		return answer, err
	}
	s.takePedigrees(answer)
	return answer, s.matchRoster(ctx, id, answer.Roster)
}

// probe makes a call that a station answers at once if it is up, and notes whether it is.
func probe[Req, Resp any](ctx context.Context, s *Station, id member.ID, method link.Method, req Req) (Resp, error) {
	callCtx, cancel := context.WithTimeout(ctx, peers.PingTimeout)
	defer cancel()
	answer, err := link.Call[Req, Resp](callCtx, s.x.Node, link.Target{ID: id}, method, req)
	if err == nil {
		s.x.Health.Answered(id)
	} else if ctx.Err() == nil {
		if !s.x.Health.Down(id) {
			s.log.Warn("a station does not answer", "peer", id, "error", err)
		}
		s.x.Health.Failed(id)
	}
	return answer, err
}

// noteFailure counts an error against a station, unless it was that station's answer or this one's doing.
func (s *Station) noteFailure(ctx context.Context, id member.ID, err error) {
	if _, answered := errors.AsType[*link.RemoteError](err); err != nil && !answered && ctx.Err() == nil {
		s.x.Health.Failed(id)
	}
}

// matchRoster shares the roster with a station whose own has another digest.
func (s *Station) matchRoster(ctx context.Context, id member.ID, digest chunk.Hash) error {
	if digest == s.roster().Digest() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peers.PingTimeout)
	defer cancel()
	return s.x.ShareRosterNews(ctx, link.Target{ID: id})
}

func (s *Station) servePing(_ context.Context, from member.Member, p ping) (ping, error) {
	s.takePedigrees(p)
	s.heed(from.ID, p)
	return s.ownPing(), nil
}

// feedDelay is how long after a ping has named a root its frames may begin to come. The sequencer has the root
// before the witnesses do, and a large fleet's may take them all the time that a vote has.
func (s *Station) feedDelay() time.Duration {
	if s.inLargeFleet() {
		return quorum.VoteTimeout
	}
	return epoch.SpreadTime
}

func (s *Station) takePedigrees(p ping) {
	for i, pedigree := range p.Pedigrees[:min(len(p.Pedigrees), len(p.Heads))] {
		s.kin.Pedigrees.Add(p.Heads[i].Hash, pedigree)
	}
}

// heed takes in what a ping says. New roots are fetched in the background.
func (s *Station) heed(from member.ID, p ping) {
	s.pulse.mu.Lock()
	if s.pulse.last == nil {
		s.pulse.last = map[member.ID]ping{}
	}
	before := s.pulse.last[from].Down
	if life := s.pulse.last[from].Life; life != 0 && life != p.Life {
		s.inbox.DoubtCopies()
	}
	s.pulse.last[from] = p
	s.pulse.mu.Unlock()
	if from == s.Sequencer() {
		for _, id := range before {
			s.x.Health.Answered(id)
		}
		for _, id := range p.Down {
			s.x.Health.Failed(id)
		}
	}
	if slices.Equal(p.Heads, s.heads.list()) {
		return
	}
	if release := s.pulse.claim(&s.pulse.hearing, from); release != nil {
		s.spawn(func(ctx context.Context) {
			defer release()
			if !s.feed.source().IsZero() && len(p.Heads) > 0 {
				s.awaitFrames(ctx, p.Heads[0], s.feedDelay())
			}
			if err := s.hear(ctx, p.Heads, from); err != nil && ctx.Err() == nil {
				s.log.Warn("can't take in a new root", "from", from, "error", err)
			}
		})
	}
}
