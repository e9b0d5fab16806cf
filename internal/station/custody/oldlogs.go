package custody

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Only a late commit on a collected root needs that root's log. A station keeps the logs that it has had whole,
// but only the custodians of the root's hash fetch one that they lack. So a new station pays for its share of them, and a
// restart for those that were collected since its last round.
//
// A mark has the sums of the buckets of roots (see history.NameIndex) that the station has been through, and under
// which share. The daily round doesn't go by it, and so looks again for any log that was not found.
const logsMarkKey = "station/logs-held"

// logsAtOnce is how many logs are fetched together, with a round trip for each of their levels.
const logsAtOnce = 256

type logsMark struct {
	Share chunk.Hash
	Sums  map[history.Bucket]uint64
}

// logQueue is the collected roots whose logs a station has yet to look for.
type logQueue struct {
	working op.Lock // only its holder takes any off

	mu    sync.Mutex
	roots []chunk.Hash
}

func (q *logQueue) add(roots ...chunk.Hash) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.roots = append(q.roots, roots...)
}

// after drops the first n, and returns the rest.
func (q *logQueue) after(n int) []chunk.Hash {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.roots = q.roots[n:]; len(q.roots) == 0 {
		q.roots = nil
	}
	return q.roots
}

// queueOldLog has the log of a collected root looked for, if it is in this station's custody.
func (cu *Custodian) queueOldLog(root chunk.Hash) {
	if cu.InCustody(root[:]) {
		cu.logs.add(root)
		cu.driver.tell(func(m *share.Machine, _ epoch.Time) { m.WantLogs() })
	}
}

// oldLogs works through the queue. In a new round it first adds all collected roots, or those that the mark doesn't cover.
func (j *job) oldLogs(ctx context.Context) error {
	ctx, err := j.logs.working.Take(ctx)
	if err != nil {
		return err
	}
	defer j.logs.working.Unlock()
	var mark logsMark
	if j.Doubt != nil {
		if mark, err = j.queueOldLogs(); err != nil {
			return err
		}
	}
	pause := j.pacer(ctx)
	for left := j.logs.after(0); len(left) > 0; {
		batch := left[:min(len(left), logsAtOnce)]
		if j.fetchLogs(ctx, batch, &j.seen); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if left = j.logs.after(len(batch)); j.repair == nil {
			pause()
		}
	}
	if j.Doubt != nil {
		j.saveLogsMark(mark)
	}
	return nil
}

// queueOldLogs returns the mark to save once the queue is empty.
func (j *job) queueOldLogs() (mark logsMark, err error) {
	mark, _, _ = history.ReadMeta[logsMark](j.store, logsMarkKey) // without it, all are queued
	if own := j.roster().ShareOf(j.self); j.ignoresMarks() || mark.Share != own {
		mark = logsMark{Share: own}
		j.saveLogsMark(mark)
	}
	left := j.logs.after(0) // by a try that was cut short
	roots := slices.Clone(left)
	mark.Sums, err = j.names.EachCollected(mark.Sums, func(named history.Named) error {
		if j.InCustody(named.Hash[:]) {
			roots = append(roots, named.Hash)
		}
		return nil
	})
	slices.SortFunc(roots, chunk.Hash.Compare)
	j.logs.add(slices.Compact(roots)...)
	j.logs.after(len(left))
	return mark, err
}

// oldLogsLeft counts the logs that this station has yet to look for under a roster. It is at least 1 until all are listed.
func (cu *Custodian) oldLogsLeft(roster chunk.Hash) int {
	if roster != cu.roster().Digest() || !ask(cu.driver, (*share.Machine).LogsQueued) {
		return len(cu.logs.after(0)) + 1
	}
	return len(cu.logs.after(0))
}

func (j *job) saveLogsMark(mark logsMark) {
	var b chunk.Batch
	b.Set(logsMarkKey, history.Marshal(mark))
	_ = j.store.Apply(&b) // the daily round doesn't go by it
}

