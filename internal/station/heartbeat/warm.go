package heartbeat

import (
	"context"
	"sync"
	"time"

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
		rosterChanged, others := m.x.Rosters.Changed(), peers.Others(m.x)
		for _, id := range others {
			m.tasks.Spawn(func(ctx context.Context) { m.warm(ctx, id, min(warmBudget/len(others), mostWarm), &warmed) })
			if op.Sleep(ctx, 50*time.Millisecond) != nil {
				return
			}
		}
		if !task.Await(ctx, time.Duration(4+len(others)/2)*time.Second, rosterChanged, nil) {
			return
		}
		m.awaitSteadyRoster(ctx, rosterChanged)
	}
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
		if len(peers.Others(m.x))*mostWarm <= warmBudget || op.Sleep(ctx, steadyWait) != nil {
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
	if err != nil {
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
