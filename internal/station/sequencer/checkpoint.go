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
)

const (
	// maxLag is how far a group's copies may lag before large calls wait for them.
	maxLag = time.Minute
	// longestCopy is how long a published epoch stays in flight for stations that large calls don't wait for. Its rows take up disks.
	longestCopy = 3 * time.Minute
	// maxRemembered bounds the segments of the epochs in flight, which take about 200 bytes each. Beyond it, the oldest published ones end.
	maxRemembered = 1_200_000
	// maxInline does the same for the bytes of the rows that came with published epochs' calls. Those, and the rows that
	// are derived from them, are in the memory of the sequencer and the builders.
	maxInline = 48 << 20
	// repairedTimeout is how long a job may take to find a segment that has been made again.
	repairedTimeout = 3 * time.Second
	// maxPublished bounds the roots that are remembered while some station doesn't catch up.
	maxPublished = 1024
	// lagInterval is how often the stations hear of a lag that is longer than this.
	lagInterval = 5 * time.Second
)

// A checkpoint is the newest published root of which, in each group, all custodians but one have their shares, or those
// of a later root. It lists what has been published since, which no report or tick looks through.
type checkpoint struct {
	published  []publication         // oldest first
	numbers    map[chunk.Hash]uint64 // of the latest of those with each root
	numbered   uint64                // how many there have been
	last       history.Root
	behind     bool       // some group lags by more than maxLag, and has yet to copy a large epoch
	owed       []debt     // the published large epochs that some group has yet to copy, oldest first
	caughtUpAt epoch.Time // when a station that lags last got somewhere

	uncopied   []*flight                // the epochs that made those roots, oldest first
	inline     int                      // the bytes of their offers' chunks and inline rows
	names      map[epoch.Name][]*flight // the same, by name
	repairing  []*flight                // those of them that are making lost segments again
	repairedBy epoch.Time               // when the jobs that waited for those should have them

	toldLag    epoch.Time
	toldLagAt  epoch.Time
	toldHeldAt epoch.Time
}

type publication struct {
	number uint64
	root   chunk.Hash
	at     epoch.Time
}

// A debt is the edits of a large epoch, and the number of its publication.
type debt struct{ number, edits uint64 }

// notePublished lists a root that every station is to hold its share of, and the epochs that made it.
func (s *Sequencer) notePublished(root history.Root, flights ...*flight) {
	if root == s.last && len(flights) == 0 {
		return
	}
	s.numbered++
	p := publication{s.numbered, root.Hash, s.now}
	s.last, s.published, s.numbers[root.Hash] = root, append(s.published, p), p.number
	for _, f := range flights {
		f.published, s.uncopied = p, append(s.uncopied, f)
		s.names[f.name] = append(s.names[f.name], f)
		if f.inline = inlineBytes(f.offers()); f.assembler != nil {
			f.inline += f.assembler.InlineBytes()
		}
		if s.inline += f.inline; f.large && s.Size() >= member.LargeFleet {
			s.owed = append(s.owed, debt{p.number, f.edits()})
		}
		if !f.minor() {
			s.backUpPublished(f)
		}
	}
	s.noteRepairing(flights)
	for _, st := range s.listed() {
		s.noteHolds(st, st.holds)
	}
}

func inlineBytes(offers []epoch.Offer) (n int) {
	for _, o := range offers {
		n += o.InlineBytes()
	}
	return n
}

// noteHolds takes a station's word for how far its copies have come.
func (s *Sequencer) noteHolds(st *station, roots []chunk.Hash) {
	st.holds = roots
	for _, root := range roots {
		if st.copied = max(st.copied, s.numbers[root]); st.holdsBy.IsZero() || st.holdsBy == s.rosterName {
			st.secured = max(st.secured, s.numbers[root])
		}
	}
}

// noteRepairing looks among some published epochs for those that have lost segments.
func (s *Sequencer) noteRepairing(flights []*flight) {
	for _, f := range flights {
		if (f.remaking() || f.failed() != nil) && !slices.Contains(s.repairing, f) {
			s.repairing = append(s.repairing, f)
		}
	}
}

