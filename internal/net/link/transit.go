package link

import (
	"errors"
	"slices"
	"sync"

	"tidewater/internal/net/member"
)

// A message that is half sent or half received takes memory for as long as the caller likes. Once those of boats and
// readers take mostInTransit together, the stream with the oldest is cut. To refuse the newest would let those that
// stay put shut out all others.
const (
	mostInTransit = 192 << 20
	// An answer counts if one write of it is over largeAnswer, and answerCopies times, as its handler holds what it was made of.
	largeAnswer, answerCopies = 512 << 10, 4
)

var errInTransit = errors.New("too many large messages are under way, and this was the oldest")

// transit counts that memory.
type transit struct {
	mu       sync.Mutex
	messages []inTransit // oldest first
	total    int
}

type inTransit struct {
	end   *callee
	bytes int
}

// set notes what a stream's message takes now, and cuts others if that is too much. One alone may take any amount.
func (t *transit) set(e *callee, bytes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.messages, func(m inTransit) bool { return m.end == e })
	if i < 0 {
		i, t.messages = len(t.messages), append(t.messages, inTransit{end: e})
	}
	t.total += bytes - t.messages[i].bytes
	if t.messages[i].bytes = bytes; bytes == 0 {
		t.messages = slices.Delete(t.messages, i, i+1)
	}
	for t.total > mostInTransit && len(t.messages) > 1 {
		oldest := t.messages[0]
		t.total, t.messages = t.total-oldest.bytes, slices.Delete(t.messages, 0, 1)
		oldest.end.cut(errInTransit)
	}
}

// InTransit returns the memory of the large messages of boats and readers that are half sent or half received.
func (n *Node) InTransit() int {
	n.transit.mu.Lock()
	defer n.transit.mu.Unlock()
	return n.transit.total
}

func (e *callee) inTransit(bytes int) {
	if e.peer.Role != member.Station {
		e.conn.node.transit.set(e, bytes)
	}
}
