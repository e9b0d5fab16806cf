package station

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/heartbeat"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

var recallMethod = link.Method{Name: "recall", MaxBytes: 1 << 20}

const pastKey = "station/witnesses"

// witness does the I/O of a quorum.Witness, which makes all the decisions.
type witness struct {
	rescheduled task.Bell // the machine's deadline has changed
	heard       task.Bell // a hearing has ended
	started     atomic.Bool
	behind      atomic.Bool  // there may be a note under behindKey
	lost        atomic.Int64 // how many notes the store had lost when this life began
	pulled      sync.Map     // member.ID → pulled
	clocksRead  sync.Map     // member.ID → time.Time

	mu         sync.Mutex // held for an event and its actions
	machine    *quorum.Witness
	roster     *member.Roster       // the last that the machine was told of
	atRest     bool                 // it catches up for one command, and leaves no restart marker
	recoveries int                  // how often it has set behind
	forgot     bool                 // a life has begun, and the station has yet to catch up in it
	unsaved    *quorum.Past         // that the disk has failed to take
	calls      []context.CancelFunc // of the present hearing
	alibi      alibi
	shownOwn   bool // it has been shown a root that it signed and doesn't know
	withheld   bool // as of the last past
	votes      uint64
	ballots    map[uint64]chan<- quorum.Ballot // for the votes that wait
}

// A recollection is a station's answer to one that is catching up.
type recollection struct {
	quorum.Recollection
	Changes   uint64         // how often its records have changed
	Ping      heartbeat.Ping // for its heads and roster
	Clocks    clocks         `cbor:",omitzero"`
	LossEnded int64          `cbor:",omitempty"` // see lossEndedKey
}