// tellAll gives news of a station to every assembler, including those that have nothing to do.
func (s *Sequencer) tellAll(tell func(*assembler.Assembler)) {
	for a := range assemblersOf(s.allFlights()) {
		tell(a)
	}
	s.noteRepairing(s.uncopied)
}

// checkRepairing gives up the published epochs that can't make their segments again. Those are then replayed.
func (s *Sequencer) checkRepairing() {
	for _, f := range slices.Clone(s.repairing) {
		if failure := f.failed(); failure != nil {
			s.out.Do(epoch.Warn{Text: "a published epoch can't make its lost segments again", Why: failure.Why})
			s.inquire(f)
			s.uncopied = slices.DeleteFunc(s.uncopied, func(other *flight) bool { return other == f })
			s.endPublished(f)
		} else if f.adopted != nil && !f.large && !f.remaking() {
			s.remadeRoot = f.root().Hash
		}
	}
	s.repairing = slices.DeleteFunc(s.repairing, func(f *flight) bool { return !f.remaking() })
}

func (s *Sequencer) endPublished(f *flight) {
	same := func(other *flight) bool { return other == f }
	s.repairing = slices.DeleteFunc(s.repairing, same)
	s.inline -= f.inline
	if s.names[f.name] = slices.DeleteFunc(s.names[f.name], same); len(s.names[f.name]) == 0 {
		delete(s.names, f.name)
	}
	s.end(f)
}

// moveCheckpoint lets go of the epochs whose segments are copied, and works out how far the rest lag.
func (s *Sequencer) moveCheckpoint() {
	if !s.started || len(s.published) == 0 && s.toldLag == 0 && !s.behind && len(s.owed) == 0 {
		return
	}
	if !slices.ContainsFunc(s.succession, s.Up) {
		s.behind, s.owed = false, nil
		return
	}
	groups := s.groups
	if len(groups) == 0 {
		groups = [][]member.ID{s.succession}
	}
	secured, keptUp := s.numbered, s.numbered
	for _, group := range groups {
		secured, keptUp = min(secured, s.securedIn(group)), min(keptUp, s.keptUpIn(group))
	}
	// Small calls are never held, and may keep up any lag by themselves. So large ones wait only for the copies of other large ones.
	s.behind = s.lagAfter(keptUp) > maxLag &&
		slices.ContainsFunc(s.uncopied, func(f *flight) bool { return f.large && f.published.number > keptUp })
	s.owed = slices.DeleteFunc(s.owed, func(d debt) bool { return d.number <= keptUp })
	s.letGo(secured, keptUp)
	s.tellLag(s.lagAfter(secured))
	s.tellHeld()
}

// holdsLargeCut reports whether large calls must wait for the copies. Those never go before an epoch's work, so nothing
// else bounds their lag. The stations that are behind have no lack of work meanwhile, and the others have the later roots to copy.
func (s *Sequencer) holdsLargeCut() bool {
	return s.behind || s.Size() >= member.LargeFleet && s.isOverdrawn()
}

// isOverdrawn reports whether the next large epoch would leave over a full one and a quarter uncopied, or be the third without a seal.
// Among hundreds, an epoch that has the cores to itself and finds its old segments on their custodians does three times
// the work in the same time. So under load, full epochs and their copies take turns. See journal/cutting-a-burst.md.
func (s *Sequencer) isOverdrawn() bool {
	var edits uint64
	for _, d := range s.owed {
		edits += d.edits
	}
	unsealed := 0
	for _, f := range s.inFlight() {
		if f.large {
			if edits += f.edits(); f.isUnsealed() {
				unsealed++
			}
		}
	}
	return unsealed > 1 || edits > 0 && edits+min(s.queuedEdits(), s.largeEdits()) > s.largeEdits()*5/4
}

// securedIn returns the last root that a group has on all its disks that are up, or on all but one if that leaves two.
func (s *Sequencer) securedIn(group []member.ID) uint64 {
	up := make([]uint64, 0, 4)
	for _, id := range group {
		if s.Up(id) {
			up = append(up, s.stations[id].secured)
		}
	}
	down := len(group) - len(up)
	return s.leastOf(up, min(s.Copies(), len(group))-down >= member.MinCopies)
}

