package inquiry

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A boat's log and history are found by its station. What only a run's edits can show, such as one edit of a large import,
// is read again by a second station, which signs for it. Without that signature the boat reads those runs itself.
var (
	CommitsMethod = link.Method{Name: "commits", Least: member.Reader, MaxConcurrent: 2, MaxBytes: 8 << 10}
	secondMethod  = link.Method{Name: "commits.check", MaxBytes: link.MaxMessage}
)

// secondsAsked is how many stations are asked for that signature, one after another.
const secondsAsked = 3

// LongestSearch is how long a station is believed when it says that its work moves. Only tests change it.
var LongestSearch = 2 * time.Minute

// mostSearches is how often that time is given, each time to another station than the last, or to an atlas's only one.
// The stations' indexes of ids are made after each start, and that work goes on from where it was.
const mostSearches = 30

// A CommitsRequest has the asker's timeout, which bounds the station's own waits.
type CommitsRequest struct {
	Question blame.Question
	Answer   *blame.Answer `cbor:",omitempty"` // that a second station is to check
	Timeout  time.Duration `cbor:",omitempty"`
}

// A CommitsReply is the last of its stream unless it only says whether the work has moved.
type CommitsReply struct {
	Moved  bool         `cbor:"1,keyasint,omitempty"`
	Answer blame.Answer `cbor:"2,keyasint,omitzero"`
	Second *Signature   `cbor:"3,keyasint,omitempty"`
	Waits  bool         `cbor:"4,keyasint,omitempty"`
}

type commits struct {
	x  *exchange.Exchange
	db *atlas.DB
}

// Commits returns a peer's end of questions about commits. A station also starts to answer them.
func Commits(x *exchange.Exchange, db *atlas.DB) blame.Shore {
	c := commits{x, db}
	if x.Self.Role() == member.Station {
		x.Node.Handle(CommitsMethod, reportingMoves(c.respond))
		x.Node.Handle(secondMethod, reportingMoves(c.second))
	}
	return c.ask
}

func citedMessage(q blame.Question, a blame.Answer) []byte {
	sum := chunk.Sum(history.Marshal([]any{q, a}))
	return slices.Concat([]byte("cited\x00"), sum[:])
}

// SignCitations returns a station's word that it has read an answer's runs, and that they bear it out.
func SignCitations(station *member.Identity, q blame.Question, a blame.Answer) *Signature {
	return &Signature{Station: station.ID(), Bytes: station.Sign(citedMessage(q, a))}
}

func (c commits) ask(ctx context.Context, q blame.Question) (blame.Answer, error) {
	var reply CommitsReply
	var from, slow member.ID
	searches := 0
	silence := max(op.Share(ctx, usualSilence), leastSilence)
	err := exchange.Retry(ctx, "ask a station for the commits", func(ctx context.Context, advanced func()) (bool, error) {
		triedStation := false
		done, err := c.x.ViaStation(ctx, func(ctx context.Context, to link.Target, station bool) (_ bool, err error) {
			if !station {
				return !triedStation, nil
			}
			triedStation = true
			if reply, err = c.call(ctx, to, CommitsMethod, CommitsRequest{Question: q}, silence, advanced); err == nil {
				from = to.ID
			} else if err == errStandstill && searches < mostSearches && (to.ID != slow || len(c.x.Rosters.Roster().Stations()) == 1) {
				slow, searches = to.ID, searches+1
				return false, err
			} else if _, said := errors.AsType[*link.RemoteError](err); !said && err != errStandstill || exchange.IsRefusal(err) {
				silence = min(2*silence, standstill)
				return false, err
			}
			return true, nil
		})
		if done && err == nil && from.IsZero() {
			err = blame.ErrNoAnswer // which leaves the wait on the clock
		}
		return done, err
	})
	roster := c.x.Rosters.Roster()
	switch second := reply.Second; {
	case err != nil:
		return blame.Answer{}, err
	case len(roster.Stations()) == 1:
		return reply.Answer, nil
	case second != nil && second.Station != from && second.Station.Verify(citedMessage(q, reply.Answer), second.Bytes):
		if _, listed := roster.Station(second.Station); listed {
			return reply.Answer, nil
		}
	}
	if err = blame.Check(ctx, c.db, q, reply.Answer); errors.Is(err, blame.ErrMiscited) {
		c.x.Log.Warn("a station has described commits falsely; check that station, or revoke it", "station", from)
		err = blame.ErrNoAnswer
	}
	return reply.Answer, err
}

