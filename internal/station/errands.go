package station

import (
	"context"
	"maps"
	"slices"
	"time"

	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
)

// A handed-over run is in three inboxes, and after a restart all of them find it
// overdue at once. Each would sort its edits and offer them. So the coordinator
// makes it the errand of the first that asks, and tells the others that it is in hand.

var inHandMethod = link.Method{Name: "in-hand"}

const (
	// errandPatience is how long the first to ask has to make its offer.
	errandPatience = 10 * time.Second
	// After that, anyone may for the rest of errandMemory, as the first may be unable to.
	errandMemory = time.Minute
)

type errand struct {
	holder member.ID
	given  time.Time
}

// errands is who was last told to offer the commits up to each tip.
type errands struct {
	byTip map[history.Tip]errand
	swept time.Time
}

// isAnothers reports whether a holder should leave a tip to another for now. If nobody has it, it is this one's.
func (e *errands) isAnothers(tip history.Tip, holder member.ID, now time.Time) bool {
	if e.byTip == nil {
		e.byTip = map[history.Tip]errand{}
	}
	if now.Sub(e.swept) > errandPatience {
		maps.DeleteFunc(e.byTip, func(_ history.Tip, old errand) bool { return now.Sub(old.given) > errandMemory })
		e.swept = now
	}
	first, ok := e.byTip[tip]
	if !ok {
		e.byTip[tip] = errand{holder, now}
	}
	return ok && first.holder != holder && now.Sub(first.given) < errandPatience
}

// serveInHand reports, for each tip, whether the caller may leave a writer's commits up to it
// to others: a request that is getting somewhere has offered them, or one is about to.
func (c *coordinator) serveInHand(_ context.Context, from member.Member, tips []history.Tip) ([]bool, error) {
	inHand, now := make([]bool, len(tips)), time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, tip := range tips {
		inHand[i] = slices.ContainsFunc(c.offering[tip], func(r *request) bool { return r.waiting == "" }) || c.errands.isAnothers(tip, from.ID, now)
	}
	return inHand, nil
}
