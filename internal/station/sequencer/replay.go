package sequencer

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A replay needs nothing that a sequencer remembers: only a root, an older one, and the commits between them.
// But it must derive all their rows again. So it waits for any epoch that is still in
// flight to make its own lost segments, and then usually finds that nothing is left to do.
//
// Replays run side by side, and one that starts from another's segments waits for them like any epoch.
// Only large ones run one at a time, in the order in which they were asked for.
//
// Stations that ask for one root share one replay, from the base that one of them named. That station knows only that its own
// share of the base is whole. So a failure is no answer to those that named other bases, and theirs are tried in turn.

// replayDelay leaves time for an epoch in flight to notice the loss of a builder, or for a station with a better base to ask.
const replayDelay = 2 * time.Second

// longestHeldBack is how long a replay waits for epochs that get nowhere. It is less than they wait for an old segment,
// which may be one that only the replay can make.
const longestHeldBack = 8 * time.Second

type replay struct {
	epoch.Replay
	askers []asker    // oldest first
	asked  epoch.Time // first
	due    epoch.Time
	large  bool    // as its last plan showed
	flight *flight // nil until it starts
	again  bool    // another base has failed, so this one is not exchanged for a better

	// Of its flight.
	began, moved epoch.Time
	wanted       bool
	repeats      map[*remaking]time.Duration // see vainBefore
}

type asker struct {
	id   member.ID
	base history.Root
}

// askReplay takes a station's request, in place of its last.
func (s *Sequencer) askReplay(from member.ID, asked epoch.Replay) {
	for _, r := range s.replays {
		r.askers = slices.DeleteFunc(r.askers, func(a asker) bool { return a.id == from })
	}
	i := slices.IndexFunc(s.replays, func(r *replay) bool { return r.Root == asked.Root })
	if i < 0 {
		i, s.replays = len(s.replays), append(s.replays, &replay{Replay: asked, asked: s.now})
		if fromScratch(s.replays[i]) || slices.ContainsFunc(s.uncopied, func(f *flight) bool { return f.adopted == nil && f.published.root == asked.Root.Hash }) {
			s.replays[i].due = s.now + replayDelay
		}
	}
	if r := s.replays[i]; r.flight == nil && fromScratch(r) && !r.again {
		r.Base = asked.Base
	}
	s.replays[i].askers = append(s.replays[i].askers, asker{from, asked.Base})
}

func fromScratch(r *replay) bool { return r.Base.Log.IsZero() }

// yields reports whether a replay is from scratch and should wait for another. Its asker may have lost its disk, and the others
// know of a shorter way. But it doesn't wait for later ones, which may keep failing for want of its own segments.
func (s *Sequencer) yields(r *replay) bool {
	return fromScratch(r) && slices.ContainsFunc(s.replays, func(other *replay) bool { return !fromScratch(other) && other.asked <= r.asked+replayDelay })
}

// holdsBack reports whether some published epoch, or another large replay, may yet save a replay its work.
// A small replay doesn't wait for the epochs that have been revived, as they may start from its segments.
// No wait is long unless the epoch moves: it may stay until the askers have their copies. Nor does a small replay wait
// long for a large epoch, or for one that has lacked old segments.
func (s *Sequencer) holdsBack(r *replay) bool {
	limit := longestHeldBack + member.Slack(s.Size())
	mayHelp := func(f *flight) bool {
		if r.large || f.adopted == nil && !f.large && !f.hasLacked {
			return s.now-max(r.asked, f.moved) < limit
		}
		return f.adopted == nil && s.now-r.asked < limit
	}
	return slices.ContainsFunc(s.repairing, mayHelp) || r.large && !s.hasTurn(r)
}

// hasTurn reports whether no large replay is running, or is waiting ahead of this one. Without that order, those that
// fail for want of a waiting one's segments would be asked for again, and could take its turn for ever.
func (s *Sequencer) hasTurn(r *replay) bool {
	earlier := s.replays[:slices.Index(s.replays, r)]
	return !slices.ContainsFunc(s.replaying(), func(f *flight) bool { return f.large }) &&
		!slices.ContainsFunc(earlier, func(other *replay) bool { return other.large && !s.yields(other) })
}

func (s *Sequencer) isRemembered(seg prolly.Subtree) bool {
	_, ok := s.Builder(seg.Hash)
	return ok
}

func (s *Sequencer) replaying() (flights []*flight) {
	for _, r := range s.replays {
		if r.flight != nil {
			flights = append(flights, r.flight)
		}
	}
	return flights
}

