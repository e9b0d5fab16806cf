package revert

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tidewater/internal/base/wire"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// To open two roots for each of thousands of commands would take quadratic time, and a round trip each. So their records
// are read ahead, where a span starts, and the merge rule gives the states that follow. That only saves time: a turn reads
// for itself whatever it doesn't find here.

// A span is targets that follow one another with nothing between, the newest first.
type span []*target

func (p *plan) divide() (spans []span) {
	for i, t := range p.targets {
		if i == 0 || p.rescued == nil && !p.targets[i-1].parent.Equal(t.last().Version()) {
			spans = append(spans, nil)
		}
		t.span = len(spans) - 1
		spans[t.span] = append(spans[t.span], t)
	}
	return spans
}

// spansAtOnce are read side by side if they are small, as each may take some round trips.
const spansAtOnce = 16

// isLarge reports whether a target has so many edits that to open its own roots costs nothing beside reading them.
func (t *target) isLarge() bool { return t.edits >= view.LargeRun }

// orderedKey sorts as a key does, and then by a suffix. No byte of UTF-8 is 0xff, so each can be raised by one, and a zero
// can end the key.
func orderedKey(dst, key, suffix []byte) []byte {
	for _, b := range key {
		dst = append(dst, b+1)
	}
	return append(append(dst, 0), suffix...)
}

// replayKey orders edits by span, then by document, and then as they were made.
func replayKey(span int, key []byte, turn, part int) []byte {
	return orderedKey(turnKey(nil, span, nil), key, turnKey(turnKey(nil, math.MaxInt32-turn, nil), math.MaxInt32-part, nil))
}

func cutReplayKey(b []byte) (document []byte, turn, part int) {
	end := len(b) - 2*turnSize
	number := func(at int) int { return math.MaxInt32 - int(binary.BigEndian.Uint32(b[at:])) }
	return b[:end], number(end), number(end + turnSize)
}

func (p *plan) addReplay(w *extsort.Writer, t *target, part int, e record.Edit) error {
	if e.Op == record.Seen || len(p.spans[t.span]) == 1 && t.isLarge() {
		return nil
	}
	return w.Add(replayKey(t.span, index.DocKey(nil, e.ID), t.turn, part), e.Append(nil))
}

// An aheadReader fills a set: turn and key of a document → its states before and after. The last turn of a span to edit a
// record also gets its state at the head.
type aheadReader struct {
	*reverter
	mu    sync.Mutex
	w     *extsort.Writer
	pasts map[*core.Logged]*history.Past
}

func (r *reverter) readAhead(ctx context.Context, into *extsort.Set) error {
	a, room := aheadReader{reverter: r, w: into.NewWriter(), pasts: map[*core.Logged]*history.Past{}}, semaphore.NewWeighted(view.LookupKeys)
	g, going := errgroup.WithContext(ctx)
	for i, s := range r.plan.spans {
		var edits int64
		for _, t := range s {
			edits += t.edits
		}
		weight := min(max(edits, view.LookupKeys/spansAtOnce), view.LookupKeys)
		if room.Acquire(going, weight) != nil {
			break
		}
		g.Go(func() error { defer room.Release(weight); return a.readSpan(ctx, i) })
	}
	return cmp.Or(g.Wait(), a.w.Close(), context.Cause(ctx))
}

func (a *aheadReader) readSpan(ctx context.Context, span int) error {
	oldest := *a.plan.spans[span][len(a.plan.spans[span])-1]
	err := a.readFrom(fetch.AsBestEffort(ctx, nil), &oldest)
	if errors.Is(err, core.ErrCollected) && a.plan.rescued == nil && oldest.standIn(ctx, a.db) {
		err = a.readFrom(fetch.AsBestEffort(ctx, nil), &oldest)
	}
	if errors.Is(err, core.ErrCollected) || core.NotAboard(ctx, err) {
		return nil
	}
	return err
}

// readFrom reads the span that starts with a target.
func (a *aheadReader) readFrom(ctx context.Context, oldest *target) error {
	var start *view.Snapshot
	defer func() {
		if start != nil {
			start.Close()
		}
	}()
	return a.eachBatch(oldest.span, func(keys prolly.Keys) (err error) {
		if start == nil {
			if start, err = a.plan.open(ctx, a.db, oldest, before); err != nil {
				return err
			}
		}
		return view.InPieces(keys, func(keys prolly.Keys) error { return a.readRecords(ctx, oldest.span, start, keys) })
	})
}

