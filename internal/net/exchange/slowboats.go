package exchange

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A search of the fleet waits only a second or two for any one boat, as among thousands some are always silent.
// But a slow boat may have the last copy. So its station asks it again in the background, and
// has the answer, or the data, ready for a later pass of that search.

const (
	// slowBoat is how long a boat must have been waited for to be asked again. Most searches end sooner, having found what they need.
	slowBoat = time.Second
	// slowBoatTimeout is how long such a question stays open: for the boat to answer, and the search to come back.
	slowBoatTimeout = 30 * time.Second
	// maxSlowQuestions bounds the questions that are open at one boat.
	maxSlowQuestions = 4
	// maxSlowAnswer bounds the bytes that are kept of an answer to one.
	maxSlowAnswer = 1 << 20
)

type slowQuestion struct {
	boat    link.Target
	request chunk.Hash
}

func questionTo(boat link.Target, m link.Method, req any) slowQuestion {
	return slowQuestion{boat, chunk.Sum(append([]byte(m.Name), history.Marshal(req)...))}
}

type slowBoats struct {
	mu      sync.Mutex
	open    map[link.Target][]chunk.Hash
	answers sync.Map // by slowQuestion, encoded; none is empty
}

// askSlowly runs ask in the background, unless the boat has that question open, or too many others.
func (x *Exchange) askSlowly(q slowQuestion, ask func(context.Context)) {
	s := &x.slowBoats
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.open[q.boat], q.request) || len(s.open[q.boat]) == maxSlowQuestions {
		return
	}
	s.open[q.boat] = append(s.open[q.boat], q.request)
	x.Node.Go(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, slowBoatTimeout)
		defer cancel()
		ask(ctx)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.open[q.boat] = slices.DeleteFunc(s.open[q.boat], func(h chunk.Hash) bool { return h == q.request }); len(s.open[q.boat]) == 0 {
			delete(s.open, q.boat)
		}
	})
}

// askAllAndSlowBoats is askAll for answers that are lists, but f also gets what boats that attend this station have said too late for an earlier call.
func askAllAndSlowBoats[Req, Resp any](ctx context.Context, x *Exchange, to []link.Target, m link.Method, req Req, limit time.Duration, f func(link.Target, Resp) bool) []link.Target {
	began := time.Now()
	late := askAll(ctx, x, to, m, req, limit, f)
	if time.Since(began) < slowBoat {
		return late
	}
	for _, boat := range late {
		if !slices.Contains(x.Node.Attending(), boat.ID) {
			continue
		}
		q, answers := questionTo(boat, m, req), &x.slowBoats.answers
		var answer Resp
		if kept, ok := answers.Load(q); ok && history.Unmarshal(kept.([]byte), &answer) == nil {
			f(boat, answer)
			continue
		}
		x.askSlowly(q, func(ctx context.Context) {
			answer, err := link.Call[Req, Resp](ctx, x.Node, boat, m, req)
			if err != nil || reflect.ValueOf(answer).Len() == 0 {
				return
			}
			if encoded := history.Marshal(answer); len(encoded) <= maxSlowAnswer {
				answers.Store(q, encoded)
				_ = op.Sleep(ctx, slowBoatTimeout) // the question stays open meanwhile, which bounds the answers too
				answers.Delete(q)
			}
		})
	}
	return late
}

// fromSlowBoat brings ashore, in the background, what a boat has of todo.
func (j *job) fromSlowBoat(boat link.Target, todo []prolly.Subtree) {
	todo = slices.Clone(todo[:min(len(todo), maxSought)])
	j.x.askSlowly(questionTo(boat, walkMethod, j.seekRequest(todo)), func(ctx context.Context) {
		if slow, err := j.x.newJob(j.want, nil); err == nil {
			slow.stall = slowBoatTimeout
			slow.from(ctx, boat, todo, false)
			slow.requests.running.Wait()
		}
	})
}
