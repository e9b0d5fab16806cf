package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/index"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A job starts from old segments, which its station may lack: as a stand-in, when its copy is
// late, or when it has been given the job to even out the work. A lane waits while they are fetched,
// so the job asks only the likely holders. If that fails, a search goes on in the background, and the job
// tries again. A holder that is slow is not asked again, but waited for. If all of a segment's custodians are down, it fails at once.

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

// begin returns those of some segments for which no search was running, and whether the last for any of them failed.
func (m *missingSegments) begin(segments []prolly.Subtree) (unsought []prolly.Subtree, failed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.searches == nil {
		m.searches = map[chunk.Hash]search{}
	}
	maps.DeleteFunc(m.searches, func(_ chunk.Hash, s search) bool { return !s.running && time.Since(s.failed) > missingMemory })
	for _, seg := range segments {
		was := m.searches[seg.Hash]
		if failed = failed || !was.failed.IsZero(); !was.running {
			unsought = append(unsought, seg)
		}
		m.searches[seg.Hash] = search{running: true, failed: was.failed}
	}
	return unsought, failed
}

// end takes the outcome of a search: it has not found those that are left.
func (m *missingSegments) end(sought, left []prolly.Subtree) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, seg := range sought {
		delete(m.searches, seg.Hash)
	}
	for _, seg := range left {
		m.searches[seg.Hash] = search{failed: time.Now()}
	}
}

// fetch gets the parts of old segments that the job needs and this station lacks.
func (j *job) fetch(ctx context.Context, order *epoch.Order) epoch.Event {
	e := epoch.Fetched{Attempt: j.attempt}
	old, spans := j.lackedBy(order)
	for _, seg := range old {
		if e.Failure = j.hopeless(ctx, seg, spans, order.Down); e.Failure != nil {
			return e
		}
	}
	if order.Large { // most large jobs lack one or two of hundreds
		j.begin(order)
	}
	whole := j.copyOwn(ctx, slices.DeleteFunc(slices.Clone(old), j.isInPart), order.Large)
	touched := make(chan error, 1)
	go func() {
		touched <- j.fetchTouched(ctx, order, slices.DeleteFunc(slices.Clone(old), func(seg prolly.Subtree) bool { return !j.isInPart(seg) }))
	}()
	err := cmp.Or(j.fetchOld(ctx, j.queue.Reader(), whole, spans), <-touched)
	if e.Failure = failureOf(err); err == nil {
		j.fetching = time.Since(j.began)
		j.arrival.Do(func() { close(j.fetched) })
		j.begin(order)
	} else if errors.Is(err, op.ErrUnreachable) {
		if e.Failure.Kind = epoch.Late; !errors.Is(err, exchange.ErrLate) {
			lacked := j.lacking(ctx, old, spans)
			for _, seg := range lacked[:min(len(lacked), epoch.MaxLacked)] {
				e.Failure.Lacked = append(e.Failure.Lacked, seg.Hash)
			}
			j.custody.Hurry()
			j.search(lacked, spans)
		}
	}
	return e
}

// lackedBy returns the old segments of an order that the station may lack, and the keys that it needs of them. It notes where they are.
func (b *Builder) lackedBy(order *epoch.Order) ([]prolly.Subtree, index.Selection) {
	b.x.Builders.Note(HintsOf(order.Locations))
	b.x.Health.SetAbsent(order.Down)
	tasks := slices.DeleteFunc(slices.Clone(order.Work()), func(t prolly.Task) bool { return !slices.ContainsFunc(t.Old, b.mayLack) })
	return settle.OldSegments(tasks), index.Selection{Spans: SpansOf(tasks)}
}

// smallCopyTime is how long a small job waits for copies. It then asks for the nodes, before its lead takes it for stalled.
const smallCopyTime = 5 * time.Second

