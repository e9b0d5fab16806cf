package station

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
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
	// Over a shorter round trip than this, neither windows nor bytes matter.
	nearby = 3 * time.Millisecond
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

func (s *Station) serveWarm(_ context.Context, _ member.Member, padding []byte) (echo, error) {
	return echo{Life: s.life, Padding: padding}, nil
}

func (s *Station) isNearby(id member.ID) bool { return s.x.Node.RTT(id) < nearby }

// distance is the round trip to a station, in steps that jitter doesn't change. Without a connection it is far.
func (s *Station) distance(id member.ID) time.Duration {
	rtt := s.x.Node.RTT(id)
	if rtt == 0 && id != s.self {
		return peers.PingTimeout
	}
	return rtt.Truncate(20 * time.Millisecond)
}

func (s *Station) warmLoop(ctx context.Context) {
	var warmed sync.Map // station → the life in which it was
	for {
		rosterChanged, others := s.x.Book.Changed(), s.others()
		for _, id := range others {
			s.spawn(func(ctx context.Context) { s.warm(ctx, id, min(warmBudget/len(others), mostWarm), &warmed) })
			if op.Sleep(ctx, 50*time.Millisecond) != nil {
				return
			}
		}
		if !task.Await(ctx, time.Duration(4+len(others)/2)*time.Second, rosterChanged, nil) {
			return
		}
	}
}

func (s *Station) warm(ctx context.Context, id member.ID, bulkBytes int, warmed *sync.Map) {
	ctx, cancel := context.WithTimeout(ctx, 2*peers.PingTimeout)
	defer cancel()
	call := func(bulk bool, bytes int) (echo, error) {
		return link.Call[[]byte, echo](ctx, s.x.Node, link.Target{ID: id}, warmMethod(bulk), make([]byte, bytes))
	}
	answer, err := call(true, 0)
	if err != nil {
		return
	}
	if life, _ := warmed.Swap(id, answer.Life); life == answer.Life {
		return
	}
	if s.isNearby(id) {
		bulkBytes = 0
	}
	var wg sync.WaitGroup
	wg.Go(func() { _, _ = call(true, bulkBytes) })
	_, _ = call(false, bulkBytes/4)
	wg.Wait()
}
