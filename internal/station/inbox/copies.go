package inbox

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

// Custodians fetch the runs that the head's log names. A run that is handed over
// but not settled is in no log, so a custodian that missed it, or lost it with its
// disk, can't know. The stations that list it in their inboxes therefore see to its
// copies, and none of them says that all has its copies until it has.

// copiesLife is how long the custodians' word counts. In a large fleet, not every restart is heard of.
const copiesLife = 3 * inboxAge

// knownCopies is which of the inbox's runs all their custodians have said that they hold.
type knownCopies struct {
	mu      sync.Mutex
	runs    map[string]bool // by hash
	asked   time.Time
	roster  chunk.Hash
	doubted time.Time // when another station was last found to have restarted, perhaps on an old disk
}

// DoubtCopies is called when another station is found to have restarted.
func (ib *Inbox) DoubtCopies() {
	c := &ib.copies
	c.mu.Lock()
	defer c.mu.Unlock()
	c.doubted = time.Now()
}

var errShortOfCopies = errors.New("a run is short of copies")

// IsCopied reports whether every run in the inbox is known to be on all its custodians.
func (ib *Inbox) IsCopied() bool {
	c := &ib.copies
	c.mu.Lock()
	copied := c.runs
	if c.roster != ib.roster().Digest() || !c.asked.After(c.doubted) || time.Since(c.asked) > copiesLife {
		copied = nil
	}
	c.mu.Unlock()
	return ib.store.ScanMeta(inboxPrefix, func(key string, _ []byte) error {
		if !copied[strings.TrimPrefix(key, inboxPrefix)] {
			return errShortOfCopies
		}
		return nil
	}) == nil
}

// CopyLoop sees to the runs that stay in the inbox. During epochs it seldom
// does: most are then about to settle, and their third copies may be on the way.
func (ib *Inbox) CopyLoop(ctx context.Context) {
	var before map[chunk.Hash]time.Time // when each run was first found
	for last := time.Now(); op.Sleep(ctx, inboxAge) == nil; {
		if (ib.tasks.Busy() || ib.x.Node.Serving("relay", "rows")) && time.Since(last) < StuckTimeout {
			continue
		}
		last = time.Now()
		runs, err := ib.Unsettled(op.WithTimeout(ctx, peers.FetchTimeout(ib.x)))
		if history.SkipUnreadable(err) != nil {
			continue // Loop says so
		}
		now := map[chunk.Hash]time.Time{}
		runs = slices.DeleteFunc(runs, func(r history.Info) bool {
			now[r.Hash] = cmp.Or(before[r.Hash], last)
			return maySettleSoon(r, last.Sub(now[r.Hash]), ib.slackFor(r))
		})
		before = now
		asked, roster := time.Now(), ib.roster().Digest()
		copied, err := ib.CopyRuns(ctx, runs)
		if err != nil && ctx.Err() == nil {
			ib.log.Warn("handed-over commits are on this station only", "error", err)
		}
		c := &ib.copies
		c.mu.Lock()
		c.runs, c.asked, c.roster = copied, asked, roster
		c.mu.Unlock()
	}
}

// largeRunAge covers a large run's wait for its epoch. Its upload was relayed to two stations, and its taker's link is about to be needed for its rows.
const largeRunAge = 3 * inboxAge

// maySettleSoon allows for the whole epoch in a fleet that has slack. All of a run's holders
// would otherwise relay it at once between two stages, and the next would wait for the busiest.
func maySettleSoon(run history.Info, age, slack time.Duration) bool {
	return age == 0 || run.Edits >= exchange.LargeUpload && age < largeRunAge+3*slack
}

// slackFor returns the fleet's slack, or none if a station that should have the run is ailing.
func (ib *Inbox) slackFor(run history.Info) time.Duration {
	if ailing := ib.x.Health.Ailing; ailing(ib.takerOf([]history.Info{run})) || slices.ContainsFunc(ib.roster().Custodians(run.Key()), ailing) {
		return 0
	}
	return ib.x.Slack()
}

// CopyRuns relays runs to those of their custodians that lack them, and returns
// once each is on a second station. It reports which were on all their custodians already.
func (ib *Inbox) CopyRuns(ctx context.Context, runs []history.Info) (copied map[string]bool, failure error) {
	ctx, cancel := context.WithTimeout(op.WithTimeout(ctx, peers.FetchTimeout(ib.x)), StuckTimeout)
	defer cancel()
	askCtx, stopAsking := context.WithTimeout(ctx, peers.PingTimeout)
	defer stopAsking()
	holders, lackers := ib.custody.FindCopies(askCtx, runs, func(run history.Info) []member.ID { return ib.copyHolders(run.Key(), nil, member.MinCopies) })
	copied = map[string]bool{}
	rep := ib.newReplication(relayMethod(true), func() {})
	var alone []history.Info
	var groups [][]member.ID
	for i, run := range runs {
		copied[run.Hash.String()] = !slices.ContainsFunc(ib.roster().Custodians(run.Key()), func(id member.ID) bool {
			return id != ib.self && !slices.Contains(holders[i], id)
		})
		var err error
		for _, id := range lackers[i] {
			err = errors.Join(err, ib.relayRun(ctx, rep.to(id), run))
		}
		if len(holders[i]) == 0 {
			if failure = errors.Join(failure, err); err == nil {
				alone, groups = append(alone, run), append(groups, lackers[i])
			}
		}
	}
	return copied, errors.Join(failure, ib.secureRuns(ctx, rep, alone, groups))
}

// relayRun gives a stream all of a run that has been checked.
func (ib *Inbox) relayRun(ctx context.Context, c *replicaStream, run history.Info) error {
	err := ib.db.Commits.EachRunChunk(ctx, run, func(piece chunk.Chunk) error {
		c.post(relayed{Chunk: piece.Data}, len(piece.Data))
		return nil
	})
	if err == nil {
		ib.postRun(c, relayed{Run: &run, Taker: ib.takerOf([]history.Info{run})})
	}
	return err
}

// secureRuns returns once each run is on a second station. rep has carried run i to groups[i].
func (ib *Inbox) secureRuns(ctx context.Context, rep *replication, runs []history.Info, groups [][]member.ID) error {
	return rep.secure(ctx, groups, func(i int) []byte { return runs[i].Key() }, func(c *replicaStream, i int) error { return ib.relayRun(ctx, c, runs[i]) })
}