// call returns the last reply to a request. The callee gets half of the timeout, so that the caller can still do without it.
func (c commits) call(ctx context.Context, to link.Target, m link.Method, req CommitsRequest, silence time.Duration,
	advanced func()) (CommitsReply, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream, err := c.x.Node.Open(ctx, to, m)
	if err != nil {
		return CommitsReply{}, err
	}
	defer stream.Close()
	req.Timeout = op.Timeout(ctx) / 2
	if err := stream.Send(req); err != nil && !errors.Is(err, link.ErrEnded) {
		return CommitsReply{}, err
	}
	stream.Watch(time.Second, func() { op.Arriving(ctx, m.Name, stream.Arrived()) })
	var heard atomic.Bool
	if len(c.x.Rosters.Roster().Stations()) > 1 {
		go func() { cancel(c.awaitSilence(ctx, to.ID, silence+2*c.x.Node.RTT(to.ID), &heard)) }()
	}
	for began := time.Now(); time.Since(began) < LongestSearch; heard.Store(true) {
		var reply CommitsReply
		if err := stream.Recv(&reply); err != nil || !reply.Moved && !reply.Waits {
			return reply, err
		} else if reply.Moved {
			advanced()
		}
	}
	return CommitsReply{}, errStandstill
}

// awaitSilence returns ErrSilent once a station has not been heard for so long, or else why ctx has ended. On a thin
// link its replies may wait behind other data, so anything more than pings counts as hearing it.
func (c commits) awaitSilence(ctx context.Context, station member.ID, limit time.Duration, heard *atomic.Bool) error {
	received := c.x.Node.ReceivedFrom(station)
	for quiet := time.Duration(0); quiet < limit; {
		if err := op.Sleep(ctx, heartbeatInterval); err != nil {
			return err
		}
		before := received
		if received, quiet = c.x.Node.ReceivedFrom(station), quiet+heartbeatInterval; heard.Swap(false) || received-before > exchange.PingBytes {
			quiet = 0
		}
	}
	return exchange.ErrSilent
}

// reportingMoves serves a method, and meanwhile tells the caller whether the work has moved.
func reportingMoves(work func(context.Context, CommitsRequest) (CommitsReply, error)) func(context.Context, *link.Stream) error {
	return func(ctx context.Context, s *link.Stream) (err error) {
		var req CommitsRequest
		if err := s.Recv(&req); err != nil {
			return err
		}
		var moved atomic.Bool
		ctx = op.Begin(op.WithTimeout(fetch.ForReading(ctx), max(req.Timeout, 0)))
		ctx, waiting := op.Waits(op.WithAdvances(ctx, func() { moved.Store(true) }))
		var reply CommitsReply
		done := make(chan struct{})
		go func() { defer close(done); reply, err = work(ctx, req) }()
		for {
			select {
			case <-done:
				if err != nil {
					return err
				}
				return s.Queue(reply)
			case <-time.After(heartbeatInterval):
				hasMoved := moved.Swap(false) || !waiting()
				_ = s.Send(CommitsReply{Moved: hasMoved, Waits: !hasMoved}) // if the caller has gone, ctx ends
			}
		}
	}
}

func (c commits) respond(ctx context.Context, req CommitsRequest) (reply CommitsReply, err error) {
	if reply.Answer, err = blame.Respond(ctx, c.db, req.Question); err != nil || len(reply.Answer.Citations) == 0 {
		return reply, err
	}
	var others []member.ID
	for _, s := range c.x.Rosters.Roster().Stations() {
		if s.ID != c.x.Self.ID() && !c.x.Health.Down(s.ID) {
			others = append(others, s.ID)
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	req.Answer = &reply.Answer
	for _, id := range c.x.Health.UpFirst(others)[:min(len(others), secondsAsked)] {
		asking, watchdog := op.Wait(op.WithTimeout(ctx, max(op.Share(ctx, usualSilence), 2*heartbeatInterval)))
		checked, err := c.call(asking, link.Target{ID: id}, secondMethod, req, usualSilence, watchdog.Advanced)
		if watchdog.End(); err == nil {
			reply.Second = checked.Second
			break
		}
	}
	return reply, nil
}

func (c commits) second(ctx context.Context, req CommitsRequest) (CommitsReply, error) {
	if req.Answer == nil {
		return CommitsReply{}, op.BadInput("there is no answer to check")
	} else if err := blame.Check(ctx, c.db, req.Question, *req.Answer); err != nil {
		return CommitsReply{}, err
	}
	return CommitsReply{Second: SignCitations(c.x.Self, req.Question, *req.Answer)}, nil
}
