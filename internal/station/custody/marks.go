package custody

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A store may hold any part of a tree, so a segment that it holds whole is
// marked. Owners reuse a marked segment's nodes unread, and other stations drop
// their copies on the strength of a mark, so a mark must never outlive its chunks:
//
//   - A collection keeps all of every marked segment, retained or not.
//   - A segment that loses its mark is kept until all work has ended that may have seen the mark.
//   - Whoever marks a segment does so as core.Core.Work, and each of its nodes was
//     put or renewed during that work, or belongs to a segment that was marked then.
//   - Damage leads to an audit, which takes the marks from the segments that it has broken.
const wholePrefix = "station/whole/"

// HoldsWhole reports whether a segment is marked.
func (cu *Custodian) HoldsWhole(segment chunk.Hash) bool {
	_, ok, _ := cu.store.Meta(wholePrefix + segment.String())
	return ok
}

// MarkWhole makes segments that the store holds durable, with their marks.
func (cu *Custodian) MarkWhole(segments []prolly.Subtree) error {
	var b chunk.Batch
	now := history.Marshal(cu.unixMilli(time.Now()))
	for _, seg := range segments {
		b.Set(wholePrefix+seg.Hash.String(), now)
	}
	return cu.persist(&b)
}

// unixMilli doesn't jump with the clock while the station runs.
func (cu *Custodian) unixMilli(t time.Time) int64 {
	return cu.opened.UnixMilli() + t.Sub(cu.opened).Milliseconds()
}

// eachWhole calls f with every marked segment, and when it was last marked. It may miss one that is marked meanwhile.
func (cu *Custodian) eachWhole(f func(segment chunk.Hash, unixMilli int64) error) error {
	return cu.store.ScanMetaInPages(wholePrefix, "", func(key string, value []byte) error {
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
func (cu *Custodian) unmark(segments []chunk.Hash) error {
	cu.collector.mu.Lock()
	defer cu.collector.mu.Unlock()
	defer func() { cu.collector.leaving = append(cu.collector.leaving, unmarked{segments, time.Now()}) }()
	for batch := range slices.Chunk(segments, 4096) {
		var b chunk.Batch
		for _, h := range batch {
			b.Delete(wholePrefix + h.String())
		}
		if err := cu.persist(&b); err != nil {
			return err
		}
	}
	return nil
}

// auditIfMissing takes the result of reading a segment from the store. A node that a copy has left out is no damage that the store would count.
func (cu *Custodian) auditIfMissing(segment chunk.Hash, err error) {
	if _, missing := errors.AsType[*chunk.MissingError](err); missing && cu.HoldsWhole(segment) {
		cu.Damaged()
	}
}

// audit takes the marks from the segments of which the store has lost a node.
func (cu *Custodian) audit(ctx context.Context) error {
	var broken []chunk.Hash
	verdicts, pause := map[chunk.Hash]bool{}, cu.pacer(ctx)
	err := cu.eachWhole(func(segment chunk.Hash, _ int64) error {
		pause()
		sound, err := cu.isSound(ctx, prolly.Subtree{Hash: segment}, verdicts)
		if !sound {
			broken = append(broken, segment)
		}
		return err
	})
	if err != nil || len(broken) == 0 {
		return err
	}
	cu.log.Warn("segments are damaged on this disk, and will be fetched again", "segments", len(broken))
	return cu.unmark(broken)
}

// isSound reports whether the store holds all of a subtree. verdicts remembers
// the answer for inner nodes, as the versions of a segment share most of them.
func (cu *Custodian) isSound(ctx context.Context, sub prolly.Subtree, verdicts map[chunk.Hash]bool) (bool, error) {
	if sub.Kind == prolly.Leaf {
		return cu.store.Has(sub.Hash), nil
	}
	if sound, ok := verdicts[sub.Hash]; ok {
		return sound, nil
	}
	c, err := chunk.GetOne(ctx, cu.store, sub.Hash)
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
		if sound, err := cu.isSound(ctx, child, verdicts); !sound {
			verdicts[sub.Hash] = false
			return false, err
		}
	}
	verdicts[sub.Hash] = true
	return true, nil
}

// HeldChunks returns those of a run's chunks that the store holds, and whether that is all of them.
func (cu *Custodian) HeldChunks(ctx context.Context, h chunk.Hash) (held []chunk.Hash, all bool) {
	c, err := chunk.GetOne(ctx, cu.store, h)
	if err != nil {
		return nil, false
	}
	run, err := history.DecodeRun(c)
	if err != nil {
		return nil, false
	}
	held = slices.DeleteFunc(slices.Clone(run.Blocks), func(b chunk.Hash) bool { return !cu.store.Has(b) })
	return append(held, h), len(held) == len(run.Blocks)
}

// HoldsRun reports whether the store holds all of a run's chunks.
func (cu *Custodian) HoldsRun(ctx context.Context, r history.Info) bool {
	_, all := cu.HeldChunks(ctx, r.Hash)
	return all
}
