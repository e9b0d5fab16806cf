package heartbeat

import (
	"context"
	"math"

	"tidewater/internal/net/member"
)

// A Load is what a station tells of itself for operators to see. Nothing is decided by it.
type Load struct {
	_         struct{} `cbor:",toarray"`
	Calls     int64    // port calls under way
	DiskBytes int64    // that its store takes
	FreeBytes int64    // 0 if that isn't known
	Full      bool     // the store refuses chunks
}

// BeginCall counts a port call, until end is called.
func (m *Monitor) BeginCall() (end func()) {
	m.calls.Add(1)
	return func() { m.calls.Add(-1) }
}

// LoadOf returns this station's load, or the one that another last told of.
func (m *Monitor) LoadOf(id member.ID) Load {
	if id != m.self {
		return m.LastFrom(id).Load
	}
	var l Load
	if disk := m.disk.Load(); disk != nil {
		l = *disk
	}
	l.Calls = m.calls.Load()
	return l
}

// measureDisk runs once a turn, in the background, so that no ping waits for a disk.
func (m *Monitor) measureDisk(context.Context) {
	if !m.measuring.TryLock() {
		return
	}
	defer m.measuring.Unlock()
	l := Load{DiskBytes: m.x.Store.Stats().Bytes, Full: m.x.Store.Room() != nil}
	if free := m.x.Store.Free(); free < math.MaxInt64 {
		l.FreeBytes = free
	}
	m.disk.Store(&l)
}