// copyOwn copies those segments that are in the station's custody, and returns all that it may still lack.
// A custodian that is merely an epoch behind has nearly every leaf, and must copy the rest anyway.
func (b *Builder) copyOwn(ctx context.Context, old []prolly.Subtree, large bool) []prolly.Subtree {
	if !large {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, smallCopyTime)
		defer cancel()
	}
	b.custody.CopyNow(ctx, slices.DeleteFunc(slices.Clone(old), func(seg prolly.Subtree) bool { return !b.custody.InCustody(seg.Anchor) }))
	return slices.DeleteFunc(old, func(seg prolly.Subtree) bool { return !b.mayLack(seg) })
}

func (b *Builder) mayLack(seg prolly.Subtree) bool { return !b.custody.HoldsWhole(seg.Hash) }

// awaitOld returns once the station has what a task needs of its old segments.
func (j *job) awaitOld(ctx context.Context, t prolly.Task) error {
	select {
	case <-j.fetched:
		return nil
	default:
	}
	if slices.ContainsFunc(t.Old, j.mayLack) {
		select {
		case <-j.fetched:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

func (b *Builder) lacks(ctx context.Context, seg prolly.Subtree, spans index.Selection) bool {
	missing, _ := fetch.Missing(ctx, b.store, []prolly.Subtree{seg}, prolly.Spans(spans.Spans), fetch.Leaves)
	return len(missing) > 0
}

// lacking lists those of some segments of which the station still lacks a part.
func (b *Builder) lacking(ctx context.Context, old []prolly.Subtree, spans index.Selection) []prolly.Subtree {
	return slices.DeleteFunc(slices.Clone(old), func(seg prolly.Subtree) bool { return !b.lacks(ctx, seg, spans) })
}

// hopeless returns why a segment is not worth waiting for, if it isn't, and has it searched for.
func (b *Builder) hopeless(ctx context.Context, seg prolly.Subtree, spans index.Selection, down []member.ID) *epoch.Failure {
	custodians, up := b.x.Rosters.Roster().Custodians(seg.Anchor), func(id member.ID) bool { return !slices.Contains(down, id) }
	if slices.ContainsFunc(custodians, up) || !b.lacks(ctx, seg, spans) {
		return nil
	}
	failure := &epoch.Failure{Kind: epoch.Missing, Why: fmt.Sprintf("it needs segment %s, whose custodians %v are all down", seg.Hash.Short(), custodians)}
	if b.search([]prolly.Subtree{seg}, spans) {
		failure.WaitsFor = custodians
	}
	return failure
}

// search looks everywhere for some segments, in the background, but for those that are being sought already.
// It reports whether the last search for any of them failed.
func (b *Builder) search(segments []prolly.Subtree, spans index.Selection) (failed bool) {
	segments, failed = b.missing.begin(segments)
	if len(segments) > 0 {
		b.tasks.Spawn(func(ctx context.Context) {
			defer b.db.Work()()
			b.custody.Locate(ctx, segments) // which is far quicker than a search, and lets the job's own next try succeed
			var left []prolly.Subtree
			if b.fetchOld(op.WithTimeout(ctx, peers.FetchTimeout(b.x)), b.merger.Reader, segments, spans) != nil {
				left = b.lacking(ctx, segments, spans)
			}
			b.missing.end(segments, left)
		})
	}
	return failed
}

func (b *Builder) fetchOld(ctx context.Context, from fetch.Reader, old []prolly.Subtree, spans index.Selection) error {
	if len(old) == 0 {
		return nil
	}
	// The inner nodes show which leaves a custodian has already, as parts of older versions.
	own := slices.DeleteFunc(slices.Clone(old), func(seg prolly.Subtree) bool { return !b.custody.InCustody(seg.Anchor) })
	if err := from.Ensure(ctx, fetch.Want{From: own, Select: spans, Depth: fetch.Inner}); err != nil {
		return err
	}
	return from.Secure(ctx, fetch.Want{From: old, Select: spans})
}

// HintsOf returns where segments were built, in the form that readers take.
func HintsOf(locations []epoch.Location) (hints []exchange.Built) {
	for _, at := range locations {
		hints = append(hints, exchange.NewBuilt(at.Station, at.Anchors))
	}
	return hints
}