// keptUpIn returns the last root that a group has copied, for all that can be expected of it. No one station counts against it.
func (s *Sequencer) keptUpIn(group []member.ID) uint64 {
	able := make([]uint64, 0, 4)
	for _, id := range group {
		switch st := s.stations[id]; {
		case !s.Up(id) || !st.copies() || st.benched != 0:
		case s.now-st.joined < maxLag: // it may lag only by the time that it was away
		case st.hasAll(s.heads): // it can do no more, even if they are another sequencer's
			able = append(able, s.numbered)
		default:
			able = append(able, st.copied)
		}
	}
	return s.leastOf(able, len(able) > 1)
}

// leastOf returns the least of some roots' numbers, or the next. Of none, it is the latest root's.
func (s *Sequencer) leastOf(numbers []uint64, butOne bool) uint64 {
	if slices.Sort(numbers); butOne {
		numbers = numbers[1:]
	}
	if len(numbers) == 0 {
		return s.numbered
	}
	return numbers[0]
}

// copies reports whether a station can be expected to keep up with its share.
func (st *station) copies() bool { return st.ready && st.disk == "" }

func (st *station) hasAll(roots []history.Root) bool {
	return !slices.ContainsFunc(roots, func(root history.Root) bool { return !slices.Contains(st.holds, root.Hash) })
}

// lags reports whether a station is one of those that large calls may have to wait for.
func (s *Sequencer) lags(st *station) bool {
	return st.copies() && (s.lagAfter(st.copied) > maxLag || len(s.owed) > 0 && st.copied < s.owed[len(s.owed)-1].number)
}

// lagAfter returns the age of the first root that was published after some number.
func (s *Sequencer) lagAfter(number uint64) epoch.Time {
	i, _ := slices.BinarySearchFunc(s.published, number+1, func(p publication, n uint64) int { return cmp.Compare(p.number, n) })
	if i == len(s.published) {
		return 0
	}
	return s.now - s.published[i].at
}

// letGo forgets the roots up to some number. It also ends the later epochs that are too old, up to the number beyond
// which large calls wait for them, and any for which there is no room. If their segments are lost, they are replayed.
func (s *Sequencer) letGo(copied, awaited uint64) {
	done := func(p publication) bool { return p.number <= copied && s.now-p.at >= backupTime }
	for len(s.uncopied) > 0 {
		f := s.uncopied[0]
		old := s.now-f.published.at > longestCopy && f.published.number <= awaited
		if !done(f.published) && !old && s.numbered-f.published.number < maxPublished &&
			s.Known() <= maxRemembered && s.inline <= maxInline {
			break
		}
		if !done(f.published) && (f.large || f.remaking()) {
			s.out.Do(epoch.Overdue{Text: "a published epoch is let go of; what is lost of it will be replayed", Awaited: "the copies of root " + f.published.root.Short()})
		}
		s.uncopied[0], s.uncopied = nil, s.uncopied[1:]
		s.endPublished(f)
	}
	for len(s.published) > 0 && done(s.published[0]) || len(s.published) > maxPublished {
		first := s.published[0]
		if s.numbers[first.root] == first.number {
			delete(s.numbers, first.root)
		}
		if s.published = s.published[1:]; !done(first) {
			s.published[0].at = first.at // which says how long the lag is
		}
	}
}

// tellHeld has the copies stop crawling beside queries, while large calls wait for them.
func (s *Sequencer) tellHeld() {
	if s.now-s.toldHeldAt < epoch.HeldInterval || !s.awaitsCopies() {
		return
	}
	s.toldHeldAt = s.now
	for _, st := range s.listed() {
		if st.attached {
			s.send(st.id, epoch.Down{Held: &epoch.Held{}})
		}
	}
}

// tellLag lets every station show a long lag. Each sees a short one for itself.
func (s *Sequencer) tellLag(lag epoch.Time) {
	if lag < lagInterval {
		lag = 0
	}
	if lag == s.toldLag || lag > 0 && s.now-s.toldLagAt < lagInterval {
		return
	}
	s.toldLag, s.toldLagAt = lag, s.now
	for _, st := range s.listed() {
		if st.attached {
			s.send(st.id, epoch.Down{Lag: new(epoch.Lag(lag))})
		}
	}
}
