package station

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/link"
	"tidewater/internal/member"
)

// A station catches up by taking in the heads of others. It has covered a set of
// witnesses once it has heard from so many that forgot nothing that one of them
// was in any majority; or else from all of them, since a root that none of them
// has is beyond saving. Hearing from fewer proves nothing, however long it waits.
//
// A witness that may have forgotten must cover the present witnesses, to get back
// what it voted for. Every witness must also get what was fresh under earlier
// ones: from a witness that has done so, or by covering those earlier witnesses.
// Only answers from stations that agree on the present witnesses count, as those
// have stopped voting under earlier ones. journal/freshness.md has the cases.

var recallMethod = link.Method{Name: "recall", MaxBytes: 1 << 20}

const (
	catchUpInterval = 250 * time.Millisecond
	// catchUpLinger is how long the rest may take to answer, once enough have.
	catchUpLinger = time.Second
)

// A recollection is a station's answer to one that is catching up.
type recollection struct {
	Witnesses []member.ID
	Standing  standing
	Ping      ping // for its heads and roster
}

func (s *Station) serveRecall(_ context.Context, _ member.Member, known lives) (recollection, error) {
	witnesses, standing := s.roster().Witnesses(), s.meet(known)
	// The heads are read last, so that they are no older than what is claimed for them.
	return recollection{witnesses, standing, s.ownPing()}, nil
}

func (s *Station) witnessLoop(ctx context.Context) {
	for {
		rosterChanged, changed, pause := s.x.Book.Changed(), s.witness.changed.listen(), time.Minute
		if !s.caughtUp() && !s.catchUpOnce(ctx) {
			pause = catchUpInterval
		}
		if !await(ctx, pause, rosterChanged, changed) {
			return
		}
	}
}

// A hearing is one attempt to catch up.
type hearing struct {
	self    member.ID
	roster  *member.Roster
	before  lives                  // as they were known when it began
	answers map[member.ID]standing // of those whose heads were taken in, and this station's own
}

// catchUpOnce reports whether one hearing sufficed.
func (s *Station) catchUpOnce(ctx context.Context) bool {
	own := s.meet(nil)
	h := &hearing{self: s.self, roster: s.roster(), before: own.Lives, answers: map[member.ID]standing{s.self: own}}
	s.hearFrom(ctx, h, s.toAsk(h))
	awaited, enough := h.awaited(true)

	w, witnesses := &s.witness, h.roster.Witnesses()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.awaited = awaited; !enough || w.Lives[s.self] != h.before[s.self] || !slices.Equal(witnesses, s.roster().Witnesses()) {
		return false
	}
	if w.current, w.Served = witnesses, witnesses; slices.Contains(witnesses, s.self) {
		w.memo.write(w.standing, s.heads.list())
	} else {
		w.Served = nil
		w.memo.erase()
	}
	w.changed.ring()
	return true
}

// toAsk lists the witnesses, past and present, and others that may know more: in a small fleet, everyone.
func (s *Station) toAsk(h *hearing) []member.ID {
	ids := s.others()
	if len(ids) > smallFleet {
		ids = s.standIns(s.self[:])[:member.Copies]
	}
	s.witness.mu.Lock()
	ids = slices.Concat(ids, h.roster.Witnesses(), s.witness.Served, s.witness.awaited)
	s.witness.mu.Unlock()
	slices.SortFunc(ids, member.ID.Compare)
	return slices.DeleteFunc(slices.Compact(ids), func(id member.ID) bool { return id == s.self })
}

// hearFrom waits for all the answers, unless those that it has leave no doubt.
func (s *Station) hearFrom(ctx context.Context, h *hearing, ids []member.ID) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var wg sync.WaitGroup
	var mu sync.Mutex
	for _, id := range ids {
		wg.Go(func() {
			answer, err := s.recall(ctx, id, h.before)
			if err != nil || !slices.Equal(answer.Witnesses, h.roster.Witnesses()) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			h.answers[id] = answer.Standing
			if _, enough := h.awaited(false); enough {
				time.AfterFunc(catchUpLinger, cancel)
			}
		})
	}
	wg.Wait()
}

// recall takes in what one station knows.
func (s *Station) recall(ctx context.Context, id member.ID, known lives) (recollection, error) {
	answer, err := probe[lives, recollection](ctx, s, id, recallMethod, known)
	if err == nil {
		err = s.matchRoster(ctx, id, answer.Ping.Roster)
	}
	if err != nil {
		return answer, err
	}
	s.meet(answer.Standing.Lives)
	s.takePedigrees(answer.Ping)
	return answer, s.hear(ctx, answer.Ping.Heads, id)
}

// awaited reports whether the answers are enough, and if not, who has yet to
// answer. With final, nobody else will, and hearing from all of a set covers it.
func (h *hearing) awaited(final bool) (ids []member.ID, enough bool) {
	witnesses, own := h.roster.Witnesses(), h.answers[h.self]
	earlier, led := h.earlier()
	if !slices.Contains(witnesses, h.self) {
		// It has no vote. If it had one, it goes on telling of that until a witness has caught up.
		ids = h.silent(witnesses)
		return ids, led || own.Served == nil && len(witnesses)-len(ids) >= majority(len(witnesses))
	}
	var sets [][]member.ID
	if own.Served == nil {
		sets = append(sets, witnesses)
	}
	if !led {
		sets = append(sets, earlier...)
	}
	enough = true
	for _, set := range sets {
		silent := h.silent(set)
		if h.remembering(set) <= len(set)-majority(len(set)) && !(final && len(silent) == 0 && h.steady(set)) {
			ids, enough = append(ids, silent...), false
		}
	}
	slices.SortFunc(ids, member.ID.Compare)
	return slices.Compact(ids), enough
}

// earlier returns the earlier witnesses that the answers tell of, and whether any comes from one who has caught up with the present ones.
func (h *hearing) earlier() (sets [][]member.ID, led bool) {
	for id, answer := range h.answers {
		if slices.Equal(answer.Served, h.roster.Witnesses()) {
			led = led || h.remembers(id)
		} else if answer.Served != nil {
			sets = append(sets, answer.Served)
		}
	}
	return sets, led
}

// remembers reports whether a station says that it has forgotten nothing, and nobody knows better.
func (h *hearing) remembers(id member.ID) bool {
	claim := h.answers[id]
	return claim.Served != nil && !slices.ContainsFunc(slices.Collect(maps.Values(h.answers)), func(other standing) bool {
		return other.Lives[id] > claim.Lives[id]
	})
}

func (h *hearing) remembering(set []member.ID) int {
	return len(slices.DeleteFunc(slices.Clone(set), func(id member.ID) bool { return !h.remembers(id) }))
}

// silent lists those of a set that have not answered. To retire a station is to say that it needn't.
func (h *hearing) silent(set []member.ID) []member.ID {
	return slices.DeleteFunc(slices.Clone(set), func(id member.ID) bool {
		_, heard := h.answers[id]
		e, listed := h.roster.Station(id)
		return heard || !listed || e.Retired
	})
}

// steady reports whether no witness in a set began a life during the hearing. One that
// did may have passed the last copy of a root to another that had already answered.
func (h *hearing) steady(set []member.ID) bool {
	witnesses := h.roster.Witnesses()
	return !slices.ContainsFunc(set, func(id member.ID) bool {
		return slices.Contains(witnesses, id) && h.answers[id].Lives[id] != h.before[id]
	})
}