// fetchLogs fetches what the likely holders have of some roots' logs, and reports whether the store then holds them all.
// It searches for nothing. whole has nodes under which nothing is lacking, and gains some.
func (j *job) fetchLogs(ctx context.Context, roots []chunk.Hash, whole *hashSet) (all bool) {
	defer j.db.RepairWork()()
	byHolder := map[member.ID][]chunk.Hash{}
	for _, h := range roots {
		var first member.ID
		if holders := j.LogHolders(h); len(holders) > 0 {
			first = holders[0]
		}
		byHolder[first] = append(byHolder[first], h)
	}
	var lacking atomic.Bool
	var singly errgroup.Group
	singly.SetLimit(rootsAtOnce)
	for _, roots := range byHolder {
		if j.fetchLogsTogether(ctx, roots, whole) {
			continue
		}
		for one := range slices.Chunk(roots, 1) { // their other holders differ
			singly.Go(func() error {
				if len(roots) == 1 || !j.fetchLogsTogether(ctx, one, whole) {
					lacking.Store(true)
				}
				return nil
			})
		}
	}
	_ = singly.Wait() // none fails
	return !lacking.Load()
}

// LogHolders returns whom to ask for a collected root's log: its other custodians that are up, the stations
// that were its custodians before the last ones joined, and any that are retiring.
func (st *stocktaker) LogHolders(root chunk.Hash) (holders [][32]byte) {
	roster := st.roster()
	for id := range roster.Order(root[:]) {
		if id != st.self && !st.x.Health.Down(id) {
			if holders = append(holders, id); len(holders) == 2*roster.Copies() {
				break
			}
		}
	}
	for _, e := range roster.Former() {
		if e.ID != st.self && st.registry.summary.heardLately(e.ID) {
			holders = append(holders, e.ID)
		}
	}
	return holders
}

// fetchLogsTogether is fetchLogs from the holders of the first root, a level at a time.
func (j *job) fetchLogsTogether(ctx context.Context, roots []chunk.Hash, whole *hashSet) (all bool) {
	holders := j.LogHolders(roots[0])
	j.glanceFor(ctx, fetch.Chunks(nil, roots...).From, holders)
	var level []prolly.Subtree
	all = true
	for _, h := range roots {
		root, err := history.LoadRoot(ctx, j.store, h)
		level, all = append(level, history.Tree(root.Log)...), all && err == nil
	}
	met := map[chunk.Hash]bool{}
	var inner []chunk.Hash
	for len(level) > 0 {
		j.glanceFor(ctx, level, holders)
		var below []prolly.Subtree
		for _, sub := range level {
			children, held := j.heldChildren(ctx, sub)
			if all = all && held; len(children) > 0 {
				inner = append(inner, sub.Hash)
			}
			for _, child := range children {
				if !met[child.Hash] && !whole.has(child.Hash) {
					met[child.Hash], below = true, append(below, child)
				}
			}
		}
		level = below
	}
	for i := 0; i < len(inner) && all; i++ {
		whole.add(inner[i])
	}
	return all
}

// glanceFor asks the likely holders for those of some nodes that the store lacks.
func (j *job) glanceFor(ctx context.Context, nodes []prolly.Subtree, holders [][32]byte) {
	if ctx.Err() == nil {
		_ = j.x.Glancing().Ensure(ctx, fetch.Want{From: nodes, Depth: fetch.Single, Hint: holders}) // the store shows what came
	}
}

// heldChildren returns the children of a node, and whether the store holds that node.
func (ba *base) heldChildren(ctx context.Context, sub prolly.Subtree) (_ []prolly.Subtree, held bool) {
	if sub.Kind == prolly.Leaf {
		return nil, ba.store.Has(sub.Hash)
	}
	c, err := chunk.GetOne(ctx, ba.store, sub.Hash)
	if err != nil {
		return nil, false
	}
	n, err := sub.Open(c)
	if err != nil || n.Kind() == prolly.Leaf {
		return nil, err == nil
	}
	return n.Children(sub), true
}
