package station

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/op"
)

// Calls that hand nothing in, and build on nothing that the head lacks, all ask
// the same of the coordinator: a fresh root that holds the head. So they share
// requests. A call only ever joins one that has yet to be sent, and so the vote
// that makes its root fresh begins after the call did.

const (
	// askGap is the least time between two such requests, while the first is unanswered.
	askGap = 250 * time.Millisecond
	// askPatience is how long calls wait for one before each asks for itself.
	askPatience = 10 * time.Second
)

type askers struct {
	mu   sync.Mutex
	next *sharedAsk // not sent yet
	last *sharedAsk
}

type sharedAsk struct {
	working bell
	ended   chan struct{}
	answer  settleNotice // has no root if the request failed, or had to wait
}

// holdsAll reports whether head is known to hold every one of some roots.
func (s *Station) holdsAll(ctx context.Context, head history.Root, bases []chunk.Hash) bool {
	for _, h := range bases {
		if h == head.Hash {
			continue
		}
		base, err := history.LoadRoot(ctx, s.store, h)
		if err != nil {
			return false
		}
		if held, _ := s.kin.AtHand().Contains(ctx, head, base); !held {
			return false
		}
	}
	return true
}

// shareFreshRoot returns the coordinator's answer to a request made after this
// call began. If there is any trouble it reports false, and the caller should
// ask for just what it needs: the head may be what the coordinator can't reach.
// moved is set whenever the request is heard to be getting somewhere.
func (s *Station) shareFreshRoot(ctx context.Context, moved *atomic.Bool) (settleNotice, bool) {
	a := &s.askers
	a.mu.Lock()
	ask := a.next
	if ask == nil {
		ask = &sharedAsk{ended: make(chan struct{})}
		last := a.last
		if !s.spawn(func(ctx context.Context) { s.sendSharedAsk(ctx, ask, last) }) {
			a.mu.Unlock()
			return settleNotice{}, false
		}
		a.next, a.last = ask, ask
	}
	a.mu.Unlock()
	for {
		moved.Store(true)
		select {
		case <-ask.ended:
			return ask.answer, ask.answer.Root != nil
		case <-ask.working.listen():
		case <-ctx.Done():
			return settleNotice{}, false
		}
	}
}

func (s *Station) sendSharedAsk(ctx context.Context, ask, last *sharedAsk) {
	defer close(ask.ended)
	if last != nil {
		await(ctx, askGap, last.ended, nil)
	}
	s.askers.mu.Lock()
	s.askers.next = nil
	s.askers.mu.Unlock()
	ctx, cancel := context.WithTimeout(op.WithTimeout(ctx, 2*learnPatience), askPatience)
	defer cancel()
	answer, err := s.submit(ctx, settleRequest{Needs: []chunk.Hash{s.Head().Hash}}, nil, func(waiting string) {
		if waiting != "" {
			cancel()
		}
		ask.working.ring()
	})
	if err == nil {
		ask.answer = answer
	}
}
