package station

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/prolly"
)

// A store may hold any part of a tree, so a segment that it holds whole is
// marked. Owners reuse a marked segment's nodes unread, and other stations drop
// their copies on the strength of a mark, so a mark must never outlive its chunks:
//
//   - A collection keeps all of every marked segment, retained or not.
//   - A segment that loses its mark is kept until all work has ended that may have seen the mark.
//   - Whoever marks a segment does so as atlas.DB.Work, and each of its nodes was
//     put or renewed during that work, or belongs to a segment that was marked then.
//   - Damage leads to an audit, which takes the marks from the segments that it has broken.
const wholePrefix = "station/whole/"

func (s *Station) holdsWhole(segment chunk.Hash) bool {
	_, ok, _ := s.store.Meta(wholePrefix + segment.String())
	return ok
}

// markWhole makes segments that the store holds durable, with their marks.
func (s *Station) markWhole(segments []prolly.Subtree) error {
	var b chunk.Batch
	now := history.Marshal(s.unixMilli(time.Now()))
	for _, seg := range segments {
		b.Set(wholePrefix+seg.Hash.String(), now)
	}
	return s.persist(&b)
}

// unixMilli doesn't jump with the clock while the station runs.
func (s *Station) unixMilli(t time.Time) int64 {
	return s.opened.UnixMilli() + t.Sub(s.opened).Milliseconds()
}

// eachWhole calls f with every marked segment, and when it was last marked.
func (s *Station) eachWhole(f func(segment chunk.Hash, unixMilli int64) error) error {
	return s.store.ScanMeta(wholePrefix, func(key string, value []byte) error {
		h, err := chunk.ParseHash(strings.TrimPrefix(key, wholePrefix))
		if err != nil {
			return err
		}
		var at int64
		_ = history.Unmarshal(value, &at) // without a time, it counts as old
		return f(h, at)
	})
}

// unmark takes the marks from segments, durably.
func (s *Station) unmark(segments []chunk.Hash) error {
	s.collector.mu.Lock()
	defer s.collector.mu.Unlock()
	defer func() { s.collector.leaving = append(s.collector.leaving, unmarked{segments, time.Now()}) }()
	for batch := range slices.Chunk(segments, 4096) {
		var b chunk.Batch
		for _, h := range batch {
			b.Delete(wholePrefix + h.String())
		}
		if err := s.persist(&b); err != nil {
			return err
		}
	}
	return nil
}

// audit takes the marks from the segments of which the store has lost a node.
func (s *Station) audit(ctx context.Context) error {
	var broken []chunk.Hash
	verdicts, pause := map[chunk.Hash]bool{}, s.pacer(ctx)
	err := s.eachWhole(func(segment chunk.Hash, _ int64) error {
		pause()
		sound, err := s.isSound(ctx, prolly.Subtree{Hash: segment}, verdicts)
		if !sound {
			broken = append(broken, segment)
		}
		return err
	})
	if err != nil || len(broken) == 0 {
		return err
	}
	s.log.Warn("segments are damaged on this disk, and will be fetched again", "segments", len(broken))
	return s.unmark(broken)
}

// isSound reports whether the store holds all of a subtree. verdicts remembers
// the answer for inner nodes, as the versions of a segment share most of them.
func (s *Station) isSound(ctx context.Context, sub prolly.Subtree, verdicts map[chunk.Hash]bool) (bool, error) {
	if sub.Kind == prolly.Leaf {
		return s.store.Has(sub.Hash), nil
	}
	if sound, ok := verdicts[sub.Hash]; ok {
		return sound, nil
	}
	c, err := chunk.GetOne(ctx, s.store, sub.Hash)
	if _, missing := errors.AsType[*chunk.MissingError](err); missing {
		return false, nil
	} else if err != nil {
		return false, err
	}
	n, err := sub.Open(c)
	if err != nil || n.Kind() == prolly.Leaf {
		return err == nil, err
	}
	for _, child := range n.Children(sub) {
		if sound, err := s.isSound(ctx, child, verdicts); !sound {
			verdicts[sub.Hash] = false
			return false, err
		}
	}
	verdicts[sub.Hash] = true
	return true, nil
}
