package custody

import (
	"context"
	"time"

	"tidewater/internal/model/history"
)

// The checkpoint waits for repair passes, a pass for the copier, and the copier for replays. A replay waits for the
// published epochs, which stay in flight until the checkpoint moves. Each of those waits only saves work. So each ends
// when what it waits for stands still, and the waiter then does what it can without. sequencer/replay.go has the last.

// stillAfter is how long something may bring no segment before it counts as standing still. It outlasts the timeouts
// for a silent source and for a survey, which the copier gets over by itself.
const stillAfter = 15 * time.Second

// excuse says that the copier has just got somewhere, or is to give way to calls until some time.
func (c *copier) excuse(until time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if until.After(c.excused) {
		c.excused = until
	}
}

// standsStill reports whether the copier is not worth waiting for. The caller holds mu.
func (c *copier) standsStill() bool {
	return !c.patient.Load() && time.Since(c.excused) > stillAfter+c.slack
}

// WaitForCopier has repair passes wait even for a copier that stands still. It is for tests that must keep segments uncopied.
func (cu *Custodian) WaitForCopier() { cu.copier.patient.Store(true) }

// replayForCopier has a root replayed, and reports whether that went well in time. If it takes longer, the request
// stands, and the copier makes no other until it has ended. A repair pass fetches what it makes.
func (cu *Custodian) replayForCopier(ctx context.Context, base, root history.Root) bool {
	c, limit := &cu.copier, stillAfter+cu.x.Slack()
	if c.replayed != nil && len(c.replayed) == 0 {
		return false
	}
	base, ok := cu.baseForCopier(ctx, base, root)
	if !ok {
		return false
	}
	ended := make(chan error, 1)
	c.replayed = ended
	go func() { ended <- cu.replay(ctx, base, root) }()
	c.excuse(time.Now().Add(limit))
	select {
	case err := <-ended:
		c.replayed = nil
		return err == nil
	case <-time.After(limit):
		cu.log.Warn("a replay is taking long; the other copies go on", "root", root.Hash.Short())
		return false
	}
}

// awaitReplay returns once the copier's last request has ended.
func (c *copier) awaitReplay() {
	if c.replayed != nil {
		<-c.replayed
	}
}
