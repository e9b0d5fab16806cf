// Package hostile is a member whose key has been stolen. It takes the place of a boat or a
// station in a real fleet, and does all that test/attack/README.md says is stopped.
//
// It is the only part of the checker that imports the product, and only to speak the
// protocol. It judges nothing: it records the commits that it sends, as any client does.
package hostile

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	commits "tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/tools/checker/history"
)

// Options say whose place to take, and what to do there.
type Options struct {
	// Dir is the member's folder, which is only read, and Listen its address.
	Dir, Listen string
	// Boats are the addresses of some boats. The stations are on the roster.
	Boats []string
	// Name stands for the disk in the history, and must be new in the run.
	Name    string
	History *history.Writer
	// TwoFaced also signs different commits with one number.
	TwoFaced bool
	// Spoil also has a station serve damaged copies of segments, and claim to hold what it doesn't.
	Spoil bool
}

// A Tally counts what was done, by kind.
type Tally map[string]int

type thief struct {
	Options
	self    *member.Identity
	rosters *member.RosterStore
	node    *link.Node

	mu      sync.Mutex
	tally   Tally
	answers [][]byte // true answers to earlier walks
	commits int
	roots   []commits.Root // that feeds have brought
	asked   time.Time      // for a replay
}

// Run misbehaves until ctx ends. It calls ready once it listens.
func Run(ctx context.Context, o Options, ready func()) (Tally, error) {
	self, err := member.Load(o.Dir)
	if err != nil {
		return nil, err
	}
	rosters, err := member.OpenRosterStore(o.Dir, self.Atlas())
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", o.Listen)
	if err != nil {
		return nil, err
	}
	t := &thief{Options: o, self: self, rosters: rosters, node: link.New(self, rosters, slog.New(slog.DiscardHandler)), tally: Tally{}}
	t.answerAll()
	var wg sync.WaitGroup
	var served error
	wg.Go(func() { served = t.node.Serve(listener) })
	ready()
	for _, act := range []func(context.Context){t.pester, t.pester, t.forge, t.replay} {
		wg.Go(func() { repeat(ctx, act) })
	}
	if self.Role() == member.Boat {
		for _, s := range t.stations() {
			wg.Go(func() { repeat(ctx, func(ctx context.Context) { t.node.Attend(ctx, s.ID) }) })
		}
	} else if self.Role() == member.Station {
		wg.Go(func() { repeat(ctx, t.eavesdrop) })
		for _, s := range t.stations() {
			wg.Go(func() { repeat(ctx, func(ctx context.Context) { t.shirk(ctx, s) }) })
		}
	}
	<-ctx.Done()
	closed := t.node.Close()
	wg.Wait()
	return t.tally, errors.Join(served, closed)
}

// repeat does something again and again. The thief doesn't care what fails.
func repeat(ctx context.Context, act func(context.Context)) {
	for pause(ctx, rand.N(200*time.Millisecond)) == nil {
		attempt, cancel := context.WithTimeout(ctx, 4*time.Second)
		act(attempt)
		cancel()
	}
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}

func oneOf[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

func (t *thief) count(what string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.tally[what]++
}

func (t *thief) stations() (others []link.Target) {
	for _, s := range t.rosters.Roster().Stations() {
		if s.ID != t.self.ID() {
			others = append(others, link.Target{ID: s.ID, Addr: s.Addr})
		}
	}
	return others
}

// anyone draws a station or, one time in three, a boat.
func (t *thief) anyone() link.Target {
	if len(t.Boats) > 0 && rand.IntN(3) == 0 {
		return link.Target{Addr: oneOf(t.Boats...)}
	}
	return oneOf(t.stations()...)
}
