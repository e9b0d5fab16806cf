package link

import (
	"strings"
	"sync/atomic"
	"time"

	"tidewater/internal/net/member"
)

// Usage counts the requests of one method that a node has served.
type Usage struct {
	Method                   string
	Calls, Failures, Running int64
	Time                     time.Duration // of those that have ended
}

// Usage returns the counts of every method that has a handler.
func (n *Node) Usage() (all []Usage) {
	n.handlers.Range(func(_, v any) bool {
		h := v.(*handler)
		all = append(all, Usage{h.Name, h.calls.Load(), h.failures.Load(), h.running.Load(), time.Duration(h.nanos.Load())})
		return true
	})
	return all
}

// A family is a method and its variants, whose names differ only after a dot.
type family struct {
	running atomic.Int64
	ended   atomic.Int64 // when the last request did, in Unix nanoseconds
}

func (n *Node) familyOf(m Method) *family {
	name, _, _ := strings.Cut(m.Name, ".")
	f, _ := n.families.LoadOrStore(name, new(family))
	return f.(*family)
}

// ServedWithin reports whether a request of one of these methods, or of their variants, is under way or has ended in the last d.
func (n *Node) ServedWithin(d time.Duration, methods ...string) bool {
	for _, name := range methods {
		if found, ok := n.families.Load(name); ok {
			if f := found.(*family); f.running.Load() > 0 || time.Since(time.Unix(0, f.ended.Load())).Abs() < d {
				return true
			}
		}
	}
	return false
}

// Serving reports whether one is under way.
func (n *Node) Serving(methods ...string) bool { return n.ServedWithin(0, methods...) }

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
	h.family.running.Add(1)
	failed := true
	defer func() {
		h.calls.Add(1)
		h.family.ended.Store(time.Now().UnixNano())
		h.nanos.Add(int64(time.Since(began)))
		if failed {
			h.failures.Add(1)
		}
		h.running.Add(-1)
		h.family.running.Add(-1)
	}()
	err := f()
	failed = err != nil
	return err
}
