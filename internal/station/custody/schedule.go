package station

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/op"
	"tidewater/internal/station/quorum"
)

const (
	// custodyDelay leaves time for copies that are on their way anyway.
	custodyDelay    = time.Second
	fullInterval    = 24 * time.Hour
	maxCustodyRetry = 8 * time.Second
	repairPatience  = 5 * time.Second
)

// A depth is how little a look at this station's share takes on trust.
type depth int

const (
	quick    depth = iota // the roots that are owed
	full                  // every retained root, going by the marks
	thorough              // and every mark and shelved run, going by the store's index
)

// custody is what this station has still to do for its share. A look costs what
// has changed since the last, and after a failure what has failed.
type custody struct {
	nudged  bell
	repairs atomic.Int32 // under way, or waiting for their turn

	looking  op.Turn      // guards what follows
	seen     *hashSet     // nodes of top trees and logs that earlier looks dealt with
	runsOf   history.Root // its share of this root's runs is held
	failed   hashSet      // owed roots that a look has failed at
	lastFull time.Time
	missed   map[chunk.Hash]time.Time // since when each root has been incomplete

	mu      sync.Mutex
	head    history.Root
	roster  chunk.Hash
	problem error
	due     depth
	unsure  bool // something is known to have been lost since the last look began
	stock   urgency
	wanted  int                      // how often stock has been asked for
	losses  int64                    // the store's, as of the last thorough look
	owed    map[chunk.Hash]time.Time // roots to see to, and when each was settled, if just now

	counted counted
}

// owe has a later look see to a root.
func (c *custody) owe(root chunk.Hash, settled time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.owed == nil {
		c.owed = map[chunk.Hash]time.Time{}
	}
	if _, already := c.owed[root]; !already {
		c.owed[root] = settled
	}
}

// needs makes the next look at least so deep.
func (c *custody) needs(d depth) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.due, c.unsure = max(c.due, d), true
}

// isStocked reports whether a look has found the station's share complete since it started, and the last one did too.
func (c *custody) isStocked() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.problem == nil && !c.head.Hash.IsZero()
}

// unfinished reports whether the last look left work for the next.
func (c *custody) unfinished() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.owed) > 0 || c.stock > sometime || c.due > quick
}

func (s *Station) inCustody(key []byte) bool {
	return slices.Contains(s.roster().Custodians(key), s.self)
}

// whole reports whether this station holds its share of all that is retained.
func (s *Station) whole() bool {
	c, losses := &s.custody, s.store.Losses()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.problem == nil && !c.unsure && c.losses == losses && len(c.owed) == 0 && c.stock == sometime &&
		c.head == s.Head() && c.roster == s.roster().Digest()
}

// Damaged tells the station that its store has lost chunks.
func (s *Station) Damaged() {
	s.custody.needs(thorough)
	s.custody.nudged.ring()
}

// Forgot tells the station that its store has lost notes, so that it must do
// all that it does after a start: it may be on an old disk.
func (s *Station) Forgot() {
	s.stepWitness((*quorum.Witness).Forget)
	s.stock.asked.Clear()
	s.Damaged()
}

// custodyLoop fetches whatever this station should hold and doesn't: after it
// joined, was away or lost its disk, or when another station has left.
func (s *Station) custodyLoop(ctx context.Context) {
	s.Damaged() // it may have stopped between finding damage and mending it
	for failures := 0; ; {
		heads, roster, nudged := s.heads.changed.listen(), s.x.Book.Changed(), s.custody.nudged.listen()
		pause := stockInterval + rand.N(stockInterval/2) // so that stations fall out of step
		if err := s.takeCustodyUntil(ctx, roster); errors.Is(err, errRosterChanged) {
			pause = 0
		} else if err != nil && ctx.Err() == nil {
			if failures++; failures&(failures-1) == 0 && failures > 1 {
				s.log.Warn("this station lacks part of its share", "attempts", failures, "error", err)
			}
			pause, heads = min(time.Duration(failures-1)*time.Second, maxCustodyRetry), nil
		} else {
			if failures > 1 && ctx.Err() == nil {
				s.log.Info("this station holds its share again")
			}
			if failures = 0; s.custody.unfinished() {
				pause = 0
			}
		}
		select {
		case <-heads:
		case <-roster:
		case <-nudged:
		case <-time.After(pause):
		case <-ctx.Done():
		}
		if op.Sleep(ctx, custodyDelay) != nil {
			return
		}
	}
}

var errRosterChanged = errors.New("the roster has changed")

// takeCustodyUntil gives up once the roster changes. The first of many stations to
// join would otherwise go on to fetch the whole atlas, which was its share for a moment.
func (s *Station) takeCustodyUntil(ctx context.Context, rosterChanged <-chan struct{}) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-rosterChanged:
			cancel(errRosterChanged)
		case <-ctx.Done():
		}
	}()
	err := s.takeCustody(ctx, false)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// Repair makes this station hold its share, without trusting what it noted
// before. What no station in reach can supply is rebuilt at once.
func (s *Station) Repair(ctx context.Context) error {
	s.custody.repairs.Add(1)
	defer s.custody.repairs.Add(-1)
	s.Damaged()
	return s.takeCustody(ctx, true)
}

// takeCustody looks at this station's share, and again whenever it has rebuilt or given up a root.
func (s *Station) takeCustody(ctx context.Context, urgent bool) error {
	patience := op.AtMost(ctx, repairPatience)
	ctx, err := s.custody.looking.Take(ctx)
	if err != nil {
		return err
	}
	defer s.custody.looking.Unlock()
	ctx = op.WithTimeout(ctx, patience)
	for {
		l := s.beginLook(urgent)
		err := l.run(ctx)
		s.endLook(l, err)
		if err == nil || ctx.Err() != nil || l.inTheWay() {
			return err
		}
		if again, lossErr := s.makeUpFor(ctx, l.gaps, urgent); !again {
			return errors.Join(err, lossErr)
		}
	}
}
