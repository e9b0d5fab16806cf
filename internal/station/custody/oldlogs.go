package custody

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Only a late commit on a collected root needs that root's log. A station keeps the logs that it has had whole,
// but only the custodians of the root's hash fetch one that they lack. So a new station pays for its share of them, and a
// restart for those that were collected since its last full pass.
//
// A mark has the sums of the buckets of roots (see history.NameIndex) that the station has been through, and under
// which share. The daily pass doesn't go by it, and so looks again for any log that was not found.
const logsMarkKey = "station/logs-held"

// logsAtOnce is how many logs are fetched together, with a round trip for each of their levels.
const logsAtOnce = 256

type logsMark struct {
	Share chunk.Hash
	Sums  map[history.Bucket]uint64
}

// oldLogs is the collected roots whose logs a station has yet to look for. repairState.mu guards it.
type oldLogs struct {
	queued []chunk.Hash
	mark   *logsMark  // to save once there are none
	roster chunk.Hash // under which they were listed
}

// queueOldLog has a pass look for the log of a collected root, if it is in this station's custody.
func (cu *Custodian) queueOldLog(root chunk.Hash) {
	if c := &cu.state; cu.InCustody(root[:]) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.oldLogs.queued = append(c.oldLogs.queued, root)
	}
}

// queueOldLogs does so for all collected roots, or for those that the mark doesn't cover.
func (p *pass) queueOldLogs(all bool) (err error) {
	mark, _, _ := history.ReadMeta[logsMark](p.store, logsMarkKey) // without it, all are queued
	if share := p.rosterWas.ShareOf(p.self); all || mark.Share != share {
		mark = logsMark{Share: share}
		p.saveLogsMark(mark)
	}
	mark.Sums, err = p.names.EachCollected(mark.Sums, func(named history.Named) error {
		p.queueOldLog(named.Hash)
		return nil
	})
	if c := &p.state; err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		slices.SortFunc(c.oldLogs.queued, chunk.Hash.Compare)
		c.oldLogs = oldLogs{slices.Compact(c.oldLogs.queued), &mark, p.rosterWas.Digest()}
	}
	return err
}

func (cu *Custodian) saveLogsMark(mark logsMark) {
	var b chunk.Batch
	b.Set(logsMarkKey, history.Marshal(mark))
	_ = cu.store.Apply(&b) // the daily pass doesn't go by it
}

// fetchOldLogs works through the queue until it is empty, or leaveOff says so.
func (p *pass) fetchOldLogs(ctx context.Context, leaveOff func() bool) {
	c, pause := &p.state, p.pacer(ctx)
	for {
		c.mu.Lock()
		batch, mark := c.oldLogs.queued[:min(len(c.oldLogs.queued), logsAtOnce)], c.oldLogs.mark
		if len(batch) == 0 {
			c.oldLogs.queued, c.oldLogs.mark = nil, nil
		}
		if c.mu.Unlock(); len(batch) == 0 {
			if mark != nil {
				p.saveLogsMark(*mark)
			}
			return
		}
		if p.fetchLogs(ctx, batch, c.seen); ctx.Err() != nil {
			return
		}
		c.mu.Lock()
		c.oldLogs.queued = c.oldLogs.queued[len(batch):]
		if c.mu.Unlock(); p.sawTo != nil {
			p.sawTo()
		}
		if leaveOff() {
			return
		} else if !p.urgent {
			pause()
		}
	}
}

