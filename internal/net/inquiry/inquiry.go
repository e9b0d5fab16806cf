// Package inquiry has the stations answer a question about their own segments, so that a peer need not download
// records in order to leave them out or to count them. It has both ends. docs/protocol.md describes them.
//
// Hashes can't prove that nothing else matches. That rests on the signatures of two stations, which a boat checks
// itself. Where it can't have two it reads the segments, unless the atlas has only one station.
package inquiry

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/sift"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/prolly"
)

// A custodian that is silent for so long counts as down. A short timeout shortens that, but not below four heartbeats.
const (
	usualSilence = 3 * time.Second
	leastSilence = 4 * heartbeatInterval
)

// A Shore is one peer's end. It implements core.Shore.
type Shore struct {
	x      *exchange.Exchange
	sifter *sift.Sifter // nil unless this peer is a station
}

// New returns a peer's end. A station also starts to answer, and gives way while busy reports work for port calls.
func New(x *exchange.Exchange, busy func() bool) *Shore {
	sh := &Shore{x: x}
	if x.Self.Role() == member.Station {
		sh.sifter = sift.New(busy)
		x.Node.Handle(RelayMethod, sh.handler(sh.relay))
		x.Node.Handle(SiftMethod, sh.handler(sh.answer))
	}
	return sh
}

// Remember has a station keep in a file what it has learnt of its segments. Call save once it has stopped answering.
func (sh *Shore) Remember(path string) (save func()) {
	sh.sifter.Remember(path)
	return sh.sifter.Save
}

// Ask implements core.Shore.
func (sh *Shore) Ask(ctx context.Context, reader fetch.Reader, q sift.Question) (sift.Outcome, error) {
	var v verdict
	g := &gathering{Shore: sh, question: q, digest: digestOf(q), forItself: true, silence: max(op.Share(ctx, usualSilence), leastSilence)}
	relayIsSlow := false
	if sh.sifter == nil {
		// Only statements count as progress here, as nothing bounds what a relay may report. So this must end in time
		// to ask the custodians, also if no timeout is given.
		spare := max(op.Spare(ctx, op.FirstContactTimeout/2), heartbeatInterval)
		err := g.throughRelay(ctx, &v, nil, patience{silence: g.silence, standstill: spare})
		if relayIsSlow = err == errStandstill; err != nil && !relayIsSlow || v.isWhole() {
			return sift.Outcome{Answers: v.answers, Segments: int(v.total)}, err
		}
	}
	var err error
	if g.segments, err = q.Segments(ctx, reader); err != nil {
		return sift.Outcome{}, err
	} else if int(v.total) != len(g.segments) {
		v = verdict{}
	}
	if err := g.directly(ctx, &v); err != nil {
		return sift.Outcome{}, err
	}
	if relayIsSlow { // it may reach custodians that this peer can't
		if err := g.inBatches(ctx, &v); err != nil {
			return sift.Outcome{}, err
		}
	}
	outcome := sift.Outcome{Answers: v.answers, Segments: len(g.segments)}
	for i, segment := range g.segments {
		if !v.answered[uint32(i)] {
			outcome.Unanswered = append(outcome.Unanswered, segment)
		}
	}
	return outcome, nil
}

// firstBatch is how many segments a relay is first asked about, once it has been too slow with them all.
const firstBatch = 8

// inBatches has the relay gather what has no answer yet. The batches are small enough for their statements to come well
// within the timeout, so the relay's own word of its progress is never needed. One that brings nothing is the last.
func (g *gathering) inBatches(ctx context.Context, v *verdict) error {
	var places []uint32
	for i := range uint32(len(g.segments)) {
		if !v.answered[i] {
			places = append(places, i)
		}
	}
	p := patience{silence: g.silence, standstill: standstill}
	for size := firstBatch; len(places) > 0; {
		batch, before, began := places[:min(size, len(places))], len(v.answered), time.Now()
		if err := g.throughRelay(ctx, v, batch, p); err != nil && err != errStandstill {
			return err
		} else if int(v.total) != len(g.segments) {
			*v = verdict{}
		}
		if places = places[len(batch):]; len(v.answered) <= before {
			break
		} else if time.Since(began) < op.Share(ctx, standstill/4) {
			size *= 2
		}
	}
	return nil
}

