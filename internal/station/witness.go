package station

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
)

// A root is fresh if a majority of the witnesses have it on disk and know of no
// commit that it lacks. Any two majorities share a witness, so a fresh root
// holds every root that was fresh before its vote began.
//
// That needs witnesses that forget nothing, and a station can't tell that its
// disk was restored or wiped. So after every start, and on becoming a witness,
// it first hears from enough of the others that one of them was in any majority
// that it was in itself.

var voteMethod = link.Method{Name: "vote", MaxBytes: 256 << 20}

const (
	// catchUpGrace is how long a witness insists that those whom it hears from
	// have caught up themselves. After a restart of all, none has.
	catchUpGrace = 4 * time.Second
	// votePatience is how long a vote waits for its witness to catch up.
	votePatience = 2 * time.Second
)

type witness struct {
	changed bell

	mu       sync.Mutex
	since    time.Time // when it began to catch up
	caughtUp bool
	serving  bool // it was a witness when it caught up
}

type voteRequest struct {
	Root      history.Root
	Pedigree  history.Pedigree
	Frames    []chunk.Frame // what the coordinator wrote for it; the rest is fetched
	Witnesses []member.ID
}

type vote struct {
	Counts bool           // it is a witness, caught up, and agrees on who the others are
	Beyond []history.Root // its heads that the root does not contain
}

func majority(n int) int { return n/2 + 1 }

func (s *Station) isWitness() bool { return slices.Contains(s.roster().Witnesses(), s.self) }

func (s *Station) caughtUp() bool {
	isWitness := s.isWitness()
	w := &s.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.caughtUp && isWitness && !w.serving {
		w.caughtUp, w.since = false, time.Time{}
	}
	w.serving = w.serving && isWitness
	return w.caughtUp
}

// awaitCaughtUp waits at most d, and reports whether the station has caught up.
func (s *Station) awaitCaughtUp(ctx context.Context, d time.Duration) bool {
	changed := s.witness.changed.listen()
	return s.caughtUp() || await(ctx, d, changed, nil) && s.caughtUp()
}

func (s *Station) witnessLoop(ctx context.Context) {
	for {
		rosterChanged, pause := s.x.Book.Changed(), time.Minute
		if !s.caughtUp() && !s.catchUpOnce(ctx) {
			pause = 250 * time.Millisecond
		}
		if !await(ctx, pause, rosterChanged, nil) {
			return
		}
	}
}

// catchUpOnce hears from the witnesses, and in a small fleet from everyone. It reports whether that sufficed.
func (s *Station) catchUpOnce(ctx context.Context) bool {
	w := &s.witness
	w.mu.Lock()
	if w.since.IsZero() {
		w.since = time.Now()
	}
	lenient := time.Since(w.since) > catchUpGrace
	w.mu.Unlock()

	witnesses := s.roster().Witnesses()
	isWitness := slices.Contains(witnesses, s.self)
	others := slices.DeleteFunc(slices.Clone(witnesses), func(id member.ID) bool { return id == s.self })
	needed := min(len(others), len(witnesses)-majority(len(witnesses))+1)
	asked := s.others()
	if len(asked) > smallFleet {
		asked = append(slices.Clone(others), s.standIns(s.self[:])[:member.Copies]...)
	}
	heard, sure := s.hearFrom(ctx, asked, others, needed)
	if !slices.Equal(witnesses, s.roster().Witnesses()) || sure < needed && heard < len(others) && !(lenient && heard >= needed) {
		return false
	}
	w.mu.Lock()
	w.caughtUp, w.serving = true, isWitness
	w.mu.Unlock()
	w.changed.ring()
	return true
}

// hearFrom takes in the heads of the stations asked. It counts the witnesses
// among them that it heard, and those that had caught up themselves. Once
// enough have, it waits only a little for the rest.
func (s *Station) hearFrom(ctx context.Context, asked, witnesses []member.ID, enough int) (heard, sure int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var wg sync.WaitGroup
	var mu sync.Mutex
	for _, id := range slices.Compact(slices.SortedFunc(slices.Values(asked), member.ID.Compare)) {
		wg.Go(func() {
			answer, err := s.ping(ctx, id)
			if err != nil || s.hear(ctx, answer.Heads, id) != nil || !slices.Contains(witnesses, id) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if heard++; answer.CaughtUp {
				if sure++; sure == enough {
					time.AfterFunc(time.Second, cancel)
				}
			}
		})
	}
	wg.Wait()
	return heard, sure
}

func (s *Station) serveVote(ctx context.Context, from member.Member, req voteRequest) (vote, error) {
	if err := s.takeRoot(ctx, from.ID, req); err != nil {
		return vote{}, err
	}
	var v vote
	v.Counts = slices.Contains(req.Witnesses, s.self) && s.awaitCaughtUp(ctx, votePatience) && slices.Equal(req.Witnesses, s.roster().Witnesses())
	for _, head := range s.heads.list() {
		if contained, err := s.supersedes(ctx, req.Root, head); err != nil {
			return vote{}, err
		} else if !contained {
			v.Beyond = append(v.Beyond, head)
		}
	}
	return v, nil
}
