package check

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A frame that goes wrong in its builder's memory is wrong in every copy, and a query that meets it waits for a replay.
// So a station checks all that its sample left out: every frame, and that each segment has all its nodes. It first
// asks the builders (tags.go). What they leave in doubt it reads when it is idle, or is asked whether it holds its
// share. Until it has, the answer is no.

const (
	// idleAfter is how long a station must have served no call before it counts as idle.
	idleAfter = 3 * time.Second
	// idleBatch is how many frames are read between two checks for calls: a few milliseconds' worth.
	idleBatch = 64
	// askWithin is how long a busy station gathers shipments. Their builders' lists last far longer.
	askWithin = 10 * time.Second
	// A question waits checkWait for the checks to end, and keeps them going for askedFor.
	checkWait, askedFor = 250 * time.Millisecond, 10 * time.Second
)

// uncheckedKey has the time, as marks have it, from which marked segments may be unchecked. It is absent if none is.
const uncheckedKey = "station/unchecked"

// A backlog is what a station has yet to check. arrivals.mu guards it.
type backlog struct {
	frames    []uncheckedFrame
	segments  []chunk.Hash
	shipments []shipment  // about which no builder has been asked yet
	partial   bool        // a restart or their bound has cut those lists, so the marks must say what to read
	caughtUp  func() bool // whether all that was cut from them has its mark; nil until that is first asked
	since     *int64      // as saved under uncheckedKey; nil once all is checked
	asked     time.Time   // whether the station holds its share
}

// addTo appends to one of a backlog's lists. One that is full loses its first.
func addTo[T any](b *backlog, list *[]T, item T) {
	if *list = append(*list, item); len(*list) > maxUnread {
		*list, b.partial, b.caughtUp = (*list)[1:], true, nil
	}
}

// An Arrival is one copy, as it comes in. It is not safe for concurrent use.
type Arrival struct {
	c    *Checker
	tags []frameTag // of the frames that it has stored
}

// BeginCopy holds the checks back while a copy's frames keep coming, as their builders may yet spare them the reading.
func (c *Checker) BeginCopy() *Arrival {
	c.arrivals.mu.Lock()
	defer c.arrivals.mu.Unlock()
	c.arrivals.copies++
	return &Arrival{c: c}
}

// Stored checks some of the frames that the caller has just stored, as core.Core.Work.
func (ar *Arrival) Stored(ctx context.Context, frames []chunk.Frame) error {
	list := unchecked(frames...)
	for _, f := range list[:min(len(list), maxUnread-len(ar.tags))] {
		ar.tags = append(ar.tags, f.tag)
	}
	return ar.c.sampleFrames(ctx, list)
}

// Completed checks some of the segments that are said to have come whole. Call it before they are marked.
func (ar *Arrival) Completed(ctx context.Context, segments []prolly.Subtree) error {
	return ar.c.sampleSegments(ctx, segments)
}

// End takes the segments that the copy has brought.
func (ar *Arrival) End(segments []prolly.Subtree) {
	a := &ar.c.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.copies--; a.backlog.since != nil && len(segments) > 0 {
		a.backlog.shipments = append(a.backlog.shipments, shipment{segments, ar.tags, time.Now()})
	}
	task.Signal(a.woken)
}

// A checkStep is what the checks do next.
type checkStep int

const (
	awaitCopies checkStep = iota // there is no backlog
	awaitLull
	askBuilders
	readCopies
)

// next decides the next step, for a station that has served no call since some time. It takes the shipments to ask about.
func (a *arrivals) next(now, quietSince time.Time) (checkStep, []shipment) {
	a.mu.Lock()
	defer a.mu.Unlock()
	b := &a.backlog
	arriving := a.copies > 0 && now.Sub(a.lastFrame) < idleAfter
	due := !arriving && (now.Sub(quietSince) >= idleAfter || now.Sub(b.asked) < askedFor)
	switch shipments := b.shipments; {
	case b.since == nil:
		return awaitCopies, nil
	case len(shipments) > 0 && (due || now.Sub(shipments[0].at) > askWithin || countTags(shipments) > maxUnread/4):
		b.shipments = nil
		return askBuilders, shipments
	case due:
		return readCopies, nil
	}
	return awaitLull, nil
}

func countTags(shipments []shipment) (n int) {
	for _, sh := range shipments {
		n += len(sh.tags)
	}
	return n
}

// loadBacklog finds out whether the station stopped with copies unchecked.
func (c *Checker) loadBacklog() {
	if since, ok, err := history.ReadMeta[int64](c.store, uncheckedKey); ok || err != nil {
		c.arrivals.backlog = backlog{partial: true, since: &since}
	}
}

// saveBacklog must come between an addition to the backlog and the marks of those copies.
func (c *Checker) saveBacklog() error {
	a := &c.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.backlog.since != nil || len(a.backlog.frames)+len(a.backlog.segments) == 0 {
		return nil
	}
	var b chunk.Batch
	now := c.marks.UnixMilli(time.Now())
	b.Set(uncheckedKey, history.Marshal(now))
	err := c.store.Apply(&b)
	if err == nil {
		a.backlog.since = &now
		task.Signal(a.woken)
	}
	return err
}

func (a *arrivals) hasBacklog() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.backlog.since != nil
}

var errUnchecked = errors.New("it is still checking the copies that it was sent")