// fetchLogs fetches what the likely holders have of some roots' logs, and reports whether the store then holds them all.
// It searches for nothing. whole has nodes under which nothing is lacking, and gains some.
func (cu *Custodian) fetchLogs(ctx context.Context, roots []chunk.Hash, whole *hashSet) (all bool) {
	defer cu.db.RepairWork()()
	byHolder := map[member.ID][]chunk.Hash{}
	for _, h := range roots {
		var first member.ID
		if holders := cu.LogHolders(h); len(holders) > 0 {
			first = holders[0]
		}
		byHolder[first] = append(byHolder[first], h)
	}
	var lacking atomic.Bool
	var singly errgroup.Group
	singly.SetLimit(rootsAtOnce)
	for _, roots := range byHolder {
		if cu.fetchLogsTogether(ctx, roots, whole) {
			continue
		}
		for one := range slices.Chunk(roots, 1) { // their other holders differ
			singly.Go(func() error {
				if len(roots) == 1 || !cu.fetchLogsTogether(ctx, one, whole) {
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
func (cu *Custodian) LogHolders(root chunk.Hash) (holders [][32]byte) {
	roster := cu.roster()
	for id := range roster.Order(root[:]) {
		if id != cu.self && !cu.x.Health.Down(id) {
			if holders = append(holders, id); len(holders) == 2*roster.Copies() {
				break
			}
		}
	}
	for _, e := range roster.Former() {
		if e.ID != cu.self && cu.summary.heardLately(e.ID) {
			holders = append(holders, e.ID)
		}
	}
	return holders
}

// fetchLogsTogether is fetchLogs from the holders of the first root, a level at a time.
func (cu *Custodian) fetchLogsTogether(ctx context.Context, roots []chunk.Hash, whole *hashSet) (all bool) {
	holders := cu.LogHolders(roots[0])
	cu.glanceFor(ctx, fetch.Chunks(nil, roots...).From, holders)
	var level []prolly.Subtree
	all = true
	for _, h := range roots {
		root, err := history.LoadRoot(ctx, cu.store, h)
		level, all = append(level, history.Tree(root.Log)...), all && err == nil
	}
	met := map[chunk.Hash]bool{}
	var inner []chunk.Hash
	for len(level) > 0 {
		cu.glanceFor(ctx, level, holders)
		var below []prolly.Subtree
		for _, sub := range level {
			children, held := cu.heldChildren(ctx, sub)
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
func (cu *Custodian) glanceFor(ctx context.Context, nodes []prolly.Subtree, holders [][32]byte) {
	if ctx.Err() == nil {
		_ = cu.x.Glancing().Ensure(ctx, fetch.Want{From: nodes, Depth: fetch.Single, Hint: holders}) // the store shows what came
	}
}

// oldLogsLeft counts the logs that this station has yet to look for under a roster, or returns 1 if it has not listed them
// since the store's last loss.
func (c *repairState) oldLogsLeft(roster chunk.Hash, losses int64) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.oldLogs.roster != roster || c.losses != losses {
		return 1
	}
	return len(c.oldLogs.queued)
}

// oldLogsNotHandedOn counts those that the other stations have yet to look for, since this one retired.
func (cu *Custodian) oldLogsNotHandedOn(ctx context.Context, h *handing) (left int, err error) {
	if collected, err := cu.names.CollectedSums(); err != nil || len(collected) == 0 {
		return 0, err
	}
	up := peers.Up(cu.x, peers.Others(cu.x))
	answers := cu.askAnyKeeps(ctx, up, keepsRequest{LogsUnder: cu.roster().Digest()})
	left = max(len(up)-len(answers), 0)
	for _, a := range answers {
		left += a.LogsLeft
	}
	if left < h.logsLeft {
		h.advanced()
	}
	h.logsLeft = left
	return left, nil
}

// heldChildren returns the children of a node, and whether the store holds that node.
func (cu *Custodian) heldChildren(ctx context.Context, sub prolly.Subtree) (_ []prolly.Subtree, held bool) {
	if sub.Kind == prolly.Leaf {
		return nil, cu.store.Has(sub.Hash)
	}
	c, err := chunk.GetOne(ctx, cu.store, sub.Hash)
	if err != nil {
		return nil, false
	}
	n, err := sub.Open(c)
	if err != nil || n.Kind() == prolly.Leaf {
		return nil, err == nil
	}
	return n.Children(sub), true
}
