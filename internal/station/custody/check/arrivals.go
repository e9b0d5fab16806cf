package check

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Copies are stored on their source's word. To check a frame costs nearly as much as to build it, and whoever made it has hashed
// it already. So only a sample is checked as it arrives, which finds a faulty source. The rest is checked by whichever comes first:
//
//   - the word of the two stations that have built it (tags.go);
//   - any read, and so any job that builds on it;
//   - the station's next idle spell, or a question whether it holds its share (idlecheck.go);
//   - any damage that the station finds, after which it reads its latest copies;
//   - a station that would give up its own copy (reader.go);
//   - the daily scrub, and the daily audit of the marks.

const (
	// One frame in sampleOneIn is read, and as few segments are checked for having all their nodes.
	sampleOneIn = 128
	// Beyond those, a station reads so many frames a second, and saves up for so many. That is all of a few edits.
	checksPerSecond, maxSavedChecks = 64, 128
	// It gives as much time to segments. So many of their entries are looked up in the time for one frame.
	entriesPerCheck = 512
	// waryFor is how long everything is checked once a copy was wrong.
	waryFor = 10 * time.Minute
	// maxUnread bounds the frames, and the segments, that are remembered as left out of the sample.
	maxUnread = 1 << 19
)

// arrivals decides which of the copies that arrive are checked at once.
type arrivals struct {
	woken  chan struct{} // of capacity one: Loop has work
	marked markedRead    // only Loop uses it

	mu               sync.Mutex
	dice             *rand.Rand // nil until the first draw
	frames, segments allowance
	waryUntil        time.Time
	backlog          backlog
	suspect          bool // its frames must be read at once

	copies    int       // under way
	lastFrame time.Time // of those
}

// An allowance is the checks that a station has saved up.
type allowance struct {
	checks float64
	at     time.Time
}

// due reports whether to make a check of some cost. The caller holds mu.
func (a *arrivals) due(saved *allowance, cost float64, now time.Time) bool {
	*saved = allowance{min(saved.checks+checksPerSecond*now.Sub(saved.at).Seconds(), maxSavedChecks), now}
	if saved.checks >= cost {
		saved.checks -= cost
		return true
	}
	if a.dice == nil {
		a.dice = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	}
	return now.Before(a.waryUntil) || a.dice.IntN(sampleOneIn) == 0
}

// An uncheckedFrame has been stored on its source's word.
type uncheckedFrame struct {
	hash chunk.Hash
	tag  frameTag
}

func unchecked(frames ...chunk.Frame) []uncheckedFrame {
	list := make([]uncheckedFrame, len(frames))
	for i, f := range frames {
		list[i] = uncheckedFrame{f.Hash, tagOf(f)}
	}
	return list
}

// pickFrames returns the frames to read, and remembers the others.
func (a *arrivals) pickFrames(frames []uncheckedFrame) (sample []uncheckedFrame) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lastFrame = time.Now()
	for _, f := range frames {
		if a.due(&a.frames, 1, a.lastFrame) {
			sample = append(sample, f)
		} else {
			addTo(&a.backlog, &a.backlog.frames, f)
		}
	}
	return sample
}

// pickSegment reports whether to check a segment at once. If not, it is left for an idle spell.
func (a *arrivals) pickSegment(seg prolly.Subtree) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.due(&a.segments, float64(seg.Count)/entriesPerCheck, time.Now()) {
		return true
	}
	addTo(&a.backlog, &a.backlog.segments, seg.Hash)
	return false
}

// doubt has the frames read that the sample has left out.
func (a *arrivals) doubt() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.suspect = len(a.backlog.frames) > 0; a.suspect {
		task.Signal(a.woken)
	}
}

func (a *arrivals) takeSuspects() (frames []uncheckedFrame) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.suspect {
		frames, a.backlog.frames, a.suspect = a.backlog.frames, nil, false
	}
	return frames
}

// ErrWrongCopy ends a copy that has failed a check.
var ErrWrongCopy = errors.New("it is wrong or incomplete")

// sampleFrames checks some of the frames that the caller has just stored, as core.Core.Work.
func (c *Checker) sampleFrames(ctx context.Context, frames []uncheckedFrame) error {
	if !c.readFrames(ctx, c.arrivals.pickFrames(frames), func() {}) {
		return errors.Join(c.wrongCopy(), c.saveBacklog())
	}
	return c.saveBacklog()
}

// sampleSegments checks that the store has the first node of each segment, and all nodes of some.
func (c *Checker) sampleSegments(ctx context.Context, segments []prolly.Subtree) (err error) {
	verdicts := map[chunk.Hash]bool{}
	for _, seg := range segments {
		sound := c.store.Has(seg.Hash)
		if sound && c.arrivals.pickSegment(seg) {
			if sound, err = c.isSound(ctx, prolly.Subtree{Hash: seg.Hash}, verdicts); err != nil && !errors.Is(err, prolly.ErrMalformed) {
				return err
			}
		}
		if !sound {
			return c.wrongCopy()
		}
	}
	return c.saveBacklog()
}

func (c *Checker) wrongCopy() error {
	c.log.Warn("a copy is wrong or incomplete, and will be fetched again")
	c.arrivals.mu.Lock()
	c.arrivals.waryUntil = time.Now().Add(waryFor)
	c.arrivals.mu.Unlock()
	c.Damaged()
	return ErrWrongCopy
}

// readFrames checks the hashes of some frames, and reports whether none was wrong.
func (c *Checker) readFrames(ctx context.Context, frames []uncheckedFrame, pause func()) (right bool) {
	const together = 128 // a few milliseconds' work
	before, failed, hashes := c.store.Losses(), false, make([]chunk.Hash, 0, together)
	for batch := range slices.Chunk(frames, together) {
		if pause(); ctx.Err() != nil {
			break
		}
		hashes = hashes[:0]
		for _, f := range batch {
			hashes = append(hashes, f.hash)
		}
		failed = !c.store.CanRead(hashes) || failed
		c.checked.Add(float64(len(batch)))
	}
	// Only the store's count tells damage. A collection drops a delta and its base at different
	// moments, and a read between the two fails as it does for a delta whose base is lost.
	return !failed || c.store.Losses() == before
}

func (c *Checker) checkSuspects(ctx context.Context) {
	if !c.readFrames(ctx, c.arrivals.takeSuspects(), c.pacer(ctx)) {
		_ = c.wrongCopy()
	}
}
