package heartbeat

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/broadcast"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

// These tests run on synctest's clock, so their times are exact.

var (
	newHeads    = []history.Root{{Hash: chunk.Hash{1}}}
	madeUpHeads = []history.Root{{Hash: chunk.Hash{2}}}
)

// A behindHost is a station that lacks newHeads, and counts its fetches.
type behindHost struct {
	Host
	takes map[member.ID]time.Duration // how long a fetch from each station lasts

	mu      sync.Mutex
	heads   []history.Root
	fetches int
	heard   map[member.ID]bool
}

func (h *behindHost) Sequencer() member.ID { return member.ID{} }

func (h *behindHost) Heads() []history.Root {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.heads
}

func (h *behindHost) Hear(ctx context.Context, heads []history.Root, from member.ID) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.heard[from] = true; slices.Equal(heads, h.heads) {
		return nil
	}
	h.fetches++
	h.mu.Unlock()
	ended := task.Await(ctx, h.takes[from], nil, nil)
	h.mu.Lock()
	if !ended || !slices.Equal(heads, newHeads) {
		return errors.New("it did not come")
	}
	h.heads = heads
	return nil
}

// announcers are stations that behave alike.
type announcers struct {
	count int
	heads []history.Root
	takes time.Duration // a fetch from one of them
	every time.Duration // between its pings
}

// announceFor has stations begin to ping a behindHost, a millisecond apart, and stops them all after d.
func announceFor(t *testing.T, d time.Duration, groups []announcers) *behindHost {
	rosters, err := member.OpenRosterStore(t.TempDir(), member.ID{})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), d)
	defer cancel()
	host := &behindHost{takes: map[member.ID]time.Duration{}, heard: map[member.ID]bool{}}
	x := &exchange.Exchange{Rosters: rosters, Log: slog.New(slog.DiscardHandler)}
	m := &Monitor{host: host, x: x, broadcast: new(broadcast.Relay), tasks: &task.Group{Ctx: ctx}}
	host.mu.Lock()
	for _, g := range groups {
		for range g.count {
			id := member.ID{byte(len(host.takes) + 1)}
			host.takes[id] = g.takes
			m.tasks.Spawn(func(ctx context.Context) {
				for wait := time.Duration(id[0]) * time.Millisecond; task.Await(ctx, wait, nil, nil); wait = g.every {
					m.hearInTurn(id, Ping{Heads: g.heads})
				}
			})
		}
	}
	host.mu.Unlock()
	<-ctx.Done()
	m.tasks.Wait()
	if left := len(m.queue.waiting) + len(m.queue.running); left > 0 {
		t.Errorf("%d hearings are left in the queue", left)
	}
	return host
}

func TestHearing(t *testing.T) {
	const ms, s, never = time.Millisecond, time.Second, time.Hour
	honest := func(count int) announcers { return announcers{count, newHeads, 500 * ms, s} }
	for name, c := range map[string]struct {
		groups     []announcers
		within     time.Duration
		maxFetches int
		minHeard   int
	}{
		"a_root_that_all_name_is_fetched_once": {[]announcers{honest(249)}, 502 * ms, 1, 249},
		"over_a_thin_link":                     {[]announcers{{249, newHeads, 30 * s, s}}, 31 * s, 8, 249},
		"behind_a_slow_station":                {[]announcers{{1, newHeads, never, s}, honest(248)}, 2 * s, 2, 249},
		"behind_three_liars":                   {[]announcers{{3, madeUpHeads, never, 10 * ms}, honest(246)}, 7 * s, 4, 249},
		"behind_a_crowd_that_fell_silent":      {[]announcers{{100, madeUpHeads, 5 * s, never}, honest(1), {100, madeUpHeads, 5 * s, never}}, 7 * s, 6, 1},
		"among_liars_that_never_pause":         {[]announcers{{3, madeUpHeads, 900 * ms, ms}, honest(1)}, 7 * s, 9, 4},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				host := announceFor(t, c.within, c.groups)
				if !slices.Equal(host.heads, newHeads) {
					t.Errorf("it has not caught up after %v", c.within)
				}
				if host.fetches > c.maxFetches {
					t.Errorf("it began %d fetches, want at most %d", host.fetches, c.maxFetches)
				}
				if len(host.heard) < c.minHeard {
					t.Errorf("it heard %d stations, want at least %d", len(host.heard), c.minHeard)
				}
			})
		})
	}
}

func TestHearing_behindStationsThatNeverDeliver(t *testing.T) {
	const liars, timeout = 10, 20 * time.Second // of one fetch among hundreds
	for name, lies := range map[string]byte{"one_lie": 1, "a_lie_each": liars} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var groups []announcers
				for i := range byte(liars) {
					groups = append(groups, announcers{1, []history.Root{{Hash: chunk.Hash{2, i % lies}}}, timeout, 10 * time.Millisecond})
				}
				groups = append(groups, announcers{20, newHeads, time.Second, time.Second})
				if host := announceFor(t, 3*time.Second, groups); !slices.Equal(host.heads, newHeads) {
					t.Error("it has not caught up")
				}
			})
		})
	}
}

// A restarted station may have to recall from all the others at once.
func TestHear_fetchesOneRootOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := &behindHost{takes: map[member.ID]time.Duration{}, heard: map[member.ID]bool{}}
		for i := range byte(249) {
			host.takes[member.ID{i}] = time.Second / 2
		}
		m := &Monitor{host: host}
		var wg sync.WaitGroup
		for id := range host.takes {
			wg.Go(func() {
				if err := m.Hear(t.Context(), newHeads, id); err != nil || !slices.Equal(host.Heads(), newHeads) {
					t.Errorf("it returned without the root: %v", err)
				}
			})
		}
		if wg.Wait(); host.fetches != 1 {
			t.Errorf("it began %d fetches", host.fetches)
		}
		ended, cancel := context.WithCancel(t.Context())
		if cancel(); m.Hear(ended, madeUpHeads, member.ID{}) == nil {
			t.Error("a hearing that was cut short counts as done")
		}
	})
}
