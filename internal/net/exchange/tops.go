package exchange

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A large root is published before the lowest nodes of its top tree have spread: they are megabytes, and a call needs
// only a few of them. While they are on their way, a station fetches those few from the sequencer. A reader that needs
// many waits for the broadcast, as the sequencer can't send them to hundreds of stations.

const (
	// nodesAhead is how many top nodes a station fetches ahead of one broadcast.
	nodesAhead = 128
	// A query that lacks at most queryNodes fetches them whatever other readers have taken. It asks only once.
	queryNodes = 16
	// topSilence is how long a broadcast may bring nothing, beyond the fleet's slack, before it is given up.
	topSilence = 3 * time.Second
	// topsRemembered is more than can be on their way at once. News of one may come again after its end.
	topsRemembered = 16
	topPoll        = 20 * time.Millisecond
)

// Tops is the top trees that are on their way to a station. The zero value has none.
type Tops struct {
	mu      sync.Mutex
	trees   []*comingTop // the latest, oldest first
	arrived time.Time    // when any of them last got on
	ahead   int          // how many more nodes may be fetched meanwhile
}

type comingTop struct {
	root chunk.Hash
	from member.ID // zero once no more will come
}

// Expect says that the lowest top nodes of a root are to come from its sequencer.
func (ts *Tops) Expect(root chunk.Hash, from member.ID) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if top, known := ts.find(root); !known {
		top.from, ts.arrived, ts.ahead = from, time.Now(), nodesAhead
	}
}

// Arrived says that some nodes have come.
func (ts *Tops) Arrived() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.arrived = time.Now()
}

// End says that no more of a root's nodes will come, whether or not all have.
func (ts *Tops) End(root chunk.Hash) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	top, _ := ts.find(root)
	top.from = member.ID{}
}

func (ts *Tops) find(root chunk.Hash) (_ *comingTop, known bool) {
	if i := slices.IndexFunc(ts.trees, func(top *comingTop) bool { return top.root == root }); i >= 0 {
		return ts.trees[i], true
	}
	ts.trees = append(ts.trees[max(len(ts.trees)+1-topsRemembered, 0):], &comingTop{root: root})
	return ts.trees[len(ts.trees)-1], false
}

// comingTops returns the trees that are still worth waiting for, and when they last got on.
func (x *Exchange) comingTops() (coming []comingTop, arrived time.Time) {
	ts := &x.Tops
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for _, top := range ts.trees {
		if top.from.IsZero() || time.Since(ts.arrived) > topSilence+x.Slack() || x.Health.Down(top.from) {
			top.from = member.ID{}
		} else {
			coming = append(coming, *top)
		}
	}
	return coming, ts.arrived
}

// TopSender returns the sequencer whose top nodes are on their way, or zero if none are.
func (x *Exchange) TopSender() member.ID {
	if coming, _ := x.comingTops(); len(coming) > 0 {
		return coming[len(coming)-1].from
	}
	return member.ID{}
}

// AwaitTops waits for the top nodes that are on their way by now. Some may have gone astray all the same.
func (x *Exchange) AwaitTops(ctx context.Context) { x.awaitTops(ctx, func() {}) }

func (x *Exchange) awaitTops(ctx context.Context, advanced func()) {
	for awaited, last := x.comingTops(); len(awaited) > 0 && op.Sleep(ctx, topPoll) == nil; {
		coming, arrived := x.comingTops()
		awaited = slices.DeleteFunc(awaited, func(top comingTop) bool { return !slices.Contains(coming, top) })
		if arrived.After(last) {
			last = arrived
			advanced()
		}
	}
}

// lessComingTops returns what is left of todo after a wait for the broadcast, if it has too many top nodes to fetch ahead of that.
func (j *job) lessComingTops(ctx context.Context, todo []prolly.Subtree) []prolly.Subtree {
	nodes := 0
	for i := range todo {
		if s := &todo[i]; s.Anchor == nil && (s.Kind == prolly.Top || s.Kind == prolly.Unknown && len(j.want.Hint) == 0) {
			nodes++
		}
	}
	narrow := j.want.Select.Range != 0 && nodes <= queryNodes
	if nodes == 0 || narrow || j.x.TopSender().IsZero() || j.x.Tops.fetchAhead(nodes) {
		return todo
	}
	j.x.awaitTops(ctx, j.advanced)
	return j.stillLacking(ctx, todo)
}

func (ts *Tops) fetchAhead(nodes int) (allowed bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if allowed = nodes <= ts.ahead; allowed {
		ts.ahead -= nodes
	}
	return allowed
}
