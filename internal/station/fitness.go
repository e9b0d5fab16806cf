package station

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

const (
	// fitnessInterval is how often a station looks at its disk, and at whom it can reach.
	fitnessInterval = 500 * time.Millisecond
	// doubtfulLag is how far the copies may lag before the disk is tried.
	doubtfulLag = 30 * time.Second
	// While a call stands still, the disk is synced once in stillInterval. It hangs if that takes hungAfter, as with a sequencer's heartbeat.
	stillInterval = 2 * time.Second
	hungAfter     = 8 * time.Second
)

var errMisreads = errors.New("its disk fails reads, so what it wrote might not be read back")

// A diskWatch finds out whether a store takes writes, and can read them. Only a write can show that
// a disk gives errors, so it makes one, but only after something has failed.
type diskWatch struct {
	doubted    atomic.Bool
	probing    atomic.Bool
	probedAt   atomic.Pointer[time.Time]
	checkBegan atomic.Pointer[time.Time] // nil between checks
}

// stuck reports whether the store has long kept a check waiting.
func (w *diskWatch) stuck() bool {
	began := w.checkBegan.Load()
	return began != nil && time.Since(*began) > hungAfter
}

// probe syncs the store in the background, unless that is under way or was done a moment ago.
func (w *diskWatch) probe(store *chunk.Store, spawn func(func(context.Context)) bool) {
	if at := w.probedAt.Load(); w.probing.Load() || at != nil && time.Since(*at) < stillInterval || !w.probedAt.CompareAndSwap(at, new(time.Now())) {
		return
	}
	w.probing.Store(true)
	spawn(func(context.Context) {
		defer w.probing.Store(false)
		if store.Sync() != nil {
			w.doubt()
		}
	})
}

// hangs reports whether a probe is long overdue.
func (w *diskWatch) hangs(slack time.Duration) bool {
	return w.probing.Load() && time.Since(*w.probedAt.Load()) > hungAfter+slack
}

func (w *diskWatch) doubt() { w.doubted.Store(true) }

func (w *diskWatch) check(store *chunk.Store) error {
	w.checkBegan.Store(new(time.Now()))
	defer w.checkBegan.Store(nil)
	store.Has(chunk.Hash{}) // which waits whenever every read and write would
	if store.Misreads() {
		return errMisreads
	}
	if err := store.Room(); err != nil || !w.doubted.Swap(false) {
		return err
	}
	err := store.Put(chunk.New(fmt.Append(nil, "a test of the disk at ", time.Now())), chunk.Chunk{})
	if err == nil {
		err = store.Sync()
	}
	if err != nil {
		w.doubt()
	}
	return err
}

// watchFitness keeps the machine told of whether this station can write, and of whom it can't reach.
func (d *driver) watchFitness(ctx context.Context) {
	var failing bool
	var unreached []member.ID
	var passedOver int
	for op.Sleep(ctx, d.x.Node.OnBeat(fitnessInterval)) == nil {
		if now := d.heartbeat.Unreached(); !slices.Equal(now, unreached) {
			unreached = now
			d.step(epoch.ReachChanged{Unreached: unreached})
		}
		if lag, copying := d.custody.Lag(), d.copying.Swap(false); copying && lag > awaitedLag {
			d.step(epoch.Copying{})
		} else if lag > doubtfulLag {
			d.disk.doubt()
		}
		if err := d.disk.check(d.store); err != nil && !failing {
			d.log.Warn("this station can't write, and leaves the settling to others", "error", err)
			failing = true
			d.step(epoch.DiskChanged{Why: fmt.Sprintf("%.*s", epoch.MaxDiskText/utf8.UTFMax, err)})
		} else if err == nil && failing {
			failing = false
			d.step(epoch.DiskChanged{})
		}
		d.mu.Lock()
		d.passedOver.Store(new(d.machine.PassedOver()))
		d.mu.Unlock()
		// What such a station has just built may be out of reach, and the copies would give way to the very queries that wait for it.
		// In a large fleet some station is passed over in every burst, and all would then copy beside its epochs. There the other side's copy must do.
		before := passedOver
		if passedOver = len(d.passedOverBy(d.Sequencer())); passedOver > before && d.x.Slack() == 0 {
			d.custody.Hurry()
		}
	}
}

// awaitedLag is longer than a small epoch's copies take. Beyond it, large calls may be waiting for a large one's.
const awaitedLag = 3 * time.Second

// watchCopying returns a loop of custody that tells the machine when it gets somewhere, while the copies lag. Large calls may be waiting for it.
func (d *driver) watchCopying(loop func(context.Context)) func(context.Context) {
	moved := func() { d.copying.Store(true) }
	return func(ctx context.Context) {
		loop(op.WithAdvances(op.WithProgress(ctx, func(op.Progress) { moved() }), moved))
	}
}

// PassedOver lists the stations to which this one, as sequencer, gives no work.
func (h host) PassedOver() []epoch.PassedOver {
	if list := h.s.driver.passedOver.Load(); list != nil {
		return *list
	}
	return nil
}

// passedOverBy returns that list of a sequencer, as it last told this station.
func (s *Station) passedOverBy(sequencer member.ID) []epoch.PassedOver {
	if sequencer == s.self {
		return host{s}.PassedOver()
	}
	return s.heartbeat.LastFrom(sequencer).PassedOver
}