// replay starts the replays that are due, and answers those that have ended.
func (s *Sequencer) replay() {
	for _, r := range slices.Clone(s.replays) {
		switch f := r.flight; {
		case len(r.askers) == 0 || f != nil && f.assembler != nil && f.assembler.Replayed():
			if len(r.askers) > 0 {
				s.noteReplayed(r)
			}
			if s.endReplay(r, ""); r.large && len(r.askers) > 0 {
				s.remadeRoot = r.Root.Hash
			}
		case f != nil && f.failed() != nil:
			s.out.Do(epoch.Warn{Text: "a replay failed", Why: f.failed().Why})
			s.inquire(f)
			s.noteInVain(r)
			s.failReplay(r, f.failed().Why)
		case f != nil || s.now < r.due:
		case s.holdsBack(r):
			r.due = s.now + epoch.TickInterval
		case s.yields(r):
			r.due = s.now + replayDelay
		default:
			s.flights++
			r.flight, r.began, r.moved, r.wanted = &flight{number: s.flights, base: r.Base, replays: true}, s.now, s.now, false
			s.out.Do(epoch.Plan{Flight: s.flights, Base: r.Base, Thorough: true, Replay: &r.Root, Checkpoints: s.checkpoints(), Hidden: s.hidden()})
		}
	}
}

// checkpoints lists each root that some station has as its own, or that a large epoch or replay has made whole again.
func (s *Sequencer) checkpoints() (roots []chunk.Hash) {
	for _, st := range s.listed() {
		if st.attached && len(st.holds) > 0 && !slices.Contains(roots, st.holds[0]) {
			roots = append(roots, st.holds[0])
		}
	}
	if !s.remadeRoot.IsZero() && !slices.Contains(roots, s.remadeRoot) {
		roots = append(roots, s.remadeRoot)
	}
	return roots
}

func (s *Sequencer) plannedReplay(f *flight, e epoch.Planned) {
	r := s.replays[slices.IndexFunc(s.replays, func(r *replay) bool { return r.flight == f })]
	wasLarge := r.large
	r.large = epoch.Offer{Runs: e.Unsorted}.Edits() > smallEdits
	switch {
	case e.Err != "":
		f.failure = &epoch.Failure{Why: e.Err}
	case len(e.Lost) == 0 && !e.TopLost:
		s.noteInVain(r)
		s.endReplay(r, "")
	case r.large && s.revive(), s.holdsBack(r): // the loss was noticed meanwhile
		r.flight = nil
		s.end(f)
	case r.large && !wasLarge && slices.ContainsFunc(e.Lost, s.isRemembered): // it is about to be
		r.flight, r.due = nil, s.now+replayDelay
		s.end(f)
	default:
		if len(s.repairing) > 0 && s.now-r.asked >= longestHeldBack {
			s.out.Do(epoch.Overdue{Text: "a replay waits no longer", Awaited: "the lost segments of published epoch " + s.repairing[0].name.String()})
		}
		f.name, f.large = epoch.NameOfReplay(r.Replay, f.number, s.now), r.large
		next := assembler.Epoch{Flight: f.number, Name: f.name, Large: f.large, Patient: true, Remake: e.Lost,
			Commits: epoch.Commits{Plan: e.Plan, PackedPlan: e.PackedPlan, Base: *cmp.Or(e.From, &r.Base), Forked: e.Forked}, Log: e.Log, Unsorted: e.Unsorted}
		if e.TopLost {
			next.RemakeRoot = &r.Root
		}
		f.assembler = assembler.New(s.now, next, &s.fleet, s.out)
		s.notePlanned(r)
	}
}

// failReplay answers the stations that named a replay's base. The others go to the back of the queue, with the base of the first.
func (s *Sequencer) failReplay(r *replay, why string) {
	others := slices.DeleteFunc(slices.Clone(r.askers), func(a asker) bool { return a.base == r.Base })
	r.askers = slices.DeleteFunc(r.askers, func(a asker) bool { return a.base != r.Base })
	if s.endReplay(r, why); len(others) > 0 {
		s.replays = append(s.replays, &replay{Replay: epoch.Replay{Base: others[0].base, Root: r.Root}, askers: others, asked: s.now, again: true})
	}
}

func (s *Sequencer) endReplay(r *replay, err string) {
	for _, l := range []*lane{&s.small, &s.large} {
		if l.awaits == r {
			l.awaits = nil
		}
	}
	for _, a := range r.askers {
		s.send(a.id, epoch.Down{Replayed: &epoch.Replayed{Root: r.Root.Hash, Err: err}})
	}
	if s.replays = slices.DeleteFunc(s.replays, func(other *replay) bool { return other == r }); r.flight != nil {
		s.end(r.flight)
	}
}
