package sequencer

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// In a large fleet, an epoch takes several seconds however few calls it has: every job pulls from every
// station, and waits for the slowest. So a call that just misses one waits for all of it, and then for as much again.
// Stations therefore tell of the uploads that they are taking, and an epoch waits for those that will end soon.
//
// That wait is shorter than the epoch is likely to take, and counts from its oldest call. So a lone call doesn't
// wait at all, nor does a queue that has built up behind another epoch. See journal/waiting-for-a-burst.md.
//
// The last uploads of a burst are worth more, as the epoch that takes them saves a whole other one. So an epoch that
// would be cut waits once more, briefly, if no upload would then be left. Under a steady load some always would.

const (
	// An epoch may wait for leastWait, and stationWait more for each station, up to longestWait.
	// In a small fleet, two epochs that overlap are quicker than one that waits long. Among hundreds they are far slower,
	// so any such fleet may wait for longestWait. That sum is then about what an epoch takes however few edits it has.
	leastWait   = time.Second
	stationWait = 40 * time.Millisecond
	longestWait = 12 * time.Second
	// lastWait bounds the second wait, unless two thirds of the first are more.
	lastWait = 3 * time.Second
	// An upload that ends over burstGap after all the others is no part of their burst.
	burstGap = 12 * time.Second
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
	lastBy  epoch.Time    // when the wait for a burst's last ends; 0 until that has begun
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
	longest, fixed := min(leastWait+time.Duration(s.Size())*stationWait, longestWait), time.Duration(0)
	if s.Size() >= member.LargeFleet {
		longest, fixed = longestWait, longest
	}
	worth := min(longest, (fixed+s.timeFor(queued+s.editsDue(oldest.came+longest)))*2/3)
	until := oldest.came + worth
	s.waiting = queued < s.largeEdits() && oldest.company == 0 && (s.now < until && s.editsDue(until) > 0 || s.awaitsLast(until, worth))
	if s.lookAt = s.now + 2*epoch.TickInterval; !s.waiting {
		s.lastBy = 0
	}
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

// awaitsLast reports whether the second wait would take some uploads, and leave none that ends soon after it.
// A first wait that has begun is counted in full.
func (s *Sequencer) awaitsLast(firstBy epoch.Time, worth time.Duration) bool {
	if !s.waiting || firstBy < s.now {
		firstBy = s.now
	}
	s.lastBy = cmp.Or(s.lastBy, firstBy+min(worth, max(lastWait, worth*2/3)))
	due := s.editsDue(s.lastBy)
	return s.now < s.lastBy && due > 0 && due == s.editsDue(s.lastBy+burstGap)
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

// notePace takes a large epoch that has just made its root.
func (s *Sequencer) notePace(f *flight) {
	var edits uint64
	for _, o := range f.taken {
		edits += o.Edits()
	}
	if edits /= uint64(max(s.Size(), 1)); edits >= pacedEdits {
		pace := (s.now - f.cut) / time.Duration(edits)
		s.pace = (cmp.Or(s.pace, pace) + pace) / 2
	}
}
