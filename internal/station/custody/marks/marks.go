// Package marks notes the segments that a station holds whole.
//
// A store may hold any part of a tree, so a segment that it holds whole is
// marked. Owners reuse a marked segment's nodes unread, and other stations drop
// their copies on the strength of a mark, so a mark must never outlive its chunks:
//
//   - A collection keeps all of every marked segment, retained or not.
//   - A segment that loses its mark is kept until all work has ended that may have seen the mark.
//   - Whoever marks a segment does so as core.Core.Work, and each of its nodes was
//     put or renewed during that work, or belongs to a segment that was marked then.
//   - Damage leads to an audit, which takes the marks from the segments that it has broken.
package marks

import (
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const wholePrefix = "station/whole/"

// Marks is those of one store. It is safe for concurrent use.
type Marks struct {
	store  *chunk.Store
	opened time.Time

	mu      sync.Mutex
	leaving []unmarked
}

// unmarked is segments that lost their marks, and when.
type unmarked struct {
	segments []chunk.Hash
	at       time.Time
}

// marksAtOnce bounds a batch of the store.
const marksAtOnce = 4096

// New returns a store's marks.
func New(store *chunk.Store) *Marks { return &Marks{store: store, opened: time.Now()} }

func (m *Marks) persist(b *chunk.Batch) error {
	if err := m.store.Apply(b); err != nil {
		return err
	}
	return m.store.Sync()
}

// HoldsWhole reports whether a segment is marked.
func (m *Marks) HoldsWhole(segment chunk.Hash) bool {
	_, ok, _ := m.store.Meta(wholePrefix + segment.String())
	return ok
}

// MarkWhole makes segments that the store holds durable, with their marks.
func (m *Marks) MarkWhole(segments []prolly.Subtree) error {
	now := history.Marshal(m.UnixMilli(time.Now()))
	for batch := range slices.Chunk(segments, marksAtOnce) {
		var b chunk.Batch
		for _, seg := range batch {
			b.Set(wholePrefix+seg.Hash.String(), now)
		}
		if err := m.store.Apply(&b); err != nil {
			return err
		}
	}
	return m.store.Sync()
}

// UnixMilli is a time as marks have it. It doesn't jump with the clock while the station runs.
func (m *Marks) UnixMilli(t time.Time) int64 {
	return m.opened.UnixMilli() + t.Sub(m.opened).Milliseconds()
}

// EachWhole calls f with every marked segment, and when it was last marked. It may miss one that is marked meanwhile.
func (m *Marks) EachWhole(f func(segment chunk.Hash, unixMilli int64) error) error {
	return m.store.ScanMetaInPages(wholePrefix, "", func(key string, value []byte) error {
		h, err := chunk.ParseHash(strings.TrimPrefix(key, wholePrefix))
		if err != nil {
			return err
		}
		var at int64
		_ = history.Unmarshal(value, &at) // without a time, it counts as old
		return f(h, at)
	})
}

// Unmark takes the marks from segments, durably.
func (m *Marks) Unmark(segments []chunk.Hash) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer func() { m.leaving = append(m.leaving, unmarked{segments, time.Now()}) }()
	for batch := range slices.Chunk(segments, marksAtOnce) {
		var b chunk.Batch
		for _, h := range batch {
			b.Delete(wholePrefix + h.String())
		}
		if err := m.persist(&b); err != nil {
			return err
		}
	}
	return nil
}

// StillLeaving returns the unmarked segments on whose marks work that is busy since then may have relied.
func (m *Marks) StillLeaving(busySince time.Time) (segments []chunk.Hash) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.leaving = slices.DeleteFunc(m.leaving, func(u unmarked) bool { return u.at.Before(busySince) })
	for _, u := range m.leaving {
		segments = append(segments, u.segments...)
	}
	return segments
}
