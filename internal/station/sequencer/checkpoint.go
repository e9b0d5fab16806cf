package sequencer

import (
	"slices"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/station/epoch"
)

const (
	// maxLag is how far most stations' copies may lag before large calls wait for them.
	maxLag = time.Minute
	// longestCopy is how long a published epoch stays in flight at most. Its rows take up the stations' disks.
	longestCopy = 3 * time.Minute
	// maxPublished bounds the roots that are remembered while some station doesn't catch up.
	maxPublished = 1024
	// lagInterval is how often the stations hear of a lag that is longer than this.
	lagInterval = 5 * time.Second
)

// A checkpoint is the newest published root that is wholly on two disks, and what has been published since.
type checkpoint struct {
	published []*publication // since the checkpoint, oldest first
	numbered  uint64         // how many there have been
	last      history.Root
	behind    bool // most stations lag by more than maxLag

	toldLag   epoch.Time
	toldLagAt epoch.Time
}

type publication struct {
	number  uint64
	root    chunk.Hash
	at      epoch.Time
	flights []*flight // that made it
}

// notePublished lists a root that every station is to hold its share of.
func (s *Sequencer) notePublished(root history.Root, flights ...*flight) {
	if root == s.last && len(flights) == 0 {
		return
	}
	s.numbered++
	s.last, s.published = root, append(s.published, &publication{s.numbered, root.Hash, s.now, flights})
	for _, st := range s.listed() {
		if slices.Contains(st.holds, root.Hash) {
			st.copied = s.numbered
		}
	}
}

// noteHolds takes a station's word for how far its copies have come.
func (s *Sequencer) noteHolds(st *station, roots []chunk.Hash) {
	st.holds = roots
	for _, p := range s.published {
		if slices.Contains(roots, p.root) {
			st.copied = max(st.copied, p.number)
		}
	}
}

// moveCheckpoint lets go of the epochs whose segments are copied, and works out how far the rest lag.
func (s *Sequencer) moveCheckpoint() {
	if !s.started || len(s.published) == 0 && s.toldLag == 0 {
		return
	}
	var up, ready []uint64
	for _, id := range s.succession {
		if st := s.stations[id]; s.Up(id) {
			if up = append(up, st.copied); st.ready {
				ready = append(ready, st.copied)
			}
		}
	}
	slices.Sort(up)
	slices.Sort(ready)
	// A segment has three custodians, so it is on two disks if all stations but one have their shares.
	if len(up) == len(s.succession) && len(up) >= member.Copies {
		up = up[1:]
	}
	if len(up) == 0 {
		return
	}
	s.behind = len(ready) > 0 && s.lagAfter(ready[len(ready)/2]) > maxLag
	s.moved = s.moved || s.behind
	s.letGo(up[0])
	s.tellLag(s.lagAfter(up[0]))
}

// lagAfter returns the age of the first root that was published after some number.
func (s *Sequencer) lagAfter(number uint64) epoch.Time {
	if i := slices.IndexFunc(s.published, func(p *publication) bool { return p.number > number }); i >= 0 {
		return s.now - s.published[i].at
	}
	return 0
}

// letGo forgets the roots up to some number. It also ends the later epochs that
// have failed or are too old. If their segments are lost, they are replayed.
func (s *Sequencer) letGo(copied uint64) {
	var ended []*flight
	done := func(p *publication) bool { return p.number <= copied && s.now-p.at >= backupTime }
	for i, p := range s.published {
		over := done(p) || s.now-p.at > longestCopy || i < len(s.published)-maxPublished
		p.flights = slices.DeleteFunc(p.flights, func(f *flight) bool {
			if failure := f.failed(); failure != nil {
				s.out.Do(epoch.Warn{Text: "a published epoch can't make its lost segments again", Why: failure.Why})
			} else if !over {
				return false
			}
			ended = append(ended, f)
			return true
		})
	}
	if s.published = slices.DeleteFunc(s.published, done); len(s.published) > maxPublished+1 {
		s.published = slices.Delete(s.published, 1, len(s.published)-maxPublished) // the first says how long the lag is
	}
	for _, f := range ended {
		s.end(f)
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
