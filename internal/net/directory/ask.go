package directory

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
)

// This file finds a station that answers, and has a station ask the others.

const (
	stationTimeout = 3 * time.Second        // for a call to many stations, some of which are sure to be away
	maxLinger      = time.Minute            // for a station that is slow; the link finds out sooner if one is gone
	hedgeDelay     = 500 * time.Millisecond // longer than a round trip
	reachLags      = 4                      // how much longer a slow link may take over a dial and a small request
)

// Reach exchanges entries with a station, and returns which. It tries one more whenever the last is silent for a
// while, and fails only if none answers within limit. So it also tells whether this peer is at sea.
func (d *Directory) Reach(ctx context.Context, limit time.Duration) (member.ID, error) {
	began := time.Now()
	c, err := d.compareWithAny(ctx, limit)
	if err != nil {
		return member.ID{}, err
	}
	left := stationTimeout
	if timeout := op.Timeout(ctx); timeout > 0 {
		left = min(left, timeout, max(timeout-time.Since(began), 0)+hedgeDelay)
	}
	ctx, cancel := context.WithTimeout(ctx, left)
	defer cancel()
	if _, err := d.reconcile(ctx, c); err == nil && c.theirs.Differ { // otherwise the next call tries again
		d.crossCheck(ctx, c.with)
	}
	return c.with, nil
}

// Probe is Reach, but exchanges no entries.
func (d *Directory) Probe(ctx context.Context, limit time.Duration) (member.ID, error) {
	c, err := d.compareWithAny(ctx, limit)
	return c.with, err
}

func (d *Directory) compareWithAny(ctx context.Context, limit time.Duration) (comparison, error) {
	search, found := context.WithTimeout(ctx, limit+reachLags*d.x.Node.Lag())
	defer found()
	var wg sync.WaitGroup
	var tried []member.ID
	first, refusal := make(chan comparison, 1), make(chan error, 1)
	id, err := d.x.Nearest(search)
	for err == nil {
		to, ended := id, make(chan struct{})
		tried = append(tried, to)
		wg.Go(func() {
			defer close(ended)
			if c, err := d.compare(search, to); err == nil {
				offer(first, c)
				found()
			} else if exchange.IsRefusal(err) {
				offer(refusal, err)
			}
		})
		select {
		case <-ended:
		case <-search.Done():
		case <-time.After(min(hedgeDelay, limit/4) + reachLags*d.x.Node.Lag()):
		}
		if err = search.Err(); err == nil {
			id, err = d.x.Node.Nearest(search, func(id member.ID) bool { return slices.Contains(tried, id) })
		}
	}
	wg.Wait()
	switch {
	case len(first) > 0:
	case len(refusal) > 0:
		return comparison{}, <-refusal
	case exchange.IsRefusal(err) || errors.Is(err, op.ErrUnreachable) && len(tried) == 0:
		return comparison{}, err
	default:
		return comparison{}, op.Unreachable("no station answers")
	}
	c := <-first
	for _, silent := range tried[:slices.Index(tried, c.with)] {
		d.x.Health.Failed(silent) // so that the reads that follow pass over it too
	}
	return c, nil
}

func offer[T any](to chan<- T, v T) {
	select {
	case to <- v:
	default:
	}
}

type reachedKey struct{}

// Reached returns a context under which Ashore starts with a station that Reach has just found, and so saves a round trip.
func Reached(ctx context.Context, station member.ID) context.Context {
	return context.WithValue(ctx, reachedKey{}, station)
}

// Ashore runs f with a station that answers, or with this peer if it is one. While f
// finds something out of reach it runs it again, with another if it can, until the timeout.
func (d *Directory) Ashore(ctx context.Context, what string, f func(context.Context, member.ID) error) error {
	found, reached := ctx.Value(reachedKey{}).(member.ID)
	return exchange.Retry(ctx, what, func(ctx context.Context, _ func()) (done bool, err error) {
		id := d.x.Self.ID()
		if reached {
			id, reached = found, false
		} else if d.x.Self.Role() != member.Station {
			if id, err = d.Reach(ctx, cmp.Or(op.Timeout(ctx), op.FirstContactTimeout)); err != nil {
				return exchange.IsRefusal(err), err
			}
		}
		if err = f(ctx, id); errors.Is(err, op.ErrUnreachable) && id != d.x.Self.ID() {
			d.x.Health.Failed(id)
		}
		return !errors.Is(err, op.ErrUnreachable), err
	})
}

// LingerFor returns how long station id may wait for others that it can do without, or 0 to leave that to it.
func (d *Directory) LingerFor(ctx context.Context, id member.ID) time.Duration {
	timeout := op.Timeout(ctx)
	return max(timeout-d.x.Node.RTT(id), timeout/4) / 3 // the answer must still come back in time
}

func (d *Directory) stations() (ids []member.ID) {
	for _, s := range d.x.Rosters.Roster().Stations() {
		ids = append(ids, s.ID)
	}
	return ids
}

func majority(witnesses []member.ID) int { return len(witnesses)/2 + 1 }

// enoughToRead is the fewest witnesses that include one of every majority.
func enoughToRead(witnesses []member.ID) int { return len(witnesses) - majority(witnesses) + 1 }

// poll calls f for each of some stations at once, and fails unless need witnesses answer that they have caught up.
// This peer counts without a call. Once there are enough, the others have until linger has passed since the start.
func (d *Directory) poll(ctx context.Context, stations []member.ID, need int, linger time.Duration, f func(context.Context, member.ID) (caughtUp bool, err error)) error {
	roster := d.x.Rosters.Roster()
	if d.x.Rosters.Lacks(roster) {
		return op.Unreachable("this station has lost its roster, or is a copy from before others joined, and doesn't know the witnesses; serve, so that they can call it")
	}
	witnesses := roster.Witnesses()
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithTimeout(ctx, max(linger, stationTimeout+d.x.Slack()))
	defer cancel()
	counts := make(chan bool, len(stations))
	for _, id := range stations {
		wg.Go(func() {
			var caughtUp bool
			var err error
			if id == d.x.Self.ID() {
				caughtUp = d.knows()
			} else {
				caughtUp, err = f(ctx, id)
			}
			counts <- err == nil && caughtUp && slices.Contains(witnesses, id)
		})
	}
	counted, lingering := 0, time.After(linger)
	for left := len(stations); left > 0 && (counted < need || lingering != nil); {
		select {
		case counts := <-counts:
			if left--; counts {
				counted++
			}
		case <-lingering:
			lingering = nil
		}
	}
	if need > 0 && !slices.Equal(witnesses, d.x.Rosters.Roster().Witnesses()) {
		return op.Unreachable("the witnesses have just changed")
	} else if counted < need && d.inDoubt() {
		return op.Unreachable("the witnesses may have lost names, shared tags and members; status on a station says what to do")
	} else if counted < need {
		return op.Unreachable("only %d of the %d witnesses answer, have caught up and are in no doubt", counted, len(witnesses))
	}
	return nil
}
