package sequencer

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/station/epoch"
)

// After a split, or a change of sequencer, the station has heads that the tip does not
// hold. They are looked into one at a time.

// strayPause is the time before a head is looked into again.
const strayPause = time.Second

type strays struct {
	held     []history.Root // heads that the tip is known to hold
	examined []*stray
	current  *stray
}

type stray struct {
	head      history.Root
	tip       history.Root // that it is being compared with
	gathering bool
	gathers   int
	retryAt   epoch.Time
}

// merging reports whether another root's commits are being settled, for the first time of trying.
func (s *Sequencer) merging() bool {
	return s.current != nil && s.current.gathering && s.current.gathers == 1
}

func (s *Sequencer) isHead(root history.Root) bool { return slices.Contains(s.heads, root) }

// noteHeld remembers that the tip holds a root, and forgets those that are no longer heads.
func (s *Sequencer) noteHeld(root history.Root) {
	s.held = append(slices.DeleteFunc(s.held, func(r history.Root) bool { return !s.isHead(r) }), root)
}

func (s *Sequencer) examineHeads() {
	s.examined = slices.DeleteFunc(s.examined, func(st *stray) bool { return !s.isHead(st.head) })
	for _, head := range s.heads {
		if s.current != nil || head == s.tip || slices.Contains(s.held, head) {
			continue
		}
		i := slices.IndexFunc(s.examined, func(st *stray) bool { return st.head == head })
		if i < 0 {
			i, s.examined = len(s.examined), append(s.examined, &stray{head: head})
		}
		if st := s.examined[i]; s.now >= st.retryAt {
			s.current, st.tip = st, s.tip
			s.out.Do(epoch.Compare{Tip: s.tip, Head: head, Weigh: len(s.large.flights) > 0})
		}
	}
}

// Compared decides how to take in a head. Adopting it is free, but loses the epochs in flight.
func (s *Sequencer) Compared(now epoch.Time, e epoch.Compared) {
	if s.now = now; s.term == nil || s.current == nil || s.current.gathering || s.current.head != e.Head || s.current.tip != e.Tip {
		return
	}
	st := s.current
	s.current, st.retryAt = nil, now+strayPause
	switch {
	case e.Err != "":
		s.out.Do(epoch.Warn{Text: "can't compare another root with the tip yet", Why: e.Err})
	case e.Ahead == 0:
		s.noteHeld(st.head)
	case e.Behind == 0 && s.tip != st.tip:
		st.retryAt = now // the tip has moved meanwhile, so it isn't known what adopting the head would lose
	case e.Behind == 0 && len(s.large.flights) == 0, e.Ahead > smallEdits && e.Behind < e.Ahead/2:
		s.abandon(&s.small, 0)
		s.abandon(&s.large, 0)
		s.replaceTip(st.head)
	default:
		s.current, st.gathering = st, true
		st.gathers++
		s.out.Do(epoch.Gather{Base: s.tip, Root: st.head})
	}
	s.advance(now)
}

// replaceTip moves the tip to a root that may not hold it. All that was known of
// the heads is then in doubt. Calls that were due may find their commits missing, and be offered again.
func (s *Sequencer) replaceTip(root history.Root) {
	s.tip, s.held = root, nil
	for _, c := range slices.Concat(s.due, s.voters) {
		c.counted = false
	}
	s.notePublished(root)
	if s.current != nil && !s.current.gathering {
		s.current = nil
	}
}

// Gathered notes that the call with a head's commits has ended. The head is compared again.
func (s *Sequencer) Gathered(now epoch.Time, e epoch.Gathered) {
	if s.term != nil && s.current != nil && s.current.gathering && s.current.head == e.Root {
		s.current.gathering, s.current.retryAt, s.current = false, now+strayPause, nil
		s.advance(now)
	}
}
