package heartbeat

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
)

// A ping may be seconds old, and its station may have lost its disk since. So pings can only show that a copy is
// missing. That none is takes a roll call: answers that the stations give after the question was put.
// In a large fleet the sequencer calls the roll for all. See journal/proofs-of-safety.md.
var rollMethod = link.Method{Name: "roll", MaxBytes: 1 << 10}

const (
	// rollGap is the least time between two roll calls, for each station on the roster. Whoever asks meanwhile
	// shares the next, so a station sends at most 500 questions a second, however many ask it.
	rollGap = 2 * time.Millisecond
	// rollWait is how long an asker waits for answers, beyond what the last roll call took.
	rollWait = time.Second
)

type rollQuestion struct {
	// Lives is the sum of all Ping.Life in a large fleet, as its sequencer knows them. It changes when one has restarted.
	Lives uint64 `cbor:",omitempty"`
	All   bool   `cbor:",omitempty"` // asks the sequencer to call the roll, and to say in AllWhole how that went
}

// A rollCall is one round of questions.
type rollCall struct {
	begins time.Time
	ended  chan struct{}
	why    map[member.ID]string // those that have not said that all is well; rollCalls.mu guards it
	proved bool                 // what came of a busy one, once it has ended
}

type rollCalls struct {
	late atomic.Pointer[rollCall] // the last that kept an asker waiting

	mu    sync.Mutex
	next  *rollCall     // has asked nobody yet
	began time.Time     // the last one
	took  time.Duration // the last one that all passed
	lives uint64        // of the last question that this station has answered
}

// CallRoll asks the other stations whether they hold their shares now, and returns why that is not proved, if it isn't.
// It doesn't wait long for one that is silent.
func (m *Monitor) CallRoll(ctx context.Context) (whyNot []string) {
	if peers.CountOthers(m.x) == 0 {
		return nil
	}
	if whyNot := m.rolls.overdue(); len(whyNot) > 0 {
		return whyNot
	}
	call, wait := m.joinRollCall()
	ctx, cancel := op.Limit(ctx, op.AtMost(ctx, wait))
	defer cancel()
	if whyNot = m.awaitRollCall(ctx, call); time.Since(call.begins) >= rollWait {
		m.rolls.late.Store(call)
	}
	return whyNot
}

// overdue returns why a roll call has failed so far, if an asker has given up on it and it is still under way.
func (r *rollCalls) overdue() []string {
	late := r.late.Load()
	if late == nil {
		return nil
	}
	select {
	case <-late.ended:
		return nil
	default:
		return r.whyNot(late)
	}
}

// joinRollCall returns a roll call that has yet to begin, and how long it is worth waiting for.
func (m *Monitor) joinRollCall() (*rollCall, time.Duration) {
	return m.rolls.join(len(m.roster().Stations()), func(call *rollCall) {
		m.tasks.Spawn(func(ctx context.Context) { m.runRollCall(ctx, call) })
	})
}

func (r *rollCalls) join(stations int, start func(*rollCall)) (*rollCall, time.Duration) {
	gap := time.Duration(stations) * rollGap
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next == nil {
		now := time.Now()
		r.next = &rollCall{begins: now.Add(max(gap-now.Sub(r.began), 0)), ended: make(chan struct{})}
		start(r.next)
	}
	return r.next, time.Until(r.next.begins) + gap + r.took + rollWait // the sequencer has a gap of its own
}

func (m *Monitor) awaitRollCall(ctx context.Context, call *rollCall) (whyNot []string) {
	select {
	case <-call.ended:
	case <-ctx.Done():
	}
	return m.rolls.whyNot(call)
}

func (r *rollCalls) whyNot(call *rollCall) (whyNot []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if call.why == nil {
		return []string{"there was no time to ask the other stations whether they hold their shares"}
	}
	for _, id := range slices.SortedFunc(maps.Keys(call.why), member.ID.Compare) {
		whyNot = append(whyNot, fmt.Sprintf("station %s %s", id, call.why[id]))
	}
	return whyNot
}

func (m *Monitor) runRollCall(ctx context.Context, call *rollCall) {
	defer close(call.ended)
	if op.Sleep(ctx, time.Until(call.begins)) != nil {
		return
	}
	r, began := &m.rolls, time.Now()
	asked, question := m.roll()
	r.mu.Lock()
	r.next, r.began, call.why = nil, began, map[member.ID]string{}
	for id := range asked {
		call.why[id] = "has not answered whether it holds its share"
	}
	r.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, peers.PingTimeout+m.x.Slack())
	defer cancel()
	var wg sync.WaitGroup
	for id, life := range asked {
		wg.Go(func() {
			answer, err := link.Call[rollQuestion, Ping](ctx, m.x.Node, link.Target{ID: id}, rollMethod, question)
			if err != nil {
				return
			}
			why := cmp.Or(m.whyIncomplete(id, answer), whyUnproved(question, answer, life))
			r.mu.Lock()
			defer r.mu.Unlock()
			if call.why[id] = why; why == "" {
				delete(call.why, id)
			}
			if len(call.why) == 0 {
				r.took = time.Since(began)
			}
		})
	}
	wg.Wait()
}

// whyUnproved says what an answer leaves in doubt, beyond what a ping can. life is the station's when it was asked.
func whyUnproved(question rollQuestion, answer Ping, life uint64) string {
	switch {
	case answer.Life != life:
		return "has just restarted"
	case answer.Unchecked:
		return "has yet to check some of its copies; its status says why"
	case question.All && !answer.AllWhole:
		return "has not heard from all the others that they hold their shares; its status lists them"
	}
	return ""
}

// roll returns whom this station asks, each with its last known life, and what.
func (m *Monitor) roll() (asked map[member.ID]uint64, question rollQuestion) {
	large := m.InLargeFleet()
	if sequencer := m.host.Sequencer(); large && sequencer != m.self {
		return map[member.ID]uint64{sequencer: m.LastFrom(sequencer).Life}, rollQuestion{All: true}
	}
	asked, lives := map[member.ID]uint64{}, m.life
	for _, id := range peers.Others(m.x) {
		asked[id] = m.LastFrom(id).Life
		lives += asked[id]
	}
	if large {
		question.Lives = lives
		m.noteLives(lives)
	}
	return asked, question
}

func (m *Monitor) serveRoll(ctx context.Context, _ member.Member, question rollQuestion) (Ping, error) {
	allWhole := false
	if !question.All {
		m.noteLives(question.Lives)
	} else if m.host.Sequencer() == m.self {
		call, _ := m.joinRollCall() // the caller knows how long it can wait
		allWhole = len(m.awaitRollCall(ctx, call)) == 0
	}
	unchecked := m.host.Custody().Checks().CheckShare(ctx) != nil
	answer := m.OwnPing()
	unchecked = unchecked || answer.Whole && m.host.Custody().Persist() != nil
	answer.Unchecked, answer.AllWhole = unchecked, answer.AllWhole && allWhole
	return answer, nil
}

// noteLives has the station doubt what others have told it, if one has restarted. In a large fleet it may not hear of that otherwise.
func (m *Monitor) noteLives(lives uint64) {
	m.rolls.mu.Lock()
	defer m.rolls.mu.Unlock()
	if m.rolls.lives != lives {
		m.rolls.lives = lives
		m.host.PeerRestarted()
	}
}