// CheckShare looks for what Safe can't know: copies that are unchecked, and files that are gone. Call it just before
// Safe, for an answer that somebody will act on.
func (c *Checker) CheckShare(ctx context.Context) error {
	a, began := &c.arrivals, time.Now()
	if a.hasBacklog() {
		a.mu.Lock()
		a.backlog.asked = began
		a.mu.Unlock()
		task.Signal(a.woken)
	}
	for a.hasBacklog() {
		if time.Since(began) > checkWait || op.Sleep(ctx, checkWait/50) != nil {
			return errUnchecked
		}
	}
	return c.store.CheckFiles()
}

// Loop checks the copies that the sample has left out, until ctx ends.
func (c *Checker) Loop(ctx context.Context) {
	a, pause := &c.arrivals, c.pacer(ctx)
	for quietSince := time.Now(); ctx.Err() == nil; {
		c.checkSuspects(ctx)
		if c.host.ServingCalls() {
			quietSince = time.Now()
		}
		switch step, shipments := a.next(time.Now(), quietSince); {
		case step == awaitCopies:
			task.Await(ctx, share.Daily, a.woken, nil)
			quietSince = time.Now()
		case step == askBuilders:
			c.takeOff(c.askBuildersOf(ctx, shipments))
		case step == readCopies && c.checkBacklog(ctx):
			pause()
		default:
			task.Await(ctx, idleAfter/16, a.woken, nil)
		}
	}
}

// checkBacklog takes the next step through the backlog, and reports whether it could. Only Loop calls it.
func (c *Checker) checkBacklog(ctx context.Context) bool {
	frames, segments, partial := c.arrivals.takeBacklog()
	switch {
	case len(frames)+len(segments) > 0:
		c.checkCopies(ctx, frames, segments)
	case c.arrivals.marked.reader != nil:
		return c.readMarked(ctx) == nil
	case partial:
		return c.forgottenAreMarked() && c.readMarked(ctx) == nil
	case ctx.Err() == nil: // or the last check may have been cut short
		c.endBacklog()
	}
	return true
}

// forgottenAreMarked reports whether each frame that was cut from the lists is in a marked segment by now.
// Later roots don't matter, and a busy shore always has one that is still being copied.
func (c *Checker) forgottenAreMarked() bool {
	a, fromNow := &c.arrivals, c.host.CatchUp()
	a.mu.Lock()
	if a.backlog.caughtUp == nil {
		a.backlog.caughtUp = fromNow
	}
	caughtUp := a.backlog.caughtUp
	a.mu.Unlock()
	return caughtUp()
}

// takeBacklog takes some frames or, when there are none, a segment.
func (a *arrivals) takeBacklog() (frames []uncheckedFrame, segments []chunk.Hash, partial bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	b := &a.backlog
	if len(b.frames) > 0 {
		return takeFirst(&b.frames, idleBatch), nil, b.partial
	}
	return nil, takeFirst(&b.segments, 1), b.partial
}

// takeFirst takes up to n items off a queue, and frees one that it empties.
func takeFirst[T any](queue *[]T, n int) (first []T) {
	if first, *queue = *queue, nil; len(first) > n {
		first, *queue = first[:n], first[n:]
	}
	return first
}

// checkCopies checks the hashes of some frames, and that some segments have all their nodes.
func (c *Checker) checkCopies(ctx context.Context, frames []uncheckedFrame, segments []chunk.Hash) {
	wrong := !c.readFrames(ctx, frames, func() {})
	for _, h := range segments {
		sound, err := c.isSound(ctx, prolly.Subtree{Hash: h}, map[chunk.Hash]bool{})
		// One that has lost its mark was collected, or never counted.
		wrong = wrong || !sound && (err == nil || errors.Is(err, prolly.ErrMalformed)) && c.marks.HoldsWhole(h)
	}
	if wrong {
		_ = c.wrongCopy()
	}
}

// A markedRead is how far readMarked has come.
type markedRead struct {
	segments []chunk.Hash
	reader   *Reader
}

// readMarked makes up for a partial backlog: it reads every segment that has been marked since that began. That may be the
// whole share, so it leaves off as soon as there is a call to serve, and the next idle spell goes on from there.
func (c *Checker) readMarked(ctx context.Context) error {
	a := &c.arrivals
	if a.marked.reader == nil {
		a.mu.Lock()
		since := *a.backlog.since
		a.backlog.partial = false
		a.mu.Unlock()
		var segments []chunk.Hash
		err := c.marks.EachWhole(func(segment chunk.Hash, at int64) error {
			if at >= since {
				segments = append(segments, segment)
			}
			return nil
		})
		if err != nil {
			a.mu.Lock()
			defer a.mu.Unlock()
			a.backlog.partial = true
			return err
		}
		a.marked = markedRead{segments, c.NewReader(ctx, func() {})}
	}
	for m := &a.marked; len(m.segments) > 0; {
		if m.reader.Segment(ctx, m.segments[0]); ctx.Err() != nil { // which has a wrong one fetched again
			return context.Cause(ctx)
		} else if m.segments = m.segments[1:]; len(m.segments) > 0 && c.host.ServingCalls() {
			return nil
		}
	}
	a.marked = markedRead{}
	return nil
}

// endBacklog notes that all is checked, unless more has just come.
func (c *Checker) endBacklog() {
	a := &c.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.backlog.frames)+len(a.backlog.segments) == 0 {
		var b chunk.Batch
		b.Delete(uncheckedKey)
		_ = c.store.Apply(&b) // a note that stays only has copies read again
		a.backlog = backlog{}
	}
}
