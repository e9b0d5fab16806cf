package station

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// A boat that has not waited for its root lists the same runs in its next call. If they were taken again, a boat that
// calls faster than the shore settles would have each run checked, sorted, relayed and offered once for every call.
// So the later call brings only its other runs, and its submission queues behind those that are under way.

// A submission is a call's request, under way.
type submission struct {
	cancel   context.CancelFunc
	told     chan epoch.Tell
	advanced chan struct{}
	ended    chan struct{}
	answer   reply
	err      error

	// For those that queue behind it:
	runs      []history.Info
	inLane    bool // it was offered at once, in the lane of large calls
	advances  atomic.Int64
	lastTold  atomic.Pointer[epoch.Tell]
	followers atomic.Int32 // whose boats are waiting
}

// submissions is those that are under way, by the runs that they have taken over. The zero value has none.
type submissions struct{ byRun sync.Map }

// of returns the submission that is having a run settled, or nil if there is none or it is stuck.
func (all *submissions) of(run chunk.Hash) *submission {
	if sub, ok := all.byRun.Load(run); ok && sub.(*submission).lastTold.Load().Waiting == "" {
		return sub.(*submission)
	}
	return nil
}

// startSubmission submits a request once some earlier ones have their roots, and calls release when it has ended. One
// that is stuck ends with its call, and is left to the inbox, which bounds how many it holds open.
func (s *Station) startSubmission(call context.Context, req request, earlier []*submission, release func()) *submission {
	ctx, cancel := context.WithCancel(s.ctx)
	sub := &submission{cancel: cancel, told: make(chan epoch.Tell, 1), advanced: make(chan struct{}, 1), ended: make(chan struct{})}
	sub.runs = req.Runs
	sub.lastTold.Store(new(epoch.Tell))
	sub.inLane = req.Held && !slices.ContainsFunc(earlier, func(other *submission) bool { return !other.inLane })
	for _, other := range earlier {
		other.followers.Add(1)
		context.AfterFunc(call, func() { other.followers.Add(-1) })
	}
	for _, r := range req.Runs {
		s.submitted.byRun.Store(r.Hash, sub)
	}
	run := func(context.Context) {
		defer release()
		sub.answer, sub.err = s.submitAfter(ctx, sub, earlier, req, func(t epoch.Tell) {
			if t.Waiting != "" && call.Err() != nil && sub.followers.Load() == 0 {
				cancel()
			}
			sub.tell(t)
		})
		cancel()
		for _, r := range req.Runs {
			s.submitted.byRun.CompareAndDelete(r.Hash, sub)
		}
		if close(sub.ended); sub.err == nil && req.Held {
			time.AfterFunc(epoch.SpreadTime, s.inbox.Begin(req.Runs)) // a holder that has yet to learn the root would sort them again
		}
	}
	if !s.spawn(run) {
		run(ctx) // which fails at once, as the station is closing
	}
	return sub
}

// submitAfter returns a root that holds a request and those of some earlier submissions. The lane of large calls keeps
// its offers in order, and settles several for less than one by one, so there the request doesn't wait to be offered.
func (s *Station) submitAfter(ctx context.Context, sub *submission, earlier []*submission, req request, tell func(epoch.Tell)) (r reply, err error) {
	if sub.inLane {
		if r, err = s.driver.submit(ctx, req, tell, sub.advance); err != nil {
			return r, err
		}
		req = request{Offer: epoch.Offer{Nonce: req.Nonce}, needs: []history.Root{r.root}, trusted: req.trusted}
	}
	if err := sub.queueBehind(earlier, &req); err != nil {
		return r, err
	}
	lacks := func(need history.Root) bool {
		held, _ := s.ancestry.AtHand().Contains(ctx, r.root, need)
		return !held
	}
	if sub.inLane && !slices.ContainsFunc(req.needs[1:], lacks) {
		return r, nil
	}
	return s.driver.submit(ctx, req, tell, sub.advance)
}

func (sub *submission) tell(t epoch.Tell) {
	sub.lastTold.Store(&t)
	select {
	case sub.told <- t:
	default:
	}
}

func (sub *submission) advance() {
	sub.advances.Add(1)
	select {
	case sub.advanced <- struct{}{}:
	default:
	}
}

// queueBehind waits for some submissions, whose progress counts as its own, and adds their roots to those that req
// needs. It fails if one of them does. They all end when the station closes.
func (sub *submission) queueBehind(earlier []*submission, req *request) error {
	ticker := time.NewTicker(noticeInterval / 2)
	defer ticker.Stop()
	for _, other := range earlier {
		for seen, told, ended := other.advances.Load(), other.lastTold.Load(), false; !ended; {
			select {
			case <-other.ended:
				ended = true
			case <-ticker.C:
				if now := other.advances.Load(); now > seen {
					seen = now
					sub.advance()
				}
				if now := other.lastTold.Load(); now != told {
					told = now
					sub.tell(*now)
				}
			}
		}
		if other.err != nil {
			return other.err
		}
		if !slices.Contains(req.needs, other.answer.root) {
			req.needs = append(req.needs, other.answer.root)
		}
	}
	return nil
}