func (w *witness) init(s *Station) {
	past := savedPast(s.store)
	_, behind, err := s.store.Meta(behindKey)
	w.behind.Store(behind || err != nil)
	config := quorum.Config{Self: s.self, Past: past, Heads: s.heads.list, UpFirst: s.x.Health.UpFirst, Restored: s.marker.restored.Load}
	config.Newcomer = past.Term == 0 && s.Head() == s.db.Empty() // a station of an early build has no past either
	w.machine = quorum.NewWitness(config, quorum.Roster{})
	s.directory.SetDoubt(s.inDoubt)
	w.withheld = past.Withholds()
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
		w.roster, actions = roster, w.machine.SetRoster(now, s.quorumRoster(roster))
	}
	if w.started.Load() && s.marker.checkClock() {
		s.log.Warn("the clock has jumped forward, as when a machine is resumed from a snapshot; catching up with the other stations")
		w.alibi, actions = alibi{}, append(actions, w.machine.Forget(now)...)
	}
	for _, action := range append(actions, event(w.machine, now)...) {
		switch a := action.(type) {
		case quorum.SaveMarker:
			if w.forgot {
				w.recoveries++
				w.behind.Store(true)
				w.forgot = s.savePast() != nil || s.saveNote(behindKey, a.Marker.Heads) != nil
			}
			if !w.forgot {
				s.marker.Level(s.store)
			}
			if !w.forgot && !w.atRest {
				s.marker.write(a.Marker)
			}
		case quorum.EraseMarker:
			w.forgot = true
			s.marker.endLife()
		case quorum.SavePast:
			w.unsaved = &a.Past
			_ = s.savePast() // serveRecall tries again
			if w.withheld && !a.Past.Withholds() {
				s.noteLossEnded(time.Now().Unix())
			}
			w.withheld = a.Past.Withholds()
		case quorum.Recall:
			ctx, cancel := context.WithCancel(s.ctx)
			w.calls = append(w.calls, cancel)
			s.spawn(func(context.Context) { s.recall(ctx, a) })
		case quorum.EndHearing:
			for _, cancel := range w.calls {
				cancel()
			}
			w.calls, w.alibi.heard = nil, w.alibi.backed
			if a.CaughtUp {
				_ = s.x.Seals.SetSponsor(member.ID{}) // or the next start does
			}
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

func (s *Station) quorumRoster(roster *member.Roster) quorum.Roster {
	r := quorum.Roster{Witnesses: roster.Witnesses()}
	if s.x.Rosters.Lacks(roster) {
		r.Witnesses = nil // so that it waits
	}
	r.Others = slices.DeleteFunc(roster.Rank(s.self[:]), func(id member.ID) bool { return id == s.self })
	for _, e := range roster.Former() {
		r.Retired = append(r.Retired, e.ID)
	}
	for _, m := range roster.RevokedStations() {
		r.Revoked = append(r.Revoked, m.ID)
	}
	return r
}

func (s *Station) saveNote(key string, value any) error {
	var b chunk.Batch
	b.Set(key, history.Marshal(value))
	return s.persist(&b)
}

// savePast saves the witness's past, unless the disk has it. The caller holds the witness's mu.
func (s *Station) savePast() (err error) {
	if w := &s.witness; w.unsaved != nil {
		if err = s.saveNote(pastKey, *w.unsaved); err == nil {
			w.unsaved = nil
		}
	}
	return err
}

// resumeLife starts the witness with its restart marker.
func (s *Station) resumeLife(ctx context.Context) {
	s.witness.lost.Store(s.store.Stats().MetaLost)
	text, held := s.recallMarker(ctx)
	if !held {
		s.marker.Erase()
	}
	s.stepWitness(func(m *quorum.Witness, now time.Duration) []quorum.Action {
		return m.Start(now, time.Now().UnixNano(), text, held)
	})
	s.witness.started.Store(true)
}

// readWitness returns something that the machine knows, under the present roster.
func readWitness[T any](s *Station, read func(*quorum.Witness) T) (value T) {
	s.stepWitness(func(m *quorum.Witness, _ time.Duration) []quorum.Action {
		value = read(m)
		return nil
	})
	return value
}

// startWitness returns when the first hearing has ended, however it went, or has long been fetching.
func (s *Station) startWitness() {
	heard := s.witness.heard.Listen()
	s.spawn(s.witnessLoop)
	s.spawn(s.checkRestoredHeads)
	task.Await(s.ctx, 2*peers.PingTimeout+s.x.Slack(), heard, nil)
	s.stepWitness((*quorum.Witness).Retry) // the first often only makes the others' lives known
}

func (s *Station) witnessLoop(ctx context.Context) {
	for {
		rosterChanged := s.x.Rosters.Changed()
		s.stepWitness((*quorum.Witness).Tick)
		rescheduled := s.witness.rescheduled.Listen()
		if !task.Await(ctx, readWitness(s, (*quorum.Witness).Deadline)-time.Since(s.opened), rosterChanged, rescheduled) {
			return
		}
	}
}

// recall asks one station what it knows, and saves its roster, its heads and, if the call says so, its records.
func (s *Station) recall(ctx context.Context, call quorum.Recall) {
	var known quorum.Recollection
	answer, err := peers.Probe[quorum.Lives, recollection](ctx, s.x, call.To, recallMethod, call.Lives)
	if err == nil {
		s.noteClocks(call.To, answer.Clocks)
		s.noteLossEnded(min(answer.LossEnded, time.Now().Unix()))
		err = s.heartbeat.MatchRoster(ctx, call.To, answer.Ping.Roster)
	}
	if err == nil {
		known = answer.Recollection
		s.heartbeat.TakeSeals(answer.Ping)
		err = s.heartbeat.Hear(ctx, answer.Ping.Heads, call.To)
	}
	if err == nil && call.Records && !s.sparesWitness(call.To, known) {
		err = s.pullRecords(ctx, call.To, answer.Ping, answer.Changes)
	}
	s.stepWitness(func(m *quorum.Witness, now time.Duration) []quorum.Action {
		return m.Recalled(now, call, known, err == nil)
	})
}

// sparesWitness reports whether to do without the records of a witness that is catching up itself. Its answer counts for
// nothing with a station that has no vote, and hundreds of those ask again and again while it must hear from them all.
func (s *Station) sparesWitness(id member.ID, answer quorum.Recollection) bool {
	witnesses := s.roster().Witnesses()
	return s.heartbeat.InLargeFleet() && !answer.Standing.Intact && slices.Contains(witnesses, id) && !slices.Contains(witnesses, s.self)
}

func (s *Station) serveRecall(_ context.Context, _ member.Member, lives quorum.Lives) (recollection, error) {
	var known quorum.Recollection
	s.stepWitness(func(m *quorum.Witness, now time.Duration) (actions []quorum.Action) {
		known, actions = m.Recollect(now, lives)
		return actions
	})
	s.witness.mu.Lock()
	err := s.savePast() // the asker relies on this station to tell of the present witnesses from now on
	s.witness.mu.Unlock()
	// The heads and records are read last, so that they are no older than what is claimed for them.
	return recollection{known, s.marker.Changes(), s.heartbeat.OwnPing(), readClocks(), s.lossEnded()}, err
}
