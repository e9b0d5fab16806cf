package station

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/station/peers"
)

// Custodians fetch the runs that the head's log names. A run that is handed over
// but not settled is in no log, so a custodian that missed it, or lost it with its
// disk, can't know. The stations that list it in their inboxes therefore see to its
// copies, and none of them says that all has its copies until it has.

// copiesLife is how long the custodians' word counts. In a large fleet, not every restart is heard of.
const copiesLife = 3 * inboxAge

// inboxCopies is which of the inbox's runs all their custodians have said that they hold.
type inboxCopies struct {
	mu      sync.Mutex
	runs    map[string]bool // by hash
	asked   time.Time
	roster  chunk.Hash
	doubted time.Time // when another station was last found to have restarted, perhaps on an old disk
}

func (c *inboxCopies) doubt() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.doubted = time.Now()
}

var errShortOfCopies = errors.New("a run is short of copies")

// inboxIsCopied reports whether every run in the inbox is known to be on all its custodians.
func (s *Station) inboxIsCopied() bool {
	c := &s.inbox.copies
	c.mu.Lock()
	copied := c.runs
	if c.roster != s.roster().Digest() || !c.asked.After(c.doubted) || time.Since(c.asked) > copiesLife {
		copied = nil
	}
	c.mu.Unlock()
	return s.store.ScanMeta(inboxPrefix, func(key string, _ []byte) error {
		if !copied[strings.TrimPrefix(key, inboxPrefix)] {
			return errShortOfCopies
		}
		return nil
	}) == nil
}

// copyLoop sees to the runs that stay in the inbox. During epochs it seldom
// does: most are then about to settle, and their third copies may be on the way.
func (s *Station) copyLoop(ctx context.Context) {
	var before map[chunk.Hash]bool
	for last := time.Now(); op.Sleep(ctx, inboxAge) == nil; {
		if (s.tasks.Busy() || s.serving("relay", "rows")) && time.Since(last) < stuckPatience {
			continue
		}
		last = time.Now()
		runs, err := s.unsettled(op.WithTimeout(ctx, peers.LearnTimeout))
		if err != nil {
			continue // inboxLoop says so
		}
		now := map[chunk.Hash]bool{}
		runs = slices.DeleteFunc(runs, func(r history.Info) bool { now[r.Hash] = true; return !before[r.Hash] })
		before = now
		asked, roster := time.Now(), s.roster().Digest()
		copied, err := s.copyRuns(ctx, runs)
		if err != nil && ctx.Err() == nil {
			s.log.Warn("handed-over commits are on this station only", "error", err)
		}
		c := &s.inbox.copies
		c.mu.Lock()
		c.runs, c.asked, c.roster = copied, asked, roster
		c.mu.Unlock()
	}
}

// copyRuns relays runs to those of their custodians that lack them, and returns
// once each is on a second station. It reports which were on all their custodians already.
func (s *Station) copyRuns(ctx context.Context, runs []history.Info) (copied map[string]bool, failure error) {
	ctx, cancel := context.WithTimeout(op.WithTimeout(ctx, peers.LearnTimeout), stuckPatience)
	defer cancel()
	askCtx, stopAsking := context.WithTimeout(ctx, pingTimeout)
	defer stopAsking()
	holders, lackers := s.custody.FindCopies(askCtx, runs, func(run history.Info) []member.ID { return s.copyHolders(run.Key(), nil, member.Copies) })
	copied = map[string]bool{}
	cs := s.newCouriers(relayMethod(true))
	var alone []history.Info
	var groups [][]member.ID
	for i, run := range runs {
		copied[run.Hash.String()] = !slices.ContainsFunc(s.roster().Custodians(run.Key()), func(id member.ID) bool {
			return id != s.self && !slices.Contains(holders[i], id)
		})
		var err error
		for _, id := range lackers[i] {
			err = errors.Join(err, s.relayRun(ctx, cs.to(id), run))
		}
		if len(holders[i]) == 0 {
			if failure = errors.Join(failure, err); err == nil {
				alone, groups = append(alone, run), append(groups, lackers[i])
			}
		}
	}
	return copied, errors.Join(failure, s.secureRuns(ctx, cs, alone, groups))
}

// relayRun gives a courier all of a run that has been checked.
func (s *Station) relayRun(ctx context.Context, c *courier, run history.Info) error {
	err := s.db.EachRunChunk(ctx, run, func(piece chunk.Chunk) error {
		c.post(relayed{Chunk: piece.Data}, len(piece.Data))
		return nil
	})
	if err == nil {
		c.post(relayed{Run: &run}, len(run.Marks))
	}
	return err
}

// secureRuns returns once each run is on a second station. cs has carried run i to groups[i].
func (s *Station) secureRuns(ctx context.Context, cs *couriers, runs []history.Info, groups [][]member.ID) error {
	return cs.secure(ctx, groups, func(i int) []byte { return runs[i].Key() }, func(c *courier, i int) error { return s.relayRun(ctx, c, runs[i]) })
}
