package station

import (
	"context"
	"fmt"
	"sync"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/prolly"
	"tidewater/internal/station/quorum"
)

// Status is how a station is doing.
type Status struct {
	Sequencer member.ID
	Segments  int64 // of the head, in its custody
	Unsettled int64 // runs in its inbox
	Whole     bool  // it holds its share of all that is retained
	Lacking   bool  // it has tried to fetch its share, and failed
	AllWhole  bool  // so does every other station, all are up, and what is not settled is on all its custodians
	Waiting   []string
}

// Status reports how this station is doing. What it can't find out is a line of Waiting.
func (s *Station) Status(ctx context.Context) Status {
	st := Status{Segments: s.countShare(ctx), Sequencer: s.Sequencer()}
	runs, err := s.unsettled(ctx)
	st.Unsettled, st.Whole = int64(len(runs)), s.whole()
	wait := func(format string, args ...any) { st.Waiting = append(st.Waiting, fmt.Sprintf(format, args...)) }
	if err != nil {
		wait("the inbox can't be read: %v", err)
	}

	s.custody.mu.Lock()
	if st.Lacking = s.custody.problem != nil; st.Lacking {
		wait("this station lacks part of its share: %v", s.custody.problem)
	} else if !st.Whole {
		wait("this station is checking its share")
	}
	s.custody.mu.Unlock()
	if s.retired() {
		wait("this station has retired; retire tells when it may be switched off")
	}
	caughtUp := s.caughtUp()
	if !caughtUp {
		wait("%s", s.whyNotCaughtUp())
	}
	if !s.isMajority(func(id member.ID) bool { return !s.x.Health.Down(id) }) {
		wait("most witnesses are down, so no sync is fresh and nothing is collected")
	}
	if heads := len(s.heads.list()); heads > 1 {
		wait("%d roots that were settled apart are waiting to be merged", heads)
	}
	if len(runs) > 0 && !s.inboxIsCopied() {
		wait("commits that were handed over are not settled yet, and not known to be on all their custodians")
	}
	// The sequencer of a large fleet speaks for all the others, but only of its own head and roster.
	asked, vouched := s.others(), true
	if s.inLargeFleet() && st.Sequencer != s.self {
		if asked, vouched = []member.ID{st.Sequencer}, s.pulse.lastFrom(st.Sequencer).AllWhole; st.Whole && !vouched {
			wait("other stations are down, catching up or fetching their shares; status on %s lists them", st.Sequencer)
		}
	}
	st.AllWhole = st.Whole && caughtUp && vouched && s.restIsCopied()
	for _, id := range asked {
		if why := s.whyIncomplete(id); why != "" {
			wait("station %s %s", id, why)
			st.AllWhole = false
		}
	}
	s.inbox.mu.Lock()
	defer s.inbox.mu.Unlock()
	for w, why := range s.inbox.waiting {
		if why != "" {
			wait("commits of writer %s: %s", w, why)
		}
	}
	return st
}

// restIsCopied reports whether this station knows of no commit beyond its head that may be short of copies.
// Custody goes by the head, so it doesn't see to the runs of the other heads, nor to those in the inbox.
func (s *Station) restIsCopied() bool { return len(s.heads.list()) == 1 && s.inboxIsCopied() }

// counted is how many segments in this station's custody each node of a top tree lists, under one
// roster. Status and metrics are polled, and with it a new head costs them only the nodes that changed.
type counted struct {
	mu     sync.Mutex
	roster chunk.Hash
	under  map[chunk.Hash]int64
}

func (s *Station) countShare(ctx context.Context) (segments int64) {
	c, roster := &s.custody.counted, s.roster().Digest()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.roster != roster || len(c.under) > maxSeen {
		c.roster, c.under = roster, map[chunk.Hash]int64{}
	}
	segments, _ = s.countUnder(ctx, history.Tree(s.Head().Top), c.under) // custody reports a top tree that is damaged
	return segments
}

func (s *Station) countUnder(ctx context.Context, trees []prolly.Subtree, known map[chunk.Hash]int64) (segments int64, err error) {
	unknown := func(sub prolly.Subtree) bool {
		n, ok := known[sub.Hash]
		if segments += n; sub.Anchor != nil && s.inCustody(sub.Anchor) {
			segments++
		}
		return !ok && sub.Anchor == nil
	}
	err = prolly.Walk(ctx, s.store, trees, nil, unknown, func(sub prolly.Subtree, node *prolly.Node) error {
		n, err := s.countUnder(ctx, node.Children(sub), known)
		if segments += n; err != nil {
			return err
		}
		known[sub.Hash] = n
		return prolly.SkipChildren
	})
	return segments, err
}

func (s *Station) whyNotCaughtUp() string {
	awaited := readWitness(s, (*quorum.Witness).Awaited)
	if len(awaited) == 0 {
		return "this station is catching up with the witnesses"
	}
	return fmt.Sprintf("this station can't be sure that it knows the newest root until it hears from %v, and syncs that need its vote are not fresh; "+
		"start those stations, or retire any that is lost for good", awaited)
}

// whyIncomplete says if a station is down, has not caught up, or lacks part of its share of this one's head.
func (s *Station) whyIncomplete(id member.ID) string {
	switch last := s.pulse.lastFrom(id); {
	case s.x.Health.Down(id):
		return "is down"
	case !last.Whole || last.Roster != s.roster().Digest() || len(last.Heads) == 0 || last.Heads[0] != s.Head():
		return "is still fetching its share, or has commits that are not settled yet"
	case !last.CaughtUp:
		return "has not caught up, so it can't vote; its status says why"
	}
	return ""
}
