package heartbeat

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// While calls keep coming there is no moment at which all stations have the newest root, so a roll call always fails. What the
// asker needs is less: that all which the shore had when it asked now has its copies. That takes two rounds. In the first, each station
// sees the commits in its inbox settled or copied, and names its head. In the second, each gets its share of a root that has all
// of those, and of all before it.
var busyRollMethod = link.Method{Name: "roll.busy", MaxBytes: 1 << 10}

// busyRollWait bounds both rounds. It is a few small epochs, and their copies.
const busyRollWait = 6 * time.Second

type busyQuestion struct {
	Roll rollQuestion
	Of   *history.Root `cbor:",omitempty"` // nil in the first round
}

// CallBusyRoll reports whether all that any station had when it was called now has its copies. It waits for that, if the
// stations' pings say that they lack only the last few roots.
func (m *Monitor) CallBusyRoll(ctx context.Context) bool {
	asked, _ := m.roll()
	for id := range asked {
		if last := m.LastFrom(id); m.x.Health.Down(id) || !last.KeepsUp || len(last.Down) > 0 {
			return false
		}
	}
	call, _ := m.busyRolls.join(len(m.roster().Stations()), func(call *rollCall) {
		m.tasks.Spawn(func(ctx context.Context) { m.runBusyRoll(ctx, call) })
	})
	ctx, cancel := op.Limit(ctx, op.AtMost(ctx, time.Until(call.begins)+busyRollWait))
	defer cancel()
	select {
	case <-call.ended:
		return call.proved
	case <-ctx.Done():
		return false
	}
}

func (m *Monitor) runBusyRoll(ctx context.Context, call *rollCall) {
	defer close(call.ended)
	if op.Sleep(ctx, time.Until(call.begins)) != nil {
		return
	}
	r := &m.busyRolls
	r.mu.Lock()
	r.next, r.began = nil, time.Now()
	r.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, busyRollWait)
	defer cancel()
	roster := m.roster().Digest()
	asked, question := m.roll()
	if !question.All {
		asked[m.self] = m.life
	}
	call.proved = m.askRound(ctx, asked, busyQuestion{Roll: question})
	if heads := m.host.Heads(); call.proved && !question.All {
		call.proved = len(heads) == 1 && m.askRound(ctx, asked, busyQuestion{question, &heads[0]})
	}
	call.proved = call.proved && m.roster().Digest() == roster
}

// askRound reports whether some stations, each in the life that it is known by, all say yes. It takes in the heads of a first round.
func (m *Monitor) askRound(ctx context.Context, asked map[member.ID]uint64, question busyQuestion) bool {
	asking, ctx := errgroup.WithContext(ctx)
	for id, life := range asked {
		asking.Go(func() (err error) {
			var answer Ping
			if id == m.self {
				answer, err = m.serveBusyRoll(ctx, member.Member{ID: id}, question)
			} else {
				answer, err = link.Call[busyQuestion, Ping](ctx, m.x.Node, link.Target{ID: id}, busyRollMethod, question)
			}
			if err != nil {
				return err
			} else if !answer.Whole || answer.Life != life || answer.Roster != m.roster().Digest() || !answer.CaughtUp ||
				id != m.self && m.whyOtherRecords(id, answer) != "" {
				return errNotProved
			} else if question.Of != nil || question.Roll.All {
				return nil
			}
			m.TakeSeals(answer)
			return m.Hear(ctx, answer.Heads, id)
		})
	}
	return asking.Wait() == nil
}

var errNotProved = op.Unreachable("a station lacks part of its share")

// serveBusyRoll answers with a ping whose Whole is the station's yes.
func (m *Monitor) serveBusyRoll(ctx context.Context, from member.Member, question busyQuestion) (Ping, error) {
	ctx, cancel := context.WithTimeout(ctx, busyRollWait)
	defer cancel()
	records, yes := m.host.Custody().Records(), false
	switch {
	case question.Roll.All:
		yes = m.host.Sequencer() == m.self && m.CallBusyRoll(ctx)
	case question.Of == nil:
		m.noteLives(question.Roll.Lives)
		yes = m.host.AwaitInbox(ctx)
	default:
		yes = m.Hear(ctx, []history.Root{*question.Of}, from.ID) == nil && m.host.Custody().AwaitSafe(ctx, *question.Of)
	}
	answer := m.OwnPing()
	answer.Whole = yes && len(answer.Heads) == 1 && answer.Records == records // a change in those may give it more to fetch
	return answer, nil
}
