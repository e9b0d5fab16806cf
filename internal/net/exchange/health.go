package exchange

import (
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// suspicion is how long a failure counts against a peer that nobody hears from again.
const suspicion = 8 * time.Second

// Health is this peer's guess at who is down. It only decides whom to ask
// first: nothing that must be right depends on it.
type Health struct {
	mu       sync.Mutex
	failed   map[member.ID]time.Time
	stalled  map[member.ID]time.Time
	outages  map[member.ID]outage
	silences map[member.ID]silence // of stations
	absent   []member.ID           // from the sequencer
	told     time.Time             // of those
	bench
}

func newHealth() *Health {
	return &Health{failed: map[member.ID]time.Time{}, stalled: map[member.ID]time.Time{}, outages: map[member.ID]outage{},
		silences: map[member.ID]silence{}}
}

// noteStall notes that id was slow to send what it was asked for. It may only be busy, so
// it is asked last for a while, but it still coordinates, builds and is given its copies.
func (h *Health) noteStall(id member.ID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stalled[id] = time.Now()
}

// absenceLife is how long the sequencer's word of who is down counts. It outlasts an epoch and its queries.
const absenceLife = time.Minute

// SetAbsent takes the stations that the sequencer finds down. They are asked last. In a large
// fleet few stations ping any one, and each of the others would find out by making a query wait.
func (h *Health) SetAbsent(ids []member.ID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.absent, h.told = ids, time.Now()
}

// doubtful reports whether id has failed or stalled lately, or is benched or absent.
func (h *Health) doubtful(id member.ID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.benched[id] >= Slow || time.Since(h.failed[id]) < suspicion || time.Since(h.stalled[id]) < suspicion ||
		slices.Contains(h.absent, id) && time.Since(h.told) < absenceLife
}

// Failed notes that id could not be reached, or answered wrongly.
func (h *Health) Failed(id member.ID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.failed[id], h.outages[id] = time.Now(), h.outages[id].prolonged()
}

// Answered notes that id is up.
func (h *Health) Answered(id member.ID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.failed, id)
	delete(h.outages, id)
}

// Down reports whether id has failed lately.
func (h *Health) Down(id member.ID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	at, ok := h.failed[id]
	return ok && time.Since(at) < suspicion
}

// UpFirst moves the peers that are down or slow to the end of ids, and keeps the order otherwise.
func (h *Health) UpFirst(ids []member.ID) []member.ID {
	var down []member.ID
	up := slices.DeleteFunc(slices.Clone(ids), func(id member.ID) bool {
		if !h.doubtful(id) {
			return false
		}
		down = append(down, id)
		return true
	})
	return append(up, down...)
}

// IsRefusal reports an error that asking again won't change.
func IsRefusal(err error) bool {
	return errors.Is(err, link.ErrDenied) || errors.Is(err, link.ErrClosed)
}
