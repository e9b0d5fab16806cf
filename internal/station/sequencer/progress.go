package sequencer

import (
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// A caller's timeout is renewed only when its lane has moved: a job of one of its epochs has, the sequencer is computing
// for one, or something that it waits for has. That may be the copies of the last roots, or the making of lost segments.
//
// Not every replay is of use to a lane. Stations that refill their disks have old roots replayed, perhaps thousands. And if
// commits are lost for good, they ask for the same replay again and again, and each try works for a while before it fails.
// So does each half of an epoch that can't be finished.

const (
	// movedInterval is how often the stations with calls hear that a lane has moved.
	movedInterval = 300 * time.Millisecond
	// A replay or an epoch that came to nothing counts against those that repeat it, until none has failed for vainMemory. Stations ask again within seconds.
	vainMemory = time.Minute
)

type progress struct {
	lanes       epoch.Lanes // that have moved since the stations were told
	toldLanesAt epoch.Time
}

// setbacks are the epochs of a lane that have failed since one last reached the tip. The next ones do that work again,
// so they count only once they have passed a mark, or when they reach the tip.
type setbacks struct {
	vain     time.Duration // the longest that one of them had moved, and at least leastVain
	mark     time.Duration // how long an epoch must have moved
	failedAt epoch.Time
	once     bool // only one has failed
}

// leastVain keeps epochs that fail at once from counting by the chance of taking twice as long.
const leastVain = 500 * time.Millisecond

// longestMove is the most work that one report stands for. An epoch that waits for seconds, and then moves once, has not got far.
const longestMove = 500 * time.Millisecond

func (b *setbacks) noteFailed(now epoch.Time, f *flight) {
	if f.cut-b.failedAt > vainMemory {
		*b = setbacks{}
	}
	b.vain, b.failedAt = max(b.vain, f.worked, leastVain), now
	if b.once = b.mark == 0; b.once {
		b.mark = f.worked + longestMove
	} else {
		b.mark = 2 * b.vain
	}
}

func (b *setbacks) doubts(f *flight) bool {
	return f.cut-b.failedAt <= vainMemory && f.worked < b.mark
}

// remaking is how some replays are getting on. Doing the same again is no progress, so one that repeats
// a replay that came to nothing counts only once it has got well past that. No other is held in doubt.
type remaking struct {
	moved epoch.Time
	by    *replay // that did
	void  bool    // it has come to nothing since

	// The longest that such replays had moved: for each station that asked for them, and for each thing that they were to make.
	vainFor map[member.ID]time.Duration
	vainOn  map[remake]time.Duration
	vainAt  epoch.Time // when the last ended
}

// A remake is the making of one segment from one base.
type remake struct{ base, segment chunk.Hash }

// vainBefore returns how long the replays moved that r is repeating. Its plan shows what it will make. Until
// then it is taken for a repeat if all its stations have asked in vain, so that none can put another's request in doubt.
func (k *remaking) vainBefore(r *replay) time.Duration {
	if r.began-k.vainAt > vainMemory || len(r.askers) == 0 {
		return 0
	} else if r.flight.assembler != nil {
		return r.repeats[k]
	}
	vain := k.vainFor[r.askers[0].id]
	for _, a := range r.askers {
		vain = min(vain, k.vainFor[a.id])
	}
	return vain
}

func (k *remaking) note(r *replay) {
	if r.moved-r.began >= 2*k.vainBefore(r) {
		k.moved, k.by, k.void = r.moved, r, false
	}
}

// remakes yields what a replay that has its plan is to make.
func (r *replay) remakes(yield func(remake) bool) {
	if a := r.flight.assembler; a != nil && a.RemakeRoot != nil {
		yield(remake{a.Base.Hash, a.RemakeRoot.Top})
	} else if a != nil {
		for _, seg := range a.Remake {
			if !yield(remake{a.Base.Hash, seg.Hash}) {
				return
			}
		}
	}
}

// notePlanned finds out whether a replay repeats any.
func (s *Sequencer) notePlanned(r *replay) {
	r.repeats = map[*remaking]time.Duration{}
	for _, k := range []*remaking{&s.anyRemaking, &s.wantedRemaking} {
		for m := range r.remakes {
			r.repeats[k] = max(r.repeats[k], k.vainOn[m])
		}
	}
}

// remakings returns those towards which a replay counts.
func (s *Sequencer) remakings(r *replay) []*remaking {
	if r.wanted = r.wanted || s.wants(r); r.wanted {
		return []*remaking{&s.anyRemaking, &s.wantedRemaking}
	}
	return []*remaking{&s.anyRemaking}
}

// wants reports whether a replay may be of use to the epochs in flight. It is if one of them, or a replay that is, starts from its root or
// lacks one of its segments. So it is if its root is too new to have been copied, as later versions of its segments are made from those.
func (s *Sequencer) wants(r *replay) bool {
	waiting := slices.Concat(s.inLanes(), s.repairing)
	for _, other := range s.replays {
		if other.wanted && other.flight != nil {
			waiting = append(waiting, other.flight)
		}
	}
	if r.Root == s.tip || s.numbers[r.Root.Hash] > 0 || slices.ContainsFunc(r.askers, func(a asker) bool { return s.isCopying(s.stations[a.id], r) }) {
		return true
	}
	return slices.ContainsFunc(waiting, func(f *flight) bool {
		return f.base == r.Root || f.assembler != nil && r.flight.assembler != nil && f.assembler.Awaits(r.flight.assembler)
	})
}

// isCopying reports whether a station that had caught up has yet to reach a replay's root, which an earlier sequencer may have published.
func (s *Sequencer) isCopying(st *station, r *replay) bool {
	if !st.copies() || len(st.holds) == 0 {
		return false
	}
	held := slices.Index(s.pastHeads, st.holds[0])
	return held >= 0 && slices.Contains(s.pastHeads[held+1:], r.Root.Hash)
}

func (s *Sequencer) notePastHeads() {
	for _, head := range s.heads {
		if !slices.Contains(s.pastHeads, head.Hash) {
			s.pastHeads = append(s.pastHeads, head.Hash)
		}
	}
	s.pastHeads = s.pastHeads[max(len(s.pastHeads)-maxPublished, 0):]
}

func (s *Sequencer) noteReplayed(r *replay) {
	for _, k := range s.remakings(r) {
		*k = remaking{moved: s.now}
	}
	if r.wanted { // a small epoch's job may be in the middle of a search that began before
		s.repairedBy, s.mends = s.now+repairedTimeout, true
	}
}

// noteInVain takes a replay that has failed, or has found nothing to do.
func (s *Sequencer) noteInVain(r *replay) {
	for _, k := range s.remakings(r) {
		if k.vainFor == nil || r.began-k.vainAt > vainMemory {
			k.vainFor, k.vainOn = map[member.ID]time.Duration{}, map[remake]time.Duration{}
		}
		for _, a := range r.askers {
			if a.base == r.Base { // the others' requests have yet to be tried
				k.vainFor[a.id] = max(k.vainFor[a.id], r.moved-r.began)
			}
		}
		for m := range r.remakes {
			k.vainOn[m] = max(k.vainOn[m], r.moved-r.began)
		}
		k.vainAt, k.void = s.now, k.void || k.by == r
	}
}

// noteMoved takes a flight that has got somewhere.
func (s *Sequencer) noteMoved(f *flight) {
	if i := slices.IndexFunc(s.replays, func(r *replay) bool { return r.flight == f }); i >= 0 {
		s.replays[i].moved = s.now
		for _, k := range s.remakings(s.replays[i]) {
			k.note(s.replays[i])
		}
		return
	}
	if f.assembler != nil && f.assembler.Remaking() {
		s.anyRemaking.moved, s.wantedRemaking.moved = s.now, s.now
	}
	f.worked += min(s.now-max(f.cut, f.moved), longestMove)
	b, small, large := &s.small.setbacks, !f.large, f.large || f.onto != nil
	if f.moved = s.now; f.large {
		b = &s.large.setbacks
	}
	switch {
	case f.published.number != 0:
	case !b.doubts(f):
		s.lanes.Small, s.lanes.Large = s.lanes.Small || small, s.lanes.Large || large
	case b.once: // a second try is mostly sound, so its callers stay for as long as it moves
		s.lanes.SmallAgain, s.lanes.LargeAgain = s.lanes.SmallAgain || small, s.lanes.LargeAgain || large
	}
}

// noteConveying takes a long message that is on its way to a station or from it. That has the rows of a small job, or of its own call.
func (s *Sequencer) noteConveying(id member.ID) {
	for _, f := range s.small.flights {
		if f.assembler != nil && f.assembler.Conveying(s.now, id) {
			s.noteMoved(f)
		} else if id == s.Partner && f.isUnsealed() {
			s.notePartnerMoved(f)
		}
	}
	s.send(id, epoch.Down{Moved: &epoch.Lanes{Small: true}})
}

// standsStill reports whether a small epoch has come to a halt, and still waits for a silent station. As stations are
// found to be down one by one, each one's share is built elsewhere in a moment, which brings the epoch no nearer to its end.
func (s *Sequencer) standsStill(f *flight) bool {
	return slices.Contains(s.small.flights, f) && s.now-max(f.cut, f.moved) > 2*time.Second && f.assembler.AwaitsSilent(s.now)
}

// Stalled notes whether the sequencer's own step for a flight is computing, or only waiting.
func (s *Sequencer) Stalled(e epoch.Stalled) {
	if f := s.flight(e.Flight); f != nil {
		f.stalled = e.Waits
	}
}

// noteProgress is called at each tick, and tells the stations which lanes have moved.
func (s *Sequencer) noteProgress() {
	for _, f := range slices.Concat(s.inLanes(), s.replaying()) {
		if f.failed() == nil && !f.stalled && (f.assembler == nil || f.assembler.Computing()) {
			s.noteMoved(f)
		}
	}
	if s.now-s.toldLanesAt < movedInterval {
		return
	}
	moved, remade := s.lanes, s.wantedRemaking.moved > s.toldLanesAt
	if remade && len(s.unsealed()) > 0 {
		s.send(s.Partner, epoch.Down{Remaking: true})
	}
	moved.Small = moved.Small || remade && s.small.lacks() != ""
	moved.Large = moved.Large || remade && (s.large.lacks() != "" || s.awaitsCopies()) || s.awaitsCopies() && s.caughtUpAt > s.toldLanesAt ||
		moved.Small && slices.ContainsFunc(s.small.flights, func(f *flight) bool { return f.onto != nil })
	if s.merging() && (moved.Small || moved.Large || len(s.inLanes()) == 0) { // no root is fresh until the other's commits are fetched and settled
		moved = epoch.Lanes{Small: true, Large: true}
	}
	s.lanes, s.toldLanesAt = epoch.Lanes{}, s.now
	if moved == (epoch.Lanes{}) {
		return
	}
	s.moved = true
	for _, st := range s.listed() {
		if st.calls > 0 {
			s.send(st.id, epoch.Down{Moved: &moved})
		}
	}
}
