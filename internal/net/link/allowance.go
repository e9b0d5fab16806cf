package link

import (
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

const (
	// maxHeld bounds the memory in the messages that handlers hold for one boat or reader. A single message may take more.
	maxHeld = 128 << 20
	// Once all of them together hold maxAllHeld, each may have only fairHeld, which is enough for an upload.
	maxAllHeld, fairHeld = 192 << 20, 8 << 20
	// smallMessage is a size that isn't worth counting.
	smallMessage = 4 << 10
)

// allowances count that memory. A request that would exceed it is refused: one that waited
// would hold its connection's window, and so could stop those that it waited for.
type allowances struct {
	mu    sync.Mutex
	held  map[member.ID]uint64
	total uint64
}

// A share is one stream's part of its caller's allowance. It is nil if there is no limit.
type share struct {
	of     *allowances
	caller member.ID
	bytes  uint64
	ended  bool
}

func (a *allowances) open(caller member.Member) *share {
	if caller.Role == member.Station {
		return nil
	}
	return &share{of: a, caller: caller.ID}
}

// set makes the share so many bytes, which is what the stream's latest message takes.
func (s *share) set(bytes uint64) error {
	if s == nil {
		return nil
	}
	s.of.mu.Lock()
	defer s.of.mu.Unlock()
	others := s.of.held[s.caller] - s.bytes
	if s.ended || bytes > s.bytes && others > 0 && others+bytes > maxHeld {
		return op.Unreachable("too many large requests of peer %s are under way; try again later", s.caller)
	}
	if rest := s.of.total - s.bytes; bytes > s.bytes && others+bytes > fairHeld && rest > maxAllHeld {
		return op.Unreachable("too many large requests are under way; try again later")
	}
	s.of.total += bytes - s.bytes
	if s.bytes = bytes; others+bytes == 0 {
		delete(s.of.held, s.caller)
	} else {
		s.of.held[s.caller] = others + bytes
	}
	return nil
}

// end gives the share back for good, as a goroutine of a handler may outlive it.
func (s *share) end() {
	if s == nil {
		return
	}
	s.of.mu.Lock()
	defer s.of.mu.Unlock()
	if s.of.held[s.caller] -= s.bytes; s.of.held[s.caller] == 0 {
		delete(s.of.held, s.caller)
	}
	s.of.total -= s.bytes
	s.bytes, s.ended = 0, true
}
