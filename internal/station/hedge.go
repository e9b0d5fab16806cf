package station

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tidewater/internal/member"
)

// A stage lasts as long as its slowest builder, and among dozens of machines one is
// always having a bad minute. So a share that is far behind the others is hedged:
// its tasks are split between their other custodians, who have finished and are idle.
// Whichever side is done first counts, and the other is called off, as the derived rows
// and the conflicts of a segment must be counted once.

const (
	// A share is late once it has taken lateTenths of what the others suggest, and lateSlack more.
	lateTenths = 13
	lateSlack  = 2 * time.Second
)

// late returns the shares that are due to be hedged, and when the next will be. While more
// than a quarter are unfinished, it is the fleet that is slow, and more work would not help.
func late(shares []*share, done func(*share) bool, now time.Time) (due []*share, next time.Time) {
	var finished, waiting []*share
	for _, sh := range shares {
		switch {
		case sh.hedged != nil:
		case done(sh):
			sh.took = cmp.Or(sh.took, now.Sub(sh.began))
			finished = append(finished, sh)
		case sh.alive():
			waiting = append(waiting, sh)
		}
	}
	if len(finished) < 3*len(waiting) || len(waiting) == 0 {
		return nil, next
	}
	took := median(finished, func(sh *share) time.Duration { return sh.took })
	weight := max(median(finished, func(sh *share) int { return sh.weight }), 1)
	for _, sh := range waiting {
		expected := time.Duration(float64(took) * float64(max(sh.weight, weight)) / float64(weight))
		switch at := sh.began.Add(expected*lateTenths/10 + lateSlack); {
		case sh.hedges != nil:
		case !at.After(now):
			due = append(due, sh)
		case next.IsZero() || at.Before(next):
			next = at
		}
	}
	return due, next
}

func median[T cmp.Ordered](shares []*share, of func(*share) T) T {
	values := make([]T, len(shares))
	for i, sh := range shares {
		values[i] = of(sh)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// hedge starts other builders on the shares that are late, and returns when to look again: zero for never.
func (st *stage) hedge(ctx context.Context) (next time.Time, err error) {
	if !st.bulk || st.builders > 1 {
		return next, nil
	}
	due, next := late(st.shares, st.done, time.Now())
	if len(due) == 0 {
		return next, nil
	}
	down := st.down()
	var fresh []*share
	for _, sh := range due {
		if sh.hedges = st.split(sh, down); len(sh.hedges) > 0 {
			st.s.log.Info("a builder is late; others are asked too", "peer", sh.builder, "after", time.Since(sh.began).Round(time.Second))
			st.slow, fresh = append(st.slow, sh.builder), append(fresh, sh.hedges...)
		}
	}
	return next, st.start(ctx, fresh, down)
}

// split divides a share evenly between the other custodians. The result is empty, but not nil, if some task has none.
func (st *stage) split(sh *share, down []member.ID) []*share {
	hedges, load := map[member.ID]*share{}, map[member.ID]int{}
	unfit := func(id member.ID) bool { return id == sh.builder || slices.Contains(down, id) }
	tasks := slices.Clone(sh.tasks)
	slices.SortStableFunc(tasks, func(a, b int) int { return cmp.Compare(st.weights[b], st.weights[a]) })
	for _, t := range tasks {
		able := slices.DeleteFunc(st.s.roster().Custodians(st.tasks[t].Span.Lo), unfit)
		if len(able) == 0 {
			return []*share{}
		}
		id := slices.MinFunc(able, func(a, b member.ID) int { return cmp.Compare(load[a], load[b]) })
		if hedges[id] == nil {
			hedges[id] = &share{stage: st, builder: id, hedged: sh}
		}
		hedges[id].tasks, load[id] = append(hedges[id].tasks, t), load[id]+st.weights[t]
	}
	split := []*share{}
	for _, h := range hedges {
		slices.Sort(h.tasks)
		split = append(split, h)
	}
	return split
}

// callOffRivals ends the other side of a hedge, if sh has just made its own side complete.
func (sh *share) callOffRivals() {
	done := sh.stage.done
	if !done(sh) {
		return
	}
	for _, h := range sh.hedges {
		h.callOff()
	}
	if sh.hedged != nil && !slices.ContainsFunc(sh.hedged.hedges, func(h *share) bool { return !done(h) }) {
		sh.hedged.callOff()
	}
}

func (sh *share) callOff() {
	sh.failed = true
	sh.cancel()
}
