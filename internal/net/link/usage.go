package link

import (
	"sync/atomic"
	"time"

	"tidewater/internal/net/member"
)

// Usage counts the requests of one method that a node has served.
type Usage struct {
	Method                   string
	Calls, Failures, Running int64
	Time                     time.Duration // of those that have ended
	Ended                    time.Time     // when the last one did
}

// Usage returns the counts of every method that has a handler.
func (n *Node) Usage() (all []Usage) {
	n.handlers.Range(func(_, v any) bool {
		h := v.(*handler)
		all = append(all, Usage{h.Name, h.calls.Load(), h.failures.Load(), h.running.Load(), time.Duration(h.nanos.Load()),
			time.Unix(0, h.ended.Load())})
		return true
	})
	return all
}

// requests counts one member's requests to this node.
type requests struct {
	running atomic.Int64
	last    atomic.Pointer[time.Time]
}

// noteRequest counts a request of id's until done is called.
func (n *Node) noteRequest(id member.ID) (done func()) {
	v, ok := n.callers.Load(id)
	if !ok {
		v, _ = n.callers.LoadOrStore(id, new(requests))
	}
	c := v.(*requests)
	c.running.Add(1)
	return func() {
		c.last.Store(new(time.Now()))
		c.running.Add(-1)
	}
}

// Quiet returns how long it is since this node was serving a request of a member's.
func (n *Node) Quiet(id member.ID) time.Duration {
	v, ok := n.callers.Load(id)
	if !ok {
		return Forever
	}
	c := v.(*requests)
	if last := c.last.Load(); c.running.Load() == 0 && last != nil {
		return time.Since(*last)
	}
	return 0
}

// count runs one request. One whose stream is reset ends in a panic, and counts as a failure.
func (h *handler) count(f func() error) error {
	began := time.Now()
	h.running.Add(1)
	failed := true
	defer func() {
		h.calls.Add(1)
		h.ended.Store(time.Now().UnixNano())
		h.nanos.Add(int64(time.Since(began)))
		if failed {
			h.failures.Add(1)
		}
		h.running.Add(-1)
	}()
	err := f()
	failed = err != nil
	return err
}
