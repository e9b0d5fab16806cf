package station

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/exchange"
	"tidewater/internal/fetch"
	"tidewater/internal/index"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/settle"
	"tidewater/internal/station/epoch"
)

// A job starts from old segments, which its station may lack: after a split, as a
// stand-in, or when its copy is late. A lane waits while they are fetched, so it must not
// wait for a search that is hopeless. If all of a segment's custodians are down, or a
// search for it has just failed, the job fails at once, and the search goes on in the background.

// missingMemory is how long a failed search counts against a segment.
const missingMemory = time.Minute

type missingSegments struct {
	mu       sync.Mutex
	searches map[chunk.Hash]search
}

type search struct {
	running bool
	failed  time.Time
}

// update changes what is known of a segment, and returns what was.
func (m *missingSegments) update(h chunk.Hash, change func(*search)) (was search) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.searches == nil {
		m.searches = map[chunk.Hash]search{}
	}
	maps.DeleteFunc(m.searches, func(_ chunk.Hash, s search) bool { return !s.running && time.Since(s.failed) > missingMemory })
	was = m.searches[h]
	now := was
	change(&now)
	m.searches[h] = now
	return was
}

// fetch gets the parts of old segments that the job needs and this station lacks.
func (j *job) fetch(ctx context.Context, order *epoch.Order) epoch.Event {
	e := epoch.Fetched{Attempt: j.attempt}
	tasks := slices.DeleteFunc(slices.Clone(order.Tasks), func(t prolly.Task) bool {
		return !slices.ContainsFunc(t.Old, func(old prolly.Subtree) bool { return !j.custody.HoldsWhole(old.Hash) })
	})
	old, spans := settle.OldSegments(tasks), index.Selection{Spans: spansOf(tasks)}
	for _, seg := range old {
		if e.Failure = j.hopeless(ctx, seg, spans, order.Down); e.Failure != nil {
			return e
		}
	}
	err := j.fetchOld(ctx, old, spans)
	for errors.Is(err, exchange.ErrLate) && ctx.Err() == nil {
		err = j.fetchOld(ctx, old, spans) // if that takes too long, the assembler asks another station too
	}
	if err == nil {
		j.begin(order)
	}
	if e.Failure = failureOf(err); errors.Is(err, op.ErrUnreachable) {
		e.Failure.Kind = epoch.Missing
		for _, seg := range old {
			if j.lacks(ctx, seg, spans) {
				j.missing.update(seg.Hash, func(s *search) { s.failed = time.Now() })
			}
		}
	}
	return e
}

func (s *Station) lacks(ctx context.Context, seg prolly.Subtree, spans index.Selection) bool {
	missing, _ := fetch.Missing(ctx, s.store, []prolly.Subtree{seg}, prolly.Spans(spans.Spans), fetch.Leaves)
	return len(missing) > 0
}

// hopeless returns why a segment is not worth waiting for, if it isn't, and has it searched for.
func (d *driver) hopeless(ctx context.Context, seg prolly.Subtree, spans index.Selection, down []member.ID) *epoch.Failure {
	custodians := d.roster().Custodians(seg.Anchor)
	allDown := !slices.ContainsFunc(custodians, func(id member.ID) bool { return !slices.Contains(down, id) })
	failed := !d.missing.update(seg.Hash, func(*search) {}).failed.IsZero()
	if !allDown && !failed || !d.lacks(ctx, seg, spans) {
		return nil
	}
	if !d.missing.update(seg.Hash, func(s *search) { s.running = true }).running {
		d.spawn(func(ctx context.Context) {
			defer d.db.Work()()
			err := d.fetchOld(op.WithTimeout(ctx, learnPatience), []prolly.Subtree{seg}, spans)
			d.missing.update(seg.Hash, func(s *search) {
				if *s = (search{}); err != nil {
					s.failed = time.Now()
				}
			})
		})
	}
	failure := &epoch.Failure{Kind: epoch.Missing, Why: fmt.Sprintf("no station in reach has segment %s", seg.Hash.Short())}
	if allDown {
		failure.Why = fmt.Sprintf("it needs segment %s, whose custodians %v are all down", seg.Hash.Short(), custodians)
	}
	if allDown && failed {
		failure.WaitsFor = custodians
	}
	return failure
}

func (s *Station) fetchOld(ctx context.Context, old []prolly.Subtree, spans index.Selection) error {
	if len(old) == 0 {
		return nil
	}
	// A custodian that is merely an epoch behind has nearly every leaf. If it
	// fetched whole segments, it would fall further behind, and slow its sources too.
	own := slices.DeleteFunc(slices.Clone(old), func(seg prolly.Subtree) bool { return !s.custody.InCustody(seg.Anchor) })
	if err := s.shop.Reader.Ensure(ctx, fetch.Want{From: own, Select: spans, Depth: fetch.Inner}); err != nil {
		return err
	}
	return s.shop.Reader.Secure(ctx, fetch.Want{From: old, Select: spans})
}