// eachBatch passes f the documents of a span, but for those that only one large command has edited.
func (a *aheadReader) eachBatch(span int, f func(prolly.Keys) error) error {
	it := a.plan.replays.Read(turnKey(nil, span, nil), turnKey(nil, span+1, nil))
	defer it.Close()
	var keys prolly.Keys
	var last []byte
	for taken := false; it.Next(); {
		document, turn, _ := cutReplayKey(it.Key())
		isNew := !bytes.Equal(document, last)
		if last, taken = append(last[:0], document...), taken && !isNew; taken || isNew && a.plan.targets[turn].isLarge() {
			continue
		}
		e, err := record.DecodeEdit(it.Value())
		if keys, taken = append(keys, index.DocKey(nil, e.ID)), true; err == nil && len(keys) == view.LookupKeys {
			keys, err = nil, f(keys)
		}
		if err != nil {
			return err
		}
	}
	if it.Err() != nil || len(keys) == 0 {
		return it.Err()
	}
	return f(keys)
}

func (a *aheadReader) readRecords(ctx context.Context, span int, start *view.Snapshot, keys prolly.Keys) error {
	first, hasFirst, err := statesInReach(ctx, start, keys)
	if err != nil {
		return err
	}
	head, hasHead, err := statesInReach(fetch.AsBestEffort(ctx, nil), a.atHead, keys)
	if err != nil {
		return err
	}
	it := a.plan.replays.Read(turnKey(nil, span, nil), turnKey(nil, span+1, nil))
	defer it.Close()
	for i := 0; i < len(keys) && err == nil; i++ {
		isCarried := a.plan.carried[string(index.ID(keys[i]))] // such an edit may have seen the copies
		if hasFirst[i] && hasHead[i] && !first[i].Crowded() && !head[i].Crowded() && !isCarried {
			it.Seek(replayKey(span, keys[i], math.MaxInt32, math.MaxInt32), append(replayKey(span, keys[i], 0, 0), 0))
			err = a.replay(ctx, it, keys[i], first[i], head[i])
		}
	}
	return err
}

func statesInReach(ctx context.Context, s *view.Snapshot, keys prolly.Keys) (states []record.State, has []bool, err error) {
	if core.IsOffline(ctx) {
		return s.HeldStates(ctx, keys)
	}
	states, err = s.States(ctx, keys)
	return states, slices.Repeat([]bool{true}, len(keys)), err
}

// replay applies one record's edits. It stops at a state that may be crowded.
func (a *aheadReader) replay(ctx context.Context, edits *extsort.Iter, key []byte, state, head record.State) error {
	for more := edits.Next(); more; {
		_, turn, _ := cutReplayKey(edits.Key())
		row := wire.AppendBytes(nil, state)
		for ; more; more = edits.Next() {
			_, of, part := cutReplayKey(edits.Key())
			if of != turn {
				break
			}
			e, err := record.DecodeEdit(edits.Value())
			if err == nil {
				state, err = a.apply(ctx, state, e, &a.plan.targets[turn].commits[part])
			}
			if err != nil || len(state) > record.MaxState {
				return err
			}
		}
		if row = wire.AppendBytes(row, state); !more {
			row = wire.AppendBytes(row, head)
		}
		if err := a.add(turnKey(nil, turn, key), row); err != nil {
			return err
		}
	}
	return edits.Err()
}

// apply takes a commit to have seen all that the record has, unless it is a rescue's. Those are one span.
func (a *aheadReader) apply(ctx context.Context, state record.State, e record.Edit, c *core.Logged) (record.State, error) {
	if a.plan.rescued == nil {
		return record.Apply(nil, state, e, ruleOf(*c), seesAll)
	}
	past := a.pasts[c]
	if past == nil {
		past = history.NewPast(ctx, a.db.Reader(), c.Parent)
		a.pasts[c] = past
	}
	state, err := record.Apply(nil, state, e, ruleOf(*c), past.Has)
	return state, cmp.Or(err, past.Err())
}

func (a *aheadReader) add(key, row []byte) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.w.Add(key, row)
}

// decodeAhead returns the reading of such a row, and whether it has the state at the head.
func decodeAhead(row []byte) (read reading, hasHead bool) {
	in := wire.NewReader(bytes.Clone(row))
	read.whole, read.stored[before], read.stored[after] = true, stateIn(&in), stateIn(&in)
	if hasHead = in.Len() > 0; hasHead {
		read.stored[now] = stateIn(&in)
	}
	return read, hasHead
}

// stateIn gives nil for a record that was never written.
func stateIn(in *wire.Reader) record.State {
	if state := in.Bytes(); len(state) > 0 {
		return state
	}
	return nil
}

func seesAll(record.Dot) bool { return true }
