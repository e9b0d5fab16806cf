package sequencer

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// Each large epoch costs seconds however few calls it has, and the next can't end before it. So stations tell of the
// uploads that they are taking, and a cut that is not full waits for as long as those keep coming.
//
// That wait counts from the oldest call, and is no longer than the epoch is likely to take. So a lone call doesn't
// wait at all, nor does a queue that has built up behind another epoch. See journal/cutting-a-burst.md.

const (
	// A cut may wait for leastWait, and stationWait more for each station, up to longestWait.
	// In a small fleet, two epochs that overlap are quicker than one that waits long. Among hundreds they are slower.
	leastWait   = time.Second
	stationWait = 130 * time.Millisecond
	longestWait = 14 * time.Second
	// burstGap is the longest that it waits for one more upload. A later one costs the others less in an epoch of its own.
	burstGap = 3 * time.Second
	// uploadSilence is how long an upload counts without news. It covers the time from its last byte to its offer.
	uploadSilence = 3 * epoch.UploadInterval
	// firstPace is about that of stations with one small core.
	firstPace = 250 * time.Microsecond
	// pacedEdits, for each station, make an epoch's time depend more on its work than on its round trips.
	pacedEdits = 16 << 10
	// maxUploads bounds those that are remembered.
	maxUploads = 2 * maxCalls
)

type arrivals struct {
	uploads []upload
	pace    time.Duration // of the last large epochs, for each edit that a station had; 0 before the first
	waiting bool          // for some of the uploads
	lookAt  epoch.Time    // when to look again whether that is worth it
}

type upload struct {
	station       member.ID
	number, edits uint64
	heard, due    epoch.Time
}

// noteUpload takes news of an upload. For calls that wait for it, that is progress.
func (s *Sequencer) noteUpload(from member.ID, news epoch.Upload) {
	u := upload{from, news.Number, min(news.Edits, s.largeEdits()), s.now, s.now + min(max(news.Left, 0), time.Hour)}
	if i := slices.IndexFunc(s.uploads, func(old upload) bool { return old.number == u.number && old.station == from }); i >= 0 {
		s.uploads[i] = u
	} else if len(s.uploads) < maxUploads {
		s.uploads = append(s.uploads, u)
	}
	s.lanes.Large = s.lanes.Large || s.waiting && s.now < s.lookAt
}

// noteUploaded forgets the upload that has most likely become a station's offer.
func (s *Sequencer) noteUploaded(station member.ID) {
	s.forgetSilentUploads()
	first := -1
	for i, u := range s.uploads {
		if u.station == station && (first < 0 || u.due < s.uploads[first].due) {
			first = i
		}
	}
	if s.lookAt = 0; first >= 0 {
		s.uploads = slices.Delete(s.uploads, first, first+1)
	}
}

func (s *Sequencer) forgetSilentUploads() {
	s.uploads = slices.DeleteFunc(s.uploads, func(u upload) bool { return s.now-u.heard > uploadSilence })
}

// awaitsUploads reports whether the large lane, which could cut an epoch, had better wait.
func (s *Sequencer) awaitsUploads() bool {
	if s.waiting && s.now < s.lookAt {
		return true
	}
	s.forgetSilentUploads()
	oldest, queued := s.large.queue[0], s.queuedEdits()
	longest := min(leastWait+time.Duration(s.Size())*stationWait, longestWait)
	until := oldest.came + min(longest, s.timeFor(queued+s.editsDue(oldest.came+longest)))
	s.waiting = queued < s.largeEdits() && oldest.company == 0 && s.now < until && s.editsDue(min(s.now+burstGap, until)) > 0
	s.lookAt = s.now + 2*epoch.TickInterval
	return s.waiting
}

// queuedEdits counts those of the large calls that wait, until they would fill an epoch.
func (s *Sequencer) queuedEdits() (edits uint64) {
	for i := 0; i < min(len(s.large.queue), maxCalls) && edits < s.largeEdits(); i++ {
		edits += s.large.queue[i].Edits()
	}
	return edits
}

// timeFor returns about how long the work of the next large epoch takes, if it is offered so many edits.
func (s *Sequencer) timeFor(edits uint64) time.Duration {
	return time.Duration(min(edits, s.largeEdits())/uint64(max(s.Size(), 1))) * cmp.Or(s.pace, firstPace)
}

// editsDue adds up the uploads that should have ended by some time.
func (s *Sequencer) editsDue(by epoch.Time) (edits uint64) {
	for _, u := range s.uploads {
		if u.due <= by {
			edits += u.edits
		}
	}
	return edits
}

// edits counts those that an epoch has taken for its calls.
func (f *flight) edits() (n uint64) {
	for _, o := range f.taken {
		n += o.Edits()
	}
	return n
}

// notePace takes a large epoch that has just made its root.
func (s *Sequencer) notePace(f *flight) {
	if edits := f.edits() / uint64(max(s.Size(), 1)); edits >= pacedEdits {
		pace := (s.now - f.cut) / time.Duration(edits)
		s.pace = (cmp.Or(s.pace, pace) + pace) / 2
	}
}
