package station

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/station/heartbeat"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/station/task"
)

var recallMethod = link.Method{Name: "recall", MaxBytes: 1 << 20}

// witness does the I/O of a quorum.Witness, which makes all the decisions.
type witness struct {
	rescheduled task.Bell // the machine's deadline has changed
	heard       task.Bell // a hearing has ended

	mu      sync.Mutex // held for an event and its actions
	machine *quorum.Witness
	roster  *member.Roster // the last that the machine was told of
	memo    memo
	calls   []context.CancelFunc // of the present hearing
	votes   uint64
	ballots map[uint64]chan<- quorum.Ballot // for the votes that wait
}

// A recollection is a station's answer to one that is catching up.
type recollection struct {
	Witnesses []member.ID
	Standing  quorum.Standing
	Ping      heartbeat.Ping // for its heads and roster
}

func (w *witness) init(s *Station) {
	w.machine = quorum.NewWitness(quorum.Config{Self: s.self, Heads: s.heads.list, UpFirst: s.x.Health.UpFirst}, quorum.Roster{})
	w.ballots = map[uint64]chan<- quorum.Ballot{}
}

// stepWitness gives the machine the present roster and then one event, and carries out what it asks for.
func (s *Station) stepWitness(event func(m *quorum.Witness, now time.Duration) []quorum.Action) {
	w := &s.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	now, deadline := time.Since(s.opened), w.machine.Deadline()
	var actions []quorum.Action
	if roster := s.roster(); roster != w.roster {
		others := slices.DeleteFunc(roster.Rank(s.self[:]), func(id member.ID) bool { return id == s.self })
		w.roster, actions = roster, w.machine.SetRoster(now, quorum.Roster{Witnesses: roster.Witnesses(), Others: others})
	}
	for _, action := range append(actions, event(w.machine, now)...) {
		switch a := action.(type) {
		case quorum.SaveMemo:
			w.memo.write(a.Memo)
		case quorum.EraseMemo:
			w.memo.erase()
		case quorum.Recall:
			ctx, cancel := context.WithCancel(s.ctx)
			w.calls = append(w.calls, cancel)
			s.spawn(func(context.Context) { s.recall(ctx, a) })
		case quorum.EndHearing:
			for _, cancel := range w.calls {
				cancel()
			}
			w.calls = nil
			w.heard.Ring()
		case quorum.Cast:
			w.ballots[a.Vote] <- a.Ballot
			delete(w.ballots, a.Vote)
		}
	}
	if w.machine.Deadline() != deadline {
		w.rescheduled.Ring()
	}
}

// readWitness returns something that the machine knows, under the present roster.
func readWitness[T any](s *Station, read func(*quorum.Witness) T) (value T) {
	s.stepWitness(func(m *quorum.Witness, _ time.Duration) []quorum.Action {
		value = read(m)
		return nil
	})
	return value
}

// startWitness returns when the first hearing has ended, however it went.
func (s *Station) startWitness() {
	heard := s.witness.heard.Listen()
	s.spawn(s.witnessLoop)
	<-heard
	s.stepWitness((*quorum.Witness).Retry) // the first often only makes the others' lives known
}

func (s *Station) witnessLoop(ctx context.Context) {
	for {
		rosterChanged := s.x.Book.Changed()
		s.stepWitness((*quorum.Witness).Tick)
		rescheduled := s.witness.rescheduled.Listen()
		if !task.Await(ctx, readWitness(s, (*quorum.Witness).Deadline)-time.Since(s.opened), rosterChanged, rescheduled) {
			return
		}
	}
}

// caughtUp reports whether the station may vote, count towards a majority, and answer from its head.
func (s *Station) caughtUp() bool {
	if s.directory == nil { // it has not been started, so it hears from nobody
		return len(s.others()) == 0
	}
	return readWitness(s, (*quorum.Witness).CaughtUp)
}

// awaitCaughtUp waits until the station has caught up, for at most d.
func (s *Station) awaitCaughtUp(ctx context.Context, d time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	for {
		if heard := s.witness.heard.Listen(); s.caughtUp() || !task.Await(ctx, d, heard, nil) {
			return
		}
	}
}

// recall asks one station what it knows, and saves its roster and heads.
func (s *Station) recall(ctx context.Context, call quorum.Recall) {
	var known quorum.Recollection
	answer, err := peers.Probe[quorum.Lives, recollection](ctx, s.x, call.To, recallMethod, call.Lives)
	if err == nil {
		err = s.heartbeat.MatchRoster(ctx, call.To, answer.Ping.Roster)
	}
	if err == nil {
		known = quorum.Recollection{Witnesses: answer.Witnesses, Standing: answer.Standing}
		s.heartbeat.TakePedigrees(answer.Ping)
		err = s.hear(ctx, answer.Ping.Heads, call.To)
	}
	s.stepWitness(func(m *quorum.Witness, now time.Duration) []quorum.Action {
		return m.Recalled(now, call, known, err == nil)
	})
}

func (s *Station) serveRecall(_ context.Context, _ member.Member, lives quorum.Lives) (recollection, error) {
	var known quorum.Recollection
	s.stepWitness(func(m *quorum.Witness, now time.Duration) (actions []quorum.Action) {
		known, actions = m.Recollect(now, lives)
		return actions
	})
	// The heads are read last, so that they are no older than what is claimed for them.
	return recollection{known.Witnesses, known.Standing, s.heartbeat.OwnPing()}, nil
}
