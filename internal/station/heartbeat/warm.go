package heartbeat

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/task"
)

// An epoch crosses several links between stations, one after the other. On a new
// connection each crossing would cost two round trips for the handshake, and
// one more for every doubling of TCP's window. So stations keep their
// connections open, and open the windows of a new one by echoing some padding.

const (
	// warmBudget is what a station sends to warm all its bulk connections, once.
	warmBudget = 16 << 20
	mostWarm   = 1 << 20
	// A station begins a call after each warmGap, while fewer than warmedAtOnce are under way. So it holds back when it or the others are busy.
	warmGap, warmedAtOnce = 50 * time.Millisecond, 8
	// The roster is steady when it has not changed for steadyWait.
	steadyWait, mostSteadyWaits = 3 * time.Second, 40
)

func warmMethod(bulk bool) link.Method {
	if bulk {
		return link.Method{Name: "warm.bulk", MaxBytes: 2 * mostWarm, Bulk: true}
	}
	return link.Method{Name: "warm", MaxBytes: 2 * mostWarm}
}

type echo struct {
	Life    uint64
	Padding []byte
}

func (m *Monitor) serveWarm(_ context.Context, _ member.Member, padding []byte) (echo, error) {
	return echo{Life: m.life, Padding: padding}, nil
}

// WarmLoop keeps the connections open until ctx ends.
func (m *Monitor) WarmLoop(ctx context.Context) {
	var warmed sync.Map // station → the life in which it was
	for {
		rosterChanged := m.x.Rosters.Changed()
		m.warmAll(ctx, &warmed)
		if !task.Await(ctx, time.Duration(4+min(peers.CountOthers(m.x), member.SmallFleet)/2)*time.Second, rosterChanged, nil) {
			return
		}
		m.awaitSteadyRoster(ctx, rosterChanged)
	}
}

// warmAll goes through the other stations once. Each begins with those after itself, so that they don't all call on one.
func (m *Monitor) warmAll(ctx context.Context, warmed *sync.Map) {
	var calls errgroup.Group
	defer calls.Wait()
	calls.SetLimit(warmedAtOnce)
	line := peers.Succession(m.x)
	at := slices.Index(line, m.self)
	for i := 1; i < len(line); i++ {
		id := line[(at+i)%len(line)]
		padding := m.paddingFor(id)
		if padding == 0 && (m.x.Node.ReadyForBulk(id) || m.x.Health.Down(id)) { // keep-alives end one that is dead
			continue
		}
		calls.Go(func() error {
			m.warm(ctx, id, padding, warmed)
			return nil
		})
		if op.Sleep(ctx, warmGap) != nil {
			return
		}
	}
}

// paddingFor returns how much opens the window of the bulk connection to a station. In a large fleet a stage crosses
// so many connections at once that their first windows fill the link. Only a vote is much to send on a few.
func (m *Monitor) paddingFor(id member.ID) int {
	if !m.InLargeFleet() {
		return min(warmBudget/max(peers.CountOthers(m.x), 1), mostWarm)
	}
	if witnesses := m.roster().Witnesses(); slices.Contains(witnesses, m.self) && slices.Contains(witnesses, id) {
		return mostWarm
	}
	return 0
}

// awaitSteadyRoster waits while stations keep joining. Each would otherwise be sent its part of a small fleet's budget.
func (m *Monitor) awaitSteadyRoster(ctx context.Context, changed <-chan struct{}) {
	for range mostSteadyWaits {
		select {
		case <-changed:
			changed = m.x.Rosters.Changed()
		default:
			return
		}
		if peers.CountOthers(m.x)*mostWarm <= warmBudget || op.Sleep(ctx, steadyWait) != nil {
			return
		}
	}
}

func (m *Monitor) warm(ctx context.Context, id member.ID, bulkBytes int, warmed *sync.Map) {
	ctx, cancel := context.WithTimeout(ctx, 2*peers.PingTimeout)
	defer cancel()
	call := func(bulk bool, bytes int) (echo, error) {
		return link.Call[[]byte, echo](ctx, m.x.Node, link.Target{ID: id}, warmMethod(bulk), make([]byte, bytes))
	}
	answer, err := call(true, 0)
	if err != nil || bulkBytes == 0 {
		return
	}
	if life, _ := warmed.Swap(id, answer.Life); life == answer.Life {
		return
	}
	if m.x.Node.RTT(id) < peers.Nearby {
		bulkBytes = 0
	}
	var wg sync.WaitGroup
	wg.Go(func() { _, _ = call(true, bulkBytes) })
	_, _ = call(false, bulkBytes/4)
	wg.Wait()
}