// throughRelay has the nearest station gather, which saves a boat a connection to each custodian. It adds nothing if
// only other boats are in reach, or if the station says that it can't.
func (g *gathering) throughRelay(ctx context.Context, v *verdict, places []uint32, p patience) error {
	req := Request{Question: g.question, Places: places, Silence: p.silence}
	err := exchange.Retry(ctx, "ask the stations", func(ctx context.Context, advanced func()) (bool, error) {
		triedStation := false
		done, err := g.x.ViaStation(ctx, func(ctx context.Context, to link.Target, station bool) (bool, error) {
			if !station {
				return !triedStation, nil
			}
			triedStation = true
			rtt := g.x.Node.RTT(to.ID)
			g.silence = req.Silence + 6*rtt // which leaves this peer time to dial a custodian
			err := g.call(ctx, to, RelayMethod, req, patience{silence: p.silence + 2*rtt, standstill: p.standstill}, func(r Reply) error {
				before := len(v.answered)
				if r.Statement != nil {
					if g.take(*r.Statement, v); len(v.answered) == before {
						return errUnconvincing
					}
					advanced()
				}
				return nil
			})
			_, said := errors.AsType[*link.RemoteError](err)
			if p.silence *= 2; err == nil || err == errUnconvincing || v.isWhole() || said && !exchange.IsRefusal(err) {
				return true, nil
			}
			return err == errStandstill, err
		})
		if done && err == nil && !v.isWhole() {
			err = errIncomplete
		}
		return done, err
	})
	if err == errIncomplete {
		return nil
	}
	return err
}

// errIncomplete ends a wait for the relay so that the time since its last progress stays on the command's clock.
var errIncomplete = errors.New("the relay has no more to say")

var errUnconvincing = errors.New("the relay has passed on a statement that this peer can't take")

// take adds a statement that a relay has passed on, if it has enough signatures.
func (g *gathering) take(s Statement, v *verdict) {
	if o, err := s.open(g.x.Rosters.Roster(), g.digest); err == nil && g.convinces(o) {
		v.add(o.Content)
	}
}

// convinces reports whether a statement has enough signatures.
func (sh *Shore) convinces(o opened) bool {
	return len(o.Signatures) >= min(2, len(sh.x.Rosters.Roster().Stations()))
}

// directly asks the custodians of the segments that have no answer yet.
func (g *gathering) directly(ctx context.Context, v *verdict) error {
	if len(v.answered) == len(g.segments) {
		return nil
	}
	waiting, watchdog := op.Wait(ctx)
	defer watchdog.End()
	g.advanced, g.silence = watchdog.Advanced, g.silence+g.x.Slack()
	g.gather(waiting, v.answered, func(o opened) { v.add(o.Content) })
	if waiting.Err() != nil && !v.isWhole() {
		return cmp.Or(context.Cause(ctx), op.Unreachable("could not ask the custodians in time"))
	} else if len(v.answered) < len(g.segments) {
		watchdog.GiveUp() // the time since the last answer is lost
	}
	return nil
}

// handler serves a method by the work that it does on a request's segments.
func (sh *Shore) handler(work func(context.Context, *gathering, Request, func(Statement)) error) func(context.Context, *link.Stream) error {
	return func(ctx context.Context, s *link.Stream) error {
		var req Request
		if err := s.Recv(&req); err != nil {
			return err
		}
		return withHeartbeats(ctx, s, func(done func()) (err error) {
			g := &gathering{Shore: sh, question: req.Question, digest: digestOf(req.Question), advanced: done}
			if g.segments, err = req.Question.Segments(ctx, sh.x.Glancing()); err != nil {
				return err
			}
			return work(ctx, g, req, func(statement Statement) { _ = s.Send(Reply{Statement: &statement}) }) // the caller has gone
		})
	}
}

func (sh *Shore) relay(ctx context.Context, g *gathering, req Request, send func(Statement)) error {
	g.silence = min(max(req.Silence, leastSilence), usualSilence) + sh.x.Slack()
	unwanted := map[uint32]bool{}
	for i := range uint32(len(g.segments)) {
		if _, wanted := slices.BinarySearch(req.Places, i); !wanted && len(req.Places) > 0 {
			unwanted[i] = true
		}
	}
	g.gather(ctx, unwanted, func(o opened) {
		if sh.convinces(o) {
			send(o.Statement)
		}
	})
	return context.Cause(ctx)
}

func (sh *Shore) answer(ctx context.Context, g *gathering, req Request, send func(Statement)) error {
	statement, err := g.state(ctx, req.Places)
	if err == nil {
		send(statement)
	}
	return err
}

// state makes this station's own statement. It fetches what it has yet to be given a copy of.
func (g *gathering) state(ctx context.Context, places []uint32) (Statement, error) {
	own := make([]prolly.Subtree, len(places))
	for i, p := range places {
		if int(p) >= len(g.segments) || i > 0 && p <= places[i-1] {
			return Statement{}, op.BadInput("the question has no such segments")
		}
		own[i] = g.segments[p]
		if !g.x.Store.Has(own[i].Hash) && !slices.Contains(g.x.Rosters.Roster().Custodians(own[i].Anchor), g.x.Self.ID()) {
			return Statement{}, op.Unreachable("this station is no custodian of segment %s", own[i].Hash.Short())
		}
	}
	a, err := g.sifter.Answer(ctx, g.x.Glancing(), g.question, own, g.advanced)
	if err != nil {
		return Statement{}, err
	}
	return Sign(g.x.Self, g.question, Content{Total: uint32(len(g.segments)), Places: places, Answer: a}), nil
}
