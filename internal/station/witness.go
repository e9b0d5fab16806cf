package station

import (
	"context"
	"maps"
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
// That needs witnesses that forget nothing, and a folder can't tell that it was
// restored or wiped. So a witness votes only once it has caught up (catchup.go),
// after every start and whenever the witnesses change.

var voteMethod = link.Method{Name: "vote", MaxBytes: 256 << 20}

// votePatience is how long a vote waits for its witness to catch up.
const votePatience = 2 * time.Second

// lives numbers the lives of witnesses. A life is a time in which a station has
// forgotten nothing, and a later one has a greater number. Those who help a
// witness to catch up remember its life, and so expose an earlier one: a ballot
// that it cast just before it lost its disk, or a folder that it has moved on from.
type lives map[member.ID]int64

// A standing is what a station knows of itself as a witness.
type standing struct {
	// Served is the witnesses as they were when it last caught up as one of them. It holds
	// all that was fresh before then or that it voted for since. Nil if it may have forgotten.
	Served []member.ID
	Lives  lives // its own too
}

type witness struct {
	changed bell
	memo    memo

	mu sync.Mutex
	standing
	current []member.ID // the witnesses for whom it has caught up since it started
	since   time.Time   // when it began to catch up
	awaited []member.ID // whom it last failed to hear from
}

type voteRequest struct {
	Root      history.Root
	Pedigree  history.Pedigree
	Frames    []chunk.Frame // what the coordinator wrote for it; the rest is fetched
	Witnesses []member.ID
	Lives     lives
}

type vote struct {
	Counts bool           // it is a witness, caught up, and agrees on who the others are
	Stuck  bool           // it has long failed to catch up, so another vote would be no use
	Beyond []history.Root // its heads that the root does not contain
	Lives  lives
}

func majority(n int) int { return n/2 + 1 }

func (s *Station) isWitness() bool { return slices.Contains(s.roster().Witnesses(), s.self) }

func (s *Station) caughtUp() bool {
	w := &s.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.current != nil && !slices.Equal(w.current, s.roster().Witnesses()) {
		w.current, w.since = nil, time.Now()
	}
	return w.current != nil
}

// awaitCaughtUp waits at most d, and reports whether the station has caught up.
func (s *Station) awaitCaughtUp(ctx context.Context, d time.Duration) bool {
	changed := s.witness.changed.listen()
	return s.caughtUp() || await(ctx, d, changed, nil) && s.caughtUp()
}

// stuck reports whether this station has been catching up for longer than calls wait for it.
func (s *Station) stuck() bool {
	caughtUp := s.caughtUp()
	s.witness.mu.Lock()
	defer s.witness.mu.Unlock()
	return !caughtUp && time.Since(s.witness.since) > freshPatience
}

// beginLife gives up all claim to remember, in a life later than after. The
// clock only saves a round trip: a life that is too early is corrected by meet.
func (w *witness) beginLife(self member.ID, after int64) {
	w.Lives[self] = max(time.Now().UnixNano(), after+1)
	w.Served, w.current, w.since = nil, nil, time.Now()
	w.memo.erase()
	w.changed.ring()
}

// meet takes in the lives that another station knows of, and returns this one's standing.
func (s *Station) meet(known lives) standing {
	w := &s.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	witnesses, news := s.roster().Witnesses(), false
	if known[s.self] > w.Lives[s.self] {
		w.beginLife(s.self, known[s.self])
	}
	for _, id := range witnesses {
		if known[id] > w.Lives[id] {
			w.Lives[id], news = known[id], true
		}
	}
	if news {
		w.memo.write(w.standing, s.heads.list())
	}
	return standing{w.Served, maps.Clone(w.Lives)}
}

func (s *Station) serveVote(ctx context.Context, from member.Member, req voteRequest) (vote, error) {
	if err := s.takeRoot(ctx, from.ID, req); err != nil {
		return vote{}, err
	}
	var v vote
	if slices.Contains(req.Witnesses, s.self) {
		s.meet(req.Lives)
		s.awaitCaughtUp(ctx, votePatience)
		v = s.castVote(req.Witnesses)
	}
	for _, head := range s.heads.list() {
		if contained, err := s.supersedes(ctx, req.Root, head); err != nil {
			return vote{}, err
		} else if !contained {
			v.Beyond = append(v.Beyond, head)
		}
	}
	return v, nil
}

// castVote comes after the root is saved. So whoever caught up from this station
// either got the root, or was known to it by now: its life, and its witnesses.
func (s *Station) castVote(witnesses []member.ID) vote {
	v, w := vote{Stuck: s.stuck()}, &s.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	v.Counts = slices.Equal(witnesses, w.current) && slices.Equal(witnesses, s.roster().Witnesses())
	v.Lives = maps.Clone(w.Lives)
	w.memo.write(w.standing, s.heads.list())
	return v
}
