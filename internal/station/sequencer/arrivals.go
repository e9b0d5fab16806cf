package sequencer

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// Each large epoch costs some seconds however few calls it has, and the next can't end before it. So stations tell of the
// uploads that they are taking, and a cut waits for those that are due soon, as long as that costs little:
//
//   - While the last epoch keeps the cores busy, waiting costs nothing. So the next is cut only if nothing is due and it
//     is half as large, or else it would take a whole turn from the calls that follow.
//   - Idle cores wait briefly, counted from the oldest call. Then they begin on what has come, and the rest of a burst
//     makes the next epoch, whose documents are built beside this one's indexes.
//
// An epoch that is full waits for nothing. See journal/cutting-a-burst.md.

const (
	// Idle cores wait for leastWait, and stationWait more for each station, up to longestWait. That is about what one more epoch costs.
	leastWait   = time.Second
	stationWait = 40 * time.Millisecond
	longestWait = 5 * time.Second
	// They wait as long again, up to lastWait, if that takes the last uploads of a burst.
	lastWait = 2 * time.Second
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
	lookAt  epoch.Time    // until when a cut waits, before it looks again whether that is worth it
	idles   bool          // and the uploads are all that it waits for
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
	s.lanes.Large = s.lanes.Large || s.idles && s.now < s.lookAt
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

// awaitsCalls reports whether the large lane, which could cut an epoch, had better wait for more calls.
// busy is its last epoch while that still fills the cores, and otherwise nil.
func (s *Sequencer) awaitsCalls(busy *flight) bool {
	if s.now < s.lookAt && s.idles == (busy == nil) {
		return true
	}
	s.forgetSilentUploads()
	queued, waits := s.queuedEdits(), false
	wait := min(leastWait+time.Duration(s.Size())*stationWait, longestWait)
	if oldest := s.large.queue[0]; busy != nil {
		waits = 2*queued < busy.edits() || s.editsDue(s.now+wait) > 0
	} else if oldest.company == 0 {
		wait = min(wait, s.timeFor(queued+s.editsDue(oldest.came+wait))*2/3)
		until := oldest.came + wait
		if last := until + min(wait, lastWait); s.editsDue(last) == s.editsDue(last+burstGap) {
			until = last
		}
		waits = s.now < until && s.editsDue(until) > 0
	}
	if !waits || queued >= s.largeEdits() {
		return false
	}
	s.idles, s.lookAt = busy == nil, s.now+2*epoch.TickInterval
	return true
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
