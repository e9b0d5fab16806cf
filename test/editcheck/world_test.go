package editcheck_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/db/core"
	"tidewater/internal/peer"
	. "tidewater/test/harness"
)

// fillersPerID records lie on both sides of each id and species, so that a boat can have one record aboard and lack the next.
const fillersPerID = 24

// A world is a station, its boats, and the account of what they were told.
type world struct {
	testing.TB
	cleanups []func()
	fleet    *Fleet
	boats    map[string]*boat
	began    time.Time
	step     atomic.Int64

	commands   []*command // that were confirmed
	reads      []read
	transcript strings.Builder
}

type boat struct {
	*TestPeer
	listed map[string]view // by id, as the step list last showed it
}

// A read is an answer that a boat gave. It is checked last, as that fetches the record.
type read struct {
	*boat
	id    string
	atSea bool
	view
}

type outcome struct {
	breach     *breach // the first, or nil
	transcript string
}

// A world is cleared away as soon as it has been played, as shrinking plays hundreds in one test.
func (w *world) Cleanup(f func()) { w.cleanups = append(w.cleanups, f) }

func (w *world) TempDir() string {
	dir := w.TB.TempDir()
	w.Cleanup(func() { Check(w, os.RemoveAll(dir)) })
	return dir
}

// play runs a history, has every boat sync, and judges each root that the station makes on the way.
func play(t testing.TB, h history) (o outcome) {
	w := &world{TB: t, boats: map[string]*boat{}, began: time.Now()}
	defer func() {
		for _, f := range slices.Backward(w.cleanups) {
			f()
		}
		if o.transcript = w.transcript.String(); t.Failed() {
			t.Logf("-history '%v'\n%s", h, o.transcript)
		}
	}()
	w.start()
	calls := history{}
	for _, name := range boatNames {
		if slices.ContainsFunc(h, func(s step) bool { return s.boat == name }) {
			w.join(name)
			calls = append(calls, step{number: h[len(h)-1].number + 1, boat: name, verb: syncing})
		}
	}
	for _, s := range slices.Concat(h, calls) {
		if b := w.do(s); b != nil {
			return outcome{breach: b}
		}
	}
	return outcome{breach: w.judgeReads()}
}

func (w *world) start() {
	w.fleet = NewFleet(w, 1, 3)
	var fillers []string
	for i, id := range append([]string{"p"}, ids...) {
		for n := range fillersPerID {
			fillers = append(fillers, fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"%s%d","scientificName":"%c0","x":"%x"}}`,
				id, n, 'A'+i-1, Noise(n, 400)))
		}
	}
	w.fleet.Stations[0].MustCommit(fillers...)
	w.fleet.Stations[0].MustSync()
}

// join adds a boat that keeps its own species. Each has a clock that is some steps behind the last one's.
func (w *world) join(name string) {
	b := &boat{w.fleet.Join("boat"), map[string]view{}}
	lag := time.Duration(slices.Index(boatNames, name)) * 2300 * time.Millisecond
	o := tidewater.Options{Log: slog.New(slog.DiscardHandler)}
	peer.SetClock(&o, func() time.Time { return w.began.Add(time.Duration(w.step.Load())*time.Second - lag) })
	b.Reopen(o)
	b.MustSync()
	Must(b.Keep(Patient, filterOf(name)))
	w.boats[name] = b
}

func (s step) context() context.Context {
	if s.atSea {
		return core.Offline(Patient)
	}
	return Patient
}

func (w *world) tell(format string, args ...any) { fmt.Fprintf(&w.transcript, format+"\n", args...) }

// heldAt returns the commands that a root holds.
func (w *world) heldAt(p *TestPeer, root string) commands {
	tips := Must(p.Writers(Patient, root))
	return commands(w.commands).where(func(c *command) bool {
		return slices.ContainsFunc(tips, func(t tidewater.WriterTip) bool { return t.Writer == c.tip.Writer && t.Seq >= c.tip.Seq })
	})
}

// judgeRoot judges the root that a boat's sync has returned.
func (w *world) judgeRoot(boat, root string) *breach {
	station := w.fleet.Stations[0]
	held := w.heldAt(station, root)
	for _, c := range w.commands {
		if c.boat == boat && !slices.Contains(held, c) {
			return broken("lost", "the root of a sync lacks step %d", c.number)
		}
	}
	for _, id := range ids {
		v := look(Patient, station, tidewater.ConflictQuery{ID: id, Root: root, Unshown: true})
		if b := judge(id, held, v); b != nil {
			w.tell("\tthe station has %s: %v", id, v)
			return b
		}
	}
	return nil
}

func (w *world) judgeReads() *breach {
	for _, r := range w.reads {
		if len(r.conflicts) > 0 && !r.flagged {
			return broken("read", "%s was %v, and came without word of those", r.id, r.view)
		} else if !r.atSea || !r.whole {
			continue
		}
		inPort := look(Patient, r.TestPeer, tidewater.ConflictQuery{ID: r.id, Root: r.root, Unshown: true})
		if !maps.Equal(r.shown, inPort.shown) || !maps.EqualFunc(r.conflicts, inPort.conflicts, slices.Equal) {
			return broken("read", "at sea %s was said to be %v, and the same root in port has %v", r.id, r.view, inPort)
		}
	}
	return nil
}
