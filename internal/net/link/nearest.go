package link

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

const (
	// A connection that has been quiet for staleAfter may have died unseen.
	staleAfter = 3 * time.Second

	// Nearest tries one station, then firstWave, adds as many every waveInterval
	// and one for each failure, and never tries more than widestRace at once. The head start
	// spreads boats evenly, unless another station is nearer by half of it. On a slow link it adds one at a time.
	headStart    = 350 * time.Millisecond
	firstWave    = 3
	waveInterval = 700 * time.Millisecond
	widestRace   = 12
	// Until slowestAnswer, it adds to the first wave only the stations that have aliases. That wave is in different sites, so
	// its silence is likelier to be a thin link, where each dial in vain costs a tenth of a small call.
	slowestAnswer = 2400 * time.Millisecond
)

// answerTime is how soon a live connection answers a ping.
func (c *conn) answerTime() time.Duration { return c.roundTrip()*5/4 + 50*time.Millisecond }

// doubt checks a boat's quiet connection while the caller goes on to use it. It
// pings, and dials too, but hangs up if the answer comes in time. Should the dial
// win, adopt replaces the connection, and its unanswered requests are sent again.
func (n *Node) doubt(c *conn) {
	if n.self.Role() == member.Station || c.addr == "" || !c.isStale() {
		return
	}
	if c.watch.probe(); c.lag() > 0 || c.mender != nil && c.watch.isBusy() {
		return // a dial would take up a slow link, or cut the other streams. If no answer comes, the watch has the tether mended
	}
	ctx, cancel := context.WithCancel(n.ctx)
	time.AfterFunc(c.answerTime(), func() {
		if !c.isStale() {
			cancel()
		}
	})
	go func() {
		defer cancel()
		n.dial(ctx, Target{c.peer.ID, c.addr}, false) // if this fails too, the watch ends c
	}()
}

// overdue reports whether c has been quiet and has not answered in time.
func (c *conn) overdue() bool {
	return c.isStale() && c.watch.waited() > c.answerTime()
}

// Nearest picks a station for a boat to talk to. It keeps to one that is
// connected, at no round trip; otherwise it takes the first to answer of a few,
// and tries more until ctx ends or all have failed. avoid may be nil.
func (n *Node) Nearest(ctx context.Context, avoid func(member.ID) bool) (member.ID, error) {
	if err := n.stopped(); err != nil {
		return member.ID{}, err
	}
	candidates := n.candidates(avoid)
	c := n.firstConnected(candidates)
	if c == nil {
		var err error
		if c, err = n.raceStations(ctx, candidates); err != nil {
			return member.ID{}, err
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.inUse = c.peer.ID
	return c.peer.ID, nil
}

// candidates lists the station last used, then the rest in this member's own
// order of the stations, which spreads boats evenly. Aliases come just after the
// first wave: they are known to work, but a whole fleet may have joined at one.
func (n *Node) candidates(avoid func(member.ID) bool) []member.ID {
	roster, self := n.rosters.Roster(), n.self.ID()
	ranked := roster.Rank(self[:])
	wave := min(firstWave, len(ranked))
	n.mu.Lock()
	all := append([]member.ID{n.inUse}, ranked[:wave]...)
	for id := range n.aliases {
		all = append(all, id)
	}
	n.mu.Unlock()
	seen := map[member.ID]bool{{}: true, self: true}
	return slices.DeleteFunc(append(all, ranked[wave:]...), func(id member.ID) bool {
		listed, current := roster.Station(id)
		skip := seen[id] || listed.Retired || !current && roster.Lists(id) || avoid != nil && avoid(id)
		seen[id] = true
		return skip
	})
}

func (n *Node) firstConnected(candidates []member.ID) *conn {
	for _, id := range candidates {
		if c := n.pooled(Target{ID: id}, false); c != nil && c.peer.Role == member.Station && !c.overdue() {
			n.doubt(c)
			return c
		}
	}
	return nil
}

func (n *Node) raceStations(ctx context.Context, candidates []member.ID) (*conn, error) {
	race, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialResult, len(candidates))
	widen := time.NewTicker(headStart)
	defer widen.Stop()
	err := op.Unreachable("there is none to try; join one, or give its address")
	unrefused := len(candidates) // for their version
	began, widened := time.Now(), time.Now()
	for width, running := 1, 0; running > 0 || len(candidates) > 0; {
		for ; running < width && len(candidates) > 0; running++ {
			go func(id member.ID) { results <- n.dialStation(race, id) }(candidates[0])
			candidates = candidates[1:]
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.conn, nil
			}
			if running--; isMismatch(r.err) {
				unrefused, err = unrefused-1, r.err
			} else if !isMismatch(err) {
				err = r.err
			}
		case <-widen.C:
			if wider := n.nextWidth(width, time.Since(began), time.Since(widened)); wider != width {
				width, widened = wider, time.Now()
			}
			widen.Reset(waveInterval)
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
	if unrefused == 0 && isMismatch(err) {
		return nil, denial{fmt.Errorf("no station has a version that this peer can work with: %v", err)}
	}
	return nil, op.Unreachable("no station is in reach: %v", err)
}

// nextWidth returns how many stations a race is to try at once, when it has lasted so long, and has had its width for steady.
func (n *Node) nextWidth(width int, lasted, steady time.Duration) int {
	n.mu.Lock()
	known := min(len(n.aliases), firstWave)
	n.mu.Unlock()
	switch lag := n.Lag(); {
	case lag > 0 && (steady < lag+time.Second || n.slowDialLives()):
		return min(width, firstWave)
	case lag > 0:
		return min(width+1, firstWave)
	case width < firstWave:
		return firstWave
	case lasted < slowestAnswer:
		return firstWave + known
	}
	return min(width+firstWave, widestRace)
}

func (n *Node) dialStation(ctx context.Context, id member.ID) dialResult {
	c, err := n.dial(ctx, Target{ID: id}, false)
	if err == nil && c.peer.Role != member.Station {
		err = op.Unreachable("peer %s is a %s", id, c.peer.Role)
	}
	return dialResult{c, err}
}
